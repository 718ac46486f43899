"""Drains, splits and lowered limits where memory is tight: real leaders and workers, simulated."""

import contextlib
import dataclasses
import random

import msgspec
import pytest

from layerpool.coordinator.storage.control_state import DRAINED_PREFIX
from layerpool.leader.members import Exclusion
from layerpool.protocol.measurements import LayerCost
from tests.simulation.clients import Client
from tests.simulation.machines import CoordinatorMachine, WorkerMachine
from tests.simulation.model import (
    ENTRY_BYTES,
    FULL_LAYER_BYTES,
    LAYER_BYTES,
    Model,
    generate_reference,
)
from tests.simulation.pool import STEP_S, SimulatedPool

LAYER_COUNT = 6


class ScriptedPool(SimulatedPool):
    """Each element of `slot_counts` is a worker's memory, in layers with one context of cache."""

    def __init__(self, slot_counts, **settings):
        super().__init__(1)
        defaults = {"pipeline_count": 1, "standby_mode": "warm", "cutover_mode": "reroute"}
        self.change_settings(**defaults | {"min_worker_count": len(slot_counts)} | settings)
        self.model, self.layer_cost = Model(LAYER_COUNT), LayerCost(0.05, 0.002, 0.0)
        self.coordinators = [CoordinatorMachine(self, "coordinator-0")]
        self.workers, self.machines = [], {self.coordinators[0].name: self.coordinators[0]}
        for slot_count in slot_counts:
            self.add_worker(slot_count)

    def add_worker(self, slot_count):
        name = f"worker-{len(self.workers)}"
        self.machines[name] = WorkerMachine(self, name, 1.0, int(slot_count * FULL_LAYER_BYTES))
        self.workers.append(self.machines[name])
        return self.machines[name]

    def run_for(self, duration_s):
        for _ in range(round(duration_s / STEP_S)):
            self._advance_clock()

    def wait_until(self, condition, timeout_s):
        self._wait_until("liveness", timeout_s, lambda: None if condition() else "timeout")

    def get_status(self):
        coordinator = self.coordinators[0]
        task = coordinator.process.create_task(coordinator.service.get_status())
        self.wait_until(task.done, 5)
        return task.result()

    def get_node(self, name):
        return next(node for node in self.get_status().nodes if node.name == name)

    def drain_worker(self, name):
        self.store.commit({DRAINED_PREFIX + name: b"1"})

    def start_stream(self, prompt_length, max_tokens):
        client = Client(self, random.Random(len(self.clients)), max_tokens)
        prompt = [len(self.clients)] * prompt_length
        client._body = msgspec.structs.replace(client._body, prompt=prompt)
        seed = client._body.seed
        client.expected_token_ids = generate_reference(LAYER_COUNT, prompt, seed, max_tokens)
        self.clients.append(client)
        return client


@pytest.fixture
def start_pool():
    with contextlib.ExitStack() as stack:

        def start(slot_counts, disk_bytes=10**9, **settings):
            pool = ScriptedPool(slot_counts, **settings)
            for worker in pool.workers:
                worker.limits = dataclasses.replace(worker.limits, disk_bytes=disk_bytes)
            stack.enter_context(pool.world.activate(pool.record_event))
            stack.enter_context(pool.checker.observe_production_code())
            stack.callback(pool._stop_pool)
            for machine in pool.machines.values():
                machine.start_process()
            pool.run_for(30)
            assert pool.get_status().is_ready
            return pool

        yield start


def start_two_streams(pool, prompt_length):
    """Three workers of 3.1 slots hold both streams to their end, and two workers hold one."""
    clients = [pool.start_stream(prompt_length, 120 - prompt_length) for _ in range(2)]
    pool.wait_until(lambda: all(client.token_count for client in clients), 20)
    return clients


