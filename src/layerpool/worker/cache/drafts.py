"""The cache entries of draft tokens, which count only once the leader has accepted them. No I/O.

A job writes them beyond its layers' `lengths`. Nothing reads, copies, reports or keeps an entry
there, so a rejected one needs no removal. See docs/speculation.md.
"""

from __future__ import annotations

from collections.abc import Iterable
from typing import NamedTuple, Protocol
from weakref import WeakSet

from layerpool.models.interface import IndexArray
from layerpool.protocol.messages import AcceptedDraft


class LayerLengths(Protocol):
    """The part of a `LayerCache` that an accepted draft changes."""

    lengths: IndexArray


class _Draft(NamedTuple):
    start: int  # in the sequence's own extent. Between two fences, it identifies the draft.
    layer_caches: WeakSet[LayerLengths]  # a dropped layer must free its memory


class DraftTable:
    """The last draft of each sequence. Its owner removes a draft before it frees the blocks."""

    def __init__(self, indexes: dict[int, int]) -> None:
        self._indexes = indexes  # by sequence id
        self._drafts: dict[int, _Draft] = {}  # by sequence index

    def record_draft(self, index: int, start: int, layer_caches: Iterable[LayerLengths]) -> None:
        """Record that a job has written the entries of a draft from the position `start` on."""
        if index not in self._drafts or self._drafts[index].start != start:
            self._drafts[index] = _Draft(start, WeakSet())
        self._drafts[index].layer_caches.update(layer_caches)

    def accept_drafts(self, accepted_drafts: Iterable[AcceptedDraft]) -> None:
        """Count the accepted entries in the layers that have them. Others get them as copies."""
        for accepted in accepted_drafts:
            index = self._indexes.get(accepted.sequence_id, -1)
            if (draft := self._drafts.get(index)) and draft.start == accepted.start:
                for layer_cache in self._drafts.pop(index).layer_caches:
                    end = accepted.start + accepted.token_count
                    layer_cache.lengths[index] = max(layer_cache.lengths[index], end)

    def remove_draft(self, index: int) -> None:
        self._drafts.pop(index, None)

    def remove_all_drafts(self) -> None:
        self._drafts.clear()
