import pytest

from layerpool.store.etcd import EtcdStore
from layerpool.store.sqlite import SqliteStore
from tests.coordinator.cluster import Cluster


@pytest.fixture
async def cluster(request, tmp_path):
    """A pool of managed etcd members: one, unless the test passes another count."""
    cluster = Cluster(tmp_path)
    try:
        await cluster.create_pool(getattr(request, "param", 1))
        yield cluster
    finally:
        await cluster.close()


@pytest.fixture(params=["sqlite", "etcd"])
async def store(request, tmp_path):
    if request.param == "sqlite":
        async with SqliteStore(tmp_path / "store.sqlite") as store:
            yield store
        return
    cluster = Cluster(tmp_path)
    try:
        await cluster.create_pool(1)
        store = EtcdStore(cluster.client, "test")
        yield store
        await store.close()
    finally:
        await cluster.close()
