"""Divides a pool into pipelines, and adapts the division as nodes join and leave."""

from __future__ import annotations

from collections.abc import Collection, Mapping
from itertools import chain

from layerpool.models.interface import ModelManifest
from layerpool.planner.division.changes import ChangeProposer
from layerpool.planner.division.membership import Membership
from layerpool.planner.division.nodes import PoolNodes
from layerpool.planner.interface import PoolNodeView
from layerpool.protocol.plans import PoolLayout


def plan_pool(
    layout: PoolLayout,
    nodes: dict[str, PoolNodeView],
    absent_durations_s: dict[str, float],
    idle_pipeline_ids: frozenset[int],
    manifest: ModelManifest,
    pipeline_count: int | None,
    draining_names: Collection[str] = (),
    may_split: bool = True,
    drained_layers: Mapping[str, Collection[int]] | None = None,
    unready_ids: Collection[int] = (),
    required_token_counts: Mapping[int, int | None] | None = None,
    may_add_pipelines: bool = True,
) -> PoolLayout:
    """Return `layout` itself if nothing should change, and otherwise its next version.

    `absent_durations_s` is for the members of `layout` that are not in `nodes`. A fixed
    `pipeline_count` is reached as far as each pipeline can hold the model. `draining_names` add no
    capacity. `may_split` says that the pool can spare the nodes of a new pipeline for a minute.
    The memory of each node in `drained_layers` counts only for those layers. A pipeline that serves
    is dissolved only while one that is not in `unready_ids` remains, and gives up nodes only if the
    others hold its entry of `required_token_counts`, which is None while it is unknown.

    With constant arguments the layout reaches a fixed point: each change ends a pending move, or
    lowers the `DivisionCost` of the division that the pending moves lead to.
    """
    pool = PoolNodes(manifest, nodes, draining_names, drained_layers or {}, pipeline_count)
    membership = Membership(
        layout, pool, absent_durations_s, idle_pipeline_ids, unready_ids, may_add_pipelines
    )
    may_fetch = pipeline_count is not None or idle_pipeline_ids >= membership.members.keys()
    proposer = ChangeProposer(pool, membership, required_token_counts or {}, may_fetch)
    has_joiners = bool(membership.list_unassigned_nodes())
    for division in proposer.propose_unassigned_pipelines():
        membership.adopt_if_cheaper(division)
    membership.apply_ready_moves()  # before new ones, of which their leaders must hear first
    for division in chain(
        proposer.propose_dissolutions(), proposer.propose_moves(may_split and not has_joiners)
    ):
        membership.adopt_if_cheaper(division)
    pipelines = membership.describe_pipelines()
    if pipelines == layout.pipelines:
        return layout
    return PoolLayout(
        version=layout.version + 1,
        next_pipeline_id=membership.next_pipeline_id,
        pipelines=pipelines,
    )
