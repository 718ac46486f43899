"""What Codex and LiteLLM need beyond the API."""

import re
import tomllib
from pathlib import Path

import pytest

from tests.gateway.litellm_process import LitellmError, call_litellm
from tests.gateway.test_answers import start_scripted  # noqa: F401

pytestmark = pytest.mark.multiprocess

API_PAGE_PATH = Path(__file__).parents[2] / "docs/api.md"


@pytest.fixture
async def gateway(start_scripted):  # noqa: F811
    return await start_scripted("b", "byte_level")


def test_documented_codex_settings_disable_the_tools_that_the_pool_refuses():
    [text] = re.findall(r"(?s)# ~/.codex/config.toml(.*?)```", API_PAGE_PATH.read_text())
    settings = tomllib.loads(text)
    assert (settings["web_search"], settings["features"]["view_image"]) == ("disabled", False)


async def test_litellm_recognizes_the_context_error(gateway, api_key):
    arguments = f"{gateway.url}/v1", api_key, "openai/fake", "completion", "synchronous"
    with pytest.raises(LitellmError, match="ContextWindowExceededError"):
        async with call_litellm(*arguments, messages=[{"role": "user", "content": "€" * 3000}]):
            pass
