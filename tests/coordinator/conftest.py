import pytest

from tests.coordinator.cluster import Cluster


@pytest.fixture
async def cluster(tmp_path):
    cluster = Cluster(tmp_path)
    yield cluster
    await cluster.close()
