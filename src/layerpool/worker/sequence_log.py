"""The leader's progress, kept on a worker for the next leader."""

from __future__ import annotations

from collections.abc import Callable

import msgspec

from layerpool.protocol.epochs import Stamp
from layerpool.protocol.messages import LogEntry, Revocation, SequenceLog


class SequenceLogReplica:
    def __init__(self) -> None:
        self.version = (0, 0)
        self._base = Revocation(0, 0)
        self._entries: dict[int, LogEntry] = {}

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
            token_ids = previous.token_ids if previous else []
            if entry.first_token_index <= len(token_ids):
                token_ids[entry.first_token_index :] = entry.token_ids
                self._entries.pop(sequence_id, None)  # the last updated entry is exported last
                self._entries[sequence_id] = msgspec.structs.replace(
                    entry, first_token_index=0, token_ids=token_ids
                )

    def prune_entries(self, is_live: Callable[[int], bool]) -> None:
        self._entries = {key: entry for key, entry in self._entries.items() if is_live(key)}

    def export_log(self, stamp: Stamp) -> SequenceLog:
        return SequenceLog(stamp, self._base, self.version[1], list(self._entries.values()))
