"""`layerpool token revoke-node` on a pool of real processes."""

import asyncio
import contextlib
import subprocess
import sys

import pytest

from layerpool.protocol.messages import TrafficClass, WeightChunk, WeightRequest
from layerpool.security.credentials import CREDENTIALS_FILE_NAME, NodeCredentials
from layerpool.security.enrollment import load_or_enroll
from layerpool.security.tokens import parse_join_token
from layerpool.settings import Address
from layerpool.transport.connection import CONNECTION_ERRORS, PeerRefusedError
from layerpool.transport.endpoint import Endpoint
from tests.desktop.pool_helpers import BackgroundLoad, list_owners

TIMEOUT_S = 30


def run_token_command(pool, *arguments):
    directory = pool.get_data_directory(pool.spec.coordinator_names[0])
    command = [sys.executable, "-m", "layerpool", "token", *arguments]
    return subprocess.check_output([*command, "--data-directory", directory], text=True).strip()


def create_endpoint(pool, host):
    path = pool.get_data_directory(host) / CREDENTIALS_FILE_NAME
    return Endpoint(host, NodeCredentials(path, issuer=None))


def get_address(pool, host):
    endpoint = pool.network.endpoints[host]
    return Address(endpoint.address, endpoint.pool_port)


async def download_chunk(endpoint, address, retried_errors=CONNECTION_ERRORS, status="ok"):
    """Request the start of layer 0 until it arrives, or the answer has `status`."""
    async with asyncio.timeout(TIMEOUT_S):
        while True:
            with contextlib.suppress(*retried_errors):
                async with endpoint.connect(address, "weights") as connection:
                    connection.send(WeightRequest(0, 0, 1000, TrafficClass.URGENT))
                    chunk, payload = await connection.receive_expected(WeightChunk)
                    if chunk.status in ("ok", status):
                        return bytes(payload)
            await asyncio.sleep(0.1)


async def test_every_node_refuses_a_revoked_worker_until_it_enrolls_again(local_pool, tmp_path):
    pool, coordinator = local_pool, local_pool.spec.coordinator_names[0]
    revoked_name = list_owners(pool.get_status())[-1]
    endpoint, origin_address = create_endpoint(pool, revoked_name), get_address(pool, "origin")
    targets = [(origin_address, "weights"), (get_address(pool, coordinator), "weights")] + [
        (get_address(pool, worker.name), channel)
        for worker in pool.spec.workers
        for channel in ("weights", "cache", "activations")
        if worker.name != revoked_name
    ]
    expected_chunk = await download_chunk(endpoint, origin_address)
    with BackgroundLoad(pool.urls, pool.api_key, pool.model.path) as load:
        async with contextlib.AsyncExitStack() as stack:
            connections = [await stack.enter_async_context(endpoint.connect(*t)) for t in targets]
            await asyncio.to_thread(run_token_command, pool, "revoke-node", revoked_name)
            for connection in connections:
                with pytest.raises((EOFError, ConnectionError)):
                    await asyncio.wait_for(connection.receive(), TIMEOUT_S)
        for target in targets:
            with pytest.raises(PeerRefusedError, match=f"'{revoked_name}' is revoked"):
                async with endpoint.connect(*target):
                    pass
        load.wait_for_new_request()
    assert revoked_name not in list_owners(pool.get_status())

    token = run_token_command(pool, "create")
    addresses = parse_join_token(token).addresses
    credentials = await load_or_enroll(tmp_path / "enrolled", revoked_name, token, addresses)
    new_endpoint = Endpoint(revoked_name, credentials)
    assert await download_chunk(new_endpoint, origin_address) == expected_chunk
    with pytest.raises(PeerRefusedError, match="is revoked"):
        await download_chunk(endpoint, origin_address, retried_errors=())


async def test_restarted_origin_refuses_a_worker_that_was_revoked_in_its_absence(start_pool):
    pool = start_pool(workers=2)
    coordinator, origin_address = pool.spec.coordinator_names[0], get_address(pool, "origin")
    endpoint = create_endpoint(pool, "desk-0")
    pool.kill_host("origin")
    run_token_command(pool, "revoke-node", "desk-0")
    pool.kill_host(coordinator)
    pool.start_host("origin")
    assert await download_chunk(endpoint, origin_address, (OSError,), "busy") == b""
    pool.start_host(coordinator)
    await download_chunk(create_endpoint(pool, "desk-1"), origin_address)
    with pytest.raises(PeerRefusedError, match="is revoked"):
        await download_chunk(endpoint, origin_address, retried_errors=())


async def test_worker_without_a_coordinator_serves_neither_weights_nor_cache(start_pool):
    pool = start_pool(workers=2)
    coordinator, endpoint = pool.spec.coordinator_names[0], create_endpoint(pool, "desk-0")
    origin_address = get_address(pool, "origin")
    assert await download_chunk(endpoint, origin_address)
    pool.kill_host(coordinator)
    async with asyncio.timeout(TIMEOUT_S):
        with pytest.raises(PeerRefusedError, match="cannot tell which nodes are revoked"):
            while True:
                with contextlib.suppress(TimeoutError):
                    async with endpoint.connect(get_address(pool, "desk-1"), "cache") as connection:
                        await asyncio.wait_for(connection.receive(), 1)
        while await download_chunk(endpoint, origin_address, status="busy"):
            await asyncio.sleep(0.1)
    pool.start_host(coordinator)
    assert await download_chunk(endpoint, origin_address)
