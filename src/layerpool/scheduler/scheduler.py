"""Continuous batching: admission, microbatch formation and in-order commit."""

from __future__ import annotations

import math
from dataclasses import dataclass, field

import numpy as np

from layerpool.models.interface import ModelManifest
from layerpool.planner.interface import PipelineTiming
from layerpool.protocol.messages import (
    MAX_SEQUENCE_COUNT,
    LogEntry,
    RequestFailure,
    Row,
    TokenRun,
)
from layerpool.protocol.requests import GenerationRequest
from layerpool.protocol.routes import Route
from layerpool.scheduler.budget import Budget, BudgetPolicy, Demand
from layerpool.scheduler.sequences import Sequence
from layerpool.scheduler.waiting import WaitingQueue

DETACHED_GRACE_S = 5.0
ADOPTED_GRACE_S = 20.0
OVERSIZED_TIMEOUT_S = 30.0
PREFILL_PAUSE_S = 1.0
MAX_ADMITTED_COUNT = MAX_SEQUENCE_COUNT * 3 // 4  # the rest is for frees that are under way
MAX_MICROBATCH_BYTES = 8 * 2**20
MAX_PREFILL_TOKEN_COUNT = 2048
# Demand is recounted in a pass over all sequences; this keeps that to a few percent of a core.
REFRESH_INTERVAL_PER_SEQUENCE_S = 0.0002
MAX_REFRESH_INTERVAL_S = 0.6
DESIRED_CACHE_DECAY_S = 300.0


@dataclass(eq=False)
class IssuedMicrobatch:
    microbatch_id: int
    issued_s: float
    budget: Budget
    rows: list[Row] = field(default_factory=list)
    sequences: list[Sequence] = field(default_factory=list)
    token_ids: list[int] = field(default_factory=list)
    sampled_token_ids: list[int] | None = None  # None until its result arrives


