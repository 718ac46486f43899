"""Random changes to routes and to arrangements, from which the search selects."""

from __future__ import annotations

import random
from dataclasses import replace

from layerpool.planner.cost_model import Routes, Stages
from layerpool.planner.immediate import reserve_prompt_time
from layerpool.planner.positions import list_congested_positions
from layerpool.planner.routes import Arrangement
from layerpool.planner.snapshot import Snapshot
from layerpool.protocol.plans import Stage

_Lengths = list[tuple[str, int]]


def _create_stages(lengths: _Lengths) -> Stages:
    stages, start = [], 0
    for node, length in lengths:
        if length:
            stages.append(Stage(node, start, start + length))
            start += length
    return tuple(stages)


def _draw_near_index(generator: random.Random, index: int, count: int, spread: float) -> int:
    offset = generator.choice((-1, 1)) * (1 + int(generator.expovariate(1 / spread)))
    return min(max(index + offset, 0), count - 1)


def mutate_routes(snapshot: Snapshot, routes: Routes, generator: random.Random) -> Routes:
    """Move a stage, move a layer between stages, add a stage, or exchange two nodes."""
    all_lengths = [[(s.node, s.end_layer - s.start_layer) for s in stages] for stages in routes]
    spread = 1.0 if snapshot.view.stages else 4.0  # a distant change needs many copies
    for _ in range(generator.choice((1, 1, 2))):
        lengths = all_lengths[generator.randrange(2) if routes.prompt else 0]
        index = generator.randrange(len(lengths))
        other = _draw_near_index(generator, index, len(lengths), spread)
        (node, length), choice = lengths[index], generator.random()
        if choice < 0.3:
            lengths.insert(other, lengths.pop(index))
        elif choice < 0.75 and length:
            lengths[index] = (node, length - 1)
            lengths[other] = (lengths[other][0], lengths[other][1] + 1)
        elif choice < 0.85 and length:
            added = generator.choice(snapshot.usable_nodes)
            if added not in dict(lengths):
                lengths[index] = (node, length - 1)
                lengths.insert(other, (added, 1))
        else:
            second = generator.choice(snapshot.usable_nodes)
            names = {node: second, second: node}
            for changed in all_lengths if generator.random() < 0.5 else [lengths]:
                changed[:] = [(names.get(name, name), count) for name, count in changed]
    return Routes(*map(_create_stages, all_lengths))


def mutate_arrangement(
    snapshot: Snapshot, routes: Routes, arrangement: Arrangement, generator: random.Random
) -> Arrangement:
    """Move one node, or change how much of the nodes' time decodes may take."""
    choice = generator.random()
    if choice < 0.2 and routes.prompt:
        return reserve_prompt_time(snapshot, routes, arrangement, generator.uniform(0.8, 1.6))
    if choice < 0.35:
        node = generator.choice(routes.decode).node
        shares = {**arrangement.decode_shares, node: generator.choice((0.0, 0.6, 0.85, 1.0))}
        return replace(arrangement, decode_shares=shares)
    node = generator.choice(snapshot.usable_nodes)
    position = arrangement.decode_positions[node]
    if not snapshot.view.stages or choice > 0.9:
        position = generator.uniform(0, snapshot.layer_count)
    elif choice > 0.6:  # a node with speed to spare goes to a slow stage
        model, nodes = snapshot.model, snapshot.usable_nodes
        factors = {stage.node: model.get_stage_factor(stage) for stage in routes.decode}
        idle_shares = (1.05 - factors.get(n, 0.0) / max(factors.values()) for n in nodes)
        weights = [
            share / model.node_factors[n] for n, share in zip(nodes, idle_shares, strict=True)
        ]
        (node,) = generator.choices(nodes, weights)
        position = generator.choice(list_congested_positions(snapshot)[:2])
    position += generator.gauss(0, snapshot.layer_count / len(routes.decode))
    return Arrangement(
        {**arrangement.decode_positions, node: position},
        {**arrangement.prompt_positions, node: position},
        arrangement.decode_shares,
    )
