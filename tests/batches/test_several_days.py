"""Batches that need several days of their key's daily limit."""

from tests.batches.client import create_line, create_lines
from tests.batches.test_batches import run_days
from tests.gateway.fakes import get_expected_text, wait_until

DAILY_TOKEN_COUNT = 100


async def test_cancelled_line_that_spans_two_days_is_not_charged(create_user, gateway):
    user = await create_user(gateway, max_tokens_per_day=DAILY_TOKEN_COUNT)
    gateway.backend.token_limit, gateway.backend.tokens_per_step = 1000, 10
    batch = await user.create_batch(create_lines(1, max_tokens=1000))
    accounts = gateway.ledger_host.service.ledger.accounts

    def is_day_used_up():
        is_current = accounts.day_index == gateway.backend.get_day_index()
        return is_current and accounts.count_used_tokens(user.key.key_id) == DAILY_TOKEN_COUNT

    await wait_until(is_day_used_up)
    gateway.backend.day_offset += 1
    await wait_until(is_day_used_up)
    await user.sdk.batches.cancel(batch.id)
    batch, answers, _ = await user.read_results(batch)
    assert not answers
    assert await user.key.read_usage(gateway) == (0, 0, 0)


async def test_waiting_line_does_not_starve_the_line_that_has_the_slot(create_user, gateway):
    """Each line has 400 tokens, so any order needs at most two days."""
    user = await create_user(gateway, max_tokens_per_day=1000, max_concurrent_requests=1)
    backend = gateway.backend
    backend.script, backend.token_limit, backend.tokens_per_step = get_expected_text(1, 400), 0, 50
    lines = [create_line(0, max_tokens=None), create_line(1, max_tokens=900)]
    batch = await user.create_batch(lines)
    account = gateway.ledger_host.service.ledger.accounts.by_key[user.key.key_id]
    await wait_until(lambda: account.waiting)
    backend.token_limit = 1000
    assert len(await run_days(user, batch, 1000)) <= 2