@pytest.mark.parametrize("prompt_length", [4, 70])
def test_drain_waits_for_the_cache_of_running_streams_and_ends_under_load(
    start_pool, prompt_length
):
    pool = start_pool([3.1] * 3)
    start_two_streams(pool, prompt_length)
    pool.drain_worker("worker-0")
    for _ in range(8):
        pool.start_stream(70, 40)
    pool.run_for(2)
    causes = [warning.cause for warning in pool.get_status().warnings]
    pool.wait_until(lambda: not pool.workers[0].node.owned_layers, 70)
    pool.wait_until(lambda: all(client.is_done for client in pool.clients[:2]), 100)
    assert not all(client.is_done for client in pool.clients)
    assert pool.get_status().pipelines[0].preemption_count == 0
    assert "drain_blocked" in causes
    pool.wait_until(lambda: all(client.is_done for client in pool.clients), 200)


@pytest.mark.parametrize("timeout_s", [300, 20])
def test_pause_waits_for_running_streams_for_half_of_its_timeout(start_pool, timeout_s):
    pool = start_pool([3.1] * 3)
    start_two_streams(pool, 70)
    worker = pool.workers[0]
    worker.limits = dataclasses.replace(worker.limits, pause_timeout_s=timeout_s)
    worker.is_paused = True
    worker.apply_limits()
    pool.wait_until(lambda: not worker.node.owned_layers, timeout_s - 1)
    pool.wait_until(lambda: all(client.is_done for client in pool.clients), 100)
    if timeout_s == 300:
        assert pool.get_status().pipelines[0].preemption_count == 0


def test_status_counts_the_moves_of_a_drain(start_pool):
    pool = start_pool([3.1] * 3, disk_bytes=3 * LAYER_BYTES, standby_mode="off")
    name = pool.get_status().pipelines[0].stages[0].node
    before = pool.get_status().pipelines[0].move_counts
    pool.drain_worker(name)
    pool.wait_until(lambda: not pool.machines[name].node.owned_layers, 70)
    after = pool.get_status().pipelines[0].move_counts
    move_count = after.finished_count - before.finished_count
    assert move_count == after.started_count - before.started_count > 0
    assert after.copied_bytes - before.copied_bytes == move_count * LAYER_BYTES
    assert (after.abandoned_count, after.unused_bytes) == (0, 0)


def test_split_waits_for_the_cache_of_running_streams(start_pool):
    pool = start_pool([3.1] * 3, pipeline_count=2, standby_mode="off")
    clients = start_two_streams(pool, 20)
    pool.add_worker(3.1).start_process()
    pool.wait_until(lambda: all(client.is_done for client in clients), 100)
    pool.wait_until(lambda: len(pool.leaders) == 2, 60)
    assert [leader.controller.scheduler.preemption_count for leader in pool.leaders] == [0, 0]


def test_limit_that_leaves_the_weights_without_their_cache_refuses_requests(start_pool):
    pool = start_pool([3.1] * 2)
    worker = pool.workers[0]
    worker.memory_bytes = 3 * (LAYER_BYTES + 32 * ENTRY_BYTES)
    worker.apply_limits()
    pool.run_for(1)
    status = pool.get_status()
    assert not status.is_ready
    assert status.outage.cause == "insufficient_memory"
    assert not status.is_admitting
    worker.memory_bytes = worker.base_memory_bytes
    worker.apply_limits()
    client = pool.start_stream(100, 4)
    pool.wait_until(lambda: client.is_done, 20)


@pytest.mark.parametrize("drained_pipeline_count", [1, 2])
def test_drain_dissolves_a_pipeline_that_needs_the_worker(start_pool, drained_pipeline_count):
    pool = start_pool([4.1] * 4, pipeline_count=2)
    pipelines = pool.get_status().pipelines
    assert len(pipelines) == 2
    clients = start_two_streams(pool, 70)
    names = [pipeline.stages[0].node for pipeline in pipelines[:drained_pipeline_count]]
    for name in names:
        pool.drain_worker(name)
    pool.wait_until(lambda: all(pool.get_node(name).state == "drained" for name in names), 130)
    clients.append(pool.start_stream(10, 4))
    pool.wait_until(lambda: all(client.is_done for client in clients), 30)
    assert not pool.counts["refusal"]


