"""The typed header of every frame. Tensors follow a header as a raw payload."""

from __future__ import annotations

import math
from collections.abc import Sequence
from enum import IntEnum
from typing import Annotated, Literal

import msgspec

from layerpool.models.interface import ModelManifest, SamplingParameters, TokenLogprobs
from layerpool.protocol.capacity import ModelCosts
from layerpool.protocol.epochs import Stamp
from layerpool.protocol.measurements import ProbeResult, StageSample
from layerpool.protocol.plans import Holding, Plan, Stage
from layerpool.protocol.requests import GenerationRequest
from layerpool.protocol.routes import Lane, Route
from layerpool.protocol.status import FirstTokenWait, PipelineLoad, PipelineStatus, Transfer
from layerpool.settings import RUNTIME_ALLOWANCE_BYTES, Address, PauseReason

PROTOCOL_VERSION = 6

MAX_WEIGHT_FAULT_COUNT = 1  # within 24 hours; more exclude a worker
MAX_CACHE_FAULT_COUNT = 3  # higher, since a copy may have been damaged on the worker that sent it
MAX_SEQUENCE_COUNT = 8192
"""Sequences that one pipeline's workers can hold cache for."""

MAX_COMPUTE_DURATION_S = 120.0
"""Of one job. Beyond it, the compute thread of a worker counts as hung."""

MIN_REPORT_INTERVAL_S = 0.5
"""Between a worker's reports to a coordinator that it does not follow, until a `ReportInterval`."""

LINK_PROBE_LAYER = -1
"""A `WeightRequest` for this layer returns zeros, to measure the link."""

Channel = Literal[
    "control", "peer", "ledger", "history", "activations", "prompts", "cache", "weights", "echo"
]

RetainedLengths = tuple[tuple[int, int], ...]
"""Pairs `(end_layer, length)`, by layer: the cache that survived a failure, run-length encoded."""

Prefix = tuple[tuple[int, int], ...]
"""Pairs `(sequence_id, length)`: the whole blocks that a sequence reads from others, in order.

A worker's cache holds each sequence's own entries only, and counts their positions from 0.
"""

StageLengths = list[tuple[int, dict[int, int]]]
"""For each run of layers with equal prefixes: its end layer, and the prefixes by sequence id."""


class TrafficClass(IntEnum):
    """What a link carries, in order of priority."""

    ACTIVATIONS = 0
    TAIL = 1  # cache that an owner lacks, so that tokens wait for it
    LIVE = 2  # new cache entries, and small gaps in a warm replica
    URGENT = 3  # a copy that the plan waits for
    REPAIR = 4  # any other copy for a holding
    PREFETCH = 5  # weights for the disk that no holding needs


