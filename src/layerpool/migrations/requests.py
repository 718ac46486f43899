"""Moves the requests of releases up to 0.4.0 into the ledger's keys.

A request's last commit writes its state and deletes its old values, and each of its commits
requires the old record. Values that several requests share stay until the next step, so every
attempt derives the same keys and values.
"""

from __future__ import annotations

import asyncio
import logging
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import msgspec
from msgspec.structs import replace

from layerpool.ledger import layout
from layerpool.migrations import request_formats as formats
from layerpool.migrations.policy import POLICY_KEY
from layerpool.migrations.request_formats import RequestUsage, TokenRun
from layerpool.migrations.schema import MAX_STEP_OPERATION_COUNT, StepContext
from layerpool.protocol.ledger import GRANT_TOKEN_COUNT, Chunk, RequestPhase, RequestState, Usage
from layerpool.store.damage import read_intact_entries
from layerpool.store.interface import DamagedValueError, Entry, Store
from layerpool.transport.tasks import run_concurrently

CONCURRENT_REQUEST_COUNT = 8
MAX_CHUNK_BYTES = 60_000
MAX_COMMIT_BYTES = 2**18
MAX_TOKEN_BYTES = 8  # an encoded token id, and the header of its log probabilities
LOST_GRANT_NAME = "migration"  # for tokens that a client may have, and the store lacks
UNKNOWN_TOKENIZER_DIGEST = "0" * 64

_OUTPUT_PREFIXES = (formats.OUTCOME_PREFIX, formats.CHECKPOINT_PREFIX, formats.SENT_TOKENS_PREFIX)
_OBSOLETE_PREFIXES = (
    formats.RECORD_PREFIX,
    formats.CHECKPOINT_PREFIX,
    "concurrency/",
    "gateways/v1/",
    "queue-slots/v1/",
    "token-reservations/",
    "usage-claim/v1",
)
# A value of the earliest releases has no checksum, so only its decoding fails.
_CORRUPTION_ERRORS = (DamagedValueError, msgspec.DecodeError, UnicodeDecodeError, KeyError)

logger = logging.getLogger(__name__)


@dataclass
class _SharedValues:
    recent_runs: dict[str, list[TokenRun]]  # by request id
    cancelled_ids: set[str]
    tokenizer_digest: str  # of the records of 0.1.0 and 0.2.0, which have none


async def convert_requests(context: StepContext) -> None:
    shared = await _read_shared_values(context.store)
    for id_prefix in formats.REQUEST_ID_PREFIXES:
        prefix = formats.RECORD_PREFIX + id_prefix
        if await context.store.list_revisions(prefix, 1):
            logger.info("converting the stored requests %s*", id_prefix)
        while revisions := await context.store.list_revisions(prefix, CONCURRENT_REQUEST_COUNT):
            await run_concurrently(
                *(_move_request(context, shared, *item) for item in revisions.items())
            )


async def delete_obsolete_keys(context: StepContext) -> None:
    for prefix in _OBSOLETE_PREFIXES:
        while revisions := await context.store.list_revisions(prefix, MAX_STEP_OPERATION_COUNT):
            await context.commit(deletes=list(revisions))


async def _read_shared_values(store: Store) -> _SharedValues:
    recent_runs = defaultdict(list)
    for key, entry in (await read_intact_entries(store, formats.RECENT_TOKENS_PREFIX))[0].items():
        try:
            for request_id, run in formats.decode_recent_runs(entry.value).items():
                recent_runs[request_id].append(run)
        except _CORRUPTION_ERRORS as error:
            logger.error("%s is corrupt, so its tokens are computed again: %r", key, error)
    cancellations = await store.list_revisions(formats.CANCELLATION_PREFIX)
    policy = msgspec.json.decode((await store.get(POLICY_KEY) or Entry(b"{}", 0)).value)
    has_changed_model = policy.get("previous_models") or await store.get(formats.MODEL_CHANGE_KEY)
    return _SharedValues(
        dict(recent_runs),
        {key.removeprefix(formats.CANCELLATION_PREFIX) for key in cancellations},
        UNKNOWN_TOKENIZER_DIGEST if has_changed_model else policy.get("tokenizer_digest", ""),
    )


async def _move_request(
    context: StepContext, shared: _SharedValues, record_key: str, revision: int
) -> None:
    request_id = record_key.removeprefix(formats.RECORD_PREFIX)
    prefixes = (*_OUTPUT_PREFIXES, formats.REQUEST_USAGE_PREFIX)
    old_keys = [prefix + request_id for prefix in prefixes]
    try:
        record, *entries = await asyncio.gather(*map(context.store.get, [record_key, *old_keys]))
        if record is None:  # another coordinator has moved it
            return
        pairs = zip(prefixes, entries, strict=True)
        values = {prefix: entry.value for prefix, entry in pairs if entry}
        puts = _convert_request(record.value, values, shared)
    except _CORRUPTION_ERRORS as error:
        logger.error("request %s is corrupt, and cannot be resumed: %r", request_id, error)
        puts = {}
    *batches, last_batch = _split_puts(puts)
    condition = {record_key: revision}
    for batch in batches:
        if not await context.commit(batch, (), condition):
            return
    await context.commit(last_batch, [record_key, *old_keys], condition)


