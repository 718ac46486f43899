"""Aims faults at the steps of moves, failovers and reloads, in virtual time.

One seed starts a procedure in a random pool, injects up to twelve faults at steps that the
production code reaches, and holds them until the pool must have coped with them.
Usage: python -m tests.promises.moves_simulation --help
"""

import argparse
import contextlib
import dataclasses
import functools
import gc
import math
import multiprocessing
import random
import sys
import time
import traceback
from collections import Counter

import pytest

from layerpool.coordinator.storage.control_state import DRAINED_PREFIX
from layerpool.leader.moves import MoveTable
from layerpool.leader.settlement import Settlement
from layerpool.leader.term import Term
from layerpool.leader.transitions import PlanTransitions
from layerpool.protocol.measurements import LayerCost
from layerpool.scheduler.speculation.speculator import Speculator
from layerpool.settings import DEFAULT_PAUSE_TIMEOUT_S
from layerpool.simulation.clock import InvariantError
from layerpool.simulation.store import STORE_HOST
from layerpool.worker.node import WorkerNode
from layerpool.worker.weights.loader import WeightLoader
from tests.simulation import drafts, invariants, machines, model
from tests.simulation.faults import FaultInjector
from tests.simulation.machines import CoordinatorMachine, WorkerMachine
from tests.simulation.pool import STEP_S, SimulatedPool
from tests.simulation.test_routes import randomize_routes

STEPS = (
    *(f"{x} {y}" for x in ("weights", "cache") for y in ("blocked", "queued", "copying", "ready")),
    *("weights superseded", "cache superseded", "weights finished", "cache finished"),
    *("cutover write", "revocation write", "announcing", "draining", "catching up", "settled"),
    *("recovering", "fencing", "running", "fence report"),
    *("load start", "load end", "eviction", "bad checksum", "accepted draft", "assigned draft"),
)
RARE_STEPS = (  # every trigger has these
    *("weights copying", "cache copying", "weights superseded", "cache superseded"),
    *("bad checksum", "eviction"),
)
TRIGGER_TIMEOUT_S = 14.0
MAX_OUTAGE_S = 60.0  # without any token, while the healthy workers hold the model
MAX_PLANNED_PAUSE_S = 3.0
HOLD_TIMEOUT_S = 240.0
STOP_TOLERANCE_S = 2.0
LARGE_SIZES = {"LAYER_BYTES": 800_000, "ENTRY_BYTES": 2048}  # each copy then takes seconds
MIN_LINK_BYTES_PER_S = 2e5  # a slower link can fail the peer tests, and then counts as cut
ADMISSION_DELAY_S = 15.0  # after a fault that may justify a refusal
DISRUPTIVE_FAULTS = (
    "restart_empty",
    "reset_connections",
    "isolate",
    "isolate_switch",
    "cut_link",
    "slow_link",
)


def is_large(seed):
    return seed % 4 >= 2


