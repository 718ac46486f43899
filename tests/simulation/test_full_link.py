"""A pool without faults, in which one node has the memory to follow more layers than its link."""

import dataclasses
from functools import cache

import pytest
from msgspec.structs import replace

from layerpool.simulation.hardware import ONE_MACHINE
from layerpool.simulation.run import start_run
from layerpool.simulation.sweep import cases
from layerpool.testbed.load.warm_up import RunOptions
from layerpool.testbed.options import PoolOptions
from layerpool.testbed.reports.report import collect_measurements
from layerpool.testbed.scenario import Node
from tests.simulation.test_slowdown_limits import LOAD, MODEL, create_scenario

DURATION_S = 40
# A warm-up at a lower cost would leave a backlog of many seconds on that link.
HARDWARE = dataclasses.replace(ONE_MACHINE, min_cost_scale=1.0)


@cache
def measure_run(seed, hardware=HARDWARE):
    """Return the longest pause, and the number of layers whose cache on node `a` is current."""
    nodes = (Node("a", 90, 0.6), *(Node(f"s-{index}", 9, 0.9) for index in range(7)))
    scenario = create_scenario(nodes, replace(MODEL, layer_count=24), replace(LOAD, concurrency=24))
    with start_run(replace(scenario, seed=seed), hardware, PoolOptions(), RunOptions()) as run:
        run.advance_to(DURATION_S)
        records = list(run.load.iterate_records(run.start_s))
        follower = run.pool.workers["a"].node
        entry_counts = [follower.cache.count_entries(layer) for layer in follower.cache.layers]
    pause_s = collect_measurements(records, DURATION_S).select_gaps(0, DURATION_S).max()
    return pause_s, sum(count > 0.95 * max(entry_counts) for count in entry_counts)


def test_the_pushes_to_standbys_do_not_stop_the_pipeline():
    pause_s, cached_layer_count = measure_run(1)
    assert pause_s <= cases.MAX_CRASH_PAUSE_S
    assert cached_layer_count >= 12


@pytest.mark.parametrize("seed", range(1, 9))
def test_a_full_link_pauses_no_stream(seed):
    assert measure_run(seed)[0] <= cases.MAX_RENDER_PAUSE_S


@pytest.mark.parametrize("seed", range(1, 17))
def test_a_link_that_slows_down_under_pushes_pauses_no_stream(seed):
    """The warm-up ends by limiting the links, 30 s before the measurement starts.

    The backlog at that moment depends on the seed, and on any change of the messages' timing.
    """
    assert measure_run(seed, ONE_MACHINE)[0] <= cases.MAX_RENDER_PAUSE_S
