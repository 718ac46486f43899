"""Fills a microbatch of either route with rows."""

from __future__ import annotations

import math
from collections.abc import Callable, Iterable
from itertools import chain, islice

from msgspec.structs import astuple

from layerpool.models.interface import ModelManifest
from layerpool.planner.interface import PipelineTiming
from layerpool.protocol.messages import Row
from layerpool.protocol.routes import Route
from layerpool.scheduler.budget import Budget
from layerpool.scheduler.microbatches import IssuedMicrobatch
from layerpool.scheduler.prompt_cache import PromptCacheLedger
from layerpool.scheduler.prompt_route import PromptRoutePolicy
from layerpool.scheduler.queues import SequenceQueues
from layerpool.scheduler.selection import PrefillSelector
from layerpool.scheduler.sequences import MAX_DECODE_ROW_TOKENS, Sequence
from layerpool.scheduler.speculation.speculator import Speculator
from layerpool.scheduler.states import SequenceState

MAX_MICROBATCH_BYTES = 8 * 2**20
MAX_DECODE_ACTIVATION_BYTES = 32 * 2**20
"""Both also bound the cache entries that a job writes to one layer, since a replay copies them."""
MAX_ROW_GROUP_HEADER_BYTES = 4 * 2**20
"""A frame's header must hold four groups: the decodes and the prefill of both service tiers."""
MAX_PREFILL_TOKEN_COUNT = 2048
STANDBY_LAG_TOKENS = 4
"""Of a decode row after an ordinary failover. Only further tokens count against the budget."""


def _estimate_header_bytes(row: Row) -> int:
    """Return an upper bound on the encoded size of `row` and its token ids."""
    size_bytes = 128 + 5 * row.token_count + 16 * len(row.prefix)
    for sampling in (row.sampling, *row.draft_sampling):
        if sampling and (options := sampling.row_options):
            size_bytes += sum(len(value) for value in astuple(options) if isinstance(value, bytes))
    return size_bytes


def _count_decode_rows(ready: Iterable[Sequence], budget: Budget, timing: PipelineTiming) -> int:
    """Return how many of `ready` take about as long as the budget's rows, rounded up.

    No microbatch passes another, so the slowest one sets the gap of all.
    """
    token_s = timing.cost.token_s + timing.total_hop_token_s / timing.total_factor + 1e-12
    mean_s = token_s + timing.cost.context_s * budget.decode_position
    row_count, free_count = 0, budget.decode_row_count + 0.5
    for sequence in ready:
        weight = (token_s + timing.cost.context_s * sequence.length) / mean_s
        weight *= max(sequence.unissued_count - STANDBY_LAG_TOKENS, 1)
        if row_count and weight / 2 >= free_count:
            break
        row_count, free_count = row_count + 1, free_count - weight
    return row_count


