"""Continuous batching: a pipeline's sequences, from their arrival to the commit of their tokens."""

from __future__ import annotations

import math
from collections.abc import Callable, Mapping

from layerpool.models.interface import BLOCK_TOKEN_COUNT, ModelManifest, SamplingParameters
from layerpool.planner.interface import CacheDemand
from layerpool.protocol.messages import (
    AcceptedDraft,
    LogEntry,
    RequestFailure,
    StageLengths,
    TokenRun,
    TrustedCache,
)
from layerpool.protocol.plans import Stage
from layerpool.protocol.requests import GenerationRequest
from layerpool.protocol.routes import Lane, Route
from layerpool.scheduler.budget import Budget
from layerpool.scheduler.capacity import Capacity
from layerpool.scheduler.handover import HANDOVER_TIMEOUT_S
from layerpool.scheduler.in_flight import InFlightTable
from layerpool.scheduler.issuer import MAX_READY_DELAY_S, MicrobatchIssuer
from layerpool.scheduler.memory import CacheManager
from layerpool.scheduler.microbatches import IssuedMicrobatch
from layerpool.scheduler.progress import ProgressTracker
from layerpool.scheduler.prompt_route import PromptRoutePolicy
from layerpool.scheduler.queues import SequenceQueues
from layerpool.scheduler.sequences import Sequence
from layerpool.scheduler.speculation.speculator import Speculator
from layerpool.scheduler.table import SequenceTable
from layerpool.scheduler.validation import validate_table

# Demand is recounted in a pass over all sequences; this keeps that to a few percent of a core.
REFRESH_INTERVAL_PER_SEQUENCE_S = 0.0005
MAX_REFRESH_INTERVAL_S = 0.6
MIN_DECODE_REFRESH_INTERVAL_S = 0.03  # while all sequences decode; a budget takes 0.2 ms


