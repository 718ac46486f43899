import pytest

from layerpool.store.sqlite import SqliteStore


@pytest.fixture
async def store(tmp_path):
    store = SqliteStore(tmp_path / "state.db")
    yield store
    await store.close()
