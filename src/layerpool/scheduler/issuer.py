"""Decides when each route gets a microbatch, and how the prefill is divided between the routes."""

from __future__ import annotations

import math

from layerpool.models.interface import ModelManifest
from layerpool.protocol.routes import Route
from layerpool.scheduler.budget import Budget, BudgetPolicy
from layerpool.scheduler.builder import MicrobatchBuilder
from layerpool.scheduler.demand import TierDemand
from layerpool.scheduler.hops import HopEstimator
from layerpool.scheduler.in_flight import InFlightTable
from layerpool.scheduler.load import Load
from layerpool.scheduler.memory import CacheManager
from layerpool.scheduler.microbatches import IssuedMicrobatch
from layerpool.scheduler.prompt_route import PromptRoutePolicy
from layerpool.scheduler.replay import get_replay_timing
from layerpool.scheduler.speculation.speculator import Speculator
from layerpool.scheduler.table import SequenceTable

PREFILL_PAUSE_S = 1.0
MAX_BYPASS_S = 10.0
"""Of the slowest stage's time: what short chunks may take while one long chunk is in flight."""
MAX_READY_DELAY_S = 0.25
"""A stream that has waited this long for a microbatch gets one beyond the budget's count."""
MIN_READY_DELAY_RATIO = 1.25
"""Of the interval between two results. Streams that wait less never merge with the next result's,
so the excess microbatches of slow stages would persist, and none would carry prefill."""


