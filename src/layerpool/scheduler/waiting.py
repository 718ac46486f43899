"""The queue of sequences that have no cache yet."""

from __future__ import annotations

import bisect
from itertools import count

from layerpool.scheduler.key_shares import KeyShares
from layerpool.scheduler.priority import Priority, ServiceClass
from layerpool.scheduler.sequences import Sequence

DEADLINE_RATIO = 2
"""A key with a backlog leaves the other keys half of the admitted tokens."""
REQUEST_OVERHEAD_TOKENS = 200
LOW_USAGE_KEY_DELAY_S = 1.0
MAX_LOW_USAGE_CREDIT_TOKENS = 8192


def _count_cost(sequence: Sequence) -> int:
    return sequence.length - sequence.committed_length + REQUEST_OVERHEAD_TOKENS


class WaitingQueue:
    """Earliest deadline first within each service class, whose clock is its admitted tokens.

    A sequence lets later ones pass for `DEADLINE_RATIO` times its uncached tokens. For a new
    request, those count from the last deadline that its API key has queued. So short sequences go
    first, keys take turns, and every wait is bounded, whatever the pool's speed.
    """

    def __init__(self) -> None:
        self._entries: list[tuple[Priority, int, Sequence]] = []
        self._sort_keys: dict[Sequence, tuple[Priority, int]] = {}
        self._tiebreakers = count()
        self._clocks: dict[ServiceClass, float] = dict.fromkeys(ServiceClass, 0.0)
        self._low_usage_credit = MAX_LOW_USAGE_CREDIT_TOKENS  # tokens that may pass replays

    def assign_priority(self, sequence: Sequence) -> None:
        """Call this when a request arrives, and when a stream is interrupted."""
        if sequence.has_started:
            service_class = ServiceClass.BATCH_REPLAY if sequence.is_batch else ServiceClass.REPLAY
            start = self._advance_clock(service_class)
        else:
            service_class = ServiceClass.BATCH if sequence.is_batch else ServiceClass.INTERACTIVE
            key_deadlines = (
                priority.deadline
                for priority, _, other in reversed(self._entries)
                if other.api_key_id == sequence.api_key_id
                and priority.service_class is service_class
            )
            start = max(self._advance_clock(service_class), next(key_deadlines, 0.0))
        sequence.priority = Priority(service_class, start + DEADLINE_RATIO * _count_cost(sequence))

    def _advance_clock(self, service_class: ServiceClass) -> float:
        """Return the clock, which is never before the start of that class's first sequence.

        The deadlines of a key without competitors advance faster than the admitted tokens. Later
        requests of other keys would otherwise pass the rest of its queue by that difference.
        """
        index = bisect.bisect_left(
            self._entries, service_class, key=lambda entry: entry[0].service_class
        )
        for priority, _, head in self._entries[index : index + 1]:
            if priority.service_class is service_class:
                start = priority.deadline - DEADLINE_RATIO * _count_cost(head)
                self._clocks[service_class] = max(self._clocks[service_class], start)
        return self._clocks[service_class]

    def record_admission(self, sequence: Sequence) -> None:
        service_class, cost = sequence.priority.service_class, _count_cost(sequence)
        self._clocks[service_class] = self._advance_clock(service_class) + cost
        if service_class is not ServiceClass.LOW_USAGE_KEY:
            self._low_usage_credit = min(self._low_usage_credit + cost, MAX_LOW_USAGE_CREDIT_TOKENS)
        self.remove_sequence(sequence)

    def promote_low_usage_keys(
        self, now_s: float, shares: KeyShares, free_count: int, uses_credit: bool = False
    ) -> None:
        """Put first the interactive sequences of keys that are far below a dominant key.

        Together they reserve at most `free_count` cache entries. With `uses_credit`, they also
        get at most half of the admitted tokens.
        """
        for sequence in self.get_sequences():
            if sequence.is_batch or (uses_credit and self._low_usage_credit <= 0):
                return
            if sequence.priority.service_class is not ServiceClass.LOW_USAGE_KEY:
                if (
                    now_s - sequence.arrival_s < LOW_USAGE_KEY_DELAY_S
                    or sequence.reserved_token_count > free_count
                    or not shares.has_low_usage(sequence)
                ):
                    continue
                if uses_credit:
                    self._low_usage_credit -= _count_cost(sequence)
                sequence.priority = Priority(ServiceClass.LOW_USAGE_KEY, sequence.unissued_count)
                self.add_sequence(sequence)
            shares.add_sequence(sequence)
            free_count -= sequence.reserved_token_count

    def add_sequence(self, sequence: Sequence) -> None:
        self.remove_sequence(sequence)
        sort_key = self._sort_keys[sequence] = (sequence.priority, next(self._tiebreakers))
        bisect.insort(self._entries, (*sort_key, sequence))

    def remove_sequence(self, sequence: Sequence) -> None:
        if sort_key := self._sort_keys.pop(sequence, None):
            del self._entries[
                bisect.bisect_left(self._entries, sort_key, key=lambda entry: entry[:2])
            ]

    def get_sequences(self, max_count: int | None = None) -> list[Sequence]:
        return [sequence for _, _, sequence in self._entries[:max_count]]

    def peek_sequence(self) -> Sequence | None:
        return self._entries[0][2] if self._entries else None
