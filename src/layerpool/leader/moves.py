"""The moves that lead from what the members have to the target and its standbys. No I/O."""

from __future__ import annotations

from collections.abc import Collection
from dataclasses import dataclass
from enum import Enum
from typing import NamedTuple

from layerpool.leader.epochs import EpochManager
from layerpool.leader.members import Member
from layerpool.leader.views import ViewTable
from layerpool.models.interface import ModelManifest
from layerpool.planner.interface import Routes, StartedMove
from layerpool.protocol.epochs import get_owned_layers
from layerpool.protocol.routes import Route
from layerpool.protocol.status import MoveCounts


class Content(Enum):
    WEIGHTS = "weights"  # the owners of both routes need them
    CACHE = "cache"  # only the decode owner needs it


class Purpose(Enum):
    OWNER = "owner"  # it finishes when the running plan gives the layer to the destination
    STANDBY = "standby"  # it finishes when the copy is complete


class MoveState(Enum):
    BLOCKED = "blocked"  # the target needs it, but the destination's holdings lack it
    QUEUED = "queued"  # it has its memory, and nothing has crossed the destination's link yet
    COPYING = "copying"
    READY = "ready"  # the copy is complete, and waits for the cutover
    SUPERSEDED = "superseded"  # it started for an earlier target, and still has its memory
    FINISHED = "finished"
    ABANDONED = "abandoned"  # it has lost its memory or its destination


@dataclass(eq=False)
class Move:
    """The weights or the cache of one layer, on their way to one member."""

    destination: Member
    layer: int
    content: Content
    present_bytes: int  # as the destination last reported them; weights on its disk count
    purpose: Purpose = Purpose.STANDBY
    state: MoveState = MoveState.QUEUED
    copied_bytes: int = 0  # over the destination's link, until the copy was complete
    is_complete: bool = False

    @property
    def has_started(self) -> bool:
        return self.copied_bytes > 0

    @property
    def is_counted(self) -> bool:
        """Whether it is among `MoveCounts.started_count`. It then stays so."""
        return self.has_started and self.purpose is Purpose.OWNER


class _LayerSets(NamedTuple):
    """The layers of one member, for one kind of content."""

    held: Collection[int]  # in its holdings
    complete: Collection[int]  # loaded or warm
    required: Collection[int]  # by the target
    owned: Collection[int]  # in the running plan


def _select_state(move: Move, layers: _LayerSets) -> MoveState:
    is_held, is_required = move.layer in layers.held, move.layer in layers.required
    if move.layer in layers.owned:
        return MoveState.FINISHED
    if not is_held:
        return MoveState.BLOCKED if is_required and not move.has_started else MoveState.ABANDONED
    if move.purpose is Purpose.OWNER and not is_required:
        return MoveState.SUPERSEDED
    if move.is_complete:
        return MoveState.READY if is_required else MoveState.FINISHED
    return MoveState.COPYING if move.has_started else MoveState.QUEUED


class MoveTable:
    """Derives each move's state from the holdings, the target and the reports."""

    def __init__(self, manifest: ModelManifest, epochs: EpochManager, views: ViewTable) -> None:
        self.counts = MoveCounts()
        self._manifest = manifest
        self._epochs = epochs
        self._views = views
        self._moves: dict[Member, dict[tuple[int, Content], Move]] = {}  # by destination

    def list_moves(self) -> list[Move]:
        """Return those that have not ended. Each destination's are in its order of transfers."""
        return [move for moves in self._moves.values() for move in moves.values()]

    def update_moves(self, members: Collection[Member], target: Routes) -> None:
        """Update each member's moves towards `target`.

        `members` are all connected ones. One that the planner does not see keeps its moves.
        """
        nodes = self._views.nodes
        for member in list(self._moves):
            if member not in members or (member.holdings == () and member.name not in nodes):
                for move in self._moves.pop(member).values():
                    self._set_state(move, MoveState.ABANDONED)
        required = {
            Content.WEIGHTS: target.get_layers(),
            Content.CACHE: Routes(target.decode).get_layers(),
        }
        for member in members:
            if member.holdings is not None and member.name in nodes:
                layers = {
                    content: self._get_layers(member, content, required[content])
                    for content in Content
                }
                self._update_member(member, layers)
        self._views.started_moves = [
            StartedMove(move.destination.name, move.layer, move.content is Content.CACHE)
            for move in self.list_moves()
            if move.is_counted
        ]

    def _get_layers(
        self, member: Member, content: Content, required: dict[str, frozenset[int]]
    ) -> _LayerSets:
        name, holdings, is_cache = member.name, member.holdings or (), content is Content.CACHE
        plans, route = self._epochs.live_plans[-1:], Route.DECODE if is_cache else None
        views = self._views
        return _LayerSets(
            held={
                holding.layer
                for holding in holdings
                if (holding.has_cache if is_cache else holding.has_weights)
            },
            complete=views.get_warm_layers(member) if is_cache else views.nodes[name].loaded_layers,
            required=required.get(name, ()),
            owned=get_owned_layers(plans, name, member.incarnation, route),
        )

    def _update_member(self, member: Member, layers: dict[Content, _LayerSets]) -> None:
        moves = self._moves.setdefault(member, {})
        for content, sets in layers.items():
            for key, move in list(moves.items()):
                if move.content is content and not self._advance_move(move, sets):
                    del moves[key]
            missing = {
                *sets.required,
                *(layer for layer in sets.held if layer not in sets.complete),
            }
            for layer in sorted(missing.difference(sets.owned)):
                if (layer, content) not in moves:
                    present_bytes = self._count_present_bytes(member, layer, content)
                    move = moves[layer, content] = Move(member, layer, content, present_bytes)
                    self._advance_move(move, sets)
        if len(moves) > 1:
            ranks = {holding.layer: rank for rank, holding in enumerate(member.holdings or ())}
            keys = sorted(moves, key=lambda key: ranks.get(key[0], len(ranks)))
            self._moves[member] = {key: moves[key] for key in keys}

    def _advance_move(self, move: Move, layers: _LayerSets) -> bool:
        """Return False once `move` has ended."""
        was_counted = move.is_counted
        present_bytes = self._count_present_bytes(move.destination, move.layer, move.content)
        if not move.is_complete and move.state is not MoveState.BLOCKED:
            copied_bytes = max(present_bytes - move.present_bytes, 0)
            move.copied_bytes += copied_bytes
            self.counts.copied_bytes += copied_bytes
        move.present_bytes, move.is_complete = present_bytes, move.layer in layers.complete
        is_owner_move = move.layer in layers.required or move.is_counted
        move.purpose = Purpose.OWNER if is_owner_move else Purpose.STANDBY
        self.counts.started_count += move.is_counted and not was_counted
        self._set_state(move, _select_state(move, layers))
        return move.state not in (MoveState.FINISHED, MoveState.ABANDONED)

    def _set_state(self, move: Move, state: MoveState) -> None:
        move.state = state
        if state is MoveState.FINISHED:
            self.counts.finished_count += move.is_counted
        elif state is MoveState.ABANDONED:
            self.counts.abandoned_count += move.is_counted
            self.counts.unused_bytes += move.copied_bytes

    def _count_present_bytes(self, member: Member, layer: int, content: Content) -> int:
        if content is Content.CACHE:
            token_count = member.report.cached_token_counts.get(layer, 0)
            return token_count * self._manifest.cache_bytes_per_token
        view = self._views.nodes[member.name]
        if layer in view.disk_layers or layer in view.loaded_layers:
            return self._manifest.layers[layer].size_bytes
        return view.received_weight_bytes.get(layer, 0)
