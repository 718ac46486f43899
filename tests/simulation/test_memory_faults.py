"""Bits flip in loaded weights. The clients compare every token with the reference."""

import random

import pytest

from layerpool.worker.weights import scrubber
from tests.simulation import test_planned_moves
from tests.simulation.model import LAYER_BYTES
from tests.simulation.pool import SimulatedPool
from tests.simulation.test_cut_links import complete_request

start_pool = test_planned_moves.start_pool


def flip_bit(worker, layer, offset=1000):
    worker.runtime.loader.weights[layer][offset] ^= 1


def find_owner(pool, layer=2):
    return next(worker for worker in pool.workers if layer in worker.node.decode_layers)


def start_streams(pool):
    clients = [pool.start_stream(40, 60) for _ in range(3)]
    pool.wait_until(lambda: all(client.token_count for client in clients), 20)
    return clients


def wait_for_streams(pool, clients, timeout_s=90):
    pool.wait_until(lambda: all(client.is_done for client in clients), timeout_s)
    assert [client.token_count for client in clients] == [60] * len(clients)


@pytest.mark.parametrize("slot_counts", [[14], [7, 7], [14, 14]], ids=str)
@pytest.mark.parametrize("flips_all_layers", [False, True])
def test_streams_continue_after_a_fault_in_an_owner(start_pool, slot_counts, flips_all_layers):
    pool = start_pool(slot_counts)
    clients, owner = start_streams(pool), find_owner(pool)
    for layer in list(owner.node.layers) if flips_all_layers else [2]:
        flip_bit(owner, layer)
    wait_for_streams(pool, clients)
    status, node = pool.get_status(), pool.get_node(owner.name)
    assert node.memory_fault_count == 1 and node.state in ("serving", "spare")
    (warning,) = (warning for warning in status.warnings if warning.cause == "memory_fault")
    assert owner.name in warning.message
    reasons = [cutover.reason for cutover in status.pipelines[0].cutovers if cutover.is_revocation]
    assert reasons[-1] == f"{owner.name} had a memory fault"


def test_fault_in_an_unread_standby_is_repaired_without_a_revocation(start_pool):
    pool = start_pool([14, 14])
    standby, layer = next(
        (w, layer) for w in pool.workers for layer in w.node.layers.keys() - w.node.owned_layers
    )
    revocation_epoch = standby.node.plans[-1].revocation_epoch
    flip_bit(standby, layer)
    pool.run_for(scrubber.BACKGROUND_INTERVAL_S + 5)
    assert pool.get_node(standby.name).memory_fault_count == 1
    assert standby.runtime.loader.weights[layer].tobytes() == pool.model.read_weights(
        layer, 0, LAYER_BYTES
    )
    assert standby.node.plans[-1].revocation_epoch == revocation_epoch


def test_failover_to_a_changed_standby_gives_exact_tokens(start_pool):
    pool = start_pool([14, 14])
    clients, owner = start_streams(pool), find_owner(pool)
    (standby,) = (worker for worker in pool.workers if worker is not owner)
    flip_bit(standby, 2)
    owner.process.kill()
    wait_for_streams(pool, clients)
    assert pool.get_node(standby.name).memory_fault_count == 1


@pytest.mark.parametrize("slot_counts", [[14], [14, 14]], ids=str)
def test_second_fault_excludes_the_worker_until_its_restart(start_pool, slot_counts):
    pool = start_pool(slot_counts)
    worker = find_owner(pool)
    for fault_count in (1, 2):
        pool.wait_until(lambda: worker.runtime.loader.weights, 30)
        flip_bit(worker, min(worker.runtime.loader.weights))
        pool.run_for(scrubber.BACKGROUND_INTERVAL_S + 10)
        assert pool.get_node(worker.name).memory_fault_count == fault_count
    pool.run_for(150)  # longer than any other exclusion
    node, status = pool.get_node(worker.name), pool.get_status()
    assert node.state == "excluded" and "has faulty memory" in node.explanation
    if len(slot_counts) == 1:
        assert status.outage.cause == "workers_excluded" and not status.is_admitting
    else:
        assert not worker.node.owned_layers
        complete_request(pool, 5)
    worker.process.kill()
    worker.start_process()
    pool.run_for(30)
    assert pool.get_node(worker.name).state in ("serving", "spare")
    complete_request(pool, 10)


class FlippingPool(SimulatedPool):
    """Adds one flip for each worker to the random faults of its seed."""

    def _inject_faults(self):
        generator = random.Random(f"memory faults {self.seed}")

        def flip_random_bit(worker):
            if worker.runtime and (layers := sorted(worker.runtime.loader.weights)):
                self.record_event(f"flip a bit of {worker.name}")
                self.checker.record_fault()
                self.counts["flipped_bit"] += 1
                flip_bit(worker, generator.choice(layers), generator.randrange(LAYER_BYTES))

        for worker in self.workers:
            self.world.driver.call_later(generator.uniform(0, 4), flip_random_bit, worker)
        super()._inject_faults()


@pytest.mark.parametrize("first_seed", range(0, 12, 4))
def test_flips_among_random_faults_break_no_invariant(first_seed):
    pools = [FlippingPool(seed) for seed in range(first_seed, first_seed + 4)]
    for pool in pools:
        pool.run()
    assert sum(pool.counts["flipped_bit"] for pool in pools) >= 4
