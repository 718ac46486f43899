"""The gateway and its clients on a pool of real processes."""

import asyncio
import json
import subprocess
import sys

import openai
import pytest

from layerpool.client import AsyncClient
from layerpool.models.reference import generate_reference

TOKEN_COUNT = 300
REQUEST = {"prompt": "Hello", "seed": 3, "temperature": 1.0, "max_tokens": TOKEN_COUNT}
EXTENSIONS = {"ignore_eos": True, "return_token_ids": True}


@pytest.fixture
def expected_token_ids(tiny_model_path):
    return generate_reference(tiny_model_path, [REQUEST | {"ignore_eos": True}])[0]


def run_command(pool, *arguments):
    command = [sys.executable, "-m", "layerpool", *arguments, "--cluster", pool.cluster_path]
    return subprocess.run(command, check=True, capture_output=True, encoding="utf-8").stdout


def test_openai_client_and_commands(local_pool, expected_token_ids):
    pool = local_pool
    with openai.OpenAI(base_url=f"{pool.urls[0]}/v1", api_key=pool.api_key) as client:
        model = client.models.list().data[0].id
        options = REQUEST | {"model": model, "extra_body": EXTENSIONS}
        choices = [chunk.choices[0] for chunk in client.completions.create(stream=True, **options)]
        assert [choice.token_ids[0] for choice in choices] == expected_token_ids
        text = client.completions.create(**options).choices[0].text
        assert text == "".join(choice.text for choice in choices)
        stop = text[40:46]
        stopped = client.completions.create(stop=stop, **options).choices[0]
        assert (stopped.text, stopped.finish_reason) == (text[: text.index(stop)], "stop")

        messages = [{"role": "user", "content": "Hello"}]
        chat = client.chat.completions.create(
            model=model, messages=messages, max_tokens=20, temperature=0
        )
        response = client.responses.create(
            model=model, input="Hello", max_output_tokens=20, temperature=0
        )
    assert response.output_text == chat.choices[0].message.content
    answer = run_command(pool, "chat", "Hello", "--max-tokens", "20", "--temperature", "0")
    assert answer.split() == response.output_text.split()
    assert "desk-2" in run_command(pool, "status")
    status = json.loads(run_command(pool, "status", "--json"))
    assert status["pipelines"][0]["stages"][-1]["end_layer"] == 8


async def test_client_resumes_after_a_coordinator_restart(local_pool, expected_token_ids):
    pool = local_pool
    async with AsyncClient(pool.urls, pool.api_key) as client:
        stream = client.stream_completion(REQUEST | EXTENSIONS)
        chunks = [await anext(stream)]
        pool.kill_host("coordinator-0")
        await asyncio.to_thread(pool.start_host, "coordinator-0")
        async with asyncio.timeout(60):
            chunks += [chunk async for chunk in stream]
    assert [chunk["choices"][0]["token_ids"][0] for chunk in chunks] == expected_token_ids
    assert stream.resume_count == 1
