"""Plans with several stages for each node, under frequent cutovers and faults of prompt owners."""

import asyncio
import itertools

import pytest

from layerpool.protocol.messages import TrafficClass
from layerpool.scheduler import delays
from layerpool.scheduler.prompt_route import PromptRoutePolicy
from layerpool.simulation.clock import InvariantError
from layerpool.worker.replication.follower import CacheFollower
from tests.simulation import planted_bugs, scattering
from tests.simulation.faults import FaultInjector
from tests.simulation.pool import START_TIMEOUT_S, STEP_S, SimulatedPool
from tests.simulation.standby_sources import randomize_standby_sources
from tests.simulation.test_routes import randomize_routes

DURATION_S = 20.0
MAX_DETECTION_POOL_COUNT = 30


class BusyPool(SimulatedPool):
    """Has many prompts in progress, and no faults."""

    def __init__(self, seed):
        super().__init__(seed, is_scattered=True)
        self._client_count = 10
        self.first_counts = None

    def _inject_faults(self):
        self._wait_until("liveness", START_TIMEOUT_S, self._find_start_delay)
        self.faults, self.first_counts = FaultInjector(self, self._random), self.counts.copy()
        for _ in range(round(DURATION_S / STEP_S)):
            self._add_clients()
            self._advance_clock()
            self._disturb_pool()
        self.faults.heal_faults()

    def _disturb_pool(self):
        pass

    def count_new_events(self, name):
        return self.counts[name] - self.first_counts[name]


class FailingPromptOwnerPool(BusyPool):
    """Kills, freezes or isolates a node while it computes a chunk and owns no decode layer."""

    def _disturb_pool(self):
        plans = [plan for leader in self.leaders for plan in leader.controller.epochs.live_plans]
        decode_names = {stage.node for plan in plans for stage in plan.stages}
        busy = [m for m in self.workers if m.node and m.node.jobs and m.name not in decode_names]
        if busy and not self.faults.has_active_fault:
            self.faults._start_fault(self.faults._fail_machine, busy[0])


def run_pools(monkeypatch, pool_class, pool_count, has_standby_sources=False):
    """Yield the first pools of one pipeline, four workers or more, and rerouting cutovers."""
    monkeypatch.setattr(scattering, "DECODE_NODE_RATIOS", [0.5])
    monkeypatch.setattr(scattering, "MOVE_PROBABILITIES", [0.3])
    pools = (
        pool
        for pool in map(pool_class, itertools.count())
        if pool.settings.pipeline_count == 1 and pool.settings.cutover_mode == "reroute"
        if len(pool.workers) >= 4 and pool.settings.min_worker_count > 1
    )
    for pool in itertools.islice(pools, pool_count):
        with monkeypatch.context() as patch:
            randomize_routes(patch, pool)
            if has_standby_sources:
                randomize_standby_sources(patch, pool)
            pool.run()
        yield pool


def test_a_cutover_each_second_needs_no_revocation(monkeypatch):
    pools = list(run_pools(monkeypatch, BusyPool, 3))
    for pool in pools:
        assert pool.count_new_events("cutover") >= DURATION_S
        assert pool.count_new_events("revocation") == 0
        assert pool.count_new_events("prompt_revocation") == 0
    assert sum(pool.counts["scattered_plan"] for pool in pools)


@pytest.fixture
def lagging_prompt_owners(monkeypatch):
    """Prompts wait between their chunks, so that no chunk makes a new owner pull their cache."""
    pull_segment = CacheFollower._pull_segment

    async def pull_late(follower, client, priority, *arguments):
        await asyncio.sleep(0.0 if priority.traffic_class is TrafficClass.TAIL else 1.0)
        return await pull_segment(follower, client, priority, *arguments)

    def is_chunk_due(policy, now_s, in_flight_s, is_short):
        return not in_flight_s and now_s % 3 < 0.5

    monkeypatch.setattr(CacheFollower, "_pull_segment", pull_late)
    monkeypatch.setattr(PromptRoutePolicy, "is_chunk_due", is_chunk_due)
    monkeypatch.setattr(delays, "CHUNK_TOKEN_COUNTS", delays.CHUNK_TOKEN_COUNTS[:3])
    monkeypatch.setattr(scattering, "MOVED_ROUTES", [scattering.Route.PROMPT])


def test_new_prompt_owner_has_the_prompts_in_progress(monkeypatch, lagging_prompt_owners):
    assert sum(pool.counts["prompt_owner_check"] for pool in run_pools(monkeypatch, BusyPool, 2))


@pytest.mark.parametrize(
    "plant_bug",
    [
        planted_bugs.retire_prompt_owner_before_catch_up,
        planted_bugs.pull_prompts_only_while_blocked,
    ],
)
def test_prompt_owner_that_does_not_catch_up_is_detected(
    monkeypatch, lagging_prompt_owners, plant_bug
):
    plant_bug(monkeypatch)
    with pytest.raises(InvariantError, match=r"^make-before-break: the prompt owners of layer"):
        list(run_pools(monkeypatch, BusyPool, MAX_DETECTION_POOL_COUNT))


def test_fault_of_a_prompt_owner_revokes_only_the_prompt_route(monkeypatch):
    monkeypatch.setattr(scattering, "MOVED_ROUTES", [scattering.Route.PROMPT])
    pools = list(run_pools(monkeypatch, FailingPromptOwnerPool, 4))
    assert sum(pool.count_new_events("prompt_revocation") for pool in pools) >= len(pools)
    assert [pool.count_new_events("revocation") for pool in pools] == [0] * len(pools)


def test_entries_of_void_microbatches_reach_no_token_through_a_standby(monkeypatch):
    """They lie past the committed end of a sequence id that never continues."""
    pools = run_pools(monkeypatch, FailingPromptOwnerPool, 10, has_standby_sources=True)
    assert any(pool.counts["stale_update_accept"] for pool in pools)


@pytest.mark.parametrize(
    ("plant_bug", "pool_class", "invariants"),
    [
        (planted_bugs.retire_plans_of_later_cutovers, BusyPool, "provenance|make-before-break"),
        (planted_bugs.keep_id_of_interrupted_prompt, FailingPromptOwnerPool, "exactness|replicas"),
    ],
)
def test_planted_bug_is_detected(monkeypatch, plant_bug, pool_class, invariants):
    plant_bug(monkeypatch)
    with pytest.raises(InvariantError, match=rf"^({invariants}):"):
        list(run_pools(monkeypatch, pool_class, MAX_DETECTION_POOL_COUNT))
