"""Each request has one line in the log, with its timings and without its text."""

import json
import logging

import pytest

from layerpool.desktop.logs import (
    MAX_RECORDS_PER_WINDOW,
    JsonFormatter,
    RateLimitFilter,
    TextFormatter,
)
from layerpool.errors import PoolUnavailableError
from tests.gateway.events import read_json
from tests.gateway.fakes import wait_until
from tests.gateway.key_client import get_request_id, read_error_code


@pytest.fixture
def read_lines(caplog):
    caplog.set_level(logging.INFO)
    return lambda: [
        json.loads(JsonFormatter().format(record))
        for record in caplog.records
        if record.name == "layerpool.requests"
    ]


async def test_completed_request(gateway, create_client, read_lines, caplog):
    client = await create_client()
    gateway.backend.script, gateway.backend.cached_token_count = "private answer", 2
    answer = await read_json(client.post_completion(gateway, prompt="private", user="private"))
    [line] = read_lines()
    assert "private" not in json.dumps(line)
    assert (
        line.items()
        >= {
            "id": answer["id"],
            "outcome": "completed",
            "key_id": client.key_id,
            "key_name": "ana",
            "priority": "interactive",
            "pipeline": 7,
            "prompt_tokens": 7,
            "cached_tokens": 2,
            "generated_tokens": answer["usage"]["completion_tokens"],
        }.items()
    )
    assert 0 < line["first_token_s"] < line["duration_s"]
    assert 0 < line["mean_gap_s"] <= line["max_gap_s"] < line["duration_s"]
    [record] = [x for x in caplog.records if x.name == "layerpool.requests"]
    assert f'request id="{answer["id"]}" outcome="completed"' in TextFormatter().format(record)
    rate_limit = RateLimitFilter()
    assert all(rate_limit.filter(record) for _ in range(MAX_RECORDS_PER_WINDOW + 1))


async def test_closed_stream_and_its_resume_have_a_line_each(gateway, create_client, read_lines):
    client = await create_client()
    stream = await client.open_stream(gateway, 3, max_tokens=10)
    stream.close()
    await wait_until(read_lines)
    gateway.backend.token_limit = 10
    async with client.session.get(f"{gateway.url}/v1/streams/{get_request_id(stream)}") as resumed:
        await resumed.read()
    lines = [(x["outcome"], x.get("resumed_at_token"), x["generated_tokens"]) for x in read_lines()]
    assert lines == [("closed", None, 3), ("completed", 3, 7)]


async def test_failures_and_refusals_have_their_codes(gateway, create_client, read_lines):
    client = await create_client(max_concurrent_requests=1)
    await client.open_stream(gateway)
    limit_code = await read_error_code(client.post_completion(gateway))
    gateway.backend.failure = "a worker failed"
    await wait_until(lambda: len(read_lines()) == 2)
    await read_error_code(client.post_completion(gateway, private="private"), 400)
    gateway.backend.refusal = PoolUnavailableError("no worker")
    await read_error_code(client.post_completion(gateway), 503)
    lines = read_lines()
    assert [line.get("status") for line in lines] == [429, None, 400, 503]
    outcomes = [line["outcome"] for line in lines]
    assert [*outcomes[:2], outcomes[3]] == [limit_code, "generation_failed", "pool_unavailable"]
    assert "private" not in json.dumps(lines)


async def test_background_responses(gateway, create_client, read_lines):
    client = await create_client()
    await client.create_background_response(gateway, max_output_tokens=20)
    await wait_until(read_lines)
    gateway.backend.token_limit = 2
    path = await client.create_background_response(gateway)
    await wait_until(lambda: [len(x.token_ids) for x in gateway.backend.streams] == [20, 2])
    await read_json(client.session.post(f"{gateway.url}{path}/cancel"))
    await wait_until(lambda: len(read_lines()) == 2)
    lines = [(line["outcome"], line["generated_tokens"]) for line in read_lines()]
    assert lines == [("completed", 20), ("cancelled", 2)]
