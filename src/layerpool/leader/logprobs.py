"""The log probabilities that a leader keeps for the readers of a request. No I/O."""

from __future__ import annotations

from collections.abc import Sequence
from itertools import islice

import msgspec

from layerpool.models.interface import TokenLogprobs
from layerpool.protocol.messages import Row, TokenRun
from layerpool.scheduler.microbatches import IssuedMicrobatch

_DECODER = msgspec.msgpack.Decoder(TokenLogprobs)


class LogprobTable:
    def __init__(self) -> None:
        # By request id and token index. Encoded, they take a fraction of the memory.
        self._histories: dict[str, dict[int, bytes]] = {}

    def __len__(self) -> int:
        return len(self._histories)

    def add_request(self, request_id: str, backfill_id: str) -> None:
        """Record the results of both ids in one history."""
        self._histories[backfill_id] = self._histories.setdefault(request_id, {})

    def remove_request(self, request_id: str) -> None:
        self._histories.pop(request_id, None)

    def find_missing_index(self, request_id: str, start: int, end: int) -> int:
        """Return the first token index from `start` without log probabilities, or `end`."""
        history = self._histories[request_id]
        return next((index for index in range(start, end) if index not in history), end)

    def record_logprobs(self, batch: IssuedMicrobatch, logprobs: Sequence[TokenLogprobs]) -> None:
        if batch.sampled_token_ids is None:
            return  # the scheduler has refused the result
        entries = iter(logprobs)
        for row, sequence, token_ids in batch.iterate_results():
            row_entries = list(islice(entries, row.sample_count * _requests_logprobs(row)))
            if (history := self._histories.get(sequence.request_id)) is not None:
                for index, entry in enumerate(row_entries[: len(token_ids)], row.token_index):
                    history[index] = msgspec.msgpack.encode(entry)

    def add_logprobs(self, run: TokenRun) -> TokenRun:
        """Return `run` with its log probabilities, if all are known.

        A gateway ignores a run that lacks the log probabilities which it needs.
        """
        history = self._histories.get(run.request_id)
        indexes = range(run.first_token_index, run.first_token_index + len(run.token_ids))
        if history is None or any(index not in history for index in indexes):
            return run
        logprobs = [_DECODER.decode(history[index]) for index in indexes]
        return msgspec.structs.replace(run, logprobs=logprobs)


def _requests_logprobs(row: Row) -> bool:
    options = row.sampling.row_options if row.sampling else None
    return options is not None and options.top_logprob_count is not None
