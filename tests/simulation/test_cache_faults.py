"""Bits flip in cache entries and activations. The clients compare each token with the reference."""

import random
from unittest import mock

import numpy as np
import pytest

from layerpool.simulation.clock import InvariantError
from layerpool.worker import cache_scrubber
from layerpool.worker.runtime import WorkerRuntime
from tests.simulation import machines, test_planned_moves
from tests.simulation.invariants import InvariantChecker
from tests.simulation.pool import SimulatedPool
from tests.simulation.test_memory_faults import find_owner, start_streams, wait_for_streams

start_pool = test_planned_moves.start_pool


@pytest.fixture(autouse=True)
def enable_checksums(monkeypatch):
    function = staticmethod(machines.compute_row_checksums)
    monkeypatch.setattr(machines.ExactHost, "row_checksum_function", function)


def flip_entry_bit(worker, layer):
    """Change the first entry of the layer's newest sequence."""
    cache = worker.node.cache
    lengths = cache.layers[layer].lengths
    _, index = max(item for item in cache.indexes.items() if lengths[item[1]])
    (slot,) = cache.get_slots(np.array([index]), np.array([0]), np.array([1]))
    cache.layers[layer].entries[slot, 5] ^= 1


def start_long_streams(pool):
    """Their cache is so large that the leader takes no empty copy for a warm one."""
    clients = [pool.start_stream(100, 20) for _ in range(6)]
    pool.wait_until(lambda: all(client.token_count for client in clients), 60)
    pool.run_for(1)
    return clients


def measure_max_replay(pool, clients):
    """Wait for the streams, and return the most tokens that awaited a replay at any time."""
    counts = []

    def are_done():
        (leader,) = pool.leaders
        counts.append(leader.controller.scheduler.demand.replay_token_count)
        return all(client.is_done for client in clients)

    pool.wait_until(are_done, 90)
    assert [client.token_count for client in clients] == [20] * len(clients)
    return max(counts)


@pytest.mark.parametrize(("worker_count", "has_standby"), [(1, False), (2, True), (3, True)])
def test_owner_is_repaired_from_a_standby_or_by_a_replay(start_pool, worker_count, has_standby):
    pool = start_pool([40] * worker_count)
    clients, owner = start_long_streams(pool), find_owner(pool)
    flip_entry_bit(owner, 2)
    with mock.patch.object(InvariantChecker, "check_replicas"):
        pool.wait_until(lambda: owner.runtime.create_report(False).cache_fault_count, 5)
    assert (measure_max_replay(pool, clients) < 40) == has_standby
    assert pool.get_node(owner.name).memory_fault_count == 1


def test_failover_to_a_changed_standby_gives_exact_tokens(start_pool):
    pool = start_pool([14, 14])
    clients, owner = start_streams(pool), find_owner(pool)
    (standby,) = (worker for worker in pool.workers if worker is not owner)
    pool.run_for(2)
    flip_entry_bit(standby, 2)
    owner.process.kill()
    wait_for_streams(pool, clients)
    assert pool.get_node(standby.name).memory_fault_count == 1


def test_unread_standby_is_repaired_without_a_revocation(start_pool):
    pool = start_pool([14, 14])
    wait_for_streams(pool, start_streams(pool))  # their blocks stay for prefix reuse
    pool.run_for(5)
    standby, layer = next(
        (worker, layer)
        for worker in pool.workers
        for layer in worker.node.cache.layers.keys() - worker.node.owned_layers
    )
    revocation_epoch = standby.node.plans[-1].revocation_epoch
    entry_count = standby.node.cache.count_entries(layer)
    flip_entry_bit(standby, layer)
    with mock.patch.object(InvariantChecker, "check_replicas"):
        pool.run_for(cache_scrubber.PASS_INTERVAL_S + 10)
    assert pool.get_node(standby.name).memory_fault_count == 1
    assert standby.node.cache.count_entries(layer) == entry_count
    assert standby.node.plans[-1].revocation_epoch == revocation_epoch
    pool.checker.check_replicas()


def test_fourth_cache_fault_excludes_the_worker(start_pool):
    pool = start_pool([14])
    (worker,) = pool.workers
    for fault_count in range(1, 5):
        assert pool.get_node(worker.name).state == "serving"
        clients = start_streams(pool)
        for layer_cache in worker.node.cache.layers.values():
            layer_cache.entries[:, 0] ^= 1
        if fault_count < 4:
            wait_for_streams(pool, clients)
        pool.run_for(15)
        assert pool.get_node(worker.name).memory_fault_count == fault_count
    assert pool.get_node(worker.name).state == "excluded"


def test_changed_activations_are_computed_again(start_pool):
    pool = start_pool([40, 40])
    clients, first_owner = start_long_streams(pool), find_owner(pool, 0)
    (node,) = (worker.node for worker in pool.workers if worker is not first_owner)

    def handle_changed_microbatch(microbatch, payload):
        del node.handle_microbatch
        node.handle_microbatch(microbatch, bytes([payload[0] ^ 1]) + bytes(payload[1:]))

    node.handle_microbatch = handle_changed_microbatch
    assert measure_max_replay(pool, clients) < 40
    assert "handle_microbatch" not in vars(node)
    assert [pool.get_node(worker.name).memory_fault_count for worker in pool.workers] == [0, 0]


@pytest.mark.xfail(strict=True, raises=InvariantError, reason="no worker repeats another's work")
def test_wrong_result_of_a_processor_changes_no_token(start_pool):
    """A malicious worker does the same: it computes its checksums from wrong values."""
    pool = start_pool([14, 14])
    clients = start_streams(pool)
    find_owner(pool).node.layers[2]._true_checksum ^= 1
    with mock.patch.object(InvariantChecker, "check_replicas"):
        wait_for_streams(pool, clients)


@pytest.mark.parametrize("seed", range(4))
def test_random_faults_fail_no_checksum(monkeypatch, seed):
    monkeypatch.setattr(WorkerRuntime, "handle_memory_fault", handle_fault := mock.Mock())
    SimulatedPool(seed).run()
    handle_fault.assert_not_called()


class FlippingPool(SimulatedPool):
    """Adds one flip for each worker to the random faults of its seed."""

    def _inject_faults(self):
        generator = random.Random(f"cache faults {self.seed}")

        def flip_random_bit(worker):
            layers = worker.node.cache.layers if worker.runtime else {}
            if keys := [key for key in sorted(layers) if layers[key].lengths.any()]:
                self.record_event(f"flip a bit of {worker.name}")
                self.checker.record_fault()
                self.counts["flipped_bit"] += 1
                flip_entry_bit(worker, generator.choice(keys))

        for worker in self.workers:
            self.world.driver.call_later(generator.uniform(0, 4), flip_random_bit, worker)
        super()._inject_faults()


@pytest.mark.parametrize("first_seed", range(0, 8, 4))
def test_flips_among_random_faults_change_no_token(monkeypatch, first_seed):
    monkeypatch.setattr(InvariantChecker, "check_replicas", lambda self: None)  # they may differ
    pools = [FlippingPool(seed) for seed in range(first_seed, first_seed + 4)]
    for pool in pools:
        pool.run()
    assert sum(pool.counts["flipped_bit"] for pool in pools) >= 4
