"""The costliest legal request of each kind, beside 400 streams of other keys.

Pass this file to pytest with `-s`. Each case prints the streams' longest pause, the longest wait of
a third key's short requests, the lease expiries, and the coordinator's peak memory.
"""

import asyncio
import contextlib
import itertools
import json
import time
from collections import Counter

import aiohttp
import psutil
import pytest

from layerpool.models.sampling_fields import MAX_LOGIT_BIAS_COUNT
from layerpool.models.synthetic import SyntheticConfig, create_model
from layerpool.models.synthetic.vocabulary import END_TOKEN_ID
from layerpool.testbed.hosts.spec import WorkerSpec

STREAM_COUNT = 400
BASELINE_S, LOAD_S = 6, 25
MODEL = SyntheticConfig(
    layer_count=2,
    cache_bytes_per_token=16,
    activation_bytes=64,
    batch_cost_ms=60,
    token_cost_ms=0.002,
    context_cost_ms=0,
)


def create_schema_body(schema, **fields):
    response_format = {"type": "json_schema", "json_schema": {"schema": schema}}
    return {"prompt": "hi", "response_format": response_format} | fields


def create_optional_properties(count):
    properties = {f"p{index}": {"type": "integer"} for index in range(count)}
    return {"type": "object", "properties": properties, "additionalProperties": False}


BIASED_TOKEN_IDS = range(min(MAX_LOGIT_BIAS_COUNT, END_TOKEN_ID))
LOGPROBS = {"prompt": "hi", "n": 128, "logprobs": 20, "ignore_eos": True}
CASES = {  # the number of concurrent requests, and a function of a request's number
    "masks": (
        3,
        lambda _: create_schema_body(create_optional_properties(450), n=128, max_tokens=99),
    ),
    "large_schemas": (
        3,
        lambda _: create_schema_body(create_optional_properties(2200), n=128, max_tokens=40),
    ),
    "new_schemas": (300, lambda number: create_schema_body({"const": number}, max_tokens=2)),
    "penalties": (
        4,
        lambda _: (
            {"prompt": "hi", "n": 128, "max_tokens": 500, "repetition_penalty": 1.1}
            | {"frequency_penalty": 1, "logit_bias": dict.fromkeys(BIASED_TOKEN_IDS, 1)}
        ),
    ),
    "large_answers": (3, lambda _: LOGPROBS | {"max_tokens": 60}),
    "large_prompts": (
        8,
        lambda number: {"prompt": [number % END_TOKEN_ID] * 7800, "n": 128, "max_tokens": 1},
    ),
    "large_bodies": (50, lambda _: {"prompt": "a", "max_tokens": 1, "user": [0.5] * 700_000}),
    "readers": (300, None),
}


class Load:
    def __init__(self, pool, session):
        self.pool, self.session = pool, session
        self.gaps_s, self.probe_waits_s, self.statuses = [], [], Counter()

    async def create_key(self):
        async with self.send("POST", "/admin/keys", self.pool.admin_key, {"name": "k"}) as response:
            return (await response.json())["key"]

    def send(self, method, path, key, body=None):
        data = json.dumps(body) if isinstance(body, dict) else body
        headers = {"Authorization": f"Bearer {key}"}
        return self.session.request(method, self.pool.urls[0] + path, data=data, headers=headers)

    async def read_stream(self, key):
        body = {"prompt": [300], "max_tokens": 8000, "ignore_eos": True, "stream": True}
        async with self.send("POST", "/v1/completions", key, body) as response:
            last_s = None
            async for data in response.content.iter_any():
                if b"token_index" in data:
                    self.gaps_s.append(time.monotonic() - (last_s or time.monotonic()))
                    last_s = time.monotonic()

    async def send_probes(self, key):
        while True:
            start_s = time.monotonic()
            try:
                body = create_schema_body({"type": "boolean"}, max_tokens=1)
                async with self.send("POST", "/v1/completions", key, body) as response:
                    self.statuses[f"probe {response.status}"] += 1
            finally:
                self.probe_waits_s.append(time.monotonic() - start_s)
            await asyncio.sleep(0.5)

    async def repeat_request(self, key, create_request):
        while True:
            method, path, body = create_request()
            with contextlib.suppress(aiohttp.ClientError):
                async with self.send(method, path, key, body) as response:
                    async for _ in response.content.iter_any():
                        pass
                    self.statuses[f"heavy {response.status}"] += 1
                if response.status == 200:
                    continue
            await asyncio.sleep(0.5)

    async def prepare_requests(self, key, create_body):
        if create_body is None:  # reads one finished answer from its start
            body = LOGPROBS | {"max_tokens": 40}
            async with self.send("POST", "/v1/completions", key, body) as response:
                path = f"/v1/streams/{(await response.json())['id']}"
            return lambda: ("GET", path, None)
        count = 1 if len(json.dumps(create_body(0))) > 10**6 else 2000
        bodies = itertools.cycle([json.dumps(create_body(n)).encode() for n in range(count)])
        return lambda: ("POST", "/v1/completions", next(bodies))


@pytest.mark.parametrize("case", CASES)
async def test_costly_requests(start_pool, tmp_path, case):
    create_model(tmp_path / "model", MODEL)
    pool = start_pool([WorkerSpec("desk-0", 2 * 10**9)], tmp_path / "model")
    cluster = json.loads((pool.log_directory.parent / "cluster.json").read_text())
    coordinator = psutil.Process(cluster["coordinators"]["coordinator-0"]["pid"])
    request_count, create_body = CASES[case]
    connector, timeout = aiohttp.TCPConnector(limit=0), aiohttp.ClientTimeout(total=None)
    async with aiohttp.ClientSession(connector=connector, timeout=timeout) as session:
        load = Load(pool, session)
        heavy_key, probe_key, *keys = [await load.create_key() for _ in range(10)]
        create_request = await load.prepare_requests(heavy_key, create_body)
        tasks = [asyncio.create_task(load.read_stream(keys[i % 8])) for i in range(STREAM_COUNT)]
        tasks.append(asyncio.create_task(load.send_probes(probe_key)))
        await asyncio.sleep(BASELINE_S)
        baseline_gap_s = max(load.gaps_s[-10 * STREAM_COUNT :])
        load.gaps_s.clear()
        load.probe_waits_s.clear()
        heavy_tasks = [
            asyncio.create_task(load.repeat_request(heavy_key, create_request))
            for _ in range(request_count)
        ]
        peak_bytes, end_s = 0, time.monotonic() + LOAD_S
        while time.monotonic() < end_s:
            await asyncio.sleep(0.5)
            with contextlib.suppress(psutil.NoSuchProcess):
                processes = [coordinator, *coordinator.children()]
                peak_bytes = max(peak_bytes, sum(item.memory_info().rss for item in processes))
        token_count = len(load.gaps_s)
        for task in heavy_tasks:
            task.cancel()
        await asyncio.sleep(3)
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks + heavy_tasks)
    expiry_count = (pool.log_directory / "coordinator-0.log").read_text().count("lease has expired")
    print(
        f"\nRESULT {case}: longest pause {max(load.gaps_s, default=LOAD_S):.2f} s "
        f"({baseline_gap_s:.2f} s before), {token_count / LOAD_S:.0f} tokens/s, "
        f"short request {max(load.probe_waits_s):.2f} s, {expiry_count} lease expiries, "
        f"{peak_bytes // 10**6} MB, {dict(load.statuses)}"
    )
    assert expiry_count == 0 and "probe 429" not in load.statuses
    assert "heavy 400" not in load.statuses, "the request must be legal"
