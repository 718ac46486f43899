"""Orders the copies of cache, so that each node sends one and receives one at a time. No I/O.

Copies that share a link all end late. Until then none of them is of use, each takes the pushes of
its layer, and a new target discards the bytes of all of them.
"""

from __future__ import annotations

from collections import Counter, defaultdict
from collections.abc import Collection
from dataclasses import dataclass
from itertools import chain

from layerpool.leader.epochs import EpochManager
from layerpool.leader.members import Member
from layerpool.leader.moves import Content, Move, MoveState, Purpose
from layerpool.leader.views import ViewTable
from layerpool.planner.interface import Routes
from layerpool.protocol.plans import get_owners

MIN_QUEUED_DURATION_S = 1.0  # of the destination's link; a shorter copy does not wait
RATE_WINDOW_S = 3.0
PROGRESS_STEP_COUNT = 10  # copies within one step of each other count as equally advanced
MIN_LINK_SHARE = 0.1  # a copy that uses less of a link lets another one use that link too


@dataclass
class _Progress:
    """Of a running copy."""

    start_s: float  # of the present window
    missing_bytes: int  # at `start_s`
    bytes_per_s: float = float("inf")  # in the previous window

    def update_rate(self, now_s: float, missing_bytes: int) -> None:
        if now_s - self.start_s >= RATE_WINDOW_S:
            self.bytes_per_s = (self.missing_bytes - missing_bytes) / (now_s - self.start_s)
            self.start_s, self.missing_bytes = now_s, missing_bytes


