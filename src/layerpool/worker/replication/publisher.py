"""Pushes the cache entries that this worker writes to its followers, and answers their pulls."""

from __future__ import annotations

import asyncio
import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

from msgspec.structs import replace

from layerpool.environment import get_time_s
from layerpool.protocol.epochs import Stamp, Verdict, get_owned_layers
from layerpool.protocol.messages import (
    CacheLengths,
    CachePull,
    CacheSegment,
    CacheUpdate,
    Subscribe,
    TrafficClass,
)
from layerpool.protocol.routes import Route
from layerpool.transport.chunks import ChunkSender
from layerpool.transport.connection import Connection
from layerpool.transport.frames import ProtocolError
from layerpool.transport.link import MAX_CHUNK_BYTES, Link, Priority
from layerpool.transport.pacing import UpdatePacer
from layerpool.transport.tasks import align_delay_s, run_concurrently, wait_for_event
from layerpool.worker.cache.updates import (
    count_segment_entries,
    encode_lengths,
    merge_segments,
    split_segment,
)
from layerpool.worker.jobs import Job, get_written_segments
from layerpool.worker.node import WorkerNode

EPOCH_POLL_INTERVAL_S = 0.005
EPOCH_TIMEOUT_S = 2.0
# Much of an update's CPU time does not depend on its size.
UPDATE_INTERVAL_S = 0.3
HANDOVER_UPDATE_INTERVAL_S = 0.1  # to a decode owner, since first tokens wait for those updates
DRAIN_POLL_INTERVAL_S = 0.01
CATCH_UP_COPY_DELAY_S = 0.2
LATE_COPY_DELAY_S = 0.5  # half of the time between two `Subscribe`s, so that copies never starve
MIN_BACKLOG_BYTES, MAX_BACKLOG_BYTES = 16 * 2**10, 2 * 2**20
MAX_BACKLOG_DURATION_S = 0.05
MAX_LAG_S = 2.0  # older entries are not pushed; the follower pulls them when it can


async def wait_for_verdict(check: Callable[[], Verdict]) -> Verdict:
    """Repeat `check` while its frame is of an epoch that this worker does not know yet."""
    if (verdict := check()) is Verdict.WAIT:
        async with asyncio.timeout(EPOCH_TIMEOUT_S):
            while verdict is Verdict.WAIT:
                await asyncio.sleep(EPOCH_POLL_INTERVAL_S)
                verdict = check()
    return verdict


@dataclass(eq=False)
class Subscription:
    """The queue holds positions only; entries are copied from the cache when they are sent."""

    connection: Connection
    request: Subscribe
    queue: deque[tuple[float, CacheSegment | CacheLengths]] = field(default_factory=deque)
    is_owner: bool = False  # of a subscribed layer, in the newest plan
    is_decode_owner: bool = False  # the same on that route
    is_catching_up: bool = False  # `is_owner`, and a cutover is under way
    has_slow_port: bool = False  # the follower
    pacing_rate: float = math.inf  # of the last update
    has_items: asyncio.Event = field(default_factory=asyncio.Event)
    needs_flush: asyncio.Event = field(default_factory=asyncio.Event)

    @property
    def rank(self) -> int:
        """On a full link, the pushes of the highest rank are the first to be dropped."""
        return 0 if self.is_owner else 1 if self.request.is_urgent else 2

    def replace_request(self, request: Subscribe) -> None:
        """Drop the queued pushes of layers that the follower has suspended."""
        for index in range(
            len(self.queue) if self.request.live_layers - request.live_layers else 0
        ):
            written_s, item = self.queue[index]
            if isinstance(item, CacheSegment):
                layers = [layer for layer in item.layers if layer in request.live_layers]
                self.queue[index] = (written_s, replace(item, layers=layers))
        self.request = request

    def apply_pacing_rate(self) -> None:
        is_exempt = self.is_owner and not self.has_slow_port
        max_rate = math.inf if is_exempt else self.request.max_push_bytes_per_s
        rate = math.inf if is_exempt and self.is_catching_up else min(self.pacing_rate, max_rate)
        self.connection.set_pacing_rate(rate)

    def get_path_rate(self, link: Link) -> float:
        """Return the rate of the slower end, or 0 if neither is measured."""
        return min(filter(None, (link.bytes_per_s, self.request.link_bytes_per_s)), default=0.0)

    def get_max_backlog_bytes(self, link: Link) -> int:
        """Return the limit on one push, and on the connection's unsent bytes.

        Those can no longer be dropped.
        """
        size_bytes = int(self.get_path_rate(link) * MAX_BACKLOG_DURATION_S) or MAX_BACKLOG_BYTES
        return min(max(size_bytes, MIN_BACKLOG_BYTES), MAX_BACKLOG_BYTES)


