"""Obtains each token's parameters for the requests with sampling options. No I/O.

A sequence stays out of the microbatches until its next token's parameters have arrived. To keep
it in the microbatch that follows its last token, the dispatcher briefly waits for samplers whose
previous result came in time.
"""

from __future__ import annotations

import itertools
from dataclasses import dataclass

from layerpool.protocol.messages import RequestFailure
from layerpool.protocol.sampler_jobs import (
    SamplerCommand,
    SamplerId,
    SamplerJob,
    SamplerRelease,
    SamplerResult,
)
from layerpool.scheduler.scheduler import Scheduler
from layerpool.scheduler.sequences import Sequence

MIN_WAIT_S, MAX_WAIT_S = 0.005, 0.03
WAIT_RATIO = 0.05  # of the token gap

_job_ids = itertools.count(1)  # shared by all terms, since the samplers outlive each of them


@dataclass
class _Job:
    """The last job of a request."""

    sequence: Sequence
    command: SamplerJob
    submitted_s: float
    is_answered: bool = False
    is_late: bool = False


class ParameterTable:
    def __init__(self, pipeline_id: int, scheduler: Scheduler) -> None:
        self.awaited_ids: set[str] = set()  # the requests that the next microbatch waits for
        self._pipeline_id = pipeline_id
        self._scheduler = scheduler
        self._jobs: dict[str, _Job] = {}
        self._releases: list[SamplerCommand] = []

    @property
    def max_wait_s(self) -> float:
        return min(max(WAIT_RATIO * self._scheduler.budget.predicted_gap_s, MIN_WAIT_S), MAX_WAIT_S)

    def create_commands(self, now_s: float) -> list[SamplerCommand]:
        """Return the releases and the jobs since the last call."""
        commands, self._releases = self._releases, []
        for sequence in self._scheduler.take_unprepared_sequences():
            request_id, output = sequence.request_id, sequence.output_token_ids
            sampler_id, token_index = SamplerId(self._pipeline_id, request_id), len(output)
            previous = self._jobs.get(request_id)
            if previous and previous.sequence is not sequence:
                previous = None
            if previous and previous.command.token_index == token_index:
                continue
            job_id = next(_job_ids)
            if previous and previous.is_answered:
                new_ids = output[previous.command.token_index :]
                draft_ids = self._scheduler.speculator.get_draft_tokens(sequence)
                command = SamplerJob(sampler_id, job_id, token_index, new_ids, None, draft_ids)
                if not previous.is_late:
                    self.awaited_ids.add(request_id)
            else:
                command = SamplerJob(sampler_id, job_id, token_index, output[:], sequence.request)
            self._jobs[request_id] = _Job(sequence, command, now_s)
            commands.append(command)
        return commands

    def record_results(self, now_s: float, results: list[SamplerResult]) -> list[RequestFailure]:
        """Return the requests whose grammar has failed."""
        failures = []
        for result in results:
            request_id = result.sampler_id.request_id
            job = self._jobs.get(request_id)
            if job is None or job.is_answered or job.command.job_id != result.job_id:
                continue
            self.awaited_ids.discard(request_id)
            job.is_answered, job.is_late = True, now_s - job.submitted_s > self.max_wait_s
            if result.error:
                failures.append(RequestFailure(request_id, result.error))
                continue
            if result.parameters is None:
                del self._jobs[request_id]
            else:
                token_index, draft_ids = job.command.token_index, job.command.draft_token_ids
                self._scheduler.set_sampling(
                    job.sequence, result.parameters, None if result.is_constant else token_index
                )
                self._scheduler.speculator.set_draft_sampling(
                    job.sequence, token_index, draft_ids, result.draft_parameters
                )
            self._scheduler.requeue_sequence(now_s, job.sequence)
        return failures

    def remove_request(self, request_id: str) -> None:
        self.awaited_ids.discard(request_id)
        if self._jobs.pop(request_id, None):
            self._releases.append(SamplerRelease(SamplerId(self._pipeline_id, request_id)))

    def remove_all_requests(self) -> list[SamplerCommand]:
        """Return the releases that end a term."""
        for request_id in list(self._jobs):
            self.remove_request(request_id)
        return self._releases