class Record(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A part of a message."""


class Message(msgspec.Struct, frozen=True, array_like=True, tag=True):
    """Fields may be appended, with defaults, without a new `PROTOCOL_VERSION`."""


# Handshake. These two keep their form in all protocol versions.


class Hello(Message, frozen=True):
    protocol_version: int
    software_version: str
    pool_id: str
    node: str
    incarnation: int
    channel: str


class Refusal(Message, frozen=True):
    reason: str


# Coordinator to worker.


class WitnessRequest(Message, frozen=True):
    """Precedes `Welcome`, which then waits for a `WitnessReport`."""

    needs_confirmation: bool  # the worker first sends a `GenerationRenewal` to its coordinators


class GenerationUpdate(Message, frozen=True):
    """The store's history contains `previous`. A worker that has another one ignores this."""

    previous: bytes  # from the worker's last `WitnessReport`
    signed_generation: bytes


class Welcome(Message, frozen=True):
    manifest: ModelManifest
    has_lease: bool = False  # which proves that `manifest` is of the pool's current model


class NameConflict(Message, frozen=True):
    """Precedes the refusal of a worker whose credentials another running process has too."""


class RevokedCertificates(Record, frozen=True):
    """The part of the pool's policy that decides whether a certificate is revoked."""

    token_ids: tuple[str, ...] = ()  # of all join tokens, in order of creation
    # By node name: len(token_ids) at its revocation.
    token_counts: dict[str, int] = msgspec.field(default_factory=dict)

    @property
    def version(self) -> int:
        """Grows with every change, except a restore of the store."""
        return len(self.token_ids) + sum(self.token_counts.values())

    def is_revoked(self, name: str, token_id: str) -> bool:
        token_count = self.token_counts.get(name)
        return token_count is not None and token_id not in self.token_ids[token_count:]


class StoredPoolLimits(Record, frozen=True):
    revision: int = 0  # in the store; 0 if no limits were ever set
    content: bytes = b""  # for `decode_pool_limits`


class CoordinatorList(Message, frozen=True):
    addresses: list[Address]
    revoked_certificates: RevokedCertificates = RevokedCertificates()
    signed_peer_list: bytes = b""  # a worker keeps the last one that is not empty
    pool_limits: StoredPoolLimits | None = None  # None until the coordinator has read the store
    has_current_revocations: bool = False  # the store has recently confirmed them


class TrustedCache(Record, frozen=True):
    """The part of a sequence's cache that only committed microbatches wrote."""

    sequence_id: int
    committed_length: int
    retained_lengths: RetainedLengths
    # Up to this length, a worker also keeps the entries that it kept at its previous fence.
    max_fenced_length: int = 0

    @property
    def max_length(self) -> int:
        """The most entries that any layer keeps."""
        lengths = (length for _, length in self.retained_lengths)
        return max(self.committed_length, self.max_fenced_length, *lengths)

    def get_length(self, layer: int) -> int:
        retained = next((length for end, length in self.retained_lengths if layer < end), 0)
        return max(self.committed_length, retained)


class Revocation(Record, frozen=True):
    """Identifies a revoking plan. After a store's restore, another leader may reuse `epoch`."""

    epoch: int
    leader_incarnation: int


class Fence(Record, frozen=True):
    """Truncates a worker's cache when it first learns of a revocation."""

    base: Revocation  # the last under which microbatches were issued
    sequences: list[TrustedCache]
    # The fences that ended the preceding bases, oldest first. A worker applies that of the last
    # base that it knows, and discards all cache if it knows none.
    predecessors: tuple[Fence, ...] = ()


class AcceptedDraft(Record, frozen=True):
    """The first `token_count` tokens of the draft at `start` of a sequence's extent are right."""

    sequence_id: int
    start: int
    token_count: int


class Assignment(Message, frozen=True):
    """The complete instructions of a pipeline's leader for one worker."""

    stamp: Stamp
    layout_version: int
    serial: int
    live_plans: tuple[Plan, ...]
    holdings: tuple[Holding, ...]
    addresses: dict[str, Address]
    degraded_nodes: frozenset[str]
    fence: Fence | None
    is_stopped: bool = False  # no tokens flow, so transfers may fill the links
    link_bytes_per_s: float = 0.0
    member_incarnations: frozenset[int] = frozenset()  # who may follow this worker's cache
    switches: dict[str, str] = {}  # by member; one without an entry is at the network's core
    uplink_bytes_per_s: float = 0.0  # of this worker's switch; 0: as fast as a typical port
    remote_copy_bytes_per_s: float = 0.0  # of its copies from behind other switches; 0: no limit
    # By layer: a member with a warm cache that sends this worker's copy beside the owners.
    standby_sources: dict[int, str] = {}
    # Of the rows in flight, which may no longer pass the owners that computed those drafts.
    accepted_drafts: tuple[AcceptedDraft, ...] = ()
    slow_port_nodes: frozenset[str] = frozenset()  # far below the pipeline's typical rate
    is_shedding: bool = False  # layers are moving away from this worker's slow port


class LiveSequences(Message, frozen=True):
    """Every other id below `next_sequence_id` is finished, so late frames cannot revive it."""

    stamp: Stamp
    sequence_ids: list[int]
    next_sequence_id: int
    max_lengths: dict[int, int] = {}  # of the live ids that remain only as prefixes of others
    # By sequence id: the entries that prompt owners need, for the sequences on the prompt route
    # and for all of its microbatches below `next_microbatch_id`.
    prompt_lengths: dict[int, int] = {}
    next_microbatch_id: int = 0
    pinned_ids: frozenset[int] = frozenset()  # of `max_lengths`: those that running sequences read


class PrefixQuery(Message, frozen=True):
    """Asks a decode owner how much it has received of sequences from the prompt route."""

    stamp: Stamp
    stage: Stage
    sequence_ids: list[int]


class LogEntry(Record, frozen=True):
    cache: TrustedCache
    request_id: str
    first_token_index: int
    token_ids: list[int]
    prefix: Prefix = ()
    cached_token_count: int = 0  # of the computation that generated the first token
    api_key_id: str = ""


class SequenceLog(Message, frozen=True):
    """Progress that workers keep for the next leader: an update, or the whole log."""

    stamp: Stamp
    base: Revocation
    serial: int
    entries: list[LogEntry]


class Release(Message, frozen=True):
    """The worker is in no pipeline of this layout, so no leader will free its memory."""

    layout_version: int


class ReportInterval(Message, frozen=True):
    """Sets the time between the worker's reports while it follows another coordinator."""

    interval_s: float


class LogRequest(Message, frozen=True):
    pass


class ProbeRequest(Message, frozen=True):
    pass


class ModelProbeRequest(Message, frozen=True):
    """The worker times a layer of `manifest`, and sends a `ModelProbeResult`."""

    probe_id: int
    manifest: ModelManifest


class PeerTestRequest(Message, frozen=True):
    """The worker connects to each of `addresses`, and sends a `PeerTestResult` for each."""

    test_id: int
    addresses: dict[str, Address]
    timeout_s: float


class TransferTestRequest(Message, frozen=True):
    """After `delay_s`, the worker downloads zeros for `duration_s`, and sends the result."""

    test_id: int
    source: Address
    delay_s: float
    duration_s: float
    port_bytes_per_s: float  # typical; it sets the window


class WeightSources(Message, frozen=True):
    layer: int
    peers: list[tuple[str, Address]]  # on the recipient's switch, if any is
    fallbacks: list[tuple[str, Address]]  # other healthy peers, origins, and then degraded peers
    # An origin on the recipient's switch. If it is idle, it replaces peers with decode steps.
    near_origin: tuple[str, Address] | None = None


# Worker to coordinator.


class GenerationRenewal(Message, frozen=True):
    """Asks for a new generation, which shows a starting copy of the store that this one runs."""


class WitnessReport(Message, frozen=True):
    """What shows a coordinator that its store is outdated. It follows each new generation too."""

    signed_generation: bytes
    signed_peer_list: bytes


class Registration(Message, frozen=True):
    address: Address
    is_origin: bool
    model_digest: str
    known_answer: str
    error: str = ""  # why it cannot run the model; it then exits
    witness_report: WitnessReport | None = None  # which may have changed since the `Welcome`
    switch: str = ""  # the administrator's label; empty: unknown


class ModelProbeResult(Message, frozen=True):
    probe_id: int
    costs: ModelCosts | None
    error: str = ""  # why `costs` is None


class PeerTestResult(Message, frozen=True):
    test_id: int
    peer: str
    error: str  # empty after a success


class TransferTestResult(Message, frozen=True):
    test_id: int
    bytes_per_s: float | None  # None if the download did not start in time
    port_received_bytes_per_s: float  # of all the worker's traffic meanwhile
    port_sent_bytes_per_s: float


class RouteProgress(Record, frozen=True):
    """A worker's microbatches of one lane."""

    oldest_microbatch_id: int | None = None  # queued or running
    # By the end layer of a stage: the highest id that has left the worker after that stage.
    forwarded_microbatch_ids: dict[int, int] = msgspec.field(default_factory=dict)
    is_blocked: bool = False  # the oldest one lacks its epoch, weights or cache prefix

    def has_forwarded(self, microbatch_id: int, stage: Stage) -> bool:
        """Return whether `microbatch_id` or a later one has passed the worker's `stage`.

        The stage may have had another end in the plan under which the microbatch ran.
        """
        return any(
            end_layer > stage.start_layer and forwarded_id >= microbatch_id
            for end_layer, forwarded_id in self.forwarded_microbatch_ids.items()
        )


class WorkerReport(Message, frozen=True):
    """The heartbeat. Fields from `samples` on matter to the worker's leader alone."""

    stamp: Stamp | None  # None before the first assignment
    leader_incarnation: int
    layout_version: int
    revocation_epoch: int
    memory_limit_bytes: int
    memory_used_bytes: int
    is_paused: bool
    link_bytes_per_s: float
    probe: ProbeResult | None
    loaded_layers: frozenset[int]
    disk_layers: frozenset[int]
    owned_layers: frozenset[int]  # in any live plan
    cached_token_counts: dict[int, int]  # of its replicas
    transfers: list[Transfer]
    statistics: dict[str, float]
    log_version: tuple[int, int]  # epoch and serial of its sequence log; zeros without one
    samples: list[StageSample]
    assignment_serial: int
    catch_up_serial: int  # the assignment as of which it lacks no cache as a new owner
    progress: tuple[RouteProgress, ...]  # indexed by `Lane`
    compute_duration_s: float  # for which it has had jobs, none of which ended; else 0
    freed_sequence_count: int = 0  # by the last `LiveSequences`
    failure_domain: str = ""
    pause_reason: PauseReason = "owner"  # with `is_paused`
    is_stopped: bool = False  # its pause has timed out: it computes nothing, and only serves copies
    error: str = ""  # a persistent fault, such as a full disk or a download that keeps failing
    disk_bytes_per_s: float = 0.0  # of reading and verifying a layer; 0 until it is measured
    sent_s: float = 0.0  # by its own clock: a gap shows that the worker froze, not the network
    round_trip_s: float = 0.0  # to other workers; 0 until the first link probe
    prompt_cache_layers: frozenset[int] = frozenset()  # have the prompt route's entries alone
    is_stop_imminent: bool = False  # half of its pause's timeout has elapsed
    # By peer: the microbatches on the open activation connections to it, and on those from it.
    sent_microbatch_counts: dict[str, int] = msgspec.field(default_factory=dict)
    received_microbatch_counts: dict[str, int] = msgspec.field(default_factory=dict)
    memory_fault_count: int = 0  # recent times that loaded weights have changed
    cache_fault_count: int = 0  # the same for its cache
    needs_fence: bool = False  # since its last fence, a memory fault has cost it a layer or a job
    checksum_memory_bytes: int = 0  # that the cache's checksums may need beyond the allowance
    sleep_s: float = 0.0  # the rest of the compute thread's sleep for `cpu_fraction`
    switch: str = ""  # as in its `Registration`
    reads_tcp_state: bool = False  # so `sent_microbatch_counts` omits a connection that is cut
    is_link_full: bool = False
    # By peer: the payload that it receives. Empty unless its pipeline has a known switch.
    received_bytes_per_s: dict[str, float] = msgspec.field(default_factory=dict)
    network_cap_bytes_per_s: float = math.inf
    pause_end_delay_s: float | None = None  # until its scheduled pause ends
    is_yielding: bool = False  # other programs want its CPU, so it leaves if it can be spared
    withheld_memory_bytes: int = (
        0  # by which `memory_limit_bytes` is below the desktop's own setting
    )

    @property
    def has_hung_job(self) -> bool:
        return self.compute_duration_s > MAX_COMPUTE_DURATION_S

    @property
    def has_faulty_memory(self) -> bool:
        has_weight_faults = self.memory_fault_count > MAX_WEIGHT_FAULT_COUNT
        return has_weight_faults or self.cache_fault_count > MAX_CACHE_FAULT_COUNT

    @property
    def usable_memory_bytes(self) -> int:
        """For weights and cache."""
        runtime_bytes = RUNTIME_ALLOWANCE_BYTES + self.checksum_memory_bytes
        return max(self.memory_limit_bytes - runtime_bytes, 0)


class OriginReport(Message, frozen=True):
    sent_bytes: int


class FenceReport(Message, frozen=True):
    stamp: Stamp
    lengths: tuple[StageLengths, ...]  # of its stages on each route, indexed by `Route`


class PrefixReport(Message, frozen=True):
    stamp: Stamp
    stage: Stage
    lengths: dict[int, int]  # by sequence id: the shortest prefix among the stage's layers


class LocateWeights(Message, frozen=True):
    layer: int


class MicrobatchResult(Message, frozen=True):
    stamp: Stamp
    microbatch_id: int
    end_layer: int
    token_ids: list[int]  # each row's `sample_count`, in order
    route: Route = Route.DECODE
    logprobs: Sequence[TokenLogprobs] = ()  # for the tokens of the rows that request them
    is_split: bool = False
    residence_s: float | None = None  # as in `Microbatch`


# Along the pipeline.


class Row(Record, frozen=True):
    sequence_id: int
    start_position: int
    token_count: int
    exit_layer: int  # layers from here on already have these positions
    sampling: SamplingParameters | None  # set if the row has the last known token
    token_index: int  # of the first token to sample
    prefix: Prefix = ()  # `start_position` includes it
    draft_count: int = 0  # of `token_count`: the last tokens, which are unverified
    accepted_count: int = 0  # the positions before `start_position` that its last draft wrote
    # After each draft token. If it is empty, `sampling` applies to all of them.
    draft_sampling: tuple[SamplingParameters, ...] = ()

    @property
    def known_end(self) -> int:
        """The position of the first draft token, or the row's end."""
        return self.start_position + self.token_count - self.draft_count

    @property
    def known_count(self) -> int:
        """The entries that its commit adds to the sequence."""
        return self.accepted_count + self.token_count - self.draft_count

    @property
    def sample_count(self) -> int:
        return 0 if self.sampling is None else 1 + self.draft_count

    @property
    def accepted_draft(self) -> AcceptedDraft:
        start = self.extent_lengths[-1][1] - self.token_count - self.accepted_count
        return AcceptedDraft(self.sequence_id, start, self.accepted_count)

    @property
    def extent_lengths(self) -> Prefix:
        """The entries that the row reads or writes: its prefix, and then its own extent."""
        end = self.start_position + self.token_count - sum(length for _, length in self.prefix)
        return (*self.prefix, (self.sequence_id, end))


class Microbatch(Message, frozen=True):
    """The payload holds the activations, except before layer 0."""

    stamp: Stamp
    microbatch_id: int  # even; a split gives the deferred rows the next one
    next_layer: int
    rows: list[Row]
    token_ids: list[int]  # only before layer 0
    is_relayed: bool = False  # the sender handed `next_layer` over and computed nothing
    route: Route = Route.DECODE
    decode_row_count: int = 0  # running streams wait for these first rows; others can be deferred
    expected_gap_s: float = 0.0
    is_split: bool = False  # it has only the decode rows, or only the others
    is_deferred: bool = False
    sent_s: float = 0.0  # by the clock of the worker that sent it
    is_short: bool = False  # on the prompt route: it has only short prompts
    residence_s: float | None = None  # its time on workers so far; None after an older worker
    checksums: bytes = b""  # of each token's activations

    @property
    def lane(self) -> Lane:
        return Lane(self.route + self.is_short)

    @property
    def is_background(self) -> bool:
        """Whether it yields to the microbatches that running streams wait for."""
        return self.is_deferred or self.route is Route.PROMPT


class LateActivations(Message, frozen=True):
    """Answers a microbatch that has queued in the network, so that its sender checks its link."""


# Between a follower of a layer's cache and one of its owners.


class Subscribe(Message, frozen=True):
    """Replaces the connection's last subscription, and is answered with `CacheLengths`."""

    stamp: Stamp
    layers: list[int]
    live_layers: frozenset[int]  # the subset of which the owner pushes all that it writes
    is_late: bool = False  # the last answer waited long behind pushes
    # Does not apply while the follower owns one of `live_layers`.
    max_push_bytes_per_s: Annotated[float, msgspec.Meta(gt=0)] = math.inf
    is_urgent: bool = False  # the plan waits for one of `live_layers`
    link_bytes_per_s: float = 0.0  # of the follower; 0 until it is measured


class CacheLengths(Message, frozen=True):
    """The owner's prefixes. It follows the pushes of the entries that it counts."""

    stamp: Stamp
    sequence_ids: list[int]
    lengths: dict[int, bytes]  # by layer: a little-endian int32 for each sequence
    prompt_cache_layers: frozenset[int] = frozenset()  # their lengths are not those of a replica


class CacheSegment(Record, frozen=True):
    """Entries of distinct sequences; the payload holds them once for each layer."""

    layers: list[int]
    sequence_ids: list[int]
    start_positions: list[int]
    token_counts: list[int]
    checksums: bytes = b""  # with a payload: `[layer, token]`, from the worker that computed them

    @property
    def is_well_formed(self) -> bool:
        row_count = len(set(self.sequence_ids))
        columns = (self.sequence_ids, self.start_positions, self.token_counts)
        return (
            bool(self.layers and row_count)
            and all(len(column) == row_count for column in columns)
            and min(self.start_positions) >= 0
            and min(self.token_counts) > 0
        )


class ChunkFeedback(Record, frozen=True):
    """From the source of a copy, for the rate that its recipient selects."""

    delay_s: float  # from the request to the answer
    min_bytes_per_s: Annotated[float, msgspec.Meta(gt=0)]  # that its link has left for certain


class CachePull(Message, frozen=True):
    stamp: Stamp
    segment: CacheSegment
    traffic_class: TrafficClass
    bytes_per_s: Annotated[float, msgspec.Meta(gt=0)] = math.inf  # as in `WeightRequest`


class CacheUpdate(Message, frozen=True):
    """A push, or the answer to a pull, which omits the sequences that the owner has released."""

    stamp: Stamp
    segments: list[CacheSegment]
    is_busy: bool = False  # traffic of a higher class occupies the owner's link
    feedback: ChunkFeedback | None = None  # for a pull


# Between a worker and a holder of weights.


class WeightRequest(Message, frozen=True):
    layer: int
    offset: int
    size_bytes: int
    traffic_class: TrafficClass
    # The rate that the recipient has found for the path. Without one, the source selects it.
    bytes_per_s: Annotated[float, msgspec.Meta(gt=0)] = math.inf
    has_peer_source: bool = False  # so an origin with another recipient refuses it


class WeightRejection(Message, frozen=True):
    """The layer that the receiver has supplied, wholly or in part, failed its digest."""

    layer: int


class WeightChunk(Message, frozen=True):
    status: Literal["ok", "busy", "absent"]
    feedback: ChunkFeedback | None = None


# Between any two workers.


class Echo(Message, frozen=True):
    """The receiver answers with a payload of the same size."""


# Between a gateway and a leader.


class ServedModel(Message, frozen=True):
    """Opens the connection. It names all that determines the tokens of the sender's leaders."""

    model_digest: str
    tokenizer_digest: str


class Submit(Message, frozen=True):
    pipeline_id: int
    request: GenerationRequest
    known_token_ids: list[int]
    granted_count: int  # the leader generates no longer output


class Grant(Message, frozen=True):
    pipeline_id: int
    request_id: str
    granted_count: int


class Detach(Message, frozen=True):
    pipeline_id: int
    request_id: str


class TokenRun(Record, frozen=True):
    """Without `token_ids`, it says that the request's prefill has advanced."""

    request_id: str
    first_token_index: int
    token_ids: list[int]
    cached_token_count: int = 0  # in a run from index 0: prompt tokens that were not computed
    logprobs: Sequence[TokenLogprobs] = ()  # one for each token, if the request has logprobs
    repeated_token_count: int = 0  # another gateway has received this prefix of the output


class Tokens(Message, frozen=True):
    runs: list[TokenRun]


class RequestFailure(Message, frozen=True):
    request_id: str
    reason: str
    is_memory_shortage: bool = False  # a pool with more memory could complete the request


class LedPipeline(Record, frozen=True):
    pipeline_id: int
    leadership_revision: int
    load: PipelineLoad


class MemberHealth(Record, frozen=True):
    """A leader's judgement of one worker."""

    has_timed_out: bool
    is_drained: bool
    is_excluded: bool
    is_isolated: bool  # excluded because it failed a peer test
    explanation: str
    failure_count: int


class CoordinatorReport(Message, frozen=True):
    pipelines: list[LedPipeline]
    degraded_nodes: frozenset[str]
    healths: dict[str, MemberHealth] = {}
    missing_layers: frozenset[int] = frozenset()  # whose weights it cannot supply to workers
    reaches_leader: bool = False  # its gateway has a current report of some pipeline
    unix_time_s: float = 0.0
    first_token_wait: FirstTokenWait = msgspec.field(
        default_factory=FirstTokenWait
    )  # its gateway's


class MemberStatus(Record, frozen=True):
    speed: float | None
    is_degraded: bool
    is_healthy: bool
    standby_layers: list[int]
    assigned_layers: list[int]
    survives_loss: bool | None = None


class StatusRequest(Message, frozen=True):
    pass


class StatusReply(Message, frozen=True):
    pipelines: list[PipelineStatus]
    members: dict[str, MemberStatus]
