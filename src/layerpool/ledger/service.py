"""Runs the ledger for one claim: connects it to the store and to the gateways."""

from __future__ import annotations

import asyncio
import contextlib
import itertools
import logging
from collections import deque
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple, Protocol

import msgspec

from layerpool.environment import get_time_s
from layerpool.ledger import layout
from layerpool.ledger.accounts import Accounts, KeyLimits
from layerpool.ledger.client import LedgerClient
from layerpool.ledger.committer import Committer, HeadWriter, LedgerSupersededError
from layerpool.ledger.ledger import RequestLedger
from layerpool.ledger.loader import RequestLoader, load_days
from layerpool.ledger.reading import read_active_states, read_space_claims, read_usage
from layerpool.ledger.recovery import create_failed_state, read_head
from layerpool.ledger.requests import Request
from layerpool.ledger.retention import Retention, RetentionClock
from layerpool.ledger.shared_call import SharedCall
from layerpool.ledger.space import SpaceAccounts
from layerpool.ledger.write_log import Transaction
from layerpool.protocol.context_limits import ContextLimits
from layerpool.protocol.ledger import (
    DAMAGE,
    Access,
    Admit,
    ChargeGrants,
    Failure,
    FlushReply,
    FlushRequest,
    LedgerCall,
    LedgerReply,
    NewChoice,
    Report,
    Reports,
    RequestPhase,
    RequestState,
    RequestUpdates,
)
from layerpool.protocol.messages import Message
from layerpool.store.interface import Page, Store, StoreUnavailableError
from layerpool.transport.tasks import TaskSet

TICK_INTERVAL_S = 0.1
MAX_TICK_S = 1.0  # a longer interval was a freeze, in which no gateway could report
FLUSH_TIMEOUT_S = 0.3
MAX_SYNCHRONIZED_SAVE_COUNT = 500  # with more unsaved requests, usage lags by their next save
MAX_CONCURRENT_UPLOAD_COUNT = 4  # their parts fill one commit
MAX_UNSTORED_ADMISSION_COUNT = 128
"""They fill about two commits. Others wait without a write, so retries cannot grow the log."""
MAX_ORDERED_WAIT_S = 1.0  # an admission that has waited longer yields its slot to newer ones
LOAD_GROUP_REQUEST_COUNT = 128
RELOAD_DELAY_S = 0.5  # after an unexpected error

_NOT_FOUND = Failure("request_not_found", "")
_TOO_LARGE = Failure("request_too_large", "the request exceeds the state store's limit for a write")

logger = logging.getLogger(__name__)


class KeyDirectory(Protocol):
    def get_limits(self, key_id: str) -> KeyLimits: ...

    async def find_key(self, key_id: str) -> object:
        """Make `get_limits` know a key that was just created."""

    async def refresh_keys(self) -> None:
        """Make `get_limits` reflect every change before this call."""


class PoolView(Protocol):
    def get_day_index(self) -> int: ...

    def is_serving(self) -> bool: ...

    def get_context_limits(self) -> ContextLimits: ...

    def record_store_change(self) -> None:
        """Make every earlier copy of the store outdated."""


class _Admission(NamedTuple):
    task: asyncio.Task[None]
    is_retry: bool


@dataclass(eq=False)
class GatewaySession:
    gateway_id: str
    send: Callable[[Message], None]
    held_messages: list[Message] = field(default_factory=list)  # while the lease is not valid
    calls: set[asyncio.Task[None]] = field(default_factory=set)
    admissions: dict[str, _Admission] = field(default_factory=dict)  # by first request id
    flushes: dict[int, asyncio.Future[None]] = field(default_factory=dict)  # by flush id
    has_missed_flush: bool = False


