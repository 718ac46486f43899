"""Brings stored requests into the ledger's memory, and expires them."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from layerpool.ledger import layout
from layerpool.ledger.accounts import Accounts
from layerpool.ledger.committer import Committer
from layerpool.ledger.ledger import RequestLedger
from layerpool.ledger.reading import list_expired_usage_keys, read_inactive_state, read_usage
from layerpool.ledger.recovery import create_failed_state
from layerpool.ledger.write_log import Transaction
from layerpool.protocol.ledger import RequestState
from layerpool.store.damage import log_damage
from layerpool.store.interface import DamagedValueError, Store, StoreUnavailableError
from layerpool.transport.tasks import TaskSet

READ_RETRY_DELAY_S = 0.2
MAX_EXPIRY_INTERVAL_S = 60.0
EXPIRY_PAGE_KEY_COUNT = 64


@dataclass
class _Load:
    callbacks: list[Callable[[], None]] = field(default_factory=list)
    waiters: list[asyncio.Future[bool]] = field(default_factory=list)  # for whether it exists

    def take_waiters(self) -> list[asyncio.Future[bool]]:
        waiters, self.waiters = self.waiters, []
        return [waiter for waiter in waiters if not waiter.done()]


async def load_days(store: Store, accounts: Accounts, day_indexes: Iterable[int]) -> None:
    """Give `accounts` the stored usage of each of these days that it lacks."""
    new_indexes = [day_index for day_index in day_indexes if day_index not in accounts.days]
    days = await asyncio.gather(*(read_usage(store, day_index) for day_index in new_indexes))
    for day_index, day in zip(new_indexes, days, strict=True):
        accounts.days.setdefault(day_index, day)


class RequestLoader:
    def __init__(self, store: Store, ledger: RequestLedger, tasks: TaskSet) -> None:
        self._store = store
        self._ledger = ledger
        self._tasks = tasks
        self._loads: dict[str, _Load] = {}  # by the id that is being read

    def call_when_loaded(self, request_id: str, callback: Callable[[], None]) -> None:
        """Run the callbacks of one id in order, once the ledger has the request if it exists."""
        if request_id in self._ledger.requests and request_id not in self._loads:
            callback()
        else:
            self._start_load(request_id).callbacks.append(callback)

    async def load_requests(self, request_ids: Iterable[str]) -> None:
        """Give the ledger each of these requests that exists, or raise `StoreUnavailableError`."""
        existing_ids = list(request_ids)
        while unknown_ids := [
            request_id for request_id in existing_ids if request_id not in self._ledger.requests
        ]:
            waiters = {
                request_id: asyncio.get_running_loop().create_future() for request_id in unknown_ids
            }
            for request_id, waiter in waiters.items():
                self._start_load(request_id).waiters.append(waiter)
            await asyncio.gather(*waiters.values())
            existing_ids = [
                request_id
                for request_id in existing_ids
                if request_id not in waiters or waiters[request_id].result()
            ]

    async def expire_forever(self, committer: Committer) -> None:
        clock, log = self._ledger.clock, self._ledger.writer.log
        interval_s = min(MAX_EXPIRY_INTERVAL_S, min(clock.retention) / 12)
        while True:
            await asyncio.sleep(interval_s)
            with contextlib.suppress(StoreUnavailableError):
                await committer.check_store()
                for is_background in (False, True):
                    await self._expire_requests(is_background, committer)
                day_index = self._ledger.accounts.day_index
                log.append_deletes(await list_expired_usage_keys(self._store, day_index))
                # An idle ledger also stores its clocks, or each restart would turn them back.
                log.append_transaction(Transaction({layout.HEAD_KEY: b""}))
                await committer.wait_for_commit()

    async def _expire_requests(self, is_background: bool, committer: Committer) -> None:
        """etcd counts all keys of a prefix for each page, so most pages read one time range."""
        prefix = layout.get_expiry_prefix(is_background)
        while expired_keys := await self._expire_page(prefix, is_background):
            range_prefix = layout.get_expiry_range_prefix(expired_keys[-1])
            await committer.wait_for_commit()
            while await self._expire_page(range_prefix, is_background):
                await committer.wait_for_commit()

    async def _expire_page(self, prefix: str, is_background: bool) -> list[str]:
        """Return the index keys of the requests that have expired."""
        ledger = self._ledger
        threshold_s = ledger.clock.get_expiry_threshold_s(is_background)
        expired_ids: dict[str, str] = {}  # by index key
        for store_key in await self._store.list_revisions(prefix, EXPIRY_PAGE_KEY_COUNT):
            activity_s, request_id = layout.parse_expiry_key(store_key)
            if activity_s + 1 <= threshold_s:  # the key has whole seconds
                expired_ids[store_key] = request_id
        await self.load_requests(expired_ids.values())
        for request_id in expired_ids.values():
            if request_id in ledger.requests:
                ledger.expire_request(request_id)
        ledger.writer.log.append_deletes(list(expired_ids))
        return list(expired_ids)

    def _start_load(self, request_id: str) -> _Load:
        if request_id not in self._loads:
            self._loads[request_id] = _Load()
            self._tasks.start_task(self._load_request(request_id))
        return self._loads[request_id]

    async def _read_state(self, request_id: str) -> RequestState | None:
        try:
            state = await read_inactive_state(self._store, request_id)
        except DamagedValueError:
            log_damage(layout.INACTIVE_PREFIX + request_id)
            return await create_failed_state(self._store, request_id)
        await load_days(self._store, self._ledger.accounts, state.daily_charges if state else ())
        return state

    async def _load_request(self, request_id: str) -> None:
        """Read an inactive request from the store, then run its callbacks.

        A failed read fails the waiters. Callbacks wait through an outage.
        """
        load = self._loads[request_id]
        while load.callbacks or load.waiters:
            try:
                state = await self._read_state(request_id)
            except StoreUnavailableError as error:
                for waiter in load.take_waiters():
                    waiter.set_exception(error)
                await asyncio.sleep(READ_RETRY_DELAY_S)
                continue
            if state is not None and request_id not in self._ledger.requests:  # that one is newer
                self._ledger.add_request(request_id, state)
            for waiter in load.take_waiters():
                waiter.set_result(state is not None)
            break
        for callback in self._loads.pop(request_id).callbacks:
            callback()
