"""Unmodified clients. `make test TEST_EXTRAS=test,clients` installs them."""

import asyncio
import contextlib
import json
import shutil
import subprocess
from pathlib import Path

import openai
import pytest

from tests.gateway.fakes import wait_until
from tests.gateway.litellm_process import call_litellm

pytestmark = pytest.mark.multiprocess

ANSWER = "né 日本 🙂"
MESSAGES = [{"role": "user", "content": "hi"}]


class CommandError(Exception):
    pass


def run_program(*arguments):
    result = subprocess.run(arguments, capture_output=True, encoding="utf-8", timeout=60)
    if result.returncode:
        raise CommandError(result.stderr + result.stdout)
    return result.stdout


def stream_with_openai(url, key, model_name, max_tokens):
    with openai.OpenAI(base_url=url, api_key=key, max_retries=0) as client:
        stream = client.chat.completions.create(
            model=model_name, messages=MESSAGES, max_completion_tokens=max_tokens, stream=True
        )
        return "".join(chunk.choices[0].delta.content for chunk in stream)


def stream_with_openai_helper(url, key, model_name, max_tokens):
    with (
        openai.OpenAI(base_url=url, api_key=key, max_retries=0) as client,
        client.chat.completions.stream(
            model=model_name, messages=MESSAGES, max_tokens=max_tokens
        ) as stream,
    ):
        return "".join(event.delta for event in stream if event.type == "content.delta")


def create_langchain_model(url, key, model_name, max_tokens, **options):
    return pytest.importorskip("langchain_openai").ChatOpenAI(
        base_url=url, api_key=key, model=model_name, max_tokens=max_tokens, max_retries=0, **options
    )


def stream_with_langchain(url, key, model_name, max_tokens):
    model = create_langchain_model(url, key, model_name, max_tokens, stream_usage=True)
    return "".join(chunk.content for chunk in model.stream("hi"))


def invoke_with_langchain(url, key, model_name, max_tokens):
    return create_langchain_model(url, key, model_name, max_tokens).invoke("hi").content


def stream_with_langchain_responses(url, key, model_name, max_tokens):
    model = create_langchain_model(url, key, model_name, max_tokens, use_responses_api=True)
    return "".join(chunk.text for chunk in model.stream("hi"))


def stream_with_litellm(url, key, model_name, max_tokens):
    async def read_chunks():
        arguments = {"messages": MESSAGES, "max_tokens": max_tokens, "stream": True}
        model = f"openai/{model_name}"
        async with call_litellm(url, key, model, "completion", "synchronous", **arguments) as call:
            return await call.read_chunks()

    return "".join(x["choices"][0]["delta"]["content"] or "" for x in asyncio.run(read_chunks()))


def run_node_script(file_name, *arguments):
    try:
        run_program("node", "--eval", "require.resolve('openai')")
    except (FileNotFoundError, CommandError):
        pytest.skip("node or its openai package is not installed")
    return run_program("node", Path(__file__).parent / file_name, *arguments)


def stream_with_node(url, key, model_name, max_tokens):
    return run_node_script("openai_client.cjs", url, key, model_name, str(max_tokens))


def post_with_curl(url, key, model_name, max_tokens):
    if not shutil.which("curl"):
        pytest.skip("curl is not installed")
    body = json.dumps({"model": model_name, "messages": MESSAGES, "max_tokens": max_tokens})
    options = ["-sS", "--fail-with-body", "--noproxy", "*", "-H", f"Authorization: Bearer {key}"]
    output = run_program("curl", *options, "-d", body, f"{url}/chat/completions")
    return json.loads(output)["choices"][0]["message"]["content"]


CLIENTS = [
    stream_with_openai,
    stream_with_openai_helper,
    stream_with_langchain,
    invoke_with_langchain,
    stream_with_langchain_responses,
    stream_with_litellm,
    stream_with_node,
    post_with_curl,
]


@pytest.mark.parametrize("get_answer", CLIENTS)
async def test_answers_and_errors_reach_the_caller(gateway, api_key, get_answer):
    backend = gateway.backend

    def call(max_tokens):
        return asyncio.to_thread(get_answer, f"{gateway.url}/v1", api_key, "fake", max_tokens)

    backend.script = ANSWER
    assert await call(3) == "né"
    with pytest.raises(Exception, match="the context holds 2000 tokens"):
        await call(5000)

    backend.token_limit = 1
    answer = asyncio.create_task(call(100))
    await wait_until(lambda: len(backend.streams) == 2)
    await asyncio.sleep(1.4)  # until a keep-alive comment is in the stream
    backend.token_limit = 100
    assert await answer == ANSWER

    backend.token_limit, backend.failure = 3, "the pool lost its memory"
    with pytest.raises(Exception, match="the pool lost its memory"):
        await call(100)


def test_installed_clients_on_a_real_pool(local_pool):
    arguments = (f"{local_pool.urls[0]}/v1", local_pool.api_key, local_pool.model.manifest.name)
    for get_answer in CLIENTS:
        with contextlib.suppress(pytest.skip.Exception):
            assert get_answer(*arguments, 20)
            with pytest.raises(Exception, match="the context holds 4096 tokens"):
                get_answer(*arguments, 5000)
