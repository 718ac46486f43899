"""Lines that exceed the workers' present memory wait, and hold nothing that others need."""

import pytest

from layerpool.protocol.context_limits import ContextLimits
from tests.batches.client import check_answers, create_line, create_lines
from tests.gateway.fakes import wait_until
from tests.gateway.key_client import count_open_streams

LONG_PROMPT = "a" * 200
SHORTAGE, FULL_MEMORY = ContextLimits(100, 1000, True), ContextLimits(1000, 1000, True)


def is_waiting_after(answer_count):
    return lambda batch: (
        (batch.request_counts.completed, batch.wait_reason)
        == (
            answer_count,
            "workers",
        )
    )


@pytest.mark.parametrize("limits", [{}, {"max_concurrent_requests": 1}])
async def test_long_lines_wait_without_blocking_short_ones(user, gateway, limits):
    await user.key.set_limits(gateway, **limits)
    gateway.backend.context_limits = SHORTAGE
    lines = [create_line(i, prompt=LONG_PROMPT if i < 100 else "a") for i in range(110)]
    batch = await user.create_batch([*lines, create_line(110, prompt="a" * 1001)])
    await user.wait_for_batch(batch, is_waiting_after(10))
    assert len(gateway.backend.streams) == 10
    assert await user.key.read_usage(gateway) == (10, 10, 50)

    gateway.backend.context_limits = FULL_MEMORY
    batch, answers, errors = await user.read_results(batch)
    check_answers(answers, 5)
    assert (len(answers), len(gateway.backend.streams)) == (110, 110)
    assert errors["r110"]["response"]["body"]["error"]["code"] == "context_length_exceeded"
    await user.check_usage(batch)


@pytest.mark.parametrize("limits", [{"max_concurrent_requests": 1}, {"max_tokens_per_day": 1400}])
async def test_started_line_yields_its_slot_and_its_tokens(user, gateway, limits):
    await user.key.set_limits(gateway, **limits)
    backend = gateway.backend
    backend.token_limit = 3
    batch = await user.create_batch([create_line(0, prompt=LONG_PROMPT, max_tokens=1195)])
    await wait_until(lambda: backend.streams and len(backend.streams[0].token_ids) == 3)
    backend.context_limits = SHORTAGE
    backend.streams[0].fail("no memory", is_memory_shortage=True)
    backend.script, backend.token_limit = "abcd", 5
    assert len((await user.read_results(await user.create_batch(create_lines(3))))[1]) == 3
    await user.wait_for_batch(batch, is_waiting_after(0))
    assert (len(backend.streams), count_open_streams(gateway)) == (4, 0)

    backend.context_limits = FULL_MEMORY
    batch, answers, _ = await user.read_results(batch)
    assert (list(answers), backend.streams[-1].known_count) == (["r0"], 3)


async def test_cancellation_ends_the_lines_that_wait(user, gateway):
    gateway.backend.context_limits = SHORTAGE
    batch = await user.create_batch([create_line(0), create_line(1, prompt=LONG_PROMPT)])
    await user.wait_for_batch(batch, is_waiting_after(1))
    await user.sdk.batches.cancel(batch.id)
    batch, answers, errors = await user.read_results(batch)
    assert (list(answers), errors["r1"]["error"]["code"]) == (["r0"], "batch_cancelled")
    await user.check_usage(batch)
