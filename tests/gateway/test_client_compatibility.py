"""Requests that clients send by default, or that change nothing."""

import pytest

from tests.gateway.litellm_process import LitellmError, call_litellm
from tests.gateway.test_answers import start_scripted  # noqa: F401
from tests.known_issues import expect_failure, parametrize_trigger

pytestmark = pytest.mark.multiprocess


@pytest.fixture
async def gateway(start_scripted):  # noqa: F811
    return await start_scripted("b", "byte_level")


@expect_failure("LiteLLM matches phrases that the message lacks")
async def test_litellm_recognizes_the_context_error(gateway, api_key):
    arguments = f"{gateway.url}/v1", api_key, "openai/fake", "completion", "synchronous"
    with pytest.raises(LitellmError, match="the context holds") as error:
        async with call_litellm(*arguments, messages=[{"role": "user", "content": "€" * 3000}]):
            pass
    assert "ContextWindowExceededError" in str(error.value)


@parametrize_trigger("fields", {}, {"return_token_strs": False}, "the parameter is unknown")
async def test_tokenize_accepts_a_parameter_that_changes_nothing(gateway, session, fields):
    async with session.post(f"{gateway.url}/tokenize", json={"prompt": "a"} | fields) as response:
        assert response.status == 200


@parametrize_trigger("character_count", 10, 3000, "only /detokenize is limited to the context")
async def test_detokenize_accepts_the_output_of_tokenize(gateway, session, character_count):
    body = {"prompt": "€" * character_count}
    async with session.post(
        f"{gateway.url}/tokenize", json=body, raise_for_status=True
    ) as response:
        body = {"tokens": (await response.json())["tokens"]}
    async with session.post(f"{gateway.url}/detokenize", json=body) as response:
        assert response.status == 200