class AimedInjector(FaultInjector):
    """Each fault takes a machine, and returns the function that undoes it."""

    def __init__(self, pool, generator):
        super().__init__(pool, generator)
        self.absent_machines = Counter()  # those that the pool must serve without
        self.leaving_machines = set()
        self.pause_times_s = {}
        self.flip_counts = Counter()
        self.has_excluded_worker = False
        self.damaged_disks = set()
        self.procedures = [
            *(self.drain, self.drain, self.pause, self.lower_memory, self.yield_cpu),
            *(self.throttle, self.slow_link, self.flip_bit, self.kill, self.restart_empty),
        ]
        self.worker_faults = [
            *self.procedures,
            self.isolate_switch,
            *(self.kill, self.freeze, self.freeze, self.isolate, self.cut_link, self.flip_bit),
            *(self.reset_connections, self.damage_files, self.cancel_procedure),
        ]
        self.planned_moves = [self.drain, self.drain, self.yield_cpu, self.cancel_procedure]
        self.leader_faults = [self.kill, self.freeze, self.isolate, self.reset_connections]

    @property
    def has_active_fault(self):
        return super().has_active_fault or self.has_excluded_worker

    def heal_faults(self):
        super().heal_faults()
        for machine in (machine for machine, count in self.flip_counts.items() if count > 1):
            machine.process.kill()
            machine.start_process()
        self.has_excluded_worker = False

    def start_fault(self, fault, machine, duration_s=None):
        """Without `duration_s`, the fault lasts until `heal_faults`."""
        pool = self._pool
        pool.record_event(f"FAULT {fault.__name__} of {machine.name} for {duration_s} s")
        pool.checker.record_fault()
        pool.counts[f"fault {fault.__name__}"] += 1
        if fault.__name__ in DISRUPTIVE_FAULTS or machine in pool.coordinators:
            pool.disruption_end_s = max(
                pool.disruption_end_s, pool.clock.now_s + (duration_s or 999)
            )
        if undo := fault(machine):
            undo = functools.partial(undo)
            self._undo_functions[undo] = fault.__name__
            if duration_s is not None:
                pool.world.driver.call_later(duration_s, self._undo_fault, undo)

    def _mark_absent(self, machine, undo):
        self.absent_machines[machine] += 1

        def restore_machine():
            self.absent_machines[machine] -= 1
            self.leaving_machines.discard(machine)
            undo()

        return restore_machine

    def drain(self, machine):
        store, key = self._pool.store, DRAINED_PREFIX + machine.name
        store.commit({key: b"1"})
        self.leaving_machines.add(machine)
        return self._mark_absent(machine, lambda: store.commit({}, [key]))

    def pause(self, machine):
        resume = self._change_limit([machine], "is_paused", True, lambda machine: False)
        self.pause_times_s.setdefault(machine.process, self._pool.clock.now_s)
        self.leaving_machines.add(machine)
        return self._mark_absent(machine, lambda: (self.pause_times_s.clear(), resume()))

    def lower_memory(self, machine):
        memory_bytes = int(machine.base_memory_bytes * self._random.uniform(0.1, 0.9))
        return self._change_limit(
            [machine], "memory_bytes", memory_bytes, lambda machine: machine.base_memory_bytes
        )

    def yield_cpu(self, machine):
        def set_yielding(is_yielding):
            machine.speed = machine.base_speed * (factor if is_yielding else 1)
            machine.limits = dataclasses.replace(machine.limits, is_yielding=is_yielding)
            machine.apply_limits()

        factor = self._random.choice([0.3, 0.5, 1.0])
        if self._pool.is_planned:  # P5 does not bound the pauses of overlapping slowdowns
            factor = 1.0
        set_yielding(True)
        return lambda: set_yielding(False)

    def throttle(self, machine):
        machine.set_throttle(0.3)
        return lambda: machine.set_throttle(1)

    def slow_link(self, machine):
        set_rate = functools.partial(self._pool.network.set_link_rate, machine.name)
        set_rate(rate := max(self._pool.link_bytes_per_s * self._random.choice([0.03, 0.1]), 5e4))
        restore_rate = functools.partial(set_rate, self._pool.link_bytes_per_s)
        is_cut = rate < MIN_LINK_BYTES_PER_S
        return self._mark_absent(machine, restore_rate) if is_cut else restore_rate

    def flip_bit(self, machine):
        """Prefer weights that are being loaded. A second fault excludes the worker."""
        if not machine.runtime:
            return None
        loader = machine.runtime.loader
        arrays = [download.sink.weights for download in loader.downloads.values()]
        if arrays := arrays or [loader.weights[key] for key in sorted(loader.weights)]:
            self._random.choice(arrays)[self._random.randrange(model.LAYER_BYTES)] ^= 1
            self.flip_counts[machine] += 1
            self.has_excluded_worker |= self.flip_counts[machine] > 1
        return None

    def damage_files(self, machine):
        self.damaged_disks.add(machine)
        for content in machine.disk.files.values():
            if content.data:
                content.data[self._random.randrange(len(content.data))] ^= 1

    def kill(self, machine):
        machine.process.kill(resets_connections=self._random.random() < 0.6)
        return self._mark_absent(machine, machine.start_process)

    def restart_empty(self, machine):
        machine.process.kill()
        machine.disk.files.clear()
        machine.start_process()

    def freeze(self, machine):
        machine.process.set_frozen(True)
        return self._mark_absent(machine, functools.partial(machine.process.set_frozen, False))

    def isolate(self, machine):
        others = [name for name in [*self._pool.machines, STORE_HOST] if name != machine.name]
        return self._mark_absent(machine, self._block_links([machine.name], others))

    def isolate_switch(self, machine):
        """Half of the workers go, and can return with their cache during the replay."""
        pool = self._pool
        group = {machine, *self._random.sample(pool.workers, len(pool.workers) // 2)}
        undo_functions = [self.isolate(x) for x in pool.workers if x in group]
        return lambda: [undo() for undo in undo_functions]

    def cut_link(self, machine):
        peer = self._random.choice([other for other in self._pool.workers if other is not machine])
        larger = max(machine, peer, key=lambda item: item.memory_bytes)
        return self._mark_absent(larger, self._block_links([machine.name], [peer.name]))

    def reset_connections(self, machine):
        """A frame that fails its tag has this effect."""
        for transport in sorted(machine.process.sockets, key=lambda item: item.pipe.pair):
            if self._random.random() < 0.6:
                transport.break_connection(0.001)

    def cancel_procedure(self, machine):
        if self._undo_functions:
            self._undo_fault(next(iter(self._undo_functions)))


class AimedPool(SimulatedPool):
    def __init__(self, seed):
        super().__init__(seed)
        self._random = generator = random.Random(f"aimed {seed}")
        worker_count, layer_count = generator.randint(3, 7), generator.randint(6, 12)
        standby_mode = generator.choice([*["warm"] * 8, "weights", "off"])
        self.change_settings(pipeline_count=1, standby_mode=standby_mode, cutover_mode="reroute")
        self.change_settings(min_worker_count=worker_count)
        self.model = model.Model(layer_count)
        batch_s = generator.choice([0.15, 0.3]) * (1 + is_large(seed)) / layer_count
        self.layer_cost = LayerCost(batch_s, batch_s / generator.choice([10, 40]), 0.0)
        count = generator.choice([1, 2])
        self.coordinators = [CoordinatorMachine(self, f"coordinator-{i}") for i in range(count)]
        self.memory_ratio = generator.choice([1.4, 1.8, 2.5, 4, 7])
        mean_bytes = self.memory_ratio * layer_count * model.FULL_LAYER_BYTES / worker_count
        memory_sizes = [int(mean_bytes * generator.uniform(0.6, 1.4)) for _ in range(worker_count)]
        while sum(size // model.FULL_LAYER_BYTES for size in memory_sizes) < layer_count:
            memory_sizes[generator.randrange(worker_count)] += model.FULL_LAYER_BYTES
        if self.memory_ratio >= 4 and generator.random() < 0.3:
            self.change_settings(pipeline_count=2)
        self.link_bytes_per_s = generator.choice([4e5, 8e5] if is_large(seed) else [2e5, 5e5, 2e6])
        disk_ratio = generator.choice([1, 1, 100])
        self.workers = []
        for index, size in enumerate(memory_sizes):
            worker = WorkerMachine(self, f"worker-{index}", generator.uniform(0.5, 1.6), size)
            worker.limits = dataclasses.replace(worker.limits, disk_bytes=size * disk_ratio)
            self.network.set_link_rate(worker.name, self.link_bytes_per_s)
            self.workers.append(worker)
        self.machines = {machine.name: machine for machine in self.coordinators + self.workers}
        self._client_count = generator.randint(2, 6)
        for machine in self.coordinators:  # they supply all weights at the start
            self.network.set_link_rate(machine.name, 1e7)
        self._armed_steps = ()
        self._remaining_fault_count = 0
        self._subject = None  # of the procedure
        self._token_times_s = {}  # by client: its token count, and when it reached that
        self._last_token_s = self._last_fault_s = 0.0
        self.max_pause_s = self.max_outage_s = 0.0
        self.disruption_end_s = math.inf
        self.is_planned = generator.random() < 0.25  # all of its faults are planned moves

    def report_step(self, step, name=None):
        """`name` is that of the machine that the step is about."""
        if step not in self._armed_steps or self._random.random() < 0.3:
            return
        self._armed_steps = ()
        delay_s = self._random.choice([0, 0, 0.003, 0.03, 0.2]) * self._random.random()
        self.world.driver.call_later(delay_s, self._inject_aimed_fault, step, name)

    def _arm_trigger(self):
        self._last_fault_s = self.clock.now_s
        if self._remaining_fault_count:
            step_count = 1 + self._remaining_fault_count // 3
            self._armed_steps = [*RARE_STEPS, *self._random.sample(STEPS, step_count)]

    def _inject_aimed_fault(self, step, name):
        generator, faults = self._random, self.faults
        if not self._remaining_fault_count:
            return
        self.record_event(f"STEP {step} of {name}")
        self.counts[f"step {step}"] += 1
        leaders = [machine for machine in self.coordinators if machine.leaders]
        machine = self.machines.get(name) or faults._select_worker()
        machine = generator.choice(
            [machine, machine, self._subject, faults._select_worker(), *leaders]
        )
        if self.is_planned and machine not in self.workers:
            machine = faults._select_worker()
        is_worker = machine in self.workers
        is_held = is_worker and self._remaining_fault_count <= 3 and generator.random() < 0.45
        duration_s = None if is_held else generator.choice([0.3, 0.9, 0.9, 2.5, 2.5, 6, 12])
        worker_faults = faults.planned_moves if self.is_planned else faults.worker_faults
        fault = generator.choice(worker_faults if is_worker else faults.leader_faults)
        faults.start_fault(fault, machine, duration_s)
        self._remaining_fault_count -= 1
        self._arm_trigger()

    def _start_pool(self):
        for machine in self.machines.values():
            machine.start_process()
        self._add_clients()
        self._wait_until("liveness", HOLD_TIMEOUT_S, self._find_start_delay)
        self._run_load(lambda: False, self._random.uniform(6, 14) * (1 + is_large(self.seed)))

    def _inject_faults(self):
        faults = self.faults = AimedInjector(self, self._random)
        procedures = [faults.drain, faults.yield_cpu] if self.is_planned else faults.procedures
        self._subject, procedure = faults._select_worker(), self._random.choice(procedures)
        self._remaining_fault_count = self._random.choice([0, 1, 2, 3, 5, 12, 12])
        self.max_pause_s = self.max_outage_s = 0.0
        self.disruption_end_s = -math.inf
        faults.start_fault(procedure, self._subject)
        self._arm_trigger()
        self._run_load(self._has_injected_all, math.inf)
        self._remaining_fault_count, self._armed_steps = 0, ()
        self._hold_faults()
        self._check_planned_pauses()
        self.is_planned, self.disruption_end_s = False, math.inf
        faults.heal_faults()
        self.record_event("all faults are healed")

    def _has_injected_all(self):
        """Each second without a step adds a step to the trigger."""
        if self._armed_steps and self._random.random() < STEP_S:
            self._armed_steps.append(self._random.choice(STEPS))
        is_overdue = self.clock.now_s > self._last_fault_s + TRIGGER_TIMEOUT_S
        return is_overdue or not self._remaining_fault_count

    def _hold_faults(self):
        """If the healthy workers hold the model, open streams end, and leaving workers leave."""
        self._run_load(lambda: False, 13)  # every fault with a duration has ended by then
        if not self._can_healthy_workers_serve():
            self._run_load(lambda: False, 12)
            return
        clients = [client for client in self.clients if not client.is_done]

        def find_problem():
            for client in (client for client in clients if not client.is_done):
                return f"request {client.request_id} stays at token {client.token_count}"
            if not self.network.blocked_pairs and self.settings.pipeline_count == 1:
                for machine in self.workers:
                    if machine in self.faults.leaving_machines and self._is_computing(machine):
                        return f"{machine.name} still owns layers"
            return None

        self.counts["held seed"] += 1
        self._run_load(lambda: not find_problem(), HOLD_TIMEOUT_S)
        if problem := find_problem():
            self.clock.fail("liveness under held faults", problem)
            self._advance_clock()

    def _is_computing(self, machine):
        return machine.service and not machine.process.is_frozen and machine.service.owns_layers

    def _can_healthy_workers_serve(self):
        faults = self.faults
        slot_count = sum(
            machine.memory_bytes // model.FULL_LAYER_BYTES
            for machine in self.workers
            if not faults
            or (not faults.absent_machines[machine] and faults.flip_counts[machine] < 2)
        )
        return slot_count >= self.model.manifest.layer_count

    def _check_planned_pauses(self):
        """A preemption or a full cache pauses streams without any move."""
        preemption_count = sum(x.controller.scheduler.preemption_count for x in self.leaders)
        if self.is_planned and self.settings.pipeline_count == 1 and not preemption_count:
            self.counts["planned seed without a preemption"] += 1
            if self.max_pause_s > MAX_PLANNED_PAUSE_S:
                self.clock.fail("planned move", f"a stream paused for {self.max_pause_s:.1f} s")

    def check_revocation(self, scheduler, reason):
        if self.is_planned and self.faults and scheduler.admitted:
            self.clock.fail("planned move", f"a revocation interrupts streams: {reason}")

    def check_refusal(self, error):
        """Whatever workers fail, leave or yield, the pool admits while the rest holds the model."""
        is_settled = self.clock.now_s > self.disruption_end_s + ADMISSION_DELAY_S
        if is_settled and self._can_healthy_workers_serve() and self.settings.pipeline_count == 1:
            self.clock.fail("admission", repr(error))

    def _run_load(self, is_finished, duration_s):
        end_s = self.clock.now_s + duration_s
        while self.clock.now_s < end_s and not is_finished():
            self._add_clients()
            self._advance_clock()
            self._check_progress()

    def _check_progress(self):
        now_s = self.clock.now_s
        for client in self.clients:
            count, time_s = self._token_times_s.get(client, (0, now_s))
            if client.token_count > count:
                self.max_pause_s = max(self.max_pause_s, now_s - time_s)
                self._token_times_s[client], self._last_token_s = (client.token_count, now_s), now_s
        if not self._can_healthy_workers_serve():
            self._last_token_s = now_s
            self.disruption_end_s = max(self.disruption_end_s, now_s)
        outage_s = now_s - max(self._last_token_s, self._last_fault_s)
        self.max_outage_s = max(self.max_outage_s, outage_s)
        if outage_s > MAX_OUTAGE_S:
            self.clock.fail("outage", f"no token for {outage_s:.0f} s")

    def check_paused_worker(self, machine):
        """`machine` computes a layer."""
        paused_s = self.faults and self.faults.pause_times_s.get(machine.process)
        if self.has_control_fault:
            self.counts["unchecked layer"] += bool(paused_s)
        elif paused_s and self.clock.now_s > (
            max(paused_s + DEFAULT_PAUSE_TIMEOUT_S, self._last_fault_s + 13) + STOP_TOLERANCE_S
        ):
            self.clock.fail("pause", f"{machine.name} computes after its pause at {paused_s:.1f} s")

    def _check_recovery(self):
        super()._check_recovery()
        if self.faults.flip_counts:
            self._wait_until("scrubbing", 45, self._find_changed_weights)
        weights = {model.create_weights(layer) for layer in range(self.model.manifest.layer_count)}
        for machine in (x for x in self.workers if x not in self.faults.damaged_disks):
            for name, content in machine.disk.files.items():
                if name.endswith(".bin") and bytes(content.data) not in weights:
                    raise InvariantError(f"checksums: {machine.name} has stored a changed {name}")

    def _find_changed_weights(self):
        for machine in (machine for machine in self.workers if machine.runtime):
            for layer, weights in machine.runtime.loader.weights.items():
                if weights.tobytes() != model.create_weights(layer):
                    return f"{machine.name} keeps changed weights of layer {layer}"
        return None


def report_steps(monkeypatch, pool):
    def observe_method(owner, name, observe):
        method = getattr(owner, name)

        def call_method(*arguments, **keywords):
            observe(*arguments, **keywords)
            return method(*arguments, **keywords)

        monkeypatch.setattr(owner, name, call_method)

    def observe_move(table, move, state):
        if state is not move.state or state.value == "copying" or not hasattr(move, "is_reported"):
            move.is_reported = True
            pool.report_step(f"{move.content.value} {state.value}", move.destination.name)

    def observe_plan(transitions, now_s, plan):
        pool.report_step("revocation write" if plan.is_revocation else "cutover write")
        if plan.is_revocation and pool.settings.pipeline_count == 1:
            pool.check_revocation(transitions._term.scheduler, transitions._failure_reason)

    def observe_assignment(node, assignment):
        if assignment.accepted_drafts:
            pool.report_step("assigned draft", node.name)

    def observe_tokens(speculator, microbatch_id, sequence, row, verified_ids):
        if len(verified_ids) > 1 and pool._random.random() < 0.1:
            pool.report_step("accepted draft")

    def advance_settlement(settlement, *arguments):
        is_complete = advance_step(settlement, *arguments)
        pool.report_step("settled" if is_complete else settlement.step.value)
        return is_complete

    def report_on_worker(step):
        return lambda *_, **__: pool.report_step(step, pool.world.process.name)

    advance_step = Settlement.advance_step
    monkeypatch.setattr(Settlement, "advance_step", advance_settlement)
    observe_method(MoveTable, "_set_state", observe_move)
    observe_method(PlanTransitions, "_write_plan", observe_plan)
    observe_method(Term, "enter_phase", lambda term, now_s, phase: pool.report_step(phase.value))
    observe_method(WorkerNode, "_handle_assignment", observe_assignment)
    observe_method(Speculator, "accept_tokens", observe_tokens)
    observe_method(WorkerNode, "_apply_fence", report_on_worker("fence report"))
    observe_method(WorkerNode, "evict_layer", report_on_worker("eviction"))
    observe_method(WorkerNode, "discard_corrupt_layer", report_on_worker("bad checksum"))
    observe_method(WeightLoader, "_start_download", report_on_worker("load start"))
    observe_method(WorkerNode, "add_layer", report_on_worker("load end"))
    observe_method(pool.checker, "check_refused_request", pool.check_refusal)
    observe_method(pool.checker, "record_layer", lambda x, *_: pool.check_paused_worker(x))


def enlarge_model(monkeypatch):
    full_bytes = LARGE_SIZES["LAYER_BYTES"] + model.MAX_CONTEXT_TOKENS * LARGE_SIZES["ENTRY_BYTES"]
    for module in (model, machines, invariants):
        for name, value in (LARGE_SIZES | {"FULL_LAYER_BYTES": full_bytes}).items():
            monkeypatch.setattr(module, name, value, raising=False)
    monkeypatch.setattr(machines.ExactHost, "get_total_memory_bytes", lambda host: 2**28)


@contextlib.contextmanager
def create_pool(seed):
    """Odd seeds have drafts. One seed in five overrides the planner's routes."""
    model.create_weights.cache_clear()
    drafts.generate_reference.cache_clear()
    with pytest.MonkeyPatch.context() as monkeypatch:
        if is_large(seed):
            enlarge_model(monkeypatch)
        pool = AimedPool(seed)
        report_steps(monkeypatch, pool)
        if seed % 5 == 0:
            randomize_routes(monkeypatch, pool)
        if seed % 2:
            drafts.add_drafts(monkeypatch, pool)
        yield pool


def run_seed(seed):
    """Return the seed, its failure or None, and its counters."""
    failure = None
    with create_pool(seed) as pool:
        try:
            pool.run()
        except InvariantError as error:
            failure = str(error)
        except Exception as error:
            frame = traceback.extract_tb(error.__traceback__)[-1]
            failure = f"crash: {error!r} in {frame.name}, {frame.filename}:{frame.lineno}"
    faults = [event.split()[2] for event in pool.events if " FAULT " in event]
    pool.counts[f"outage below {int(pool.max_outage_s // 15 + 1) * 15} s"] += 1
    return seed, failure and f"{failure}; {' '.join(faults)}", pool.counts


def run_seeds(seeds, job_count):
    """Print the failures and the counters, and return the number of failures."""
    totals, failure_count, start_s = Counter(), 0, time.monotonic()
    gc.freeze()
    with multiprocessing.get_context("fork").Pool(job_count) as processes:
        for seed, failure, counts in processes.imap_unordered(run_seed, seeds):
            totals.update(counts)
            if failure:
                failure_count += 1
                print(f"seed {seed}: {failure}", flush=True)
    print(", ".join(f"{name} {count}" for name, count in sorted(totals.items())))
    duration_s = time.monotonic() - start_s
    print(f"{len(seeds) - failure_count} of {len(seeds)} seeds passed in {duration_s:.0f} s")
    return failure_count


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.promises.moves_simulation")
    parser.add_argument("--seeds", type=int, default=100, help="number of seeds to run")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=1, help="number of processes")
    parser.add_argument("--replay", type=int, metavar="SEED", help="print the events of one seed")
    options = parser.parse_args()
    if options.replay is None:
        seeds = range(options.first_seed, options.first_seed + options.seeds)
        return min(run_seeds(seeds, options.jobs), 1)
    with create_pool(options.replay) as pool:
        try:
            pool.run()
        finally:
            print("\n".join(pool.events), flush=True)
    return 0


if __name__ == "__main__":
    sys.exit(main())
