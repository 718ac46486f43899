"""A WAL that has filled its disk is applied without free space, and survives any crash."""

import contextlib
import errno
import itertools
import os
import random

import pytest

from layerpool.store import wal_drain
from layerpool.store.sqlite import SqliteStore, copy_database_files

PAGE_BYTES = 4096


class CrashError(Exception):
    pass


@pytest.fixture
async def crashed_store(tmp_path):
    """Return the path and the values of a store whose WAL ends with a partial commit."""
    generator, path = random.Random(1), tmp_path / "crashed.sqlite"
    async with SqliteStore(tmp_path / "store.sqlite") as store:
        for index in range(12):
            await store.commit({f"key/{index % 7}": generator.randbytes(3000 * index)})
            if index == 3:
                await store.checkpoint_wal()
        values = {key: entry.value for key, entry in (await store.get_prefix("")).items()}
        revision = (tmp_path / "store.sqlite-revision").read_bytes()
        await store.commit({"partial": bytes(20_000)})
        copy_database_files(tmp_path / "store.sqlite", path)
    (tmp_path / "crashed.sqlite-revision").write_bytes(revision)
    with (tmp_path / "crashed.sqlite-wal").open("r+b") as file:
        file.seek(-100, os.SEEK_END)
        file.write(b"torn")
    return path, values


def limit_writes(patch, path, max_write_count):
    """Let the database grow only by the bytes that the WAL loses after its last commit."""
    write_bytes, write_numbers = wal_drain._write_bytes, itertools.count(1)
    draining_path = path.with_name(path.name + wal_drain.DRAINING_FILE_SUFFIX)
    allocated_offsets = set(range(0, path.stat().st_size, PAGE_BYTES))
    wal_drain.start_drain(path)
    disk_bytes = draining_path.stat().st_size + PAGE_BYTES * len(allocated_offsets)

    def write_within_limits(file, offset, data):
        if next(write_numbers) > max_write_count:
            write_bytes(file, offset, data[: len(data) // PAGE_BYTES * 512])
            raise CrashError
        if os.fspath(file.name) == str(path):
            page_count = len(allocated_offsets | {offset})
            if draining_path.stat().st_size + PAGE_BYTES * page_count > disk_bytes:
                raise OSError(errno.ENOSPC, "full")
            allocated_offsets.add(offset)
        write_bytes(file, offset, data)

    patch.setattr(wal_drain, "_write_bytes", write_within_limits)


async def test_drain_keeps_all_commits_after_a_crash_at_any_write(crashed_store, monkeypatch):
    source_path, expected_values = crashed_store
    path, is_finished = source_path.with_name("copy.sqlite"), False
    monkeypatch.setattr(os, "fsync", lambda _: None)
    for max_write_count in itertools.count():
        copy_database_files(source_path, path)
        with monkeypatch.context() as patch, contextlib.suppress(CrashError):
            limit_writes(patch, path, max_write_count)
            wal_drain.finish_drain(path)
            is_finished = True
        copy_database_files(path, backup_path := path.with_name("backup.sqlite"))
        async with SqliteStore(backup_path) as store:
            await store.check_integrity()
            entries = await store.get_prefix("")
        assert {key: entry.value for key, entry in entries.items()} == expected_values
        if is_finished:
            break
    assert max_write_count > 100
    assert not path.with_name(path.name + wal_drain.DRAINING_FILE_SUFFIX).exists()
