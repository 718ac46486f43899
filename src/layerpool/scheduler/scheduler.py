"""Continuous batching: a pipeline's sequences, from their arrival to the commit of their tokens."""

from __future__ import annotations

import math
from collections import Counter
from collections.abc import Callable

import numpy as np

from layerpool.models.interface import BLOCK_TOKEN_COUNT, ModelManifest
from layerpool.planner.interface import PipelineTiming
from layerpool.protocol.messages import (
    LogEntry,
    RequestFailure,
    StageLengths,
    TokenRun,
    TrustedCache,
)
from layerpool.protocol.plans import Stage
from layerpool.protocol.requests import GenerationRequest
from layerpool.protocol.routes import Route
from layerpool.scheduler.admission import MAX_ADMITTED_COUNT, AdmissionControl
from layerpool.scheduler.budget import Budget, BudgetPolicy, Demand
from layerpool.scheduler.growth import GrowthPredictor
from layerpool.scheduler.handover import HANDOVER_TIMEOUT_S
from layerpool.scheduler.microbatches import IssuedMicrobatch, MicrobatchBuilder
from layerpool.scheduler.prefixes import PrefixCache
from layerpool.scheduler.progress import ProgressTracker
from layerpool.scheduler.prompt_route import PromptRoutePolicy
from layerpool.scheduler.queues import SequenceQueues
from layerpool.scheduler.replay import get_replay_timing
from layerpool.scheduler.sequences import Sequence

DETACHED_GRACE_S = 5.0
ADOPTED_GRACE_S = 20.0
PREFILL_PAUSE_S = 1.0
MAX_READY_DELAY_S = 0.25
"""A stream that has waited this long for a microbatch gets one beyond the budget's count."""
MIN_READY_DELAY_RATIO = 1.25
"""Of the interval between two results. Streams that wait less never merge with the next result's,
so the excess microbatches of slow stages would persist, and none would carry prefill."""
# Demand is recounted in a pass over all sequences; this keeps that to a few percent of a core.
REFRESH_INTERVAL_PER_SEQUENCE_S = 0.0002
MAX_REFRESH_INTERVAL_S = 0.6
MAX_IN_FLIGHT_HEADER_BYTES = 32 * 2**20
"""Of each route. A connection closes when its send buffer overflows."""
MAX_IN_FLIGHT_COUNT = 256
"""Of each route. Splits can double it, and a worker queues `MAX_QUEUED_MICROBATCH_COUNT`."""
DESIRED_CACHE_DECAY_S = 300.0
FULL_CACHE_DELAY_S = 5.0  # a shorter wait costs less than a failing worker's pauses
MAX_QUEUED_CACHE_RATIO = 0.12
"""Of the cache in use: the most that the planner is asked to add for waiting sequences."""
EVICTION_RESERVE_RATIO, MAX_EVICTION_RESERVE_TOKENS = 0.1, 16_384
"""Of the capacity, for the entries that are computed before the workers learn of an eviction."""


