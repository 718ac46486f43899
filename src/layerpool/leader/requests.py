"""A leader's side of its requests: what each gateway has, and what it is sent. No I/O."""

from __future__ import annotations

from collections.abc import Callable
from itertools import chain

from layerpool.leader.logprobs import LogprobTable
from layerpool.leader.parameters import ParameterTable
from layerpool.protocol.messages import RequestFailure, TokenRun
from layerpool.protocol.requests import GenerationRequest
from layerpool.scheduler.scheduler import Scheduler

FINISHED_RETENTION_S = 60.0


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
        self._scheduler = scheduler
        self._logprobs = logprobs
        self._parameters = parameters
        self._end_token_ids = end_token_ids
        self._publish_tokens = publish_tokens
        self._publish_failure = publish_failure
        self._finished_outputs: dict[str, tuple[float, list[int]]] = {}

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
        if request.has_logprobs:
            if (usable_count := self._logprobs.follow_logprobs(request_id, known_count)) is None:
                self._scheduler.discard_request(now_s, request_id)
                self._finished_outputs.pop(request_id, None)
            known_token_ids = known_token_ids[:usable_count]
        sequence = self._scheduler.sequences.get(request_id)
        output = sequence.output_token_ids if sequence else []
        output = self._finished_outputs.get(request_id, (0.0, output))[1]
        first_index = min(known_count, len(output))
        output = max(output, known_token_ids, key=len)
        if not request.is_finished(output, self._end_token_ids):
            self._scheduler.attach_request(now_s, request, known_token_ids)
        if first_index < len(output):
            self.publish_runs([TokenRun(request_id, first_index, output[first_index:])])

    def detach_request(self, now_s: float, request_id: str, is_gateway_lost: bool) -> None:
        self.early_requests.pop(request_id, None)
        self._remove_options(request_id)
        self._scheduler.detach_request(now_s, request_id, is_gateway_lost)

    def fail_request(self, now_s: float, failure: RequestFailure) -> None:
        self._scheduler.discard_request(now_s, failure.request_id)
        self._remove_options(failure.request_id)
        self._publish_failure(failure)

    def fail_longer_requests(self, now_s: float, max_token_count: int) -> None:
        for sequence in list(self._scheduler.sequences.values()):
            if sequence.length > max_token_count:
                reason = (
                    f"the request has reached {sequence.length} tokens, "
                    f"but the pool's memory holds the cache of {max_token_count}"
                )
                self.fail_request(now_s, RequestFailure(sequence.request_id, reason))

    def expire_requests(
        self, now_s: float, is_capacity_settled: bool, explain_exclusion: Callable[[], str | None]
    ) -> None:
        for failure in self._scheduler.expire_sequences(now_s, is_capacity_settled):
            if explanation := explain_exclusion():
                failure = RequestFailure(failure.request_id, f"{failure.reason}; {explanation}")
            self.fail_request(now_s, failure)
        for request_id, (finished_s, _) in list(self._finished_outputs.items()):
            if now_s - finished_s < FINISHED_RETENTION_S:
                break
            del self._finished_outputs[request_id]

    def commit_results(self, now_s: float) -> list[TokenRun]:
        """Return the new tokens. Finished outputs are kept for a gateway that lags."""
        runs, finished = self._scheduler.commit_results(now_s)
        for sequence in finished:
            self._finished_outputs[sequence.request_id] = (now_s, sequence.output_token_ids)
        return runs

    def publish_runs(self, runs: list[TokenRun]) -> None:
        if self._logprobs:
            runs = list(map(self._logprobs.add_logprobs, runs))
        self._publish_tokens(runs)

    def _remove_options(self, request_id: str) -> None:
        self._logprobs.remove_request(request_id)
        self._parameters.remove_request(request_id)