class CopyQueue:
    def __init__(self, entry_bytes: int, epochs: EpochManager, views: ViewTable) -> None:
        self.deferred_layers: dict[Member, set[int]] = {}
        self.standby_sources: dict[Member, dict[int, str]] = {}  # as in `Assignment`
        self.shedding_members: set[Member] = set()  # see `Assignment.is_shedding`
        self.urgent_downloads: dict[Member, int] = {}  # the layer, by standby
        self._urgent_senders: set[str] = set()  # of the running copies that are urgent
        self._urgent_receivers: set[str] = set()
        self._entry_bytes = entry_bytes
        self._epochs = epochs
        self._views = views
        self._running: dict[Move, _Progress] = {}

    def update_queue(
        self,
        now_s: float,
        members: Collection[Member],
        target: Routes,
        moves: list[Move],
        is_recovering: bool,
    ) -> None:
        """Select the copies that run. Each destination's `moves` are in its order of transfers."""
        nodes, previous = self._views.all_nodes, self._running
        self.deferred_layers, self._running = defaultdict(set), {}
        previous_sources, self.standby_sources = self.standby_sources, defaultdict(dict)
        self._urgent_senders, self._urgent_receivers = set(), set()
        self.shedding_members = set()
        if not is_recovering:
            self._shed_standbys(members, target)
        moves = [
            move
            for move in moves
            if move.layer not in self.deferred_layers.get(move.destination, ())
            and self._is_queued(move, move in previous)
        ]
        if not moves:
            return
        warm_layers = {name: self._views.get_node_warm_layers(name) for name in nodes}
        owners = list(map(get_owners, (self._epochs.prompt_stages, self._epochs.stages)))

        def list_sources(move: Move) -> tuple[list[str], list[str]]:
            """Return the standbys, the present source first, and the owners."""
            holders = [name for name, layers in warm_layers.items() if move.layer in layers]
            writers = [
                route_owners[move.layer]
                for route_owners in owners
                if route_owners.get(move.layer) in holders
            ]
            present = previous_sources.get(move.destination, {}).get(move.layer)
            standbys = self._sort_standbys(move, holders, writers)
            return sorted(standbys, key=lambda name: name != present), writers

        senders: set[str] = set()
        receivers: set[str] = set()
        for move in self._sort_moves(moves, warm_layers, previous, is_recovering):
            name, layer = move.destination.name, move.layer
            standbys, writers = list_sources(move)
            sources = standbys + writers
            source = next((source for source in sources if source not in senders), None)
            if is_recovering and _is_required(move):  # all streams wait for the last of these
                source = source or next(iter(sources), None)
            elif name in receivers or (sources and source is None):
                self.deferred_layers[move.destination].add(layer)
                continue
            if source in standbys:
                self.standby_sources[move.destination][layer] = source
            missing_bytes = self._count_missing_bytes(move)
            progress = self._running[move] = previous.get(move) or _Progress(now_s, missing_bytes)
            progress.update_rate(now_s, missing_bytes)
            for end, busy_names in ((source, senders), (name, receivers)):
                if end and progress.bytes_per_s > MIN_LINK_SHARE * nodes[end].link_bytes_per_s:
                    busy_names.add(end)
            if _is_urgent(move):
                self._urgent_senders.update(filter(None, [source]))
                self._urgent_receivers.add(name)

    def _shed_standbys(self, members: Collection[Member], target: Routes) -> None:
        """Defer the standby copies of each member whose layers leave its slow port.

        Until its layers have left a slow port, an owner keeps no standby current.

        Pushes slow down with the tokens, so no limit on their rate would ever free that port.
        """
        slow_names = self._views.list_slow_port_nodes() if target.decode else ()
        for member in (member for member in members if member.name in slow_names):
            owned_layers = self._epochs.get_pinned_layers(member)
            target_layers = target.get_layers().get(member.name, frozenset())
            if not target_layers.issuperset(owned_layers):
                self.shedding_members.add(member)
                layers = {holding.layer for holding in member.holdings or () if holding.has_cache}
                self.deferred_layers[member] = layers.difference(owned_layers, target_layers)

    def select_urgent_downloads(self, members: Collection[Member]) -> None:
        """Complete the standbys that have a layer's only other cache, but lack its weights.

        A failover would pause all streams for that download. It follows the urgent copies of
        cache, whose loss costs more, and precedes all others. The most advanced one goes first.
        """
        views, owners = self._views, get_owners(self._epochs.stages)
        files = {name: view.disk_layers | view.loaded_layers for name, view in views.nodes.items()}
        standbys = [
            (member, holding.layer)
            for member in members
            if not views.nodes[member.name].is_leaving
            for warm_layers in [views.get_warm_layers(member)]
            for holding in member.holdings or ()
            if holding.has_cache and holding.layer in warm_layers
            if owners.get(holding.layer, member.name) != member.name
        ]
        protected_layers = {layer for member, layer in standbys if layer in files[member.name]}
        standbys = [(member, layer) for member, layer in standbys if layer not in protected_layers]
        standbys.sort(
            key=lambda source: -views.nodes[source[0].name].received_weight_bytes.get(source[1], 0)
        )
        self.urgent_downloads, senders = {}, set(self._urgent_senders)
        for member, layer in standbys:
            sources = [name for name, layers in files.items() if layer in layers]
            is_busy = member in self.urgent_downloads or member.name in self._urgent_receivers
            if not (is_busy or layer in protected_layers or senders.issuperset(sources)):
                self.urgent_downloads[member] = layer
                protected_layers.add(layer)
                senders.update(sources if len(sources) == 1 else ())

    def _sort_standbys(self, move: Move, holders: list[str], writers: list[str]) -> list[str]:
        """Omit those on a slower path than an owner. One without decode steps delays no token."""
        nodes, decode_owners = self._views.all_nodes, {stage.node for stage in self._epochs.stages}
        destination = nodes[move.destination.name]

        def get_path_quality(name: str) -> tuple[float, bool]:
            rate = min(nodes[name].link_bytes_per_s, destination.link_bytes_per_s)
            return rate, nodes[name].switch == destination.switch

        min_quality = max(map(get_path_quality, writers), default=(0.0, False))
        standbys = [
            name
            for name in holders
            if name not in (destination.name, *writers) and get_path_quality(name) >= min_quality
        ]
        return sorted(standbys, key=decode_owners.__contains__)

    def _sort_moves(
        self,
        moves: list[Move],
        warm_layers: dict[str, frozenset[int]],
        running: dict[Move, _Progress],
        is_recovering: bool,
    ) -> list[Move]:
        """Return `moves` in the order in which their caches are copied.

        The fewer warm copies of a cache the staying nodes have, the sooner it is copied.

        While nodes leave, each new target would displace the started copies, so the most advanced
        one goes first. Otherwise the order of the holdings protects the last layers first.
        """
        nodes = self._views.all_nodes
        copy_counts = Counter(
            chain(*(layers for name, layers in warm_layers.items() if not nodes[name].is_leaving))
        )
        step_count = PROGRESS_STEP_COUNT * any(node.is_leaving for node in nodes.values())
        counts: Counter[Member] = Counter()
        ranks = {}
        for move in moves:
            counts[move.destination] += 1
            copy_count, missing_bytes = copy_counts[move.layer], self._count_missing_bytes(move)
            progress = step_count * move.present_bytes // (move.present_bytes + missing_bytes + 1)
            ranks[move] = (
                not (is_recovering and _is_required(move)),
                copy_count > 0,
                not _is_urgent(move),
                copy_count > 1,
                copy_count > 1 and not _is_required(move),
                -progress,
                not _is_required(move),
                move not in running,
                not move.present_bytes,
                counts[move.destination],
                -move.layer,
            )
        return sorted(moves, key=ranks.__getitem__)

    def _is_queued(self, move: Move, is_running: bool) -> bool:
        """Return whether `move` is a cache copy that belongs in the queue.

        A running copy stays until it is complete, so that it keeps its source.
        """
        view = self._views.nodes.get(move.destination.name)
        is_held = move.destination.holdings is not None and move.state is not MoveState.BLOCKED
        if view is None or not is_held or move.content is not Content.CACHE or move.is_complete:
            return False
        min_bytes = MIN_QUEUED_DURATION_S * view.link_bytes_per_s
        return is_running or self._count_missing_bytes(move) > min_bytes > 0

    def _count_missing_bytes(self, move: Move) -> int:
        return self._views.get_backlog(move.destination.name, move.layer) * self._entry_bytes


def _is_urgent(move: Move) -> bool:
    return any(
        holding.is_urgent
        for holding in move.destination.holdings or ()
        if holding.layer == move.layer
    )


def _is_required(move: Move) -> bool:
    return move.purpose is Purpose.OWNER and move.state is not MoveState.SUPERSEDED
