"""The leader's progress, kept on a worker for the next leader."""

from __future__ import annotations

from array import array
from collections.abc import Callable

from msgspec.structs import replace

from layerpool.protocol.epochs import Stamp
from layerpool.protocol.messages import LogEntry, Revocation, SequenceLog


class SequenceLogReplica:
    def __init__(self) -> None:
        self.version = (0, 0)
        self._base = Revocation(0, 0)
        # An array has a token in 4 bytes and a list in 40, which would exceed the allowance.
        self._entries: dict[int, tuple[LogEntry, array[int]]] = {}

    def apply_update(self, update: SequenceLog) -> None:
        """Merge `update` into the log.

        Entries that a new base epoch does not repeat describe caches that no longer exist.
        """
        previous_entries = self._entries
        if update.base != self._base:
            self._entries = {}
        self.version = (update.base.epoch, update.serial)
        self._base = update.base
        for entry in update.entries:
            sequence_id = entry.cache.sequence_id
            previous = previous_entries.get(sequence_id)
            token_ids = previous[1] if previous else array("i")
            if entry.first_token_index <= len(token_ids):
                token_ids[entry.first_token_index :] = array("i", entry.token_ids)
                self._entries.pop(sequence_id, None)  # the last updated entry is exported last
                self._entries[sequence_id] = (replace(entry, token_ids=[]), token_ids)

    def prune_entries(self, is_live: Callable[[int], bool]) -> None:
        self._entries = {key: entry for key, entry in self._entries.items() if is_live(key)}

    def export_log(self, stamp: Stamp) -> SequenceLog:
        entries = [
            replace(entry, first_token_index=0, token_ids=token_ids.tolist())
            for entry, token_ids in self._entries.values()
        ]
        return SequenceLog(stamp, self._base, self.version[1], entries)
