"""Measures a coordinator's memory and a stream's pauses while 100 large bodies are refused.

Usage: python -m tests.gateway.measure_bodies CLUSTER_JSON
"""

import asyncio
import io
import itertools
import json
import sys
import time
from collections import Counter
from pathlib import Path

import aiohttp
import psutil

from layerpool.client import AsyncClient
from tests.gateway.test_bodies import create_array_body

BODY_COUNT = 100


async def measure_bodies(cluster, item):
    coordinator = next(iter(cluster["coordinators"].values()))
    url, process = coordinator["url"], psutil.Process(coordinator["pid"])
    token_times_s, resident_bytes = [], [process.memory_info().rss]

    async def read_stream():
        async with AsyncClient(url, cluster["admin_key"]) as client:
            body = {"prompt": "a", "max_tokens": 8000, "ignore_eos": True}
            async for _ in client.stream_completion(body):
                token_times_s.append(time.monotonic())

    async def sample_memory():
        while True:
            resident_bytes.append(process.memory_info().rss)
            await asyncio.sleep(0.02)

    async def post_body(session, body):
        async with session.post(f"{url}/v1/completions", data=io.BytesIO(body)) as response:
            return response.status

    tasks = [asyncio.create_task(read_stream()), asyncio.create_task(sample_memory())]
    await asyncio.sleep(2)
    body, start_s = create_array_body(item), time.monotonic()
    headers = {"Authorization": f"Bearer {cluster['api_key']}"}
    async with aiohttp.ClientSession(headers=headers) as session:
        statuses = await asyncio.gather(*(post_body(session, body) for _ in range(BODY_COUNT)))
    elapsed_s = time.monotonic() - start_s
    await asyncio.sleep(1)
    token_times_s.append(time.monotonic())
    for task in tasks:
        task.cancel()
    await asyncio.wait(tasks)
    pause_s = max(end - start for start, end in itertools.pairwise(token_times_s))
    print(
        f"[{item.decode()},...]: {dict(Counter(statuses))} in {elapsed_s:.1f} s; memory from "
        f"{resident_bytes[0] / 1e6:.0f} to {max(resident_bytes) / 1e6:.0f} MB; "
        f"longest pause {pause_s:.2f} s",
        flush=True,
    )


if __name__ == "__main__":
    for item in (b"300", b'"ab"', b"[]"):
        asyncio.run(measure_bodies(json.loads(Path(sys.argv[1]).read_text()), item))
