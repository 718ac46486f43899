"""One damaged value, or an error of optional work, stops no other file or batch."""

import pytest

from layerpool.gateway.batches import collector
from layerpool.ledger.layout import CONTENT_PREFIX
from tests.batches.client import check_answers, create_lines, encode_lines
from tests.batches.test_files import wait_for_keys
from tests.gateway.fakes import wait_until
from tests.gateway.key_client import count_open_streams
from tests.store.damage import damage_value


@pytest.fixture(autouse=True)
def short_expiry_interval(monkeypatch):
    monkeypatch.setattr(collector, "MAX_EXPIRY_INTERVAL_S", 0.05)


@pytest.mark.parametrize(
    ("prefix", "expected_count"),
    [
        ("batches/unfinished/", 3),
        ("batches/records/", None),
        ("files/records/", 3),
        ("files/parts/", 0),
        ("creations/", 3),
        ("ledger/space/", 3),
        (CONTENT_PREFIX, 2),
        ("ledger/active/", 2),
    ],
)
async def test_batches_end_after_a_restart_with_a_damaged_value(
    user, gateway, start_gateway, store, prefix, expected_count
):
    """`expected_count` is that of the answers of the batch that has the damaged value."""
    gateway.backend.token_limit = 0
    batch = await user.create_batch(create_lines(3))
    await wait_until(lambda: count_open_streams(gateway) == 3)
    await gateway.kill()
    await damage_value(store, min(await store.get_prefix(prefix)))
    user.select_gateway(await start_gateway())
    check_answers((await user.read_results(await user.create_batch(create_lines(2))))[1], 5)
    await wait_for_keys(store, "batches/unfinished/", [])
    batches = {item.id: item async for item in user.sdk.batches.list()}
    if expected_count is None:
        assert batch.id not in batches
    else:
        assert batches[batch.id].request_counts.completed == expected_count
    for file in (await user.sdk.files.list()).data:
        await user.sdk.files.delete(file.id)
    await wait_for_keys(store, "files/", [])


async def test_errors_of_the_collector_and_the_history_stop_nothing(
    start_gateway, create_user, store, monkeypatch
):
    monkeypatch.setattr("layerpool.transport.tasks.RESTART_DELAY_S", 0.01)
    call_names = []

    def fail_once(name):
        async def raise_first_error(*arguments):
            call_names.append(name)
            assert call_names.count(name) > 1

        return raise_first_error

    monkeypatch.setattr(collector, "repair_damaged_values", fail_once("collector"))
    monkeypatch.setattr("layerpool.gateway.history_api.record_forever", fail_once("history"))
    user = await create_user(await start_gateway(result_retention_days=1 / 86400))
    await user.upload_file(encode_lines(create_lines(1)))
    await wait_for_keys(store, "files/", [])
    assert call_names.count("history") > 1
