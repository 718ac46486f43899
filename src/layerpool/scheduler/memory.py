"""Keeps the sequences within the `Capacity`, and states their `CacheDemand`."""

from __future__ import annotations

import math
from collections.abc import Collection
from typing import NamedTuple

from layerpool.planner.interface import CacheDemand
from layerpool.scheduler.admission import MAX_ADMITTED_COUNT, AdmissionControl
from layerpool.scheduler.capacity import Capacity
from layerpool.scheduler.load import Load, count_load
from layerpool.scheduler.sequences import Sequence
from layerpool.scheduler.table import SequenceTable

DESIRED_CACHE_DECAY_S = 300.0
FULL_CACHE_DELAY_S = 5.0  # a shorter wait costs less than a failing worker's pauses
MAX_QUEUED_CACHE_RATIO = 0.12
"""Of the cache in use: the most that the planner is asked to add for waiting sequences."""
DESIRED_RETAINED_RATIO = 0.4
"""Of the cache in use, at full reuse: the space for conversations between two of their turns."""
EVICTION_RESERVE_RATIO, MAX_EVICTION_RESERVE_TOKENS = 0.1, 16_384
"""Of the capacity, for the entries that are computed before the workers learn of an eviction."""
GROWTH_INTERVAL_PER_SEQUENCE_S, MAX_GROWTH_INTERVAL_S = 0.005, 1.0
"""A prediction sorts all sequences several times, and one of many sequences changes it little."""


class _Growth(NamedTuple):
    """The three growth counts of `CacheDemand`."""

    protected_count: int
    expected_count: int
    imminent_count: int


