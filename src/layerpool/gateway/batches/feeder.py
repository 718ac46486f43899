"""Admits the lines of batches at the pace at which the pool starts them."""

from __future__ import annotations

import asyncio
import contextlib
import hashlib
from collections import defaultdict

import msgspec

from layerpool.errors import PoolOverloadedError, PoolUnavailableError, PromptTooLargeError
from layerpool.gateway.batches.layout import API_BY_ENDPOINT, BatchRecord, WaitReason
from layerpool.gateway.batches.lines import Line, parse_envelope
from layerpool.gateway.bodies import SMALL_BODY_BYTES, decode_object
from layerpool.gateway.http import ApiError, ParameterError
from layerpool.gateway.keys.api_keys import ApiKeys
from layerpool.gateway.openai.parameters import (
    ChatBody,
    CompletionBody,
    GenerationBody,
    ResponseBody,
    parse_body,
)
from layerpool.gateway.openai.responses import select_echoed_fields
from layerpool.gateway.requests.admission import Admissions, create_choice
from layerpool.gateway.requests.preparation import Admission
from layerpool.gateway.requests.records import ID_PREFIXES, Api, RequestRecord, get_choice_id
from layerpool.gateway.requests.registry import GenerationRegistry
from layerpool.ledger.requests import Request
from layerpool.ledger.service import LedgerService
from layerpool.protocol.ledger import NewChoice
from layerpool.settings import PoolSettings
from layerpool.store.capacity import MAX_BATCH_FRACTION
from layerpool.store.interface import StoreUnavailableError

# Of one key, for each pipeline. The leader starts lines while its cache has room for them.
MAX_QUEUED_LINE_COUNT = 64  # without a token
MAX_STARTED_LINE_COUNT = 1024
MAX_QUEUED_TOKEN_COUNT = 2**20  # in the prompts of the queued lines of one key
ROOM_INTERVAL_S = 0.02
LIMIT_INTERVAL_S = 0.25

_BODY_TYPES: dict[Api, type[GenerationBody]] = {
    "chat": ChatBody,
    "completion": CompletionBody,
    "response": ResponseBody,
}


def compute_line_digest(batch: BatchRecord, line_index: int) -> bytes:
    return hashlib.blake2b(line_index.to_bytes(4), key=batch.secret).digest()


def get_request_id(batch: BatchRecord, line_index: int) -> str:
    prefix = ID_PREFIXES[API_BY_ENDPOINT[batch.endpoint]]
    return prefix + compute_line_digest(batch, line_index)[:16].hex()


