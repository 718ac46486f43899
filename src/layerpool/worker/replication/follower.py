"""Receives the cache of the layers that a worker follows, and pulls what it lacks.

Each writer pushes what it writes after a layer has become live in a `Subscribe`. The lengths in the
answers show the rest: older entries, and those that a broken or congested connection lost.
A layer in the prompt cache never becomes live, and pulls only what the prompt route needs.
A standby that the leader names as a source writes nothing, and so only answers pulls.
"""

from __future__ import annotations

import asyncio
import contextlib
import logging
import math
from collections import defaultdict, deque
from collections.abc import AsyncIterator, Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial

import numpy as np

from layerpool.environment import get_time_s
from layerpool.protocol.epochs import Verdict, get_owned_layers
from layerpool.protocol.messages import (
    CacheLengths,
    CachePull,
    CacheUpdate,
    Subscribe,
    TrafficClass,
)
from layerpool.protocol.plans import Plan, get_owners
from layerpool.protocol.routes import Route, get_route_stage, get_route_stages
from layerpool.protocol.status import Transfer
from layerpool.settings import Address
from layerpool.transport.chunks import BUSY_RETRY_DELAY_S, MAX_IN_FLIGHT, ChunkClient
from layerpool.transport.connection import CONNECTION_ERRORS, Connection, PeerRefusedError
from layerpool.transport.endpoint import Endpoint
from layerpool.transport.frames import Buffer, ProtocolError
from layerpool.transport.link import Priority
from layerpool.transport.tasks import TaskSet, align_delay_s, run_concurrently, wait_for_event
from layerpool.worker.cache.updates import decode_lengths
from layerpool.worker.node import WorkerNode
from layerpool.worker.replication.backlog import Backlog, PullTracker
from layerpool.worker.replication.publisher import (
    CATCH_UP_COPY_DELAY_S,
    LATE_COPY_DELAY_S,
    wait_for_verdict,
)
from layerpool.worker.replication.push_limit import PushLimiter

POLL_INTERVAL_S = 1.0
"""Also the time for which entries that one writer has received from another count as in transit."""
QUIET_POLL_COUNT = 3
"""A quiet source is polled once in this many intervals; see `_is_quiet`."""
BLOCKED_POLL_INTERVAL_S = 0.05  # while a chunk lacks entries that no source has reported yet
RETRY_DELAY_S = 0.1
LATE_ANSWER_S = 0.6
SUSPENSION_DURATION_S = 8.0
IDLE_CHECK_INTERVAL_S = 5.0
MIN_SUBSCRIBED_RATIO = 0.9  # of a source's entries, on a link that pushes nearly fill
SHEDDING_PUSH_SHARE = 0.25  # of a slow port, while layers move away from it

logger = logging.getLogger(__name__)


@dataclass(eq=False)
class Source:
    """A writer that this worker follows, or a standby that sends it a copy."""

    name: str
    layers: list[int] = field(default_factory=list)  # in transfer order
    backlogs: dict[int, Backlog] = field(default_factory=dict)
    backlog_serial: int = 0  # the assignment after which `backlogs` were requested
    synchronized_serial: int = 0  # the assignment as of which the catch-up was complete
    last_lengths: CacheLengths | None = None
    # Layers of which pushes may have been missed, so that the next lengths apply without delay.
    interrupted_layers: set[int] = field(default_factory=set)
    # For each unanswered `Subscribe`: its time, the assignment's serial, and `interrupted_layers`.
    requests: deque[tuple[float, int, set[int]]] = field(default_factory=deque)
    is_late: bool = False  # the last answer was, so copies must yield to the pushes
    needs_request: asyncio.Event = field(default_factory=asyncio.Event)
    has_backlog: asyncio.Event = field(default_factory=asyncio.Event)


