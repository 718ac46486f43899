"""Which of two pools that a restore separates may lead a worker."""

import contextlib

import pytest

from layerpool.coordinator import restore_fence
from layerpool.protocol.messages import RestoreStatus
from layerpool.transport.connection import PeerRefusedError


def test_starting_worker_is_refused_while_others_report_a_running_pool(monkeypatch):
    fence = restore_fence.RestoreFence(lambda: ["trial"], print)
    for time_s, has_other_pool in [(100, True), (104, False)]:
        monkeypatch.setattr(restore_fence, "get_time_s", lambda time_s=time_s: time_s)
        with pytest.raises(PeerRefusedError, match="still runs"):
            fence.check_worker(["running"], [], has_other_pool)
    fence.check_worker(["trial"], [], True)
    assert not fence.replaced_ids
    monkeypatch.setattr(restore_fence, "get_time_s", lambda: 106)
    fence.check_worker(["running"], ["first"], False)
    assert fence.replaced_ids == {"running", "first"}


@pytest.mark.parametrize(("duration_s", "has_own_worker"), [(20, False), (20, True), (10, False)])
def test_only_a_trial_keeps_refusing_after_the_pool_stops(monkeypatch, duration_s, has_own_worker):
    fence = restore_fence.RestoreFence(lambda: ["restored"], print)
    if has_own_worker:
        fence.check_worker(["restored"], [], False)
    for time_s in (100, 100 + duration_s):
        monkeypatch.setattr(restore_fence, "get_time_s", lambda time_s=time_s: time_s)
        with pytest.raises(PeerRefusedError):
            fence.check_worker([], [], True)
    monkeypatch.setattr(restore_fence, "get_time_s", lambda: 10_000)
    if duration_s == 20 and not has_own_worker:
        with pytest.raises(PeerRefusedError, match="restart this one"):
            fence.check_worker([], [], False)
    else:
        assert fence.check_worker([], [], False)


def test_trial_with_a_worker_keeps_refusing_only_those_of_the_running_pool(monkeypatch):
    fence = restore_fence.RestoreFence(lambda: ["trial"], print)
    fence.check_worker(["trial"], [], False)
    for time_s in range(100, 120, 2):
        monkeypatch.setattr(restore_fence, "get_time_s", lambda time_s=time_s: time_s)
        with pytest.raises(PeerRefusedError):
            fence.check_worker(["running"], [], True)
    monkeypatch.setattr(restore_fence, "get_time_s", lambda: 10_000)
    with pytest.raises(PeerRefusedError, match="restart this one"):
        fence.check_worker(["running"], [], False)
    assert fence.check_worker([], [], False)  # a new worker


@pytest.mark.xfail(
    strict=True, raises=PeerRefusedError, reason="journal/bug-replaced-pool-blocks-restored-pool.md"
)
def test_new_worker_joins_after_a_replaced_pool_has_stopped_again(monkeypatch):
    """Neither a new worker nor one of a pool that was never restored has a restore id."""
    fence = restore_fence.RestoreFence(lambda: ["restored"], print)
    fence.check_worker(["restored"], [], False)
    for time_s in range(100, 120, 2):
        monkeypatch.setattr(restore_fence, "get_time_s", lambda time_s=time_s: time_s)
        with contextlib.suppress(PeerRefusedError):
            fence.check_worker([], [], True)
    monkeypatch.setattr(restore_fence, "get_time_s", lambda: 10_000)
    assert fence.check_worker([], [], False)


def test_replaced_pool_gives_up_its_other_workers_until_it_has_the_restored_policy():
    restore_ids = []
    fence = restore_fence.RestoreFence(lambda: restore_ids, print)
    assert fence.get_status(has_lease=True) == RestoreStatus("", True, frozenset())
    with pytest.raises(PeerRefusedError, match="has replaced"):
        fence.check_worker(["restored"], [], False)
    assert fence.get_status(has_lease=True) == RestoreStatus("", True, frozenset({"restored"}))
    restore_ids.append("restored")
    assert fence.get_status(has_lease=True) == RestoreStatus("restored", True, frozenset())
