import pytest

from tests.batches.client import BatchClient
from tests.gateway.conftest import (  # noqa: F401
    admin_key,
    admin_session,
    api_key,
    create_client,
    gateway,
    start_gateway,
    store,
)


@pytest.fixture(autouse=True)
def short_intervals(monkeypatch):
    for name in (
        "supervisor.LEDGER_INTERVAL_S",
        "supervisor.STORE_RETRY_DELAY_S",
        "run.COLLECTION_INTERVAL_S",
        "run.SAVE_INTERVAL_S",
        "feeder.LIMIT_INTERVAL_S",
        "feeder.SPACE_INTERVAL_S",
        "collector.GARBAGE_INTERVAL_S",
    ):
        monkeypatch.setattr(f"layerpool.gateway.batches.{name}", 0.02)


@pytest.fixture
async def create_user(create_client):  # noqa: F811
    """Creates an API key with the given `KeySettings`, and returns its `BatchClient`."""
    users = []

    async def create_batch_client(server, **settings):
        users.append(BatchClient(server, await create_client(**settings)))
        return users[-1]

    yield create_batch_client
    for user in users:
        await user.sdk.close()


@pytest.fixture
async def user(create_user, gateway):  # noqa: F811
    return await create_user(gateway)
