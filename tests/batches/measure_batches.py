"""The figures of docs/batches.md, on real processes. Pass this file to pytest with `-s`."""

import asyncio
import base64
import random
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import aiohttp
import openai
import psutil
import pytest

from layerpool.models.synthetic import SyntheticConfig, create_model
from layerpool.testbed.hosts.spec import WorkerSpec
from tests.batches.client import create_line, encode_lines
from tests.batches.real_pool import (
    check_results,
    create_random_lines,
    create_sdk,
    run_night,
    submit_lines,
    wait_for_end,
)

pytestmark = pytest.mark.timeout(3000)


def test_night(start_pool, tiny_model_path):
    run_night(start_pool(2, coordinator_count=3), tiny_model_path, line_count=5000, step_s=8)


async def run_closed_loop(pool, lines, concurrency):
    bodies = iter([line["body"] for line in lines])
    headers, connector = {"Authorization": f"Bearer {pool.api_key}"}, aiohttp.TCPConnector(limit=0)
    async with aiohttp.ClientSession(pool.urls[0], headers=headers, connector=connector) as session:

        async def send_requests():
            for body in bodies:
                async with session.post("/v1/completions", json=body) as response:
                    assert "usage" in await response.json()

        await asyncio.gather(*(send_requests() for _ in range(concurrency)))


THROUGHPUT_CASES = {  # token_cost_ms, cache_bytes_per_token, lines, the closed loop's concurrency
    "slow_workers": (0.05, 256, 2000, 400),
    "fast_workers": (0.01, 256, 4000, 400),
    "small_cache": (0.05, 4096, 1000, 100),
}


@pytest.mark.parametrize("case", THROUGHPUT_CASES)
def test_throughput(start_pool, tmp_path, case):
    """The time of a batch includes its upload and its download."""
    token_cost_ms, cache_bytes_per_token, line_count, concurrency = THROUGHPUT_CASES[case]
    config = SyntheticConfig(
        layer_count=4,
        layer_weight_bytes=250_000,
        cache_bytes_per_token=cache_bytes_per_token,
        activation_bytes=256,
        batch_cost_ms=2,
        token_cost_ms=token_cost_ms,
        context_cost_ms=0,
    )
    create_model(tmp_path / "model", config)
    pool = start_pool([WorkerSpec(f"desk-{i}", 4 * 10**8) for i in range(2)], tmp_path / "model")
    sdk = create_sdk(pool)
    asyncio.run(run_closed_loop(pool, create_random_lines(500, seed=99), concurrency))
    for seed in range(3):
        # Equal lengths with other prompts, so that the second run reuses no prefix.
        lines = create_random_lines(line_count, seed)
        other_lines = create_random_lines(line_count, seed, first_token_id=301)
        start_s = time.monotonic()
        asyncio.run(run_closed_loop(pool, other_lines, concurrency))
        loop_s, start_s = time.monotonic() - start_s, time.monotonic()
        batch = wait_for_end(sdk, submit_lines(sdk, lines))
        output = sdk.files.content(batch.output_file_id).content
        batch_s = time.monotonic() - start_s
        assert output.count(b"\n") == line_count
        print(f"closed loop {loop_s:.1f} s, batch {batch_s:.1f} s: {loop_s / batch_s:.1%}")


class Probe:
    """Times short interactive requests, and samples the coordinators' memory."""

    def __init__(self, pool):
        self._pool, self._sdk = pool, create_sdk(pool)
        self._processes = [psutil.Process(pool.get_pid(x)) for x in pool.spec.coordinator_names]

    def measure_call(self, name, function):
        is_done, waits_s, sizes = threading.Event(), [], []

        def send_requests():
            while not is_done.wait(0.05):
                start_s = time.monotonic()
                with self._sdk.completions.with_streaming_response.create(
                    model="default", prompt="hi", max_tokens=1, stream=True
                ) as response:
                    waits_s.append(time.monotonic() - start_s)
                    response.read()
                sizes.append(max(x.memory_info().rss for x in self._processes))

        with ThreadPoolExecutor() as threads:
            requests, start_s = threads.submit(send_requests), time.monotonic()
            try:
                result = function()
            finally:
                is_done.set()
            requests.result()
        directory = self._pool.get_data_directory("coordinator-0")
        store_bytes = sum(x.stat().st_size for x in directory.glob("etcd/**/snap/db"))
        children = [child for x in self._processes for child in x.children()]
        etcd_bytes = max((x.memory_info().rss for x in children if "etcd" in x.name()), default=0)
        print(
            f"{name}: {time.monotonic() - start_s:.1f} s; admission {len(waits_s)} times, median "
            f"{1e3 * statistics.median(waits_s):.0f} ms, max {1e3 * max(waits_s):.0f} ms; "
            f"coordinator {max(sizes) / 1e6:.0f} MB; etcd's file {store_bytes / 1e6:.0f} MB, "
            f"its memory {etcd_bytes / 1e6:.0f} MB"
        )
        return result


def test_largest_file(start_pool, tiny_model_path):
    """Random text in the ignored field `user` compresses to about 77%, the worst case for JSON."""
    generator, lines = random.Random(1), create_random_lines(50_000, seed=1, scale=0.1)
    for line in lines:
        line["body"]["user"] = base64.b64encode(generator.randbytes(2970)).decode()
    data, pool = encode_lines(lines), start_pool(2, coordinator_count=3)
    sdk, probe = create_sdk(pool), Probe(pool)
    probe.measure_call("idle", lambda: time.sleep(5))
    file = probe.measure_call(
        f"upload of {len(data) / 1e6:.0f} MB", lambda: sdk.files.create(file=data, purpose="batch")
    )
    assert probe.measure_call("download", lambda: sdk.files.content(file.id).content) == data
    batch = sdk.batches.create(
        input_file_id=file.id, endpoint="/v1/completions", completion_window="24h"
    )
    batch = probe.measure_call("batch", lambda: wait_for_end(sdk, batch))
    check_results(sdk, batch, lines, tiny_model_path, reference_step=50)
    with pytest.raises(openai.BadRequestError, match="line 50001"):
        sdk.files.create(file=encode_lines(map(create_line, range(50_001))), purpose="batch")
    with pytest.raises(openai.BadRequestError, match="larger than 200 MB"):
        sdk.files.create(file=data + data[: 2 * 10**7], purpose="batch")
