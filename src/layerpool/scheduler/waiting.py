"""The queue of sequences that have no cache yet."""

from __future__ import annotations

import bisect
from itertools import count

from layerpool.scheduler.key_shares import KeyShares
from layerpool.scheduler.priority import Priority, ServiceClass, Urgency
from layerpool.scheduler.sequences import Sequence

AGING_TOKENS_PER_S = 600.0
REQUEST_OVERHEAD_TOKENS = 200
OVERDUE_S = 15.0
OTHER_KEY_DEFICIT_DIVISOR = 4
LOW_USAGE_KEY_DELAY_S = 1.0
MAX_LOW_USAGE_CREDIT_TOKENS = 8192


class FairClock:
    """Fair queueing by finish tag, within one service class.

    A request's tag is the virtual time, or its API key's previous tag if that is later, plus its
    uncached tokens. The virtual time advances with the clock and with each admission. So keys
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
        self._promotion_deficit = 0  # tokens that the fair order admits before the next promotion
        self._promoted_key_id = ""
        self._low_usage_credit = MAX_LOW_USAGE_CREDIT_TOKENS  # tokens that may pass replays
        self._clocks = {ServiceClass.INTERACTIVE: FairClock(), ServiceClass.BATCH: FairClock()}

    def assign_priority(self, now_s: float, sequence: Sequence, api_key_id: str) -> None:
        service_class = ServiceClass.BATCH if sequence.is_batch else ServiceClass.INTERACTIVE
        head = self._find_class_head(service_class)
        tag = self._clocks[service_class].create_tag(
            now_s, api_key_id, sequence.unissued_count, head.priority.tag if head else None
        )
        sequence.priority, sequence.arrival_s = Priority(service_class, tag=tag), now_s

    def promote_overdue_sequence(self, now_s: float) -> None:
        """Put the oldest request first once it has waited `OVERDUE_S`.

        Under a lasting overload, the fair order alone leaves all waiting to long prompts and to
        the busiest API key, without a bound. Successive promotions of one key get at most half
        of the admitted tokens, so that its burst does not displace the other keys.
        """
        head = self.peek_sequence()
        if (
            self._promotion_deficit
            or head is None
            or head.priority.service_class not in self._clocks
        ):
            return
        service_class = head.priority.service_class
        oldest = next(s for s in self._sort_keys if s.priority.service_class is service_class)
        if oldest is not head and now_s - oldest.arrival_s > OVERDUE_S:
            assert oldest.request is not None
            self._promotion_deficit = oldest.unissued_count + REQUEST_OVERHEAD_TOKENS
            if oldest.request.api_key_id != self._promoted_key_id:
                self._promotion_deficit //= OTHER_KEY_DEFICIT_DIVISOR
            self._promoted_key_id = oldest.request.api_key_id
            oldest.priority = Priority(service_class, Urgency.OVERDUE)
            self.add_sequence(oldest)

    def promote_overdue_streams(self, now_s: float, capacity: int) -> None:
        """Order the interrupted streams without a token for `OVERDUE_S` by the time of their last.

        They precede the other interrupted streams. Under a full cache, shorter streams are
        preempted again and again, and would pass a long one without a bound.
        """
        for sequence in self.get_sequences():
            if (
                sequence.is_replay
                and not sequence.priority.is_overdue
                and now_s - sequence.last_progress_s > OVERDUE_S
                and sequence.cache_token_count <= capacity
            ):
                tag = sequence.last_progress_s
                sequence.priority = Priority(ServiceClass.REPLAY, Urgency.OVERDUE, tag)
                self.add_sequence(sequence)

    def restore_replay_order(self, free_count: int) -> None:
        """Undo `promote_overdue_streams` if all interrupted streams fit in `free_count` entries."""
        replays = [sequence for sequence in self.get_sequences() if sequence.is_replay]
        promoted = [sequence for sequence in replays if sequence.priority.is_overdue]
        if promoted and sum(sequence.reserved_token_count for sequence in replays) <= free_count:
            for sequence in promoted:
                sequence.mark_replay()
                self.add_sequence(sequence)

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
                    self._low_usage_credit -= sequence.unissued_count + REQUEST_OVERHEAD_TOKENS
                tag = sequence.unissued_count
                sequence.priority = Priority(ServiceClass.LOW_USAGE_KEY, tag=tag)
                self.add_sequence(sequence)
            shares.add_sequence(sequence)
            free_count -= sequence.reserved_token_count

    def add_sequence(self, sequence: Sequence) -> None:
        self._discard_entry(sequence)
        sort_key = self._sort_keys[sequence] = (sequence.priority, next(self._tiebreakers))
        bisect.insort(self._entries, (*sort_key, sequence))

    def remove_sequence(self, sequence: Sequence) -> None:
        service_class, urgency, tag = sequence.priority
        if service_class is not ServiceClass.LOW_USAGE_KEY and sequence in self._sort_keys:
            credit = self._low_usage_credit + sequence.unissued_count + REQUEST_OVERHEAD_TOKENS
            self._low_usage_credit = min(credit, MAX_LOW_USAGE_CREDIT_TOKENS)
        if service_class in self._clocks and sequence is self._find_class_head(service_class):
            self._clocks[service_class].record_admission(tag, sequence.unissued_count)
            if urgency is Urgency.REGULAR:
                cost = sequence.unissued_count + REQUEST_OVERHEAD_TOKENS
                self._promotion_deficit = max(self._promotion_deficit - cost, 0)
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
