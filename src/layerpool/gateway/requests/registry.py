"""Admission, lookup and supervision of the generations on one gateway."""

from __future__ import annotations

import asyncio
import contextlib
import re
from collections import Counter, OrderedDict, defaultdict
from collections.abc import AsyncIterator, Iterator
from functools import partial

import msgspec

from layerpool.environment import get_boot_time_s, get_random, get_time_s, get_unix_time_s
from layerpool.errors import PoolOverloadedError, PoolUnavailableError
from layerpool.gateway.backend import PoolBackend
from layerpool.gateway.http import ApiError
from layerpool.gateway.keys.api_keys import ApiKey, ApiKeys
from layerpool.gateway.keys.loop_share import REQUEST_COST, VALUES_PER_COST_UNIT
from layerpool.gateway.keys.orphaned_usage import wait_for_orphaned_usage
from layerpool.gateway.keys.queue_slots import QueueSlots, get_key_limit
from layerpool.gateway.keys.token_budget import TokenBudgets
from layerpool.gateway.keys.usage import USAGE_COUNTERS
from layerpool.gateway.metrics import Metrics
from layerpool.gateway.model_check import MODEL_SWITCH_MESSAGE
from layerpool.gateway.openai.parameters import GenerationBody
from layerpool.gateway.requests.admission import Admission, create_records
from layerpool.gateway.requests.background import BackgroundResponses
from layerpool.gateway.requests.batch_writer import WriteResult
from layerpool.gateway.requests.expiry import get_mark_interval_s
from layerpool.gateway.requests.generation import Generation
from layerpool.gateway.requests.recent_tokens import RecentRun
from layerpool.gateway.requests.request_store import (
    OPTIONAL_READ_TIMEOUT_S,
    RESPONSE_ID_PREFIX,
    Api,
    RequestNotFoundError,
    RequestRecord,
    RequestStore,
    StoredProgress,
    get_choice_id,
    list_deletion_keys,
)
from layerpool.models.interface import JsonObject, Model
from layerpool.protocol.messages import TokenRun
from layerpool.store.interface import StoreUnavailableError
from layerpool.transport.fair_executor import FairExecutor

CHECKPOINT_TOKEN_COUNT = 128
SUPERVISION_INTERVAL_S = 0.5
SUPERVISION_BATCH_SIZE = 256  # generations between yields to the event loop
CANCELLATION_INTERVAL_S = 1.0
IDLE_CACHE_TIME_S = 300.0
IDLE_CACHE_VALUE_COUNT = 1_000_000
ADMISSION_THREAD_COUNT, KEY_ADMISSION_THREAD_COUNT = 8, 2
MAX_KEY_ADMISSION_COUNT = 1024  # requests of one key that wait for their tokenization
MAX_KEY_LOOKUP_COUNT = 32  # requests of one key that are read from the store at once
MAX_KEY_VALUE_COUNT = 32 * 2**20  # by `Generation.value_count`: about 500 MB
MAX_READER_COUNT = 32  # of one request

_ID_PREFIXES: dict[Api, str] = {
    "completion": "cmpl-",
    "chat": "chatcmpl-",
    "response": RESPONSE_ID_PREFIX,
}
_ID_PATTERN = re.compile(f"({'|'.join(_ID_PREFIXES.values())})[0-9a-f]{{32}}(-[0-9a-f]{{2}})?")


