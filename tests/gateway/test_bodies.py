"""The memory that request bodies take."""

import asyncio
import gc
import gzip
import io
import json
import tracemalloc

import pytest
from hypothesis import given
from hypothesis import strategies as st

from layerpool.gateway import bodies
from layerpool.gateway.bodies import MAX_BODY_BYTES, count_structures
from tests.gateway.events import read_json

TEXTS = st.text('[{:,"\\aé')
JSON_VALUES = st.recursive(
    st.integers() | TEXTS, lambda items: st.lists(items) | st.dictionaries(TEXTS, items)
)


def count_decoded_structures(value):
    if isinstance(value, dict):
        return 1 + len(value) + sum(map(count_decoded_structures, value.values()))
    return 1 + sum(map(count_decoded_structures, value)) if isinstance(value, list) else 0


def create_array_body(item, size_bytes=MAX_BODY_BYTES - 100):
    return b'{"prompt":[%b%b]}' % ((item + b",") * (size_bytes // (len(item) + 1)), item)


def post_body(session, gateway, body, **options):
    return session.post(f"{gateway.url}/v1/completions", data=io.BytesIO(body), **options)


@given(JSON_VALUES)
def test_count_structures(value):
    assert count_structures(json.dumps(value).encode()) == count_decoded_structures(value)


@pytest.mark.parametrize("item", [b"[]", b"{}", b'{"a":1,"b":1}', b"[[[[]]]]"])
async def test_too_many_structures_are_refused(gateway, session, item):
    body = await read_json(post_body(session, gateway, create_array_body(item)), 400)
    assert body["error"]["code"] == "request_too_large"


async def test_brackets_in_text_are_not_structures(gateway, session):
    body = json.dumps({"prompt": "a", "max_tokens": 1, "user": '[{\\"' * 500_000}).encode()
    assert (await read_json(post_body(session, gateway, body)))["usage"]["completion_tokens"] == 1


async def test_compressed_body_is_limited_by_its_decoded_size(gateway, session):
    body = gzip.compress(b" " * 10 * MAX_BODY_BYTES)
    response = post_body(session, gateway, body, headers={"Content-Encoding": "gzip"})
    assert (await read_json(response, 400))["error"]["code"] == "request_too_large"


async def test_refused_bodies_are_not_held_together(gateway, session, monkeypatch):
    size_bytes, request_count = 400_000, 30
    monkeypatch.setattr(bodies, "KEY_BUDGET_BYTES", 2 * size_bytes + 100)
    body = create_array_body(b"300", size_bytes)
    decoded_bytes = 9 * size_bytes
    gc.disable()
    tracemalloc.start()
    try:
        responses = [post_body(session, gateway, body) for _ in range(request_count)]
        await asyncio.gather(*(read_json(response, 400) for response in responses))
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
        gc.enable()
    assert peak_bytes < request_count * decoded_bytes / 2


async def test_stalled_uploads_delay_only_their_own_key(gateway, api_key, admin_session):
    head = (
        f"POST /v1/completions HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {api_key}\r\n"
        f"Content-Length: {MAX_BODY_BYTES}\r\n\r\n{{"
    )
    writers = [(await asyncio.open_connection("127.0.0.1", gateway.port))[1] for _ in range(20)]
    for writer in writers:
        writer.write(head.encode())
    body = json.dumps({"prompt": "a", "max_tokens": 1, "user": "a" * 3_000_000}).encode()
    async with asyncio.timeout(bodies.BODY_TIMEOUT_S / 2):
        for _ in range(2):
            response = await read_json(post_body(admin_session, gateway, body))
            assert response["usage"]["completion_tokens"] == 1
    for writer in writers:
        writer.close()
