from unittest import mock

import msgspec
import pytest

from layerpool.protocol.messages import CoordinatorList, RevokedCertificates
from layerpool.security.interface import PeerIdentity
from layerpool.settings import Address, WorkerSettings
from layerpool.transport.frames import decode_header
from layerpool.worker.service import Worker

OLD_LIST = RevokedCertificates(("token",))
NEW_LIST = RevokedCertificates(("token",), {"desk": 1})


@pytest.mark.parametrize(
    ("events", "is_revoked"),
    [
        ([("c0", NEW_LIST), ("c1", OLD_LIST)], True),
        ([("c1", OLD_LIST), ("c0", NEW_LIST), ("c0", None), ("c1", None), ("c1", OLD_LIST)], True),
        ([("c0", NEW_LIST), ("c1", NEW_LIST), ("c0", None), ("c1", None), ("c0", OLD_LIST)], False),
        ([("c0", NEW_LIST), ("c0", None), ("c1", OLD_LIST)], False),
    ],
    ids=["stale coordinator", "stale coordinator reconnects", "restore", "restore with a new name"],
)
def test_worker_selects_among_the_lists_of_its_coordinators(tmp_path, events, is_revoked):
    """An event is a coordinator's name and its list, or None for a disconnect."""
    settings = WorkerSettings("worker", tmp_path, Address("127.0.0.1", 0), ())
    worker = Worker(settings, mock.Mock(), mock.Mock())
    for name, revoked_certificates in events:
        if revoked_certificates is None:
            del worker._connections[name]
        else:
            connection = mock.Mock(peer=PeerIdentity(name, "coordinator", "token-0"))
            worker._connections[name] = connection
            worker._handle_message(connection, CoordinatorList([], revoked_certificates))
    assert worker._endpoint._is_revoked(PeerIdentity("desk", "worker", "token-1")) == is_revoked


def test_coordinator_list_without_the_field_revokes_nothing():
    message = decode_header(msgspec.msgpack.encode(["CoordinatorList", []]))
    assert message.revoked_certificates == RevokedCertificates()
