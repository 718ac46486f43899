"""The streams that LiteLLM parses itself: `hosted_vllm/` models, and responses."""

import asyncio
from importlib.metadata import version

import pytest

from layerpool.gateway.event_stream import KEEP_ALIVE_INTERVAL_S
from tests.gateway.fakes import get_expected_text, get_expected_token, wait_until
from tests.gateway.test_client_limits import open_stream  # noqa: F401
from tests.gateway.test_request_ends import litellm  # noqa: F401
from tests.gateway.test_third_party_clients import MESSAGES


async def test_hosted_vllm_gets_the_usage(litellm, gateway, api_key):  # noqa: F811
    gateway.backend.script = "a" * 39
    options = {"api_base": f"{gateway.url}/v1", "api_key": api_key, "max_tokens": 50}
    options |= {"stream": True, "stream_options": {"include_usage": True}}
    chunks = await asyncio.to_thread(
        lambda: list(litellm.completion("hosted_vllm/fake", MESSAGES, **options))
    )
    assert chunks[-1].usage.completion_tokens == 40


@pytest.mark.parametrize("is_failing", [False, True])
async def test_hosted_vllm_reads_past_the_first_finished_choice(
    gateway,
    open_stream,  # noqa: F811
    is_failing,
):
    gateway.backend.token_limit = 5
    stream = await open_stream("hosted_vllm", n=2)
    await wait_until(lambda: [len(item.token_ids) for item in gateway.backend.streams] == [5, 5])
    first, second = gateway.backend.streams
    texts = ["", ""]

    async def read_choices():
        async for chunk in stream:
            for choice in chunk.choices:
                texts[choice.index] += choice.delta.content or ""

    reader = asyncio.create_task(read_choices())
    for index in range(5, 500):
        first.append(get_expected_token(1, index))
    await asyncio.sleep(2 * KEEP_ALIVE_INTERVAL_S)
    if is_failing:
        second.fail("no memory")
        with pytest.raises(Exception, match="APIConnectionError"):
            await reader
    else:
        for index in range(5, 500):
            second.append(get_expected_token(2, index))
        await reader
        assert texts == [get_expected_text(seed, 500) for seed in (1, 2)]


@pytest.fixture(params=["aresponses", "acompletion"])
def read_response(request, litellm, gateway, api_key):  # noqa: F811
    """LiteLLM streams a response only if a router has registered its model, `openai/fake`."""
    options = {"api_base": f"{gateway.url}/v1", "api_key": api_key}
    models = {"plain": "openai/fake", "bridge": "openai/responses/fake"}
    router = litellm.Router(
        [{"model_name": k, "litellm_params": {"model": v, **options}} for k, v in models.items()],
        num_retries=0,
    )

    async def read_deltas(deltas):
        if request.param == "aresponses":
            stream = await router.aresponses(
                model="plain", input="a", stream=True, max_output_tokens=50
            )
            async for event in stream:
                deltas += getattr(event, "delta", "")
        else:
            stream = await router.acompletion("bridge", MESSAGES, stream=True, max_tokens=50)
            async for chunk in stream:
                deltas += chunk.choices[0].delta.content or ""

    return read_deltas


async def test_litellm_reads_a_whole_response(gateway, read_response):
    deltas = []
    await read_response(deltas)
    seed = gateway.backend.streams[0].request.sampling.seed
    assert "".join(deltas) == get_expected_text(seed, 50)


@pytest.mark.parametrize("fault", ["stop", "error"])
async def test_litellm_raises_an_error_for_a_cut_response(gateway, read_response, fault):
    gateway.backend.token_limit = 5
    deltas = []
    reader = asyncio.create_task(read_response(deltas))
    await wait_until(lambda: len(deltas) == 5)
    if fault == "error":
        gateway.backend.streams[0].fail("no memory")
    else:
        await gateway.stop()
    await asyncio.wait([reader], timeout=10)
    assert reader.exception() is not None


@pytest.mark.parametrize("is_large", [False, True])
async def test_litellm_raises_an_error_for_a_cut_inside_a_large_event(
    request,
    litellm,  # noqa: F811
    gateway,
    api_key,
    is_large,
):
    """Both opening events repeat the `metadata`, so the first 16 KiB end inside the second."""
    if is_large and version("litellm") == "1.83.0":  # 1.116 reports every cut
        request.applymarker(pytest.mark.xfail(strict=True, raises=pytest.fail.Exception))
    options = {"model": "openai/fake", "api_base": f"{gateway.url}/v1", "api_key": api_key}
    router = litellm.Router([{"model_name": "fake", "litellm_params": options}], num_retries=0)
    gateway.backend.token_limit = 0
    metadata = {str(index): "é" * 350 for index in range(16 if is_large else 1)}
    stream = await router.aresponses(model="fake", input="a", stream=True, metadata=metadata)
    await asyncio.sleep(0.5)
    await anext(stream)
    await gateway.stop()
    await asyncio.sleep(0.1)
    with pytest.raises(Exception, match=r"surrogates|payload"):
        _ = [event async for event in stream]
