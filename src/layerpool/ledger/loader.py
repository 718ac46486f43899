"""Brings stored requests into the ledger's memory, and expires them."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import Callable, Iterable

from layerpool.ledger import layout
from layerpool.ledger.committer import Committer
from layerpool.ledger.ledger import RequestLedger
from layerpool.ledger.reading import list_expired_usage_keys, read_inactive_state
from layerpool.ledger.write_log import Transaction
from layerpool.store.interface import Store, StoreUnavailableError
from layerpool.transport.tasks import TaskSet

READ_RETRY_DELAY_S = 0.2
MAX_EXPIRY_INTERVAL_S = 60.0
EXPIRY_PAGE_KEY_COUNT = 64


class RequestLoader:
    def __init__(self, store: Store, ledger: RequestLedger, tasks: TaskSet) -> None:
        self._store = store
        self._ledger = ledger
        self._tasks = tasks
        self._callbacks: dict[str, list[Callable[[], None]]] = {}  # by the id that is being read

    def call_when_loaded(self, request_id: str, callback: Callable[[], None]) -> None:
        """Run the callbacks of one id in order, once the ledger has the request if it exists."""
        if request_id in self._callbacks:
            self._callbacks[request_id].append(callback)
        elif request_id in self._ledger.requests:
            callback()
        else:
            self._callbacks[request_id] = [callback]
            self._tasks.start_task(self._load_request(request_id))

    async def load_requests(self, request_ids: Iterable[str]) -> None:
        """On return, the ledger has each of these requests that exists."""
        absent_ids: set[str] = set()
        pending_ids = list(request_ids)
        while unknown_ids := [
            x for x in pending_ids if x not in self._ledger.requests and x not in absent_ids
        ]:
            events = {request_id: asyncio.Event() for request_id in unknown_ids}

            for request_id, event in events.items():

                def finish_load(request_id: str = request_id, event: asyncio.Event = event) -> None:
                    if request_id not in self._ledger.requests:
                        absent_ids.add(request_id)
                    event.set()

                self.call_when_loaded(request_id, finish_load)
            for event in events.values():
                await event.wait()

    async def expire_forever(self, committer: Committer) -> None:
        clock, log = self._ledger.clock, self._ledger.writer.log
        interval_s = min(MAX_EXPIRY_INTERVAL_S, min(clock.retention) / 12)
        while True:
            await asyncio.sleep(interval_s)
            with contextlib.suppress(StoreUnavailableError):
                await committer.check_store()
                for is_background in (False, True):
                    while await self._expire_page(is_background):
                        await committer.wait_for_commit()
                day_index = self._ledger.accounts.day_index
                log.append_deletes(await list_expired_usage_keys(self._store, day_index))
                # An idle ledger also stores its clocks, or each restart would turn them back.
                log.append_transaction(Transaction({layout.HEAD_KEY: b""}))
                await committer.wait_for_commit()

    async def _expire_page(self, is_background: bool) -> bool:
        """Return whether any request has expired."""
        ledger = self._ledger
        prefix = layout.get_expiry_prefix(is_background)
        threshold_s = ledger.clock.get_expiry_threshold_s(is_background)
        expired_ids: dict[str, str] = {}  # by index key
        for store_key in await self._store.get_prefix(prefix, EXPIRY_PAGE_KEY_COUNT):
            activity_s, request_id = layout.parse_expiry_key(store_key)
            if activity_s + 1 <= threshold_s:  # the key has whole seconds
                expired_ids[store_key] = request_id
        await self.load_requests(expired_ids.values())
        for request_id in expired_ids.values():
            if request_id in ledger.requests:
                ledger.expire_request(request_id)
        ledger.writer.log.append_deletes(list(expired_ids))
        return bool(expired_ids)

    async def _load_request(self, request_id: str) -> None:
        while True:
            with contextlib.suppress(StoreUnavailableError):
                state = await read_inactive_state(self._store, request_id)
                break
            await asyncio.sleep(READ_RETRY_DELAY_S)
        if state is not None:
            self._ledger.add_request(request_id, state)
        for callback in self._callbacks.pop(request_id):
            callback()
