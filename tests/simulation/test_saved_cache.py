"""Cache survives a lowered memory limit, and ends a replay if it returns."""

import pytest

from layerpool.leader import returned_cache
from layerpool.leader.failures import RETURN_DURATION_S
from layerpool.protocol.measurements import LayerCost
from layerpool.protocol.status import Transfer
from layerpool.worker.memory import OWNED_EVICTION_DELAY_S
from layerpool.worker.replication.follower import CacheFollower
from tests.simulation import test_planned_moves
from tests.simulation.__main__ import create_pool, run_pool
from tests.simulation.model import ENTRY_BYTES, LAYER_BYTES
from tests.simulation.test_cut_links import cut_links, list_owners

start_pool = test_planned_moves.start_pool

STREAM_COUNT, PROMPT_LENGTH, MAX_TOKENS = 12, 90, 38


def start_streams(pool, stream_count=STREAM_COUNT):
    clients = [pool.start_stream(PROMPT_LENGTH, MAX_TOKENS) for _ in range(stream_count)]
    pool.wait_until(lambda: all(client.token_count for client in clients), 300)
    return clients


def start_costly_pool(start_pool, worker_count):
    pool = start_pool([60] * worker_count, standby_mode="off")
    pool.layer_cost = LayerCost(0.12, 0.006, 0.0)
    return pool, pool.leaders[0].controller


def count_committed_entries(controller):
    return sum(sequence.committed_length for sequence in controller.scheduler.admitted.values())


@pytest.mark.parametrize("has_slow_disks", [False, True])
def test_lowered_limit_takes_weights_and_no_cache(start_pool, has_slow_disks):
    """A slow disk's read ends only after the worker has had to get below its limit."""
    pool, controller = start_costly_pool(start_pool, 2)
    prompt_length, max_tokens = 50, 78  # few streams may end, and free memory, before that
    clients = [pool.start_stream(prompt_length, max_tokens) for _ in range(STREAM_COUNT)]
    pool.wait_until(lambda: all(client.token_count > 15 for client in clients), 300)
    worker = max(pool.workers, key=lambda machine: len(machine.node.decode_layers))
    for machine in pool.workers if has_slow_disks else ():
        machine.disk.read_bytes_per_s = LAYER_BYTES / (OWNED_EVICTION_DELAY_S + 1)
    cache_bytes = (controller.scheduler.demand.used_token_count + 200) * ENTRY_BYTES
    worker.memory_bytes = len(worker.node.decode_layers) * cache_bytes
    worker.apply_limits()
    pool.checker.record_fault()
    computed_count = controller.scheduler.committed_token_count
    remaining_count = sum(max_tokens - client.token_count for client in clients)
    pool.wait_until(lambda: all(client.is_done for client in clients), 200)
    assert bool(pool.counts["eviction"]) == has_slow_disks
    assert controller.scheduler.preemption_count == 0
    assert controller.scheduler.committed_token_count - computed_count < remaining_count + 50


def test_cache_outlasts_a_limit_under_which_the_model_does_not_fit(start_pool):
    pool, controller = start_costly_pool(start_pool, 1)
    clients, (worker,) = start_streams(pool, stream_count=2), pool.workers
    computed_count = controller.scheduler.committed_token_count
    remaining_count = sum(MAX_TOKENS - client.token_count for client in clients)
    for memory_bytes in (5 * LAYER_BYTES, worker.base_memory_bytes):
        worker.memory_bytes = memory_bytes
        worker.apply_limits()
        pool.checker.record_fault()
        pool.run_for(15)
    pool.wait_until(lambda: all(client.is_done for client in clients), 200)
    assert pool.counts["eviction"]
    assert controller.scheduler.committed_token_count - computed_count < remaining_count + 50


def interrupt_replay(pool, controller, replay_duration_s):
    """Cut the last owner off until the replay has run that long. Return the streams."""
    clients, name = start_streams(pool), list_owners(pool)[-1]
    pairs = cut_links(pool, [name], sorted(pool.machines.keys() - {name}))
    pool.checker.record_fault()
    pool.wait_until(lambda: count_committed_entries(controller) < PROMPT_LENGTH, 30)
    pool.run_for(replay_duration_s)
    assert controller.scheduler.demand.replay_token_count > STREAM_COUNT * PROMPT_LENGTH / 2
    pool.network.unblock_pairs(pairs)
    pool.checker.record_fault()
    return clients


@pytest.mark.parametrize("replay_duration_s", [1, 12])
def test_returned_cache_ends_the_replay(start_pool, replay_duration_s):
    pool, controller = start_costly_pool(start_pool, 3)
    clients = interrupt_replay(pool, controller, replay_duration_s)
    counts = {client: client.token_count for client in clients if not client.is_done}
    pool.wait_until(lambda: all(client.token_count > n for client, n in counts.items()), 15)
    reasons = [cutover.reason for cutover in controller.list_cutovers()]
    assert sum("has returned with its cache" in reason for reason in reasons) == 1
    pool.wait_until(lambda: all(client.is_done for client in clients), 200)


def test_recovery_does_not_wait_for_the_catch_up_of_returned_cache(start_pool, monkeypatch):
    """The resumed streams recompute their newest entries sooner than a full uplink carries them."""
    pool, controller = start_costly_pool(start_pool, 3)
    interrupt_replay(pool, controller, replay_duration_s=12)
    transfer = Transfer(0, "cache", list_owners(pool)[0], 99 * ENTRY_BYTES, 100 * ENTRY_BYTES)
    monkeypatch.setattr(CacheFollower, "get_transfers", lambda follower: [transfer])
    pool.wait_until(lambda: len(controller.members.connected) == len(pool.workers), 15)
    pool.run_for(RETURN_DURATION_S + 1)
    assert any("has returned with its cache" in c.reason for c in controller.list_cutovers())


@pytest.mark.parametrize("seed", range(1000, 1004))
def test_invariants_hold_if_any_returned_entry_ends_a_replay(monkeypatch, seed):
    """The cache of the seeded pools is otherwise too small for that."""
    monkeypatch.setattr(returned_cache, "get_warm_backlog_limit", lambda *counts: 0)
    run_pool(create_pool(seed))
