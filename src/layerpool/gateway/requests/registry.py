"""Finds, supervises and ends the generations of one gateway, in step with the ledger."""

from __future__ import annotations

import asyncio
import contextlib
import dataclasses
import itertools
import math
import re
from collections import defaultdict
from collections.abc import AsyncIterator, Iterator
from typing import Literal

import msgspec

from layerpool.environment import get_boot_time_s, get_time_s
from layerpool.errors import PoolUnavailableError
from layerpool.gateway.backend import PoolBackend
from layerpool.gateway.http import ApiError
from layerpool.gateway.keys.api_keys import ApiKey, ApiKeys
from layerpool.gateway.keys.loop_share import REQUEST_COST, VALUES_PER_COST_UNIT
from layerpool.gateway.metrics import Metrics
from layerpool.gateway.request_log import RequestLog
from layerpool.gateway.requests.errors import (
    MODEL_SWITCH_MESSAGE,
    OutdatedRequestError,
    RequestNotFoundError,
    convert_exception,
    convert_failure,
)
from layerpool.gateway.requests.generation import (
    STORE_RETRY_DELAY_S,
    Generation,
    GenerationContext,
    Urgency,
)
from layerpool.gateway.requests.records import ID_PREFIXES, Api, RequestRecord, get_choice_id
from layerpool.gateway.requests.reports import ReportSender
from layerpool.gateway.requests.stored_models import load_model
from layerpool.gateway.requests.table import GenerationTable
from layerpool.gateway.requests.unstored_grants import UnstoredGrants
from layerpool.ledger.accounts import REVOCATION
from layerpool.ledger.client import CALL_TIMEOUT_S
from layerpool.ledger.layout import get_record_key
from layerpool.ledger.reading import read_record
from layerpool.ledger.retention import Retention
from layerpool.models.interface import Model
from layerpool.protocol.ledger import (
    DAMAGE,
    FINAL_PHASES,
    Access,
    Failure,
    Report,
    RequestPhase,
    RequestState,
    RequestUpdate,
    RequestUpdates,
)
from layerpool.settings import PoolSettings
from layerpool.store.interface import DamagedValueError, Store, StoreUnavailableError
from layerpool.transport.tasks import TaskSet

SUPERVISION_INTERVAL_S = 0.5
FULL_SUPERVISION_INTERVAL_S = 4.0  # also of the generations that a leader computes
SUPERVISION_BATCH_SIZE = 256  # generations between yields to the event loop
MIN_FREEZE_S = 2.0  # a reconnecting client leaves a stream that is silent for slightly longer
OPTIONAL_READ_TIMEOUT_S = 1.0  # for a request that can resume from memory
FINAL_REPORT_TIMEOUT_S = 2.0
RESTORE_TIMEOUT_S = 20.0  # longer than a failover, or the restart of a worker
MAX_KEY_LOOKUP_COUNT = 32  # requests of one key that are read from the store at once
MAX_READER_COUNT = 32  # of one request

_ID_PATTERN = re.compile(f"({'|'.join(ID_PREFIXES.values())})[0-9a-f]{{32}}")
_RECORD_DECODER = msgspec.msgpack.Decoder(RequestRecord)


