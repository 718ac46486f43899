"""The store holds a prefix of the write log, whatever happens to a commit."""

import asyncio

import pytest

from layerpool.ledger.committer import MAX_BATCH_BYTES, Committer, HeadWriter, LedgerSupersededError
from layerpool.ledger.layout import HEAD_KEY, Head
from layerpool.ledger.write_log import Transaction, WriteLog
from layerpool.store.interface import StoreUnavailableError


class TimeoutStore:
    """After `delay_next_commit`, one commit times out, and applies at `deliver_commit`."""

    def __init__(self, store):
        self.get = store.get
        self._store = store
        self._is_delaying = False
        self._arguments = None

    def delay_next_commit(self):
        self._is_delaying = True

    async def deliver_commit(self):
        return await self._store.commit(*self._arguments)

    async def commit(self, *arguments):
        if self._is_delaying:
            self._is_delaying, self._arguments = False, arguments
            raise StoreUnavailableError("the commit has timed out")
        return await self._store.commit(*arguments)


async def create_timed_out_commit(store):
    timeout_store = TimeoutStore(store)
    writer = HeadWriter(timeout_store, {}, 0)
    await writer.commit_writes(Head(), {})
    timeout_store.delay_next_commit()
    with pytest.raises(StoreUnavailableError):
        await writer.commit_writes(Head(), {"key": b"old"})
    return timeout_store, writer


async def replace_writer(store):
    writer = HeadWriter(store, {}, (await store.get(HEAD_KEY)).revision)
    await writer.commit_writes(Head(), {"key": b"new"})
    return writer


async def test_commit_that_times_out_but_applies_is_not_repeated(store):
    timeout_store, writer = await create_timed_out_commit(store)
    revision = await timeout_store.deliver_commit()
    await writer.commit_writes(Head(uptime_s=1), {"key": b"old"})
    assert await store.get("key") == (b"old", revision)
    await writer.commit_writes(Head(), {"key": b"new"})
    assert (await store.get("key")).value == b"new"


@pytest.mark.parametrize("has_new_ledger", [False, True])
async def test_commit_that_arrives_late_changes_nothing(store, has_new_ledger):
    timeout_store, writer = await create_timed_out_commit(store)
    if has_new_ledger:
        await replace_writer(store)
    else:
        for value in b"old", b"new":
            await writer.commit_writes(Head(), {"key": value})
    assert await timeout_store.deliver_commit() is None
    assert (await store.get("key")).value == b"new"


@pytest.mark.parametrize("has_applied", [False, True])
async def test_earlier_ledger_writes_nothing_after_the_next_one(store, has_applied):
    timeout_store, writer = await create_timed_out_commit(store)
    if has_applied:
        await timeout_store.deliver_commit()
    await replace_writer(store)
    with pytest.raises(LedgerSupersededError):
        await writer.commit_writes(Head(), {"key": b"old"})
    assert (await store.get("key")).value == b"new"


async def test_ledger_writes_nothing_after_the_end_of_its_claim(store):
    writer = HeadWriter(store, {"claim": await store.commit({"claim": b"c0"})}, 0)
    await writer.commit_writes(Head(), {})
    await store.commit(deletes=["claim"])
    with pytest.raises(LedgerSupersededError):
        await writer.commit_writes(Head(), {"key": b"old"})
    assert await store.get("key") is None


@pytest.mark.parametrize("max_commit_bytes", [5000, 2**20])
async def test_batches_keep_transactions_whole_and_in_order(store, monkeypatch, max_commit_bytes):
    """Each transaction replaces the two keys of the previous one."""

    async def commit_and_check(*arguments):
        revision = await commit(*arguments)
        stored_indexes.append({key.split("/")[1] for key in await store.get_prefix("key/")})
        assert len(await store.get_prefix("key/")) == 2
        return revision

    monkeypatch.setattr("layerpool.store.validation.MAX_COMMIT_BYTES", max_commit_bytes)
    log, confirmed_indexes, stored_indexes = WriteLog(), [], []
    timeout_store = TimeoutStore(store)
    commit, timeout_store.commit = timeout_store.commit, commit_and_check
    for index in range(300):
        writes = {f"key/{index - 1}/{name}": None for name in "ab"}
        writes |= {f"key/{index}/{name}": bytes(1000) for name in "ab"}
        log.append_transaction(Transaction(writes, lambda x=index: confirmed_indexes.append(x)))
    committer = Committer(HeadWriter(timeout_store, {}, 0), log, Head, lambda: None)
    timeout_store.delay_next_commit()
    async with asyncio.TaskGroup() as tasks:
        task = tasks.create_task(committer.commit_forever())
        with pytest.raises(StoreUnavailableError):
            await committer.wait_for_commit()
        assert not confirmed_indexes
        await committer.check_store()
        task.cancel()
    assert confirmed_indexes == list(range(300))
    assert all(len(indexes) == 1 for indexes in stored_indexes)
    assert 1 < len(stored_indexes) < 300 and stored_indexes[-1] == {"299"}


async def test_one_commit_stores_the_admissions_of_100_keys(store):
    log = WriteLog()
    for index in range(100):
        names = "record", "state", "usage", "daily-usage"
        log.append_transaction(Transaction({f"{name}/{index}": b"value" for name in names}))
    committer = Committer(HeadWriter(store, {}, 0), log, Head, lambda: None)
    async with asyncio.TaskGroup() as tasks:
        task = tasks.create_task(committer.commit_forever())
        await committer.wait_for_commit()
        task.cancel()
    entries = await store.get_prefix("")
    assert len(entries) == 401 and len({entry.revision for entry in entries.values()}) == 1


async def test_wait_for_batch_ends_with_each_attempt_before_the_log_is_empty(store):
    log, timeout_store = WriteLog(), TimeoutStore(store)
    for index in range(3):
        log.append_transaction(Transaction({f"key/{index}": bytes(MAX_BATCH_BYTES)}))
    committer = Committer(HeadWriter(timeout_store, {}, 0), log, Head, lambda: None)
    timeout_store.delay_next_commit()
    async with asyncio.TaskGroup() as tasks:
        task = tasks.create_task(committer.commit_forever())
        with pytest.raises(StoreUnavailableError):
            await committer.wait_for_batch()
        for expected_count in 1, 2, 3:
            await committer.wait_for_batch()
            assert log.committed_count == expected_count
        task.cancel()
