"""Damage that SQLite's own checks accept is refused with a remedy."""

import contextlib
import sqlite3

import pytest

from layerpool.errors import LayerpoolError
from layerpool.store.sqlite import SqliteStore, copy_database_files


@pytest.fixture
async def crashed_path(tmp_path):
    """Return a store as a kill leaves it, with two commits in its WAL."""
    async with SqliteStore(tmp_path / "store.sqlite") as store:
        await store.commit({"first": b"first value"})
        await store.commit({"last": b"last value"})
        copy_database_files(tmp_path / "store.sqlite", tmp_path / "crashed.sqlite")
    assert [path.name for path in tmp_path.glob("store.*")] == ["store.sqlite"]
    return tmp_path / "crashed.sqlite"


@pytest.mark.parametrize("damage", ["header", "first", "last", "truncated", "missing"])
async def test_damaged_wal_is_refused_until_the_loss_is_accepted(crashed_path, damage):
    wal_path = crashed_path.with_suffix(".sqlite-wal")
    content = wal_path.read_bytes()
    wal_path.unlink()
    if damage == "header":
        wal_path.write_bytes(bytes(32) + content[32:])
    elif damage == "truncated":
        wal_path.write_bytes(content[:-1])
    elif damage != "missing":
        wal_path.write_bytes(
            content.replace(f"{damage} value".encode(), f"{damage} valte".encode())
        )
    for _ in range(2):
        with pytest.raises(LayerpoolError, match=r"has lost commits.*restore.*-revision"):
            SqliteStore(crashed_path)
    crashed_path.with_suffix(".sqlite-revision").unlink()
    async with SqliteStore(crashed_path) as store:
        assert await store.get("last") is None


@pytest.mark.parametrize("content", [None, b"", bytes(12), b"\x7f" * 12])
async def test_intact_wal_opens_despite_a_torn_revision_file(crashed_path, content):
    with crashed_path.with_suffix(".sqlite-wal").open("ab") as file:
        file.write(b"an interrupted commit")
    if content is not None:
        crashed_path.with_suffix(".sqlite-revision").write_bytes(content)
    async with SqliteStore(crashed_path) as store:
        assert list(await store.get_prefix("")) == ["first", "last"]


async def test_lowered_revision_counter_is_corruption(crashed_path):
    path = crashed_path.with_stem("store")
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.execute("UPDATE counters SET revision = 0")
    async with SqliteStore(path) as store:
        with pytest.raises(LayerpoolError, match=r"is corrupt.*layerpool restore"):
            await store.check_integrity()


async def test_schema_with_invalid_utf8_is_corruption(crashed_path):
    path = crashed_path.with_stem("store")
    path.write_bytes(path.read_bytes().replace(b"CREATE TABLE", b"CREATE T\xc1BLE"))
    with pytest.raises(LayerpoolError, match="layerpool restore"):
        SqliteStore(path)
