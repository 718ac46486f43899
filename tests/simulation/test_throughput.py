"""Simulated pools, judged by the ceiling and the transfer times that the scenario gives."""

import contextlib
import dataclasses
import math

import pytest
from msgspec.structs import replace

from layerpool.planner.parameters import PlannerParameters
from layerpool.simulation.hardware import SEPARATE_MACHINES
from layerpool.simulation.run import start_run
from layerpool.simulation.sweep import cases
from layerpool.simulation.sweep.random_pools import set_memory_ratio
from layerpool.testbed.load.warm_up import RunOptions
from layerpool.testbed.options import PoolOptions
from layerpool.testbed.reports.ceiling import Ceiling
from layerpool.testbed.reports.report import collect_measurements
from layerpool.testbed.scenario import (
    Event,
    LengthDistribution,
    LoadTable,
    ModelTable,
    NetworkTable,
    Node,
    PoolTable,
    Scenario,
)

COPY_BYTES_PER_S = 60e6
NODES = (Node("a", 3, 1.0), Node("b", 3, 0.8), Node("c", 2, 0.5), Node("d", 2, 0.3))
# Slow layers mean few microbatches, which keeps the simulation quick.
MODEL = ModelTable(
    layer_count=16,
    layer_weight_bytes=500_000_000,
    cache_bytes_per_token=4096,
    activation_bytes=16384,
    max_context_tokens=1024,
    batch_cost_ms=9,
    token_cost_ms=0.54,
    context_cost_ms=0.09,
)
LOAD = LoadTable(
    prompt_tokens=LengthDistribution(60, 0.5, 400),
    output_tokens=LengthDistribution(70, 0.5, 400),
    concurrency=48,
)


class CutoverLimitError(Exception):
    pass


def create_scenario(memory_ratio=2.5, events=(), speed_noise=0.03, disk_mb_s=500):
    pool = PoolTable(pipeline_count=1, speed_noise=speed_noise, disk_mb_s=disk_mb_s)
    scenario = Scenario(
        "pool", cases.RUN_DURATION_S, MODEL, NetworkTable(1000), NODES, LOAD, 1, pool
    )
    return set_memory_ratio(replace(scenario, events=tuple(events)), memory_ratio)


@contextlib.contextmanager
def run_until(scenario, end_s, hardware=SEPARATE_MACHINES):
    with start_run(scenario, hardware, PoolOptions(), RunOptions()) as run:
        run.advance_to(end_s)
        yield run
        assert not any(stream.message for stream in run.load.iterate_records(0))


def get_pipeline(run):
    return run.monitor.status.pipelines[0]


def count_cache_copies(run, layer):
    caches = [machine.node.cache for machine in run.pool.workers.values() if machine.node]
    counts = [cache.count_entries(layer) for cache in caches if layer in cache.layers]
    return sum(count > cases.WARM_CACHE_RATIO * max(counts) for count in counts)


@pytest.mark.parametrize("memory_ratio", [1.3, 2, 2.5])
def test_every_layer_has_a_second_copy_of_its_cache(memory_ratio):
    with run_until(create_scenario(memory_ratio), 10) as run:
        assert min(count_cache_copies(run, layer) for layer in range(MODEL.layer_count)) >= 2


def test_every_layer_gets_a_second_copy_again_after_a_crash():
    with run_until(create_scenario(events=[Event(5, "kill", "a")]), 65) as run:
        assert min(count_cache_copies(run, layer) for layer in range(MODEL.layer_count)) >= 2


@pytest.mark.parametrize("victim", [node.name for node in NODES])
def test_throughput_returns_after_a_slowdown_of_any_node(victim):
    scenario, result = create_scenario(), cases.CaseResult(name=victim)
    with run_until(scenario, cases.HEALTHY_DURATION_S) as run:
        case = cases.create_case(scenario, "render", (victim,))
        cases.run_case(run, Ceiling(scenario), case, True, result)
    assert not result.is_missed, result


def test_noise_moves_no_layer():
    with run_until(create_scenario(speed_noise=0.1), 30) as run:
        epoch = get_pipeline(run).epoch
        run.advance_to(120)
        assert get_pipeline(run).epoch == epoch


def test_bursts_of_steal_time_do_not_move_layers_back_and_forth():
    """Every node loses a quarter of its time, in stalls of 0.3 s on average. None is throttled."""
    hardware = dataclasses.replace(SEPARATE_MACHINES, steal_ratio=1 / 3, steal_duration_s=0.3)
    with run_until(create_scenario(), 0, hardware) as run:
        first_epoch = get_pipeline(run).epoch
        for end_s in range(10, 181, 10):
            run.advance_to(end_s)
            if (cutover_count := get_pipeline(run).epoch - first_epoch) > 6:
                raise CutoverLimitError(f"{cutover_count} cutovers in {end_s} s")


def test_probes_of_a_throttled_node_with_costly_tokens_pause_no_stream():
    """A probe's batch takes 0.86 s on the throttled node, so it must yield to the jobs."""
    for start_s in (5, 10, 15):
        scenario = replace(
            create_scenario(events=[Event(start_s, "throttle", "a", factor=cases.RENDER_FACTOR)]),
            nodes=(Node("a", 3, 1.0), Node("b", 3, 1.0)),
            model=replace(MODEL, layer_count=8, batch_cost_ms=2, token_cost_ms=8),
            load=LoadTable(
                prompt_tokens=LengthDistribution(30, 0.3, 400),
                output_tokens=LengthDistribution(100, 0.3, 400),
                concurrency=24,
            ),
        )
        with run_until(scenario, start_s + 30) as run:
            records = list(run.load.iterate_records(run.start_s))
        pause_s = collect_measurements(records, math.inf).select_gaps(start_s, start_s + 30).max()
        assert pause_s <= cases.MAX_RENDER_PAUSE_S, f"after a slowdown at {start_s} s"


@pytest.mark.parametrize("disk_mb_s", [500, 20])
def test_a_drain_ends_in_the_time_of_its_transfers(disk_mb_s):
    """Each layer of the fastest node may need a download and a read, one after the other."""
    scenario = create_scenario(events=[Event(5, "drain", "a")], disk_mb_s=disk_mb_s)
    scenario = replace(scenario, duration_s=400)  # the load must outlast `deadline_s` by 60 s
    with run_until(scenario, 4) as run:
        node = run.pool.workers["a"].node
        layer_s = MODEL.layer_weight_bytes * (1 / (disk_mb_s * 1e6) + 1 / COPY_BYTES_PER_S)
        deadline_s = 5 + PlannerParameters().drain_timeout_s + len(node.owned_layers) * layer_s
        end_s = 5
        while node.owned_layers:
            assert end_s < deadline_s
            run.advance_to(end_s := end_s + 1)
        run.advance_to(end_s + 60)
        measurements = collect_measurements(list(run.load.iterate_records(run.start_s)), math.inf)
        assert measurements.select_gaps(0, end_s + 60).max() <= cases.MAX_RENDER_PAUSE_S
        ceiling_rate = Ceiling(scenario).compute_tokens_per_s({"a": 0.0}, run.stream_count)
        tokens_per_s = measurements.count_tokens(end_s + 20, end_s + 60) / 40
        assert tokens_per_s / ceiling_rate >= cases.RECOVERY_RATIO
