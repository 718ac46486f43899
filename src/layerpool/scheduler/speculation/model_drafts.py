"""Gives the draft model one job at a time, and decides whether the next rows wait for it."""

from __future__ import annotations

import math
from collections.abc import Mapping
from itertools import islice

from layerpool.protocol.draft_jobs import (
    CONFIDENCE_LEVEL_COUNT,
    MAX_MODEL_CONTEXT_TOKENS,
    MAX_MODEL_STREAM_COUNT,
    DraftJob,
    DraftRequest,
    DraftResult,
)
from layerpool.scheduler.sequences import Sequence
from layerpool.scheduler.speculation.acceptance import AcceptanceTable
from layerpool.scheduler.speculation.policy import MAX_DRAFT_COUNT
from layerpool.scheduler.speculation.speculator import Speculator
from layerpool.scheduler.speculation.streams import Stream

MAX_LAG_TOKEN_COUNT = 32  # that the draft model computes before a draft for which a row waits
CATCH_UP_TOKEN_COUNT = 128  # of one job
PROBE_INTERVAL_TOKEN_COUNT = 16  # between the proposals that no row waits for
MIN_TIMEOUT_S, MAX_TIMEOUT_S = 0.1, 0.3
AVERAGED_JOB_COUNT = 20
INITIAL_GAIN = 0.3


class ModelDrafter:
    """A slow, useless or lost draft model costs at most one wait; the lookup needs none."""

    def __init__(
        self, speculator: Speculator, admitted: Mapping[int, Sequence], has_model: bool
    ) -> None:
        self._has_model = has_model
        self._speculator = speculator
        self._admitted = admitted
        initial_ratios = [
            (level + 0.5) / CONFIDENCE_LEVEL_COUNT for level in range(CONFIDENCE_LEVEL_COUNT)
        ]
        # For greedy requests, and for all others.
        self._acceptances = [AcceptanceTable(initial_ratios) for _ in range(2)]
        self._job: DraftJob | None = None
        self._live_ids: list[int] = []  # as last sent
        self._submitted_s = 0.0
        self._deadline_s = -math.inf
        self._mean_gain = INITIAL_GAIN  # in tokens, net of the rows and of the wait
        self._mean_ratio = 0.5  # the acceptance of its tokens
        self._step_s = 0.0  # for one token of a draft

    def is_awaited(self, now_s: float) -> bool:
        return now_s < self._deadline_s

    def create_job(self, now_s: float) -> DraftJob | None:
        """Return drafts for the streams whose next rows are not issued, or else other work."""
        if self._job or not self._has_model:
            return None
        streams = self._list_streams()
        live_ids = [stream.sequence.sequence_id for stream in streams]
        freed_ids = set(self._live_ids).difference(live_ids)
        for sequence_id in freed_ids & self._speculator.streams.keys():
            self._speculator.streams[sequence_id].model_length = 0
        due_streams = [stream for stream in streams if self._is_draft_due(stream)]
        requests = list(map(self._create_draft_request, due_streams))
        if any(stream.draft.gain < self._mean_gain for stream in due_streams):
            timeout_s = 2 * MAX_DRAFT_COUNT * self._step_s
            self._deadline_s = now_s + min(max(timeout_s, MIN_TIMEOUT_S), MAX_TIMEOUT_S)
        lagging_streams = (stream for stream in streams if _count_lag(stream) > MAX_LAG_TOKEN_COUNT)
        requests = requests or list(map(_create_catch_up_request, islice(lagging_streams, 1)))
        if requests or freed_ids:
            self._job, self._live_ids = DraftJob(requests, live_ids), live_ids
            self._submitted_s = now_s
        return self._job

    def record_result(self, now_s: float, result: DraftResult) -> None:
        speculator, duration_s = self._speculator, now_s - self._submitted_s
        requests = self._job.requests if self._job else []
        wait_s = duration_s * self.is_awaited(now_s)
        self._job, self._deadline_s = None, -math.inf
        if len(result.proposals) != len(requests):
            for stream in speculator.streams.values():
                stream.model_length = 0
            return
        if step_count := max((len(proposal.token_ids) for proposal in result.proposals), default=0):
            step_s = min(duration_s, MAX_TIMEOUT_S) / step_count
            self._step_s += (step_s - self._step_s) / (AVERAGED_JOB_COUNT if self._step_s else 1)
        for request, proposal in zip(requests, result.proposals, strict=True):
            if request.sequence_id not in speculator.streams:
                continue
            stream = speculator.streams[request.sequence_id]
            stream.model_length = len(request.token_ids)
            if proposal.token_ids:
                acceptance = self._acceptances[request.sampling.temperature > 0]
                gain = speculator.offer_proposal(stream, acceptance, proposal, wait_s)
                gain = max(gain - duration_s * speculator.policy.tokens_per_s, -1.0)
                ratio = sum(acceptance.ratios[level] for level in proposal.levels) / len(
                    proposal.levels
                )
                self._mean_gain += (gain - self._mean_gain) / AVERAGED_JOB_COUNT
                self._mean_ratio += (ratio - self._mean_ratio) / AVERAGED_JOB_COUNT

    def _list_streams(self) -> list[Stream]:
        """Return the streams for which the draft model runs.

        A prompt is included, so that both models compute it at the same time.
        """
        if len(self._admitted) > 2 * MAX_MODEL_STREAM_COUNT:
            return []
        max_length = MAX_MODEL_CONTEXT_TOKENS - MAX_DRAFT_COUNT
        sequences = [
            sequence
            for sequence in self._admitted.values()
            if not (sequence.is_detached or sequence.is_batch) and sequence.length <= max_length
        ]
        return list(map(self._speculator.get_stream, sequences[:MAX_MODEL_STREAM_COUNT]))

    def _is_draft_due(self, stream: Stream) -> bool:
        is_probe_due = stream.token_index >= stream.model_token_index + PROBE_INTERVAL_TOKEN_COUNT
        return (
            stream.model_token_index < stream.draft.token_index == stream.token_index
            and stream.sequence.unissued_count > 0
            and _count_lag(stream) <= MAX_LAG_TOKEN_COUNT
            and self._speculator.count_allowed_tokens(stream.sequence) > 0
            and (stream.draft.gain < self._mean_gain or is_probe_due)
        )

    def _create_draft_request(self, stream: Stream) -> DraftRequest:
        sequence, policy = stream.sequence, self._speculator.policy
        assert sequence.request is not None
        stream.model_token_index, sampling = stream.token_index, sequence.request.sampling
        token_cost = policy.tokens_per_s * (policy.token_s + self._step_s)
        return DraftRequest(
            sequence.sequence_id,
            sequence.get_token_ids(0, sequence.length),
            sampling,
            stream.token_index,
            self._speculator.count_allowed_tokens(sequence),
            self._acceptances[sampling.temperature > 0].ratios[:],
            token_cost / max(self._mean_ratio, 1e-3),
        )


def _count_lag(stream: Stream) -> int:
    return stream.sequence.length - stream.model_length


def _create_catch_up_request(stream: Stream) -> DraftRequest:
    sequence = stream.sequence
    assert sequence.request is not None
    token_ids = sequence.get_token_ids(0, stream.model_length + CATCH_UP_TOKEN_COUNT)
    return DraftRequest(sequence.sequence_id, token_ids, sequence.request.sampling, 0, 0, [], 0.0)
