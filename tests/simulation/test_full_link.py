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


class LongPauseError(Exception):
    pass


@cache
def measure_max_pause_s(seed):
    nodes = (Node("a", 90, 0.6), *(Node(f"s-{index}", 9, 0.9) for index in range(7)))
    scenario = create_scenario(nodes, replace(MODEL, layer_count=24), replace(LOAD, concurrency=24))
    with start_run(replace(scenario, seed=seed), HARDWARE, PoolOptions(), RunOptions()) as run:
        run.advance_to(DURATION_S)
        records = list(run.load.iterate_records(run.start_s))
    return collect_measurements(records, DURATION_S).select_gaps(0, DURATION_S).max()


def test_the_pushes_to_standbys_do_not_stop_the_pipeline():
    assert measure_max_pause_s(1) <= cases.MAX_CRASH_PAUSE_S


@pytest.mark.xfail(strict=True, raises=LongPauseError, reason="journal/bug-pauses-without-crash.md")
def test_a_full_link_pauses_no_stream():
    for seed in range(1, 9):
        if (pause_s := measure_max_pause_s(seed)) > cases.MAX_RENDER_PAUSE_S:
            raise LongPauseError(seed, pause_s)
