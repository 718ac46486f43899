"""A leader's side of its requests: what each gateway has, and what it is sent. No I/O."""

from __future__ import annotations

import math
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import chain

import msgspec

from layerpool.leader.logprobs import LogprobTable
from layerpool.leader.parameters import ParameterTable
from layerpool.protocol.messages import RequestFailure, SequenceLog, TokenRun
from layerpool.protocol.requests import GenerationRequest
from layerpool.scheduler.scheduler import Scheduler

FINISHED_RETENTION_S = 60.0
PROGRESS_INTERVAL_S = 1.0
BACKFILL_SUFFIX = "/backfill"
"""Names the sequence that computes the log probabilities of earlier tokens for another reader."""


@dataclass
class _Delivery:
    """Exists as long as one of the request's sequences, or its finished output."""

    request: GenerationRequest
    output: list[int] = field(default_factory=list)  # the list that its sequence appends to
    cached_token_count: int = 0
    detached_token_count: int | None = 0  # sent before the last gateway left; None with a gateway
    has_backfill: bool = False
    is_paused: bool = False  # its output has reached its grant, so its sequence is detached
    prefilled_count: int = 0  # at the last check of its progress


class RequestTable:
    def __init__(
        self,
        scheduler: Scheduler,
        logprobs: LogprobTable,
        parameters: ParameterTable,
        end_token_ids: tuple[int, ...],
        publish_tokens: Callable[[list[TokenRun]], None],
        publish_failure: Callable[[RequestFailure], None],
    ) -> None:
        # Every submission of each request, until the previous leader's sequences are adopted.
        self.early_requests: dict[str, list[tuple[GenerationRequest, list[int]]]] = {}
        self._granted_counts: dict[str, int] = {}  # by the id of each request with a gateway
        self._progress_check_s = -math.inf
        self._scheduler = scheduler
        self._logprobs = logprobs
        self._parameters = parameters
        self._end_token_ids = end_token_ids
        self._publish_tokens = publish_tokens
        self._publish_failure = publish_failure
        self._finished_times_s: dict[str, float] = {}  # oldest first
        self._deliveries: dict[str, _Delivery] = {}
        # By request id: the cached token counts that previous leaders have sent with a first token.
        self._adopted_cached_counts: dict[str, int] = {}

    def queue_early_request(self, request: GenerationRequest, known_token_ids: list[int]) -> None:
        self.early_requests.setdefault(request.request_id, []).append((request, known_token_ids))

    def attach_early_requests(self, now_s: float) -> None:
        requests, self.early_requests = self.early_requests, {}
        for request, known_token_ids in chain.from_iterable(requests.values()):
            self.attach_request(now_s, request, known_token_ids)

    def attach_request(
        self, now_s: float, request: GenerationRequest, known_token_ids: list[int]
    ) -> None:
        request_id, known_count = request.request_id, len(known_token_ids)
        delivery = self._deliveries.setdefault(request_id, _Delivery(request))
        self._set_cached_count(delivery, delivery.cached_token_count)
        sequence = self._scheduler.sequences.get(request_id)
        output = sequence.output_token_ids if sequence else delivery.output
        first_index, repeated_count = min(known_count, len(output)), len(output)
        is_only_reader = delivery.detached_token_count is not None
        if delivery.detached_token_count is not None:
            first_index, repeated_count = known_count, delivery.detached_token_count
        output = max(output, known_token_ids, key=len)
        if request.has_logprobs:
            self._logprobs.add_request(request_id, request_id + BACKFILL_SUFFIX)
            end_index = self._logprobs.find_missing_index(request_id, first_index, len(output))
            if is_only_reader and end_index < len(output):  # a backfill would double its cache
                self._scheduler.discard_request(now_s, request_id)
                self._finished_times_s.pop(request_id, None)
                output = output[:end_index]
                request = msgspec.structs.replace(request, is_resumed=True)
        if not request.is_finished(output, self._end_token_ids):
            output = self._scheduler.attach_request(now_s, request, output).output_token_ids
        delivery.output, delivery.detached_token_count = output, None
        self._apply_grant(now_s, delivery)
        if runs := self._create_runs(
            now_s, delivery, first_index, max(repeated_count, known_count)
        ):
            self.publish_runs(runs)

    def grant_tokens(self, now_s: float, request_id: str, granted_count: int) -> bool:
        """Return whether a paused request continues."""
        granted_count = max(granted_count, self._granted_counts.get(request_id, 0))
        self._granted_counts[request_id] = granted_count
        delivery = self._deliveries.get(request_id)
        if delivery is None or not delivery.is_paused or len(delivery.output) >= granted_count:
            return False
        sequence = self._scheduler.attach_request(now_s, delivery.request, delivery.output)
        delivery.output, delivery.is_paused = sequence.output_token_ids, False
        return True

    def detach_request(self, now_s: float, request_id: str, is_gateway_lost: bool) -> None:
        self.early_requests.pop(request_id, None)
        self._granted_counts.pop(request_id, None)
        self._parameters.remove_request(request_id)
        self._scheduler.detach_request(now_s, request_id, is_gateway_lost)
        if delivery := self._deliveries.get(request_id):
            delivery.detached_token_count, delivery.is_paused = len(delivery.output), False
            self._stop_backfill(now_s, delivery)

    def adopt_cached_counts(self, log: SequenceLog) -> None:
        for entry in log.entries:
            if entry.token_ids:
                self._adopted_cached_counts.setdefault(entry.request_id, entry.cached_token_count)

    def limit_backfill(self, now_s: float, request_id: str, first_index: int) -> None:
        """Stop a backfill unless a remaining reader, which began at `first_index`, needs it."""
        delivery = self._deliveries.get(request_id)
        if delivery is None or not delivery.has_backfill:
            return
        token_count = len(delivery.output)
        if self._logprobs.find_missing_index(request_id, first_index, token_count) == token_count:
            self._stop_backfill(now_s, delivery)
            # The backfill's last results may be recorded, but not yet published.
            if runs := self._create_runs(now_s, delivery, first_index, token_count):
                self.publish_runs(runs)

    def fail_request(self, now_s: float, failure: RequestFailure) -> None:
        request_id = failure.request_id.removesuffix(BACKFILL_SUFFIX)
        for name in (request_id, request_id + BACKFILL_SUFFIX):
            self._scheduler.discard_request(now_s, name)
            self._parameters.remove_request(name)
        self._remove_delivery(request_id)
        self._granted_counts.pop(request_id, None)
        self._publish_failure(msgspec.structs.replace(failure, request_id=request_id))

    def fail_longer_requests(self, now_s: float, max_token_count: int) -> None:
        for sequence in list(self._scheduler.sequences.values()):
            if sequence.length > max_token_count:
                reason = (
                    f"the request has reached {sequence.length} tokens, "
                    f"but the pool's memory holds the cache of {max_token_count}"
                )
                self.fail_request(now_s, RequestFailure(sequence.request_id, reason, True))

    def expire_requests(
        self, now_s: float, is_capacity_settled: bool, explain_exclusion: Callable[[], str | None]
    ) -> None:
        for failure in self._scheduler.expire_sequences(now_s, is_capacity_settled):
            reason = "; ".join(filter(None, (failure.reason, explain_exclusion())))
            self.fail_request(now_s, RequestFailure(failure.request_id, reason, True))
        if now_s - self._progress_check_s >= PROGRESS_INTERVAL_S:
            self._progress_check_s = now_s
            self._publish_prefill_progress()
        for request_id, finished_s in list(self._finished_times_s.items()):
            if now_s - finished_s < FINISHED_RETENTION_S:
                break
            del self._finished_times_s[request_id]
        for request_id in self._deliveries.keys() - self._finished_times_s.keys():
            has_sequence = request_id in self._scheduler.sequences
            delivery = self._deliveries[request_id]
            if not (has_sequence or delivery.has_backfill or delivery.is_paused):
                self._remove_delivery(request_id)

    def commit_results(self, now_s: float) -> list[TokenRun]:
        """Return the new tokens. Finished outputs are kept for a gateway that lags."""
        committed_runs, finished = self._scheduler.commit_results(now_s)
        for sequence in finished:
            self._finished_times_s[sequence.request_id] = now_s
        runs = []
        for run in committed_runs:
            if run.request_id.endswith(BACKFILL_SUFFIX):
                runs += self._advance_backfill(now_s, run)
                continue
            delivery = self._deliveries.get(run.request_id)
            if delivery and run.first_token_index + 1 >= self._get_granted_count(run.request_id):
                self._apply_grant(now_s, delivery)
            if delivery and run.first_token_index == 0:
                self._set_cached_count(delivery, run.cached_token_count)
                run = msgspec.structs.replace(run, cached_token_count=delivery.cached_token_count)
            runs.append(run)
        return runs

    def publish_runs(self, runs: list[TokenRun]) -> None:
        if self._logprobs:
            runs = list(map(self._logprobs.add_logprobs, runs))
        self._publish_tokens(runs)

    def get_draft_limit(self, request_id: str) -> int:
        """Return the output length that no draft of the request may exceed.

        A backfill, and a request without a gateway, get one token at a time.
        """
        return self._granted_counts.get(request_id, 0)

    def _get_granted_count(self, request_id: str) -> float:
        return self._granted_counts.get(request_id, math.inf)

    def _apply_grant(self, now_s: float, delivery: _Delivery) -> None:
        """Pause a sequence whose output has reached its grant.

        A paused sequence keeps its cache for as long as that of a lost gateway.
        """
        request_id = delivery.request.request_id
        is_exhausted = len(delivery.output) >= self._get_granted_count(request_id)
        delivery.is_paused = is_exhausted and request_id in self._scheduler.sequences
        if delivery.is_paused:
            self._scheduler.detach_request(now_s, request_id, is_gateway_lost=True)

    def _publish_prefill_progress(self) -> None:
        """Tell the gateways which requests without a new token are not stalled."""
        runs = []
        for request_id, delivery in self._deliveries.items():
            if sequence := self._scheduler.sequences.get(request_id):
                length = sequence.committed_length
                if delivery.prefilled_count < length < sequence.length - 1:
                    runs.append(TokenRun(request_id, len(delivery.output), []))
                delivery.prefilled_count = length
        if runs:
            self._publish_tokens(runs)

    def _set_cached_count(self, delivery: _Delivery, default_count: int) -> None:
        request_id = delivery.request.request_id
        delivery.cached_token_count = self._adopted_cached_counts.get(request_id, default_count)

    def _create_runs(
        self, now_s: float, delivery: _Delivery, first_index: int, repeated_count: int
    ) -> list[TokenRun]:
        """Return the output from `first_index`, up to the first token that needs a backfill."""
        request_id, end_index = delivery.request.request_id, len(delivery.output)
        if delivery.request.has_logprobs:
            end_index = self._logprobs.find_missing_index(request_id, first_index, end_index)
            if end_index < len(delivery.output):
                self._start_backfill(now_s, delivery, first_index, end_index)
        token_ids = delivery.output[first_index:end_index]
        cached_count = delivery.cached_token_count
        run = TokenRun(request_id, first_index, token_ids, cached_count, (), repeated_count)
        return [run] if token_ids else []

    def _start_backfill(
        self, now_s: float, delivery: _Delivery, first_index: int, missing_index: int
    ) -> None:
        """Start the recomputation of the log probabilities before `missing_index`.

        The tokens from `first_index` up to `missing_index` are about to be published.
        """
        backfill_id = delivery.request.request_id + BACKFILL_SUFFIX
        if sequence := self._scheduler.sequences.get(backfill_id):
            token_count = len(sequence.output_token_ids)
            if token_count > missing_index or not delivery.has_backfill:
                self._stop_backfill(now_s, delivery)
            elif not first_index <= token_count < missing_index:
                return  # it reaches `missing_index` without repeating a published token
        request = msgspec.structs.replace(delivery.request, request_id=backfill_id, is_resumed=True)
        self._scheduler.attach_request(now_s, request, delivery.output[:missing_index])
        delivery.has_backfill = True

    def _advance_backfill(self, now_s: float, run: TokenRun) -> list[TokenRun]:
        delivery = self._deliveries[run.request_id.removesuffix(BACKFILL_SUFFIX)]
        runs = self._create_runs(now_s, delivery, run.first_token_index, len(delivery.output))
        if runs and run.first_token_index + len(runs[0].token_ids) == len(delivery.output):
            self._stop_backfill(now_s, delivery)
        return runs

    def _stop_backfill(self, now_s: float, delivery: _Delivery) -> None:
        backfill_id = delivery.request.request_id + BACKFILL_SUFFIX
        self._scheduler.discard_request(now_s, backfill_id)
        self._parameters.remove_request(backfill_id)
        delivery.has_backfill = False

    def _remove_delivery(self, request_id: str) -> None:
        self._deliveries.pop(request_id, None)
        self._logprobs.remove_request(request_id)
        self._logprobs.remove_request(request_id + BACKFILL_SUFFIX)
