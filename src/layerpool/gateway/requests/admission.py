"""Admits new requests: prepares their records, and has the ledger store them."""

from __future__ import annotations

from collections.abc import Callable, Sized
from functools import partial
from typing import TypeVar

import msgspec

from layerpool.environment import get_random, get_unix_time_s
from layerpool.errors import PoolOverloadedError
from layerpool.gateway.http import ApiError, ParameterError
from layerpool.gateway.keys.api_keys import ApiKey
from layerpool.gateway.keys.loop_share import REQUEST_COST, VALUES_PER_COST_UNIT
from layerpool.gateway.openai.parameters import GenerationBody, ResponseBody
from layerpool.gateway.requests.errors import convert_failure
from layerpool.gateway.requests.generation import Generation
from layerpool.gateway.requests.preparation import (
    Admission,
    convert_field_errors,
    create_records,
    encode_messages,
)
from layerpool.gateway.requests.records import ID_PREFIXES, Api, RequestRecord
from layerpool.gateway.requests.registry import GenerationRegistry
from layerpool.ledger.accounts import get_key_queue_limit
from layerpool.models.interface import JsonObject, Model
from layerpool.protocol.ledger import LOGPROB_BYTES, TOKEN_ID_BYTES, Admit, NewChoice, Usage
from layerpool.store.interface import StoreUnavailableError
from layerpool.transport.fair_executor import FairExecutor

ADMISSION_THREAD_COUNT, KEY_ADMISSION_THREAD_COUNT = 8, 2
MAX_JOB_ADMISSION_COUNT = 32  # that a thread takes from one key's backlog at once
MAX_KEY_ADMISSION_COUNT = 1024  # requests of one key that wait for their tokenization
MAX_RECORD_BYTES = 8 * 2**20
MAX_REQUEST_BYTES = 24 * 2**20  # of the records of all choices, which share one frame

T = TypeVar("T")
Values = TypeVar("Values", bound=Sized)


