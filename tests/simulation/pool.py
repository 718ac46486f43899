"""One seed: a random pool under load and faults, and then its recovery."""

import functools
import random
from collections import Counter, defaultdict
from unittest import mock

import msgspec

from layerpool.coordinator.storage.control_state import LAYOUT_KEY
from layerpool.coordinator.storage.lease import LEASE_TTL_S
from layerpool.protocol.measurements import LayerCost
from layerpool.protocol.plans import PoolLayout
from layerpool.scheduler import prefixes
from layerpool.settings import PoolSettings
from layerpool.simulation.clients import create_api_key
from layerpool.simulation.hardware import Hardware
from layerpool.simulation.world import World
from tests.simulation.clients import Client
from tests.simulation.faults import FaultInjector
from tests.simulation.invariants import InvariantChecker
from tests.simulation.machines import CoordinatorMachine, WorkerMachine
from tests.simulation.model import FULL_LAYER_BYTES, Model

STEP_S = 0.25
REPLICA_CHECK_STEP_COUNT = 4
START_TIMEOUT_S = 30.0
LIVENESS_TIMEOUT_S = 240.0  # twice the longest quarantine
LEAK_TIMEOUT_S = 30.0  # adopted sequences wait 20 s for their clients
FINAL_RETENTION_S = 2.0  # of unused blocks; simulating the real ten minutes would triple the time


