"""Reads a generation's output for one client."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable

from layerpool.gateway.http import ApiError
from layerpool.gateway.keys.loop_share import REQUEST_COST, VALUES_PER_COST_UNIT
from layerpool.gateway.openai.text import FinishReason
from layerpool.gateway.requests.generation import Generation
from layerpool.gateway.requests.output import MAX_BATCH_VALUE_COUNT
from layerpool.ledger.client import CALL_TIMEOUT_S

END_TIMEOUT_S = 1.0  # for which an answer's end waits until its usage is stored

OutputToken = tuple[int, int, str, FinishReason | None, int]
"""Token index, token id, released text, finish reason, and a completion's `text_offset`."""


async def read_tokens(
    generation: Generation, end_count: int | None = None
) -> AsyncIterator[list[OutputToken]]:
    """Yield the output from index 0 in batches, or raise `ApiError`.

    With `end_count`, the iteration ends after that many tokens, which must be visible.
    A stream's client must already have the status line.
    """
    generation.confirm_id()
    record, output, shares = generation.record, generation.output, generation.loop_shares
    key_id, token_cost = record.request.api_key_id, record.request.values_per_token
    await shares.wait_for_time(key_id, REQUEST_COST + record.value_count // VALUES_PER_COST_UNIT)
    decoder, max_batch_size = output.create_decoder(), MAX_BATCH_VALUE_COUNT // token_cost
    has_offsets = record.api == "completion" and record.request.has_logprobs
    texts: list[str] = []
    while decoder.finish_reason is None and decoder.token_count != end_count:
        start = decoder.token_count
        batch_size = min((end_count or generation.visible_token_count) - start, max_batch_size)
        if batch_size <= 0:
            generation.check_error()
            if generation.reader_count == 0:  # the task of a closed connection
                raise asyncio.CancelledError
            if generation.status != "running":
                generation.start_computation()
            await generation.wait_for_change()
            continue
        if waiter := shares.reserve_time(key_id, batch_size * token_cost):
            await waiter
        batch: list[OutputToken] = []
        for index, token_id in enumerate(output.token_ids[start : start + batch_size], start):
            offset = decoder.measure_text_offset() if has_offsets else 0
            text = decoder.decode_next(token_id)
            batch.append((index, token_id, text, decoder.finish_reason, offset))
            if decoder.finish_reason is not None:
                generation.complete_output(decoder.token_count)
                break
        if generation.call_classifier.needs_text:
            texts += [token[2] for token in batch]
            if decoder.finish_reason is not None:
                await generation.call_classifier.classify_answer("".join(texts), key_id)
        yield batch


async def wait_for_stored_id(generation: Generation) -> None:
    """Call this between the status line and the body, or raise `ApiError`.

    A request whose client has a body must not be closed after the loss of this gateway.
    """
    generation.confirm_id()
    try:
        async with asyncio.timeout(CALL_TIMEOUT_S):
            await _wait_for_choices([generation], lambda choice: not choice.is_id_pending)
    except TimeoutError:
        message = f"the start of {generation.request_id} was not saved within {CALL_TIMEOUT_S:g} s"
        raise ApiError(503, "store_unavailable", f"{message}; resume, poll or delete it") from None


async def wait_for_stored_end(choices: list[Generation], needs_usage: bool) -> None:
    """Call this after the last token of each choice, and before the answer's usage or end.

    Without the store, an answer ends anyway if any gateway would repeat it. If not, this waits
    until the stall timeout raises `ApiError`.
    """

    def can_end(choice: Generation) -> bool:
        is_repeatable = choice.has_stable_usage or not needs_usage
        return choice.has_ended or (is_repeatable and not choice.record.is_background)

    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(END_TIMEOUT_S):
            await _wait_for_choices(choices, lambda choice: choice.has_ended or bool(choice.error))
    await _wait_for_choices(choices, can_end)


async def _wait_for_choices(
    choices: list[Generation], condition: Callable[[Generation], bool]
) -> None:
    for choice in choices:
        while not condition(choice):
            if isinstance(choice.error, ApiError):
                raise choice.error
            await choice.wait_for_change()
