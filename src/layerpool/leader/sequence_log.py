"""Copies the scheduler's progress to holders of layer 0. No token waits for that. No I/O."""

from __future__ import annotations

from operator import attrgetter

from layerpool.leader.members import Member
from layerpool.protocol.epochs import Stamp
from layerpool.protocol.messages import LogEntry, Revocation, SequenceLog
from layerpool.scheduler.scheduler import Scheduler

LOG_COPY_COUNT = 2
MAX_LOG_TOKEN_COUNT = 4_000_000
"""The whole log must fit in the header of one frame, at up to 5 bytes for each output token."""


class SequenceLogWriter:
    def __init__(self, scheduler: Scheduler) -> None:
        self._scheduler = scheduler
        self._serial = 0
        self._base = Revocation(0, 0)
        self._sent_counts: dict[Member, dict[int, int]] = {}  # output tokens by sequence id

    def adopt_copy(self, member: Member, log: SequenceLog) -> None:
        self._sent_counts[member] = {e.cache.sequence_id: len(e.token_ids) for e in log.entries}

    def create_updates(
        self, stamp: Stamp, base: Revocation, holders: list[Member], allows_new_copy: bool
    ) -> list[tuple[Member, SequenceLog]]:
        """A new copy starts with the whole log, which would delay a pipeline that is refilling."""
        admitted = self._scheduler.admitted
        changed = [s for s in self._scheduler.changed_sequences if admitted.get(s.sequence_id) is s]
        self._scheduler.changed_sequences.clear()
        if sum(len(s.output_token_ids) for s in admitted.values()) > MAX_LOG_TOKEN_COUNT:
            self._sent_counts = {}  # the copies go stale, so a new leader replays more
            return []
        self._serial += 1
        is_new_base, self._base = base != self._base, base
        holders = sorted(holders, key=lambda member: member not in self._sent_counts)
        previous_counts, self._sent_counts = self._sent_counts, {}
        updates = []
        for member in holders[:LOG_COPY_COUNT]:
            is_new_copy = member not in previous_counts
            if is_new_copy and not allows_new_copy:
                continue
            counts = previous_counts.get(member, {})
            if len(counts) > 2 * len(admitted):
                counts = {key: count for key, count in counts.items() if key in admitted}
            self._sent_counts[member] = counts
            entries = []
            sequences = admitted.values() if is_new_copy or is_new_base else changed
            for sequence in sorted(sequences, key=attrgetter("last_microbatch_id", "sequence_id")):
                index, output = counts.get(sequence.sequence_id, 0), sequence.output_token_ids
                counts[sequence.sequence_id] = len(output)
                cache, request_id = sequence.trusted_cache, sequence.request_id
                entries.append(LogEntry(cache, request_id, index, output[index:], sequence.prefix))
            if entries or is_new_copy or is_new_base:
                updates.append((member, SequenceLog(stamp, base, self._serial, entries)))
        return updates
