import errno
from unittest import mock

from layerpool.gateway.requests.unstored_grants import UnstoredGrants
from layerpool.protocol.ledger import RequestUpdate
from tests.gateway.fakes import wait_until


async def test_failed_write_is_repeated_without_a_further_change(tmp_path, monkeypatch):
    monkeypatch.setattr("layerpool.gateway.requests.unstored_grants.RETRY_DELAY_S", 0)
    grants = UnstoredGrants(mock.Mock(), tmp_path)
    await grants.charge_earlier_grants()
    await grants._write_task
    errors, write_content = [OSError(errno.EIO, "I/O error")], grants._write_content

    def fail_once(content):
        if errors:
            raise errors.pop()
        write_content(content)

    monkeypatch.setattr(grants, "_write_content", fail_once)
    grants.record_update(RequestUpdate("request", 1, None, 512, is_stored=False))
    await wait_until(lambda: grants._read_counts() == {"request": 512})
