"""Draws a batch of plans that differ a little from one plan."""

from __future__ import annotations

import numpy as np

from layerpool.planner.plan_batch import FloatArray, PlanBatch

# The kinds of a change between a source node, which has a stage, and a destination node.
ONE_LAYER, ALL_LAYERS, SWAP_ORDER, SWAP_STAGES, INSERT_NODE, MOVE_STAGE = range(6)
KIND_TABLE = np.repeat(np.arange(6), [13, 2, 1, 2, 1, 1])  # drawn uniformly
MAX_CHANGE_COUNT = 3


def draw_neighbours(
    plan: PlanBatch, idle_positions: FloatArray, count: int, generator: np.random.Generator
) -> PlanBatch:
    """A route is the nodes in the order of their positions, and a length for each.

    A layer that passes between two nodes shifts all stages between them. A node without a stage
    is near its stage of the other route, or else at its entry of `idle_positions`.
    """
    has_stage, centers = plan.has_stage[:, :, 0], (plan.starts + plan.ends)[:, :, 0] / 2
    node_count, route_count = has_stage.shape[1], 1 + int(has_stage[1].any())
    free_positions = np.where(has_stage[::-1], centers[::-1], idle_positions)
    free_positions += generator.normal(size=(2, node_count)) * plan.lengths.max() / 3
    base_positions = np.where(has_stage, centers, free_positions)
    order = base_positions.argsort(axis=1)
    ranks = order.argsort(axis=1)
    owners = (~has_stage).argsort(axis=1, kind="stable")
    owner_counts = has_stage.sum(axis=1)
    positions = np.repeat(ranks[:, None], count, axis=1).astype(np.float32)  # `[route, plan, node]`
    lengths = np.repeat(plan.lengths.transpose(0, 2, 1), count, axis=1)

    routes = sources = destinations = np.zeros(count, np.int64)
    for change_index in range(MAX_CHANGE_COUNT):
        size = count - count * change_index // MAX_CHANGE_COUNT
        draws, plans = generator.random((7, size)), np.arange(size)
        kinds = KIND_TABLE[(draws[0] * len(KIND_TABLE)).astype(np.int64)]
        # A further change mostly involves the nodes of the previous one, to make up for it.
        is_forward = draws[1] < 0.35
        first = np.where(is_forward, sources[:size], destinations[:size])
        second = np.where(is_forward, destinations[:size], sources[:size])
        routes = (draws[2] * route_count).astype(np.int64)
        is_related = (draws[3] < 0.75) & (change_index > 0) & (lengths[routes, plans, first] > 0)
        drawn = owners[routes, (draws[4] * owner_counts[routes]).astype(np.int64)]
        sources = np.where(is_related, first, drawn)
        # The distance in the order is log-uniform.
        offsets = (node_count ** draws[5] ** 1.5).astype(np.int64) * np.where(draws[6] < 0.5, 1, -1)
        near = order[routes, (ranks[routes, sources] + offsets) % node_count]
        destinations = np.where(is_related & (draws[3] < 0.4), second, near)

        source, destination = (routes, plans, sources), (routes, plans, destinations)
        length, position, other_position = (
            lengths[source],
            positions[source],
            positions[destination],
        )
        moved_counts = np.choose(
            kinds, [length > 0, length, 0, length - lengths[destination], length > 0, 0]
        )
        lengths[source] -= moved_counts
        lengths[destination] += moved_counts
        side = np.where(draws[6] % 0.5 < 0.25, 0.25, -0.25)
        is_swap = (kinds == SWAP_ORDER) | (kinds == SWAP_STAGES)
        positions[source] = np.where(
            is_swap, other_position, np.where(kinds == MOVE_STAGE, other_position + side, position)
        )
        positions[destination] = np.where(
            is_swap, position, np.where(kinds == INSERT_NODE, position + side, other_position)
        )

    cells = positions.argsort(axis=2, kind="stable")
    cells += node_count * np.arange(2 * count).reshape(2, count, 1)
    ends = np.empty_like(lengths)
    ends.put(cells, lengths.take(cells).cumsum(axis=2))
    return PlanBatch(*np.ascontiguousarray(np.array([ends - lengths, ends]).transpose(0, 1, 3, 2)))