async def open_ledger(
    store: Store,
    claim: Mapping[str, int],
    is_lease_valid: Callable[[], bool],
    keys: KeyDirectory,
    pool: PoolView,
    model_id: str,
    retention: Retention,
) -> LedgerService:
    """Fence earlier ledgers, and load the active requests. `claim` has the claim's revision.

    Raises `StoreUnavailableError` or `LedgerSupersededError`.
    """
    head, revision = await read_head(store)
    head_writer = HeadWriter(store, claim, revision, pool.record_store_change)
    head = head.follow_clock(pool.get_day_index())
    await head_writer.commit_writes(head, {})
    (states, damaged_ids), totals, claims, _ = await asyncio.gather(
        read_active_states(store), read_usage(store), read_space_claims(store), keys.refresh_keys()
    )
    accounts = Accounts(keys.get_limits, totals)
    accounts.day_index = head.day_index
    charged_days = (day_index for state in states.values() for day_index in state.daily_charges)
    await load_days(store, accounts, {head.day_index, *charged_days})
    space = SpaceAccounts(store.reserve_space, claims)
    ledger = RequestLedger(accounts, space, RetentionClock(retention, head))
    for request_id, state in states.items():
        ledger.add_request(request_id, state)
    for request_id in damaged_ids:
        state = await create_failed_state(store, request_id)
        ledger.add_request(request_id, msgspec.structs.replace(state, phase=RequestPhase.WAITING))
        ledger.fail_request(ledger.requests[request_id], DAMAGE)
    if head.model_id not in ("", model_id):
        ledger.end_model_requests()
    for request in list(ledger.requests.values()) if head.is_restored else ():
        if not request.state.is_background:
            ledger.release_request(request)
    service = LedgerService(store, ledger, head_writer, is_lease_valid, keys, pool, head)
    service.schedule_head_change(model_id)
    return service


def _get_visible_state(request: Request) -> RequestState | Failure:
    """Return the stored state, unless its commit included a concurrent deletion."""
    state = request.stored_state
    return state if state and state.phase is not RequestPhase.DELETED else _NOT_FOUND


