"""No temporary fault ends the drain of a worker that the pool needs."""

import dataclasses

import pytest

from tests.simulation import test_planned_moves
from tests.simulation.test_cut_links import cut_links

start_pool = test_planned_moves.start_pool

FAULT_DURATION_S = 30


def cut_link(pool, drained, other):
    pairs = cut_links(pool, [drained.name], [other.name])
    yield
    pool.network.unblock_pairs(pairs)


def pause_worker(pool, drained, other):
    drained.limits = dataclasses.replace(drained.limits, pause_timeout_s=20)
    for is_paused in (True, False):
        drained.is_paused = is_paused
        drained.apply_limits()
        yield


def restart_worker(pool, drained, other):
    drained.process.kill()
    drained.start_process()
    yield


def restart_pool(pool, drained, other):
    for machine in pool.machines.values():
        machine.process.kill()
        machine.start_process()
    pool.wait_until(lambda: pool.coordinators[0].service, 30)
    yield


def lower_limit(pool, drained, other):
    for memory_bytes in (drained.base_memory_bytes // 10, drained.base_memory_bytes):
        drained.memory_bytes = memory_bytes
        drained.apply_limits()
        yield


@pytest.mark.parametrize(
    "fault", [cut_link, pause_worker, restart_worker, restart_pool, lower_limit]
)
def test_needed_worker_is_never_drained_and_serves_after_a_fault(start_pool, fault):
    pool = start_pool([3.1] * 2)
    drained, other = pool.workers
    client = pool.start_stream(10, 100)
    pool.wait_until(lambda: client.token_count, 20)
    pool.drain_worker(drained.name)
    pool.run_for(2)
    pool.checker.record_fault()
    for _ in fault(pool, drained, other):
        end_s = pool.clock.now_s + FAULT_DURATION_S
        while pool.clock.now_s < end_s:
            assert pool.get_node(drained.name).state != "drained"
        pool.checker.record_fault()
    pool.wait_until(lambda: client.is_done, 100)
    assert pool.get_status().is_ready
    pool.add_worker(3.1).start_process()
    pool.wait_until(lambda: pool.get_node(drained.name).state == "drained", 100)