class CacheManager:
    """Admits, preempts and evicts. No other part takes cache for a lack of memory."""

    def __init__(self, table: SequenceTable, max_context_tokens: int) -> None:
        self.capacity = Capacity()
        self.demand = CacheDemand()
        self.preemption_count = 0
        self._table = table
        self._max_context_tokens = max_context_tokens
        self._admission = AdmissionControl(table.admitted, table.queues.waiting, table.prefixes)
        self._used_count = 0
        self._desired_count = 0.0
        self._blocked_since_s = math.inf  # since when some sequence has waited for memory
        self._growth = _Growth(0, 0, 0)
        self._growth_s = -math.inf  # the time of that prediction
        self._growth_limits: tuple[float, int] | None = None  # its inputs from `capacity`

    def list_admissible_sequences(self) -> list[Sequence]:
        return self._admission.get_candidates(self._get_limited_capacity())

    def admit_sequence(self, now_s: float, sequence: Sequence) -> None:
        self._admission.record_admission(sequence)
        self._table.admit_sequence(now_s, sequence)

    def find_oversized_sequences(self, now_s: float, is_capacity_settled: bool) -> list[Sequence]:
        token_count = self.capacity.admission_token_count
        return self._admission.find_oversized_sequences(now_s, token_count, is_capacity_settled)

    def evict_prefixes(self, now_s: float, token_count: int, busy_ids: Collection[int]) -> None:
        """Make all cache fit in `token_count` entries. Rows in flight access `busy_ids`."""
        used_count, prefixes = self._admission.reserved_token_count, self._table.prefixes
        reserve_count = min(int(EVICTION_RESERVE_RATIO * token_count), MAX_EVICTION_RESERVE_TOKENS)
        max_count = min(
            token_count - reserve_count - used_count, prefixes.get_retention_limit(used_count)
        )
        max_extent_count = MAX_ADMITTED_COUNT - len(self._table.admitted)
        prefixes.evict_extents(now_s, max(max_count, 0), max_extent_count, busy_ids)

    def refresh_demand(self, now_s: float, elapsed_s: float, token_gap_s: float) -> Load:
        """Preempt if memory has run out, order the waiting queue, and replace `demand`."""
        self._preempt_excess(now_s)
        self._admission.promote_low_usage_keys(now_s, self.capacity.admission_token_count)
        growth = self._update_growth(now_s, token_gap_s)
        if timing := self.capacity.timing:
            self._displace_sequences(now_s, timing.cost.token_s * timing.bottleneck_factor)
        fitting = self._admission.find_fitting_sequences(self._get_limited_capacity())
        load = count_load(self._table, fitting)
        is_blocked = load.has_blocked_sequences
        self._blocked_since_s = min(self._blocked_since_s, now_s) if is_blocked else math.inf
        self._update_desired_count(elapsed_s, load.queued_token_count)
        imminent_count = self._used_count + growth.imminent_count
        self.demand = CacheDemand(
            used_token_count=self._used_count,
            desired_token_count=max(int(self._desired_count), imminent_count),
            growth_token_count=growth.protected_count,
            expected_growth_token_count=growth.expected_count,
            imminent_growth_token_count=growth.imminent_count,
            max_waiting_token_count=load.max_waiting_token_count,
            running_count=load.total.running_count,
            context_token_count=load.total.running_token_count,
            waiting_count=load.total.waiting_count,
            replay_token_count=load.total.replay_token_count,
            reused_ratio=self._table.prefixes.hit_ratio,
            is_cache_full=now_s - self._blocked_since_s > FULL_CACHE_DELAY_S,
            has_detached_sequences=load.has_detached_sequences,
        )
        return load

    def _preempt_excess(self, now_s: float) -> None:
        table = self._table
        self._used_count = sum(sequence.cache_token_count for sequence in table.admitted.values())
        self._used_count += table.prefixes.pinned_token_count
        victims = self._admission.iterate_victims()
        while self._used_count > self.capacity.preemption_token_count:
            self._preempt_sequence(now_s, next(victims))
        self._count_reservations()

    def _displace_sequences(self, now_s: float, token_s: float) -> None:
        capacity = self.capacity
        if displaced := self._admission.find_displaced_sequences(
            now_s, capacity.admission_token_count, capacity.max_token_count, token_s
        ):
            for sequence in displaced:
                self._preempt_sequence(now_s, sequence)
            self._count_reservations()

    def _preempt_sequence(self, now_s: float, sequence: Sequence) -> None:
        prefixes = self._table.prefixes
        self._used_count -= sequence.cache_token_count + prefixes.pinned_token_count
        self.preemption_count += 1
        self._table.readmit_sequence(now_s, sequence)
        self._used_count += prefixes.pinned_token_count

    def _update_growth(self, now_s: float, token_gap_s: float) -> _Growth:
        limits = (self.capacity.first_limited_sequence_id, self.capacity.max_token_count)
        interval_s = GROWTH_INTERVAL_PER_SEQUENCE_S * len(self._table.admitted)
        is_stale = now_s - self._growth_s >= min(interval_s, MAX_GROWTH_INTERVAL_S)
        if is_stale or limits != self._growth_limits or not any(self._growth):
            self._growth = self._count_growth(token_gap_s, limits)
            self._growth_s, self._growth_limits = now_s, limits
        return self._growth

    def _count_growth(self, token_gap_s: float, limits: tuple[float, int]) -> _Growth:
        predictor = self._table.growth
        min_count = self._admission.reserved_token_count - self._used_count
        protected_count = predictor.count_protected_growth(*limits, uses_max_tokens=True)
        expected_count = min(protected_count, predictor.count_expected_growth(token_gap_s))
        # The expected peak is the larger one only if no plan has space for all `max_tokens`.
        expected_peak_count = predictor.count_protected_growth(*limits, uses_max_tokens=False)
        return _Growth(
            max(min_count, protected_count, expected_peak_count),
            max(min_count, expected_count),
            min(predictor.count_imminent_growth(token_gap_s), expected_count),
        )

    def _update_desired_count(self, elapsed_s: float, queued_count: int) -> None:
        max_queued_count = max(self._max_context_tokens, MAX_QUEUED_CACHE_RATIO * self._used_count)
        reserved_count = self._admission.reserved_token_count
        retained_count = self._table.prefixes.hit_ratio * DESIRED_RETAINED_RATIO * reserved_count
        self._desired_count = max(
            reserved_count + min(queued_count, max_queued_count) + retained_count,
            self._desired_count * math.exp(-min(elapsed_s, 1) / DESIRED_CACHE_DECAY_S),
        )

    def _count_reservations(self) -> None:
        self._admission.count_reservations(
            self._get_limited_capacity(), self._used_count, self._table.next_sequence_id
        )

    def _get_limited_capacity(self) -> int:
        capacity = self.capacity
        return self._admission.limit_capacity(
            capacity.admission_token_count, capacity.admission_limit
        )
