"""The state of a pool, as `GET /admin/status` returns it."""

from __future__ import annotations

from typing import Literal

import msgspec

from layerpool.protocol.plans import Stage

NodeState = Literal["serving", "spare", "draining", "drained", "unreachable", "origin"]
PipelineState = Literal["serving", "loading", "insufficient_memory"]


class Cutover(msgspec.Struct, frozen=True):
    pipeline_id: int
    epoch: int
    unix_time_s: float  # for display only
    reason: str
    moved_layer_count: int
    is_revocation: bool


class Transfer(msgspec.Struct, frozen=True):
    layer: int
    kind: Literal["weights", "cache"]
    source: str
    completed_bytes: int
    total_bytes: int


class NodeStatus(msgspec.Struct, kw_only=True):
    name: str
    state: NodeState
    address: str
    pipeline_id: int | None
    speed: float | None  # relative to the pipeline's fastest node
    is_degraded: bool
    link_bytes_per_s: float
    memory_limit_bytes: int
    memory_used_bytes: int  # resident set size
    owned_layers: list[int]
    standby_layers: list[int]  # weights and current cache
    assigned_layers: list[int]  # everything that it holds or is about to hold
    transfers: list[Transfer]
    statistics: dict[str, float]  # cumulative worker and backend counters


class PipelineLoad(msgspec.Struct, frozen=True, kw_only=True):
    state: PipelineState
    running_count: int
    waiting_count: int  # before their first token, or replaying
    cache_token_count: int
    cache_token_capacity: int
    predicted_gap_s: float
    capacity_tokens_per_s: float  # processed tokens at large batches; weights the routing


class PipelineStatus(msgspec.Struct, kw_only=True):
    pipeline_id: int
    epoch: int
    leader: str
    stages: list[Stage]
    load: PipelineLoad
    pending_layer_count: int  # assigned standbys that are not warm yet
    generated_token_count: int  # cumulative under this leader
    preemption_count: int
    cutovers: list[Cutover]  # the most recent ones, oldest first


class PoolStatus(msgspec.Struct, kw_only=True):
    model: str
    layer_count: int
    is_ready: bool
    is_rebalancing_enabled: bool
    coordinators: list[str]
    pipelines: list[PipelineStatus]
    nodes: list[NodeStatus]