class MicrobatchIssuer:
    def __init__(
        self,
        manifest: ModelManifest,
        table: SequenceTable,
        cache: CacheManager,
        in_flight: InFlightTable,
        prompt_policy: PromptRoutePolicy,
        speculator: Speculator,
    ) -> None:
        self.budget = Budget()
        self.has_prompt_route = False  # in the newest plan
        self.is_prompt_route_revoked = False  # until the plan that replaces it is live
        self._layer_count = manifest.layer_count
        self._table = table
        self._cache = cache
        self._in_flight = in_flight
        self._policy = BudgetPolicy()
        self._hops = HopEstimator()
        self._prompt_policy = prompt_policy
        self._builder = MicrobatchBuilder(
            manifest,
            table.queues,
            prompt_policy,
            cache.list_admissible_sequences,
            cache.admit_sequence,
            speculator,
        )
        self._prefill_resume_s = -math.inf

    def pause_prefill(self, now_s: float) -> None:
        """Pause prefill for `PREFILL_PAUSE_S`.

        The first microbatches after a fence carry only decodes.
        """
        self._prefill_resume_s = now_s + PREFILL_PAUSE_S

    def update_budget(self, now_s: float, elapsed_s: float, load: Load) -> None:
        """Size the microbatches of both routes."""
        capacity, prompt_policy = self._cache.capacity, self._prompt_policy
        if (timing := capacity.timing) is None:
            return
        timing = self._hops.correct_timing(timing)
        prompt_policy.prefix_pull_token_s = capacity.prefix_pull_token_s
        prompt_timing = capacity.prompt_timing if self.has_prompt_route else None
        prompt_policy.update_route(now_s, elapsed_s, prompt_timing, load.total, timing)
        interactive, batch = self._divide_prefill(now_s, load)
        if not (interactive.decode.running_count or interactive.waiting_count):
            interactive, batch = batch, interactive
        allows_prefill = now_s >= self._prefill_resume_s and not self._in_flight.has_deferred_rows()
        replay_timing = get_replay_timing(timing, load.pending, self.budget, self._layer_count)
        self._builder.all_layers_ratio = replay_timing.bottleneck_factor / timing.bottleneck_factor
        self.budget = self._policy.compute_budget(
            replay_timing, prompt_policy.timing, interactive, batch, elapsed_s, allows_prefill
        )
        prompt_policy.update_pacing(self.budget, interactive.prompt, load.total.prefill_position)

    def is_decode_microbatch_due(self) -> bool:
        """Return whether the route has capacity for one, or a result is about to be committed."""
        in_flight = self._in_flight
        return in_flight.awaited_decode_count < self.budget.microbatch_count or any(
            batch.route is Route.DECODE and batch.sampled_token_ids is not None
            for batch in in_flight.batches.values()
        )

    def issue_microbatch(self, now_s: float) -> IssuedMicrobatch | None:
        batch = (
            self._create_decode_microbatch(now_s)
            or self._create_prompt_microbatch(now_s, is_short=True)
            or self._create_prompt_microbatch(now_s, is_short=False)
        )
        if batch:
            self._in_flight.add_microbatch(batch)
        return batch

    def record_round_trip(self, now_s: float, batch: IssuedMicrobatch, end_layer: int) -> None:
        """Correct the predictions. The result of `batch` has just been recorded."""
        duration_s = now_s - batch.issued_s
        if batch.route is Route.PROMPT:
            self._prompt_policy.record_round_trip(
                duration_s, len(batch.token_ids), batch.attended_token_count
            )
        elif not (batch.is_deferred or batch.drafts) and end_layer == self._layer_count:
            if batch.residence_s is not None and (timing := self._cache.capacity.timing):
                self._hops.record_round_trip(
                    now_s, duration_s, batch.residence_s, len(batch.token_ids), timing
                )
            # Only in a full pipeline does a round trip equal the predicted gap.
            awaited_count = self._in_flight.awaited_decode_count + 1
            is_saturated = awaited_count >= batch.budget.microbatch_count - 1
            if is_saturated and (batch.is_regular or duration_s > batch.budget.predicted_gap_s):
                self._policy.record_round_trip(duration_s, batch.budget)

    def update_prompt_lengths(self, now_s: float) -> dict[int, int]:
        batches = (
            batch for batch in self._in_flight.batches.values() if batch.route is Route.PROMPT
        )
        row_extents = (row.extent_lengths for batch in batches for row in batch.rows)
        admitted = self._table.admitted.values()
        return self._builder.prompt_cache.update_lengths(now_s, admitted, row_extents)

    def _divide_prefill(self, now_s: float, load: Load) -> tuple[TierDemand, TierDemand]:
        """Return the interactive and the batch tier, with `load.pending` divided by route."""
        prefixes = self._table.prefixes
        tiers = TierDemand(load.interactive), TierDemand(load.batch)
        for sequence in load.pending:
            tier = tiers[sequence.is_batch]
            if not sequence.is_admitted:
                prefixes.match_prefix(sequence)
                if prefixes.is_prefix_pending(sequence):
                    continue  # another sequence computes its next blocks, and is counted
            if sequence.needs_handover:
                self._table.queues.enqueue_sequence(now_s, sequence)
            if self._prompt_policy.accepts_sequence(sequence):
                tier.prompt.add_prefill(sequence, sequence.issued_length)
                tier.overflow_token_count += sequence.unissued_count * (not sequence.needs_handover)
            elif not sequence.needs_handover:
                tier.decode.add_prefill(sequence, sequence.committed_length)
        return tiers

    def _create_decode_microbatch(self, now_s: float) -> IssuedMicrobatch | None:
        in_flight, timing = self._in_flight, self._cache.capacity.timing
        is_full = in_flight.awaited_decode_count >= self.budget.microbatch_count
        interval_s = self.budget.predicted_gap_s / self.budget.microbatch_count
        max_delay_s = max(MAX_READY_DELAY_S, MIN_READY_DELAY_RATIO * interval_s)
        is_overdue = now_s - next(iter(self._table.queues.ready.values()), now_s) > max_delay_s
        if (
            timing is None
            or (is_full and not is_overdue)
            or in_flight.is_route_congested(Route.DECODE)
        ):
            return None
        batch = IssuedMicrobatch(in_flight.next_microbatch_id, Route.DECODE, now_s, self.budget)
        batch.is_regular = not is_full and not in_flight.has_deferred_rows()
        self._builder.fill_decode_microbatch(batch, timing)
        return batch if batch.rows else None

    def _create_prompt_microbatch(self, now_s: float, is_short: bool) -> IssuedMicrobatch | None:
        in_flight, policy = self._in_flight, self._prompt_policy
        max_token_count = self._cache.capacity.max_prompt_token_count
        if (
            not self.has_prompt_route
            or self.is_prompt_route_revoked
            or policy.timing is None
            or not policy.is_chunk_due(now_s, in_flight.get_awaited_prompt_s(is_short), is_short)
            or in_flight.count_awaited_prompt_tokens(is_short) >= max_token_count
            or (is_short and in_flight.get_bypass_s() > MAX_BYPASS_S)
            or self._table.queues.handovers.is_congested(now_s)
            or in_flight.is_route_congested(Route.PROMPT)
        ):
            return None
        batch = IssuedMicrobatch(in_flight.next_microbatch_id, Route.PROMPT, now_s, self.budget)
        batch.is_short = is_short
        batch.bypasses_replay = is_short and in_flight.has_replay_chunks()
        self._builder.fill_prompt_microbatch(batch, policy.timing)
        if not batch.rows:
            return None
        token_count = len(batch.token_ids)
        batch.bottleneck_s = policy.record_chunk(
            now_s, token_count, batch.attended_token_count, is_short
        )
        return batch
