"""A pool without faults, in which one node has the memory to follow more layers than its link."""

import asyncio
import dataclasses
import math
import statistics

import pytest
from msgspec.structs import replace

from layerpool.simulation.hardware import ONE_MACHINE
from layerpool.simulation.run import start_run
from layerpool.simulation.sweep import cases
from layerpool.testbed.load.warm_up import SETTLING_S, WARM_UP_COST_SCALE, RunOptions
from layerpool.testbed.options import PoolOptions
from layerpool.testbed.reports.report import collect_measurements
from layerpool.testbed.scenario import Node
from tests.simulation.test_slowdown_limits import LOAD, MODEL, create_scenario

pytestmark = pytest.mark.long_running

DURATION_S = 40
UNLIMITED_DURATION_S = 10
LOSSLESS_HARDWARE = dataclasses.replace(ONE_MACHINE, congestion_onset_s=math.inf)


def slow_links_down(run):
    """Lift the limits at a fraction of the cost, and restore both at once under full pushes."""
    run.advance_to(0)
    run.world.driver.create_task(asyncio.to_thread(run.pool.admin.set_rebalancing, False))
    run.pool.set_links_limited(False)
    run.pool.set_cost_scale(WARM_UP_COST_SCALE)
    run.advance_to(UNLIMITED_DURATION_S)
    run.pool.set_cost_scale(1.0)
    run.pool.set_links_limited(True)
    run.world.driver.create_task(asyncio.to_thread(run.pool.admin.set_rebalancing, True))


def measure_run(seed, has_slowdown=False, hardware=ONE_MACHINE):
    """Return the longest pause, and the number of layers whose cache on node `a` is current."""
    start_s = (UNLIMITED_DURATION_S + SETTLING_S) * has_slowdown
    end_s = start_s + DURATION_S
    nodes = (Node("a", 90, 0.6), *(Node(f"s-{index}", 9, 0.9) for index in range(7)))
    scenario = create_scenario(nodes, replace(MODEL, layer_count=24), replace(LOAD, concurrency=24))
    with start_run(replace(scenario, seed=seed), hardware, PoolOptions(), RunOptions()) as run:
        if has_slowdown:
            slow_links_down(run)
        run.advance_to(end_s)
        records = list(run.load.iterate_records(run.start_s))
        follower = run.pool.workers["a"].node
        entry_counts = [follower.cache.count_entries(layer) for layer in follower.cache.layers]
    pause_s = collect_measurements(records, end_s).select_gaps(start_s, end_s).max()
    return pause_s, sum(count > 0.95 * max(entry_counts) for count in entry_counts)


def test_the_pushes_to_standbys_do_not_stop_the_pipeline():
    """One seed's count of layers is between 9 and 16, and any change of timing draws it anew."""
    pauses_s, cached_layer_counts = zip(*map(measure_run, range(1, 9)), strict=True)
    assert max(pauses_s) <= cases.MAX_RENDER_PAUSE_S, pauses_s
    assert statistics.mean(cached_layer_counts) >= 12, cached_layer_counts


@pytest.mark.parametrize("hardware", [ONE_MACHINE, LOSSLESS_HARDWARE], ids=["lossy", "lossless"])
@pytest.mark.parametrize("seed", range(1, 17))
def test_a_link_that_slows_down_under_pushes_pauses_no_stream(seed, hardware):
    """The links are limited 30 s before the measurement starts.

    The backlog at that moment depends on the seed, and on any change of the messages' timing.
    """
    pause_s, _ = measure_run(seed, has_slowdown=True, hardware=hardware)
    assert pause_s <= cases.MAX_RENDER_PAUSE_S
