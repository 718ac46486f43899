"""The dynamic programs and the order search, against brute force."""

from itertools import combinations_with_replacement, pairwise, permutations

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from layerpool.planner.cost_model import ATTENDED_TOKEN_COUNT, CostModel
from layerpool.planner.node_order import search_covering_order
from layerpool.planner.partition import find_min_bottleneck, optimize_partition, tabulate_times
from layerpool.protocol.measurements import LayerCost
from layerpool.protocol.plans import Stage

COST = LayerCost(1.5e-3, 9e-5, 1.5e-8)


def enumerate_partitions(order, layer_count):
    for cuts in combinations_with_replacement(range(layer_count + 1), len(order) - 1):
        ranges = zip(order, pairwise([0, *cuts, layer_count]), strict=True)
        yield tuple(Stage(node, start, end) for node, (start, end) in ranges if start < end)


@settings(deadline=None, max_examples=60)
@given(
    nodes=st.lists(st.tuples(st.floats(1, 4), st.integers(0, 9)), min_size=1, max_size=4),
    layer_factors=st.lists(st.floats(0.5, 2), min_size=1, max_size=9),
)
def test_partition_matches_brute_force(nodes, layer_factors):
    factors = {f"node-{index}": factor for index, (factor, _) in enumerate(nodes)}
    memory = {f"node-{index}": slot_count for index, (_, slot_count) in enumerate(nodes)}
    order, sizes = list(factors), np.ones(len(layer_factors))
    model = CostModel(COST, tuple(layer_factors), factors, dict.fromkeys(order, 0.0))
    feasible = [
        stages
        for stages in enumerate_partitions(order, len(sizes))
        if all(len(stage.layers) <= memory[stage.node] for stage in stages)
    ]

    partition = optimize_partition(model, order, sizes, memory, lambda _: 0 * sizes)

    if not feasible:
        assert partition is None
        return
    assert partition.stages in feasible
    assert partition.score <= 1.03 * min(map(model.predict_cycle_s, feasible))
    bottleneck = find_min_bottleneck(tabulate_times(model, order, sizes, memory.values()))
    assert bottleneck == pytest.approx(min(model.get_timing(s).bottleneck_factor for s in feasible))


@settings(deadline=None)
@given(st.lists(st.frozensets(st.integers(0, 5), min_size=2), min_size=1, max_size=4))
def test_order_search_finds_a_cover_whenever_one_exists(held_layers):
    layers = {f"node-{index}": held for index, held in enumerate(held_layers)}

    def has_cover(order):
        return any(
            all(layers[s.node].issuperset(s.layers) and len(s.layers) <= 4 for s in stages)
            for stages in enumerate_partitions(order, 6)
        )

    order = search_covering_order(layers, dict.fromkeys(layers, 4), 6)

    assert (order is not None) == any(map(has_cover, permutations(layers)))
    assert order is None or has_cover(order)


def test_closed_form_cycle_matches_the_best_microbatch_count():
    factors = {f"node-{index}": 1 + index % 3 for index in range(20)}
    model = CostModel(COST, (1.0,) * 80, factors, dict.fromkeys(factors, 1.4e-4))
    stages = tuple(Stage(node, 4 * index, 4 * index + 4) for index, node in enumerate(factors))
    tokens, timing = model.peak_token_count, model.get_timing(stages)
    cycles_s = [
        timing.predict_cycle_s(count, tokens, tokens * ATTENDED_TOKEN_COUNT)
        for count in np.arange(1, 60, 0.01)
    ]
    assert model.predict_cycle_s(stages) == pytest.approx(min(cycles_s), rel=1e-3)
