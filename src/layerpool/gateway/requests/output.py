"""The tokens of one request that a gateway has, with their log probabilities."""

from __future__ import annotations

from bisect import bisect_left
from collections.abc import AsyncIterator, Callable, Sequence
from functools import partial

import msgspec
from msgspec.structs import replace

from layerpool.gateway.keys.loop_share import LoopShares
from layerpool.gateway.lazy_json import LazyArray
from layerpool.gateway.openai.answer_parser import contains_call
from layerpool.gateway.openai.logprobs import create_logprob_entry
from layerpool.gateway.openai.text import OutputDecoder
from layerpool.gateway.requests.records import RequestRecord
from layerpool.models.answer_syntax import AnswerSyntax
from layerpool.models.interface import JsonObject, Model, TokenLogprobs
from layerpool.protocol.ledger import Chunk

MAX_BATCH_VALUE_COUNT = 256  # tokens and log probabilities that a reader takes at once
MAX_SCAN_TOKEN_COUNT = 64  # stored tokens that are searched for stop strings at once

_LOGPROBS_DECODER = msgspec.msgpack.Decoder(TokenLogprobs)


class Output:
    """A prefix of the request's output. Generated tokens are added only up to a stop string."""

    def __init__(self, record: RequestRecord, model: Model, loop_shares: LoopShares) -> None:
        self.record = record
        self.token_ids: list[int] = []
        self.logprobs: list[bytes] = []  # encoded, at a fifth of the memory of the objects
        self.syntax = record.answer_syntax or AnswerSyntax()
        self._model = model
        self._loop_shares = loop_shares
        self._has_stop_strings = bool(record.stop_strings or self.syntax.text_stop_strings)
        self._stop_decoder: OutputDecoder | None = None

    @property
    def is_complete(self) -> bool:
        if self._stop_decoder is not None and self._stop_decoder.finish_reason is not None:
            return True
        return self.record.request.is_finished(self.token_ids, self._model.manifest.end_token_ids)

    @property
    def is_scanned(self) -> bool:
        """Whether all tokens were searched for stop strings."""
        scanned_count = self._stop_decoder.token_count if self._stop_decoder else 0
        return not self._has_stop_strings or scanned_count >= len(self.token_ids)

    def set_max_tokens(self, max_tokens: int) -> None:
        """Call this before any token is decoded."""
        if max_tokens != self.record.request.max_tokens:
            request = replace(self.record.request, max_tokens=max_tokens)
            self.record = replace(self.record, request=request)

    def add_generated_tokens(
        self, token_ids: list[int], logprobs: dict[int, TokenLogprobs]
    ) -> None:
        """Append `token_ids`, and scan them for stop strings.

        `is_scanned` must be True. The new tokens' entries are removed from `logprobs`.
        """
        start = len(self.token_ids)
        self.token_ids += token_ids
        if self._has_stop_strings:
            self._scan_tokens(len(token_ids))
        if self.record.request.has_logprobs:
            indexes = range(start, len(self.token_ids))
            self.logprobs += [msgspec.msgpack.encode(logprobs.pop(index)) for index in indexes]

    def add_stored_chunk(self, chunk: Chunk) -> None:
        """Do nothing unless `chunk` continues the tokens."""
        if (offset := len(self.token_ids) - chunk.first_token_index) >= 0:
            self.token_ids += chunk.token_ids[offset:]
            self.logprobs += chunk.logprobs[offset:]

    def truncate_tokens(self, token_count: int) -> None:
        del self.token_ids[token_count:], self.logprobs[token_count:]

    def create_chunk(self, start: int, end: int) -> Chunk:
        return Chunk(start, self.token_ids[start:end], self.logprobs[start:end])

    async def scan_stored_tokens(self) -> None:
        while not self.is_scanned:
            await self._wait_for_loop_time(MAX_SCAN_TOKEN_COUNT)
            self._scan_tokens(MAX_SCAN_TOKEN_COUNT)

    def create_decoder(self) -> OutputDecoder:
        record, request = self.record, self.record.request
        context_ids = request.prompt_token_ids if record.continues_prompt_text else []
        return OutputDecoder(
            self._model.tokenizer.create_detokenizer(context_ids),
            request.max_tokens,
            request.get_final_token_ids(self._model.manifest.end_token_ids),
            record.stop_strings,
            record.stop_special_token_ids,
            self.syntax.marker_token_ids,
            self.syntax.text_stop_strings,
            partial(contains_call, self.syntax),
        )

    def describe_logprobs(self, token_index: int) -> JsonObject:
        logprobs = _LOGPROBS_DECODER.decode(self.logprobs[token_index])
        return create_logprob_entry(self._model.tokenizer, self.token_ids[token_index], logprobs)

    def list_logprobs(
        self,
        token_indexes: Sequence[int],
        convert: Callable[[JsonObject], object] = lambda item: item,
    ) -> list[object] | LazyArray:
        """Return an array with the result of `convert` for each token's `describe_logprobs`."""
        token_indexes = token_indexes[: bisect_left(token_indexes, len(self.logprobs))]
        batch_size = MAX_BATCH_VALUE_COUNT // self.record.request.values_per_token

        def create_batch(start: int) -> list[object]:
            indexes = token_indexes[start : start + batch_size]
            return [convert(self.describe_logprobs(index)) for index in indexes]

        async def create_batches() -> AsyncIterator[list[object]]:
            for start in range(0, len(token_indexes), batch_size):
                await self._wait_for_loop_time(MAX_BATCH_VALUE_COUNT)
                yield create_batch(start)

        return create_batch(0) if len(token_indexes) <= batch_size else LazyArray(create_batches())

    async def _wait_for_loop_time(self, cost: int) -> None:
        await self._loop_shares.wait_for_time(self.record.request.api_key_id, cost)

    def _scan_tokens(self, max_token_count: int) -> None:
        decoder = self._stop_decoder = self._stop_decoder or self.create_decoder()
        start = decoder.token_count
        for token_id in self.token_ids[start : start + max_token_count]:
            decoder.decode_next(token_id)
            if decoder.finish_reason is not None:
                self.truncate_tokens(decoder.token_count)
                return
