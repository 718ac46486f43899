"""Runs batches through the openai package."""

import asyncio
import json

import openai

from tests.gateway.fakes import get_expected_text

ENDED_STATUSES = ("completed", "cancelled", "expired", "failed")


def create_line(index, url="/v1/completions", **fields):
    body = {"prompt": "abc", "seed": index, "max_tokens": 5} if url == "/v1/completions" else {}
    return {"custom_id": f"r{index}", "method": "POST", "url": url, "body": body | fields}


def create_lines(line_count, **fields):
    return [create_line(index, **fields) for index in range(line_count)]


def encode_lines(lines):
    return "".join(json.dumps(line, ensure_ascii=False) + "\n" for line in lines).encode()


def check_answers(answers, token_count, choice_count=1):
    for custom_id, result in answers.items():
        texts = [choice["text"] for choice in result["response"]["body"]["choices"]]
        seeds = range(int(custom_id[1:]), int(custom_id[1:]) + choice_count)
        assert texts == [get_expected_text(seed, token_count) for seed in seeds]


class BatchClient:
    def __init__(self, gateway, key):
        self.key = key
        self.secret = key.session.headers["Authorization"].removeprefix("Bearer ")
        self.sdk = openai.AsyncOpenAI(api_key=self.secret, max_retries=0)
        self.select_gateway(gateway)

    def select_gateway(self, gateway):
        self.gateway, self.sdk.base_url = gateway, f"{gateway.url}/v1"

    async def upload_file(self, data, **options):
        return await self.sdk.files.create(file=("in.jsonl", data), purpose="batch", **options)

    async def create_batch(self, lines, completion_window="24h", **options):
        file = await self.upload_file(encode_lines(lines))
        return await self.sdk.batches.create(
            input_file_id=file.id,
            endpoint=lines[0]["url"],
            completion_window=completion_window,
            **options,
        )

    async def wait_for_batch(self, batch, condition=lambda batch: batch.status in ENDED_STATUSES):
        async with asyncio.timeout(60):
            while not condition(batch := await self.sdk.batches.retrieve(batch.id)):
                await asyncio.sleep(0.02)
        return batch

    async def read_results(self, batch):
        """Return the ended batch, its answers and its errors. Each line must be in one of them."""
        batch, files = await self.wait_for_batch(batch), []
        for file_id in batch.output_file_id, batch.error_file_id:
            content = (await self.sdk.files.content(file_id)).content if file_id else b""
            files.append(list(map(json.loads, content.splitlines())))
        counts = batch.request_counts
        assert list(map(len, files)) == [counts.completed, counts.failed]
        assert len({x["custom_id"] for x in files[0] + files[1]}) == counts.total
        assert counts.completed + counts.failed == counts.total
        return batch, *({x["custom_id"]: x for x in results} for results in files)

    async def check_usage(self, batch):
        """The key is charged the batch's answers, and nothing else."""
        expected = batch.request_counts.completed, batch.usage.input_tokens
        assert await self.key.read_usage(self.gateway) == (*expected, batch.usage.output_tokens)
