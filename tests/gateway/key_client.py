"""The HTTP requests of one API key and of its administrator, for tests of limits and usage."""

import asyncio
import re

from layerpool.security.key_digests import get_key_id
from tests.gateway.events import read_event, read_json
from tests.gateway.fakes import wait_until

PROMPT_TOKEN_COUNT = 3
RESPONSE_PROMPT_TOKEN_COUNT = len("user: abc\n")
UNLIMITED_TOKEN_COUNT = 10**9


def get_request_id(response):
    return response.headers["X-Request-Id"]


def count_open_streams(*gateways):
    return sum(not stream.is_closed for x in gateways for stream in x.backend.streams)


def set_token_limit(token_count, *gateways):
    for gateway in gateways:
        gateway.backend.token_limit = token_count


async def read_error_code(pending_response, expected_status=429):
    return (await read_json(pending_response, expected_status))["error"]["code"]


async def read_deltas(stream, token_count):
    """Read the stream of a response up to the delta of token `token_count - 1`."""
    async with asyncio.timeout(30):
        while (await read_event(stream)).get("token_index") != token_count - 1:
            pass


async def wait_for_grant(gateway, stream):
    """With a daily limit, the first grant follows the status line."""
    request_id, streams = get_request_id(stream), gateway.backend.streams
    await wait_until(lambda: any(x.request.request_id == request_id for x in reversed(streams)))


async def wait_for_result(read_result, expected):
    for _ in range(300):
        if (actual := await read_result()) == expected:
            return
        await asyncio.sleep(0.05)
    assert actual == expected


async def sum_metric(session, urls, name):
    total = 0.0
    for url in urls:
        async with session.get(f"{url}/metrics") as response:
            values = re.findall(rf"^layerpool_{name}_total\S* (\S+)", await response.text(), re.M)
        total += sum(map(float, values))
    return total


class KeyClient:
    def __init__(self, secret, session, admin_session):
        self.key_id = get_key_id(secret)
        self.session = session
        self._admin_session = admin_session
        self._streams = []  # the garbage collector would close them

    def post_completion(self, gateway, **fields):
        body = {"prompt": "abc", "seed": 1, "max_tokens": 1000} | fields
        return self.session.post(f"{gateway.url}/v1/completions", json=body)

    def post_response(self, gateway, **fields):
        body = {"input": "abc", "seed": 1} | fields
        return self.session.post(f"{gateway.url}/v1/responses", json=body)

    async def create_background_response(self, gateway, **fields):
        """Return the response's path."""
        response = await read_json(self.post_response(gateway, background=True, **fields))
        return f"/v1/responses/{response['id']}"

    async def open_stream(self, gateway, token_count=0, **fields):
        """Return a completion's stream, which pauses after the `token_count` tokens read here."""
        gateway.backend.token_limit = token_count
        self._streams.append(stream := await self.post_completion(gateway, stream=True, **fields))
        assert stream.status == 200, await stream.text()
        await wait_for_grant(gateway, stream)
        for token_index in range(token_count):
            assert (await read_event(stream))["choices"][0]["token_index"] == token_index
        return stream

    async def close_stream(self, gateway, stream):
        """Return once `gateway` has noticed the closed connection."""
        stream.close()
        async with asyncio.timeout(15):
            while any(
                not x.is_closed and x.request.request_id.startswith(get_request_id(stream))
                for x in gateway.backend.streams
            ):
                await asyncio.sleep(0.005)

    async def create_closed_stream(self, gateway, token_count=0, **fields):
        stream = await self.open_stream(gateway, token_count, **fields)
        await self.close_stream(gateway, stream)
        return stream

    def resume_stream(self, gateway, stream, **query):
        return self.session.get(f"{gateway.url}/v1/streams/{get_request_id(stream)}", params=query)

    async def release_stream(self, gateway, stream):
        url = f"{gateway.url}/v1/streams/{get_request_id(stream)}/release"
        async with self.session.post(url) as response:
            assert response.status == 204

    async def use_free_tokens(self, gateway):
        """Return the total tokens of the longest answer that the daily limit allows."""
        token_limit, gateway.backend.token_limit = gateway.backend.token_limit, 10**9
        answer = await read_json(self.post_completion(gateway))
        gateway.backend.token_limit = token_limit
        return answer["usage"]["total_tokens"]

    async def set_limits(self, gateway, **limits):
        url = f"{gateway.url}/admin/keys/{self.key_id}"
        await read_json(self._admin_session.patch(url, json=limits))

    async def read_key(self, gateway):
        rows = (await read_json(self._admin_session.get(f"{gateway.url}/admin/keys")))["keys"]
        [row] = [row for row in rows if row["id"] == self.key_id]
        return row

    async def read_usage(self, gateway):
        """Return the key's total requests, prompt tokens and output tokens."""
        row = await self.read_key(gateway)
        return row["request_count"], row["prompt_token_count"], row["completion_token_count"]

    async def wait_for_usage(self, gateway, *expected):
        await wait_for_result(lambda: self.read_usage(gateway), expected)
