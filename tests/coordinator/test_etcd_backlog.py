"""A member that returns from a freeze does not wait for its leader's duplicate appends."""

import asyncio
import contextlib
import functools
import math
import time

import pytest

from layerpool.store.etcd import EtcdStore
from layerpool.store.interface import StoreUnavailableError
from tests.coordinator.cluster import suspend_processes

PROXY_HOST = "127.0.0.2"
LINK_BYTES_PER_S = 5_000_000
HEARTBEAT_COUNT = 250  # each causes an append of 0.9 MB, which together need 45 s on that link
FREEZE_S = 2.0  # after 5 s, etcd may close the connections itself
MAX_OUTAGE_S = 25
SLOW_LINK_BYTES_PER_S = 250_000  # a value of 0.8 MB needs 3.2 s
SLOW_LINK_TIMEOUT_S = 10


class LinkProxy:
    """Forwards the nodes' advertised ports, and limits the rate of each response stream."""

    def __init__(self):
        self.withheld_responses = {}  # by client port
        self.client_writers = {}
        self.tasks = set()

    @contextlib.asynccontextmanager
    async def forward_ports(self, ports):
        servers = [
            await asyncio.start_server(functools.partial(self.forward, port), PROXY_HOST, port)
            for port in ports
        ]
        try:
            yield
        finally:
            for server in servers:
                server.close()
            for task in self.tasks:
                task.cancel()
            await asyncio.gather(*self.tasks, return_exceptions=True)

    async def forward(self, port, client_reader, client_writer):
        self.tasks.add(asyncio.current_task())
        with (
            contextlib.suppress(OSError, asyncio.CancelledError),
            contextlib.closing(client_writer),
        ):
            reader, writer = await asyncio.open_connection("127.0.0.1", port)
            client_port = client_writer.get_extra_info("peername")[1]
            self.client_writers[client_port] = client_writer
            await asyncio.gather(
                self.copy_stream(None, client_reader, writer),
                self.copy_stream(client_port, reader, client_writer),
            )

    async def copy_stream(self, client_port, reader, writer):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while content := await reader.read(2**16):
                if client_port in self.withheld_responses:
                    self.withheld_responses[client_port] += content
                else:
                    writer.write(content)
                    await writer.drain()
                if len(content) > 4096:
                    await asyncio.sleep(len(content) / LINK_BYTES_PER_S)

    async def release_responses(self):
        """Release the longest stream, which holds the heartbeats, before the one with appends."""
        responses = self.withheld_responses
        first_port, *other_ports = sorted(responses, key=lambda port: -len(responses[port]))
        self.client_writers[first_port].write(responses.pop(first_port))
        await asyncio.sleep(0.5)
        for port in other_ports:
            self.client_writers[port].write(responses.pop(port))


class SlowLinkProxy(LinkProxy):
    """All bulk data from and to the nodes shares one link. Heartbeats are not delayed."""

    def __init__(self):
        super().__init__()
        self.link_lock = asyncio.Lock()
        self.bytes_per_s = math.inf

    async def copy_stream(self, client_port, reader, writer):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while content := await reader.read(2**14):
                if len(content) > 4096:
                    async with self.link_lock:
                        await asyncio.sleep(len(content) / self.bytes_per_s)
                writer.write(content)
                await writer.drain()


async def commit_until_acknowledged(store, puts, timeout_s):
    deadline_s = time.monotonic() + timeout_s
    while time.monotonic() < deadline_s:
        with contextlib.suppress(StoreUnavailableError):
            return await store.commit(puts)
    return None


@pytest.mark.parametrize("value_count", [1, 2])
async def test_store_returns_if_a_member_fails_as_the_frozen_leader_resumes(cluster, value_count):
    """One value fits into the duplicated append, so reads succeed and only writes wait."""
    cluster.start_node = functools.partial(cluster.start_node, advertise_host=PROXY_HOST)
    proxy = LinkProxy()
    async with proxy.forward_ports(range(cluster.get_port(0), cluster.get_port(3))):
        await cluster.create_pool(3)
        frozen_index = await cluster.find_leader()
        other_indexes = {0, 1, 2} - {frozen_index}
        cluster.client = cluster.create_client(other_indexes)
        store = EtcdStore(cluster.client, cluster.authority.pool_id)
        suspend_processes(processes := cluster.get_process_tree(frozen_index))
        freeze_timer = asyncio.create_task(asyncio.sleep(FREEZE_S))
        for connection in processes[1].net_connections():
            if connection.laddr.port in proxy.client_writers and connection.raddr:
                proxy.withheld_responses[connection.laddr.port] = b""
        for value in (b"", *[bytes(900_000)] * value_count):
            assert await commit_until_acknowledged(store, {"key": value}, 60)
        leader_index = await cluster.find_leader()
        for _ in range(HEARTBEAT_COUNT):  # each linearizable read sends a heartbeat
            await cluster.client.post(cluster.get_url(leader_index), "kv/range", {"key": "AA=="})

        await freeze_timer
        for process in processes:
            process.resume()
        await proxy.release_responses()
        cluster.kill_nodes(*other_indexes - {leader_index})
        start_s = time.monotonic()
        assert await commit_until_acknowledged(store, {"later": b""}, MAX_OUTAGE_S)
        print(f"outage: {time.monotonic() - start_s:.1f} s")
        assert (await store.get("key")).value == bytes(900_000)


async def test_store_accepts_writes_after_a_large_one_on_a_slow_link(cluster):
    cluster.start_node = functools.partial(cluster.start_node, advertise_host=PROXY_HOST)
    proxy = SlowLinkProxy()
    async with proxy.forward_ports(range(cluster.get_port(0), cluster.get_port(3))):
        await cluster.create_pool(3)
        leader_index = await cluster.find_leader()
        follower_index, dead_index = {0, 1, 2} - {leader_index}
        cluster.kill_nodes(dead_index)
        client = cluster.create_client([leader_index, follower_index])
        store = EtcdStore(client, cluster.authority.pool_id)
        assert await commit_until_acknowledged(store, {"earlier": b""}, 60)

        proxy.bytes_per_s = SLOW_LINK_BYTES_PER_S
        with contextlib.suppress(StoreUnavailableError):
            await store.commit({"key": bytes(800_000)})
        assert await commit_until_acknowledged(store, {"later": b""}, SLOW_LINK_TIMEOUT_S)