class CachePublisher:
    """Pushes only what this worker's own jobs wrote, so two writers of a layer never echo."""

    def __init__(self, node: WorkerNode, link: Link) -> None:
        self.sent_bytes = 0
        self._node = node
        self._link = link
        self._connections: dict[Connection, None] = {}  # ordered, for repeatable simulations
        self._subscriptions: dict[str, Subscription] = {}

    def close_connections(self) -> None:
        for connection in self._connections:
            connection.close()
        self._subscriptions.clear()

    def handle_assignment(self) -> None:
        for subscription in self._subscriptions.values():
            self._update_catch_up(subscription)

    def publish_entries(self, job: Job) -> None:
        now_s, entry_bytes = get_time_s(), self._node.cache.entry_bytes
        for segment in get_written_segments(job) if self._subscriptions else ():
            layer_bytes = sum(segment.token_counts) * entry_bytes
            for subscription in self._subscriptions.values():
                step = max(1, subscription.get_max_backlog_bytes(self._link) // layer_bytes)
                layers = [key for key in segment.layers if key in subscription.request.live_layers]
                for offset in range(0, len(layers), step):
                    part = replace(segment, layers=layers[offset : offset + step])
                    subscription.queue += [
                        (now_s, chunk) for chunk in split_segment(part, entry_bytes)
                    ]
                    subscription.has_items.set()
                    if subscription.is_catching_up:
                        subscription.needs_flush.set()

    async def serve_follower(self, connection: Connection) -> None:
        """Serve a follower's connection, which carries either a subscription or pulls."""
        self._connections[connection] = None
        connection.select_reno()
        try:
            request, _ = await connection.receive()
            if isinstance(request, Subscribe):
                await self._serve_subscription(connection, request)
            elif isinstance(request, CachePull):
                await self._serve_pulls(connection, request)
            else:
                name = connection.peer.name
                raise ProtocolError(f"unexpected {type(request).__name__} from {name!r}")
        finally:
            del self._connections[connection]

    async def _validate_follower(self, connection: Connection, stamp: Stamp) -> None:
        verdict = await wait_for_verdict(
            lambda: Verdict.REJECT if connection.is_closed else self._node.validate_follower(stamp)
        )
        if verdict is not Verdict.ACCEPT:
            raise ProtocolError(f"cache request of epoch {stamp.epoch} is stale")

    async def _serve_subscription(self, connection: Connection, request: Subscribe) -> None:
        await self._validate_follower(connection, request.stamp)
        name = connection.peer.name
        if previous := self._subscriptions.get(name):
            previous.connection.close()
        subscription = self._subscriptions[name] = Subscription(connection, request)
        try:
            await run_concurrently(
                self._receive_requests(subscription), self._send_updates(subscription)
            )
        finally:
            if self._subscriptions.get(name) is subscription:
                del self._subscriptions[name]

    async def _receive_requests(self, subscription: Subscription) -> None:
        caches, request = self._node.caches, subscription.request
        while True:
            await self._validate_follower(subscription.connection, request.stamp)
            subscription.replace_request(request)
            if request.is_late and not subscription.has_slow_port:
                self._link.record_late_frame()
                self._link.egress.delay_copies(LATE_COPY_DELAY_S)
            self._update_catch_up(subscription)
            sequence_ids, lengths = encode_lengths(caches, request.layers)
            prompt_layers = frozenset(caches.prompts.layers).intersection(lengths)
            answer = CacheLengths(self._node.stamp, sequence_ids, lengths, prompt_layers)
            subscription.queue.append((math.inf, answer))
            subscription.has_items.set()
            subscription.needs_flush.set()
            request, _ = await subscription.connection.receive_expected(Subscribe)

    def _update_catch_up(self, subscription: Subscription) -> None:
        plans, request = self._node.plans, subscription.request
        subscription.is_owner, subscription.is_decode_owner = (
            not request.live_layers.isdisjoint(
                get_owned_layers(plans[-1:], request.stamp.node, request.stamp.incarnation, route)
            )
            for route in (None, Route.DECODE)
        )
        assignment = self._node.assignment
        subscription.has_slow_port = bool(
            assignment and request.stamp.node in assignment.slow_port_nodes
        )
        was_catching_up = subscription.is_catching_up
        subscription.is_catching_up = subscription.is_owner and len(plans) > 1
        if subscription.is_catching_up and not was_catching_up:
            self._link.egress.delay_copies(CATCH_UP_COPY_DELAY_S)
        subscription.apply_pacing_rate()  # the kernel may still hold a part of the last update
        if subscription.is_catching_up:
            subscription.needs_flush.set()

    async def _send_updates(self, subscription: Subscription) -> None:
        connection, queue, pacer = subscription.connection, subscription.queue, UpdatePacer()
        while True:
            await subscription.has_items.wait()
            while queue and not connection.is_closed:
                written_s, item = queue[0]
                if isinstance(item, CacheLengths):
                    connection.send(item)
                    queue.popleft()
                elif get_time_s() - written_s > MAX_LAG_S:
                    queue.popleft()
                elif connection.unsent_bytes > subscription.get_max_backlog_bytes(self._link):
                    await asyncio.sleep(DRAIN_POLL_INTERVAL_S)
                else:
                    await self._send_next_update(subscription, pacer)
            subscription.has_items.clear()
            subscription.needs_flush.clear()
            is_handover = subscription.is_decode_owner
            delay_s = HANDOVER_UPDATE_INTERVAL_S if is_handover else UPDATE_INTERVAL_S
            await wait_for_event(subscription.needs_flush, align_delay_s(delay_s))

    async def _send_next_update(self, subscription: Subscription, pacer: UpdatePacer) -> None:
        segments: list[CacheSegment] = []
        size_bytes, max_bytes = 0, subscription.get_max_backlog_bytes(self._link)
        for _, item in subscription.queue:
            if isinstance(item, CacheLengths):
                break
            item_bytes = count_segment_entries(item) * self._node.cache.entry_bytes
            if segments and size_bytes + item_bytes > max_bytes:
                break
            segments.append(item)
            size_bytes += item_bytes
        traffic_class = TrafficClass.TAIL if subscription.is_catching_up else TrafficClass.LIVE
        egress, connection = self._link.egress, subscription.connection
        priority = Priority(traffic_class, subscription.rank)
        if await egress.wait_for_grant(priority, size_bytes):
            for _ in segments:
                subscription.queue.popleft()
            link_rate = subscription.get_path_rate(self._link)
            subscription.pacing_rate = pacer.record_update(get_time_s(), size_bytes, link_rate)
            subscription.apply_pacing_rate()
            connection.limit_kernel_backlog(max_bytes)
            self._send_entries(connection, merge_segments(segments))

    async def _serve_pulls(self, connection: Connection, pull: CachePull) -> None:
        entry_bytes, sender = self._node.cache.entry_bytes, ChunkSender(connection, self._link)
        while True:
            await self._validate_follower(connection, pull.stamp)
            size_bytes = count_segment_entries(pull.segment) * entry_bytes
            if not pull.segment.is_well_formed or size_bytes > max(MAX_CHUNK_BYTES, entry_bytes):
                raise ProtocolError(f"invalid cache pull of {size_bytes} bytes")
            if await sender.wait_for_grant(pull, size_bytes):
                self._send_entries(connection, [pull.segment], sender)
            else:
                connection.send(CacheUpdate(self._node.stamp, [], is_busy=True))
            pull, _ = await connection.receive_expected(CachePull)

    def _send_entries(
        self,
        connection: Connection,
        segments: list[CacheSegment],
        sender: ChunkSender | None = None,
    ) -> None:
        if not connection.is_closed:  # a revocation closes it, and voids the positions
            segments, arrays = self._node.read_checked_entries(segments)
            payloads = [array.data.cast("B") for array in arrays]
            self.sent_bytes += sum(map(len, payloads))
            feedback = sender.create_feedback() if sender else None
            connection.send(CacheUpdate(self._node.stamp, segments, False, feedback), payloads)