def find_former_owners(plans: Sequence[Plan], node: str) -> dict[tuple[str, int], Route]:
    """Return each owner and layer whose entries `node` needs, and the route that it needs them on.

    A decode owner needs those of all that have left the layer on either route, and a prompt owner
    those of its predecessors. Any of `plans` may become the oldest live one, so each counts.
    """
    former_owners: dict[tuple[str, int], Route] = {}
    earlier_names: dict[tuple[Route, int], set[str]] = defaultdict(set)  # by route and layer
    for plan in plans:
        decode_owners = get_owners(plan.stages)
        for route in Route:
            owners = get_owners(get_route_stages(plan, route))
            for layer, decode_owner in decode_owners.items():
                names, owner = earlier_names[route, layer], owners.get(layer)
                if node == decode_owner:
                    former_owners |= {(name, layer): Route.DECODE for name in names - {owner}}
                elif node == owner:
                    for name in names:
                        former_owners.setdefault((name, layer), Route.PROMPT)
                names.update(filter(None, [owner]))
    return former_owners


def is_owner(plans: Iterable[Plan], route: Route, layer: int, name: str) -> bool:
    stages = (get_route_stage(plan, route, layer) for plan in plans)
    return any(stage and stage.node == name for stage in stages)


def _demote_gap(priority: Priority) -> Priority:
    """Return the priority of an urgent copy that precedes all others."""
    if priority.traffic_class >= TrafficClass.URGENT:
        return priority
    return Priority(TrafficClass.URGENT, priority.traffic_class - TrafficClass.URGENT)


