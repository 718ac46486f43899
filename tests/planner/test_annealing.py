from dataclasses import replace
from itertools import pairwise, permutations, product

import numpy as np
import pytest

from layerpool.planner.evaluation import Constraints, PlanEvaluator
from layerpool.planner.immediate import find_immediate_plan
from layerpool.planner.neighbours import draw_neighbours
from layerpool.planner.objective import RiskModel
from layerpool.planner.plan_batch import Routes, create_plan_batch
from layerpool.protocol.plans import Stage
from tests.planner.pools import Pool

NODES = ["a", "b", "c", "d"]


def create_stages(nodes, lengths):
    bounds = pairwise(np.cumsum([0, *lengths]).tolist())
    return tuple(Stage(n, a, b) for n, (a, b) in zip(nodes, bounds, strict=True) if a < b)


def create_loaded_snapshot(nodes, layer_count):
    """Every node has the weights and the cache of every layer."""
    snapshot = Pool(nodes, layer_count, 64).run(20).planner._snapshot
    layers = frozenset(range(layer_count))
    views = {
        name: replace(node, loaded_layers=layers, cache_backlogs=dict.fromkeys(layers, 0))
        for name, node in snapshot.view.nodes.items()
    }
    view = replace(snapshot.view, nodes=views, stages=(), prompt_stages=(), needs_recovery=True)
    return replace(snapshot, view=view)


def test_a_batch_gives_the_stage_of_an_absent_node_to_a_neighbour():
    routes = Routes(create_stages("xayb", [1, 2, 3, 4]), create_stages("xy", [5, 5]))
    expected = Routes(create_stages("ab", [6, 4]), create_stages("a", [10]))
    batch = create_plan_batch(NODES, [routes, expected])
    assert [batch.get_routes(NODES, index) for index in (0, 1)] == [expected, expected]


@pytest.mark.parametrize("prompt_lengths", [[], [9, 1]])
def test_every_neighbour_has_complete_routes(prompt_lengths):
    prompt_stages = create_stages("cb"[: len(prompt_lengths)], prompt_lengths)
    plan = create_plan_batch(NODES, [Routes(create_stages("ab", [3, 7]), prompt_stages)])
    batch = draw_neighbours(plan, np.zeros(len(NODES)), 500, np.random.default_rng(0))
    neighbours = {batch.get_routes(NODES, index) for index in range(500)}
    assert len(neighbours) > 50
    for decode, prompt in neighbours:
        assert [layer for stage in decode for layer in stage.layers] == list(range(10))
        assert [i for stage in prompt for i in stage.layers] == list(range(sum(prompt_lengths)))


@pytest.mark.parametrize("speeds", [(1, 0.6, 0.3), (1, 1, 0.25), (0.9, 0.5, 0.45)])
def test_the_immediate_plan_is_within_five_percent_of_an_exhaustive_search(speeds):
    snapshot = create_loaded_snapshot([(speed, 64) for speed in speeds], 9)
    model = snapshot.model
    lengths = [counts for counts in product(range(10), repeat=3) if sum(counts) == 9]
    routes = {create_stages(o, c) for o in permutations(model.nodes) for c in lengths}
    plans = [Routes(decode, prompt) for decode in routes for prompt in [(), *routes]]
    best_value = model.get_values(model.predict_batch(model.create_batch(plans))).max()
    plan = find_immediate_plan(snapshot, snapshot.warm_layers, snapshot.token_count)
    assert model.predict_value(plan.routes) > 0.95 * best_value


def test_only_the_decode_route_waits_for_the_cache():
    snapshot = create_loaded_snapshot([(1, 64), (1, 64)], 4)
    first, second = snapshot.model.nodes
    weights_s = {first: np.zeros(4), second: np.full(4, 1.0)}
    cache_s = {first: np.zeros(4), second: np.full(4, 10.0)}
    constraints = Constraints(weights_s, cache_s, 5.0, {}, snapshot.layer_bytes, 0.0, True)
    evaluator = PlanEvaluator(snapshot, constraints)
    stages = (create_stages([first], [4]), create_stages([second], [4]))
    batch = snapshot.model.create_batch([Routes(*stages), Routes(*reversed(stages))])
    assert evaluator.predict_ready_s(batch).tolist() == [4.0, 44.0]
    assert (evaluator.evaluate_batch(batch).violation_counts > 0).tolist() == [False, True]


def test_a_plan_whose_layers_have_no_room_for_a_standby_is_exposed():
    snapshot = Pool([(1, 9)] * 4, 8, 8).run(20).planner._snapshot
    nodes = snapshot.model.nodes
    assert set(snapshot.slot_counts.values()) == {4}
    disjoint = Routes(create_stages(nodes[:2], [4, 4]), create_stages(nodes[2:], [4, 4]))
    uneven = Routes(create_stages(nodes, [4, 2, 1, 1]))
    batch = snapshot.model.create_batch([disjoint, uneven])
    _, exposures = RiskModel(snapshot).estimate_risks(batch)
    assert (exposures > 0).tolist() == [False, True]
