"""Routes the gateway's requests to pipeline leaders, and follows them across failovers."""

from __future__ import annotations

import math
from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass

from msgspec.structs import replace

from layerpool.environment import get_time_s
from layerpool.errors import PoolUnavailableError, PromptTooLargeError
from layerpool.gateway.first_token_waits import FirstTokenWaits
from layerpool.models.interface import ModelManifest, TokenLogprobs
from layerpool.protocol.block_hashes import extend_block_hashes
from layerpool.protocol.messages import (
    CoordinatorReport,
    Detach,
    Grant,
    Message,
    RequestFailure,
    Submit,
    Tokens,
)
from layerpool.protocol.plans import PoolLayout
from layerpool.protocol.requests import GenerationRequest
from layerpool.protocol.status import PipelineLoad, PipelineState

LEADERLESS_TIMEOUT_S = 12.0
"""A pipeline counts as available for this long without a leader, as during a failover."""

UNREACHABLE_LEADER_TIMEOUT_S = 5.0
"""Longer than a failover, so that this gateway alone is likely to be cut off."""

RESUME_RELOCATION_DELAY_S = LEADERLESS_TIMEOUT_S + 3.0
"""A resume without a saved token may be a running stream, which only its leader can tell."""

OUTDATED_REPORT_S = 1.0
RELOCATION_DELAY_S = 3.0
WAITING_WEIGHT = 2
UNRELIABLE_OWNER_WEIGHT = 64  # in requests, so that such a pipeline still takes an overflow
CONGESTION_RATIO = 6
MAX_AFFINITY_COUNT = 20_000
AFFINITY_LOAD_RATIO, AFFINITY_LOAD_MARGIN = 1.5, 4
"""A request follows its prefix while that pipeline's load is within these of the lowest."""

LeaderLink = Callable[[Message], None]


@dataclass(eq=False)
class LeaderSession:
    """One term of leadership, over one connection."""

    pipeline_id: int
    revision: int
    link: LeaderLink | None
    load: PipelineLoad
    reported_s: float
    available_s: float  # when its memory last could hold the model
    selected_count: int = 0  # selections since `load` was reported, for load balancing

    def can_hold_tokens(self, token_count: int) -> bool:
        max_count = self.load.max_prompt_token_count
        return max_count is None or token_count <= max_count


class RoutedStream:
    """Implements `TokenStream`."""

    def __init__(
        self,
        router: Router,
        request: GenerationRequest,
        token_ids: list[int],
        pipeline_id: int | None,
        granted_count: int,
        handle_change: Callable[[], None],
    ) -> None:
        self.request = request
        self.granted_count = granted_count
        self.handle_change = handle_change
        self.token_ids = token_ids
        self.pipeline_id = pipeline_id
        self.cached_token_count = 0
        self.repeated_token_count = 0
        self.has_logprobs = request.has_logprobs
        self.logprobs: dict[int, TokenLogprobs] = {}
        self.failure: RequestFailure | None = None
        self.refusing_pipeline_ids: set[int | None] = set()  # whose memory has not held it
        self.relocatable_s = -math.inf  # from then on, congestion may move it to another pipeline
        self._router = router

    @property
    def token_count(self) -> int:
        return len(self.request.prompt_token_ids) + len(self.token_ids)

    def set_grant(self, granted_count: int) -> None:
        if granted_count > self.granted_count:
            self.granted_count = granted_count
            self._router.send_grant(self)

    def close(self) -> None:
        self._router.remove_stream(self)


