"""The log probabilities that a leader keeps for the readers of a request. No I/O."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass, field

import msgspec

from layerpool.models.interface import TokenLogprobs
from layerpool.protocol.messages import Row, TokenRun
from layerpool.scheduler.microbatches import IssuedMicrobatch

_DECODER = msgspec.msgpack.Decoder(TokenLogprobs)


@dataclass
class _LogprobHistory:
    """The log probabilities of consecutive tokens."""

    first_token_index: int
    entries: list[bytes] = field(default_factory=list)  # encoded, at a sixth of the memory

    @property
    def end_token_index(self) -> int:
        return self.first_token_index + len(self.entries)


class LogprobTable:
    def __init__(self) -> None:
        self._histories: dict[str, _LogprobHistory] = {}  # by request id

    def __len__(self) -> int:
        return len(self._histories)

    def remove_request(self, request_id: str) -> None:
        self._histories.pop(request_id, None)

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
                history.entries.append(msgspec.msgpack.encode(entry))

    def add_logprobs(self, run: TokenRun) -> TokenRun:
        """A gateway ignores a run that lacks the log probabilities which it needs."""
        history = self._histories.get(run.request_id)
        if history is None or run.first_token_index < history.first_token_index:
            return run
        start = run.first_token_index - history.first_token_index
        logprobs = list(map(_DECODER.decode, history.entries[start : start + len(run.token_ids)]))
        return msgspec.structs.replace(run, logprobs=logprobs)


def _requests_logprobs(row: Row) -> bool:
    options = row.sampling.row_options if row.sampling else None
    return options is not None and options.top_logprob_count is not None
