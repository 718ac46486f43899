"""Copies the scheduler's progress to up to two workers. No token waits for that. No I/O."""

from __future__ import annotations

from collections.abc import Iterable
from operator import attrgetter

from layerpool.leader.members import Member
from layerpool.protocol.epochs import Stamp
from layerpool.protocol.messages import LogEntry, Revocation, SequenceLog
from layerpool.scheduler.scheduler import Scheduler
from layerpool.scheduler.sequences import Sequence

LOG_COPY_COUNT = 2
MAX_LOG_TOKEN_COUNT = 4_000_000
"""The whole log must fit in the header of one frame, at up to 5 bytes for each output token."""


class SequenceLogWriter:
    def __init__(self, scheduler: Scheduler) -> None:
        self._scheduler = scheduler
        self._serial = 0
        self._base = Revocation(0, 0)
        # By holder and sequence id: the output tokens that it has been sent.
        self._copies: dict[Member, dict[int, int]] = {}

    def adopt_copy(self, member: Member, log: SequenceLog) -> None:
        self._copies[member] = {
            entry.cache.sequence_id: len(entry.token_ids) for entry in log.entries
        }

    def create_updates(
        self, stamp: Stamp, base: Revocation, holders: list[Member], allows_new_copy: bool
    ) -> list[tuple[Member, SequenceLog]]:
        """Return the log updates to send to `holders`.

        A new copy starts with the whole log, which would delay a pipeline that is refilling.

        The first copy does not need `allows_new_copy` once there is a token to log.
        """
        admitted = self._scheduler.admitted
        changed = self._scheduler.take_changed_sequences()
        token_count = sum(map(len, map(attrgetter("output_token_ids"), admitted.values())))
        if token_count > MAX_LOG_TOKEN_COUNT:
            self._copies = {}  # the copies go stale, so a new leader replays more
            return []
        self._serial += 1
        is_new_base, self._base = base != self._base, base
        holders = sorted(holders, key=lambda member: member not in self._copies)
        previous_copies, self._copies = self._copies, {}
        updates = []
        for member in holders[:LOG_COPY_COUNT]:
            is_new_copy = member not in previous_copies
            is_required = token_count and not self._copies
            if is_new_copy and not (allows_new_copy or is_required):
                continue
            counts = previous_copies.get(member, {})
            if len(counts) > 2 * len(admitted):
                counts = {key: count for key, count in counts.items() if key in admitted}
            self._copies[member] = counts
            sequences = admitted.values() if is_new_copy or is_new_base else changed
            entries = _create_entries(sequences, counts)
            if entries or is_new_copy or is_new_base:
                updates.append((member, SequenceLog(stamp, base, self._serial, entries)))
        return updates


def _create_entries(sequences: Iterable[Sequence], token_counts: dict[int, int]) -> list[LogEntry]:
    """Return the tokens past `token_counts`, and advance those."""
    entries = []
    for sequence in sorted(sequences, key=attrgetter("last_microbatch_id", "sequence_id")):
        index, output = token_counts.get(sequence.sequence_id, 0), sequence.output_token_ids
        token_counts[sequence.sequence_id] = len(output)
        entry = LogEntry(
            sequence.trusted_cache,
            sequence.request_id,
            index,
            output[index:],
            sequence.prefix,
            sequence.cached_token_count or 0,
            sequence.api_key_id,
        )
        entries.append(entry)
    return entries