class Scheduler:
    def __init__(self, manifest: ModelManifest) -> None:
        self.sequences: dict[str, Sequence] = {}  # by request id
        self.admitted: dict[int, Sequence] = {}  # by sequence id, oldest first
        self.in_flight: dict[int, IssuedMicrobatch] = {}  # in issue order
        self.changed_sequences: set[Sequence] = set()  # drained by the sequence log
        self.next_sequence_id = 1
        self.next_microbatch_id = 0
        self.timing: PipelineTiming | None = None
        self.admission_capacity = 0  # cache entries per layer
        self.preemption_capacity = 0
        self.demand = Demand()
        self.budget = Budget()
        self.cache_token_count = 0
        self.desired_cache_token_count = 0.0
        self.committed_token_count = 0
        self.generated_token_count = 0
        self.preemption_count = 0
        self._manifest = manifest
        self._policy = BudgetPolicy()
        self._waiting = WaitingQueue()
        self._ready: dict[Sequence, None] = {}  # decodes, in arrival order
        self._prefilling: dict[Sequence, None] = {}
        self._reserved_token_count = 0
        self._awaited_count = 0  # microbatches without a result
        self._refreshed_s = -math.inf
        self._prefill_resume_s = -math.inf

    # Requests.

    def attach_request(
        self, now_s: float, request: GenerationRequest, known_token_ids: list[int]
    ) -> Sequence:
        """Start, resume or claim a request. `known_token_ids` must not complete it."""
        sequence = self.sequences.get(request.request_id)
        if sequence is None:
            sequence = Sequence(request.request_id, None, [], now_s)
            self.sequences[request.request_id] = sequence
        is_unclaimed = sequence.request is None
        sequence.request, sequence.prompt_length = request, len(request.prompt_token_ids)
        sequence.output_token_ids += known_token_ids[len(sequence.output_token_ids) :]
        sequence.expiry_s = None
        if is_unclaimed and sequence.sequence_id and sequence.output_token_ids:
            self._mark_replay(sequence)
        elif is_unclaimed:
            self._waiting.assign_priority(now_s, sequence, request.api_key_id)
        self._enqueue_sequence(sequence)
        return sequence

    def detach_request(self, now_s: float, request_id: str, is_gateway_lost: bool = False) -> None:
        """Stop computing at once; keep the cache briefly for a client that reconnects."""
        if sequence := self.sequences.get(request_id):
            sequence.expiry_s = now_s + (ADOPTED_GRACE_S if is_gateway_lost else DETACHED_GRACE_S)
            self._dequeue_sequence(sequence)

    def adopt_sequences(self, now_s: float, entries: list[LogEntry]) -> None:
        """Take over a previous leader's sequences. Call this before any other method."""
        for entry in sorted(entries, key=lambda entry: entry.cache.sequence_id):
            if previous := self.sequences.get(entry.request_id):
                self._remove_sequence(previous)
            sequence = Sequence(
                entry.request_id,
                None,
                list(entry.token_ids),
                now_s,
                sequence_id=entry.cache.sequence_id,
                committed_length=entry.cache.committed_length,
                issued_length=entry.cache.committed_length,
                retained_lengths=entry.cache.retained_lengths,
                expiry_s=now_s + ADOPTED_GRACE_S,
            )
            self.sequences[entry.request_id] = self.admitted[sequence.sequence_id] = sequence

    def expire_sequences(self, now_s: float, is_serving: bool) -> list[RequestFailure]:
        """Free unread sequences, and fail a waiting one that is larger than the whole cache."""
        for sequence in list(self.sequences.values()):
            if sequence.expiry_s is not None and now_s >= sequence.expiry_s:
                self._remove_sequence(sequence)
        head = self._waiting.peek_sequence()
        if not (is_serving and head and head.cache_token_count > self.admission_capacity):
            return []
        if now_s - head.arrival_s < OVERSIZED_TIMEOUT_S:
            return []
        self._remove_sequence(head)
        reason = (
            f"the request needs cache for {head.length} tokens, "
            f"but the pool's memory holds {self.admission_capacity}"
        )
        return [RequestFailure(head.request_id, reason)]

    def get_live_sequence_ids(self) -> set[int]:
        in_flight = (row.sequence_id for batch in self.in_flight.values() for row in batch.rows)
        return {*self.admitted, *in_flight}

    def get_oldest_awaited_id(self, route: Route) -> int | None:
        batches = self.in_flight.values() if route is Route.DECODE else ()
        return next((b.microbatch_id for b in batches if b.sampled_token_ids is None), None)

    def count_trusted_entries(self) -> list[int]:
        """Return, by layer, the number of entries in a complete copy of its cache."""
        differences = np.zeros(self._manifest.layer_count + 1, np.int64)
        committed_count = 0
        for sequence in self.admitted.values():
            committed_count += sequence.committed_length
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
        self._awaited_count = 0
        for sequence in self.admitted.values():
            sequence.issued_length = sequence.committed_length

    def resume_sequences(
        self, now_s: float, stage_lengths: list[tuple[int, dict[int, int]]]
    ) -> None:
        """Rewind to the `(end_layer, length by sequence id)` that each stage reported."""
        self._ready.clear()
        self._prefilling.clear()
        # The stream that has waited longest goes first, which shortens the longest pause.
        for sequence in sorted(self.admitted.values(), key=lambda s: s.last_microbatch_id):
            sequence_id = sequence.sequence_id
            sequence.rewind_cache(
                [(end_layer, lengths.get(sequence_id, 0)) for end_layer, lengths in stage_lengths]
            )
            if sequence.request and sequence.output_token_ids:
                self._mark_replay(sequence)
            self._enqueue_sequence(sequence)
        self.changed_sequences.update(self.admitted.values())
        self._prefill_resume_s = now_s + PREFILL_PAUSE_S
        self._refreshed_s = -math.inf

    # Microbatches.

    def create_microbatch(self, now_s: float) -> IssuedMicrobatch | None:
        interval_s = REFRESH_INTERVAL_PER_SEQUENCE_S * len(self.sequences)
        if now_s - self._refreshed_s >= min(interval_s, MAX_REFRESH_INTERVAL_S):
            self.refresh_budget(now_s)
        if self.timing is None or self._awaited_count >= self.budget.microbatch_count:
            return None
        batch = IssuedMicrobatch(self.next_microbatch_id, now_s, self.budget)
        attended_count = 0
        while self._ready and len(batch.rows) < self.budget.decode_row_count:
            sequence = next(iter(self._ready))
            attended_count += sequence.issued_length
            self._add_row(batch, sequence, sequence.length - sequence.issued_length)

        cost = self.timing.cost
        free_s = self.budget.layer_duration_s
        free_s -= cost.predict_duration_s(len(batch.token_ids), attended_count)
        max_count = MAX_MICROBATCH_BYTES // self._manifest.activation_bytes
        free_count = min(max_count, MAX_PREFILL_TOKEN_COUNT) if self.budget.layer_duration_s else 0
        while free_count and (free_s > 0 or not batch.rows) and (prefill := self._select_prefill()):
            token_s = cost.token_s + cost.context_s * prefill.issued_length
            token_s += cost.context_s * min(max(free_s, 0) / token_s, free_count) / 2
            missing_count = prefill.length - prefill.issued_length
            affordable_count = max(round(free_s / token_s), int(not batch.rows))
            token_count = min(missing_count, affordable_count, free_count)
            if token_count:
                self._add_row(batch, prefill, token_count)
            if token_count < missing_count:
                break
            free_s -= token_count * token_s
            free_count -= token_count
        if not batch.rows:
            return None
        self.in_flight[batch.microbatch_id] = batch
        self.next_microbatch_id += 1
        self._awaited_count += 1
        return batch

    def record_result(
        self, now_s: float, microbatch_id: int, end_layer: int, token_ids: list[int]
    ) -> None:
        """Ignore a result that is unknown, repeated or incomplete."""
        batch = self.in_flight.get(microbatch_id)
        if (
            batch
            and batch.sampled_token_ids is None
            and end_layer >= max(row.exit_layer for row in batch.rows)
            and len(token_ids) == sum(row.sampling is not None for row in batch.rows)
        ):
            batch.sampled_token_ids = token_ids
            if end_layer == self._manifest.layer_count and self._is_saturated(batch):
                self._policy.record_round_trip(now_s - batch.issued_s, batch.budget)
            self._awaited_count -= 1

    def commit_results(self) -> tuple[list[TokenRun], list[Sequence]]:
        """Commit in issue order. Returns the new tokens and the sequences that they finished."""
        runs: list[TokenRun] = []
        finished: list[Sequence] = []
        for batch in list(self.in_flight.values()):
            if batch.sampled_token_ids is None:
                break
            del self.in_flight[batch.microbatch_id]
            self.committed_token_count += len(batch.token_ids)
            sampled_token_ids = iter(batch.sampled_token_ids)
            for row, sequence in zip(batch.rows, batch.sequences, strict=True):
                token_id = next(sampled_token_ids) if row.sampling else None
                if self.admitted.get(row.sequence_id) is not sequence:
                    continue
                sequence.commit_row(row)
                self.changed_sequences.add(sequence)
                output = sequence.output_token_ids
                if token_id is None or row.token_index != len(output):
                    continue
                output.append(token_id)
                sequence.last_microbatch_id = batch.microbatch_id
                runs.append(TokenRun(sequence.request_id, row.token_index, [token_id]))
                assert sequence.request is not None
                if sequence.request.is_finished(output, self._manifest.end_token_ids):
                    self._remove_sequence(sequence)
                    finished.append(sequence)
                else:
                    self._enqueue_sequence(sequence)
        self.generated_token_count += len(runs)
        return runs, finished

    def refresh_budget(self, now_s: float) -> None:
        """Recount memory and demand, preempt if memory has run out, and size the microbatches."""
        elapsed_s, self._refreshed_s = now_s - self._refreshed_s, now_s
        self.cache_token_count = sum(s.cache_token_count for s in self.admitted.values())
        while self.timing and self.cache_token_count > self.preemption_capacity:
            self._preempt_sequence(now_s, next(reversed(self.admitted.values())))
        growth_count = sum(s.growth_token_count for s in self.admitted.values())
        self._reserved_token_count = self.cache_token_count + growth_count

        demand, queued_count = Demand(), 0
        head = self._waiting.peek_sequence()
        can_admit = head is not None and self._has_memory_for(head)
        for sequence in self.sequences.values():
            if sequence.expiry_s is not None:
                continue
            length = sequence.length
            if sequence.sequence_id and sequence.is_decoding and sequence not in self._prefilling:
                demand.running_count += 1
                demand.running_token_count += length
                continue
            demand.waiting_count += 1
            if not sequence.sequence_id:
                queued_count += sequence.cache_token_count + sequence.growth_token_count
            if sequence.sequence_id or can_admit:
                demand.prefill_token_count += length - sequence.committed_length
                demand.prefill_attended_count += (length**2 - sequence.committed_length**2) / 2
                if sequence.is_replay:
                    demand.replay_token_count += length - sequence.committed_length
        self.demand = demand

        max_queued_count = max(self._manifest.max_context_tokens, self.cache_token_count // 50)
        self.desired_cache_token_count = max(
            self._reserved_token_count + min(queued_count, max_queued_count),
            self.desired_cache_token_count * math.exp(-min(elapsed_s, 1) / DESIRED_CACHE_DECAY_S),
        )
        if self.timing:
            allows_prefill = now_s >= self._prefill_resume_s
            self.budget = self._policy.compute_budget(
                self.timing, demand, elapsed_s, allows_prefill
            )

    def _is_saturated(self, batch: IssuedMicrobatch) -> bool:
        """Only in a full pipeline does a round trip equal the predicted gap."""
        return self._awaited_count >= batch.budget.microbatch_count - 1

    def _add_row(self, batch: IssuedMicrobatch, sequence: Sequence, token_count: int) -> None:
        row = sequence.issue_row(token_count, self._manifest.layer_count, batch.token_ids)
        batch.rows.append(row)
        batch.sequences.append(sequence)
        if row.sampling:
            self._ready.pop(sequence, None)
            self._prefilling.pop(sequence, None)

    def _select_prefill(self) -> Sequence | None:
        """Return the sequence to prefill next, and admit it if it has no cache yet."""
        best = min(self._prefilling, key=lambda sequence: sequence.priority, default=None)
        head = self._waiting.peek_sequence()
        if not head or (best and best.priority <= head.priority) or not self._has_memory_for(head):
            return best
        self._waiting.remove_sequence(head)
        head.sequence_id = self.next_sequence_id
        self.next_sequence_id += 1
        self.admitted[head.sequence_id] = head
        self._prefilling[head] = None
        self._reserved_token_count += head.cache_token_count + head.growth_token_count
        return head

    def _has_memory_for(self, sequence: Sequence) -> bool:
        if not self.admitted:
            return sequence.cache_token_count <= self.admission_capacity
        required_count = sequence.cache_token_count + sequence.growth_token_count
        return (
            self._reserved_token_count + required_count <= self.admission_capacity
            and len(self.admitted) < MAX_ADMITTED_COUNT
        )

    def _mark_replay(self, sequence: Sequence) -> None:
        """Replays go before new requests, shortest first, so streams resume one by one."""
        sequence.priority = (0, sequence.length - sequence.committed_length)

    def _preempt_sequence(self, now_s: float, sequence: Sequence) -> None:
        self.cache_token_count -= sequence.cache_token_count
        self.preemption_count += 1
        self._dequeue_sequence(sequence)
        del self.admitted[sequence.sequence_id]
        sequence.sequence_id = sequence.committed_length = sequence.issued_length = 0
        sequence.retained_lengths, sequence.arrival_s = (), now_s
        self._mark_replay(sequence)
        self._enqueue_sequence(sequence)

    def _enqueue_sequence(self, sequence: Sequence) -> None:
        if sequence.expiry_s is not None:
            return
        if not sequence.sequence_id:
            self._waiting.add_sequence(sequence)
        elif sequence.issued_length < sequence.length:
            self._ready.pop(sequence, None)
            self._prefilling.pop(sequence, None)
            (self._ready if sequence.is_decoding else self._prefilling)[sequence] = None

    def _dequeue_sequence(self, sequence: Sequence) -> None:
        self._waiting.remove_sequence(sequence)
        self._ready.pop(sequence, None)
        self._prefilling.pop(sequence, None)

    def _remove_sequence(self, sequence: Sequence) -> None:
        self._dequeue_sequence(sequence)
        self.admitted.pop(sequence.sequence_id, None)
        del self.sequences[sequence.request_id]