class Feeder:
    """Serves all batches of one ledger. The batches of one key take turns."""

    def __init__(
        self,
        service: LedgerService,
        registry: GenerationRegistry,
        admissions: Admissions,
        api_keys: ApiKeys,
        settings: PoolSettings,
    ) -> None:
        self._service = service
        self._registry = registry
        self._admissions = admissions
        self._api_keys = api_keys
        self._settings = settings
        self._backend = registry.context.backend
        self._locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)  # by key id
        self._wait_reasons: dict[str, WaitReason] = {}  # by key id

    def get_wait_reason(self, key_id: str) -> WaitReason | None:
        if not self._backend.is_ready():
            return "workers"
        if self._has_exhausted_line(key_id):
            return "daily_token_limit"
        is_idle = not self._service.ledger.accounts.by_key[key_id].lines
        return self._wait_reasons.get(key_id) if is_idle else None

    async def load_requests(self, batch: BatchRecord, line_index: int) -> list[Request]:
        """Return the choices that the ledger has. They are always the first ones."""
        first_id, requests = get_request_id(batch, line_index), list[Request]()
        load_request = self._service.load_request
        while request := await load_request(get_choice_id(first_id, len(requests)), batch.key_id):
            requests.append(request)
        return requests

    async def admit_line(
        self, batch: BatchRecord, line: Line, requests: list[Request]
    ) -> list[Request]:
        """Return the requests of all choices, or raise the `ApiError` that is the line's result.

        `requests` are those of an earlier admission.
        """
        if requests:
            record = await self._registry.read_record(requests[0].request_id, requests[0].state)
            if record.choice_count == len(requests):
                return requests
        async with self._locks[batch.key_id]:
            while not self._has_room(batch.key_id):
                await asyncio.sleep(ROOM_INTERVAL_S)
            try:
                while (added := await self._try_admission(batch, line, len(requests))) is None:
                    await asyncio.sleep(LIMIT_INTERVAL_S)
            finally:
                self._wait_reasons.pop(batch.key_id, None)
        return requests + added

    def _has_room(self, key_id: str) -> bool:
        account = self._service.ledger.accounts.by_key[key_id]
        queue_limit = self._backend.get_max_queue_limit() or 0
        pipeline_count = max(queue_limit // self._settings.max_waiting_requests, 1)
        slot_count = self._api_keys.get_limits(key_id).max_concurrent_requests
        return (
            len(account.queued_lines) < MAX_QUEUED_LINE_COUNT * pipeline_count
            and len(account.lines) < MAX_STARTED_LINE_COUNT * pipeline_count
            and (slot_count is None or len(account.waiting) < slot_count)
            and sum(x.state.prompt_usage.prompt_token_count for x in account.queued_lines)
            < MAX_QUEUED_TOKEN_COUNT
        )

    def _has_exhausted_line(self, key_id: str) -> bool:
        has_limit = self._api_keys.get_limits(key_id).max_tokens_per_day is not None
        lines = self._service.ledger.accounts.by_key[key_id].lines
        return has_limit and any(request.refusal for request in lines)

    async def _try_admission(
        self, batch: BatchRecord, line: Line, first_choice_index: int
    ) -> list[Request] | None:
        """Return None if the gateway is overloaded, or is switching to another model."""
        try:
            self._registry.check_model()
            admission = await self._parse_line(batch, line)
            records = (await self._admissions.create_records(admission))[first_choice_index:]
        except (PoolOverloadedError, PoolUnavailableError):
            return None
        key_id, has_token_limit = batch.key_id, admission.body.get_token_limit()[1] is not None
        gateway_id, choices = self._backend.ledger.gateway_id, self._create_choices(records)
        for choice in choices:  # an earlier ledger may have had this gateway compute them
            self._registry.table.remove_generation(choice.request_id)
        while True:
            count = self._compute_reservation(key_id, choices, has_token_limit)
            if not self._reserve_space(choices):
                self._wait_reasons[key_id] = "store_full"
            elif not self._has_exhausted_line(key_id) and (
                requests := await self._service.admit_batch_line(gateway_id, key_id, choices, count)
            ):
                for choice in choices:
                    prompt_count = choice.prompt_usage.prompt_token_count
                    self._registry.context.metrics.record_prompt(prompt_count)
                return requests
            else:
                self._wait_reasons[key_id] = "daily_token_limit"
            await asyncio.sleep(LIMIT_INTERVAL_S)

    async def _parse_line(self, batch: BatchRecord, line: Line) -> Admission:
        api, model_name = API_BY_ENDPOINT[batch.endpoint], batch.model_name

        def parse_fields() -> tuple[GenerationBody, dict[str, object]]:
            fields = decode_object(bytes(parse_envelope(line).body))
            return parse_body(fields, _BODY_TYPES[api], model_name), select_echoed_fields(fields)

        is_small = len(line.text) <= SMALL_BODY_BYTES
        body, echoed_fields = parse_fields() if is_small else await asyncio.to_thread(parse_fields)
        if isinstance(body, ResponseBody) and body.previous_response_id is not None:
            problem = "not supported in a batch; send the whole conversation in input"
            raise ParameterError("previous_response_id", problem, "unsupported_parameter")
        if (key := await self._api_keys.find_key(batch.key_id)) is None:
            raise ApiError(401, "invalid_api_key", "the API key is unknown")
        return Admission(
            api=api,
            body=msgspec.structs.replace(body, store=False),
            key=key,
            request_id=get_request_id(batch, line.line_index),
            default_seed=int.from_bytes(compute_line_digest(batch, line.line_index)[16:22]),
            created_unix_s=int(batch.created_unix_s),
            history=[],
            echoed_fields=echoed_fields | {"store": False, "background": False},
            is_batch_line=True,
        )

    def _create_choices(self, records: list[tuple[RequestRecord, bytes]]) -> list[NewChoice]:
        """Without a pipeline that can hold a line now, its stream selects one later."""
        with contextlib.suppress(PoolUnavailableError, PromptTooLargeError):
            return self._admissions.assign_pipelines(records)
        return [create_choice(record, value, None) for record, value in records]

    def _compute_reservation(
        self, key_id: str, choices: list[NewChoice], has_token_limit: bool
    ) -> int:
        """Return the output tokens that each choice reserves at its start.

        A line reserves its whole `max_tokens` if that fits a day, so that it ends on that day.
        """
        max_count = max(choice.max_tokens for choice in choices)
        step = self._service.ledger.accounts.get_reservation_step(key_id)
        if (limit := self._api_keys.get_limits(key_id).max_tokens_per_day) is None:
            return step
        prompt_count = sum(choice.prompt_usage.prompt_token_count for choice in choices)
        if (day_count := (limit - prompt_count) // len(choices)) < 1:
            message = f"the prompt has {prompt_count} tokens, but this API key has {limit} a day"
            raise ApiError(429, "daily_token_limit_exceeded", message)
        if has_token_limit and max_count <= day_count:
            return max_count
        return min(step, day_count)

    def _reserve_space(self, choices: list[NewChoice]) -> bool:
        try:
            size_bytes = sum(len(choice.record) for choice in choices)
            self._registry.context.store.reserve_space(size_bytes, MAX_BATCH_FRACTION)
        except StoreUnavailableError:
            return False
        return True
