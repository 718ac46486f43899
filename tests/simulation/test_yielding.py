"""Workers that yield to their users' programs: real leaders and workers, simulated."""

import dataclasses

import pytest

from tests.simulation import test_planned_moves
from tests.simulation.test_memory_faults import find_owner

start_pool = test_planned_moves.start_pool


def change_limits(worker, **changes):
    worker.limits = dataclasses.replace(worker.limits, **changes)
    worker.apply_limits()


def start_streams(pool):
    clients = [pool.start_stream(20, 100) for _ in range(4)]
    pool.wait_until(lambda: all(client.token_count > 3 for client in clients), 20)
    return clients


def wait_for_uninterrupted_streams(pool, clients):
    while running := {client: client.token_count for client in clients if not client.is_done}:
        pool.wait_until(lambda: all(c.is_done or c.token_count > running[c] for c in running), 5)
        pool.run_for(0.25)
    assert {client.token_count for client in clients} == {100}


def test_worker_sheds_all_holdings_without_exposing_a_cache_and_returns(start_pool):
    pool = start_pool([40] * 4)
    clients, worker = start_streams(pool), find_owner(pool)
    change_limits(worker, is_yielding=True)
    for _ in range(100):
        pool.run_for(0.1)
        assert not pool.get_status().pipelines[0].single_copy_layers
    assert not worker.node.holdings
    wait_for_uninterrupted_streams(pool, clients)
    change_limits(worker, is_yielding=False)
    pool.wait_until(lambda: worker.node.holdings, 30)


def test_worker_that_is_needed_for_its_speed_sheds_only_its_standbys(start_pool):
    pool = start_pool([40] * 4)
    clients = start_streams(pool)
    for worker in pool.workers[:2]:
        change_limits(worker, is_yielding=True)
    pool.run_for(10)
    status = pool.get_status()
    assert [node.standby_layers for node in status.nodes if node.is_yielding] == [[], []]
    assert not status.pipelines[0].single_copy_layers
    wait_for_uninterrupted_streams(pool, clients)


def test_worker_whose_memory_is_needed_keeps_its_layers(start_pool):
    pool = start_pool([2.1] * 3)
    change_limits(pool.workers[0], is_yielding=True)
    pool.run_for(10)
    assert pool.workers[0].node.owned_layers
    wait_for_uninterrupted_streams(pool, [pool.start_stream(20, 100)])


@pytest.mark.parametrize("yielding_count", [1, 2, 3])
@pytest.mark.parametrize("delay_s", [0.25, 1.0, 6.0])
def test_yielding_workers_relieve_an_owner_that_sleeps(start_pool, yielding_count, delay_s):
    pool = start_pool([40] * 3)
    clients = start_streams(pool)
    for worker in pool.workers[:yielding_count]:
        change_limits(worker, is_yielding=True)
    pool.run_for(delay_s)
    change_limits(find_owner(pool), cpu_fraction=0.001)
    wait_for_uninterrupted_streams(pool, clients)