class SimulatedPool:
    fault_injector_type = FaultInjector

    def __init__(self, seed, is_scattered=False):
        """With `is_scattered`, each worker keeps memory for the whole model and all requests."""
        self.seed = seed
        self.is_scattered = is_scattered
        self.events = []
        self.counts = Counter()
        self.clients = []
        self.has_conversations = seed % 5 in (0, 2, 4)
        self.histories = defaultdict(list)  # by API key: each prompt with its output
        self.faults = None
        self.recovery_duration_s = 0.0  # from the healing of all faults to the last token
        self._random = generator = random.Random(seed)
        pipeline_count = generator.choice([1, 1, 1, 1, 1, 1, 2, 3])
        node_count = generator.randint(2, 5 if pipeline_count == 1 else 3)
        layer_count = generator.randint(4, 8)
        self.settings = PoolSettings(
            pipeline_count=pipeline_count,
            standby_mode=generator.choice(["warm", "warm", "weights", "off"]),
            cutover_mode=generator.choice(["reroute", "reroute", "barrier", "revoke"]),
            min_worker_count=generator.choice([1, node_count * pipeline_count]),
        )
        self.model = Model(layer_count)
        batch_s = generator.choice([0.1, 0.25, 0.4]) / layer_count
        self.layer_cost = LayerCost(batch_s, batch_s / generator.choice([10, 40]), 0.0)
        store_delay_s = generator.choice([0.002, 0.03])
        delay_s = generator.choice([0.0005, 0.005, 0.016])
        hardware = Hardware(
            delay_s=delay_s, jitter_s=delay_s / 2, delay_spread=0.9, store_delay_s=store_delay_s
        )
        self.world = world = World(seed, hardware, has_payload_bytes=True)
        self.clock, self.network, self.store = world.clock, world.network, world.store
        self.checker = InvariantChecker(self)
        self.store.on_put = self.checker.record_put
        self.api_keys = {f"key-{i}": create_api_key(self.store, f"key-{i}") for i in range(3)}
        self.coordinators = [
            CoordinatorMachine(self, f"coordinator-{index}")
            for index in range(generator.choice([1, 2, 2, 3]))
        ]
        # The smallest pools hold one copy of the model with the cache of one context.
        stage_bytes = -(-layer_count // node_count) * FULL_LAYER_BYTES
        if is_scattered:
            stage_bytes = 4 * layer_count * FULL_LAYER_BYTES
        max_ratio = generator.choice([1.5, 4, 8, 8])
        self.workers = [
            WorkerMachine(
                self,
                f"worker-{index}",
                generator.uniform(0.6, 1.6),
                int(stage_bytes * generator.uniform(max(1, max_ratio / 2), max_ratio)),
            )
            for index in range(node_count * pipeline_count)
        ]
        self.machines = {machine.name: machine for machine in self.coordinators + self.workers}
        self._client_count = generator.randint(2, 5) * pipeline_count

    @property
    def leaders(self):
        return [leader for machine in self.coordinators for leader in machine.leaders]

    @property
    def has_control_fault(self):
        return bool(
            self.store.outage_count
            or self.store.lost_answer_probability
            or self.network.spike_probability
            or self.network.blocked_pairs
            or any(not m.service or m.process.is_frozen for m in self.coordinators)
        )

    def change_settings(self, **values):
        """The coordinators refer to the same frozen object."""
        for name, value in values.items():
            object.__setattr__(self.settings, name, value)

    def record_event(self, description):
        self.events.append(f"{self.clock.now_s:8.3f} {description}")
        if "Traceback (most recent call last)" in description:  # its component has carried on
            self.clock.fail("unexpected error", description)

    def record_restoration(self):
        self.checker.record_restoration()

    def run(self):
        """Raise `InvariantError`, or the exception with which a process crashed."""
        self.record_event(f"{self.settings} {self.model.manifest.layer_count} layers")
        self.record_event(" ".join(f"{m.name}:{m.memory_bytes}" for m in self.workers))
        with (
            self.world.activate(self.record_event),
            self.checker.observe_production_code(),
        ):
            try:
                self._start_pool()
                self._inject_faults()
                self._check_recovery()
            finally:
                self._stop_pool()

    def _start_pool(self):
        for machine in self.machines.values():
            machine.start_process()
        self._add_clients()
        if self._random.random() < 0.9:
            self._wait_until("liveness", START_TIMEOUT_S, self._find_start_delay)

    def _inject_faults(self):
        generator, clock = self._random, self.clock
        faults = self.faults = self.fault_injector_type(self, generator)
        self.network.spike_probability = generator.choice([0, 0, 0.002, 0.02])
        self.store.lost_answer_probability = generator.choice([0, 0, 0, 0.03])
        time_s = clock.now_s
        for _ in range(generator.randint(2, 6)):
            time_s += generator.choice([0.05, 1, 3, 6]) * generator.random()
            self.world.driver.call_at(time_s, faults.inject_fault)
        extra_generator = random.Random(f"extra faults {self.seed}")
        for _ in range(extra_generator.choice([0, 0, 3, 10])):
            extra_time_s = extra_generator.uniform(clock.now_s, time_s)
            self.world.driver.call_at(extra_time_s, faults.inject_fault)
        if extra_generator.random() < 0.5:
            extra_time_s = extra_generator.uniform(clock.now_s, time_s + LEASE_TTL_S)
            self.world.driver.call_at(extra_time_s, faults.inject_permanent_fault)
        end_s = time_s + LEASE_TTL_S + generator.choice([0.2, 0.2, 3, 9])
        while clock.now_s < end_s:
            self._add_clients()
            self._advance_clock()
        self.network.spike_probability = self.store.lost_answer_probability = 0.0
        faults.heal_faults()
        self._allow_first_plan()
        self.record_event("all faults are healed")

    def _allow_first_plan(self):
        """A first plan waits for `min_worker_count` workers, which a permanent fault denies."""
        layout = self.store.get(LAYOUT_KEY)
        if not (layout and msgspec.json.decode(layout.value, type=PoolLayout).pipelines):
            usable_count = sum(not (m.is_removed or m.is_always_paused) for m in self.workers)
            min_worker_count = min(self.settings.min_worker_count, usable_count)
            self.change_settings(min_worker_count=min_worker_count)

    def _check_recovery(self):
        self._add_last_client()
        healed_s = self.clock.now_s
        self._wait_until("liveness", LIVENESS_TIMEOUT_S, self._find_unfinished_stream)
        self.recovery_duration_s = self.clock.now_s - healed_s
        self._wait_until("drain", LIVENESS_TIMEOUT_S, self.checker.find_unfinished_drain)
        self._revoke_api_key("key-0")
        with mock.patch.object(prefixes, "RETENTION_S", FINAL_RETENTION_S):
            self._wait_until("leak", LEAK_TIMEOUT_S, self.checker.find_leak)

    def _revoke_api_key(self, key_id):
        """The key's retained blocks must go at once; those of other keys stay until they expire."""
        create_api_key(self.store, key_id, is_revoked=True)
        find_blocks = functools.partial(self.checker.find_blocks_of_key, key_id)
        self._wait_until("revoked key", LEAK_TIMEOUT_S, find_blocks)

    def _stop_pool(self):
        self.clock.after_step = self.clock.error = None
        for machine in self.machines.values():
            machine.process.kill()
        self.clock.timers.clear()
        self.clock.run_until(self.clock.now_s)

    def _add_clients(self):
        for _ in range(self._client_count - sum(not client.is_done for client in self.clients)):
            max_tokens = self._random.randint(1, self._random.choice([5, 20, 40]))
            generator = random.Random(self._random.random())
            self.clients.append(self._create_client(generator, max_tokens))

    def _add_last_client(self):
        self.clients.append(Client(self, random.Random(self._random.random()), 3))

    def _create_client(self, generator, max_tokens):
        return Client(self, generator, max_tokens)

    def _advance_clock(self):
        self.clock.run_until(self.clock.now_s + STEP_S)
        self.checker.check_memory(STEP_S)
        self.checker.check_refusal()
        self.checker.record_state()
        self.checker.check_prompt_caches()
        if round(self.clock.now_s / STEP_S) % REPLICA_CHECK_STEP_COUNT == 0:
            self.checker.check_replicas()

    def _wait_until(self, invariant, timeout_s, find_problem):
        deadline_s = self.clock.now_s + timeout_s
        self._advance_clock()
        while problem := find_problem():
            if self.clock.now_s > deadline_s:
                self.clock.fail(invariant, problem)
            self._advance_clock()

    def _find_start_delay(self):
        return None if self.counts["token"] else "a pool without faults generated no token"

    def _find_unfinished_stream(self):
        for client in self.clients:
            if not client.is_done:
                return f"request {client.request_id} stays at token {client.token_count}"
        return None
