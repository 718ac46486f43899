"""Measures the CPU time of one gateway process that streams to many connections.

    python -m tests.gateway.measure_throughput [CONNECTION_COUNT] [TOKENS_PER_S] [http|https]

The pool is fake and delivers 50 tokens at a time; the tokenizer, the store and the client are
real. Every token is checked.
"""

import asyncio
import contextlib
import itertools
import multiprocessing
import resource
import sys
import tempfile
import time
from pathlib import Path
from unittest import mock

import psutil
import uvloop

from layerpool.client import AsyncClient
from layerpool.gateway.keys.api_keys import ApiKeys
from layerpool.gateway.server import serve_gateway
from layerpool.models.directory import open_model
from layerpool.models.synthetic import SyntheticConfig, create_model
from layerpool.settings import Address, PoolSettings
from layerpool.store.sqlite import SqliteStore
from tests.gateway.fake_ledger_host import FakeLedgerHost
from tests.gateway.fakes import FakeBackend, find_free_port, wait_until
from tests.gateway.test_trust import create_settings

BATCH_SIZE = 50
CONNECTIONS_PER_KEY = 100  # below the gateway's limit on one key's concurrent admissions
DURATION_S = 20
PROMPT = [100 + index % 100 for index in range(1000)]


def get_token(seed, index):
    return 97 + (seed + index) % 26


async def read_streams(url, keys, connection_count, token_count):
    async def read_stream(seed):
        body = {"prompt": PROMPT, "seed": seed, "max_tokens": token_count, "ignore_eos": True}
        client = clients[seed // CONNECTIONS_PER_KEY]
        stream = client.stream_completion(body | {"return_token_ids": True})
        token_ids = [chunk["choices"][0]["token_ids"][0] async for chunk in stream]
        assert token_ids == [get_token(seed, index) for index in range(token_count)]
        assert stream.resume_count == 0

    async with contextlib.AsyncExitStack() as stack:
        clients = [
            await stack.enter_async_context(AsyncClient(url, key, silence_timeout_s=60))
            for key in keys
        ]
        await asyncio.gather(*map(read_stream, range(connection_count)))


def run_client(has_started, *arguments):
    has_started.set()
    uvloop.run(read_streams(*arguments))


async def generate_tokens(phase, streams, total_count, tokens_per_s, processes):
    def get_cpu_times_s():
        return {name: sum(process.cpu_times()[:2]) for name, process in processes.items()}

    start_s, start_cpu_times_s, delays_s = time.monotonic(), get_cpu_times_s(), []
    for sent_count in range(0, total_count, BATCH_SIZE):
        for stream in itertools.islice(streams, min(BATCH_SIZE, total_count - sent_count)):
            stream.append(get_token(stream.request.sampling.seed, len(stream.token_ids)))
        due_s = start_s + (sent_count + BATCH_SIZE) / tokens_per_s
        await asyncio.sleep(due_s - time.monotonic())
        delays_s.append(time.monotonic() - due_s)
    elapsed_s = time.monotonic() - start_s
    delays_s.sort()
    print(
        f"{phase}: {total_count / elapsed_s:.0f} tokens/s;",
        *(
            f"{name} {(cpu_s - start_cpu_times_s[name]) / elapsed_s:.2f} cores;"
            for name, cpu_s in get_cpu_times_s().items()
        ),
        f"delay {1e3 * delays_s[len(delays_s) * 99 // 100]:.0f} ms at p99,",
        f"{1e3 * delays_s[-1]:.0f} ms at most",
    )


async def measure(directory, connection_count, tokens_per_s, scheme):
    config = SyntheticConfig(layer_count=1, layer_weight_bytes=2**20)
    create_model(directory / "model", config, "synthetic", write_weights=False)
    store = SqliteStore(directory / "state.db")
    api_keys, backend = ApiKeys(store), FakeBackend()
    address = Address("127.0.0.1", find_free_port())
    model = open_model(directory / "model")
    https = create_settings(directory)
    settings = PoolSettings()
    server = asyncio.create_task(
        serve_gateway(backend, store, model, api_keys, address, https, settings, directory)
    )
    ledger_host = FakeLedgerHost()
    gateway = mock.Mock(
        backend=backend, store=store, model=model, api_keys=api_keys, settings=settings
    )
    ledger_host.add_gateway(gateway)
    token_count = DURATION_S * tokens_per_s // connection_count
    arguments = (
        f"{scheme}://{address}",
        [
            await api_keys.create_key(str(i))
            for i in range(0, connection_count, CONNECTIONS_PER_KEY)
        ],
        connection_count,
        token_count,
    )
    context = multiprocessing.get_context("spawn")
    has_client_started = context.Event()
    client = context.Process(target=run_client, args=(has_client_started, *arguments))
    client.start()
    await wait_until(has_client_started.is_set)
    poll_times_s, start_cpu_time_s = [time.monotonic()], time.process_time()
    while len(backend.streams) < connection_count and client.is_alive():
        await asyncio.sleep(0.01)
        poll_times_s.append(time.monotonic())
    delay_s = max((end - start for start, end in itertools.pairwise(poll_times_s)), default=0)
    print(
        f"admitted {connection_count} requests in {poll_times_s[-1] - poll_times_s[0]:.1f} s;",
        f"gateway {time.process_time() - start_cpu_time_s:.1f} s of CPU time;",
        f"delay {1e3 * delay_s:.0f} ms at most",
    )

    streams = itertools.cycle(backend.streams)
    processes = {"gateway": psutil.Process(), "client": psutil.Process(client.pid)}
    await generate_tokens("first tokens", streams, connection_count, tokens_per_s, processes)
    steady_count = (token_count - 2) * connection_count
    await generate_tokens("steady state", streams, steady_count, tokens_per_s, processes)
    print(f"gateway: {processes['gateway'].memory_info().rss / 1e6:.0f} MB resident")
    await generate_tokens("last tokens", streams, connection_count, tokens_per_s, processes)
    await asyncio.to_thread(client.join)
    assert client.exitcode == 0
    server.cancel()
    await asyncio.wait([server])
    await ledger_host.stop_ledger()
    await store.close()


def main(connection_count=5000, tokens_per_s=10_000, scheme="http"):
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with tempfile.TemporaryDirectory() as directory:
        uvloop.run(measure(Path(directory), connection_count, tokens_per_s, scheme))


if __name__ == "__main__":
    main(*map(int, sys.argv[1:3]), *sys.argv[3:])
