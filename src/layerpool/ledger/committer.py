"""Commits the ledger's write log, one batch at a time."""

from __future__ import annotations

import asyncio
import logging
from collections import deque
from collections.abc import Callable, Mapping

import msgspec

from layerpool.environment import get_random
from layerpool.errors import LayerpoolError
from layerpool.ledger.layout import CONTENT_PREFIX, HEAD_KEY, Head
from layerpool.ledger.write_log import WriteLog
from layerpool.store.interface import Page, Store, StoreUnavailableError
from layerpool.store.validation import CommitTooLargeError

MAX_BATCH_BYTES = 2**18  # a slow link between etcd's members passes it within their timeouts
RETRY_DELAY_S = 0.2

logger = logging.getLogger(__name__)


class LedgerSupersededError(LayerpoolError):
    """Another writer has changed the ledger's keys, so its memory is outdated."""


class HeadWriter:
    """Makes each commit conditional on the previous one, and on the claim of the ledger.

    A commit that timed out can still arrive later. The condition lets only one attempt apply.
    """

    def __init__(
        self,
        store: Store,
        claim: Mapping[str, int],
        revision: int,
        record_change: Callable[[], None] = lambda: None,
    ) -> None:
        """`record_change` is called after each commit that writes more than the head."""
        self._record_change = record_change
        self._store = store
        self._claim = claim
        self._revision = revision
        self._undecided_value: bytes | None = None  # the head of a commit without an answer

    async def commit_writes(self, head: Head, writes: Page) -> None:
        """Commit `writes` and `head`, conditionally on the ledger's claim.

        After `StoreUnavailableError`, the next call must have the same `writes`.
        """
        head = msgspec.structs.replace(head, commit_id=get_random().randbytes(8).hex())
        value = self._undecided_value = self._undecided_value or msgspec.msgpack.encode(head)
        puts = {key: value for key, value in writes.items() if value is not None}
        deletes = [key for key in writes if key not in puts]
        condition = {HEAD_KEY: self._revision, **self._claim}
        revision = await self._store.commit(puts | {HEAD_KEY: value}, deletes, condition)
        if revision is None:
            entry = await self._store.get(HEAD_KEY)
            if entry is None or entry.value != value or entry.revision == self._revision:
                raise LedgerSupersededError(f"{HEAD_KEY} or the ledger's claim has changed")
            revision = entry.revision
        self._revision, self._undecided_value = revision, None
        if writes.keys() - {HEAD_KEY}:
            self._record_change()


class Committer:
    def __init__(
        self,
        head_writer: HeadWriter,
        log: WriteLog,
        create_head: Callable[[], Head],
        handle_result: Callable[[], None],
    ) -> None:
        """`handle_result` is called after each commit, and after each failed attempt."""
        self.error: str | None = None  # of the last attempt
        self.oversized_ids: set[str] = set()  # of requests with a value that is stored empty
        self._head_writer = head_writer
        self._log = log
        self._create_head = create_head
        self._handle_result = handle_result
        self._has_work = asyncio.Event()
        self._waiters: deque[tuple[int, asyncio.Future[None]]] = deque()  # by position in the log
        self._batch_waiters: list[asyncio.Future[None]] = []

    def start_commit(self) -> None:
        if self._log:
            self._has_work.set()

    async def wait_for_commit(self) -> None:
        """Wait until the store has all logged writes, or raise `StoreUnavailableError`."""
        if self._log:
            waiter = asyncio.get_running_loop().create_future()
            self._waiters.append((self._log.appended_count, waiter))
            self._has_work.set()
            await waiter

    async def wait_for_batch(self) -> None:
        """Wait for the next commit, or raise `StoreUnavailableError`. The log must not be empty."""
        self._batch_waiters.append(waiter := asyncio.get_running_loop().create_future())
        self._has_work.set()
        await waiter

    async def check_store(self) -> None:
        """Wait for the next attempt after a failed commit, so that an outage grows no log."""
        if self.error is not None:
            await self.wait_for_commit()

    async def commit_forever(self) -> None:
        max_bytes = MAX_BATCH_BYTES
        while True:
            await self._has_work.wait()
            writes, transaction_count = self._log.merge_batch(max_bytes)
            try:
                if writes:
                    await self._commit_batch(writes)
            except CommitTooLargeError as error:  # an existing etcd has a low limit
                if transaction_count > self._log.merge_batch(0)[1]:
                    max_bytes //= 2
                elif not self._discard_content(writes, error):
                    await self._report_failure(error)
                continue
            self.error = None
            self._log.confirm_batch(transaction_count)
            if not self._log:
                self._has_work.clear()
            self._handle_result()
            self._wake_waiters()

    def _discard_content(self, writes: Page, error: CommitTooLargeError) -> bool:
        """Empty the largest of `writes` if it is a request's content, which fails that request."""
        store_key = max(writes, key=lambda key: len(writes[key] or b""))
        if not store_key.startswith(CONTENT_PREFIX):
            return False
        logger.error("cannot save %s: %s", store_key, error)
        self._log.clear_value(store_key)
        self.oversized_ids.add(store_key.removeprefix(CONTENT_PREFIX).partition("/")[0])
        return True

    async def _commit_batch(self, writes: Page) -> None:
        while True:
            try:
                return await self._head_writer.commit_writes(self._create_head(), writes)
            except StoreUnavailableError as error:
                await self._report_failure(error)

    async def _report_failure(self, error: LayerpoolError) -> None:
        if self.error is None:
            logger.warning("cannot save requests: %s", error)
        self.error = str(error)
        self._handle_result()
        self._wake_waiters()
        await asyncio.sleep(RETRY_DELAY_S)

    def _wake_waiters(self) -> None:
        waiters, error = self._waiters, self.error
        due_waiters, self._batch_waiters = self._batch_waiters, []
        while waiters and (error is not None or waiters[0][0] <= self._log.committed_count):
            due_waiters.append(waiters.popleft()[1])
        for waiter in due_waiters:
            if waiter.done():
                continue
            if error is None:
                waiter.set_result(None)
            else:
                waiter.set_exception(StoreUnavailableError(error))
