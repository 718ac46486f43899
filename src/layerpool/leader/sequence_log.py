"""Copies the scheduler's progress to up to two workers. No token waits for that. No I/O."""

from __future__ import annotations

from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import islice
from operator import attrgetter

from layerpool.leader.members import Member
from layerpool.leader.recent_outputs import RecentOutputs
from layerpool.protocol.epochs import Stamp
from layerpool.protocol.messages import LogEntry, Revocation, SequenceLog, TokenRun
from layerpool.scheduler.scheduler import Scheduler
from layerpool.scheduler.sequences import Sequence

LOG_COPY_COUNT = 2
MAX_LOG_TOKEN_COUNT = 4_000_000
"""The whole log must fit in the header of one frame, at up to 5 bytes for each output token."""


@dataclass
class _Copy:
    """What a holder has been sent."""

    token_counts: dict[int, int] = field(default_factory=dict)  # of the output, by sequence id
    ended_range: range = range(0)  # in the order of all outputs that have ended


class SequenceLogWriter:
    def __init__(self, scheduler: Scheduler) -> None:
        self._scheduler = scheduler
        self._serial = 0
        self._base = Revocation(0, 0)
        self._copies: dict[Member, _Copy] = {}
        self._ended = RecentOutputs()

    def adopt_copy(self, now_s: float, member: Member, log: SequenceLog) -> None:
        for output in log.ended_outputs:
            self._ended.add_output(now_s, output)
        counts = {entry.cache.sequence_id: len(entry.token_ids) for entry in log.entries}
        self._copies[member] = _Copy(counts, range(self._ended.added_count))

    def record_ended_outputs(self, now_s: float) -> None:
        """Call this before `create_updates`. A finished or preempted sequence loses its entry."""
        admitted, changed = self._scheduler.admitted, self._scheduler.changed_sequences
        ended = [s for s in changed if admitted.get(s.sequence_id) is not s]
        for sequence in sorted(ended, key=attrgetter("last_microbatch_id", "request_id")):
            token_ids, cached_count = list(sequence.output_token_ids), sequence.cached_token_count
            self._ended.add_output(now_s, TokenRun(sequence.request_id, 0, token_ids, cached_count))
        self._ended.expire_outputs(now_s)

    def create_updates(
        self, stamp: Stamp, base: Revocation, holders: list[Member], allows_new_copy: bool
    ) -> list[tuple[Member, SequenceLog]]:
        """A new copy starts with the whole log, which would delay a pipeline that is refilling.

        The first copy does not need `allows_new_copy` once there is a token to log.
        """
        admitted = self._scheduler.admitted
        changed = [s for s in self._scheduler.changed_sequences if admitted.get(s.sequence_id) is s]
        self._scheduler.changed_sequences.clear()
        token_count = sum(len(s.output_token_ids) for s in admitted.values())
        if token_count > MAX_LOG_TOKEN_COUNT:
            self._copies = {}  # the copies go stale, so a new leader replays more
            return []
        self._serial += 1
        is_new_base, self._base = base != self._base, base
        holders = sorted(holders, key=lambda member: member not in self._copies)
        previous_copies, self._copies = self._copies, {}
        outputs, ended_count = self._ended.outputs, self._ended.added_count
        ended_range = range(ended_count - len(outputs), ended_count)
        updates = []
        for member in holders[:LOG_COPY_COUNT]:
            is_new_copy = member not in previous_copies
            is_required = (token_count or outputs) and not self._copies
            if is_new_copy and not (allows_new_copy or is_required):
                continue
            copy = previous_copies.get(member) or _Copy()
            counts = copy.token_counts
            if len(counts) > 2 * len(admitted):
                counts = {key: count for key, count in counts.items() if key in admitted}
            self._copies[member] = _Copy(counts, ended_range)
            sequences = admitted.values() if is_new_copy or is_new_base else changed
            entries = _create_entries(sequences, counts)
            unsent = list(islice(reversed(outputs), ended_count - copy.ended_range.stop))[::-1]
            has_emptied = copy.ended_range and not outputs  # other expiries wait for an update
            if entries or unsent or has_emptied or is_new_copy or is_new_base:
                update = SequenceLog(stamp, base, self._serial, entries, unsent, len(outputs))
                updates.append((member, update))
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
            sequence.cached_token_count,
            sequence.api_key_id,
        )
        entries.append(entry)
    return entries
