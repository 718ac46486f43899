"""The state of a pool, as `GET /admin/status` returns it."""

from __future__ import annotations

from collections.abc import Iterable
from itertools import groupby
from typing import Literal

import msgspec

from layerpool.protocol.plans import Stage

LONG_WAIT_S = 10.0
"""From this wait for a first token on, `layerpool status` and the dashboard report it."""

NodeState = Literal[
    "serving",  # owns layers
    "spare",  # may own layers, and owns none
    "draining",  # has `drain_reasons`, and still computes
    "drained",  # has `drain_reasons`, and computes nothing until they end
    "excluded",  # connected, but its leader gives it no layers until it passes a test
    "incompatible",  # cannot run the model
    "unreachable",  # sends no heartbeats; listed until an administrator removes it
    "origin",  # only serves weights
]
DrainReason = Literal["administrator", "owner", "in_use", "schedule", "shutdown"]
PipelineState = Literal["serving", "loading", "insufficient_memory", "unavailable"]
"""`unavailable`: memory is short because workers are unreachable, drained or excluded."""
DiagnosisCause = Literal[
    "no_workers",
    "workers_unreachable",
    "workers_drained",
    "workers_excluded",
    "workers_incompatible",
    "worker_error",
    "memory_fault",
    "credentials_cloned",
    "link_cut",
    "insufficient_memory",
    "loading",
    "no_leader",
    "store_unavailable",
    "weights_missing",
    "origin_unreachable",
    "single_copy",
    "drain_blocked",
    "rebalancing_off",
]
DrainObstacle = Literal[
    "cut_link",  # every plan without the worker crosses one
    "running_requests",  # the others can exchange layers only after those have ended
    "weights_missing",  # that exchange would release the only copy of some weights
]
LossEffect = Literal[
    "none",  # streams continue on warm standbys
    "replay",  # streams pause while their cache is computed again
    "outage",  # the other workers cannot hold the model
]


class Diagnosis(msgspec.Struct, frozen=True):
    cause: DiagnosisCause
    message: str  # what is wrong, in full sentences
    remedy: str  # what an administrator can do
    missing_memory_bytes: int = 0
    dashboard_remedy: str = ""  # set if `remedy` names commands for which the page has buttons
    end_unix_time_s: float | None = None  # of an outage that ends with scheduled pauses

    def __str__(self) -> str:
        return f"{self.message} {self.remedy}"


class LayerMove(msgspec.Struct, frozen=True):
    """The layers `[start_layer, end_layer)` changed their owner in one route."""

    start_layer: int
    end_layer: int
    source: str
    destination: str
    route: Literal["decode", "prompt"] = "decode"


class Cutover(msgspec.Struct, frozen=True):
    pipeline_id: int
    epoch: int
    unix_time_s: float  # for display only
    reason: str
    moved_layer_count: int
    is_revocation: bool
    moves: tuple[LayerMove, ...] = ()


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
    drain_reasons: list[DrainReason] = []  # kept while the node is unreachable
    last_seen_unix_time_s: float | None = None  # set while it is not connected, if known
    explanation: str = ""  # why it is excluded or incompatible, or an error that it reports
    failure_count: int = 0  # recent times that it stopped answering or was excluded
    memory_fault_count: int = 0  # times in the last 24 hours that its weights or cache have changed
    failure_domain: str = ""
    survives_loss: bool | None = None  # its pipeline would continue without a replay
    loss_effect: LossEffect | None = None  # of losing it now; None while that is unknown
    is_drain_blocked: bool = False  # it keeps its layers, because they fit nowhere else
    has_cut_link: bool = False  # `explanation` names a link that the plans avoid
    is_origin: bool = False  # also while it is unreachable
    was_in_service: bool = False  # it became unreachable with layers, or without a drain reason
    switch: str = ""  # the worker's `--switch` label, or else its inferred group; empty: unknown
    clone_hosts: list[str] = []  # of refused workers that have its credentials
    version: str = ""  # of layerpool, at its last connection; empty: unknown
    pause_end_unix_time_s: float | None = None  # of its scheduled pause, while it is connected
    is_yielding: bool = False  # other programs want its CPU; it keeps only what the pool needs


