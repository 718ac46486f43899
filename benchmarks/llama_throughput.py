"""Load an OpenAI-compatible server with concurrent streamed completions, and print JSON figures.

Example: python benchmarks/llama_throughput.py http://127.0.0.1:8000 --api-key KEY --streams 64

Prompts are random token ids, so that every server computes the same token count and no prefix
cache applies. The server must accept token ids as a prompt, and `ignore_eos`.
"""

import argparse
import asyncio
import hashlib
import json
import os
import random
import time
from dataclasses import dataclass

import aiohttp
import numpy as np


@dataclass
class StreamRecord:
    sent_s: float
    chunk_times_s: list[float]
    output_token_count: int
    text: str = ""


async def stream_completion(session, body):
    record = StreamRecord(time.perf_counter(), [], 0)
    async with session.post("/v1/completions", json=body) as response:
        if response.status != 200:
            raise SystemExit(f"HTTP {response.status}: {await response.text()}")
        async for line in response.content:
            if not line.startswith(b"data:") or line[5:].strip() == b"[DONE]":
                continue
            chunk = json.loads(line[5:])
            if "error" in chunk:
                raise SystemExit(f"stream failed: {chunk['error']}")
            if chunk.get("choices"):
                record.chunk_times_s.append(time.perf_counter())
                record.text += chunk["choices"][0]["text"]
            if chunk.get("usage"):
                record.output_token_count = chunk["usage"]["completion_tokens"]
    if record.output_token_count != body["max_tokens"]:
        raise SystemExit(
            f"usage reports {record.output_token_count} tokens; expected {body['max_tokens']}"
        )
    return record


async def run_client(session, model_name, arguments, client_index):
    generator = random.Random(f"{arguments.seed}/{client_index}")
    records = []
    for _ in range(arguments.requests_per_stream):
        body = {
            "model": model_name,
            "prompt": generator.choices(range(300, 30000), k=arguments.prompt_tokens),
            "max_tokens": arguments.output_tokens,
            "temperature": arguments.temperature,
            "seed": generator.getrandbits(31),
            "ignore_eos": True,
            "stream": True,
            "stream_options": {"include_usage": True},
        }
        records.append(await stream_completion(session, body))
    return records


def summarize_records(records, arguments):
    start_s = min(record.sent_s for record in records)
    duration_s = max(record.chunk_times_s[-1] for record in records) - start_s
    first_token_delays_s = [record.chunk_times_s[0] - record.sent_s for record in records]
    gaps_s = np.concatenate([np.diff(record.chunk_times_s) for record in records])
    summary = {
        "request_count": len(records),
        "duration_s": duration_s,
        "output_tokens_per_s": len(records) * arguments.output_tokens / duration_s,
        "total_tokens_per_s": (
            len(records) * (arguments.prompt_tokens + arguments.output_tokens) / duration_s
        ),
        "first_token_median_s": np.median(first_token_delays_s),
        "first_token_max_s": max(first_token_delays_s),
    }
    if len(gaps_s):
        summary |= {"chunk_gap_median_s": np.median(gaps_s), "chunk_gap_max_s": gaps_s.max()}
    texts = json.dumps([record.text for record in records])
    summary = {key: round(value, 3) for key, value in summary.items()}
    return summary | {"text_digest": hashlib.sha256(texts.encode()).hexdigest()[:12]}


async def run_benchmark(arguments):
    async with aiohttp.ClientSession(
        arguments.url.rstrip("/").removesuffix("/v1"),
        connector=aiohttp.TCPConnector(limit=0),
        headers={"Authorization": f"Bearer {arguments.api_key}"} if arguments.api_key else {},
        timeout=aiohttp.ClientTimeout(sock_read=600),
    ) as session:
        async with session.get("/v1/models", raise_for_status=True) as response:
            model_name = (await response.json())["data"][0]["id"]
        results = await asyncio.gather(
            *(run_client(session, model_name, arguments, i) for i in range(arguments.streams))
        )
    return summarize_records([record for records in results for record in records], arguments)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url")
    parser.add_argument("--api-key", default=os.environ.get("OPENAI_API_KEY"))
    parser.add_argument("--streams", type=int, default=64)
    parser.add_argument("--requests-per-stream", type=int, default=1)
    parser.add_argument("--prompt-tokens", type=int, default=128)
    parser.add_argument("--output-tokens", type=int, default=64)
    parser.add_argument("--temperature", type=float, default=0.0)
    parser.add_argument("--seed", type=int, default=0, help="change it between runs on one server")
    print(json.dumps(asyncio.run(run_benchmark(parser.parse_args()))))


if __name__ == "__main__":
    main()
