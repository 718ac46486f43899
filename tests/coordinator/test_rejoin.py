"""When a member of managed etcd accepts a coordinator token without the store."""

from unittest import mock

import pytest

from layerpool.coordinator.identity.rejoin import RejoinCheck
from layerpool.coordinator.storage.beacon import Beacon
from layerpool.coordinator.storage.etcd.recovery import PeerEntry
from layerpool.security.interface import PeerIdentity
from layerpool.settings import Address
from layerpool.store.interface import StoreUnavailableError

NEW_ADDRESS = Address("127.0.0.1", 99)


def get_address(index):
    return Address("127.0.0.1", index)


def create_check(answers, lost_names=()):
    """`answers` has one element for each peer: whether it knows a revocation, or None if silent."""

    async def call_peer(address, request, result_type):
        return answers[address.port]

    peers = [
        PeerEntry(PeerIdentity(f"c{index}", "coordinator", f"id{index}"), get_address(index))
        for index in range(len(answers))
    ]
    peer_list = mock.Mock(
        get_peers=lambda: peers,
        call_peer=call_peer,
        is_declared_lost=lambda peer: peer.identity.name in lost_names,
        file=mock.Mock(lost_ids=frozenset()),
    )
    beacon = Beacon(7400)
    return RejoinCheck(peer_list, mock.Mock(), beacon), beacon


@pytest.mark.parametrize("answers", [[None], [False, None], [False, False, None, None]])
async def test_token_is_accepted_if_only_a_minority_is_silent(answers):
    assert not await create_check(answers)[0].has_peer_revoked_token("token", NEW_ADDRESS, [])


@pytest.mark.parametrize("answers", [[True, False], [None, None, None, True]])
async def test_one_peer_proves_a_revocation(answers):
    assert await create_check(answers)[0].has_peer_revoked_token("token", NEW_ADDRESS, [])


async def test_claimed_address_needs_its_proof():
    check, beacon = create_check([None, None])
    proof = beacon.compute_address_proof(NEW_ADDRESS)
    for address in (NEW_ADDRESS, get_address(0), get_address(1)):
        with pytest.raises(StoreUnavailableError, match="no answer from c0, c1;"):
            await check.has_peer_revoked_token("token", address, [proof])


async def test_majority_with_lost_disks_enrolls_once_all_of_them_are_waiting():
    """Until then, the silent member may have committed a revocation with the first one."""
    check, beacon = create_check([None, None])
    proofs = [beacon.compute_address_proof(get_address(index)) for index in range(2)]
    with pytest.raises(StoreUnavailableError, match="no answer from c1;"):
        await check.has_peer_revoked_token("token", get_address(0), proofs[:1])
    assert not await check.has_peer_revoked_token("token", get_address(1), proofs[1:])
    assert not await check.has_peer_revoked_token("token", get_address(0), proofs[:1])


async def test_peer_that_is_declared_lost_is_not_awaited():
    check, _ = create_check([None, None], lost_names=["c1"])
    assert not await check.has_peer_revoked_token("token", NEW_ADDRESS, [])
