"""The leader's state for requests with sampling options. Other requests never reach it. No I/O."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass, field

import msgspec

from layerpool.models.grammar import GrammarError
from layerpool.models.interface import Model, TokenLogprobs
from layerpool.models.sequence_sampler import SequenceSampler
from layerpool.protocol.messages import RequestFailure, Row, TokenRun
from layerpool.protocol.requests import GenerationRequest
from layerpool.scheduler.microbatches import IssuedMicrobatch


def create_sampler(
    model: Model, request: GenerationRequest, known_token_ids: list[int]
) -> SequenceSampler:
    """Compile the grammar and consume the known tokens. Call this off the leader's thread."""
    assert request.sampling_options is not None
    final_token_ids = request.get_final_token_ids(model.manifest.end_token_ids)
    sampler = SequenceSampler(
        model, request.sampling, request.sampling_options, request.prompt_token_ids, final_token_ids
    )
    # A sequence with log probabilities may adopt fewer tokens, and a sampler cannot rewind.
    sampler.create_parameters([] if request.has_logprobs else known_token_ids)
    return sampler


@dataclass
class _LogprobHistory:
    """The log probabilities of consecutive tokens."""

    first_token_index: int
    entries: list[TokenLogprobs] = field(default_factory=list)

    @property
    def end_token_index(self) -> int:
        return self.first_token_index + len(self.entries)


class SamplerTable:
    """Holds a sampler for each attached request that has options, by request id."""

    def __init__(self) -> None:
        self.samplers: dict[str, SequenceSampler] = {}
        self._histories: dict[str, _LogprobHistory] = {}

    def remove_request(self, request_id: str) -> None:
        self.samplers.pop(request_id, None)
        self._histories.pop(request_id, None)

    def apply_samplers(self, batch: IssuedMicrobatch) -> list[RequestFailure]:
        """Put each token's own parameters into `batch.rows`. Returns the grammars that failed."""
        failures = []
        for index, (row, sequence) in enumerate(zip(batch.rows, batch.sequences, strict=True)):
            if row.sampling and (sampler := self.samplers.get(sequence.request_id)):
                try:
                    sampling = sampler.create_parameters(sequence.output_token_ids)
                except GrammarError as error:
                    reason = f"the schema cannot be enforced at token {row.token_index}: {error}"
                    failures.append(RequestFailure(sequence.request_id, reason))
                else:
                    batch.rows[index] = msgspec.structs.replace(row, sampling=sampling)
        return failures

    def follow_logprobs(self, request_id: str, known_count: int) -> int | None:
        """Prepare to publish log probabilities from the index `known_count` on.

        Returns how many of the reader's tokens the sequence may adopt. Returns None if the
        leader may lack some log probabilities: the sequence must restart from the reader's tokens.
        """
        history = self._histories.get(request_id)
        if history is not None and history.first_token_index <= known_count:
            return min(known_count, history.end_token_index)
        self._histories[request_id] = _LogprobHistory(known_count)
        return None

    def record_logprobs(self, batch: IssuedMicrobatch, logprobs: Sequence[TokenLogprobs]) -> None:
        if batch.sampled_token_ids is None:
            return  # the scheduler has refused the result
        requesting_rows = [
            (row, sequence)
            for row, sequence in zip(batch.rows, batch.sequences, strict=True)
            if _requests_logprobs(row)
        ]
        for (row, sequence), entry in zip(requesting_rows, logprobs, strict=False):
            history = self._histories.get(sequence.request_id)
            if history is not None and row.token_index == history.end_token_index:
                history.entries.append(entry)

    def add_logprobs(self, run: TokenRun) -> TokenRun:
        """A gateway ignores a run that lacks the log probabilities which it needs."""
        history = self._histories.get(run.request_id)
        if history is None or run.first_token_index < history.first_token_index:
            return run
        start = run.first_token_index - history.first_token_index
        logprobs = history.entries[start : start + len(run.token_ids)]
        return msgspec.structs.replace(run, logprobs=logprobs)


def _requests_logprobs(row: Row) -> bool:
    options = row.sampling.row_options if row.sampling else None
    return options is not None and options.top_logprob_count is not None
