"""Workers count as lost only if they are, and not because a coordinator missed their reports."""

import pytest

from layerpool.simulation.store import STORE_HOST
from tests.simulation import test_planned_moves
from tests.simulation.machines import CoordinatorMachine
from tests.simulation.test_cut_links import cut_links

start_pool = test_planned_moves.start_pool


def add_follower(pool):
    machine = pool.machines["coordinator-1"] = CoordinatorMachine(pool, "coordinator-1")
    pool.coordinators.append(machine)
    machine.start_process()
    pool.run_for(10)
    assert machine.service.is_ready() and not machine.leaders
    return machine


def sample_admission(pool, machine, duration_s):
    results = set()
    for _ in range(round(duration_s / 0.02)):
        pool.clock.run_until(pool.clock.now_s + 0.02)
        results.add(machine.service.is_admitting())
    return results


@pytest.mark.parametrize("other_hosts", [[], ["coordinator-1", STORE_HOST]])
@pytest.mark.parametrize("duration_s", [1.2, 2.0])
def test_partition_of_the_leader_causes_no_refusal_on_a_follower(
    start_pool, other_hosts, duration_s
):
    pool = start_pool([3.1] * 3)
    follower = add_follower(pool)
    pairs = cut_links(pool, ["coordinator-0"], [w.name for w in pool.workers])
    other_pairs = cut_links(pool, ["coordinator-0"], other_hosts)
    assert sample_admission(pool, follower, duration_s) == {True}
    for healed_pairs in (other_pairs, pairs):
        pool.network.unblock_pairs(healed_pairs)
        assert sample_admission(pool, follower, 0.5) == {True}
    assert sample_admission(pool, follower, 10) == {True}


def test_freeze_of_all_workers_causes_refusals_on_a_follower_within_a_second(start_pool):
    pool = start_pool([3.1] * 3)
    follower = add_follower(pool)
    for worker in pool.workers:
        worker.process.set_frozen(True)
    sample_admission(pool, follower, 1)
    assert sample_admission(pool, follower, 5) == {False}


@pytest.mark.parametrize("duration_s", [2, 7, 20])
def test_coordinator_does_not_blame_its_freeze_on_the_workers(start_pool, duration_s):
    pool = start_pool([3.1] * 2)
    process = pool.coordinators[0].process
    process.set_frozen(True)
    pool.clock.run_until(pool.clock.now_s + duration_s)
    process.set_frozen(False)
    for _ in range(20):
        assert {node.state for node in pool.get_status().nodes} == {"serving"}


@pytest.mark.parametrize("offset_s", [0.0, 0.05, 0.1, 0.15])
@pytest.mark.parametrize("freeze_s", [1.0, 3.0])
def test_only_a_long_freeze_of_a_needed_worker_causes_refusals(start_pool, offset_s, freeze_s):
    pool = start_pool([3.1] * 2)
    pool.clock.run_until(start_s := pool.clock.now_s + offset_s)
    pool.workers[0].process.set_frozen(True)
    pool.world.driver.call_later(freeze_s, pool.workers[0].process.set_frozen, False)
    for index in range(10, 25):
        pool.clock.run_until(start_s + 0.05 * index)
        pool.start_stream(4, 1)
    pool.clock.run_until(start_s + 2)
    if freeze_s > 1:
        assert pool.counts["refusal"] >= 5
        assert not any(client.request_id for client in pool.clients[-5:])
    else:
        assert not pool.counts["refusal"]
        assert all(client.request_id for client in pool.clients)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a refusal waits until the freeze has lasted 1 s"
)
def test_first_refusal_arrives_within_a_second_of_a_lasting_freeze(start_pool):
    pool = start_pool([3.1] * 2)
    start_s = pool.clock.now_s
    pool.workers[0].process.set_frozen(True)
    for index in range(20):
        pool.start_stream(4, 1)
        pool.clock.run_until(start_s + 0.05 * (index + 1))
    assert pool.counts["refusal"]
