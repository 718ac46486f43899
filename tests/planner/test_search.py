"""The search's moves, its results, and the slices in which it runs."""

from dataclasses import replace
from itertools import permutations, product

import numpy as np
import pytest

from layerpool.planner.cost_model import NodeSums
from layerpool.planner.cutover import select_failover
from layerpool.planner.parameters import PlannerParameters
from layerpool.planner.replanning import Replanner, run_step_without_limit
from layerpool.planner.score import VIOLATION_PENALTY, PlanScorer
from layerpool.planner.search import _draw_neighbours
from layerpool.planner.starts import evacuate_slow_nodes, repair_plan
from layerpool.planner.target import Mode, Target
from layerpool.protocol.plans import create_stages
from tests.planner.pools import Pool


def create_scorer(snapshot, horizon_s=0.0):
    return PlanScorer(snapshot, horizon_s, [], np.zeros(len(snapshot.nodes)))


def replace_nodes(snapshot, names, **changes):
    nodes = {name: replace(snapshot.view.nodes[name], **changes) for name in names}
    return replace(snapshot, view=replace(snapshot.view, nodes=snapshot.view.nodes | nodes))


def create_loaded_snapshot(speeds, layer_count):
    """Every node has the weights and the cache of every layer, and no plan runs."""
    snapshot = Pool([(speed, 64) for speed in speeds], layer_count, 64).run(20).planner._snapshot
    view = replace(snapshot.view, stages=(), prompt_stages=(), needs_recovery=True)
    layers = frozenset(range(layer_count))
    backlogs = dict.fromkeys(layers, 0)
    snapshot = replace(snapshot, view=view)
    return replace_nodes(snapshot, view.nodes, loaded_layers=layers, cache_backlogs=backlogs)


@pytest.mark.parametrize("speeds", [(1, 0.6, 0.3), (1, 1, 0.25), (0.9, 0.5, 0.45)])
def test_the_plan_is_within_two_percent_of_an_exhaustive_search_of_contiguous_plans(speeds):
    snapshot = create_loaded_snapshot(speeds, 9)
    model = snapshot.model
    lengths = [counts for counts in product(range(10), repeat=3) if sum(counts) == 9]
    routes = {tuple(np.repeat(o, c)) for o in permutations(range(3)) for c in lengths}
    best_cycle_s = min(
        model.predict_plans(plans, NodeSums(plans, 3), has_prompt_route).cycle_s.min()
        for plans, has_prompt_route in (
            (np.array(list(product(routes, repeat=2))), True),
            (np.array([(route, route) for route in routes]), False),
        )
    )
    target = Target(PlannerParameters())
    target.record_snapshot(0.0, snapshot, has_event=True)
    replanner = Replanner(target, PlannerParameters())
    replanner.start_search()
    while replanner.is_searching:
        replanner.advance_search(run_step_without_limit)
    routes = select_failover(target, is_searching=False)
    assert best_cycle_s / model.predict_routes(routes).cycle_s > 0.98


@pytest.mark.parametrize("route_count", [1, 2])
def test_every_neighbour_has_an_owner_for_each_layer(route_count):
    scorer, generator = create_scorer(create_loaded_snapshot([1] * 4, 10)), np.random.default_rng(0)
    plan = np.array([[0] * 3 + [1] * 7, [2] * 9 + [1]])
    receivers = np.ones((2, 10, 4)).cumsum(axis=2)
    plans = np.concatenate(
        [_draw_neighbours(scorer, plan, route_count, receivers, generator) for _ in range(12)]
    )
    assert len(np.unique(plans, axis=0)) > 50
    assert np.isin(plans, range(4)).all()
    assert (plans[:, route_count:] == plan[route_count:]).all()


def test_a_repair_replaces_only_the_absent_owners():
    plan = np.array([[-1, 0, 0, -1, 1, 1], [1, 1, -1, -1, 0, 0]])
    repaired = repair_plan(create_scorer(create_loaded_snapshot([1, 1], 6)), plan)
    assert (repaired >= 0).all()
    assert (repaired == plan)[plan >= 0].all()


def create_throttled_snapshot(speeds, decode_owners, throttled_indexes=(0,)):
    """Every node is a ready standby of every layer, and the first one owns the prompt route."""
    snapshot = create_loaded_snapshot(speeds, len(decode_owners))
    names = snapshot.model.nodes
    view = replace(
        snapshot.view,
        stages=create_stages(names[index] for index in decode_owners),
        prompt_stages=create_stages([names[0]] * len(decode_owners)),
        needs_recovery=False,
    )
    is_degraded = np.isin(range(len(names)), throttled_indexes)
    return replace(snapshot, view=view, model=replace(snapshot.model, is_degraded=is_degraded))


