"""The queue of sequences that have no cache yet."""

from __future__ import annotations

import bisect
from itertools import count

from layerpool.scheduler.sequences import Priority, Sequence, ServiceClass

AGING_TOKENS_PER_S = 600.0
REQUEST_OVERHEAD_TOKENS = 200


class FairClock:
    """Fair queueing by finish tag, within one service class.

    A request's tag is the virtual time, or its API key's previous tag if that is later, plus its
    prompt length. The virtual time advances with the clock and with each admission. So keys
    take turns, short prompts go first, and a long prompt is overtaken only for a bounded time.
    """

    def __init__(self) -> None:
        self._key_tags: dict[str, float] = {}
        self._virtual_time = 0.0
        self._updated_s = 0.0

    def create_tag(
        self, now_s: float, api_key_id: str, token_count: int, head_tag: float | None
    ) -> float:
        aged_time = self._virtual_time + (now_s - self._updated_s) * AGING_TOKENS_PER_S
        if head_tag is None:
            self._key_tags.clear()
        else:  # so that a backlog of one key cannot outrank a new key
            aged_time = min(aged_time, head_tag)
        self._virtual_time, self._updated_s = max(self._virtual_time, aged_time), now_s
        start_tag = max(self._virtual_time, self._key_tags.get(api_key_id, 0.0))
        tag = self._key_tags[api_key_id] = start_tag + token_count + REQUEST_OVERHEAD_TOKENS
        return tag

    def record_admission(self, tag: float, token_count: int) -> None:
        self._virtual_time = max(self._virtual_time, tag - token_count - REQUEST_OVERHEAD_TOKENS)


class WaitingQueue:
    """Sorted by `Sequence.priority` as it was when the sequence was added."""

    def __init__(self) -> None:
        self._entries: list[tuple[Priority, int, Sequence]] = []
        self._sort_keys: dict[Sequence, tuple[Priority, int]] = {}
        self._tiebreakers = count()
        self._clocks = {ServiceClass.INTERACTIVE: FairClock(), ServiceClass.BATCH: FairClock()}

    def assign_priority(self, now_s: float, sequence: Sequence, api_key_id: str) -> None:
        service_class = ServiceClass.BATCH if sequence.is_batch else ServiceClass.INTERACTIVE
        head = self._find_class_head(service_class)
        tag = self._clocks[service_class].create_tag(
            now_s, api_key_id, sequence.length, head.priority.tag if head else None
        )
        sequence.priority = Priority(service_class, tag)

    def add_sequence(self, sequence: Sequence) -> None:
        self._discard_entry(sequence)
        sort_key = self._sort_keys[sequence] = (sequence.priority, next(self._tiebreakers))
        bisect.insort(self._entries, (*sort_key, sequence))

    def remove_sequence(self, sequence: Sequence) -> None:
        service_class, tag = sequence.priority
        if service_class in self._clocks and sequence is self._find_class_head(service_class):
            self._clocks[service_class].record_admission(tag, sequence.length)
        self._discard_entry(sequence)

    def get_sequences(self, max_count: int | None = None) -> list[Sequence]:
        return [sequence for _, _, sequence in self._entries[:max_count]]

    def peek_sequence(self) -> Sequence | None:
        return self._entries[0][2] if self._entries else None

    def _find_class_head(self, service_class: ServiceClass) -> Sequence | None:
        index = bisect.bisect_left(self._entries, service_class, key=lambda entry: entry[0][0])
        is_found = index < len(self._entries) and self._entries[index][0][0] is service_class
        return self._entries[index][2] if is_found else None

    def _discard_entry(self, sequence: Sequence) -> None:
        if sort_key := self._sort_keys.pop(sequence, None):
            del self._entries[bisect.bisect_left(self._entries, sort_key, key=lambda e: e[:2])]