class PipelineLoad(msgspec.Struct, frozen=True, kw_only=True):
    state: PipelineState
    running_count: int
    waiting_count: int  # before their first token, or replaying
    cache_token_count: int
    cache_token_capacity: int
    predicted_gap_s: float
    capacity_tokens_per_s: float  # processed tokens at large batches; weights the routing
    max_prompt_token_count: int | None = None  # set if memory holds less than the model's context
    growth_token_count: int = 0  # that a move leaves free for the admitted requests' next tokens
    has_unreliable_owner: bool = False  # a worker that keeps failing still runs layers
    is_cache_full: bool = False  # requests have been waiting for memory for seconds
    # Cache is kept for streams that may resume. Also set until a new leader has counted them.
    has_detached_streams: bool = False


class MoveCounts(msgspec.Struct):
    """Cumulative under one leader. A move copies one layer's weights or cache to one node."""

    started_count: int = 0  # to a node that is to own the layer
    finished_count: int = 0  # of those: the node has become the owner
    abandoned_count: int = 0  # of those: the node has dropped the copy, or has disconnected
    copied_bytes: int = 0  # for owners and standbys
    unused_bytes: int = 0  # of those: dropped before a cutover, or before a standby was complete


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
    prompt_stages: list[Stage] = []  # empty if `stages` computes the prompts too
    single_copy_layers: list[int] = []  # their cache is on one node only
    relay_nodes: list[str] = []  # without one of them, every plan crosses a cut link
    drain_obstacles: dict[str, DrainObstacle] = {}  # by leaving node; other than a lack of memory
    move_counts: MoveCounts = msgspec.field(default_factory=MoveCounts)
    drafted_token_count: int = 0  # cumulative under this leader
    accepted_token_count: int = 0  # of those


class SwitchStatus(msgspec.Struct, kw_only=True):
    name: str
    nodes: list[str]
    is_inferred: bool  # no worker has this name as its label
    uplink_bytes_per_s: float  # each way; a typical port's rate unless `is_uplink_measured`
    is_uplink_measured: bool
    sent_bytes_per_s: float  # by its workers to others, in the last seconds
    received_bytes_per_s: float
    loss_effect: LossEffect | None  # of losing all its workers now; None during an outage
    lost_speed_fraction: float  # of the pool's
    replayed_stream_count: int  # those of the pipelines that would lose a layer's every copy


class FirstTokenWait(msgspec.Struct, frozen=True):
    """The requests of interactive priority that have no token yet."""

    request_count: int = 0
    max_wait_s: float = 0.0


class PoolStatus(msgspec.Struct, kw_only=True):
    model: str
    layer_count: int
    is_ready: bool
    is_rebalancing_enabled: bool
    coordinators: list[str]
    pipelines: list[PipelineStatus]
    nodes: list[NodeStatus]
    outage: Diagnosis | None = None  # why no pipeline serves
    warnings: list[Diagnosis] = []  # faults that the pool serves in spite of, and risks
    is_admitting: bool = False  # new requests are accepted; without `is_ready`, they wait
    ledger: str | None = None  # the coordinator that has claimed the request ledger
    switches: list[SwitchStatus] = []
    is_inferring_switches: bool = False  # a survey is due or running
    first_token_wait: FirstTokenWait = msgspec.field(default_factory=FirstTokenWait)


def format_layers(layers: Iterable[int]) -> str:
    """Return inclusive ranges, such as `0-3,7`."""
    ranges = []
    for _, group in groupby(enumerate(sorted(layers)), lambda pair: pair[1] - pair[0]):
        first, *others = (layer for _, layer in group)
        ranges.append(f"{first}-{others[-1]}" if others else str(first))
    return ",".join(ranges)
