import contextlib

import aiohttp
import pytest

from layerpool.gateway.keys.api_keys import ApiKeys
from layerpool.store.sqlite import SqliteStore
from tests.gateway.fakes import Gateway
from tests.gateway.key_client import KeyClient


@pytest.fixture
async def store(tmp_path):
    store = SqliteStore(tmp_path / "state.db")
    yield store
    await store.close()


@pytest.fixture
async def api_key(store):
    return await ApiKeys(store).create_key("user")


@pytest.fixture
async def admin_key(store):
    return await ApiKeys(store).create_key("admin", is_admin=True)


@pytest.fixture
async def start_gateway(store):
    gateways = []

    async def start(store=store, **options):
        gateways.append(Gateway(store, **options))
        await gateways[-1].wait_until_listening()
        return gateways[-1]

    yield start
    for gateway in gateways:
        await gateway.stop()


@pytest.fixture
async def gateway(start_gateway):
    return await start_gateway()


def create_session(key):
    connector = aiohttp.TCPConnector(limit=0)
    return aiohttp.ClientSession(headers={"Authorization": f"Bearer {key}"}, connector=connector)


@pytest.fixture
async def session(api_key):
    async with create_session(api_key) as session:
        yield session


@pytest.fixture
async def admin_session(admin_key):
    async with create_session(admin_key) as session:
        yield session


@pytest.fixture
async def create_client(store, admin_session):
    """Creates an API key with the given `KeySettings`, and returns its `KeyClient`."""
    async with contextlib.AsyncExitStack() as sessions:

        async def create_key_client(**settings):
            secret = await ApiKeys(store).create_key("ana", **settings)
            session = await sessions.enter_async_context(create_session(secret))
            return KeyClient(secret, session, admin_session)

        yield create_key_client


@pytest.fixture
def short_gateway_timeout(monkeypatch):
    monkeypatch.setattr("layerpool.ledger.ledger.GATEWAY_TIMEOUT_S", 0.3)