class Scheduler:
    """The package's entry point. Other packages assign no field of it, or of any of its parts.

    It receives a `Capacity` through `set_capacity`, and returns a `CacheDemand` as `demand`.
    """

    def __init__(self, manifest: ModelManifest, reuses_prefixes: bool = True) -> None:
        self._manifest = manifest
        self._prompt_policy = PromptRoutePolicy()
        self._queues = SequenceQueues(self._prompt_policy)
        self._table = table = SequenceTable(manifest, self._queues, reuses_prefixes)
        self._cache = CacheManager(table, manifest.max_context_tokens)
        self._in_flight = InFlightTable()
        self.speculator = Speculator(table.admitted, manifest.vocabulary_size)
        self._issuer = MicrobatchIssuer(
            manifest, table, self._cache, self._in_flight, self._prompt_policy, self.speculator
        )
        self._refreshed_s = -math.inf
        self._runs: list[TokenRun] = []  # since the last `commit_results`
        self._finished: list[Sequence] = []
        self._prompt_revocation_s = -math.inf
        self.sequences: Mapping[str, Sequence] = table.sequences  # by request id
        self.admitted: Mapping[int, Sequence] = table.admitted  # by sequence id, oldest first
        self.prefixes = table.prefixes
        self.handovers = self._queues.handovers
        self.progress = ProgressTracker()
        self.committed_token_count = 0
        self.generated_token_count = 0

    @property
    def demand(self) -> CacheDemand:
        """As of the last `refresh_budget`."""
        return self._cache.demand

    @property
    def capacity(self) -> Capacity:
        return self._cache.capacity

    @property
    def budget(self) -> Budget:
        return self._issuer.budget

    @property
    def in_flight(self) -> Mapping[int, IssuedMicrobatch]:
        """By microbatch id, in issue order."""
        return self._in_flight.batches

    @property
    def next_sequence_id(self) -> int:
        return self._table.next_sequence_id

    @property
    def next_microbatch_id(self) -> int:
        return self._in_flight.next_microbatch_id

    @property
    def preemption_count(self) -> int:
        return self._cache.preemption_count

    def validate_state(self) -> None:
        """Raise SequenceStateError if any sequence contradicts its state. It visits all of them."""
        validate_table(self._table, self.in_flight.values())

    # Requests.

    def attach_request(
        self, now_s: float, request: GenerationRequest, known_token_ids: list[int]
    ) -> Sequence:
        """Start, resume or claim a request. `known_token_ids` must not complete it."""
        return self._table.attach_request(now_s, request, known_token_ids)

    def detach_request(self, now_s: float, request_id: str, is_gateway_lost: bool = False) -> None:
        """Stop computing at once; keep the cache briefly for a client that reconnects."""
        self._table.detach_request(now_s, request_id, is_gateway_lost)

    def discard_request(self, now_s: float, request_id: str) -> None:
        if sequence := self.sequences.get(request_id):
            self._table.remove_sequence(now_s, sequence)

    def adopt_sequences(self, now_s: float, entries: list[LogEntry]) -> None:
        """Take over a previous leader's sequences. Call this before any other method.

        `entries` are in the order of their newest tokens, and continue in that order.
        """
        self._table.adopt_sequences(now_s, entries)

    def expire_sequences(self, now_s: float, is_capacity_settled: bool) -> list[RequestFailure]:
        """Free unread sequences, and fail waiting ones that stay larger than the whole cache."""
        self._table.remove_expired_sequences(now_s)
        failures = []
        for sequence in self._cache.find_oversized_sequences(now_s, is_capacity_settled):
            self._table.remove_sequence(now_s, sequence)
            reason = (
                f"the request needs cache for {sequence.length} tokens, "
                f"but the pool's memory holds {self.capacity.admission_token_count}"
            )
            failures.append(RequestFailure(sequence.request_id, reason))
        return failures

    def expire_revoked_keys(self, is_key_revoked: Callable[[str], bool]) -> None:
        """Expire the detached sequences of revoked keys.

        No client can claim a detached sequence of a revoked key, so its blocks go at once.
        """
        self._table.expire_revoked_keys(is_key_revoked)

    def take_changed_sequences(self) -> list[Sequence]:
        """Return the admitted sequences whose tokens or cache have changed since the last call."""
        sequences = [sequence for sequence in self._table.changed_sequences if sequence.is_admitted]
        self._table.changed_sequences.clear()
        return sequences

    def take_unprepared_sequences(self) -> list[Sequence]:
        """Return those that lack parameters. Call `requeue_sequence` once a sequence has them."""
        sequences = list(self._queues.unprepared)
        self._queues.unprepared.clear()
        return sequences

    def set_sampling(
        self, sequence: Sequence, parameters: SamplingParameters, token_index: int | None
    ) -> None:
        """Set the sampling parameters of `sequence`.

        `parameters` apply to the token at `token_index`, or to all tokens if that is None.
        """
        sequence.sampling, sequence.sampling_index = parameters, token_index

    def requeue_sequence(self, now_s: float, sequence: Sequence) -> None:
        if self.sequences.get(sequence.request_id) is sequence:
            self._queues.enqueue_sequence(now_s, sequence)

    # Cache.

    def set_capacity(self, capacity: Capacity) -> None:
        """Replace the cache capacity.

        Admission obeys `capacity` at once, and preemption from the next `refresh_budget` on.
        """
        self._cache.capacity = capacity

    def get_live_sequence_ids(self) -> set[int]:
        return {*self.prefixes.extents, *self._in_flight.get_orphaned_ids(self.admitted)}

    def get_max_lengths(self) -> dict[int, int]:
        """Return the lengths to which the workers may truncate the finished extents."""
        busy_ids = self._in_flight.get_orphaned_ids(self.admitted)
        return {
            key: extent.length
            for key, extent in self.prefixes.finished.items()
            if key not in busy_ids
        }

    def update_prompt_lengths(self, now_s: float) -> dict[int, int]:
        """Return `LiveSequences.prompt_lengths`. Call this on every tick."""
        return self._issuer.update_prompt_lengths(now_s)

    def get_trusted_caches(self) -> list[TrustedCache]:
        layer_count = self._manifest.layer_count
        caches = [sequence.get_fenced_cache(layer_count) for sequence in self.admitted.values()]
        return caches + self.prefixes.get_trusted_caches()

    def list_accepted_drafts(self) -> list[AcceptedDraft]:
        """Return `Assignment.accepted_drafts`."""
        return self._in_flight.list_accepted_drafts()

    def count_trusted_entries(self) -> list[int]:
        """Return, by layer, the number of entries in a complete copy of its cache."""
        return self._table.count_trusted_entries()

    def evict_prefixes(self, now_s: float, capacity: int) -> None:
        """Evict retained blocks until all cache fits in `capacity` entries per layer."""
        self._cache.evict_prefixes(now_s, capacity, self._in_flight.get_orphaned_ids(self.admitted))

    # Epochs.

    def start_epoch(self, epoch: int, first_microbatch_id: int, has_prompt_route: bool) -> None:
        """Continue under a plan that has become live.

        Sequence ids start with its epoch, so no leader reuses one.
        """
        table, in_flight, issuer = self._table, self._in_flight, self._issuer
        issuer.has_prompt_route, issuer.is_prompt_route_revoked = has_prompt_route, False
        in_flight.next_microbatch_id = max(in_flight.next_microbatch_id, first_microbatch_id)
        table.next_sequence_id = max(table.next_sequence_id, epoch << 32)
        self.speculator.start_epoch(in_flight.next_microbatch_id)

    def discard_microbatches(self) -> None:
        self._in_flight.discard_microbatches()
        self._table.discard_issued_rows()

    def revoke_prompt_route(self, now_s: float) -> None:
        """Discard that route's microbatches, and leave the decode route's alone.

        No fence removes what they have written. Each prompt in progress therefore continues under
        a new id, and reuses the committed blocks that the decode route confirms as its prefix.
        """
        self._in_flight.discard_prompt_microbatches()
        self._issuer.is_prompt_route_revoked, self._prompt_revocation_s = True, now_s
        self._table.interrupt_prompts(now_s)

    def resume_sequences(
        self, now_s: float, decode_lengths: StageLengths, prompt_lengths: StageLengths
    ) -> None:
        """Rewind to the prefixes that the stages of each route reported."""
        self._table.rewind_sequences(now_s, decode_lengths, prompt_lengths)
        self.progress.record_revocation()
        self._issuer.pause_prefill(now_s)
        self._refreshed_s = -math.inf

    # Microbatches.

    def refresh_budget(self, now_s: float) -> None:
        """Recount memory and demand, preempt if memory has run out, and size the microbatches."""
        elapsed_s, self._refreshed_s = now_s - self._refreshed_s, now_s
        load = self._cache.refresh_demand(now_s, elapsed_s, self.budget.predicted_gap_s)
        self.progress.update_sequences(self._table.admitted, load.pending)
        self._issuer.update_budget(now_s, elapsed_s, load)
        self.speculator.update_load(self.capacity, self.demand, self.budget.microbatch_count)

    def create_microbatch(self, now_s: float) -> IssuedMicrobatch | None:
        """Return the next microbatch of either route."""
        interval_s = REFRESH_INTERVAL_PER_SEQUENCE_S * len(self.sequences)
        if self.demand.running_count == len(self.admitted) == len(self.sequences) > 0:
            interval_s = max(interval_s, MIN_DECODE_REFRESH_INTERVAL_S)
        # Overdue decodes bypass `microbatch_count`, so `decode_row_count` must have counted them.
        ready_s = next(iter(self._queues.ready.values()), now_s)
        is_stale = self._refreshed_s <= ready_s and now_s - ready_s > MAX_READY_DELAY_S
        if is_stale or now_s - self._refreshed_s >= min(interval_s, MAX_REFRESH_INTERVAL_S):
            self.refresh_budget(now_s)
        return self._issuer.issue_microbatch(now_s)

    def predict_draft_s(self) -> float:
        """Return what the longest draft in flight adds to `budget.predicted_gap_s`."""
        drafts = (draft for batch in self.in_flight.values() for draft in batch.drafts.values())
        return max(map(len, drafts), default=0) * self.speculator.policy.token_s

    def get_oldest_awaited_id(self, lane: Lane) -> int | None:
        return self._in_flight.get_oldest_awaited_id(lane)

    def split_microbatch(self, part_id: int) -> None:
        """Record that a worker has split the microbatch of which `part_id` is either part."""
        self._in_flight.split_microbatch(part_id)

    def record_result(
        self,
        now_s: float,
        microbatch_id: int,
        end_layer: int,
        token_ids: list[int],
        route: Route = Route.DECODE,
        residence_s: float | None = None,
    ) -> None:
        """Ignore a result that is unknown, repeated, incomplete or of another route."""
        if batch := self._in_flight.record_result(microbatch_id, end_layer, token_ids, route):
            batch.residence_s = residence_s
            self._issuer.record_round_trip(now_s, batch, end_layer)
            if len(batch.rows) == len(self.admitted):
                self.speculator.policy.record_round_trip(batch, now_s - batch.issued_s)

    def complete_handovers(self, now_s: float, stages: tuple[Stage, ...]) -> None:
        """Give the decode route, of `stages`, the sequences whose handover has ended.

        Call `commit_results` next, which returns the tokens that the prompt route sampled for them.
        """
        if not self.handovers.entries or not self._issuer.is_decode_microbatch_due():
            return  # the wait for a microbatch would lengthen the gap after such a token
        follows_revocation = now_s - self._prompt_revocation_s <= HANDOVER_TIMEOUT_S
        for sequence, length in self.handovers.pop_finished(now_s, stages):
            if length >= sequence.committed_length:
                self._prompt_policy.record_handover()
            elif not follows_revocation:
                self._prompt_policy.suspend_route(now_s)
            token_id = sequence.pending_token_id if length > sequence.committed_length else None
            self._table.complete_handover(now_s, sequence, length)
            if token_id is not None:
                self._commit_tokens(now_s, sequence, [token_id], self.next_microbatch_id)

    def commit_results(self, now_s: float) -> tuple[list[TokenRun], list[Sequence]]:
        """Commit the rows of each sequence in order.

        Returns the new tokens and the sequences that they finished.
        """
        for batch in [
            batch for batch in self.in_flight.values() if batch.sampled_token_ids is not None
        ]:
            if all(
                row.start_position - row.accepted_count == sequence.committed_length
                for row, sequence in zip(batch.rows, batch.sequences, strict=True)
                if self.admitted.get(row.sequence_id) is sequence
            ):
                self._commit_microbatch(now_s, batch)
        runs, finished, self._runs, self._finished = self._runs, self._finished, [], []
        self.generated_token_count += len(runs)
        return runs, finished

    def _commit_microbatch(self, now_s: float, batch: IssuedMicrobatch) -> None:
        del self._in_flight.batches[batch.microbatch_id]
        is_decode = batch.route is Route.DECODE
        for row, sequence, token_ids in batch.iterate_results():
            self.committed_token_count += (known_count := row.known_count)
            if self.admitted.get(row.sequence_id) is not sequence:
                continue
            sequence.commit_row(row)
            self._table.changed_sequences.add(sequence)
            if is_decode and sequence.committed_length % BLOCK_TOKEN_COUNT < known_count:
                self.prefixes.publish_blocks(sequence)  # the row has completed a block
            if token_ids and row.token_index == len(sequence.output_token_ids):
                if row.draft_count:
                    token_ids = self.speculator.accept_tokens(
                        batch.microbatch_id, sequence, row, token_ids
                    )
                if is_decode:
                    self._commit_tokens(now_s, sequence, token_ids, batch.microbatch_id)
                    continue
                sequence.pending_token_id = token_ids[0]
                sequence.committed_length = sequence.issued_length = sequence.length - 1
            if sequence.needs_handover:
                self._queues.enqueue_sequence(now_s, sequence)

    def _commit_tokens(
        self, now_s: float, sequence: Sequence, token_ids: list[int], microbatch_id: int
    ) -> None:
        """Commit `token_ids`, up to the first that finishes the sequence. Each has its own run."""
        assert sequence.request is not None
        output, sequence.last_microbatch_id = sequence.output_token_ids, microbatch_id
        for token_index, token_id in enumerate(token_ids, len(output)):
            output.append(token_id)
            cached_count = 0 if token_index else sequence.cached_token_count or 0
            self._runs.append(TokenRun(sequence.request_id, token_index, [token_id], cached_count))
            if sequence.request.is_finished(output, self._manifest.end_token_ids):
                self.prefixes.publish_blocks(sequence)  # an adopted one may have completed none
                self._table.remove_sequence(now_s, sequence)
                self._finished.append(sequence)
                return
        self._queues.enqueue_sequence(now_s, sequence)
        self.speculator.record_tokens(sequence)