class Admissions:
    def __init__(self, registry: GenerationRegistry) -> None:
        self._registry = registry
        self._context = registry.context
        self._backend = registry.context.backend
        self._refused_key_ids: set[str] = set()  # whose last request has reached a limit
        self.threads = FairExecutor(
            ADMISSION_THREAD_COUNT, "admission", KEY_ADMISSION_THREAD_COUNT, MAX_JOB_ADMISSION_COUNT
        )

    async def admit_request(
        self,
        api: Api,
        body: GenerationBody,
        key: ApiKey,
        history: list[JsonObject] | None = None,
        echoed_fields: JsonObject | None = None,
    ) -> list[Generation]:
        """Return the generation of each choice, once the request is stored."""
        admission = Admission(
            api=api,
            body=body,
            key=key,
            request_id=ID_PREFIXES[api] + get_random().randbytes(16).hex(),
            default_seed=get_random().getrandbits(48),
            created_unix_s=int(get_unix_time_s()),
            history=history or [],
            echoed_fields=echoed_fields or {},
        )
        self._check_choice_count(body.count_choices(), key)
        if key.id in self._refused_key_ids:  # a retry at a limit costs no tokenization
            await self.check_admission(key, body.count_choices())
        encoded_records = await self._create_records(admission)
        await self._backend.wait_for_unresponsive_workers()
        self._registry.check_model()
        self._registry.table.check_memory(key.id)
        is_background = isinstance(body, ResponseBody) and body.background
        admit = Admit(
            key.id,
            self.assign_pipelines(encoded_records),
            next(self._context.serials),
            self._backend.get_queue_limit(),
            is_background=is_background,
            is_id_sent=body.stream,
            # Any other request costs its key nothing more after the loss of this gateway.
            is_id_pending=is_background or (body.stream and key.max_tokens_per_day is not None),
        )
        generations = [Generation(record, self._context) for record, _ in encoded_records]
        await self._store_request(admit, generations)
        for choice in admit.choices:
            self._context.metrics.record_prompt(choice.prompt_usage.prompt_token_count)
        return generations

    async def check_admission(self, key: ApiKey, choice_count: int = 1) -> None:
        """Raise the 429 or 503 with which any new request of `key` would be refused now."""
        await self._backend.wait_for_unresponsive_workers()
        self._backend.select_pipeline()
        queue_limit = self._backend.get_queue_limit()
        admit = Admit(key.id, [], queue_limit=queue_limit, checked_choice_count=choice_count)
        if refusal := (await self._backend.ledger.call_ledger(admit)).refusal:
            raise convert_failure(refusal)

    async def run_tokenizer(self, key: ApiKey, call: Callable[[], Values]) -> Values:
        """Return token ids or text, at the key's turn. It admits nothing, and needs no worker."""
        with convert_field_errors():
            values = await self._run_in_thread((key.id, False), call)
        await self._context.loop_shares.wait_for_time(key.id, len(values) // VALUES_PER_COST_UNIT)
        return values

    async def count_input_tokens(
        self, body: ResponseBody, key: ApiKey, history: list[JsonObject]
    ) -> int:
        call = partial(encode_messages, body, history, self._context.model)
        return len(await self.run_tokenizer(key, call))

    def close(self) -> None:
        self.threads.close()

    async def _store_request(self, admit: Admit, generations: list[Generation]) -> None:
        """Have the ledger admit and store the request, or raise its refusal.

        The generations exist before the call, because the ledger's updates precede its reply.
        """
        for generation in generations:
            generation.begin_admission(admit.serial)
            self._registry.table.activate_generation(generation)
        try:
            refusal = (await self._backend.ledger.call_ledger(admit)).refusal
            if refusal and refusal.code == "store_unavailable":
                raise StoreUnavailableError(f"the request cannot be saved: {refusal.message}")
            if refusal and refusal.code == "request_too_large":  # found only at its commit
                raise convert_failure(refusal)
            self._registry.check_model()
        except BaseException:  # the ledger may have stored it, but no client will get its id
            for generation in generations:
                self._registry.table.activate_generation(generation)
                generation.set_status("abandoned")
            raise
        self._refused_key_ids.discard(admit.key_id)
        if refusal:
            self._refused_key_ids.add(admit.key_id)
            for generation in generations:
                self._registry.table.remove_generation(generation.request_id)
            raise convert_failure(refusal)

    def _check_choice_count(self, choice_count: int, key: ApiKey) -> None:
        """Raise a 400 for more choices than could ever wait or run, since no retry can succeed."""
        queue_limit, problem = self._backend.get_max_queue_limit(), None
        if queue_limit is not None and choice_count > (limit := get_key_queue_limit(queue_limit)):
            problem = (
                f"one API key may have {limit} requests in the queue "
                "(half of --max-waiting-requests for each pipeline)"
            )
        elif choice_count > (key.max_concurrent_requests or choice_count):
            problem = (
                f"this API key is limited to {key.max_concurrent_requests} concurrent requests"
            )
        if problem:
            message = f"the request has {choice_count} choices, but {problem}"
            raise ApiError(400, "request_too_large", message, "n")

    async def _create_records(self, admission: Admission) -> list[tuple[RequestRecord, bytes]]:
        """Build and encode the request's records on a thread.

        A new schema can take a second, which delays only that key's requests with a schema.
        """
        key_id = admission.key.id
        self._registry.table.check_memory(key_id)
        call = partial(encode_records, admission, self._context.model)
        results = await self._run_in_thread((key_id, admission.body.needs_grammar), call)
        cost = sum(
            REQUEST_COST + record.value_count // VALUES_PER_COST_UNIT for record, _ in results
        )
        await self._context.loop_shares.wait_for_time(key_id, cost)
        return results

    async def _run_in_thread(self, flow_id: tuple[str, bool], call: Callable[[], T]) -> T:
        if self.threads.count_calls(flow_id) >= MAX_KEY_ADMISSION_COUNT:
            message = f"{MAX_KEY_ADMISSION_COUNT} requests of this API key are being validated"
            raise PoolOverloadedError(message)
        return await self.threads.run_call(flow_id, call)

    def assign_pipelines(self, records: list[tuple[RequestRecord, bytes]]) -> list[NewChoice]:
        """Return the choices of `records`, each with a pipeline.

        The choices of one prompt share a pipeline, for its cache.
        """
        choices, prompt_pipeline_id = [], None
        for record, encoded_record in records:
            request, prompt_count = record.request, len(record.request.prompt_token_ids)
            pipeline_id = self._backend.select_pipeline(prompt_count)
            if record.is_first_of_prompt:
                prompt_pipeline_id = self._backend.follow_prefix(request, pipeline_id)
            choices.append(create_choice(record, encoded_record, prompt_pipeline_id))
        return choices


def create_choice(record: RequestRecord, value: bytes, pipeline_id: int | None) -> NewChoice:
    """Return the ledger's description of a new choice. `value` is the encoded `record`."""
    request = record.request
    prompt_count = len(request.prompt_token_ids) if record.is_first_of_prompt else 0
    usage = Usage(int(record.choice_index == 0), prompt_count)
    token_bytes = TOKEN_ID_BYTES + LOGPROB_BYTES * (request.values_per_token - 1)
    return NewChoice(request.request_id, value, request.max_tokens, usage, pipeline_id, token_bytes)


def encode_records(admission: Admission, model: Model) -> list[tuple[RequestRecord, bytes]]:
    results, total_bytes = [], 0
    for record in create_records(admission, model):
        results.append((record, value := msgspec.msgpack.encode(record)))
        total_bytes += len(value)
        if len(value) > MAX_RECORD_BYTES or total_bytes > MAX_REQUEST_BYTES:
            problem = (
                f"too large for the state store: the limits are {MAX_RECORD_BYTES} bytes for a "
                f"choice and {MAX_REQUEST_BYTES} for all"
            )
            raise ParameterError("body", problem, "request_too_large")
    return results
