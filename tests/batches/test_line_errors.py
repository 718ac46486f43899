"""An error of one line fails that line, and its batch still ends."""

import asyncio
import json

import openai
import pytest

from layerpool.gateway.batches import results
from layerpool.gateway.batches.layout import get_part_key
from layerpool.gateway.lazy_json import LazyArray
from tests.batches.client import check_answers, create_line, create_lines, encode_lines
from tests.gateway.fakes import wait_until
from tests.gateway.key_client import count_open_streams


async def create_batch(user, file):
    return await user.sdk.batches.create(
        input_file_id=file.id, endpoint=file.endpoint, completion_window="24h"
    )


async def test_each_accepted_nesting_depth_gets_a_result(user):
    """The recursion limit applies to the upload, the input's reader, and the echoed `tools`."""

    def encode_line(depth):
        tools = [{"type": "function", "name": "f", "example": "NESTED"}]
        body = {"input": "a", "max_output_tokens": 2, "tools": tools, "tool_choice": "none"}
        line = encode_lines([create_line(depth, "/v1/responses", **body)])
        return line.replace(b'"NESTED"', b"[" * depth + b"]" * depth)

    accepted_depth, refused_depth = 20, 100_000
    while refused_depth - accepted_depth > 1:
        try:
            await user.upload_file(encode_line(depth := (accepted_depth + refused_depth) // 2))
            accepted_depth = depth
        except openai.BadRequestError:
            refused_depth = depth
    depths = [1, *range(accepted_depth - 40, accepted_depth + 1), 2]
    file = await user.upload_file(b"".join(map(encode_line, depths)))
    batch = await user.wait_for_batch(await create_batch(user, file))
    contents = [
        (await user.sdk.files.content(file_id)).text
        for file_id in filter(None, (batch.output_file_id, batch.error_file_id))
    ]
    assert batch.status == "completed"
    assert all("".join(contents).count(f'"custom_id":"r{depth}"') == 1 for depth in depths)
    assert '"r1"' in contents[0] and '"r2"' in contents[0]


async def test_quoted_line_above_the_size_limit_gets_a_result(user):
    """It is below the limit without its quotes, and the upload sees it in fewer pieces."""
    lines = [create_line(0), create_line(1, prompt='"a" ' * (2**22 // 8 + 10_000)), create_line(2)]
    texts = encode_lines(lines).replace(b'"', b'""').splitlines()
    file = await user.upload_file(b"".join(b'"%b"\n' % text for text in texts))
    _, answers, errors = await user.read_results(await create_batch(user, file))
    assert (sorted(answers), list(errors)) == (["r0", "r2"], ["r1"])


@pytest.mark.parametrize("written_count", [None, 0, 200_000])
async def test_exception_in_a_result_fails_only_its_line(user, monkeypatch, written_count):
    """The exception precedes the encoding, or follows `written_count` array items."""
    collect_completion = results.collect_completion

    async def generate_items():
        yield list(range(written_count + 1))
        raise ZeroDivisionError

    async def collect_or_fail(choices):
        body = await collect_completion(choices)
        if body["seed"] == 2 and written_count is None:
            raise ZeroDivisionError
        return body | {"items": LazyArray(generate_items())} if body["seed"] == 2 else body

    monkeypatch.setattr(results, "collect_completion", collect_or_fail)
    batch, answers, errors = await user.read_results(await user.create_batch(create_lines(5)))
    assert (len(answers), errors["r2"]["response"]["status_code"]) == (4, 500)
    check_answers(answers, 5)
    await user.check_usage(batch)


@pytest.mark.parametrize("is_cancelled", [False, True])
async def test_batch_with_a_damaged_input_ends(user, gateway, store, is_cancelled):
    gateway.backend.token_limit = 0
    file = await user.upload_file(encode_lines(create_lines(10, user="x" * 10_000)))
    await store.commit({get_part_key(file.id, 1): b"damaged"})
    batch = await create_batch(user, file)
    await wait_until(lambda: count_open_streams(gateway) == 6)
    if is_cancelled:
        await user.sdk.batches.cancel(batch.id)
    else:
        gateway.backend.token_limit = 5
    batch = await user.wait_for_batch(batch)
    assert batch.request_counts.failed == (10 if is_cancelled else 4)
    content = (await user.sdk.files.content(batch.error_file_id)).content
    damaged = [result for result in map(json.loads, content.splitlines()) if not result["line"]]
    assert [result["custom_id"] for result in damaged] == [""] * 4


async def test_ending_batches_take_turns(user, gateway, monkeypatch):
    gateway.backend.token_limit, loop = 0, asyncio.get_running_loop()
    file = await user.upload_file(encode_lines(create_lines(200)))
    batches = [await create_batch(user, file) for _ in range(8)]
    add_error, pending_ids, batch_counts = results.ResultWriter.add_error, set(), []

    async def record_error(writer, *arguments):
        """Count the batches that write in one iteration of the event loop."""
        pending_ids.add(writer.batch.batch_id)
        batch_counts.append(len(pending_ids))
        loop.call_soon(pending_ids.clear)
        await add_error(writer, *arguments)

    monkeypatch.setattr(results.ResultWriter, "add_error", record_error)
    await asyncio.gather(*(user.sdk.batches.cancel(batch.id) for batch in batches))
    for batch in batches:
        assert (await user.wait_for_batch(batch)).status == "cancelled"
    assert max(batch_counts) == 1


async def test_parameter_beside_the_body_is_refused(user):
    with pytest.raises(openai.BadRequestError, match=r"line 2: .*`max_tokens`.* belong in body"):
        await user.upload_file(encode_lines([create_line(0), create_line(1) | {"max_tokens": 1}]))