class LedgerService:
    def __init__(
        self,
        store: Store,
        ledger: RequestLedger,
        head_writer: HeadWriter,
        is_lease_valid: Callable[[], bool],
        keys: KeyDirectory,
        pool: PoolView,
        head: layout.Head,
    ) -> None:
        self.ledger = ledger
        self._store = store
        self._is_lease_valid = is_lease_valid
        self._keys = keys
        self._pool = pool
        self._head = head
        self._tasks = TaskSet()
        self._sessions: dict[str, GatewaySession] = {}
        self._loader = RequestLoader(store, ledger, self._tasks)
        self._committer = Committer(
            head_writer, ledger.writer.log, self._create_head, self._handle_commit_result
        )
        self._flush_ids = itertools.count()
        self._status_flush = SharedCall(partial(self._flush_gateways, includes_tokens=False))
        self._token_flush = SharedCall(partial(self._flush_gateways, includes_tokens=True))
        self._upload_semaphore = asyncio.Semaphore(MAX_CONCURRENT_UPLOAD_COUNT)
        self._admission_positions: deque[int] = deque(maxlen=MAX_UNSTORED_ADMISSION_COUNT)
        self._is_output_scheduled = False
        self.stopped = asyncio.Event()

    async def run(self) -> None:
        """Serve until cancelled, or raise `LedgerSupersededError`.

        After an unexpected error its memory may be inconsistent, so the next ledger reloads it.
        """
        self._tasks.start_task(self._committer.commit_forever())
        self._tasks.start_task(self._loader.expire_forever(self._committer))
        self._tasks.start_task(self._follow_day())
        self._tasks.start_task(self._run_ticks())
        try:
            await self._tasks.supervise_tasks()
        except LedgerSupersededError:
            raise
        except Exception as error:
            logger.exception("the request ledger has failed, and loads its state again")
            self._sessions.clear()
            self.stopped.set()
            await asyncio.sleep(RELOAD_DELAY_S)
            raise LedgerSupersededError("the request ledger has failed") from error
        finally:
            self.stopped.set()

    def schedule_head_change(self, model_id: str) -> None:
        """Until the store has the writes of `open_ledger`, a next ledger must repeat them."""

        def change_head() -> None:
            self._head = msgspec.structs.replace(self._head, model_id=model_id, is_restored=False)

        if log := self.ledger.writer.log:
            log.append_transaction(Transaction(handle_commit=change_head))
        else:
            change_head()

    # For the batches, which this coordinator runs too. No call returns after `stopped`.

    async def load_request(self, request_id: str, key_id: str) -> Request | None:
        await self._loader.load_requests([request_id])
        return self.ledger.find_request(request_id, key_id)

    async def wait_for_commit(self) -> None:
        """Wait until the store has all logged writes, or raise `StoreUnavailableError`."""
        await self._committer.wait_for_commit()

    async def admit_batch_line(
        self, gateway_id: str, key_id: str, choices: list[NewChoice], reserved_count: int
    ) -> list[Request] | None:
        """Return None if the key lacks tokens for the prompts, and `reserved_count` for each."""
        counts = [min(reserved_count, choice.max_tokens) for choice in choices]
        token_count = sum(counts) + sum(
            choice.prompt_usage.prompt_token_count for choice in choices
        )
        await self._committer.check_store()
        if self.ledger.accounts.count_free_tokens(key_id) < token_count:
            return None
        async with contextlib.AsyncExitStack() as uploads:
            record_parts = [
                await self._upload_record(key_id, choice.request_id, choice.record, uploads)
                for choice in choices
            ]
            if self.ledger.accounts.count_free_tokens(key_id) < token_count:
                return None
            uploads.pop_all()
        requests = [
            self.ledger.admit_batch_line(gateway_id, key_id, choice, count, parts)
            for choice, count, parts in zip(choices, counts, record_parts, strict=True)
        ]
        self._committer.start_commit()
        return requests

    async def serve_local_gateway(self, client: LedgerClient) -> None:
        """Connect the gateway of this process, until cancelled."""
        await client.wait_for_reporter()
        loop = asyncio.get_running_loop()

        def deliver_message(message: Message) -> None:
            if self._is_open(session):
                client.handle_message(message)

        def send_to_gateway(message: Message) -> None:
            loop.call_soon(self._run_callback, partial(deliver_message, message))

        def send_to_ledger(message: Message) -> None:
            loop.call_soon(self.handle_message, session, message)

        session = self.open_session(client.gateway_id, send_to_gateway)
        try:
            client.open_connection(send_to_ledger)
            await asyncio.Future()
        finally:
            client.close_connection()
            self.close_session(session)

    def open_session(self, gateway_id: str, send: Callable[[Message], None]) -> GatewaySession:
        if previous := self._sessions.get(gateway_id):
            self.close_session(previous)
        session = self._sessions[gateway_id] = GatewaySession(gateway_id, send)
        self.ledger.connect_gateway(gateway_id)
        return session

    def close_session(self, session: GatewaySession) -> None:
        if self._is_open(session):
            del self._sessions[session.gateway_id]
            self.ledger.disconnect_gateway(session.gateway_id)
            for task in session.calls:
                task.cancel()

    def handle_message(self, session: GatewaySession, message: Message) -> None:
        self._run_callback(partial(self._apply_message, session, message))

    def _run_callback(self, callback: Callable[[], None]) -> None:
        """Give an error in `callback` the effect of one in a task, whoever has called it."""
        try:
            callback()
        except Exception as error:
            self._sessions.clear()
            self._tasks.report_error(error)

    def _apply_message(self, session: GatewaySession, message: Message) -> None:
        if not self._is_open(session):
            return
        if isinstance(message, Reports):
            self.ledger.record_heartbeat(session.gateway_id, message.reaches_leaders)
            for report in message.reports:
                apply_report = partial(self._apply_report, session, report)
                admission = session.admissions.get(report.request_id)
                if admission and report.status == "abandoned":
                    admission.task.cancel()
                    if not admission.is_retry:  # so the store has nothing that the ledger lacks
                        apply_report()
                        continue
                self._loader.call_when_loaded(report.request_id, apply_report)
        elif isinstance(message, FlushReply):
            session.has_missed_flush = False
            if waiter := session.flushes.get(message.flush_id):
                waiter.set_result(None)
        elif isinstance(message, LedgerCall):
            self._start_call(session, message)

    def _is_open(self, session: GatewaySession) -> bool:
        return self._sessions.get(session.gateway_id) is session

    def _apply_report(self, session: GatewaySession, report: Report) -> None:
        if self._is_open(session):
            self.ledger.apply_report(session.gateway_id, report)
            if not self._is_output_scheduled:
                self._is_output_scheduled = True
                asyncio.get_running_loop().call_soon(self._run_callback, self._process_output)

    def _process_output(self) -> None:
        """Send the ledger's updates, and commit its writes."""
        self._is_output_scheduled = False
        self.ledger.writer.send_updates(self._send_updates)
        self._committer.start_commit()

    def _send_updates(self, gateway_id: str, updates: RequestUpdates) -> None:
        if (session := self._sessions.get(gateway_id)) and updates != RequestUpdates([]):
            self._send_messages(session, updates)

    def _send_messages(self, session: GatewaySession, *messages: Message) -> None:
        """Send the messages to `session`, or hold them until the lease is valid.

        Without a valid lease, another ledger may have changed what the messages say.
        """
        session.held_messages += messages
        if self._is_lease_valid():
            held_messages, session.held_messages = session.held_messages, []
            for message in held_messages:
                session.send(message)

    def _create_head(self) -> layout.Head:
        clock = self.ledger.clock
        return msgspec.structs.replace(
            self._head, uptime_s=clock.uptime_s, serving_s=clock.serving_s
        )

    def _handle_commit_result(self) -> None:
        writer = self.ledger.writer
        was_failing, writer.is_store_failing = writer.is_store_failing, bool(self._committer.error)
        if writer.is_store_failing and not was_failing:
            for request in self.ledger.requests.values():
                if request.pending_save_count:
                    writer.publish_unstored_grants(request)
        self._process_output()

    async def _run_ticks(self) -> None:
        while True:
            start_s = get_time_s()
            await asyncio.sleep(TICK_INTERVAL_S)
            elapsed_s = min(get_time_s() - start_s, MAX_TICK_S)
            is_serving = self._pool.is_serving() and self._committer.error is None
            self.ledger.apply_context_limits(self._pool.get_context_limits())
            self.ledger.handle_tick(elapsed_s, is_serving)
            self._process_output()
            for session in self._sessions.values():
                self._send_messages(session)

    async def _follow_day(self) -> None:
        while True:
            with contextlib.suppress(StoreUnavailableError):
                await self._update_day()
            await asyncio.sleep(TICK_INTERVAL_S)

    async def _update_day(self) -> None:
        accounts = self.ledger.accounts
        while True:
            head = self._head.follow_clock(self._pool.get_day_index())
            if head.day_index in accounts.days:
                self._head, accounts.day_index = head, head.day_index
                return
            await load_days(self._store, accounts, [head.day_index])

    # Calls.

    def _start_call(self, session: GatewaySession, call: LedgerCall) -> None:
        task = self._tasks.start_task(self._answer_call(session, call))
        session.calls.add(task)
        task.add_done_callback(session.calls.discard)
        if isinstance(call.command, Admit) and call.command.choices:
            request_id = call.command.choices[0].request_id
            session.admissions[request_id] = _Admission(task, call.is_retry)
            task.add_done_callback(lambda _: session.admissions.pop(request_id, None))

    async def _answer_call(self, session: GatewaySession, call: LedgerCall) -> None:
        command = call.command
        result: RequestState | Failure | None = None
        try:
            if isinstance(command, Admit):
                result = await self._admit_request(session, command, call.is_retry)
            elif isinstance(command, Access):
                result = await self._access_request(command, call.is_retry)
            elif isinstance(command, ChargeGrants):
                await self._charge_grants(command.granted_counts)
            else:
                await self._synchronize_state()
        except StoreUnavailableError as error:
            result = Failure("store_unavailable", str(error))
        self._process_output()
        if isinstance(result, Failure):
            self._send_messages(session, LedgerReply(call.call_id, refusal=result))
        else:
            self._send_messages(session, LedgerReply(call.call_id, result))

    async def _admit_request(
        self, session: GatewaySession, admit: Admit, is_retry: bool
    ) -> Failure | None:
        request_ids = [choice.request_id for choice in admit.choices]
        await self._committer.check_store()
        await self._keys.find_key(admit.key_id)
        await self._update_day()  # a client that obeys Retry-After comes right after midnight
        if is_retry:
            await self._loader.load_requests(request_ids)
        if refusal := await self._check_admission(admit):
            return refusal
        self.ledger.reserve_space(admit)
        async with contextlib.AsyncExitStack() as uploads:
            record_parts = [
                await self._upload_record(admit.key_id, choice.request_id, choice.record, uploads)
                for choice in admit.choices
            ]
            await self._wait_for_admission_slot()
            if refusal := await self._check_admission(admit):  # those waits take time
                return refusal
            uploads.pop_all()
        self.ledger.admit_request(session.gateway_id, admit, record_parts)
        self._admission_positions.append(self.ledger.writer.log.appended_count)
        await self._committer.wait_for_commit()
        if self._committer.oversized_ids.isdisjoint(request_ids):
            return None
        for request_id in request_ids:
            self.ledger.abandon_request(request_id)
        return _TOO_LARGE

    async def _wait_for_admission_slot(self) -> None:
        """Wait while too many admissions are uncommitted.

        Under overload, new calls go first: the oldest would time out before their commit.
        """
        positions, log, start_s = self._admission_positions, self.ledger.writer.log, get_time_s()
        while len(positions) == positions.maxlen and positions[0] > log.committed_count:
            await self._committer.wait_for_batch()
            if get_time_s() - start_s > MAX_ORDERED_WAIT_S:
                await asyncio.sleep(0)

    async def _check_admission(self, admit: Admit) -> Failure | None:
        """Refuse only after the reports of all that a client can have seen before its request."""
        if not self.ledger.check_admission(admit):
            return None
        await self._status_flush.run_function()
        refusal = self.ledger.check_admission(admit)
        for choice in admit.choices if refusal else ():  # an earlier ledger may have stored some
            self.ledger.abandon_request(choice.request_id)
        return refusal

    async def _upload_record(
        self, key_id: str, request_id: str, record: bytes, uploads: contextlib.AsyncExitStack
    ) -> Page:
        """Store all parts but the last, and return that one. `uploads` undoes this.

        Each part waits for the previous one, so that other writes pass a large record.
        """
        if self.ledger.find_request(request_id, key_id):
            return {}
        parts = Page(layout.split_record(request_id, record))
        if len(parts) == 1:
            return parts
        # If the admission never follows, any ledger deletes the parts of this state.
        state = RequestState(
            format_version=layout.STATE_FORMAT_VERSION,
            key_id=key_id,
            phase=RequestPhase.DELETED,
            record_part_count=len(parts),
        )
        uploads.callback(self.ledger.add_request, request_id, state)
        log, last_part = self.ledger.writer.log, dict([parts.popitem()])
        state_key = layout.get_state_key(request_id, state)
        log.append_transaction(Transaction({state_key: msgspec.msgpack.encode(state)}))
        async with self._upload_semaphore:
            for store_key, part in parts.items():
                log.append_transaction(Transaction({store_key: part}))
                await self._committer.wait_for_commit()
        return last_part

    async def _access_request(
        self, access: Access, is_retry: bool
    ) -> RequestState | Failure | None:
        ledger = self.ledger
        if access.action == "cancel":  # a request whose last token exists completes instead
            await self._token_flush.run_function()
        await self._loader.load_requests([access.request_id])
        if (request := ledger.find_request(access.request_id, access.key_id)) is None:
            known = ledger.requests.get(access.request_id)
            if known and known.pending_save_count:  # its deletion is not stored yet
                await self._committer.wait_for_commit()
            is_foreign = known is not None and known.state.key_id != access.key_id
            return None if is_retry and access.action == "delete" and not is_foreign else _NOT_FOUND
        if access.action == "read":
            ledger.read_request(request)
            if request.pending_save_count:
                with contextlib.suppress(StoreUnavailableError):
                    await self._committer.wait_for_commit()
            return _get_visible_state(request)
        if access.action == "cancel":
            ledger.cancel_request(request)
        elif access.action == "delete":
            ledger.delete_request(request)
        else:
            ledger.release_request(request)
        if request.pending_save_count:
            await self._committer.wait_for_commit()
        return request.stored_state if access.action == "delete" else _get_visible_state(request)

    async def _charge_grants(self, granted_counts: dict[str, int]) -> None:
        request_ids = iter(granted_counts)
        while group := list(itertools.islice(request_ids, LOAD_GROUP_REQUEST_COUNT)):
            await self._loader.load_requests(group)
            for request_id in group:
                if request := self.ledger.requests.get(request_id):
                    self.ledger.charge_unstored_grant(request, granted_counts[request_id])
        await self._committer.wait_for_commit()

    async def _synchronize_state(self) -> None:
        await asyncio.gather(self._keys.refresh_keys(), self._token_flush.run_function())
        self.ledger.apply_limits(list(self.ledger.accounts.by_key))
        if len(self.ledger.writer.unsaved) <= MAX_SYNCHRONIZED_SAVE_COUNT:
            self.ledger.save_unsaved_requests()
        await self._committer.wait_for_commit()

    async def _flush_gateways(self, includes_tokens: bool) -> None:
        """Wait for each gateway's pending reports. A frozen one delays only its first flush."""
        flush_id = next(self._flush_ids)
        sessions = [session for session in self._sessions.values() if not session.has_missed_flush]
        for session in sessions:
            session.flushes[flush_id] = asyncio.get_running_loop().create_future()
            self._send_messages(session, FlushRequest(flush_id, includes_tokens))
        if sessions:
            await asyncio.wait(
                [session.flushes[flush_id] for session in sessions], timeout=FLUSH_TIMEOUT_S
            )
        for session in sessions:
            session.has_missed_flush = not session.flushes.pop(flush_id).done()