class Scheduler:
    def __init__(self, manifest: ModelManifest, reuses_prefixes: bool = True) -> None:
        self.sequences: dict[str, Sequence] = {}  # by request id
        self.admitted: dict[int, Sequence] = {}  # by sequence id, oldest first
        self.in_flight: dict[int, IssuedMicrobatch] = {}  # in issue order
        self.changed_sequences: set[Sequence] = set()  # drained by the sequence log
        self.next_sequence_id = 1
        self.next_microbatch_id = 0
        self.timing: PipelineTiming | None = None
        self.prompt_timing: PipelineTiming | None = None
        self.has_prompt_route = False  # in the newest plan
        self.is_prompt_route_revoked = False  # until the plan that replaces it is live
        self.prefix_pull_token_s = math.inf  # 0 if the prompt route's owners have all of the cache
        self.admission_capacity = 0  # cache entries per layer
        self.preemption_capacity: float = math.inf  # until the leader has counted it
        self.max_capacity = 0  # of the plan with the most room, without standbys
        self.admission_limit: int | None = None  # a lower capacity for new requests, during a move
        self.first_limited_sequence_id: float = math.inf  # the first one admitted under that limit
        self.growth_token_count = 0  # that a move leaves room for, beyond `cache_token_count`
        self.expected_growth_token_count = 0  # the part of that for moves that vacate no node
        self.imminent_growth_token_count = 0  # the part of that which every plan needs room for
        self.max_waiting_token_count = 0
        self.is_cache_full = False  # requests have waited for memory for `FULL_CACHE_DELAY_S`
        self._blocked_since_s = math.inf
        self.demand = Demand()  # of both routes
        self.has_detached_sequences = True  # which `demand` omits; assumed until the first count
        self.key_waiting_counts: Counter[str] = Counter()  # `demand.waiting_count` by API key id
        self.budget = Budget()
        self.cache_token_count = 0  # without retained blocks
        self.desired_cache_token_count = 0.0
        self.committed_token_count = 0
        self.generated_token_count = 0
        self.preemption_count = 0
        self.prefixes = PrefixCache(manifest.max_context_tokens, reuses_prefixes)
        self.progress = ProgressTracker()
        self._manifest = manifest
        self._policy = BudgetPolicy()
        self._prompt_policy = PromptRoutePolicy()
        self._queues = SequenceQueues(self._prompt_policy)
        self.handovers = self._queues.handovers
        self._admission = AdmissionControl(self.admitted, self._queues.waiting, self.prefixes)
        self._growth = GrowthPredictor(self.admitted, self.prefixes, manifest.max_context_tokens)
        self._builder = MicrobatchBuilder(
            manifest,
            self._queues,
            self._prompt_policy,
            self._get_admissible_sequences,
            self._admit_sequence,
        )
        self._awaited_count = 0  # microbatches of the decode route without a result
        self._awaited_prompt_s = 0.0  # sum of `bottleneck_s` of those of the prompt route
        self._refreshed_s = -math.inf
        self._prefill_resume_s = -math.inf
        self._prompt_revocation_s = -math.inf

    # Requests.

    def attach_request(
        self, now_s: float, request: GenerationRequest, known_token_ids: list[int]
    ) -> Sequence:
        """Start, resume or claim a request. `known_token_ids` must not complete it."""
        sequence = self.sequences.get(request.request_id)
        if sequence is None:
            sequence = Sequence(request.request_id, None, [])
            self.sequences[request.request_id] = sequence
        is_unclaimed = sequence.request is None
        sequence.request, sequence.prompt_length = request, len(request.prompt_token_ids)
        sequence.output_token_ids += known_token_ids[len(sequence.output_token_ids) :]
        sequence.expiry_s = None
        if is_unclaimed:
            sequence.last_progress_s = now_s
        self._queues.dequeue_sequence(sequence)
        if not sequence.sequence_id:
            self.prefixes.match_prefix(sequence)
        elif is_unclaimed:
            self.prefixes.index_adopted_sequence(sequence)
        if sequence.has_started:
            sequence.mark_replay()
        elif is_unclaimed:
            self._queues.waiting.assign_priority(now_s, sequence, request.api_key_id)
        self._queues.enqueue_sequence(now_s, sequence)
        return sequence

    def detach_request(self, now_s: float, request_id: str, is_gateway_lost: bool = False) -> None:
        """Stop computing at once; keep the cache briefly for a client that reconnects."""
        if sequence := self.sequences.get(request_id):
            sequence.expiry_s = now_s + (ADOPTED_GRACE_S if is_gateway_lost else DETACHED_GRACE_S)
            self._queues.dequeue_sequence(sequence)

    def discard_request(self, now_s: float, request_id: str) -> None:
        if sequence := self.sequences.get(request_id):
            self._remove_sequence(now_s, sequence)
            self.changed_sequences.add(sequence)

    def adopt_sequences(self, now_s: float, entries: list[LogEntry]) -> None:
        """Take over a previous leader's sequences. Call this before any other method.

        `entries` are in the order of their newest tokens, and continue in that order.
        """
        ranked_entries = enumerate(entries, -len(entries))
        for rank, entry in sorted(ranked_entries, key=lambda item: item[1].cache.sequence_id):
            if previous := self.sequences.get(entry.request_id):
                self._remove_sequence(now_s, previous)
            sequence = Sequence(
                entry.request_id,
                None,
                list(entry.token_ids),
                sequence_id=entry.cache.sequence_id,
                last_microbatch_id=rank,
                expiry_s=now_s + ADOPTED_GRACE_S,
                cached_token_count=entry.cached_token_count,
                adopted_api_key_id=entry.api_key_id,
            )
            sequence.set_prefix(entry.prefix)
            offset, cache = sequence.prefix_length, entry.cache
            sequence.committed_length = sequence.issued_length = offset + cache.committed_length
            sequence.retained_lengths = tuple(
                (end_layer, offset + length) for end_layer, length in cache.retained_lengths
            )
            self.prefixes.add_sequence(now_s, sequence)
            self.sequences[entry.request_id] = self.admitted[sequence.sequence_id] = sequence

    def expire_sequences(self, now_s: float, is_capacity_settled: bool) -> list[RequestFailure]:
        """Free unread sequences, and fail waiting ones that stay larger than the whole cache."""
        for sequence in list(self.sequences.values()):
            if sequence.expiry_s is not None and now_s >= sequence.expiry_s:
                self._remove_sequence(now_s, sequence)
        capacity, failures = self.admission_capacity, []
        for sequence in self._admission.find_oversized_sequences(
            now_s, capacity, is_capacity_settled
        ):
            self._remove_sequence(now_s, sequence)
            reason = (
                f"the request needs cache for {sequence.length} tokens, "
                f"but the pool's memory holds {capacity}"
            )
            failures.append(RequestFailure(sequence.request_id, reason))
        return failures

    def expire_revoked_keys(self, is_key_revoked: Callable[[str], bool]) -> None:
        """No client can claim a detached sequence of a revoked key, so its blocks go at once."""
        for sequence in self.sequences.values():
            if sequence.is_detached and is_key_revoked(sequence.api_key_id):
                sequence.expiry_s = -math.inf
        self.prefixes.expire_revoked_extents(is_key_revoked)

    def take_unprepared_sequences(self) -> list[Sequence]:
        """Return those that lack parameters. Call `requeue_sequence` once a sequence has them."""
        sequences = list(self._queues.unprepared)
        self._queues.unprepared.clear()
        return sequences

    def requeue_sequence(self, now_s: float, sequence: Sequence) -> None:
        if self.sequences.get(sequence.request_id) is sequence:
            self._queues.enqueue_sequence(now_s, sequence)

    def get_live_sequence_ids(self) -> set[int]:
        return {*self.prefixes.extents, *self._get_orphaned_ids()}

    def get_max_lengths(self) -> dict[int, int]:
        """Return the lengths to which the workers may truncate the finished extents."""
        busy_ids = self._get_orphaned_ids()
        return {k: e.length for k, e in self.prefixes.finished.items() if k not in busy_ids}

    def update_prompt_lengths(self, now_s: float) -> dict[int, int]:
        """Return `LiveSequences.prompt_lengths`. Call this on every tick."""
        batches = (batch for batch in self.in_flight.values() if batch.route is Route.PROMPT)
        row_extents = (row.extent_lengths for batch in batches for row in batch.rows)
        return self._builder.prompt_cache.update_lengths(now_s, self.admitted.values(), row_extents)

    def get_trusted_caches(self) -> list[TrustedCache]:
        caches = [sequence.trusted_cache for sequence in self.admitted.values()]
        return caches + self.prefixes.get_trusted_caches()

    def evict_prefixes(self, now_s: float, capacity: int) -> None:
        """Evict retained blocks until all cache fits in `capacity` entries per layer."""
        used_count = self._admission.reserved_token_count
        reserve_count = min(int(EVICTION_RESERVE_RATIO * capacity), MAX_EVICTION_RESERVE_TOKENS)
        max_count = min(
            capacity - reserve_count - used_count, self.prefixes.get_retention_limit(used_count)
        )
        self.prefixes.evict_extents(
            now_s,
            max(max_count, 0),
            MAX_ADMITTED_COUNT - len(self.admitted),
            self._get_orphaned_ids(),
        )

    def _get_orphaned_ids(self) -> set[int]:
        """Return the extents that rows in flight access for sequences that are not admitted."""
        sequence_ids: set[int] = set()
        for batch in self.in_flight.values():
            for row in batch.rows:
                if row.sequence_id not in self.admitted:
                    sequence_ids.update((key for key, _ in row.prefix), [row.sequence_id])
        return sequence_ids

    def get_oldest_awaited_id(self, route: Route) -> int | None:
        batches = (batch for batch in self.in_flight.values() if batch.route is route)
        return min((b.microbatch_id for b in batches if b.sampled_token_ids is None), default=None)

    def count_trusted_entries(self) -> list[int]:
        """Return, by layer, the number of entries in a complete copy of its cache."""
        differences = np.zeros(self._manifest.layer_count + 1, np.int64)
        committed_count = self.prefixes.finished_token_count
        for sequence in self.admitted.values():
            committed_count += sequence.committed_length - sequence.prefix_length
            start_layer = 0
            for end_layer, length in sequence.retained_lengths:
                if (extra_count := length - sequence.committed_length) > 0:
                    differences[start_layer] += extra_count
                    differences[end_layer] -= extra_count
                start_layer = end_layer
        counts: list[int] = (np.cumsum(differences)[:-1] + committed_count).tolist()
        return counts

    # Revocation.

    def discard_microbatches(self) -> None:
        self.in_flight.clear()
        self._awaited_count, self._awaited_prompt_s = 0, 0.0
        for sequence in self.admitted.values():
            sequence.issued_length = sequence.committed_length

    def revoke_prompt_route(self, now_s: float) -> None:
        """Discard that route's microbatches, and leave the decode route's alone.

        No fence removes what they have written. Each prompt in progress therefore continues under
        a new id, and reuses the committed blocks that the decode route confirms as its prefix.
        """
        self.in_flight = {k: b for k, b in self.in_flight.items() if b.route is Route.DECODE}
        self._awaited_prompt_s, self._prompt_revocation_s = 0.0, now_s
        self.is_prompt_route_revoked = True
        self.next_microbatch_id += 2  # so that each revocation raises the lowest valid id
        self.handovers.shorten_timeouts(now_s)
        for sequence in self.admitted.values():
            if sequence.needs_handover and sequence not in self.handovers.entries:
                sequence.issued_length, sequence.is_interrupted = sequence.committed_length, True
                self._queues.enqueue_sequence(now_s, sequence)

    def resume_sequences(
        self, now_s: float, decode_lengths: StageLengths, prompt_lengths: StageLengths
    ) -> None:
        """Rewind to the prefixes that the stages of each route reported."""
        self.prefixes.truncate_lost_blocks(
            lambda key: min((lengths.get(key, 0) for _, lengths in decode_lengths), default=0)
        )
        # The stream that has waited longest goes first, which shortens the longest pause.
        for sequence in sorted(self.admitted.values(), key=lambda s: s.last_microbatch_id):
            sequence_id = sequence.sequence_id
            if not self.prefixes.is_prefix_complete(sequence.prefix):
                self._readmit_sequence(now_s, sequence)
                continue
            self._queues.dequeue_sequence(sequence)
            sequence.rewind_cache(
                [(end_layer, lengths.get(sequence_id, 0)) for end_layer, lengths in decode_lengths],
                min((lengths.get(sequence_id, 0) for _, lengths in prompt_lengths), default=0),
            )
            if sequence.request and sequence.has_started:
                sequence.mark_replay()
            self._queues.enqueue_sequence(now_s, sequence)
        self.changed_sequences.update(self.admitted.values())
        self.progress.record_revocation()
        self._prefill_resume_s = now_s + PREFILL_PAUSE_S
        self._refreshed_s = -math.inf

    # Microbatches.

    def create_microbatch(self, now_s: float) -> IssuedMicrobatch | None:
        """Return the next microbatch of either route."""
        interval_s = REFRESH_INTERVAL_PER_SEQUENCE_S * len(self.sequences)
        # Overdue decodes bypass `microbatch_count`, so `decode_row_count` must have counted them.
        ready_s = next(iter(self._queues.ready.values()), now_s)
        is_stale = self._refreshed_s <= ready_s and now_s - ready_s > MAX_READY_DELAY_S
        if is_stale or now_s - self._refreshed_s >= min(interval_s, MAX_REFRESH_INTERVAL_S):
            self.refresh_budget(now_s)
        batch = self._create_decode_microbatch(now_s) or self._create_prompt_microbatch(now_s)
        if batch:
            self.in_flight[batch.microbatch_id] = batch
            self.next_microbatch_id += 2
        return batch

    def split_microbatch(self, part_id: int) -> None:
        """A worker has split the microbatch of which `part_id` is either part."""
        batch = self.in_flight.get(part_id - part_id % 2)
        if batch and 0 < batch.decode_row_count < len(batch.rows):
            deferred = batch.split_off_prompt_rows()
            self.in_flight[deferred.microbatch_id] = deferred

    def record_result(
        self,
        now_s: float,
        microbatch_id: int,
        end_layer: int,
        token_ids: list[int],
        route: Route = Route.DECODE,
    ) -> None:
        """Ignore a result that is unknown, repeated, incomplete or of another route."""
        batch = self.in_flight.get(microbatch_id)
        if (
            batch is None
            or batch.route is not route
            or batch.sampled_token_ids is not None
            or end_layer < max(row.exit_layer for row in batch.rows)
            or len(token_ids) != sum(row.sampling is not None for row in batch.rows)
        ):
            return
        batch.sampled_token_ids = token_ids
        if route is Route.PROMPT:
            self._prompt_policy.record_round_trip(
                now_s - batch.issued_s, len(batch.token_ids), batch.attended_token_count
            )
            awaited = (b for b in self.in_flight.values() if b.sampled_token_ids is None)
            self._awaited_prompt_s = sum(other.bottleneck_s for other in awaited)
            return
        if batch.is_deferred:
            return
        # Only in a full pipeline does a round trip equal the predicted gap.
        is_saturated = self._awaited_count >= batch.budget.microbatch_count - 1
        duration_s = now_s - batch.issued_s
        is_informative = batch.is_regular or duration_s > batch.budget.predicted_gap_s
        if end_layer == self._manifest.layer_count and is_saturated and is_informative:
            self._policy.record_round_trip(duration_s, batch.budget)
        self._awaited_count -= 1

    def commit_results(self, now_s: float) -> tuple[list[TokenRun], list[Sequence]]:
        """Commit the rows of each sequence in order.

        Returns the new tokens and the sequences that they finished.
        """
        runs: list[TokenRun] = []
        finished: list[Sequence] = []
        for batch in [b for b in self.in_flight.values() if b.sampled_token_ids is not None]:
            if all(
                row.start_position == sequence.committed_length
                for row, sequence in zip(batch.rows, batch.sequences, strict=True)
                if self.admitted.get(row.sequence_id) is sequence
            ):
                self._commit_microbatch(now_s, batch, runs, finished)
        self.generated_token_count += len(runs)
        return runs, finished

    def complete_handovers(self, now_s: float, stages: tuple[Stage, ...]) -> None:
        """Give the decode route, of `stages`, the sequences whose handover has ended."""
        for sequence, length in self.handovers.pop_finished(now_s, stages):
            if length < sequence.committed_length:
                if now_s - self._prompt_revocation_s > HANDOVER_TIMEOUT_S:
                    self._prompt_policy.suspend_route(now_s)
                sequence.committed_length = sequence.issued_length = length
                self.changed_sequences.add(sequence)
            sequence.needs_handover = False
            self.prefixes.publish_blocks(sequence)
            if sequence.is_interrupted:
                self._readmit_sequence(now_s, sequence)
            else:
                self._queues.enqueue_sequence(now_s, sequence)

    def refresh_budget(self, now_s: float) -> None:
        """Recount memory and demand, preempt if memory has run out, and size the microbatches."""
        elapsed_s, self._refreshed_s = now_s - self._refreshed_s, now_s
        self._queues.waiting.promote_overdue_sequence(now_s)
        self._refresh_memory(now_s)
        fitting = self._admission.find_fitting_sequences(self._get_limited_capacity())
        interactive, batch, pending = Demand(), Demand(), []
        demand, queued_count, max_waiting_count = Demand(), 0, 0
        key_counts = self.key_waiting_counts = Counter()
        blocked_since_s, self._blocked_since_s = min(self._blocked_since_s, now_s), math.inf
        self.has_detached_sequences = False
        for sequence in self.sequences.values():
            if sequence.expiry_s is not None:
                self.has_detached_sequences = True
                continue
            if (
                sequence.sequence_id
                and sequence.is_decoding
                and sequence not in self._queues.prefilling
            ):
                running = batch if sequence.is_batch else interactive
                running.running_count += 1
                running.running_token_count += sequence.length
                running.prefixed_token_count += sequence.length * bool(sequence.prefix)
            elif sequence.sequence_id or sequence in fitting:
                pending.append(sequence)
                demand.add_prefill(sequence, sequence.committed_length)
                key_counts[sequence.api_key_id] += 1
            else:
                self._blocked_since_s = blocked_since_s
                demand.waiting_count += 1
                key_counts[sequence.api_key_id] += 1
            if not sequence.sequence_id:
                queued_count += sequence.reserved_token_count
                max_waiting_count = max(max_waiting_count, sequence.cache_token_count)
        self.is_cache_full = now_s - self._blocked_since_s > FULL_CACHE_DELAY_S
        demand.add_demand(interactive)
        demand.add_demand(batch)
        self.demand, self.max_waiting_token_count = demand, max_waiting_count
        self.progress.update_sequences(self.admitted, pending)

        max_queued_count = max(
            self._manifest.max_context_tokens, MAX_QUEUED_CACHE_RATIO * self.cache_token_count
        )
        self.desired_cache_token_count = max(
            self._admission.reserved_token_count + min(queued_count, max_queued_count),
            self.desired_cache_token_count * math.exp(-min(elapsed_s, 1) / DESIRED_CACHE_DECAY_S),
        )
        if self.timing is None:
            return
        self._prompt_policy.prefix_pull_token_s = self.prefix_pull_token_s
        self._prompt_policy.update_policy(
            now_s,
            elapsed_s,
            self.prompt_timing if self.has_prompt_route else None,
            demand,
            self.timing,
        )
        replays = [sequence for sequence in pending if sequence.is_replay]
        self._prompt_policy.release_slow_replay(now_s, replays, self.timing, demand)
        self._divide_prefill(now_s, pending, interactive, batch)
        if not (interactive.running_count or interactive.waiting_count):
            interactive, batch = batch, interactive
        allows_prefill = now_s >= self._prefill_resume_s and not self._has_deferred_rows()
        timing = get_replay_timing(self.timing, pending, self.budget, self._manifest.layer_count)
        self._builder.all_layers_ratio = timing.bottleneck_factor / self.timing.bottleneck_factor
        self.budget = self._policy.compute_budget(
            timing, interactive, batch, elapsed_s, allows_prefill
        )

    def _has_deferred_rows(self) -> bool:
        return any(batch.is_deferred for batch in self.in_flight.values())

    def _refresh_memory(self, now_s: float) -> None:
        admission, capacity = self._admission, self.admission_capacity
        self.cache_token_count = sum(s.cache_token_count for s in self.admitted.values())
        self.cache_token_count += self.prefixes.pinned_token_count
        victims = admission.iterate_victims()
        while self.cache_token_count > self.preemption_capacity:
            self._preempt_sequence(now_s, next(victims))
        self._count_reservations()
        if admission.promote_overdue_streams(now_s, capacity):
            self._count_reservations()
        admission.promote_low_usage_keys(now_s, capacity)
        min_growth_count = admission.reserved_token_count - self.cache_token_count
        limits = (self.first_limited_sequence_id, self.max_capacity)
        protected_count = self._growth.count_protected_growth(*limits, uses_max_tokens=True)
        gap_s = self.budget.predicted_gap_s
        expected_count = min(protected_count, self._growth.count_expected_growth(gap_s))
        # The expected peak is the larger one only if no plan has room for all `max_tokens`.
        expected_peak_count = self._growth.count_protected_growth(*limits, uses_max_tokens=False)
        self.growth_token_count = max(min_growth_count, protected_count, expected_peak_count)
        self.expected_growth_token_count = max(min_growth_count, expected_count)
        imminent_count = self._growth.count_imminent_growth(gap_s)
        self.imminent_growth_token_count = min(imminent_count, expected_count)
        if self.timing and (
            displaced := admission.find_displaced_sequences(now_s, capacity, self.max_capacity)
        ):
            for sequence in displaced:
                self._preempt_sequence(now_s, sequence)
            self._count_reservations()

    def _count_reservations(self) -> None:
        capacity = self._get_limited_capacity()
        self._admission.count_reservations(capacity, self.cache_token_count, self.next_sequence_id)

    def _divide_prefill(
        self, now_s: float, pending: list[Sequence], interactive: Demand, batch: Demand
    ) -> None:
        """Add to `interactive` and `batch` the part of `pending` that the decode route computes."""
        shared = {False: Demand(), True: Demand()}  # either route may start these; by `is_batch`
        backlog = Demand()  # of the prompt route
        for sequence in pending:
            if not sequence.sequence_id:
                self.prefixes.match_prefix(sequence)
                if self.prefixes.is_prefix_pending(sequence):
                    continue  # another sequence computes its next blocks, and is counted
            is_accepted = self._prompt_policy.accepts_sequence(sequence)
            if is_accepted:
                backlog.add_prefill(sequence, sequence.issued_length)
            if sequence.needs_handover:
                self._queues.enqueue_sequence(now_s, sequence)
            elif is_accepted and not sequence.is_replay:
                shared[sequence.is_batch].add_prefill(sequence, sequence.prefix_length)
            else:
                demand = batch if sequence.is_batch else interactive
                demand.add_prefill(sequence, sequence.committed_length)
        ratio = self._prompt_policy.get_overflow_ratio(backlog, self.demand.running_count)
        interactive.add_demand(shared[False], ratio)
        batch.add_demand(shared[True], ratio)
        self._builder.has_overflow = ratio > 0

    def _is_route_congested(self, route: Route) -> bool:
        sizes = [batch.header_bytes for batch in self.in_flight.values() if batch.route is route]
        return len(sizes) >= MAX_IN_FLIGHT_COUNT or sum(sizes) >= MAX_IN_FLIGHT_HEADER_BYTES

    def _create_decode_microbatch(self, now_s: float) -> IssuedMicrobatch | None:
        is_full = self._awaited_count >= self.budget.microbatch_count
        interval_s = self.budget.predicted_gap_s / self.budget.microbatch_count
        max_delay_s = max(MAX_READY_DELAY_S, MIN_READY_DELAY_RATIO * interval_s)
        is_overdue = now_s - next(iter(self._queues.ready.values()), now_s) > max_delay_s
        if (
            self.timing is None
            or (is_full and not is_overdue)
            or self._is_route_congested(Route.DECODE)
        ):
            return None
        batch = IssuedMicrobatch(self.next_microbatch_id, Route.DECODE, now_s, self.budget)
        batch.is_regular = not is_full and not self._has_deferred_rows()
        self._builder.fill_decode_microbatch(batch, self.timing)
        if not batch.rows:
            return None
        self._awaited_count += 1
        return batch

    def _create_prompt_microbatch(self, now_s: float) -> IssuedMicrobatch | None:
        policy = self._prompt_policy
        if (
            not self.has_prompt_route
            or self.is_prompt_route_revoked
            or policy.timing is None
            or not policy.is_chunk_due(now_s, self._awaited_prompt_s)
            or self.handovers.is_congested(now_s)
            or self._is_route_congested(Route.PROMPT)
        ):
            return None
        batch = IssuedMicrobatch(self.next_microbatch_id, Route.PROMPT, now_s, self.budget)
        self._builder.fill_prompt_microbatch(batch, policy.timing)
        if not batch.rows:
            return None
        token_count = len(batch.token_ids)
        batch.bottleneck_s = policy.record_chunk(now_s, token_count, batch.attended_token_count)
        self._awaited_prompt_s += batch.bottleneck_s
        return batch

    def _get_admissible_sequences(self) -> list[Sequence]:
        return self._admission.get_candidates(self._get_limited_capacity())

    def _get_limited_capacity(self) -> int:
        return self._admission.limit_capacity(self.admission_capacity, self.admission_limit)

    def _admit_sequence(self, now_s: float, sequence: Sequence) -> None:
        self._queues.waiting.remove_sequence(sequence)
        sequence.sequence_id = self.next_sequence_id
        self.next_sequence_id += 1
        self.admitted[sequence.sequence_id] = sequence
        self._queues.prefilling[sequence] = now_s
        self._admission.record_admission(sequence)
        if self._prompt_policy.accepts_sequence(sequence):
            self._prompt_policy.record_prompt(sequence.unissued_count)
        self.prefixes.add_sequence(now_s, sequence)

    def _commit_microbatch(
        self, now_s: float, batch: IssuedMicrobatch, runs: list[TokenRun], finished: list[Sequence]
    ) -> None:
        del self.in_flight[batch.microbatch_id]
        self.committed_token_count += len(batch.token_ids)
        sampled_token_ids = iter(batch.sampled_token_ids or ())
        is_decode = batch.route is Route.DECODE
        for row, sequence in zip(batch.rows, batch.sequences, strict=True):
            token_id = next(sampled_token_ids) if row.sampling else None
            if self.admitted.get(row.sequence_id) is not sequence:
                continue
            sequence.commit_row(row)
            self.changed_sequences.add(sequence)
            if is_decode and sequence.committed_length % BLOCK_TOKEN_COUNT < row.token_count:
                self.prefixes.publish_blocks(sequence)  # the row has completed a block
            output = sequence.output_token_ids
            if token_id is None or row.token_index != len(output):
                if sequence.needs_handover:
                    self._queues.enqueue_sequence(now_s, sequence)
                continue
            output.append(token_id)
            sequence.last_microbatch_id, sequence.last_progress_s = batch.microbatch_id, now_s
            cached_count = 0 if row.token_index else sequence.prefix_length
            sequence.cached_token_count += cached_count
            runs.append(TokenRun(sequence.request_id, row.token_index, [token_id], cached_count))
            assert sequence.request is not None
            if sequence.request.is_finished(output, self._manifest.end_token_ids):
                self.prefixes.publish_blocks(sequence)  # an adopted one may have completed none
                self._remove_sequence(now_s, sequence)
                finished.append(sequence)
            else:
                self._queues.enqueue_sequence(now_s, sequence)

    def _preempt_sequence(self, now_s: float, sequence: Sequence) -> None:
        self.cache_token_count -= sequence.cache_token_count + self.prefixes.pinned_token_count
        self.preemption_count += 1
        self._readmit_sequence(now_s, sequence)
        self.cache_token_count += self.prefixes.pinned_token_count

    def _readmit_sequence(self, now_s: float, sequence: Sequence) -> None:
        """Take the cache of `sequence`, and make it wait for admission again."""
        self._queues.dequeue_sequence(sequence)
        del self.admitted[sequence.sequence_id]
        self.changed_sequences.add(sequence)
        self.prefixes.release_sequence(now_s, sequence)
        sequence.set_prefix(())
        sequence.unpinned_token_count = sequence.fenced_length = 0
        sequence.sequence_id = sequence.committed_length = sequence.issued_length = 0
        sequence.retained_lengths = ()
        sequence.needs_handover = sequence.is_interrupted = False
        if sequence.has_started:
            sequence.mark_replay()
        self._queues.enqueue_sequence(now_s, sequence)

    def _remove_sequence(self, now_s: float, sequence: Sequence) -> None:
        self._queues.dequeue_sequence(sequence)
        if self.admitted.pop(sequence.sequence_id, None):
            self.prefixes.release_sequence(now_s, sequence)
            self._growth.record_end(sequence)
        del self.sequences[sequence.request_id]
