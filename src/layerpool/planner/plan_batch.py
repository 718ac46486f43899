"""Plans as arrays, so that hundreds are evaluated in one pass."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from layerpool.protocol.plans import Stage

FloatArray = NDArray[np.float64]
BoolArray = NDArray[np.bool_]
IntArray = NDArray[np.int64]
Stages = tuple[Stage, ...]


class Routes(NamedTuple):
    decode: Stages = ()
    prompt: Stages = ()

    def get_layers(self) -> dict[str, frozenset[int]]:
        """Return the layers that each node owns on either route."""
        layers: dict[str, frozenset[int]] = {}
        for stage in (*self.decode, *self.prompt):
            layers[stage.node] = layers.get(stage.node, frozenset()).union(stage.layers)
        return layers

    def describe(self) -> str:
        return "; prompts on ".join(
            " ".join(f"{s.node}:{s.start_layer}-{s.end_layer - 1}" for s in stages)
            for stages in self
            if stages
        )


@dataclass(frozen=True)
class PlanBatch:
    """`starts` and `ends` are indexed `[route, node, plan]`. Equal values mean no stage."""

    starts: IntArray
    ends: IntArray

    @cached_property
    def lengths(self) -> IntArray:
        return self.ends - self.starts

    @cached_property
    def has_stage(self) -> BoolArray:
        return self.lengths > 0

    @cached_property
    def spans(self) -> IntArray:
        """By `[bound, node, plan]`: the start of a node's first stage and the end of its last."""
        ends = (self.ends * self.has_stage).max(axis=0)
        return np.array([np.where(self.has_stage, self.starts, ends).min(axis=0), ends])

    def select_plans(self, indexes: IntArray | list[int]) -> PlanBatch:
        return PlanBatch(self.starts[:, :, indexes], self.ends[:, :, indexes])

    def get_routes(self, nodes: Sequence[str], index: int) -> Routes:
        routes = []
        for starts, ends in zip(self.starts[:, :, index], self.ends[:, :, index], strict=True):
            bounds = sorted(zip(starts.tolist(), ends.tolist(), nodes, strict=True))
            routes.append(tuple(Stage(n, start, end) for start, end, n in bounds if start < end))
        return Routes(*routes)


def create_plan_batch(nodes: Sequence[str], plans: Sequence[Routes]) -> PlanBatch:
    """The stage of a node that is not in `nodes` goes to a neighbour, or else to the first node."""
    indexes = {node: index for index, node in enumerate(nodes)}
    starts, ends = np.zeros((2, 2, len(nodes), len(plans)), np.int64)
    for plan_index, routes in enumerate(plans):
        for route_index, stages in enumerate(routes):
            start, cell = 0, None
            for stage in stages:
                if stage.node in indexes:
                    cell = (route_index, indexes[stage.node], plan_index)
                    starts[cell] = start
                if cell:
                    ends[cell] = start = stage.end_layer
            if stages and not cell:
                ends[route_index, 0, plan_index] = stages[-1].end_layer
    return PlanBatch(starts, ends)