class Router:
    def __init__(self, manifest: ModelManifest, max_waiting_count: int) -> None:
        self.leaders: dict[int, LeaderSession] = {}
        self.first_token_waits = FirstTokenWaits()
        self._manifest = manifest
        self._max_waiting_count = max_waiting_count
        self._layout = PoolLayout()
        self._layout_s = 0.0  # when its version arrived
        self._streams: dict[str, RoutedStream] = {}
        self._submitted_leaders: dict[str, LeaderSession] = {}
        # The pipelines of recent prompts, by the hash of their last whole block.
        self._affinities: OrderedDict[bytes, int] = OrderedDict()
        self._needs_routing = False
        self._leader_reached_s = -math.inf  # when a coordinator last reported `reaches_leader`

    @property
    def is_ready(self) -> bool:
        return bool(self._list_serving_leaders())

    @property
    def is_admitting(self) -> bool:
        return bool(self._get_available_leaders())

    @property
    def has_unreachable_leader(self) -> bool:
        oldest_s = get_time_s() - UNREACHABLE_LEADER_TIMEOUT_S
        leaders = map(self.leaders.get, self._layout.pipelines)
        return any(
            (leader.reported_s if leader else self._layout_s) < oldest_s for leader in leaders
        )

    @property
    def reaches_leader(self) -> bool:
        return self._has_report_within(OUTDATED_REPORT_S)

    def get_pipeline_state(self, pipeline_id: int) -> PipelineState | None:
        """Return None unless its leader has reported recently."""
        leader = self.leaders.get(pipeline_id)
        is_current = leader and get_time_s() - leader.reported_s < UNREACHABLE_LEADER_TIMEOUT_S
        return leader.load.state if leader and is_current else None

    def list_unresponsive_pipelines(self) -> set[int]:
        """Return those whose leader has missed several reports, so that a failover may follow."""
        oldest_s = get_time_s() - OUTDATED_REPORT_S
        return {
            key
            for key in self._layout.pipelines
            if key not in self.leaders or self.leaders[key].reported_s < oldest_s
        }

    def select_pipeline(self, prompt_token_count: int = 0) -> int:
        leaders = self._get_available_leaders()
        if not leaders:
            raise PoolUnavailableError("no pipeline can take a request")
        if not any(leader.can_hold_tokens(prompt_token_count) for leader in leaders):
            max_count = max(leader.load.max_prompt_token_count or 0 for leader in leaders)
            raise PromptTooLargeError(
                f"the prompt has {prompt_token_count} tokens, "
                f"but the pool's memory holds the cache of {max_count}"
            )
        return self._select_leader(leaders, prompt_token_count).pipeline_id

    def get_context_limit(self) -> int | None:
        """Return the longest request that a serving pipeline holds, or None if none serves."""
        counts = (leader.load.max_prompt_token_count for leader in self._list_serving_leaders())
        return max((count or self._manifest.max_context_tokens for count in counts), default=None)

    def get_queue_limit(self) -> int | None:
        return self._max_waiting_count * len(self._get_available_leaders()) or None

    def get_max_queue_limit(self) -> int | None:
        return self._max_waiting_count * len(self._layout.pipelines) or None

    def open_stream(
        self,
        request: GenerationRequest,
        known_token_ids: list[int],
        pipeline_id: int | None,
        is_new: bool,
        granted_count: int,
        handle_change: Callable[[], None],
    ) -> RoutedStream:
        """Create a stream for `request`, and route it to a leader.

        A request has one stream at a time. `known_token_ids` must not complete it.

        Leaders and workers know it only by its content id, so they never give it the cache, the
        tokens or the failure of another prompt.
        """
        request = replace(request, request_id=request.compute_content_id())
        assert request.request_id not in self._streams
        stream = RoutedStream(
            self, request, known_token_ids, pipeline_id, granted_count, handle_change
        )
        if not is_new:
            stream.relocatable_s = get_time_s() + RESUME_RELOCATION_DELAY_S
        self._streams[request.request_id] = stream
        self.first_token_waits.add_request(request, stream.token_ids)
        self._route_stream(stream)
        return stream

    def send_grant(self, stream: RoutedStream) -> None:
        request_id = stream.request.request_id
        if (leader := self._submitted_leaders.get(request_id)) and leader.link:
            leader.link(Grant(leader.pipeline_id, request_id, stream.granted_count))

    def remove_stream(self, stream: RoutedStream) -> None:
        request_id = stream.request.request_id
        if self._streams.get(request_id) is stream:
            del self._streams[request_id]
            self.first_token_waits.remove_request(request_id)
            self._detach_request(request_id)

    def handle_leader_message(self, message: Tokens | RequestFailure) -> None:
        if isinstance(message, RequestFailure):
            stream = self._streams.get(message.request_id)
            if stream and not (
                message.is_memory_shortage and self._move_to_larger_pipeline(stream)
            ):
                stream.failure = message
                stream.close()
                stream.handle_change()
            return
        for run in message.runs:
            if (stream := self._streams.get(run.request_id)) is None:
                continue
            offset = len(stream.token_ids) - run.first_token_index
            if not run.token_ids:  # its prefill has advanced
                stream.handle_change()
            elif 0 <= offset < len(run.token_ids) and (run.logprobs or not stream.has_logprobs):
                stream.cached_token_count = stream.cached_token_count or run.cached_token_count
                stream.repeated_token_count = max(
                    stream.repeated_token_count, run.repeated_token_count
                )
                if run.logprobs:
                    stream.logprobs.update(enumerate(run.logprobs[offset:], len(stream.token_ids)))
                stream.token_ids += run.token_ids[offset:]
                if stream.request.is_finished(stream.token_ids, self._manifest.end_token_ids):
                    stream.close()
                stream.handle_change()

    def handle_coordinator_report(self, link: LeaderLink, report: CoordinatorReport) -> None:
        now_s = get_time_s()
        if report.reaches_leader:
            self._leader_reached_s = now_s
        led_ids = {led.pipeline_id for led in report.pipelines}
        for previous in self.leaders.values():
            if previous.link == link and previous.pipeline_id not in led_ids:
                previous.revision = 0  # a restored store may give the next term a lower revision
        for led in report.pipelines:
            leader = self.leaders.get(led.pipeline_id)
            if leader and leader.link and led.leadership_revision < leader.revision:
                continue
            if not leader or (leader.revision, leader.link) != (led.leadership_revision, link):
                leader = LeaderSession(
                    led.pipeline_id, led.leadership_revision, link, led.load, now_s, now_s
                )
                self.leaders[led.pipeline_id], self._needs_routing = leader, True
            leader.load, leader.reported_s = led.load, now_s
            leader.selected_count = 0
            if led.load.state != "insufficient_memory":
                leader.available_s = now_s
        if self._needs_routing:
            self.update_routing(self._layout)

    def remove_link(self, link: LeaderLink) -> None:
        for leader in self.leaders.values():
            if leader.link == link:
                leader.link = None

    def update_routing(self, layout: PoolLayout) -> None:
        """Resubmit each request whose leader has changed, or whose pipeline cannot continue."""
        if layout.version != self._layout.version:
            self._layout_s = get_time_s()
            self.leaders = {
                key: leader for key, leader in self.leaders.items() if key in layout.pipelines
            }
        self._layout, self._needs_routing = layout, False
        usable_leaders = {leader for leader in self.leaders.values() if self._can_continue(leader)}
        for request_id, stream in list(self._streams.items()):
            if self._submitted_leaders.get(request_id) not in usable_leaders:
                self._route_stream(stream)
        self._relocate_waiting_request()

    def _relocate_waiting_request(self) -> None:
        """Move the newest request without a token off a pipeline that is far behind the others."""
        leaders = self._get_available_leaders()
        serving_leaders = [
            leader for leader in leaders if leader.load.state == "serving" and leader.link
        ]
        if len(leaders) < 2 or not serving_leaders:
            return
        min_count = min(
            leader.load.waiting_count + leader.selected_count for leader in serving_leaders
        )
        has_avoided_capacity = any(
            leader.load.has_unreliable_owner and not leader.load.is_cache_full
            for leader in serving_leaders
        )
        congested_leaders = {
            leader
            for leader in leaders
            if leader.load.waiting_count > CONGESTION_RATIO * (min_count + 2)
            or (leader.load.waiting_count and leader.load.state != "serving")
            or (leader.load.is_cache_full and has_avoided_capacity)
        }
        for request_id, stream in reversed(self._streams.items()) if congested_leaders else ():
            if (
                self._submitted_leaders.get(request_id) in congested_leaders
                and not stream.token_ids
                and stream.relocatable_s <= get_time_s()
            ):
                stream.pipeline_id = None
                self._route_stream(stream)
                return

    def _move_to_larger_pipeline(self, stream: RoutedStream) -> bool:
        """Return whether a pipeline that has not refused `stream` for its length takes it."""
        stream.refusing_pipeline_ids.add(stream.pipeline_id)
        leaders = [
            leader
            for leader in self._list_serving_leaders()
            if leader.pipeline_id not in stream.refusing_pipeline_ids
            and leader.can_hold_tokens(stream.token_count)
        ]
        if leaders:
            stream.pipeline_id = self._select_leader(leaders, stream.token_count).pipeline_id
            self._route_stream(stream)
        return bool(leaders)

    def _list_serving_leaders(self) -> list[LeaderSession]:
        return [
            leader for leader in self._get_available_leaders() if leader.load.state == "serving"
        ]

    def _can_continue(self, leader: LeaderSession) -> bool:
        timeout_s = LEADERLESS_TIMEOUT_S
        if leader.load.state == "insufficient_memory":
            timeout_s = RELOCATION_DELAY_S
        return get_time_s() - leader.available_s < timeout_s

    def _has_report_within(self, duration_s: float) -> bool:
        oldest_s = get_time_s() - duration_s
        return any(leader.reported_s > oldest_s for leader in self.leaders.values())

    def _get_available_leaders(self) -> list[LeaderSession]:
        is_reached_elsewhere = get_time_s() - self._leader_reached_s < OUTDATED_REPORT_S
        if is_reached_elsewhere and not self._has_report_within(UNREACHABLE_LEADER_TIMEOUT_S):
            return []  # this is no failover: the other coordinator can serve new requests
        return [
            leader
            for leader in self.leaders.values()
            if leader.load.state != "insufficient_memory" and self._can_continue(leader)
        ]

    def _select_leader(self, leaders: list[LeaderSession], token_count: int) -> LeaderSession:
        """Return the least loaded pipeline; prefer those that hold `token_count` and are ready."""
        leader = min(
            leaders,
            key=lambda leader: (not leader.can_hold_tokens(token_count), self._get_rank(leader)),
        )
        leader.selected_count += 1
        return leader

    def _get_rank(self, leader: LeaderSession, extra_count: int = 1) -> tuple[bool, bool, float]:
        load, members = leader.load, self._layout.pipelines.get(leader.pipeline_id)
        is_outdated = get_time_s() - leader.reported_s > OUTDATED_REPORT_S
        is_delayed = load.state != "serving" or not leader.link or is_outdated
        count = load.running_count + WAITING_WEIGHT * load.waiting_count + leader.selected_count
        if load.has_unreliable_owner and self._has_reliable_capacity():
            count += UNRELIABLE_OWNER_WEIGHT
        relative_load = (count + extra_count) / max(load.capacity_tokens_per_s, 1e-9)
        return bool(members and members.is_dissolving), is_delayed, relative_load

    def _has_reliable_capacity(self) -> bool:
        """Return whether a serving pipeline has free cache and no unreliable owner."""
        loads = (leader.load for leader in self._get_available_leaders())
        return any(
            load.state == "serving" and not (load.has_unreliable_owner or load.is_cache_full)
            for load in loads
        )

    def follow_prefix(self, request: GenerationRequest, pipeline_id: int) -> int:
        """Prefer the pipeline of the longest earlier prompt that `request` continues."""
        selected = self.leaders.get(pipeline_id)
        if selected is None or len(self.leaders) < 2 or not request.cache_group:
            return pipeline_id
        hashes: list[bytes] = []
        extend_block_hashes(hashes, request.cache_group, request.prompt_token_ids)
        known_ids = (self._affinities[key] for key in reversed(hashes) if key in self._affinities)
        preferred = self.leaders.get(next(known_ids, selected.pipeline_id), selected)
        is_dissolving, is_delayed, load = self._get_rank(selected, AFFINITY_LOAD_MARGIN)
        max_rank = (is_dissolving, is_delayed, AFFINITY_LOAD_RATIO * load)
        has_memory = preferred.can_hold_tokens(len(request.prompt_token_ids))
        if has_memory and self._get_rank(preferred) <= max_rank:
            selected.selected_count = max(selected.selected_count - 1, 0)
            preferred.selected_count += 1
            selected = preferred
        if hashes:
            self._affinities[hashes[-1]] = selected.pipeline_id
            self._affinities.move_to_end(hashes[-1])
        if len(self._affinities) > MAX_AFFINITY_COUNT:
            self._affinities.popitem(last=False)
        return selected.pipeline_id

    def _route_stream(self, stream: RoutedStream) -> None:
        request_id, pipeline_id = stream.request.request_id, stream.pipeline_id
        leader = None if pipeline_id is None else self.leaders.get(pipeline_id)
        leaders = [] if leader and self._can_continue(leader) else self._get_available_leaders()
        if stream.token_ids:  # it is never relocated, and any pipeline may serve first
            leaders = [other for other in leaders if other.load.state == "serving"]
        if leaders:
            leader = self._select_leader(leaders, stream.token_count)
        stream.pipeline_id = leader.pipeline_id if leader else pipeline_id
        if (
            leader is None
            or leader.link is None
            or leader is self._submitted_leaders.get(request_id)
        ):
            return
        self._detach_request(request_id)
        self._submitted_leaders[request_id] = leader
        token_ids = list(stream.token_ids)
        leader.link(Submit(leader.pipeline_id, stream.request, token_ids, stream.granted_count))

    def _detach_request(self, request_id: str) -> None:
        leader = self._submitted_leaders.pop(request_id, None)
        if leader and leader.link:
            leader.link(Detach(leader.pipeline_id, request_id))
