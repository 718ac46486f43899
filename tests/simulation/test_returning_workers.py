"""A worker falls silent for longer than its connection's timeout, and returns with its memory."""

import pytest

from layerpool.leader import transitions
from layerpool.leader.members import Liveness
from layerpool.leader.reconciler import Reconciler
from layerpool.protocol.measurements import LayerCost
from layerpool.scheduler.scheduler import Scheduler
from layerpool.simulation.clock import InvariantError
from tests.simulation import planted_bugs
from tests.simulation.clients import Client
from tests.simulation.faults import FaultInjector
from tests.simulation.model import FULL_LAYER_BYTES
from tests.simulation.pool import START_TIMEOUT_S, STEP_S, SimulatedPool

SEEDS = [3, 4]
SILENCE_DURATION_S = 9.0
MAX_TOKENS = 45
STEP_COST_S = 0.4  # of all layers, so that the streams outlast the silence
CLIENT_COUNT = 20  # a smaller cache would count as warm on any node


class SilentWorkerPool(SimulatedPool):
    """The largest decode owner is frozen. Unless `is_host_up`, no packet reaches or leaves it."""

    def __init__(self, seed, standby_mode, is_host_up):
        super().__init__(seed, is_scattered=True)
        self.change_settings(pipeline_count=1, standby_mode=standby_mode, cutover_mode="reroute")
        layer_count = self.model.manifest.layer_count
        for machine in self.workers:
            memory_bytes = CLIENT_COUNT * layer_count * FULL_LAYER_BYTES
            machine.memory_bytes = machine.base_memory_bytes = memory_bytes
            machine.apply_limits()
        self.layer_cost = LayerCost(STEP_COST_S / layer_count, STEP_COST_S / layer_count / 100, 0.0)
        self.livenesses = []  # of the silent worker at each step; None while it is disconnected
        self.was_replaced = False  # by the end of its silence
        # Of one of its layers: before the silence, and after each change until it drops the layer.
        self.entry_counts = []
        self._is_host_up = is_host_up

    def _inject_faults(self):
        self._wait_until("liveness", START_TIMEOUT_S, self._find_start_delay)
        self._run_for(5.0)
        self.clients += [Client(self, self._random, MAX_TOKENS) for _ in range(CLIENT_COUNT)]
        self._run_for(4.0)
        self.faults = FaultInjector(self, self._random)
        stage = max(self.leaders[0].controller.epochs.stages, key=lambda stage: len(stage.layers))
        victim = self.machines[stage.node]
        cache = victim.node.cache

        def record_entry_count():
            if stage.start_layer not in cache.layers:
                self.clock.after_step = None
            elif self.entry_counts[-1:] != [count := cache.count_entries(stage.start_layer)]:
                self.entry_counts.append(count)

        record_entry_count()
        self._silence_worker(victim)
        self.clock.after_step = record_entry_count
        self._run_for(2.0)
        self.faults.heal_faults()

    def _silence_worker(self, victim):
        names = [] if self._is_host_up else sorted(self.machines.keys() - {victim.name})
        pairs = [pair for name in names for pair in [(name, victim.name), (victim.name, name)]]
        controller = self.leaders[0].controller
        victim.process.set_frozen(True)
        self.network.block_pairs(pairs)
        for _ in range(round(SILENCE_DURATION_S / STEP_S)):
            self.checker.record_fault()
            self._advance_clock()
            member = controller.members.connected.get(victim.name)
            self.livenesses.append(member and member.liveness)
        self.was_replaced = all(stage.node != victim.name for stage in controller.epochs.stages)
        for transport in [] if self._is_host_up else list(victim.process.sockets):
            transport.break_connection(0.0)  # its peers have ended their retransmissions
        victim.process.set_frozen(False)
        self.network.unblock_pairs(pairs)

    def _run_for(self, duration_s):
        for _ in range(round(duration_s / STEP_S)):
            self._advance_clock()


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize(
    ("is_host_up", "expected_livenesses"),
    [(True, [Liveness.SUSPECT]), (False, [Liveness.UNREACHABLE, None])],
)
def test_returning_worker_keeps_its_cache_and_catches_up(seed, is_host_up, expected_livenesses):
    pool = SilentWorkerPool(seed, "warm", is_host_up)
    pool.run()
    assert list(dict.fromkeys(pool.livenesses)) == [Liveness.RESPONSIVE, *expected_livenesses]
    assert min(pool.entry_counts) > pool.entry_counts[0] / 2
    assert max(pool.entry_counts) > 1.1 * pool.entry_counts[0]


@pytest.fixture
def long_suspect_delay(monkeypatch):
    """These pools recompute their cache within a second."""
    monkeypatch.setattr(transitions, "SUSPECT_OWNER_DELAY_RATIO", 100.0)


@pytest.mark.parametrize("seed", SEEDS)
def test_long_replay_waits_for_a_suspect_owner(monkeypatch, long_suspect_delay, seed):
    replay_flags, resume_sequences = [], Scheduler.resume_sequences

    def record_replay(scheduler, *arguments):
        previous_count = sum(s.committed_length for s in scheduler.admitted.values())
        resume_sequences(scheduler, *arguments)
        count = sum(s.committed_length for s in scheduler.admitted.values())
        replay_flags.append(count < previous_count / 2)

    monkeypatch.setattr(Scheduler, "resume_sequences", record_replay)
    SilentWorkerPool(seed, "off", is_host_up=True).run()
    assert not any(replay_flags)


def test_holdings_stay_while_a_recovery_waits_for_a_suspect_owner(monkeypatch, long_suspect_delay):
    transitions_class, waiting_times_s, reconciled_times_s = transitions.PlanTransitions, [], []
    awaits_suspect_owner = transitions_class._awaits_suspect_owner
    reconcile_holdings = Reconciler.reconcile_holdings

    def record_wait(instance, now_s):
        is_waiting = awaits_suspect_owner(instance, now_s)
        waiting_times_s.extend([now_s] * is_waiting)
        return is_waiting

    def record_reconciliation(reconciler, now_s, *arguments):
        reconciled_times_s.append(now_s)
        reconcile_holdings(reconciler, now_s, *arguments)

    monkeypatch.setattr(transitions_class, "_awaits_suspect_owner", record_wait)
    monkeypatch.setattr(Reconciler, "reconcile_holdings", record_reconciliation)
    SilentWorkerPool(SEEDS[0], "off", is_host_up=True).run()
    assert waiting_times_s
    assert set(waiting_times_s).isdisjoint(reconciled_times_s)


def test_replay_does_not_wait_for_an_unreachable_owner(long_suspect_delay):
    pool = SilentWorkerPool(SEEDS[0], "off", is_host_up=False)
    pool.run()
    assert pool.was_replaced


def test_cache_that_skips_a_missed_fence_is_detected(monkeypatch):
    planted_bugs.skip_missed_fences(monkeypatch)
    with pytest.raises(InvariantError, match=r"^(exactness|replicas):"):
        for seed in range(10):
            SilentWorkerPool(seed, "warm", is_host_up=False).run()
