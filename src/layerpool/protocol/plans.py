"""Layer ownership: stages, plans and the division of a pool into pipelines."""

from __future__ import annotations

from collections.abc import Iterable
from itertools import groupby
from typing import Literal

import msgspec


class Stage(msgspec.Struct, frozen=True):
    """`node` owns the layers `[start_layer, end_layer)`, at least one."""

    node: str
    start_layer: int
    end_layer: int

    @property
    def layers(self) -> range:
        return range(self.start_layer, self.end_layer)


class Holding(msgspec.Struct, frozen=True, array_like=True):
    """A layer that a node keeps in memory, as owner or standby."""

    layer: int
    has_cache: bool = True  # False: weights only; a prompt owner adds the prompts in progress
    is_urgent: bool = False  # service or throughput waits for it: transfer at the full link rate
    has_weights: bool = True  # False: only the cache is in memory; the weights go to the disk
    is_deferred: bool = False  # the copy of the cache waits for other copies on its links
    is_download_urgent: bool = False  # a failover would wait for these weights


class Plan(msgspec.Struct, frozen=True, kw_only=True):
    """One epoch of one pipeline. It is stored before anyone acts on it, and never changes.

    A route is a contiguous partition of all layers, in order. A node may own any number of stages
    of each route, but no two adjacent ones. In version 1 it owned at most one of each.
    """

    format_version: Literal[1, 2] = 2
    pipeline_id: int
    epoch: int
    revocation_epoch: int  # work of epochs below this one is void
    first_microbatch_id: int  # earlier microbatches stay on the previous plan; 0 reroutes all
    leader: str
    leader_incarnation: int
    stages: tuple[Stage, ...]  # the decode route; empty while the pipeline cannot run
    incarnations: dict[str, int]  # of the stages' nodes
    reason: str
    # The route of prompts and replays; empty if `stages` computes them too.
    prompt_stages: tuple[Stage, ...] = ()
    # The prompt route's microbatches with a lower id are void. A plan that raises it revokes that
    # route alone: its predecessors stay live, but without their `prompt_stages`.
    min_prompt_microbatch_id: int = 0

    @property
    def is_revocation(self) -> bool:
        return self.revocation_epoch == self.epoch


class PipelineMembers(msgspec.Struct, frozen=True):
    nodes: tuple[str, ...]
    leaving_nodes: tuple[str, ...] = ()  # subset of `nodes` to evacuate for another pipeline
    is_dissolving: bool = False  # takes no new requests; removed once it has none
    # The next pipeline of each leaving node, or of each node if it dissolves. It may not exist yet.
    destinations: dict[str, int] = {}


class PoolLayout(msgspec.Struct, frozen=True, kw_only=True):
    """Which nodes form which pipeline. A node is in at most one. Ids are never reused."""

    format_version: int = 1
    version: int = 0
    next_pipeline_id: int = 0
    pipelines: dict[int, PipelineMembers] = {}

    def get_pipeline_ids(self) -> dict[str, int]:
        """Return the pipeline of each node."""
        return {name: key for key, members in self.pipelines.items() for name in members.nodes}


def create_stages(owners: Iterable[str]) -> tuple[Stage, ...]:
    """Return the route in which the n-th of `owners` owns layer n."""
    stages: list[Stage] = []
    for node, run in groupby(owners):
        start_layer = stages[-1].end_layer if stages else 0
        stages.append(Stage(node, start_layer, start_layer + len(list(run))))
    return tuple(stages)


def get_owners(stages: tuple[Stage, ...]) -> dict[int, str]:
    return {layer: stage.node for stage in stages for layer in stage.layers}