@pytest.mark.parametrize(
    ("speeds", "throttled_indexes", "expected_owners"),
    [
        ((1, 1, 1), (), [0, 0, 0, 0, 1, 1]),
        ((1, 1, 1), (0,), [2, 2, 1, 2, 1, 1]),
        ((1, 1, 0.1), (0,), [1, 1, 1, 1, 1, 1]),
        ((1, 1, 0.1), (0, 1), [2, 2, 2, 2, 2, 2]),
        ((1, 1, 1), (0, 1, 2), [0, 0, 0, 0, 1, 1]),
    ],
)
def test_decode_layers_of_throttled_nodes_go_to_the_least_loaded_standbys(
    speeds, throttled_indexes, expected_owners
):
    snapshot = create_throttled_snapshot(speeds, [0, 0, 0, 0, 1, 1], throttled_indexes)
    assert evacuate_slow_nodes(snapshot).tolist() == [expected_owners, [0] * 6]
    assert snapshot.plan[0].tolist() == [0, 0, 0, 0, 1, 1]


def test_a_throttled_node_keeps_the_layers_that_have_no_ready_standby():
    """The standby lacks the weights of layer 0, the cache of layer 1, and entries of layer 2."""
    snapshot = create_throttled_snapshot([1, 1], [0] * 4)
    backlogs = {0: 0, 2: snapshot.view.demand.used_token_count, 3: 0}
    snapshot = replace_nodes(
        snapshot, ["node-01"], loaded_layers=frozenset({1, 2, 3}), cache_backlogs=backlogs
    )
    assert evacuate_slow_nodes(snapshot)[0].tolist() == [0, 0, 0, 1]


def test_a_leaving_node_gets_no_layer_of_a_throttled_node():
    snapshot = create_throttled_snapshot([1, 1, 0.1], [0] * 4)
    snapshot = replace(snapshot, is_usable=np.array([True, False, True]))
    assert evacuate_slow_nodes(snapshot)[0].tolist() == [2] * 4


def test_only_the_decode_route_waits_for_the_cache():
    snapshot = Pool([(1, 64), (0.1, 64)], 4, 8).run(20).planner._snapshot
    snapshot = replace_nodes(snapshot, ["node-01"], loaded_layers=range(4), cache_backlogs={})
    assert (snapshot.plan[0] == 0).all()
    decode_s, prompt_s = create_scorer(snapshot).ready_s[:, 1]
    assert snapshot.missing_cache_bytes[1].all()
    assert decode_s == pytest.approx(snapshot.missing_cache_bytes[1] / snapshot.copy_rates[1, 1])
    assert (prompt_s == 0).all()
    plans = np.array([[[0] * 4, [1] * 4], [[1] * 4, [0] * 4]])
    scores = create_scorer(snapshot).score_plans(plans, True)[0]
    assert (scores < -VIOLATION_PENALTY / 2).tolist() == [False, True]


def test_a_step_that_needs_a_transfer_loses_to_a_plan_that_lacks_memory():
    snapshot = Pool([(1, 64), (0.1, 64)], 4, 8).run(20).planner._snapshot
    snapshot = replace_nodes(snapshot, ["node-01"], loaded_layers=frozenset(), cache_backlogs={})
    snapshot = replace_nodes(snapshot, ["node-00"], memory_bytes=int(snapshot.weight_bytes[0]))
    plans = np.array([[[0, 0, 0, 0]] * 2, [[0, 0, 0, 1]] * 2])
    running_score, unready_score = create_scorer(snapshot).score_plans(plans, False)[0]
    assert running_score > unready_score + VIOLATION_PENALTY


def test_a_plan_whose_layers_have_no_room_for_a_second_copy_has_a_lower_score():
    snapshot = create_loaded_snapshot([1, 1], 8)
    memory_bytes = int(4 * snapshot.weight_bytes[0] + 8.5 * snapshot.cache_bytes)
    plans = np.array([[[0] * 4 + [1] * 4] * 2])
    roomy_score, exposed_score = (
        create_scorer(
            replace_nodes(snapshot, snapshot.view.nodes, memory_bytes=size_bytes)
        ).score_plans(plans, False)[0, 0]
        for size_bytes in (memory_bytes, int(memory_bytes - snapshot.cache_bytes))
    )
    assert roomy_score - exposed_score > PlannerParameters().exposure_penalty


@pytest.mark.parametrize(
    ("step_duration_s", "needs_recovery", "expected_step_count"),
    [(0.001, False, 2), (0.001, True, 20), (0.02, True, 2), (0.2, True, 1), (0.2, False, 1)],
)
def test_slice_ends_at_its_step_count_or_its_deadline(
    step_duration_s, needs_recovery, expected_step_count
):
    step_count = 0

    def run_search():
        nonlocal step_count
        while True:
            step_count += 1
            yield

    def try_run_step(run_step):
        has_time = step_count * step_duration_s <= 0.03
        return has_time and run_step_without_limit(run_step)

    target = Target(PlannerParameters())
    replanner = Replanner(target, PlannerParameters(search_steps_per_tick=2))
    target.mode = Mode.RECOVERING if needs_recovery else Mode.BALANCING
    replanner._search = run_search()

    replanner.advance_search(try_run_step)

    assert step_count == expected_step_count
    assert replanner.is_searching
