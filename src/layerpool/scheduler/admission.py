"""Decides which sequences get cache memory, and which lose it."""

from __future__ import annotations

import math
from bisect import bisect_left
from collections import Counter
from collections.abc import Iterator
from itertools import accumulate

from layerpool.protocol.messages import MAX_SEQUENCE_COUNT
from layerpool.scheduler.key_shares import DOMINANT_SHARE, MIN_DOMINANT_SEQUENCE_COUNT, KeyShares
from layerpool.scheduler.prefixes import PrefixCache
from layerpool.scheduler.priority import ServiceClass
from layerpool.scheduler.sequences import Sequence
from layerpool.scheduler.states import ReaderState
from layerpool.scheduler.waiting import WaitingQueue

MAX_ADMITTED_COUNT = MAX_SEQUENCE_COUNT * 3 // 4  # the rest is for frees that are under way
MAX_CANDIDATE_COUNT = 32
OVERSIZED_TIMEOUT_S = 30.0
LARGE_HEAD_RATIO = 0.1
"""Of the capacity. A smaller head soon fits, so only much smaller requests may go past it."""
BYPASS_SIZE_RATIO = 0.1
ADMISSION_LIMIT_RATIO = 0.9
"""Of what a pending move leaves, so that the sequences' growth does not interrupt its transfers."""
FULL_CACHE_SHARE = 0.75
"""Dominant keys that together hold more of the capacity are displaced without a delay."""
DISPLACEMENT_TIMEOUT_S = 20.0
FEW_STREAMS_TIMEOUT_S = 15.0
"""After this wait of the queue's head, a key is dominant however few its streams are."""
TURN_REPLAY_RATIO = 10
"""A stream has run for this multiple of its replay's time before another's turn displaces it."""


