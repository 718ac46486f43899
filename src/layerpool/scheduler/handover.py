"""Collects the evidence that the decode route has a prefix which the prompt route computed."""

from __future__ import annotations

import math
from dataclasses import dataclass, field

from layerpool.protocol.plans import Stage
from layerpool.scheduler.sequences import Sequence

QUERY_INTERVAL_S = 0.025
CONGESTION_AGE_S = 4.0
HANDOVER_TIMEOUT_S = 10.0
"""After this time without a new entry, the decode route computes what it has not received."""
INTERRUPTED_TIMEOUT_S = 0.5
"""Instead, after a revocation of the prompt route: the entries of a lost owner never arrive."""


@dataclass
class Handover:
    start_s: float
    progress_s: float
    timeout_s: float
    lengths: dict[Stage, int] = field(default_factory=dict)  # as last reported, with the prefix

    def get_length(self, stages: tuple[Stage, ...]) -> int:
        return min((self.lengths.get(stage, 0) for stage in stages), default=0)


class HandoverTable:
    """No sequence in this table has a row in flight."""

    def __init__(self) -> None:
        self.entries: dict[Sequence, Handover] = {}  # oldest first
        self._next_query_s = -math.inf

    def start_handover(self, now_s: float, sequence: Sequence) -> None:
        if sequence not in self.entries:
            timeout_s = INTERRUPTED_TIMEOUT_S if sequence.is_interrupted else HANDOVER_TIMEOUT_S
            self.entries[sequence] = Handover(now_s, now_s, timeout_s)
            self._next_query_s = now_s

    def shorten_timeouts(self, now_s: float) -> None:
        for handover in self.entries.values():
            handover.progress_s, handover.timeout_s = now_s, INTERRUPTED_TIMEOUT_S

    def is_congested(self, now_s: float) -> bool:
        """Return whether replication is too far behind for the prompt route to compute more."""
        oldest = next(iter(self.entries.values()), None)
        return oldest is not None and now_s - oldest.start_s > CONGESTION_AGE_S

    def create_queries(self, now_s: float, stages: tuple[Stage, ...]) -> dict[Stage, list[int]]:
        """Return, by stage, the ids of the sequences that it has not confirmed."""
        queries: dict[Stage, list[int]] = {}
        if self.entries and now_s >= self._next_query_s:
            self._next_query_s = now_s + QUERY_INTERVAL_S
            for sequence, handover in self.entries.items():
                for stage in stages:
                    if handover.lengths.get(stage, 0) < sequence.handover_length:
                        queries.setdefault(stage, []).append(sequence.sequence_id)
        return queries

    def record_lengths(self, now_s: float, stage: Stage, lengths: dict[int, int]) -> None:
        for sequence, handover in self.entries.items():
            length = sequence.prefix_length + lengths.get(sequence.sequence_id, 0)
            if length > handover.lengths.get(stage, sequence.prefix_length):
                handover.lengths[stage], handover.progress_s = length, now_s

    def pop_finished(self, now_s: float, stages: tuple[Stage, ...]) -> list[tuple[Sequence, int]]:
        """Return the complete and the expired handovers, with the prefix that all `stages` have."""
        finished = []
        for sequence, handover in list(self.entries.items()):
            length = max(handover.get_length(stages), sequence.prefix_length)
            length = min(length, sequence.handover_length)
            is_expired = now_s - handover.progress_s > handover.timeout_s
            if length == sequence.handover_length or is_expired:
                del self.entries[sequence]
                finished.append((sequence, length))
        return finished