class GenerationRegistry:
    """Holds at most one `Generation` per request.

    A generation is active while it has readers or runs in the background. It then stays cached for
    some minutes, so that its client can resume here even while the store is unavailable.
    """

    def __init__(
        self,
        backend: PoolBackend,
        requests: RequestStore,
        model: Model,
        api_keys: ApiKeys,
        metrics: Metrics,
        background: BackgroundResponses,
        stall_timeout_s: float,
        retention_s: float,
    ) -> None:
        self._backend = backend
        self._requests = requests
        self._model = model
        self._api_keys = api_keys
        self._metrics = metrics
        self._stall_timeout_s = stall_timeout_s
        self._idle_cache_time_s = min(IDLE_CACHE_TIME_S, retention_s)
        self._renewal_interval_s = get_mark_interval_s(retention_s)
        self._unsaved_key_ids: list[str] = []  # one for each choice that is being saved
        self._active: dict[str, Generation] = {}
        self._idle: OrderedDict[str, tuple[Generation, float, int]] = OrderedDict()
        self._idle_value_count = 0
        self._failed_checkpoint_ids: set[str] = set()
        self.token_budgets = TokenBudgets(api_keys, partial(wait_for_orphaned_usage, backend))
        self.queue_slots = QueueSlots(
            api_keys.store, api_keys.usage.gateways, backend.get_queue_limit, self._is_waiting
        )
        self.background = background
        self._has_model_changed = False
        self._admission_threads = FairExecutor(
            ADMISSION_THREAD_COUNT, "admission", KEY_ADMISSION_THREAD_COUNT
        )
        self._lookup_semaphores: defaultdict[str, asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(MAX_KEY_LOOKUP_COUNT)
        )
        self._lookup_error: StoreUnavailableError | None = None  # the most recent one
        self._key_value_counts: Counter[str] = Counter()  # of the active generations
        self._unsaved_value_counts: Counter[str] = Counter()  # of the admissions in progress

    async def admit_request(
        self,
        api: Api,
        body: GenerationBody,
        key: ApiKey,
        history: list[JsonObject] | None = None,
        echoed_fields: JsonObject | None = None,
    ) -> Generation:
        """Check the limits, validate a request, reserve pipelines and save it, in that order.

        Returns the generation of its first choice.
        """
        admission = Admission(
            api=api,
            body=body,
            key=key,
            request_id=_ID_PREFIXES[api] + get_random().randbytes(16).hex(),
            default_seed=get_random().getrandbits(48),
            created_unix_s=int(get_unix_time_s()),
            history=history or [],
            echoed_fields=echoed_fields or {},
        )
        choice_ids = [get_choice_id(admission.request_id, i) for i in range(body.count_choices())]
        self._check_choice_count(len(choice_ids))
        async with contextlib.AsyncExitStack() as reservations:
            await self.token_budgets.check_limit(key)
            await reservations.enter_async_context(self._api_keys.reserve_request(key, choice_ids))
            records = await self._create_records(admission)
            reservations.enter_context(self._reserve_memory(key, records))
            records = await reservations.enter_async_context(
                self.token_budgets.reserve_tokens(key, records)
            )
            await self._backend.wait_for_silent_workers()
            self._check_model()
            records = await self._reserve_and_save(records, key, reservations)
            self._check_model()
            generations = list(map(self._start_generation, records))
        return generations[0]

    async def wait_for_prompt_usage(self, choices: list[Generation]) -> None:
        """Call this with readers attached, before a reply that only confirms the admission."""
        try:
            await asyncio.gather(*(choice.wait_for_prompt_usage() for choice in choices))
        except asyncio.CancelledError:  # the client has not been sent the id
            records = [choice.record for choice in choices if not choice.record.is_background]
            self.token_budgets.release_tokens(records)
            raise

    async def check_admission(self, key: ApiKey) -> None:
        """Raise the 429 or 503 with which any new request of `key` would be refused now."""
        await self.token_budgets.check_limit(key)
        await self._backend.wait_for_silent_workers()
        self._backend.select_pipeline(key.id, self._unsaved_key_ids)

    async def find_previous_response(self, request_id: str, key: ApiKey) -> Generation:
        """A new request needs the store, so no optional read may precede the store's timeout."""
        await self._requests.check_availability()
        return await self.find_generation(request_id, key, ("response",), is_streamed=False)

    async def find_generation(
        self, request_id: str, key: ApiKey, apis: tuple[Api, ...], is_streamed: bool = True
    ) -> Generation:
        """Return a request of `key`. Requests of other keys appear not to exist.

        Without `is_streamed`, a background response has any outcome that was stored before the
        call. A stream needs the outcome only at its end, so it can resume without the store.
        """
        generation = self._get_cached_generation(request_id)
        checkpoint, outcome = None, None
        local_sent_count = self.background.get_local_sent_count(request_id)
        record = None if generation is None else generation.record
        if record is None and _ID_PATTERN.fullmatch(request_id):
            record, checkpoint = await self._load_request(request_id, key)
        if record is None or record.request.api_key_id != key.id or record.api not in apis:
            raise RequestNotFoundError(request_id)
        if generation is None:
            await self._requests.check_model(record, self._model)
        if not (generation and generation.outcome):
            # Another gateway may have continued, finished or cancelled it.
            is_local = generation and (generation.is_running or generation.is_complete)
            needs_store = record.is_background and not (is_local and is_streamed)
            if needs_store:
                outcome = await self._requests.load_outcome(request_id)
            if generation and not (generation.is_complete or outcome):
                requests = self._requests
                load = requests.load_checkpoint if needs_store else requests.try_load_checkpoint
                checkpoint = await load(request_id)
        if generation:
            with contextlib.suppress(StoreUnavailableError, TimeoutError):
                async with asyncio.timeout(OPTIONAL_READ_TIMEOUT_S):
                    await self._verify_record(generation)
        # As the last read, this detects a deletion between the others.
        if record.api == "response" and (
            await self._requests.is_deleted(request_id) or (generation and generation.is_deleted)
        ):
            self._discard_generation(request_id)
            raise RequestNotFoundError(request_id)
        may_be_released = record.api != "response" and key.max_tokens_per_day is not None
        if (
            may_be_released
            and not record.choice_index
            and await self._requests.is_released(request_id)
        ):
            raise RequestNotFoundError(request_id)
        self._check_model()
        generation = self._activate_generation(record)
        if generation.reader_count >= MAX_READER_COUNT:
            message = f"{request_id} already has {MAX_READER_COUNT} readers on this coordinator"
            raise ApiError(429, "too_many_readers", message)
        if outcome is not None:
            generation.apply_outcome(outcome)
        if generation.outcome is None:
            generation.sent_token_count = max(generation.sent_token_count, local_sent_count)
            if checkpoint is not None:
                generation.restore_checkpoint(checkpoint)
            generation.restore_cached_count()
            if generation.reader_count == 0:
                generation.error = None  # a failed request may be tried again
        self._api_keys.usage.record_resume(request_id)
        return generation

    def check_resume(self, choices: list[Generation], cursors: list[int]) -> None:
        """Raise a 503 instead of a silent stream, so that a proxy tries another gateway."""
        has_tokens = any(
            x.visible_token_count > i + 1 for x, i in zip(choices, cursors, strict=True)
        )
        has_ended = all(choice.is_complete or choice.error for choice in choices)
        is_reachable = self._backend.is_admitting() or not self._backend.is_leader_unreachable()
        if not (has_tokens or has_ended or is_reachable):
            raise PoolUnavailableError("this coordinator reaches no leader; resume on another one")

    async def release_stream(self, request_id: str, key: ApiKey) -> None:
        """If `key` has a daily limit, give up the completion's resume for its reservation."""
        record = await self._load_own_record(request_id, key, ("completion", "chat"))
        if record.choice_index:
            raise RequestNotFoundError(request_id)
        if key.max_tokens_per_day is not None:
            for index in range(record.choice_count):
                await self._requests.release_stream(get_choice_id(request_id, index))

    async def delete_response(self, request_id: str, key: ApiKey) -> None:
        """Stop a response of `key` and remove it from the store, also after a model change."""
        record = await self._load_own_record(request_id, key, ("response",))
        known = self._get_cached_generation(request_id)
        token_ids = (known or await self._requests.load_checkpoint(request_id)).token_ids
        is_finished = record.request.is_finished(token_ids, self._model.manifest.end_token_ids)
        await self._requests.delete_request(record, is_finished)
        self._discard_generation(request_id)

    @contextlib.contextmanager
    def attach_reader(self, generation: Generation) -> Iterator[None]:
        """Enter without an `await` after its admission or lookup, or it may become idle."""
        generation.reader_count += 1
        try:
            yield
        finally:
            generation.reader_count -= 1
            if generation.reader_count == 0 and not generation.record.is_background:
                generation.stop()

    @contextlib.asynccontextmanager
    async def attach_choices(
        self, first_choice: Generation, key: ApiKey, is_resume: bool = False
    ) -> AsyncIterator[list[Generation]]:
        """Attach a reader to every choice of a request, as `attach_reader` does to one."""
        record, choices = first_choice.record, [first_choice]
        if record.choice_index:
            raise RequestNotFoundError(first_choice.request_id)
        with contextlib.ExitStack() as readers:
            readers.enter_context(self.attach_reader(first_choice))
            for index in range(1, record.choice_count):
                choice_id = get_choice_id(first_choice.request_id, index)
                admitted = None if is_resume else self._active.get(choice_id)
                choices.append(
                    admitted or await self.find_generation(choice_id, key, (record.api,))
                )
                readers.enter_context(self.attach_reader(choices[-1]))
            yield choices

    async def supervise_forever(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(
                self._requests.recent_tokens.save_forever(
                    self._collect_recent_runs, list_deletion_keys
                )
            )
            while True:
                await asyncio.sleep(SUPERVISION_INTERVAL_S)
                value_counts: Counter[str] = Counter()
                previous_counts = self._key_value_counts.copy()
                is_leader_unreachable = self._backend.is_leader_unreachable()
                for index, generation in enumerate(list(self._active.values()), 1):
                    value_counts[generation.record.request.api_key_id] += generation.value_count
                    self._supervise_generation(generation, is_leader_unreachable)
                    if index % SUPERVISION_BATCH_SIZE == 0:
                        await asyncio.sleep(0)
                # The difference is that of the generations that began during the pass.
                self._key_value_counts = value_counts + (self._key_value_counts - previous_counts)
                self._evict_idle_generations()
                self._repeat_idle_checkpoints()

    async def count_output(self, output: TokenRun) -> None:
        """Add the usage of an output that a failed gateway may not have saved."""
        record = await self._requests.load_record(output.request_id)
        if record is not None and record.has_stored_usage:
            await self._requests.check_model(record, self._model)
            generation = self._create_generation(record)
            await generation.count_output(output.token_ids, output.cached_token_count)
        elif deleted := await self._requests.load_deleted_response(output.request_id):
            totals = 1, deleted.prompt_token_count, output.cached_token_count, len(output.token_ids)
            usage, key_id = self._api_keys.usage, deleted.api_key_id
            for counter, total in zip(USAGE_COUNTERS, totals, strict=True):
                usage.add_usage(key_id, output.request_id, counter, 0, total)
        await self._api_keys.usage.save_orphaned_output(output.request_id)

    async def enforce_key_limits_forever(self) -> None:
        """A request that has lost its tokens fails. One without its slot waits as a resume does."""
        concurrency = self._api_keys.concurrency
        while True:
            await asyncio.sleep(SUPERVISION_INTERVAL_S)
            with contextlib.suppress(StoreUnavailableError):
                await self.token_budgets.reclaim_reservations(self._fail_request)
                for request_id in await concurrency.find_excess_requests(self._list_slot_holders):
                    self._active[request_id].stop()
                    self._active[request_id].start_computation()

    async def follow_model_change(self, model_changed: asyncio.Event) -> None:
        """Once the event is set, end every unfinished request and refuse all others."""
        await model_changed.wait()
        message = f"the pool no longer serves {self._model.manifest.name!r}; send the request again"
        self._has_model_changed = True
        for generation in self._active.values():
            if not generation.is_complete and generation.outcome is None:
                generation.fail(ApiError(410, "model_changed", message))

    async def follow_cancellations_forever(self) -> None:
        """Stop responses that were cancelled or deleted through another gateway."""
        while True:
            await asyncio.sleep(CANCELLATION_INTERVAL_S)
            if any(item.record.api == "response" for item in self._active.values()):
                with contextlib.suppress(StoreUnavailableError):
                    for item in list(self._active.values()):
                        await self._verify_record(item)
                    for request_id in await self._requests.load_cancelled_ids():
                        generation = self._active.get(request_id)
                        if generation is None or generation.outcome is not None:
                            continue
                        if outcome := await self._requests.load_outcome(request_id):
                            generation.apply_outcome(outcome)
                        elif await self._requests.is_deleted(request_id):
                            self._discard_generation(request_id)

    def close(self) -> None:
        for generation in self._active.values():
            generation.stop()
        self.background.close()
        self._admission_threads.close()

    async def _verify_record(self, generation: Generation) -> None:
        """A response's deletion marker can expire while this gateway is suspended or cut off."""
        now_s = get_boot_time_s()
        is_due = now_s - generation.verified_boot_time_s > self._renewal_interval_s
        if is_due and generation.record.api == "response":
            if await self._requests.remove_expired_response(generation.request_id):
                self._discard_generation(generation.request_id)
            else:
                generation.verified_boot_time_s = now_s

    def _fail_request(self, request_id: str, error: ApiError) -> None:
        if (generation := self._active.get(request_id)) and generation.is_running:
            generation.fail(error)

    def _pause_for_reclaim(self, generation: Generation) -> None:
        """The leader can return before the store, and would generate tokens that others have."""
        budgets, request_id = self.token_budgets, generation.request_id
        if budgets.may_be_released(request_id):
            generation.pause_computation(partial(budgets.wait_for_reclaim, request_id))

    def _list_slot_holders(self, key_id: str) -> list[str]:
        return [
            request_id
            for request_id, generation in self._active.items()
            if generation.has_slot and generation.record.request.api_key_id == key_id
        ]

    def _is_waiting(self, request_id: str) -> bool:
        generation = self._active.get(request_id)
        return generation is not None and generation.is_running and not generation.token_ids

    def _discard_generation(self, request_id: str) -> None:
        """End and forget a deleted request."""
        if request_id in self._idle:
            generation, _, value_count = self._idle.pop(request_id)
            self._idle_value_count -= value_count
        elif request_id in self._active:
            generation = self._active.pop(request_id)
        else:
            return
        generation.is_deleted = True
        generation.poll_stream()
        if not generation.is_complete:
            generation.fail(RequestNotFoundError(request_id))
        generation.stop()

    def _check_model(self) -> None:
        """The request may be valid for the next model, which only the next gateway can tell."""
        if self._has_model_changed:
            raise PoolUnavailableError(MODEL_SWITCH_MESSAGE)

    def _check_choice_count(self, choice_count: int) -> None:
        """No retry could succeed, so this is no 429."""
        queue_limit = self._backend.get_max_queue_limit()
        if queue_limit is not None and choice_count > (key_limit := get_key_limit(queue_limit)):
            message = (
                f"the request has {choice_count} choices, but one API key may have {key_limit} "
                "requests in the queue (half of --max-waiting-requests for each pipeline)"
            )
            raise ApiError(400, "request_too_large", message, "n")

    def _check_memory(self, key: ApiKey) -> None:
        if (
            self._key_value_counts[key.id] + self._unsaved_value_counts[key.id]
            > MAX_KEY_VALUE_COUNT
        ):
            raise PoolOverloadedError(
                f"the open requests of this API key hold over {MAX_KEY_VALUE_COUNT} tokens "
                "and log probabilities on this coordinator"
            )

    @contextlib.contextmanager
    def _reserve_memory(self, key: ApiKey, records: list[RequestRecord]) -> Iterator[None]:
        self._check_memory(key)
        value_count = sum(record.value_count for record in records)
        self._unsaved_value_counts[key.id] += value_count
        try:
            yield
        finally:
            self._unsaved_value_counts[key.id] -= value_count

    async def _create_records(self, admission: Admission) -> list[RequestRecord]:
        """A new schema can take a second, which delays only that key's requests with a schema."""
        key, threads = admission.key, self._admission_threads
        flow_id = key.id, admission.body.needs_grammar
        self._check_memory(key)
        self._backend.check_queue(key.id, self._unsaved_key_ids)
        if threads.count_calls(flow_id) >= MAX_KEY_ADMISSION_COUNT:
            message = f"{MAX_KEY_ADMISSION_COUNT} requests of this API key are being validated"
            raise PoolOverloadedError(message)
        records = await threads.run_call(flow_id, partial(create_records, admission, self._model))
        await self._wait_for_loop_time(key, records)
        return records

    async def _load_own_record(
        self, request_id: str, key: ApiKey, apis: tuple[Api, ...]
    ) -> RequestRecord:
        is_valid_id = _ID_PATTERN.fullmatch(request_id)
        record = await self._requests.load_record(request_id) if is_valid_id else None
        if record is None or record.request.api_key_id != key.id or record.api not in apis:
            raise RequestNotFoundError(request_id)
        return record

    async def _load_request(
        self, request_id: str, key: ApiKey
    ) -> tuple[RequestRecord | None, StoredProgress]:
        """A store error also fails the lookups in the queue, so none waits for two timeouts."""
        previous_error = self._lookup_error
        async with self._lookup_semaphores[key.id]:
            if self._lookup_error is not previous_error:
                raise StoreUnavailableError(str(self._lookup_error))
            self._check_memory(key)
            try:
                record, checkpoint = await asyncio.gather(
                    self._requests.load_record(request_id),
                    self._requests.load_checkpoint(request_id),
                )
            except StoreUnavailableError as error:
                self._lookup_error = StoreUnavailableError(str(error))  # without its traceback
                raise
            await self._wait_for_loop_time(key, [record] if record else [])
        return record, checkpoint

    async def _wait_for_loop_time(self, key: ApiKey, records: list[RequestRecord]) -> None:
        cost = sum(REQUEST_COST + item.value_count // VALUES_PER_COST_UNIT for item in records)
        await self._api_keys.loop_shares.wait_for_time(key.id, cost)

    async def _reserve_and_save(
        self, records: list[RequestRecord], key: ApiKey, reservations: contextlib.AsyncExitStack
    ) -> list[RequestRecord]:
        """Return `records` with pipelines. The choices of one prompt share one, for its cache."""
        assigned: list[RequestRecord] = []
        try:
            for record in records:
                pipeline_id = self._backend.select_pipeline(
                    key.id, self._unsaved_key_ids, len(record.request.prompt_token_ids)
                )
                if record.is_first_of_prompt:
                    pipeline_id = self._backend.follow_prefix(record.request, pipeline_id)
                else:
                    pipeline_id = assigned[-1].pipeline_id
                assigned.append(msgspec.structs.replace(record, pipeline_id=pipeline_id))
                self._unsaved_key_ids.append(key.id)
            request_ids = [record.request.request_id for record in records]
            slots = self.queue_slots.reserve_slots(key.id, request_ids)
            await reservations.enter_async_context(slots)
            await asyncio.gather(*map(self._save_now, assigned))
        finally:
            for _ in assigned:
                self._unsaved_key_ids.remove(key.id)
        return assigned

    def _start_generation(self, record: RequestRecord) -> Generation:
        if record.is_first_of_prompt:
            self._metrics.record_prompt(len(record.request.prompt_token_ids))
        generation = self._activate_generation(record)
        generation.add_prompt_usage(is_admission=True)
        generation.saved_s = get_time_s()
        generation.start_computation(has_reserved_slot=True)
        return generation

    def _collect_recent_runs(self) -> dict[str, RecentRun]:
        return {
            request_id: run
            for request_id, generation in self._active.items()
            if (run := generation.create_recent_run())
        }

    async def _save_now(self, record: RequestRecord) -> None:
        await self._requests.save_record(record)

    def _get_cached_generation(self, request_id: str) -> Generation | None:
        if request_id in self._idle:
            return self._idle[request_id][0]
        return self._active.get(request_id)

    def _create_generation(self, record: RequestRecord) -> Generation:
        return Generation(
            record,
            self._backend,
            self._model,
            self._api_keys,
            self._metrics,
            self.background.wait_for_outcome,
            self._save_checkpoint,
        )

    def _activate_generation(self, record: RequestRecord) -> Generation:
        request_id = record.request.request_id
        generation = self._get_cached_generation(request_id) or self._create_generation(record)
        if request_id not in self._active:
            self._key_value_counts[record.request.api_key_id] += generation.value_count
        if request_id in self._idle:
            self._idle_value_count -= self._idle.pop(request_id)[2]
        self._active[request_id] = generation
        return generation

    def _supervise_generation(self, generation: Generation, is_leader_unreachable: bool) -> None:
        generation.poll_stream()
        now_s = get_time_s()
        if generation.is_running:
            if now_s - generation.progress_s > self._stall_timeout_s:
                message = f"no token was generated for {self._stall_timeout_s:g} s"
                generation.fail(ApiError(503, "stream_stalled", message))
            elif self._api_keys.is_revoked(generation.record.request.api_key_id):
                generation.fail(ApiError(401, "invalid_api_key", "the API key was revoked"))
            elif is_leader_unreachable and generation.has_slot:
                self._pause_for_reclaim(generation)
        if generation.is_saving or generation.is_deleted:
            return
        if generation.has_unsaved_failure or generation.has_unsaved_end:
            self.background.start_save(generation)
        unsaved_count = len(generation.token_ids) - generation.saved_token_count
        # With log probabilities, no recent run stores the cached token count.
        has_no_run = generation.record.request.has_logprobs and not generation.saved_token_count
        if (
            unsaved_count >= (CHECKPOINT_TOKEN_COUNT if generation.is_running else 1)
            or (has_no_run and unsaved_count and generation.cached_token_count)
            or generation.has_moved
            or now_s - generation.saved_s > self._renewal_interval_s
        ):
            self._save_checkpoint(generation)
        if not generation.is_running and generation.reader_count == 0:
            del self._active[generation.request_id]
            idle_since_s = get_boot_time_s()  # the request also expires during a suspension
            self._idle[generation.request_id] = (generation, idle_since_s, generation.value_count)
            self._idle_value_count += generation.value_count

    def _save_checkpoint(self, generation: Generation) -> asyncio.Future[WriteResult]:
        checkpoint = generation.create_checkpoint()
        token_count, now_s = len(checkpoint.token_ids), get_time_s()

        def finish_write(write: asyncio.Future[WriteResult]) -> None:
            generation.is_saving = False
            if write.result() == "refused":
                self._discard_generation(generation.request_id)
            elif write.result() == "failed":
                self._failed_checkpoint_ids.add(generation.request_id)
            else:
                generation.saved_token_count = max(generation.saved_token_count, token_count)
                generation.saved_s = now_s
                if has_changed:
                    generation.saved_pipeline_id = checkpoint.pipeline_id

        generation.is_saving = True
        # Without new tokens only the retention time restarts: another gateway may be ahead.
        has_changed = token_count > generation.saved_token_count or generation.has_moved
        write = self._requests.save_request(
            generation.request_id, checkpoint=checkpoint if has_changed else None
        )
        write.add_done_callback(finish_write)
        return write

    def _repeat_idle_checkpoints(self) -> None:
        """`_supervise_generation` repeats the failed writes of active generations."""
        request_ids, self._failed_checkpoint_ids = self._failed_checkpoint_ids, set()
        for request_id in request_ids:
            if request_id in self._idle:
                self._save_checkpoint(self._idle[request_id][0])

    def _evict_idle_generations(self) -> None:
        oldest_s = get_boot_time_s() - self._idle_cache_time_s
        while self._idle:
            request_id, (_, idle_since_s, value_count) = next(iter(self._idle.items()))
            if idle_since_s > oldest_s and self._idle_value_count <= IDLE_CACHE_VALUE_COUNT:
                break
            del self._idle[request_id]
            self._idle_value_count -= value_count