class AdmissionControl:
    """`capacity` is the number of cache entries per layer that admitted sequences may reserve."""

    def __init__(
        self, admitted: dict[int, Sequence], waiting: WaitingQueue, prefixes: PrefixCache
    ) -> None:
        self.reserved_token_count = 0
        self._admitted = admitted
        self._waiting = waiting
        self._prefixes = prefixes
        self._bypassable_head: Sequence | None = None
        self._oversized_since_s: dict[Sequence, float] = {}
        self._blocked_since_s = math.inf  # since when the head lacks memory, without any admission

    def count_reservations(self, capacity: int, used_count: int, next_sequence_id: int) -> None:
        """Recount the reserved memory, and decide whether the queue's head may be bypassed.

        It may while the sequences admitted before it first lacked memory exclude it by themselves.
        Small requests then do not wait for it, and it waits for at most one set of them.
        `used_count` is the cache of the admitted sequences and of the prefixes that they pin.
        """
        admitted = self._admitted.values()
        self.reserved_token_count = used_count + sum(
            sequence.growth_token_count for sequence in admitted
        )
        self._bypassable_head = None
        if head := self._waiting.peek_sequence():
            self._prefixes.match_prefix(head)
        if head is None or self._has_memory_for(head.reserved_token_count, head, capacity):
            return
        if head.first_bypass_id is None:
            head.first_bypass_id = next_sequence_id
        earlier = [sequence for sequence in admitted if sequence.sequence_id < head.first_bypass_id]
        earlier_count = sum(sequence.reserved_token_count for sequence in earlier)
        earlier_count += self._prefixes.count_pinned_tokens(earlier)
        is_excluded = earlier_count > 0 and earlier_count + head.reserved_token_count > capacity
        if is_excluded or head.cache_token_count > capacity:
            self._bypassable_head = head

    def limit_capacity(self, capacity: int, limit: int | None) -> int:
        """Apply the `limit` of a pending move, which holds back no stream that has a token."""
        if limit is None or ((head := self._waiting.peek_sequence()) and head.has_started):
            return capacity
        return min(capacity, int(ADMISSION_LIMIT_RATIO * limit) if self._admitted else limit)

    def get_candidates(self, capacity: int) -> list[Sequence]:
        """Return the first waiting sequences that may be admitted now, each by itself."""
        if not (sequences := self._list_first_sequences(capacity)):
            return []
        head = sequences[0]
        head_count = 0 if head is self._bypassable_head else head.reserved_token_count
        return [
            sequence
            for sequence in sequences
            if self._has_memory_for(
                sequence.reserved_token_count + head_count * (sequence is not head),
                sequence if sequence is head or not head_count else None,
                capacity,
            )
            and not self._prefixes.is_prefix_pending(sequence)
        ]

    def _list_first_sequences(self, capacity: int) -> list[Sequence]:
        """Return the queue's head, and the sequences whose size allows them to pass it."""
        sequences = self._waiting.get_sequences(MAX_CANDIDATE_COUNT)
        for sequence in sequences:
            self._prefixes.match_prefix(sequence)
        if (
            sequences
            and (head := sequences[0]) is self._bypassable_head
            and head.reserved_token_count < LARGE_HEAD_RATIO * capacity
        ):
            max_count = BYPASS_SIZE_RATIO * head.reserved_token_count
            return [
                head,
                *(other for other in sequences[1:] if other.reserved_token_count <= max_count),
            ]
        return sequences

    def find_fitting_sequences(self, capacity: int) -> set[Sequence]:
        """Return the waiting sequences that fit in memory together, or else one candidate."""
        fitting, free_count = set(), capacity - self.reserved_token_count
        for sequence in self._waiting.get_sequences():
            if (free_count := free_count - sequence.reserved_token_count) < 0:
                break
            fitting.add(sequence)
        return fitting or set(self.get_candidates(capacity)[:1])

    def record_admission(self, sequence: Sequence) -> None:
        self.reserved_token_count += sequence.reserved_token_count
        self._blocked_since_s = math.inf
        sequence.first_bypass_id = None

    def promote_low_usage_keys(self, now_s: float, capacity: int) -> None:
        """Let other keys pass a dominant key whose replays or cache block the queue.

        New requests need no such rule among themselves: the keys take turns.
        """
        head = self._waiting.peek_sequence()
        if head is None or head.is_batch:
            return
        if not self._has_memory_for(head.reserved_token_count, head, capacity):
            shares = self._count_shares(now_s - self._blocked_since_s)
            if excess_count := (+self._count_excess_tokens(shares, capacity)).total():
                free_count = excess_count + capacity - self.reserved_token_count
                self._waiting.promote_low_usage_keys(now_s, shares, free_count)
        elif head.is_replay and (shares := self._count_shares()).dominant_key_ids:
            free_count = capacity - self.reserved_token_count - head.reserved_token_count
            self._waiting.promote_low_usage_keys(now_s, shares, free_count, uses_credit=True)

    def iterate_victims(self) -> Iterator[Sequence]:
        """Yield the admitted sequences in the order in which preemption takes their cache."""
        dominant_key_ids = self._count_shares().dominant_key_ids

        def get_rank(s: Sequence) -> tuple[bool, bool, bool, bool, int]:
            is_protected = s.has_started or s.priority.service_class is ServiceClass.LOW_USAGE_KEY
            is_dominant = s.api_key_id in dominant_key_ids
            return not s.is_detached, not s.is_batch, is_protected, not is_dominant, -s.sequence_id

        yield from sorted(self._admitted.values(), key=get_rank)

    def find_displaced_sequences(
        self, now_s: float, capacity: int, max_capacity: int, token_s: float
    ) -> list[Sequence]:
        """Return sequences of lower rank whose cache the queue's head needs; all or none.

        An interactive request displaces batch requests. An interrupted stream also displaces
        sequences that no client reads, and those without a token. A low-usage key's sequence
        instead displaces what a dominant key holds beyond its share.

        If the head fits into `max_capacity`, that of the best plan, only the planner's moves and
        copies keep it waiting. They must not cost a stream its cache, so a key that does not fill
        the cache is then displaced only after `DISPLACEMENT_TIMEOUT_S`.

        Streams that no plan holds together take turns: one that has waited for that timeout
        displaces those that have run long enough. A replay takes `token_s` for each token.
        """
        blocked_since_s, self._blocked_since_s = min(self._blocked_since_s, now_s), math.inf
        head = self._waiting.peek_sequence()
        if head is None or head.is_batch:
            return []
        missing_count = self.reserved_token_count + head.reserved_token_count - capacity
        has_low_usage = head.priority.service_class is ServiceClass.LOW_USAGE_KEY
        if has_low_usage and self._is_sequence_count_full():
            missing_count = max(missing_count, 1)
        if missing_count <= 0:
            return []
        self._blocked_since_s = blocked_since_s
        blocked_s = now_s - blocked_since_s
        excess_counts: Counter[str] = Counter()
        if has_low_usage:
            excess_counts = self._count_excess_tokens(self._count_shares(blocked_s), capacity)
            held_count = excess_counts.total() + len(excess_counts) * DOMINANT_SHARE * capacity
            if (
                capacity + missing_count <= max_capacity
                and held_count < FULL_CACHE_SHARE * capacity
                and blocked_s < DISPLACEMENT_TIMEOUT_S
                and not self._is_sequence_count_full()
            ):
                excess_counts.clear()

        def has_turn_ended(sequence: Sequence) -> bool:
            turn_s = TURN_REPLAY_RATIO * sequence.length * token_s
            is_protected = sequence.priority.service_class is ServiceClass.LOW_USAGE_KEY
            return now_s - sequence.turn_start_s >= turn_s and not is_protected

        is_turn = (
            head.is_replay
            and capacity + missing_count > max_capacity
            and now_s - head.turn_start_s >= DISPLACEMENT_TIMEOUT_S
        )
        victims = []
        remaining_readers: dict[int, Counter[int]] = {}
        for sequence in self.iterate_victims():
            is_cancelled = sequence.reader is ReaderState.DETACHED
            is_new = (
                sequence.reader is not ReaderState.UNCLAIMED
                and not sequence.has_started
                and sequence.priority.service_class is not ServiceClass.LOW_USAGE_KEY
            )
            if (
                sequence.is_batch
                or (is_cancelled and (head.is_replay or has_low_usage))
                or (is_new and head.is_replay)
                or (is_turn and has_turn_ended(sequence))
                or excess_counts[sequence.api_key_id] >= max(sequence.reserved_token_count, 1)
            ):
                victims.append(sequence)
                freed_count = sequence.reserved_token_count
                freed_count += self._prefixes.count_unpinned_tokens(sequence, remaining_readers)
                excess_counts[sequence.api_key_id] -= freed_count
                missing_count -= freed_count
                if missing_count <= 0:
                    return victims
        is_all = len(victims) == len(self._admitted)
        if is_all and head.cache_token_count <= capacity:
            return victims
        return (
            self._select_bypass_victims(victims, capacity) if head is self._bypassable_head else []
        )

    def _select_bypass_victims(self, victims: list[Sequence], capacity: int) -> list[Sequence]:
        """Return the batch `victims` whose cache lets an interactive one pass the queue's head."""
        victims = [sequence for sequence in victims if sequence.is_batch]
        remaining_readers: dict[int, Counter[int]] = {}
        freed_counts = list(
            accumulate(
                (
                    victim.reserved_token_count
                    + self._prefixes.count_unpinned_tokens(victim, remaining_readers)
                    for victim in victims
                ),
                initial=0,
            )
        )
        for sequence in self._list_first_sequences(capacity)[1:] if victims else ():
            missing_count = self.reserved_token_count + sequence.reserved_token_count - capacity
            is_ready = not (sequence.is_batch or self._prefixes.is_prefix_pending(sequence))
            if is_ready and missing_count <= freed_counts[-1]:
                return victims[: bisect_left(freed_counts, missing_count)]
        return []

    def find_oversized_sequences(
        self, now_s: float, capacity: int, is_capacity_settled: bool
    ) -> list[Sequence]:
        """Return the waiting sequences that have exceeded `capacity` for `OVERSIZED_TIMEOUT_S`."""
        self._oversized_since_s = {
            sequence: self._oversized_since_s.get(sequence, now_s)
            for sequence in (self._waiting.get_sequences() if is_capacity_settled else ())
            if sequence.cache_token_count > capacity
        }
        deadline_s = now_s - OVERSIZED_TIMEOUT_S
        return [
            sequence
            for sequence, since_s in self._oversized_since_s.items()
            if since_s <= deadline_s
        ]

    def _has_memory_for(self, token_count: int, candidate: Sequence | None, capacity: int) -> bool:
        """Return whether `token_count` more tokens and one more sequence fit.

        `candidate` needs no reserve for growth if it would be the only admitted sequence.
        """
        if candidate and not self._admitted:
            return candidate.cache_token_count <= capacity
        has_cache = self.reserved_token_count + token_count <= capacity
        return has_cache and not self._is_sequence_count_full()

    def _is_sequence_count_full(self) -> bool:
        return len(self._admitted) + self._prefixes.pinned_extent_count >= MAX_ADMITTED_COUNT

    def _count_shares(self, blocked_s: float = 0.0) -> KeyShares:
        """Return each key's share of the cache.

        The queue's head has lacked memory for `blocked_s`.
        """
        sequences = [*self._admitted.values(), *self._waiting.get_sequences()]
        interactive = (sequence for sequence in self._admitted.values() if not sequence.is_batch)
        min_count = 1 if blocked_s >= FEW_STREAMS_TIMEOUT_S else MIN_DOMINANT_SEQUENCE_COUNT
        return KeyShares(sequences, self._prefixes.count_pinned_by_key(interactive), min_count)

    def _count_excess_tokens(self, shares: KeyShares, capacity: int) -> Counter[str]:
        """Return, by dominant key, the cache that it holds beyond its share of `capacity`."""
        if self._is_sequence_count_full():
            capacity = self.reserved_token_count
        key_ids = shares.dominant_key_ids
        counts = Counter(dict.fromkeys(key_ids, -int(DOMINANT_SHARE * capacity)))
        counts.update({key_id: shares.pinned_counts[key_id] for key_id in key_ids})
        for sequence in self._admitted.values():
            if sequence.api_key_id in key_ids:
                counts[sequence.api_key_id] += sequence.reserved_token_count
        return counts