def test_drain_of_an_excluded_worker_ends(start_pool):
    pool = start_pool([8] * 3)
    name, *peers = (worker.name for worker in pool.workers)
    pool.network.block_pairs([pair for peer in peers for pair in ((name, peer), (peer, name))])
    members = pool.leaders[0].controller.members
    members.exclude_node(pool.clock.now_s, name, Exclusion.ISOLATED, "no connection")
    pool.run_for(10)
    assert pool.get_node(name).state == "excluded"
    pool.drain_worker(name)
    pool.wait_until(lambda: pool.get_node(name).state == "drained", 10)


def test_loss_of_the_only_holder_of_some_weights_is_an_outage(start_pool):
    pool = start_pool([4.1] * 3, disk_bytes=0, standby_mode="off")
    members = pool.leaders[0].controller.members.connected.values()
    holders = (
        [m.name for m in members if layer in m.report.disk_layers | m.report.loaded_layers]
        for layer in range(LAYER_COUNT)
    )
    (name,) = min(holders, key=len)
    assert pool.get_node(name).loss_effect == "replay"
    pool.model.has_weights = False
    pool.run_for(5)
    assert pool.get_node(name).loss_effect == "outage"
    pool.machines[name].process.kill()
    pool.run_for(20)
    assert not pool.get_status().is_ready


@pytest.mark.parametrize("fault", ["kill", "lower_limit"])
def test_drained_worker_gets_no_layers_as_a_last_resort(start_pool, fault):
    pool = start_pool([3.1] * 2)
    drained, other = pool.workers
    layers = pool.get_node(drained.name).owned_layers
    pool.drain_worker(drained.name)
    pool.run_for(2)
    drained.memory_bytes *= 3
    drained.apply_limits()
    pool.run_for(2)
    assert pool.get_node(other.name).loss_effect == "outage"
    if fault == "kill":
        other.process.kill()
    else:
        other.memory_bytes = 3 * (LAYER_BYTES + 32 * ENTRY_BYTES)
        other.apply_limits()
    pool.run_for(60)
    status = pool.get_status()
    assert pool.get_node(drained.name).owned_layers == layers
    assert not status.is_admitting
    assert f"Drained or paused: {drained.name}" in status.outage.message
    pool.store.commit({}, [DRAINED_PREFIX + drained.name])
    pool.wait_until(lambda: pool.get_status().is_ready, 30)
    client = pool.start_stream(100, 4)
    pool.wait_until(lambda: client.is_done, 30)


def test_throttled_worker_without_layers_knows_that_it_is_throttled(start_pool):
    pool = start_pool([8, 0.5])
    spare = pool.workers[1]
    pool.leaders[0].controller.placement.planner.is_degraded = lambda name: name == spare.name
    pool.run_for(1)
    assert spare.node.assignment.degraded_nodes == {spare.name}


def test_resume_before_a_paused_window_cancels_the_timeout_of_the_pause(start_pool):
    pool = start_pool([3.1] * 2)
    worker = pool.workers[0]
    worker.is_paused = True
    for reason, timeout_s in (("schedule", 200), ("owner", 20), ("schedule", 198)):
        limits = dataclasses.replace(worker.limits, pause_reason=reason, pause_timeout_s=timeout_s)
        worker.limits = limits
        worker.apply_limits()
        pool.run_for(1)
    pool.run_for(30)
    assert pool.get_status().is_ready


def test_stopped_worker_is_drained_only_after_it_has_sent_its_cache(start_pool):
    pool = start_pool([20, 20], standby_mode="off")
    clients = [pool.start_stream(70, 50) for _ in range(6)]
    pool.wait_until(lambda: all(client.token_count for client in clients), 40)
    owner, other = sorted(pool.workers, key=lambda worker: -len(worker.node.owned_layers))
    owner.limits = dataclasses.replace(owner.limits, pause_timeout_s=0)
    owner.is_paused = True
    owner.apply_limits()
    pairs = [(owner.name, other.name), (other.name, owner.name)]
    pool.network.block_pairs(pairs)
    pool.run_for(1)
    assert pool.get_node(owner.name).state == "draining"
    pool.network.unblock_pairs(pairs)
    pool.wait_until(lambda: pool.get_node(owner.name).state == "drained", 70)
