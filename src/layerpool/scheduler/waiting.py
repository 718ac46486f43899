"""The queue of sequences that have no cache yet."""

from __future__ import annotations

import heapq
from itertools import count

from layerpool.scheduler.sequences import Sequence

AGING_TOKENS_PER_S = 600.0
REQUEST_OVERHEAD_TOKENS = 200


class WaitingQueue:
    """Fair queueing by finish tag.

    A request's tag is the virtual time, or its API key's previous tag if that is later, plus its
    prompt length. The virtual time advances with the clock and with each admission. So keys
    take turns, short prompts go first, and a long prompt is overtaken only for a bounded time.
    """

    def __init__(self) -> None:
        self._heap: list[tuple[tuple[int, float], int, Sequence]] = []
        self._sequences: dict[Sequence, int] = {}
        self._tiebreakers = count()
        self._key_tags: dict[str, float] = {}
        self._virtual_time = 0.0
        self._updated_s = 0.0

    def assign_priority(self, now_s: float, sequence: Sequence, api_key_id: str) -> None:
        if not self._sequences:
            self._key_tags.clear()
        # Aging stops at the head's tag, so that a backlog of one key cannot outrank a new key.
        head = self.peek_sequence()
        aged_time = self._virtual_time + (now_s - self._updated_s) * AGING_TOKENS_PER_S
        limit = head.priority[1] if head and not head.is_replay else aged_time
        self._virtual_time, self._updated_s = max(self._virtual_time, min(aged_time, limit)), now_s
        start = max(self._virtual_time, self._key_tags.get(api_key_id, 0.0))
        tag = start + sequence.length + REQUEST_OVERHEAD_TOKENS
        self._key_tags[api_key_id] = tag
        sequence.priority = (1, tag)

    def add_sequence(self, sequence: Sequence) -> None:
        self._sequences[sequence] = tiebreaker = next(self._tiebreakers)
        heapq.heappush(self._heap, (sequence.priority, tiebreaker, sequence))

    def remove_sequence(self, sequence: Sequence) -> None:
        if sequence is self.peek_sequence() and not sequence.is_replay:
            start = sequence.priority[1] - sequence.length - REQUEST_OVERHEAD_TOKENS
            self._virtual_time = max(self._virtual_time, start)
        self._sequences.pop(sequence, None)
        self.peek_sequence()

    def peek_sequence(self) -> Sequence | None:
        while self._heap and self._sequences.get(self._heap[0][2]) != self._heap[0][1]:
            heapq.heappop(self._heap)
        return self._heap[0][2] if self._heap else None
