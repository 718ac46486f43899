"""An owner's memory limit is halved, while the planner's search has little or no CPU time."""

import itertools
from dataclasses import replace

import pytest

from layerpool.planner.replanning import run_step_without_limit
from layerpool.worker.memory import OWNED_EVICTION_DELAY_S
from tests.planner.pools import TICK_S, Pool, replace_demand

NODES = [(speed, 27) for speed in (1.0, 0.95, 0.8, 0.75, 0.6, 0.5, 0.4, 0.3, 0.25)]
LAYER_COUNT, STREAM_COUNT = 30, 380


class QueuedPool(Pool):
    """Requests wait for memory, as they do once a limit has fallen."""

    max_waiting_token_count = capacity_tokens_per_s = 0

    def _create_view(self):
        view = replace(super()._create_view(), capacity_tokens_per_s=self.capacity_tokens_per_s)
        return replace_demand(view, max_waiting_token_count=self.max_waiting_token_count)

    def halve_memory(self, rank, step_interval):
        """The search then gets one step in `step_interval` ticks; none if that is 0."""
        layers = dict.fromkeys(self.nodes, 0)
        for stage in self.routes.decode:
            layers[stage.node] += len(stage.layers)
        name = sorted(layers, key=lambda name: -layers[name])[rank]
        self.nodes[name].memory_bytes //= 2
        self.max_waiting_token_count = 1000
        next_step_s = self.now_s

        def try_run_step(run_step):
            nonlocal next_step_s
            if not step_interval or self.now_s < next_step_s:
                return False
            next_step_s = self.now_s + (step_interval - 0.5) * TICK_S
            return run_step_without_limit(run_step)

        self.planner.try_run_step = try_run_step
        return name

    def measure_repair_s(self, timeout_s):
        """Return the time until the running plan holds the cache. All of it must stay protected."""
        for tick_count in itertools.count(1):
            self.run(TICK_S)
            assert self.decision.protected_token_count >= self.token_count
            if self.planner._snapshot.running_capacity >= self.token_count:
                assert tick_count > 1 and not self.replay_count
                return tick_count * TICK_S
            assert tick_count * TICK_S < timeout_s


@pytest.mark.parametrize("rank", range(3))
def test_layers_move_to_warm_standbys_without_a_search(rank):
    pool = QueuedPool(NODES, LAYER_COUNT, STREAM_COUNT).run(60)
    pool.halve_memory(rank, step_interval=0)
    assert pool.measure_repair_s(60) < OWNED_EVICTION_DELAY_S


@pytest.mark.parametrize("standby_mode", ["off", "weights"])
def test_cache_stays_protected_during_a_slow_search_and_the_copies(standby_mode):
    pool = QueuedPool(NODES, LAYER_COUNT, STREAM_COUNT, standby_mode).run(60)
    pool.halve_memory(0, step_interval=2)
    pool.measure_repair_s(300)


def test_protection_ends_once_a_search_has_found_no_plan_for_the_cache():
    pool = QueuedPool([(1.0, 27)] * 3, 21, STREAM_COUNT, "off").run(30)
    pool.nodes["node-00"].memory_bytes = int(19e9)
    pool.planner.try_run_step = lambda run_step: False
    assert pool.run(30).decision.protected_token_count >= pool.token_count
    pool.planner.try_run_step = run_step_without_limit
    assert 0 < pool.run(1).decision.protected_token_count < pool.token_count


@pytest.mark.parametrize(("link_bytes_per_s", "is_protected"), [(117e6, True), (2.5e6, False)])
def test_streams_wait_only_for_a_copy_that_a_recovery_would_await(link_bytes_per_s, is_protected):
    """A replay takes 22 s for the whole cache, and 2 s for the excess."""
    pool = QueuedPool([(1.0, 12)], 4, 0, "off").run(5)
    pool.stream_count, pool.capacity_tokens_per_s = 70, 7000
    pool.add_node("spare", 0.01, 8)
    pool.nodes["spare"].disk, pool.nodes["spare"].link_bytes_per_s = set(range(4)), link_bytes_per_s
    pool.run(1).nodes["node-00"].memory_bytes = int(8.16e9)
    assert (pool.run(1).decision.protected_token_count >= pool.token_count) == is_protected
    assert "spare" in pool.decision.target.get_layers()