class CacheFollower:
    """Follows every other owner of each cached layer, in all routes of all live plans."""

    def __init__(self, node: WorkerNode, endpoint: Endpoint, tasks: TaskSet) -> None:
        self._node = node
        self._endpoint = endpoint
        self._tasks = tasks
        self._pulls = PullTracker(node.is_sequence_live)
        self._sources: dict[str, Source] = {}
        self._source_tasks: dict[str, asyncio.Task[None]] = {}
        self._writers: dict[int, list[str]] = {}  # by layer, without this worker
        # Pushes of a layer would waste the link while its copy waits for its turn.
        self._live_layers: set[int] = set()
        self._owned_layers: frozenset[int] = frozenset()
        self._prompt_layers: set[int] = set()  # in the prompt cache
        self._former_owners: dict[tuple[str, int], Route] = {}
        self._suspended_until_s: dict[int, float] = {}  # by layer
        self._shed_layers: frozenset[int] = frozenset()  # see `_select_shed_layers`
        self._push_limiter = PushLimiter()
        self._blocked_poll_task: asyncio.Task[None] | None = None

    def get_catch_up_serial(self, assignment_serial: int) -> int:
        """Return the assignment as of which this worker has all that former owners wrote."""
        if self._node.caches.movable_layers:
            return 0
        serials = []
        for source in self._sources.values():
            if layers := self._get_catch_up_layers(source):
                backlogs = [
                    backlog if layers[key] is Route.DECODE else self._select_prompts(backlog)
                    for key, backlog in source.backlogs.items()
                    if key in layers
                ]
                if all(map(self._pulls.is_complete, backlogs)):
                    source.synchronized_serial = source.backlog_serial
                serials.append(source.synchronized_serial)
        return min(serials, default=assignment_serial)

    def get_transfers(self) -> list[Transfer]:
        cache = self._node.cache
        transfers = {}
        for source in self._sources.values():
            for layer, backlog in source.backlogs.items():
                is_copy = backlog.cache is cache and not backlog.is_gap
                if is_copy and not self._pulls.is_complete(backlog):
                    total = backlog.source_entry_count * cache.entry_bytes
                    present = min(cache.count_entries(layer) * cache.entry_bytes, total)
                    transfers[layer] = Transfer(layer, "cache", source.name, present, total)
        return list(transfers.values())

    def record_activations(self, size_bytes: int) -> None:
        self._push_limiter.record_activations(size_bytes)

    def pull_prompt_entries(self) -> None:
        for source in self._get_prompt_sources():
            source.has_backlog.set()
        is_polling = self._blocked_poll_task and not self._blocked_poll_task.done()
        if not is_polling and self._node.is_prompt_route_blocked:
            self._blocked_poll_task = self._tasks.start_task(self._poll_while_blocked())

    def update_sources(self, is_new_revocation: bool = False) -> None:
        node, previous_writers = self._node, self._writers
        self._writers, self._former_owners = {}, find_former_owners(node.plans, node.name)
        owners_by_route = [
            get_owners(get_route_stages(plan, route)) for plan in node.plans for route in Route
        ]
        source_layers: dict[str, list[int]] = {}
        standby_sources = node.assignment.standby_sources if node.assignment else {}
        for layer in filter(node.caches.layers.__contains__, node.holdings):
            owners = {route_owners[layer] for route_owners in owners_by_route if route_owners}
            self._writers[layer] = sorted(owners - {node.name})
            names = {*self._writers[layer], standby_sources.get(layer, node.name)} - {node.name}
            for name in sorted(names):
                source_layers.setdefault(name, []).append(layer)
        for name in list(self._sources):
            if is_new_revocation or name not in source_layers:
                source = self._sources.pop(name)
                source.layers, source.backlogs = [], {}  # its tasks may take one more step
                self._source_tasks.pop(name).cancel()
        changed = {
            layer for layer, names in self._writers.items() if names != previous_writers.get(layer)
        }
        moved_layers = self._prompt_layers ^ node.caches.prompts.layers.keys()
        self._prompt_layers = set(node.caches.prompts.layers)
        shed_layers = self._select_shed_layers()
        changed |= moved_layers | (shed_layers ^ self._shed_layers)
        self._shed_layers, owned_layers = shed_layers, node.owned_layers - shed_layers
        changed |= owned_layers - self._live_layers - self._prompt_layers
        deferred_layers = frozenset(
            key for key, holding in node.holdings.items() if holding.is_deferred
        )
        changed |= deferred_layers & self._live_layers - node.owned_layers
        self._live_layers -= deferred_layers | shed_layers
        self._live_layers = (self._live_layers | owned_layers) & node.cache.layers.keys()
        for name, layers in source_layers.items():
            if name not in self._sources:
                self._sources[name] = Source(name)
                task = self._tasks.start_task(self._follow_source(self._sources[name]))
                self._source_tasks[name] = task
            source = self._sources[name]
            source.interrupted_layers |= changed.intersection(layers)
            needs_request = set(layers) != set(source.layers) or source.interrupted_layers
            source.layers = layers
            source.has_backlog.set()  # a copy may be deferred no longer
            kept_layers = set(layers) - moved_layers
            source.backlogs = {
                layer: backlog for layer, backlog in source.backlogs.items() if layer in kept_layers
            }
            if len(kept_layers) < len(layers):
                source.backlog_serial = source.synchronized_serial
            if needs_request or self._get_catch_up_layers(source):
                source.needs_request.set()
        if node.owned_layers - self._owned_layers:
            self._endpoint.link.ingress.delay_copies(CATCH_UP_COPY_DELAY_S)
        self._owned_layers = node.owned_layers
        if self._has_slow_port(node.name):
            self.request_lengths()  # each `Subscribe` has the link's rate

    def request_lengths(self) -> None:
        """Find the entries that were dropped while a layer accepted no copies, and pull them."""
        for source in self._sources.values():
            source.needs_request.set()

    def _get_catch_up_layers(self, source: Source) -> dict[int, Route]:
        """Return the layers whose entries `source` may free once the cutover has settled.

        Each has the route on which this worker needs them.
        """
        routes = ((layer, self._former_owners.get((source.name, layer))) for layer in source.layers)
        return {layer: route for layer, route in routes if route is not None}

    def _get_prompt_sources(self) -> list[Source]:
        """Return the other writers of the layers that this worker owns only on the prompt route."""
        layers = self._node.owned_layers - self._node.decode_layers
        return [source for source in self._sources.values() if not layers.isdisjoint(source.layers)]

    def _select_prompts(self, backlog: Backlog) -> Backlog:
        """Return the part of `backlog` that this worker needs to compute the prompt route."""
        node = self._node
        is_needed = backlog.layer in node.owned_layers and (
            is_owner(node.plans[1:] or node.plans, Route.PROMPT, backlog.layer, node.name)
            or node.is_prompt_route_blocked
        )
        return backlog.select_sequences(node.caches.demand.lengths if is_needed else {})

    async def _poll_while_blocked(self) -> None:
        while self._node.is_prompt_route_blocked:
            for source in self._get_prompt_sources():
                backlogs = map(self._select_prompts, source.backlogs.values())
                if not source.requests and all(map(self._pulls.is_complete, backlogs)):
                    source.needs_request.set()
            await asyncio.sleep(BLOCKED_POLL_INTERVAL_S)

    def _is_needed(self, layer: int) -> bool:
        """Return whether tokens or the plan wait for the layer's entries."""
        return layer in self._node.owned_layers or self._node.holdings[layer].is_urgent

    def _is_third_copy(self, layer: int) -> bool:
        """Return whether two healthy owners have a replica, and nothing waits for this copy."""
        node = self._node
        writers = [
            name
            for name in self._writers[layer]
            if not (lengths := self._sources[name].last_lengths)
            or layer not in lengths.prompt_cache_layers
        ]
        degraded_nodes = node.assignment.degraded_nodes if node.assignment else frozenset()
        return not self._is_needed(layer) and len(set(writers) - degraded_nodes) > 1

    def _select_shed_layers(self) -> frozenset[int]:
        """Return the layers that a node behind a slow port has handed over, and need not follow.

        It owns them until the cutover has settled, which their pushes would delay for minutes.
        """
        node = self._node
        if not self._has_slow_port(node.name):
            return frozenset()
        needed_layers = node.list_blocked_layers().union(
            get_owned_layers(node.plans[-1:], node.name, self._endpoint.incarnation),
            (layer for name, layer in self._former_owners if name != node.name),
        )
        return node.owned_layers.intersection(node.cache.layers) - needed_layers

    def _has_slow_port(self, name: str) -> bool:
        assignment = self._node.assignment
        return assignment is not None and name in assignment.slow_port_nodes

    def _is_suspended(self, layer: int) -> bool:
        if layer in self._shed_layers:
            return True
        if layer in self._push_limiter.suspended_at_s and layer not in self._node.owned_layers:
            return True
        until_s = self._suspended_until_s.get(layer, -math.inf)
        return get_time_s() < until_s and not self._is_needed(layer)

    def _suspend_layers(self, source: Source) -> None:
        """Relieve an overloaded link, on which the owners' pushes and activations wait too.

        Third copies go first. Late pushes would keep no other standby current either.
        """
        layers = [
            layer
            for layer in source.layers
            if layer in self._live_layers and not self._is_needed(layer)
        ]
        layers = list(filter(self._is_third_copy, layers)) or layers
        for layer in layers[len(layers) // 2 :]:
            self._live_layers.remove(layer)
            self._suspended_until_s[layer] = get_time_s() + SUSPENSION_DURATION_S
            source.needs_request.set()

    def _limit_pushes(self) -> None:
        """Suspend or resume the pushes for standbys, to keep them within the link's rate.

        Third copies are suspended first, and then the standbys without weights in memory.
        """
        node, limiter = self._node, self._push_limiter
        standbys = sorted(
            (node.holdings[layer] for layer in self._writers if layer not in node.owned_layers),
            key=lambda holding: (
                not holding.is_urgent,
                self._is_third_copy(holding.layer),
                not holding.has_weights,
            ),
        )
        previous_layers, rate = set(limiter.suspended_at_s), self._endpoint.link.bytes_per_s
        previous_max_rate = limiter.max_bytes_per_s
        limiter.update_suspensions(get_time_s(), rate, standbys, self._live_layers)
        if limiter.max_bytes_per_s != previous_max_rate:
            self.request_lengths()  # each `Subscribe` has the source's share of that rate
        self._live_layers.difference_update(limiter.suspended_at_s)
        for layer in sorted(previous_layers.symmetric_difference(limiter.suspended_at_s)):
            for name in self._writers.get(layer, ()):
                self._sources[name].needs_request.set()

    def _must_copy_first(self, backlog: Backlog) -> bool:
        """Return whether a cold layer gets no pushes yet, since they would fill the link.

        Pushes precede all copies, so those of several cold layers would let none complete.
        """
        cache, layer = backlog.cache, backlog.layer
        if self._push_limiter.max_bytes_per_s == math.inf or layer not in cache.layers:
            return False
        return cache.count_entries(layer) < MIN_SUBSCRIBED_RATIO * backlog.source_entry_count

    def _subscribe_layer(self, layer: int) -> None:
        is_pending = layer not in self._live_layers and layer not in self._prompt_layers
        is_pending &= layer in self._node.holdings and not self._node.holdings[layer].is_deferred
        if is_pending and not self._is_suspended(layer):
            self._live_layers.add(layer)
            for source in map(self._sources.__getitem__, self._writers[layer]):
                source.interrupted_layers.add(layer)
                source.needs_request.set()

    @contextlib.asynccontextmanager
    async def _connect_source(self, source: Source, address: Address) -> AsyncIterator[Connection]:
        """What another worker at that address lacks must not count as the end of a catch-up."""
        async with self._endpoint.connect(address, "cache", "worker") as connection:
            if connection.peer.name != source.name:
                raise PeerRefusedError(f"{connection.peer.name!r} answers at {address}")
            yield connection

    async def _follow_source(self, source: Source) -> None:
        while assignment := self._node.assignment:
            try:
                if (address := assignment.addresses.get(source.name)) is None:
                    raise ConnectionError("the leader has no address for it")
                async with self._connect_source(source, address) as connection:
                    await run_concurrently(
                        self._send_requests(source, connection),
                        self._receive_updates(source, connection),
                        self._pull_backlogs(source, address),
                    )
            except CONNECTION_ERRORS as error:
                logger.debug("cache connection to %r ended: %r", source.name, error)
            source.backlogs, source.backlog_serial = {}, source.synchronized_serial
            source.last_lengths = None
            source.requests.clear()
            await asyncio.sleep(RETRY_DELAY_S)

    async def _send_requests(self, source: Source, connection: Connection) -> None:
        while assignment := self._node.assignment:
            source.needs_request.clear()
            live_layers = frozenset(self._live_layers.intersection(source.layers))
            share = max(len(live_layers), 1) / max(len(self._live_layers), 1)
            max_rate, link_rate = (
                self._push_limiter.max_bytes_per_s,
                self._endpoint.link.bytes_per_s,
            )
            if assignment.is_shedding and link_rate:
                max_rate = min(max_rate, SHEDDING_PUSH_SHARE * link_rate)
            is_urgent = any(map(self._is_needed, live_layers))
            connection.send(
                Subscribe(
                    self._node.stamp,
                    source.layers,
                    live_layers,
                    source.is_late,
                    share * max_rate,
                    is_urgent,
                    link_rate,
                )
            )
            layers = source.interrupted_layers.union(self._get_catch_up_layers(source))
            source.requests.append((get_time_s(), assignment.serial, layers))
            source.interrupted_layers = set()
            for _ in range(QUIET_POLL_COUNT):
                delay_s = align_delay_s(POLL_INTERVAL_S)
                is_requested = await wait_for_event(source.needs_request, delay_s)
                if is_requested or not self._is_quiet(source):
                    break

    def _is_quiet(self, source: Source) -> bool:
        """Return whether the last answer came in time and showed no gap.

        The result is False if a token could wait for a gap.

        A prompt owner polls whenever a chunk lacks entries.
        """
        if source.requests or source.is_late:
            return False
        return all(
            layer not in self._node.decode_layers
            and (layer in self._node.owned_layers or not self._is_needed(layer))
            and (backlog := source.backlogs.get(layer)) is not None
            and not backlog.had_missing_entries
            for layer in source.layers
            if layer not in self._prompt_layers
        )

    async def _receive_updates(self, source: Source, connection: Connection) -> None:
        while True:
            message, payload = await connection.receive()
            if isinstance(message, CacheUpdate):
                self._endpoint.link.ingress.record_bytes(TrafficClass.LIVE, len(payload))
                self._push_limiter.record_push(source.name, len(payload))
                if not await self._apply_update(message, payload):
                    source.interrupted_layers.update(source.layers)
                    source.needs_request.set()
            elif isinstance(message, CacheLengths) and source.requests:
                self._update_backlogs(source, message)
            else:
                raise ProtocolError(f"unexpected {type(message).__name__} from {source.name!r}")
            if self._push_limiter.is_due(get_time_s()):
                self._limit_pushes()
            if self._select_shed_layers() != self._shed_layers:
                self.update_sources()

    async def _apply_update(self, update: CacheUpdate, payload: Buffer) -> bool:
        verdict = await wait_for_verdict(partial(self._node.handle_cache_update, update, payload))
        return verdict is Verdict.ACCEPT

    def _update_backlogs(self, source: Source, newest: CacheLengths) -> None:
        """Update the backlogs of `source` from its answer with the `newest` lengths.

        The newest lengths may include another writer's pushes that are still in transit.
        """
        request_s, serial, interrupted_layers = source.requests.popleft()
        was_late, source.is_late = source.is_late, get_time_s() - request_s > LATE_ANSWER_S
        if source.is_late:
            self._endpoint.link.record_late_frame()
            self._endpoint.link.ingress.delay_copies(LATE_COPY_DELAY_S)
            if was_late:  # one late answer may be a brief freeze
                self._suspend_layers(source)
        previous, source.last_lengths = source.last_lengths, newest
        # A source's prompt cache can fill the gaps of a live replica, but is no copy to start from.
        ignored_layers = newest.prompt_cache_layers - self._live_layers - self._prompt_layers
        layers = (newest.lengths.keys() & source.layers) - ignored_layers
        delayed_layers = set()
        if previous:
            delayed_layers = {
                layer
                for layer in (layers - interrupted_layers) & previous.lengths.keys()
                if len(self._writers[layer]) > 1 and layer not in self._prompt_layers
            }
        backlogs: dict[int, Backlog] = {}
        for message, keys in ((newest, layers - delayed_layers), (previous, delayed_layers)):
            if message:
                backlogs.update(self._create_backlogs(message, keys))
        # What a standby's cache lacks is no evidence that this one is complete.
        backlogs = {
            layer: backlog
            for layer, backlog in backlogs.items()
            if not backlog.is_gap or source.name in self._writers[layer]
        }
        source.backlogs, source.backlog_serial = backlogs, serial
        for layer, backlog in backlogs.items():
            if backlog.is_gap:
                self._subscribe_layer(layer)
            if backlog.lengths:
                source.has_backlog.set()

    def _create_backlogs(self, message: CacheLengths, layers: set[int]) -> dict[int, Backlog]:
        backlogs = {}
        for cache in self._node.caches:
            if cached_layers := sorted(layers & cache.layers.keys()):
                sequence_ids = np.array(message.sequence_ids, np.int64)
                indexes = cache.find_indexes(message.sequence_ids)
                for layer in cached_layers:
                    lengths = decode_lengths(message.lengths[layer], len(indexes))
                    backlog = Backlog(cache, layer, sequence_ids, indexes, lengths)
                    backlog.is_gap |= layer in message.prompt_cache_layers
                    backlogs[layer] = backlog
        return backlogs

    def _select_backlog(self, source: Source) -> tuple[Priority, Backlog] | None:
        """Prefer a source that is not throttled or slow, a standby, and one without decode steps.

        On a slow path, a gap fills the link like a copy, so it is one unless a microbatch waits.
        """
        node = self._node
        is_decoding = any(stage.node == source.name for stage in node.plans[-1].stages)
        candidates = []
        for rank, (layer, holding) in enumerate(node.holdings.items()):
            backlog = source.backlogs.get(layer)
            if not backlog or not backlog.lengths or self._is_suspended(layer):
                continue
            is_tail = layer in node.decode_layers
            if layer in node.owned_layers and not is_tail:
                # A new owner on the prompt route needs only the prompts in progress at once.
                priority = Priority(TrafficClass.LIVE, rank)
                candidates.append((priority, self._select_prompts(backlog)))
            if backlog.cache is not node.cache or not node.accepts_copies(layer):
                continue
            if holding.is_deferred and not is_tail:
                continue
            if not is_tail and self._has_better_source(source, layer):
                continue
            if is_tail:
                traffic_class = TrafficClass.TAIL
            elif backlog.is_gap:
                traffic_class = TrafficClass.LIVE
            else:
                traffic_class = TrafficClass.URGENT if holding.is_urgent else TrafficClass.REPAIR
            offset = (2 * (source.name in self._writers.get(layer, ())) + is_decoding) / 8
            candidates.append((Priority(traffic_class, rank + offset), backlog))
        if self._has_slow_port(node.name) or self._has_slow_port(source.name):
            blocked_layers = node.list_blocked_layers()
            candidates = [
                (priority if backlog.layer in blocked_layers else _demote_gap(priority), backlog)
                for priority, backlog in candidates
            ]
        candidates.sort(key=lambda candidate: candidate[0])
        return next(
            (
                candidate
                for candidate in candidates
                if self._pulls.has_unrequested_entries(candidate[1])
            ),
            None,
        )

    def _has_better_source(self, source: Source, layer: int) -> bool:
        """Avoid a slow source, and an owner whose link the leader has given to other copies."""
        if not (assignment := self._node.assignment):
            return False
        slow_nodes = assignment.degraded_nodes | assignment.slow_port_nodes
        names = {
            other.name
            for other in self._sources.values()
            if other is not source and other.name not in slow_nodes
            if layer in other.backlogs and other.backlogs[layer].lengths
        }
        if source.name in slow_nodes:
            return bool(names)
        is_gap = source.backlogs[layer].is_gap
        return assignment.standby_sources.get(layer) in names and not is_gap

    async def _wait_for_backlog(self, source: Source) -> tuple[Priority, Backlog]:
        while not (selection := self._select_backlog(source)):
            source.has_backlog.clear()
            await source.has_backlog.wait()
        return selection

    async def _pull_backlogs(self, source: Source, address: Address) -> None:
        """Pull from `source` whenever it has a backlog.

        Pulls have their own connection, so that they and the pushes are paced separately.
        """
        while True:
            await self._wait_for_backlog(source)
            async with self._connect_source(source, address) as connection:
                client = ChunkClient(connection, self._endpoint.link)
                await run_concurrently(
                    self._wait_until_idle(source),
                    *(self._pull_chunks(source, client) for _ in range(MAX_IN_FLIGHT)),
                    return_when=asyncio.FIRST_COMPLETED,
                )

    async def _wait_until_idle(self, source: Source) -> None:
        """Return once no backlog of `source` needs a pull.

        An idle connection would keep its rate, and its rank at the source, for a later copy.
        """
        await asyncio.sleep(IDLE_CHECK_INTERVAL_S)
        while not all(
            self._pulls.is_complete(
                self._select_prompts(backlog) if key in self._prompt_layers else backlog
            )
            for key, backlog in source.backlogs.items()
        ):
            await asyncio.sleep(IDLE_CHECK_INTERVAL_S)

    async def _pull_chunks(self, source: Source, client: ChunkClient) -> None:
        entry_bytes = self._node.cache.entry_bytes
        while True:
            priority, backlog = await self._wait_for_backlog(source)
            assignment = self._node.assignment
            is_throttled = bool(assignment and source.name in assignment.degraded_nodes)
            grant = await client.wait_for_grant(priority, is_throttled)
            if not grant or backlog.layer not in source.layers:
                continue
            if not self._must_copy_first(backlog):
                self._subscribe_layer(backlog.layer)
            segment = self._pulls.start_pull(backlog, max(1, grant.size_bytes // entry_bytes))
            pull = CachePull(self._node.stamp, segment, priority.traffic_class, grant.bytes_per_s)
            try:
                is_busy = segment.sequence_ids and not await self._pull_segment(
                    client, pull, backlog
                )
            finally:
                self._pulls.finish_pull(segment)
            if is_busy:
                await asyncio.sleep(BUSY_RETRY_DELAY_S)

    async def _pull_segment(self, client: ChunkClient, pull: CachePull, backlog: Backlog) -> bool:
        """Return False if the source is busy or no longer owns the layer."""
        segment = pull.segment
        update, payload = await client.request_chunk(pull, CacheUpdate)
        if update.is_busy or not await self._apply_update(update, payload):
            return False
        sent_ids = {key for part in update.segments for key in part.sequence_ids}
        for sequence_id, start in zip(segment.sequence_ids, segment.start_positions, strict=True):
            if sequence_id not in sent_ids:  # the source has released or truncated it
                backlog.truncate_sequence(sequence_id, start)
        return True
