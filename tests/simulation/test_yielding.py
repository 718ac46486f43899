"""A node yields to a render, which slows it to 30%."""

import dataclasses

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

TIMEOUT_S = 120


def count_cache_copies(run, layer):
    caches = [machine.node.cache for machine in run.pool.workers.values()]
    counts = [cache.count_entries(layer) for cache in caches if layer in cache.layers]
    return sum(count >= cases.WARM_CACHE_RATIO * max(counts) for count in counts)


def count_standbys(node):
    return sum(h.has_cache and h.layer not in node.owned_layers for h in node.holdings.values())


@pytest.mark.parametrize(
    ("names", "count_holdings"),
    [
        pytest.param("abcd", lambda node: len(node.holdings), id="spared"),
        pytest.param("abc", count_standbys, id="needed for its speed"),
    ],
)
def test_node_sheds_holdings_without_exposing_a_cache_and_returns(names, count_holdings):
    model = replace(MODEL, layer_count=8, layer_weight_bytes=200_000_000, batch_cost_ms=20)
    nodes = tuple(Node(name, 16, 1.0) for name in names)
    scenario = create_scenario(nodes, model, replace(LOAD, concurrency=6))
    scenario = replace(scenario, duration_s=3 * TIMEOUT_S)
    with start_run(scenario, ONE_MACHINE, PoolOptions(), RunOptions()) as run:
        run.advance_to(time_s := 1)
        name = next(name for name, worker in run.pool.workers.items() if worker.node.decode_layers)
        machine = run.pool.workers[name]
        for is_yielding in (True, False):
            run.pool.throttle_host(name, cases.RENDER_FACTOR if is_yielding else 1.0)
            machine.set_limits(dataclasses.replace(machine.limits, is_yielding=is_yielding))
            deadline_s = time_s + TIMEOUT_S
            while bool(count_holdings(machine.node)) is is_yielding:
                run.advance_to(time_s := time_s + 1)
                assert time_s < deadline_s
                assert min(count_cache_copies(run, i) for i in range(model.layer_count)) >= 2
        records = list(run.load.iterate_records(run.start_s))
    gaps_s = collect_measurements(records, time_s).select_gaps(0, time_s)
    assert gaps_s.max() <= cases.MAX_RENDER_PAUSE_S
