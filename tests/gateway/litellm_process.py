"""Runs `litellm_client.py`. LiteLLM requires `tokenizers<1`, so the tests cannot import it."""

import asyncio
import atexit
import contextlib
import functools
import json
import subprocess
from pathlib import Path

import pytest

PYTHON_PATH = Path(__file__).parents[2] / ".tools/litellm/bin/python"
TRANSPORTS = ["synchronous", "aiohttp", "httpx"]
REPLY_TIMEOUT_S = 60


class LitellmError(Exception):
    """LiteLLM has raised an exception. The message starts with its qualified name."""


@functools.cache
def start_litellm_process():
    """Return the port of the one process that the tests of a pytest worker share."""
    if not PYTHON_PATH.exists():
        pytest.skip("LiteLLM is not installed; `make test TEST_EXTRAS=test,clients` installs it")
    command = [PYTHON_PATH, "-I", Path(__file__).with_name("litellm_client.py")]
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    atexit.register(process.communicate)
    return int(process.stdout.readline())


class LitellmCall:
    def __init__(self, reader, writer):
        self._reader, self._writer = reader, writer

    async def send_message(self, message):
        self._writer.write(json.dumps(message).encode() + b"\n")
        async with asyncio.timeout(REPLY_TIMEOUT_S):
            reply = json.loads(await self._reader.readline())
        if "error" in reply:
            raise LitellmError(reply["error"])
        return reply["result"]

    async def read_chunks(self, chunk_count=None):
        """Return `chunk_count` chunks of the stream, or by default all that remain."""
        return await self.send_message(chunk_count)


@contextlib.asynccontextmanager
async def call_litellm(
    url, api_key, model, function_name, transport, uses_router=False, **arguments
):
    """Call `litellm.function_name`, or its asynchronous variant, and yield the `LitellmCall`."""
    port = await asyncio.to_thread(start_litellm_process)
    reader, writer = await asyncio.open_connection("127.0.0.1", port, limit=2**24)
    with contextlib.closing(writer):
        call = LitellmCall(reader, writer)
        await call.send_message(
            {
                "function_name": function_name,
                "transport": transport,
                "model": model,
                "connection": {"api_base": url, "api_key": api_key, "max_retries": 0},
                "uses_router": uses_router,
                "arguments": arguments,
            }
        )
        yield call
