"""Failures that users of similar systems have reported. journal/user-reports.md has the index."""

import asyncio
import contextlib
import time

import aiohttp
import msgspec
import openai
import pytest

from layerpool.settings import RUNTIME_ALLOWANCE_BYTES
from layerpool.testbed.hosts.model_cache import create_synthetic_model
from layerpool.testbed.hosts.spec import WorkerSpec
from layerpool.testbed.options import PoolOptions
from tests.conftest import TINY_MODEL, WORKER_MEMORY_BYTES
from tests.desktop.pool_helpers import BackgroundLoad, get_node, list_owners
from tests.desktop.test_pool import restart_worker, wait_for_state

WITHOUT_STANDBYS = PoolOptions(pipeline_count=1, standby_mode="off")
# 16 MB of weights and 64 kB of cache per token make a leak visible in the resident memory.
LARGE_MODEL = msgspec.structs.replace(
    TINY_MODEL, layer_weight_bytes=2_000_000, cache_bytes_per_token=8192, max_context_tokens=2048
)


@pytest.fixture(scope="module")
def large_model_path(tmp_path_factory):
    path = tmp_path_factory.mktemp("large-model") / "model"
    create_synthetic_model(path, LARGE_MODEL)
    return path


def create_load(pool, **options):
    return BackgroundLoad(pool.urls, pool.api_key, pool.model.path, **options)


def get_pipeline_load(pool):
    return pool.get_status().pipelines[0].load


def test_streams_survive_a_frozen_owner_and_its_return(local_pool):
    pool = local_pool
    with create_load(pool) as load:
        victim = list_owners(pool.get_status())[-1]
        pool.pause_host(victim)
        pool.wait_until(lambda: victim not in list_owners(pool.get_status()), "the failover")
        load.wait_for_tokens()
        pool.resume_host(victim)
        wait_for_state(pool, victim, "serving", "spare")
        load.wait_for_new_request()


def test_streams_survive_the_loss_of_an_owner_and_of_its_replacement(start_pool):
    pool = start_pool(options=WITHOUT_STANDBYS)
    killed_workers = []
    with create_load(pool) as load:
        for _ in range(2):
            killed_workers.append(list_owners(pool.get_status())[-1])
            pool.kill_host(killed_workers[-1])
            pool.wait_until(
                lambda: list_owners(pool.get_status())[-1:] not in ([], killed_workers[-1:]),
                "a new owner of the last layer",
            )
            load.wait_for_tokens()
    assert len(set(killed_workers)) == 2


def test_twenty_restarts_leave_one_identity(start_pool):
    pool = start_pool(workers=2)
    with create_load(pool, retry_refusals=True) as load:
        for restart_index in range(20):
            pool.kill_host("desk-0", disk="empty" if restart_index % 5 == 4 else "keep")
            restart_worker(pool, "desk-0")
        wait_for_state(pool, "desk-0", "serving", "spare")
        load.wait_for_new_request()
    status = pool.get_status()
    assert [node.name for node in status.nodes] == ["desk-0", "desk-1", "origin"]
    assert sum(node.memory_limit_bytes for node in status.nodes if node.state != "origin") <= (
        2 * WORKER_MEMORY_BYTES
    )


def test_pool_refuses_requests_until_enough_memory_returns(start_pool):
    pool = start_pool(workers=1)
    pool.limit_memory("desk-0", RUNTIME_ALLOWANCE_BYTES + 2 * TINY_MODEL.layer_weight_bytes)
    pool.wait_until(lambda: get_pipeline_load(pool).state == "insufficient_memory", "the refusal")
    time.sleep(1)  # P4 allows admissions for that long, and they wait for the stall timeout
    client = openai.OpenAI(base_url=f"{pool.urls[0]}/v1", api_key=pool.api_key, max_retries=0)
    with client, pytest.raises(openai.InternalServerError) as refusal:
        client.completions.create(model=pool.model.manifest.name, prompt="a", max_tokens=1)
    assert (refusal.value.status_code, refusal.value.code) == (503, "pool_unavailable")
    pool.limit_memory("desk-0", None)
    with create_load(pool, retry_refusals=True) as load:
        load.wait_for_new_request()