class MicrobatchBuilder:
    def __init__(
        self,
        manifest: ModelManifest,
        queues: SequenceQueues,
        prompt_policy: PromptRoutePolicy,
        get_admissible_sequences: Callable[[], list[Sequence]],
        admit_sequence: Callable[[float, Sequence], None],
        speculator: Speculator,
    ) -> None:
        self.all_layers_ratio = 1.0  # of a replay's budget, for a row that passes all layers
        self.prompt_cache = PromptCacheLedger(manifest.max_prompt_cache_tokens)
        self._manifest = manifest
        self._token_bytes = max(manifest.activation_bytes, manifest.cache_bytes_per_token)
        self._queues = queues
        self._prompt_policy = prompt_policy
        self._selector = PrefillSelector(
            queues, prompt_policy, self.prompt_cache, get_admissible_sequences
        )
        self._admit_sequence = admit_sequence
        self._speculator = speculator
        self._batch_token_credit = self._batch_credit_s = 0.0

    def fill_decode_microbatch(self, batch: IssuedMicrobatch, timing: PipelineTiming) -> None:
        """Add decodes and, if `batch.is_regular`, prefill and the share of batch requests."""
        budget = batch.budget
        is_limited = budget.batch_token_count is not None
        queues = [self._queues.ready, *([] if is_limited else [self._queues.ready_batch])]
        row_count = _count_decode_rows(chain(*queues), budget, timing)
        for ready in queues:
            self._add_decode_rows(batch, ready, row_count)
        batch.decode_row_count = len(batch.rows)
        if budget.layer_duration_s and batch.is_regular:
            self._add_prefill_rows(
                batch,
                timing,
                budget.layer_duration_s,
                MAX_PREFILL_TOKEN_COUNT,
                is_batch=False if is_limited else None,
            )
        if budget.batch_token_count is not None and batch.is_regular:
            self._add_batch_rows(batch, timing, budget.batch_token_count)

    def _add_batch_rows(
        self, batch: IssuedMicrobatch, timing: PipelineTiming, token_count: float
    ) -> None:
        """Add up to `token_count` tokens and `batch_duration_s`; remainders carry over."""
        cost, ready = timing.cost, self._queues.ready_batch

        def predict_duration_s() -> float:
            return cost.predict_duration_s(len(batch.token_ids), batch.attended_token_count)

        credit = min(self._batch_token_credit, 1.0) + token_count
        start_count = len(batch.token_ids)
        allowed_count = max(int(credit), not batch.rows)
        max_duration_s = predict_duration_s() + batch.budget.batch_duration_s + self._batch_credit_s
        row_count, free_s = len(batch.rows), max_duration_s - predict_duration_s()
        for sequence in islice(ready, allowed_count):
            row_count += free_s > 0 or not row_count
            free_s -= cost.token_s + cost.context_s * sequence.issued_length
        self._add_decode_rows(batch, ready, row_count)
        self._add_prefill_rows(
            batch,
            timing,
            max_duration_s,
            start_count + allowed_count - len(batch.token_ids),
            is_batch=True,
        )
        self._batch_token_credit = max(credit - (len(batch.token_ids) - start_count), 0.0)
        max_token_s = cost.token_s + cost.context_s * self._manifest.max_context_tokens
        credit_s = max_duration_s - predict_duration_s()
        self._batch_credit_s = min(max(credit_s, -max_token_s), max_token_s)

    def fill_prompt_microbatch(self, batch: IssuedMicrobatch, timing: PipelineTiming) -> None:
        duration_s = self._prompt_policy.chunk_durations_s[batch.is_short]
        self._add_prefill_rows(batch, timing, duration_s, MAX_PREFILL_TOKEN_COUNT)

    def _add_decode_rows(
        self, batch: IssuedMicrobatch, ready: dict[Sequence, float], max_row_count: int
    ) -> None:
        max_header_bytes = batch.header_bytes + MAX_ROW_GROUP_HEADER_BYTES
        max_token_count = len(batch.token_ids)
        max_token_count += math.ceil(MAX_DECODE_ACTIVATION_BYTES / self._token_bytes)
        while (
            ready
            and len(batch.rows) < max_row_count
            and batch.header_bytes < max_header_bytes
            and len(batch.token_ids) < max_token_count
        ):
            sequence = next(iter(ready))
            self._add_row(batch, sequence, sequence.unissued_count, is_decode=True)

    def _add_prefill_rows(
        self,
        batch: IssuedMicrobatch,
        timing: PipelineTiming,
        layer_duration_s: float,
        max_token_count: int,
        is_batch: bool | None = None,
    ) -> None:
        """Add up to `max_token_count` tokens, until one layer takes `layer_duration_s`."""
        cost = timing.cost
        free_count = min(max(MAX_MICROBATCH_BYTES // self._token_bytes, 1), max_token_count)
        max_header_bytes = batch.header_bytes + MAX_ROW_GROUP_HEADER_BYTES
        while free_count > 0 and batch.header_bytes < max_header_bytes:
            free_s = layer_duration_s
            free_s -= cost.predict_duration_s(len(batch.token_ids), batch.attended_token_count)
            if batch.rows and free_s <= 0:
                return
            if not (selection := self._selector.select_sequence(batch, is_batch)):
                return
            sequence = selection.sequence
            token_s = max(cost.token_s + cost.context_s * sequence.issued_length, 1e-12)
            token_s += cost.context_s * min(max(free_s, 0) / token_s, free_count) / 2
            end = sequence.length
            if batch.route is Route.PROMPT or sequence.has_early_exit:
                end = sequence.prompt_route_end
            elif sequence.unissued_count > MAX_DECODE_ROW_TOKENS:
                token_s /= self.all_layers_ratio
            max_row_count = max(round(min(free_s / token_s, free_count)), int(not batch.rows))
            token_count = min(end - sequence.issued_length, max_row_count)
            if token_count == 0:
                return
            if not sequence.is_admitted:
                self._prompt_policy.record_prompt(sequence)
                self._admit_sequence(batch.issued_s, sequence)
            self._add_row(batch, sequence, token_count)
            self._selector.record_tokens(selection, token_count)
            if sequence.issued_length < end:
                return
            free_count -= token_count

    def _add_row(
        self, batch: IssuedMicrobatch, sequence: Sequence, token_count: int, is_decode: bool = False
    ) -> None:
        row = sequence.issue_row(token_count, self._manifest.layer_count, batch.token_ids)
        if is_decode:
            row = self._speculator.extend_row(batch, sequence, row)
        batch.attended_token_count += row.token_count * (
            row.start_position + (row.token_count - 1) / 2
        )
        batch.rows.append(row)
        batch.header_bytes += _estimate_header_bytes(row)
        batch.sequences.append(sequence)
        if batch.route is Route.PROMPT:
            sequence.enter_state(SequenceState.PROMPT_ROUTE)
            self.prompt_cache.record_sequence(batch.issued_s, sequence)
        if row.sampling:
            self._queues.dequeue_admitted(sequence)
