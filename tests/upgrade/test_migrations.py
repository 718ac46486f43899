"""The migration of each release's backup, with kills and with several coordinators."""

import asyncio
import itertools
import re
import shutil
import tarfile
from pathlib import Path

import msgspec
import pytest

import layerpool
from layerpool.coordinator.storage.policy import POLICY_KEY, PoolPolicy, create_initial_tokens
from layerpool.coordinator.storage.store_history import StoreHistory, read_history
from layerpool.errors import LayerpoolError
from layerpool.migrations.runner import (
    LEASE_PREFIX,
    SCHEMA_VERSION,
    has_current_schema,
    migrate_store,
)
from layerpool.migrations.schema import SCHEMA_KEY
from layerpool.security.files import Document, decode_document
from layerpool.store.interface import StoreUnavailableError
from layerpool.store.sqlite import SqliteStore
from tests.coordinator.cluster import wait_until
from tests.upgrade.stored_pool import FIXTURE_DIRECTORY, RELEASES

pytestmark = pytest.mark.simulated

TOKENIZER_DIGEST = "a" * 64
UNVERSIONED_RELEASES = RELEASES[:4]  # their stores need every migration


class HookedStore:
    """Awaits `after_call` with the method's name after each call."""

    def __init__(self, store, after_call):
        self._store, self._after_call = store, after_call

    def __getattr__(self, name):
        async def call_method(*arguments):
            result = await getattr(self._store, name)(*arguments)
            await self._after_call(name)
            return result

        return call_method


@pytest.fixture(params=[*itertools.product(UNVERSIONED_RELEASES, ["sqlite", "etcd"])], ids="-".join)
def open_backup(request, tmp_path, monkeypatch):
    """Return a function that opens a new copy of the backup."""
    monkeypatch.setattr("layerpool.migrations.policy.get_unix_time_s", lambda: 2e9)
    with tarfile.open(FIXTURE_DIRECTORY / f"{'-'.join(request.param)}.tar.xz") as archive:
        (tmp_path / "backup").write_bytes(archive.extractfile("pool.backup").read())
    paths = (tmp_path / f"{index}.sqlite" for index in itertools.count())
    return lambda: SqliteStore(shutil.copy(tmp_path / "backup", next(paths)))


async def read_values(store):
    return {key: entry.value for key, entry in (await store.get_prefix("")).items()}


@pytest.fixture
async def expected_values(open_backup):
    async with open_backup() as store:
        await migrate_store(store, TOKENIZER_DIGEST)
        assert await has_current_schema(store)
        return await read_values(store)


async def test_migration_continues_after_a_kill_at_each_commit(open_backup, expected_values):
    async def fail_after_commit(name):
        if name == "commit":
            raise StoreUnavailableError("killed")

    async with open_backup() as store:
        kill_count = 0
        while not await has_current_schema(store):
            with pytest.raises(StoreUnavailableError):
                await migrate_store(HookedStore(store, fail_after_commit), TOKENIZER_DIGEST)
            kill_count += 1
        assert kill_count > SCHEMA_VERSION
        assert await read_values(store) == expected_values


async def test_concurrent_migrations_give_the_result_of_one(open_backup, expected_values):
    async with open_backup() as store:
        stores = [
            HookedStore(store, lambda name, delay_s=delay_s: asyncio.sleep(delay_s))
            for delay_s in (0, 0, 0.001, 0.003)
        ]
        await asyncio.gather(*(migrate_store(item, TOKENIZER_DIGEST) for item in stores))
        assert await read_values(store) == expected_values


async def check_suspended_migration(store, call_count):
    call_numbers, suspended, resumed = itertools.count(1), asyncio.Event(), asyncio.Event()

    async def suspend_process(name):
        if next(call_numbers) >= call_count:
            suspended.set()
            await resumed.wait()

    task = asyncio.create_task(migrate_store(HookedStore(store, suspend_process), TOKENIZER_DIGEST))
    await wait_until(lambda: suspended.is_set() or task.done())
    await migrate_store(store, TOKENIZER_DIGEST)
    for key in await store.get_prefix("ledger/"):  # as after their deletion by a client
        await store.commit(deletes=[key])
    await store.commit({f"{LEASE_PREFIX}c1": b""})
    entries = await store.get_prefix("")
    resumed.set()
    await task
    assert await store.get_prefix("") == entries


async def test_suspended_migration_writes_nothing_after_another_has_finished(open_backup):
    for call_count in (1, 2, 3, 4, 5, 7, 10, 15, 22, 33, 50, 75, 112, 168, 250):
        async with open_backup() as store:
            await check_suspended_migration(store, call_count)


async def test_policy_is_complete_and_refused_by_earlier_releases(expected_values):
    policy = decode_document(expected_values[POLICY_KEY], PoolPolicy, POLICY_KEY)
    assert policy.tokenizer_digest and policy.tokens[0].expires_at_s
    with pytest.raises(LayerpoolError, match="has format version 2; this release reads 1"):
        decode_document(expected_values[POLICY_KEY], Document, POLICY_KEY)


async def test_migration_waits_for_the_leases_of_an_earlier_release(tmp_path, caplog):
    async with SqliteStore(tmp_path / "store.sqlite") as store:
        lease_id = await store.grant_lease(600)
        await store.commit({f"{LEASE_PREFIX}c1": msgspec.json.encode(["a", 1])}, lease_id=lease_id)
        entries = await store.get_prefix("")
        task = asyncio.create_task(migrate_store(store, TOKENIZER_DIGEST))
        await wait_until(lambda: "stop and upgrade coordinator c1" in caplog.text)
        assert await store.get_prefix("") == entries and not task.done()
        await store.revoke_lease(lease_id)
        await task
        assert await has_current_schema(store)


async def test_store_of_a_later_release_is_refused(tmp_path):
    async with SqliteStore(tmp_path / "store.sqlite") as store:
        await store.commit({SCHEMA_KEY: b"%d" % (SCHEMA_VERSION + 1)})
        with pytest.raises(LayerpoolError, match="upgrade this coordinator"):
            await migrate_store(store, TOKENIZER_DIGEST)
        assert not await has_current_schema(store)


def test_only_migrations_name_a_release():
    package = Path(layerpool.__file__).parent
    pattern = re.compile("|".join(rf"\b{re.escape(release)}\b" for release in RELEASES))
    paths = [path for path in package.rglob("*.py") if pattern.search(path.read_text())]
    names = {path.relative_to(package).parts[0] for path in paths}
    assert names - {"__init__.py"} == {"migrations"}  # that file has `__version__`


async def test_restore_by_an_earlier_release_replaces_the_first_conversion(tmp_path):
    """A copy from before the upgrade does not, and neither replaces a pool of era 0."""

    async def convert_store(name, restore_ids):
        policy = msgspec.to_builtins(PoolPolicy("model", "digest", create_initial_tokens()))
        async with SqliteStore(tmp_path / name) as store:
            await store.commit({POLICY_KEY: msgspec.json.encode(policy | restore_ids)})
            await migrate_store(store, TOKENIZER_DIGEST)
            return (await read_history(store))[0].raise_generation(name)

    first = await convert_store("first", {"restore_ids": ["a"]})
    restored = await convert_store("restored", {"restore_ids": ["a", "b"]})
    assert restored.has_generation(first.generation)
    for index, fields in enumerate([{"restore_ids": ["a"]}, {}]):
        assert not (await convert_store(f"image-{index}", fields)).has_generation(first.generation)
    assert not restored.has_generation(StoreHistory().raise_generation("era 0").generation)