def test_slow_joiner_takes_no_layers(start_pool):
    """One layer on the joiner costs 12 times as much CPU time as the whole model on the other."""
    joiner = WorkerSpec("desk-1", WORKER_MEMORY_BYTES, speed=0.01, is_online=False)
    pool = start_pool(workers=[WorkerSpec("desk-0", WORKER_MEMORY_BYTES), joiner])
    with create_load(pool) as load:
        pool.start_host("desk-1")
        wait_for_state(pool, "desk-1", "serving", "spare")
        pool.wait_until(lambda: get_node(pool.get_status(), "desk-1").speed, "the joiner's probe")
        for _ in range(3):
            load.wait_for_new_request()
            assert list_owners(pool.get_status()) == ["desk-0"]


def test_memory_returns_to_its_baseline_after_100_layer_moves(start_pool, large_model_path):
    pool = start_pool(workers=2, model_path=large_model_path, options=WITHOUT_STANDBYS)

    def get_memory_bytes(worker):
        return get_node(pool.get_status(), worker).memory_used_bytes

    def move_all_layers(source, destination):
        pool.drain_host(destination, False)
        pool.drain_host(source)
        pool.wait_until(lambda: list_owners(pool.get_status()) == [destination], "the move")
        wait_for_state(pool, source, "drained")

    baseline_bytes = get_memory_bytes("desk-0")
    with create_load(pool) as load:
        for _ in range(7):  # at least 13 moves of 8 layers
            for source, destination in (("desk-1", "desk-0"), ("desk-0", "desk-1")):
                move_all_layers(source, destination)
                load.wait_for_tokens()
    pool.wait_until(lambda: not get_pipeline_load(pool).cache_token_count, "an empty cache")
    # The baseline may or may not include the weights. Seven leaked copies would add 112 MB.
    limit_bytes = baseline_bytes + 30_000_000
    pool.wait_until(
        lambda: get_memory_bytes("desk-0") <= limit_bytes,
        f"the resident memory of desk-0 to fall to {limit_bytes} bytes",
        timeout_s=60,
    )
    for worker in ("desk-0", "desk-1"):
        statistics = get_node(pool.get_status(), worker).statistics
        assert statistics["peak_memory_bytes"] <= WORKER_MEMORY_BYTES


def test_warm_restart_transfers_no_weights(start_pool):
    pool = start_pool(workers=1)
    layer_directory = pool.get_data_directory("desk-0") / "layers"
    pool.wait_until(
        lambda: len(list(layer_directory.glob("*.bin"))) == TINY_MODEL.layer_count, "layer files"
    )
    for host in pool.spec.host_names:
        pool.kill_host(host)
    for host in pool.spec.host_names:
        pool.start_host(host)
    pool.wait_until_ready()
    with create_load(pool):
        pass
    wait_for_state(pool, "origin", "origin")
    status = pool.get_status()
    assert get_node(status, "desk-0").statistics["weight_bytes_received"] == 0
    assert get_node(status, "origin").statistics["weight_bytes_sent"] == 0


async def test_disconnect_frees_queued_and_running_requests(start_pool, large_model_path):
    """The worker's cache holds under 3,000 tokens, so most of the six prompts are queued."""
    worker = WorkerSpec("desk-0", WORKER_MEMORY_BYTES, speed=0.05)
    pool = start_pool(workers=[worker], model_path=large_model_path)

    async def read_response(session, is_streaming):
        body = {"prompt": [10] * 1000, "max_tokens": 1000, "ignore_eos": True}
        url = f"{pool.urls[0]}/v1/completions"
        async with session.post(url, json=body | {"stream": is_streaming}) as response:
            await response.read()

    def has_queued_and_running_requests():
        load = get_pipeline_load(pool)
        return load.running_count and load.waiting_count >= 2 and load.cache_token_count

    def is_empty():
        load = get_pipeline_load(pool)
        return not (load.running_count or load.waiting_count or load.cache_token_count)

    headers = {"Authorization": f"Bearer {pool.api_key}"}
    async with aiohttp.ClientSession(headers=headers) as session:
        readers = asyncio.gather(*(read_response(session, index % 2 == 0) for index in range(6)))
        await asyncio.to_thread(pool.wait_until, has_queued_and_running_requests, "a queue")
        readers.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await readers
    await asyncio.to_thread(pool.wait_until, is_empty, "an empty queue and cache")
    assert pool.get_status().pipelines[0].generated_token_count < 1000