def _convert_request(
    record_value: bytes, values: dict[str, bytes], shared: _SharedValues
) -> dict[str, bytes]:
    """Return the ledger's values, with the state last. `values` has the old ones by prefix."""
    fields = msgspec.msgpack.decode(record_value, type=dict[str, Any])
    version: int = fields["format_version"]
    record = formats.convert_record(fields, shared.tokenizer_digest)
    request_id = record.request.request_id
    first_choice_id = request_id.rpartition("-")[0] if record.choice_index else request_id
    is_cancelled = first_choice_id in shared.cancelled_ids
    if is_cancelled and not record.is_background:
        return {}  # its client has released it
    runs = {
        prefix: msgspec.msgpack.decode(values[prefix], type=TokenRun)
        for prefix in _OUTPUT_PREFIXES
        if prefix in values
    }
    outcome = runs.get(formats.OUTCOME_PREFIX)
    output = outcome or formats.join_runs([*runs.values(), *shared.recent_runs.get(request_id, [])])
    usage = msgspec.json.decode(values.get(formats.REQUEST_USAGE_PREFIX, b"{}"), type=RequestUsage)
    prompt_count = len(record.request.prompt_token_ids) if record.is_first_of_prompt else 0
    prompt_usage = Usage(int(record.choice_index == 0), prompt_count)
    charged_usage = Usage(**usage.counters)
    if version <= 2:  # those releases counted each token when they generated it
        cached_count = output.cached_token_count if record.is_first_of_prompt else 0
        charged_usage = replace(
            prompt_usage,
            cached_token_count=cached_count,
            completion_token_count=max(len(output.token_ids), charged_usage.completion_token_count),
        )
    charged_count, token_count = charged_usage.completion_token_count, len(output.token_ids)
    sent_run = runs.get(formats.SENT_TOKENS_PREFIX, TokenRun())
    sent_count = sent_run.first_token_index + len(sent_run.token_ids)
    if outcome:
        phase = RequestPhase.CANCELLED if outcome.is_cancelled else RequestPhase.COMPLETED
    elif record.is_background:  # a cancellation that lacked sent tokens was not acknowledged
        is_cancelled &= sent_count <= token_count
        phase = RequestPhase.CANCELLED if is_cancelled else RequestPhase.RUNNING
        if version <= 3:  # those releases stored no count of the sent tokens
            sent_count = min(token_count + GRANT_TOKEN_COUNT, record.request.max_tokens)
    elif usage.has_ended and 0 < charged_count <= token_count:
        # A checkpoint can extend beyond a stop string.
        phase, token_count = RequestPhase.COMPLETED, charged_count
    else:
        # Those releases let new requests use a stopped stream's tokens, so none keeps them here.
        # If its tokens are complete, the next resume reports that.
        phase = RequestPhase.CLOSED

    puts = layout.split_record(request_id, msgspec.msgpack.encode(record))
    record_part_count = len(puts)
    for index, chunk in enumerate(_split_output(output, token_count)):
        puts[layout.get_chunk_key(request_id, index)] = msgspec.msgpack.encode(chunk)
    state = RequestState(
        format_version=1,
        key_id=record.request.api_key_id,
        phase=phase,
        record_part_count=record_part_count,
        max_tokens=record.request.max_tokens,
        is_background=record.is_background,
        is_id_sent=True,
        prompt_usage=prompt_usage,
        reserved_count=record.request.max_tokens if phase is RequestPhase.RUNNING else 0,
        lost_grants={LOST_GRANT_NAME: charged_count} if charged_count > token_count else {},
        token_count=token_count,
        initial_sent_count=sent_count if phase is RequestPhase.RUNNING else 0,
        chunk_count=len(puts) - record_part_count,
        tail=Chunk(token_count),
        cached_token_count=_select_cached_count(output, charged_usage, phase),
        pipeline_id=fields["pipeline_id"] if output.pipeline_id is None else output.pipeline_id,
        charged_usage=charged_usage,
    )
    puts |= dict.fromkeys(layout.list_expiry_keys(request_id, state), b"1")
    return puts | {layout.get_state_key(request_id, state): msgspec.msgpack.encode(state)}


def _select_cached_count(output: TokenRun, charged_usage: Usage, phase: RequestPhase) -> int | None:
    """Return the count of the computation that gave the first token, or None if there was none."""
    if output.token_ids or phase is RequestPhase.CANCELLED:
        return output.cached_token_count
    return charged_usage.cached_token_count if charged_usage.completion_token_count else None


def _split_output(output: TokenRun, token_count: int) -> Iterator[Chunk]:
    logprobs = list(map(bytes, output.logprobs))
    chunk_token_count = MAX_CHUNK_BYTES // (MAX_TOKEN_BYTES + max(map(len, logprobs), default=0))
    for start in range(0, token_count, chunk_token_count):
        end = min(start + chunk_token_count, token_count)
        yield Chunk(start, output.token_ids[start:end], logprobs[start:end])


def _split_puts(puts: dict[str, bytes]) -> list[dict[str, bytes]]:
    """Keep the order. Values are large or few, so a batch has far fewer than a commit permits."""
    batches: list[dict[str, bytes]] = [{}]
    for key, value in puts.items():
        if sum(map(len, batches[-1].values())) > MAX_COMMIT_BYTES:
            batches.append({})
        batches[-1][key] = value
    return batches
