"""Pools at the limits of P5, in which one node drops to 30% of its speed."""

import pytest
from msgspec.structs import replace

from layerpool.simulation.hardware import ONE_MACHINE
from layerpool.simulation.run import start_run
from layerpool.simulation.sweep import cases
from layerpool.simulation.sweep.random_pools import draw_scenario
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
from tests.known_issues import expect_failure

# Each token has the cost and the bytes of eight tokens of a 70B model, so few streams suffice.
MODEL = ModelTable(
    layer_count=20,
    layer_weight_bytes=1_750_000_000,
    cache_bytes_per_token=32768,
    activation_bytes=131072,
    max_context_tokens=4096,
    batch_cost_ms=6,
    token_cost_ms=0.72,
    context_cost_ms=0.12,
)
LOAD = LoadTable(
    prompt_tokens=LengthDistribution(1100, 0.5, 2000),
    output_tokens=LengthDistribution(250, 0.7, 2000),
    concurrency=30,
)


class RecoveryTimeoutError(Exception):
    pass


def create_scenario(nodes, model=MODEL, load=LOAD):
    pool = PoolTable(pipeline_count=1, speed_noise=0.03)
    return Scenario("pool", cases.RUN_DURATION_S, model, NetworkTable(1000), nodes, load, 1, pool)


def measure_slowdown(scenario, victim, standby_mode="warm"):
    case, result = cases.create_case(scenario, "render", (victim,)), cases.CaseResult(name=victim)
    options = PoolOptions(standby_mode=standby_mode)
    with start_run(scenario, ONE_MACHINE, options, RunOptions()) as run:
        run.advance_to(cases.HEALTHY_DURATION_S)
        cases.run_case(run, Ceiling(scenario), case, True, result)
    assert not result.failed_request_count, result
    return result


@pytest.mark.parametrize(("seed", "victim"), [(2, "desk-05"), (4, "desk-03"), (11, "desk-01")])
def test_throughput_returns_if_the_other_nodes_have_full_memory(seed, victim):
    scenario = replace(draw_scenario(seed, range(2, 11), 1.3), duration_s=cases.RUN_DURATION_S)
    result = measure_slowdown(scenario, victim)
    assert result.render_pause_s <= cases.MAX_RENDER_PAUSE_S, result
    if result.recovery_s > cases.MAX_RECOVERY_S:
        raise RecoveryTimeoutError(result)


def test_a_slowdown_of_the_only_standby_pauses_no_stream_under_long_prompts():
    speeds = {"b": 1.0, "c": 0.9, "d": 0.9, "e": 0.8, "f": 0.8}
    nodes = (Node("a", 64, 0.5), *(Node(name, 10, speed) for name, speed in speeds.items()))
    result = measure_slowdown(create_scenario(nodes), "a")
    assert result.render_pause_s <= cases.MAX_RENDER_PAUSE_S, result


@pytest.mark.xfail(
    strict=True, raises=RecoveryTimeoutError, reason="journal/bugs/slowdown-without-standbys.md"
)
def test_throughput_returns_if_the_throttled_node_has_the_only_cache():
    speeds = {"a": 1.0, "b": 0.8, "c": 0.8, "d": 0.6}
    scenario = create_scenario(
        tuple(Node(name, 160, speed) for name, speed in speeds.items()),
        replace(MODEL, layer_count=36, token_cost_ms=0.36, context_cost_ms=0.06),
        replace(LOAD, output_tokens=LengthDistribution(900, 0.5, 2000), concurrency=48),
    )
    result = measure_slowdown(scenario, "a", standby_mode="off")
    if result.recovery_s > cases.MAX_RECOVERY_S:
        raise RecoveryTimeoutError(result)


def measure_longest_pause_s(memory_gb, event, seed):
    """Without an event, these pools have pauses below 2 s."""
    nodes = tuple(Node(f"d{index}", memory_gb, 1 - 0.08 * index) for index in range(6))
    scenario = replace(create_scenario(nodes), events=(event,), seed=seed)
    with start_run(scenario, ONE_MACHINE, PoolOptions(), RunOptions()) as run:
        run.advance_to(40)
        measurements = collect_measurements(list(run.load.iterate_records(run.start_s)), 40)
    return measurements.select_gaps(0, 40).max()


@expect_failure("the slow ports delay the activations")
def test_ports_that_slow_down_pause_no_stream():
    event = Event(5, "limit_link", ("d0", "d1", "d2"), link_mbit_s=100)
    assert measure_longest_pause_s(24, event, seed=1) <= cases.MAX_RENDER_PAUSE_S


@expect_failure("the layers do not leave that worker in time")
def test_halved_memory_limit_pauses_no_stream():
    event = Event(5, "limit_memory", "d0", memory_gb=10)
    assert measure_longest_pause_s(20, event, seed=3) <= cases.MAX_RENDER_PAUSE_S