class GenerationRegistry:
    """Implements the ledger's `Reporter`."""

    def __init__(
        self,
        backend: PoolBackend,
        store: Store,
        model: Model,
        api_keys: ApiKeys,
        metrics: Metrics,
        settings: PoolSettings,
        unstored_grants: UnstoredGrants | None = None,
        request_log: RequestLog | None = None,
    ) -> None:
        self._unstored_grants = unstored_grants
        self._retention = Retention.from_settings(settings)
        self.table = GenerationTable(self._retention.interactive_s)
        self._ledger = backend.ledger
        self._backend = backend
        self._api_keys = api_keys
        self._stall_timeout_s = settings.stall_timeout_s
        self._reports = ReportSender(backend.ledger, backend)
        self.context = GenerationContext(
            backend,
            store,
            model,
            metrics,
            api_keys.loop_shares,
            self._reports.schedule_report,
            api_keys,
            request_log,
        )
        # By the digests of a model and its tokenizer. Earlier models only decode finished outputs.
        self._contexts = {(model.manifest.digest, model.tokenizer_digest): self.context}
        self._model_lock = asyncio.Lock()
        self._tasks = TaskSet()
        # By request id: the last update of each background request whose record is being read.
        self._assignments: dict[str, RequestUpdate] = {}
        self._lookup_semaphores: defaultdict[str, asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(MAX_KEY_LOOKUP_COUNT)
        )
        self._lookup_error: StoreUnavailableError | None = None  # the most recent one
        self._ready_s = get_time_s()  # when the pool last could generate tokens
        self._supervised_s, self._freeze_end_s = get_boot_time_s(), -math.inf
        self._is_accepting = True  # until the pool's model changes, or the gateway stops
        backend.ledger.set_reporter(self)

    # Clients.

    async def find_generation(
        self, request_id: str, key: ApiKey, apis: tuple[Api, ...], is_streamed: bool = True
    ) -> Generation:
        """Return a request of `key`. Requests of other keys appear not to exist.

        Without `is_streamed`, the result has every change that was stored before the call.
        """
        self._check_id(request_id, apis)
        [generation] = await self._load_generations([request_id], key, is_streamed)
        return generation

    async def change_request(
        self,
        action: Literal["cancel", "delete", "release"],
        request_id: str,
        key: ApiKey,
        apis: tuple[Api, ...],
    ) -> RequestState | None:
        """Return the stored state. This needs no record, so it works after a model change too."""
        self._check_id(request_id, apis)
        if action == "delete":  # a repeated deletion cannot tell whether the request has existed
            await self._call_ledger(Access("read", request_id, key.id))
        state = await self._call_ledger(Access(action, request_id, key.id))
        if action == "delete":
            self._forget_request(request_id, key.id)
        return state

    async def wait_for_cancellation(self, generation: Generation) -> None:
        """Wait while a cancelled response computes the tokens that an earlier release has sent.

        It gives up at a stall, or once the response could not run for `RESTORE_TIMEOUT_S`.
        """
        with self.attach_reader(generation, is_watcher=True):
            admitting_s = get_time_s()
            while not (generation.has_ended or generation.error):
                if self._backend.is_admitting() and generation.phase is RequestPhase.RUNNING:
                    admitting_s = get_time_s()
                if get_time_s() - admitting_s > RESTORE_TIMEOUT_S:
                    return
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(generation.wait_for_change(), SUPERVISION_INTERVAL_S)

    async def release_stream(self, request_id: str, key: ApiKey) -> None:
        """End the reservations of a stream's choices, without its record, which may be damaged."""
        await self.change_request("release", request_id, key, tuple(ID_PREFIXES))
        with contextlib.suppress(RequestNotFoundError):
            for index in itertools.count(1):
                await self._call_ledger(Access("release", get_choice_id(request_id, index), key.id))

    def check_resume(self, choices: list[Generation], cursors: list[int]) -> None:
        """Raise a 503 instead of a silent stream, so that a proxy tries another gateway."""
        has_tokens = any(
            choice.visible_token_count > cursor + 1
            for choice, cursor in zip(choices, cursors, strict=True)
        )
        has_ended = all(
            choice.has_ended or choice.output.is_complete or choice.error for choice in choices
        )
        is_reachable = self._backend.is_admitting() or not self._backend.is_leader_unreachable()
        is_reachable &= self._ledger.is_connected or not self._ledger.is_cut_off()
        if not (has_tokens or has_ended or is_reachable):
            message = "this coordinator reaches no leader or no ledger; resume on another one"
            raise PoolUnavailableError(message)

    def is_paused(self, generation: Generation) -> bool:
        """Return whether a background request waits for a slot, or for the end of a long outage."""
        if self._backend.is_ready():
            self._ready_s = get_time_s()  # the supervision may not have seen the outage end yet
        is_outage = get_time_s() - self._ready_s > self._stall_timeout_s
        return is_outage or generation.phase is RequestPhase.WAITING

    def check_model(self) -> None:
        """Raise a 503 after a model change: the request may be valid for the next gateway."""
        if not self._is_accepting:
            raise PoolUnavailableError(MODEL_SWITCH_MESSAGE)

    @contextlib.contextmanager
    def attach_reader(self, generation: Generation, is_watcher: bool = False) -> Iterator[None]:
        """Enter without an `await` after its admission or lookup, or it may become idle."""
        generation.reader_count += 1
        self._count_watchers(generation, is_watcher)
        try:
            yield
        finally:
            generation.reader_count -= 1
            self._count_watchers(generation, -is_watcher)
            if generation.reader_count == 0:
                generation.stop_computation(is_interrupted=self._has_failed_clients())

    @contextlib.asynccontextmanager
    async def attach_choices(
        self, choices: list[Generation], key: ApiKey
    ) -> AsyncIterator[list[Generation]]:
        """Attach a reader to every choice of a request. `choices` may have only the first."""
        first_id, choice_count = choices[0].request_id, choices[0].record.choice_count
        with contextlib.ExitStack() as readers:
            for choice in choices:
                readers.enter_context(self.attach_reader(choice))
            other_ids = [
                get_choice_id(first_id, index) for index in range(len(choices), choice_count)
            ]
            others = await self._load_generations(other_ids, key, is_streamed=True)
            for choice in others:
                readers.enter_context(self.attach_reader(choice))
            choices = choices + others
            try:
                yield choices
            finally:  # one choice's error ends the connection of all
                is_interrupted = any(choice.is_interrupted for choice in choices)
                for choice in choices:
                    if is_interrupted and choice.reader_count == 1:
                        choice.stop_computation(is_interrupted=True)

    def _has_failed_clients(self) -> bool:
        """Return whether a connection that closes now may have been left due to this gateway."""
        self._detect_freeze()
        was_frozen = get_boot_time_s() - self._freeze_end_s < MIN_FREEZE_S
        return was_frozen or self._backend.is_isolated() or not self._is_accepting

    def _detect_freeze(self) -> None:
        if (now_s := get_boot_time_s()) - self._supervised_s > MIN_FREEZE_S:
            self._freeze_end_s = now_s
        self._supervised_s = now_s

    def _count_watchers(self, generation: Generation, change: int) -> None:
        generation.watcher_count += change
        if change > 0 and generation.watcher_count == 1:
            generation.progress_s = get_time_s()
        if change and generation.watcher_count == max(change, 0) and not generation.has_ended:
            generation.set_status(generation.status)

    def _forget_request(self, request_id: str, key_id: str) -> None:
        generation = self.table.find_generation(request_id)
        if generation and generation.state and generation.state.key_id == key_id:
            generation.mark_deleted()
            if request_id not in self.table.active:
                self.table.remove_generation(request_id)

    def _check_id(self, request_id: str, apis: tuple[Api, ...]) -> None:
        has_prefix = request_id.startswith(tuple(ID_PREFIXES[api] for api in apis))
        if not (has_prefix and _ID_PATTERN.fullmatch(request_id)):
            raise RequestNotFoundError(request_id)

    async def _call_ledger(
        self, access: Access, timeout_s: float = CALL_TIMEOUT_S
    ) -> RequestState | None:
        reply = await self._ledger.call_ledger(access, timeout_s)
        if reply.refusal is None:
            return reply.state
        if reply.refusal.code == "store_unavailable":
            raise StoreUnavailableError(reply.refusal.message)
        if reply.refusal.code == "request_not_found":
            self._forget_request(access.request_id, access.key_id)
            raise RequestNotFoundError(access.request_id)
        raise convert_failure(reply.refusal)

    async def _load_generations(
        self, request_ids: list[str], key: ApiKey, is_streamed: bool
    ) -> list[Generation]:
        if not request_ids:
            return []
        results = await asyncio.gather(
            *(self._read_request(request_id, key, is_streamed) for request_id in request_ids)
        )
        self.check_model()
        generations = [self._activate_generation(record) for record, _ in results]
        for generation, (_, state) in zip(generations, results, strict=True):
            if generation.phase is RequestPhase.DELETED:
                raise RequestNotFoundError(generation.request_id)
            if generation.reader_count >= MAX_READER_COUNT:
                message = f"already has {MAX_READER_COUNT} readers on this coordinator"
                raise ApiError(429, "too_many_readers", f"{generation.request_id} {message}")
            if not generation.is_awaited:
                generation.error = None  # a failed request may be tried again
            generation.apply_resumed_state(state)
        with contextlib.ExitStack() as readers:
            for generation in generations:
                readers.enter_context(self.attach_reader(generation))
            if loads := [
                generation.load_output()
                for generation in generations
                if generation.lacks_stored_tokens()
            ]:
                await asyncio.gather(*loads)
        return generations

    async def _read_request(
        self, request_id: str, key: ApiKey, is_streamed: bool
    ) -> tuple[RequestRecord, RequestState]:
        """Return a request's record and state.

        A stream of a request in memory resumes without the ledger, and waits for its grant.
        """
        known = self.table.find_generation(request_id)
        access = Access("read", request_id, key.id)
        if known and known.state and known.state.key_id == key.id and is_streamed:
            state: RequestState | None = None
            with contextlib.suppress(StoreUnavailableError):
                if known.record.api == "response":  # it may have been deleted
                    state = await self._call_ledger(access)
                elif self._ledger.is_connected:
                    state = await self._call_ledger(access, OPTIONAL_READ_TIMEOUT_S)
            if state is None and known.record.api == "response":
                await self._check_deletion(request_id, key.id)
            if state is None and known.has_ended:  # a later report restarts its retention time
                known.set_status(known.status)
            state = state or known.state
        else:
            state = await self._call_ledger(access)
        assert state is not None
        if known := known or self.table.find_generation(request_id):
            return known.record, state
        self.table.check_memory(key.id)
        record = await self.read_record(request_id, state)
        await self.load_context(record, state)
        return record, state

    async def _check_deletion(self, request_id: str, key_id: str) -> None:
        """Raise the 404 of a deleted request, if the store answers although the ledger does not."""
        with contextlib.suppress(StoreUnavailableError, TimeoutError):
            async with asyncio.timeout(OPTIONAL_READ_TIMEOUT_S):
                if await self.context.store.get(get_record_key(request_id, 0)) is None:
                    self._forget_request(request_id, key_id)
                    raise RequestNotFoundError(request_id)

    async def read_record(self, request_id: str, state: RequestState) -> RequestRecord:
        """Read and decode a request's record, within its key's share of reads.

        A store error also fails the reads in the queue, so none waits for two timeouts.
        """
        previous_error = self._lookup_error
        async with self._lookup_semaphores[state.key_id]:
            if self._lookup_error is not previous_error:
                raise StoreUnavailableError(str(self._lookup_error))
            try:
                value = await read_record(self.context.store, request_id, state)
            except DamagedValueError:
                raise convert_failure(DAMAGE) from None
            except StoreUnavailableError as error:
                self._lookup_error = StoreUnavailableError(str(error))  # without its traceback
                raise
            if value is None:
                raise RequestNotFoundError(request_id)
            cost = REQUEST_COST + len(value) // (2 * VALUES_PER_COST_UNIT)
            await self._api_keys.loop_shares.wait_for_time(state.key_id, cost)
            return _RECORD_DECODER.decode(value)

    async def load_context(self, record: RequestRecord, state: RequestState) -> GenerationContext:
        """Return the context with the model of `record`, or raise `OutdatedRequestError`.

        A request of an earlier model is readable if it had ended before the change.
        """
        digests = record.model_digest, record.tokenizer_digest
        if self._contexts.get(digests) is self.context:
            return self.context
        is_cut = state.failure is not None and state.failure.code == "model_changed"
        if is_cut or state.phase not in FINAL_PHASES:
            raise OutdatedRequestError(record)
        async with self._model_lock:
            if digests not in self._contexts:
                if (model := await load_model(self.context.store, *digests)) is None:
                    raise OutdatedRequestError(record)
                self._contexts[digests] = dataclasses.replace(self.context, model=model)
        return self._contexts[digests]

    def _activate_generation(self, record: RequestRecord) -> Generation:
        generation = self.table.find_generation(record.request.request_id)
        context = self._contexts[record.model_digest, record.tokenizer_digest]
        generation = generation or Generation(record, context)
        self.table.activate_generation(generation)
        return generation

    # The ledger.

    def handle_updates(self, updates: RequestUpdates) -> None:
        self.context.metrics.record_saved_usage(updates.added_token_count, updates.completed_count)
        for update in updates.updates:
            if self._unstored_grants:
                self._unstored_grants.record_update(update)
            request_id = update.request_id
            is_assigned = update.granted_count and update.state and update.state.is_background
            if request_id in self._assignments:
                self._assignments[request_id] = update
            elif generation := self.table.find_generation(request_id):
                if is_assigned:
                    self.table.activate_generation(generation)
                if request_id in self.table.active:
                    generation.apply_update(update)
            elif is_assigned and self._is_accepting:
                self._assignments[request_id] = update
                self._tasks.start_task(self._start_background_request(update))

    def repeat_reports(self) -> None:
        for generation in self.table.list_generations():
            generation.repeat_reports()

    def send_reports(self, includes_tokens: bool = False) -> None:
        self._reports.send_reports(includes_tokens)

    async def _start_background_request(self, update: RequestUpdate) -> None:
        request_id, state = update.request_id, update.state
        assert state is not None
        try:
            while True:
                with contextlib.suppress(StoreUnavailableError):
                    record = await self.read_record(request_id, state)
                    break
                await asyncio.sleep(STORE_RETRY_DELAY_S)
            await self.load_context(record, state)
            self._activate_generation(record).apply_update(self._assignments[request_id])
        except Exception as error:
            api_error = convert_exception(request_id, error)
            failure = Failure(api_error.code, str(api_error))
            self._reports.send_message([Report(request_id, 0, "failed", failure=failure)])
        finally:
            del self._assignments[request_id]

    # Supervision.

    async def supervise_forever(self) -> None:
        self._tasks.start_task(self._reports.send_forever())
        self._tasks.start_task(self._supervise_generations())
        await self._tasks.supervise_tasks()

    async def follow_model_change(self, model_changed: asyncio.Event) -> None:
        """Wait for `model_changed`, then end every unfinished request and refuse all others."""
        await model_changed.wait()
        name = self.context.model.manifest.name
        message = f"the pool no longer serves {name!r}; send the request again"
        self._is_accepting = False
        for generation in self.table.active.values():
            if not (generation.output.is_complete or generation.has_ended):
                generation.end_readers(ApiError(410, "model_changed", message))

    def begin_shutdown(self) -> None:
        """Call this before the connections are cut, so that their requests count as interrupted."""
        self._is_accepting = False

    async def finish_shutdown(self) -> None:
        """Store the exact usage, so that no request is charged its grant."""
        generations = list(self.table.active.values())
        for generation in generations:
            if generation.status == "running" and generation.state is not None:
                generation.set_status("interrupted")
        deadline_s = get_time_s() + FINAL_REPORT_TIMEOUT_S
        for generation in generations:
            while generation.is_unconfirmed and self._ledger.is_connected:
                timeout_s = min(deadline_s - get_time_s(), SUPERVISION_INTERVAL_S)
                if timeout_s <= 0:
                    break
                await asyncio.wait([generation.wait_for_change()], timeout=timeout_s)
        for generation in generations:
            self.table.remove_generation(generation.request_id)

    async def _supervise_generations(self) -> None:
        full_interval_s = min(FULL_SUPERVISION_INTERVAL_S, self._retention.report_interval_s)
        full_due_s = get_time_s()
        while True:
            await asyncio.sleep(SUPERVISION_INTERVAL_S)
            self._detect_freeze()
            now_s, active = get_time_s(), self.table.active
            if self._backend.is_ready():
                self._ready_s = now_s
            if now_s >= full_due_s or any(
                map(self._api_keys.is_revoked, self.table.list_key_ids())
            ):
                request_ids, full_due_s = list(active), now_s + full_interval_s
            else:
                oldest_s = now_s - self._stall_timeout_s
                request_ids = [
                    request_id
                    for request_id, generation in active.items()
                    if not generation.has_computed_since(oldest_s)
                ]
            for index, request_id in enumerate(request_ids, 1):
                if generation := self.table.active.get(request_id):
                    self._supervise_generation(generation)
                if index % SUPERVISION_BATCH_SIZE == 0:
                    await asyncio.sleep(0)
            self.table.evict_idle_generations()

    def _supervise_generation(self, generation: Generation) -> None:
        if not generation.is_in_use:
            state = generation.state
            if state is None or state.is_batch_line or state.phase is RequestPhase.DELETED:
                self.table.remove_generation(generation.request_id)
            else:
                self.table.deactivate_generation(generation)
            return
        self.table.activate_generation(generation)
        if generation.state is None:
            return
        generation.supervise_stream()
        now_s, record = get_time_s(), generation.record
        is_pending = generation.is_awaited and not (generation.has_ended or generation.error)
        is_pending &= generation.status != "closed" or record.is_background
        if self._api_keys.is_revoked(record.request.api_key_id):
            generation.end_readers(convert_failure(REVOCATION))
        elif is_pending and now_s - generation.progress_s > self._stall_timeout_s:
            generation.end_readers(self._create_stall_error(generation), is_interrupted=True)
        is_due = now_s - generation.reported_s > self._retention.report_interval_s
        if is_due and not record.is_background:  # restarts its retention time
            self._reports.schedule_report(generation, Urgency.PERIODIC)

    def _create_stall_error(self, generation: Generation) -> ApiError:
        timeout_s = self._stall_timeout_s
        has_unsaved_tokens = generation.visible_token_count < len(generation.output.token_ids)
        if generation.status == "completed" or has_unsaved_tokens:
            message = f"the output was not saved within {timeout_s:g} s"
            return ApiError(503, "store_unavailable", message)
        return ApiError(503, "stream_stalled", f"no token was generated for {timeout_s:g} s")
