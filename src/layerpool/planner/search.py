"""The only search: simulated annealing. A move assigns a few adjacent layers to another node."""

from __future__ import annotations

import math
from collections.abc import Generator
from typing import NamedTuple

import numpy as np

from layerpool.planner.cost_model import FloatArray, IntArray
from layerpool.planner.interface import Routes
from layerpool.planner.score import PlanScorer

MAX_MOVE_COUNT = 96  # that each step scores
MOVE_LENGTHS = np.array([1, 1, 1, 2, 2, 3, 5, 1000])  # the last is the whole stage
COMBINED_MOVE_COUNT = 6
RECEIVER_DELAY_S = 5.0  # a node that is ready after this time is drawn half as often


class Candidate(NamedTuple):
    score: float
    routes: Routes


def search_plan(
    scorer: PlanScorer,
    starts: list[IntArray],
    has_prompt_route: bool,
    step_count: int,
    generator: np.random.Generator,
) -> Generator[None, None, Candidate]:
    """Start from the best of `starts`, and return the best plan seen. Yields after each step."""
    model = scorer.snapshot.model
    receivers = (
        1 / (1 + scorer.ready_s / RECEIVER_DELAY_S) / (1 + 1000 * scorer.penalties.clip(0) ** 2)
    )
    receivers = receivers.cumsum(axis=1).transpose(0, 2, 1)
    route_count = 1 + (has_prompt_route and scorer.snapshot.standby_mode == "warm")  # that differ
    plans = np.array(starts)
    best_plan, best_score = plans[0], -math.inf
    for step in range(step_count + 1):
        if route_count == 1:
            plans[:, 1] = plans[:, 0]
        scores, smooth_scores = scorer.score_plans(plans, has_prompt_route)
        if scores.max() > best_score:
            best_plan, best_score = plans[scores.argmax()], float(scores.max())
        annealing_factor = max(1 - 1.4 * step / (step_count + 1), 0)
        noise = model.parameters.temperature * generator.gumbel(size=len(scores))
        ranking = (scores + annealing_factor * (smooth_scores - scores + noise)).argsort()[::-1]
        # The next best moves are likely to gain too, so they are added to the best, one by one.
        combined = [plans[ranking[0]]]
        for other in plans[ranking[1:COMBINED_MOVE_COUNT]] if step else ():
            combined.append(np.where(other != plans[0], other, combined[-1]))
        yield
        plans = _draw_neighbours(scorer, combined[0], route_count, receivers, generator)
        plans = np.concatenate([combined, plans[(plans != combined[0]).any(axis=(1, 2))]])
    return Candidate(best_score, model.decode_plan(best_plan, has_prompt_route))


def _draw_neighbours(
    scorer: PlanScorer,
    plan: IntArray,
    route_count: int,
    receivers: FloatArray,
    generator: np.random.Generator,
) -> IntArray:
    """Return random changes of `plan`. `receivers` are cumulative weights by `[route, layer]`."""
    model, layer_count = scorer.snapshot.model, plan.shape[1]
    count, layers = min(MAX_MOVE_COUNT, 4 * layer_count), np.arange(layer_count)
    rows = np.arange(count)

    # Each move starts at an end of a stage, more often on a busy node or for an expensive layer.
    is_first = np.diff(plan, prepend=-1) != 0
    is_last = np.diff(plan, append=-1) != 0
    stage_starts = np.maximum.accumulate(layers * is_first, axis=1)
    stage_ends = np.minimum.accumulate(np.where(is_last, layers, layer_count)[:, ::-1], axis=1)
    stage_ends = stage_ends[:, ::-1] + 1
    loads = np.bincount(plan.ravel(), None, len(model.nodes)) * model.node_factors
    penalties = scorer.penalties[[[0], [1]], plan, layers]
    weights = (is_first | is_last | (penalties > 1)) * (1 + (loads[plan] / loads.max()) ** 2 * 4)
    weights = (weights * (1 + np.clip(100 * penalties, 0, 4)))[:route_count].cumsum()
    cells = weights.searchsorted(generator.random(count) * weights[-1])
    routes, anchors = np.divmod(cells, layer_count)
    starts, ends = stage_starts[routes, anchors], stage_ends[routes, anchors]
    # Uniform samples that select each move's kind, its direction and exchange, and its receiver.
    kind_draws, direction_draws, draws = generator.random((3, count))
    is_upward = np.where(ends - starts == 1, direction_draws < 0.5, anchors == starts)
    lengths = generator.choice(MOVE_LENGTHS, count)
    move_starts = np.where(is_upward, anchors, np.maximum(anchors + 1 - lengths, starts))
    move_ends = np.where(is_upward, np.minimum(anchors + lengths, ends), anchors + 1)

    # The receiver is the adjacent stage's owner, the layer's owner on the other route, or any node.
    cumulative = receivers[routes, anchors]
    nodes = (cumulative < (draws * cumulative[:, -1])[:, None]).sum(axis=1)
    adjacent = np.clip(np.where(is_upward, anchors - 1, anchors + 1), 0, layer_count - 1)
    nodes = np.where(kind_draws < 0.2, plan[routes, adjacent], nodes)
    nodes = np.where(kind_draws > 0.92, plan[1 - routes, anchors], nodes)
    is_moved = (move_starts[:, None] <= layers) & (layers < move_ends[:, None])
    owners = np.where(is_moved, nodes[:, None], plan[routes])

    # Or all boundaries between the stage and a distant layer shift by one, which adds no stage.
    is_shift = (kind_draws >= 0.2) & (kind_draws < 0.4)
    distances = (draws**2 * layer_count).astype(np.int64) + 1
    offsets = np.where(is_upward[:, None], anchors[:, None] - layers, layers - anchors[:, None])
    is_shifted = (offsets >= 0) & (offsets <= distances[:, None])
    sources = layers + is_shifted * np.where(is_upward, -1, 1)[:, None]
    shifted = plan[routes[:, None], np.clip(sources, 0, layer_count - 1)]
    plans = np.repeat(plan[None], count, axis=0)
    plans[rows, routes] = np.where(is_shift[:, None], shifted, owners)

    # In exchange, an end layer of the receiver may go to the moved layers' previous owner, to an
    # adjacent stage's owner, or to its own decode owner.
    is_exchange = (direction_draws * 4 % 1 < 0.35) & ~is_shift
    is_edge = (plan == nodes[:, None, None]) & (is_first | is_last)
    is_edge[:, route_count:] = False
    edges = (is_edge.reshape(count, -1) * generator.random((count, 2 * layer_count))).argmax(axis=1)
    edge_routes, edge_layers = np.divmod(edges, layer_count)
    outer_layers = np.clip(edge_layers + np.where(is_first.take(edges), -1, 1), 0, layer_count - 1)
    exchange_owners = np.array(
        [plan[routes, anchors], plan[edge_routes, outer_layers], plan[0, edge_layers]]
    )
    exchange_owners = exchange_owners[generator.integers(0, 3, count), rows]
    is_exchange &= plan.take(edges) == nodes
    plans[rows[is_exchange], edge_routes[is_exchange], edge_layers[is_exchange]] = exchange_owners[
        is_exchange
    ]

    # A full node has space for another layer only if one leaves it on both routes at once.
    if route_count == 2:
        mirrored = plans[:: 2 if scorer.snapshot.has_throttled_owner else 3]
        is_changed = mirrored != plan
        is_mirrored = (is_changed < is_changed[:, ::-1]) & (plan[0] == plan[1])
        mirrored[:] = np.where(is_mirrored, mirrored[:, ::-1], mirrored)
    return plans
