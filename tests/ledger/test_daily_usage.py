"""The retention of the usage by day."""

import pytest

from layerpool.ledger.layout import get_daily_usage_prefix
from layerpool.ledger.reading import (
    RETAINED_DAY_COUNT,
    RETENTION_MARGIN_DAY_COUNT,
    list_expired_usage_keys,
)


async def store_days(store, day_indexes, key_count):
    """Return the store keys."""
    store_keys = []
    for day_index in day_indexes:
        names = [f"{get_daily_usage_prefix(day_index)}key-{index}" for index in range(key_count)]
        await store.commit(dict.fromkeys(names, b"{}"))
        store_keys += names
    return store_keys


async def test_only_old_days_expire(store):
    today_index = 20_001 + RETAINED_DAY_COUNT + RETENTION_MARGIN_DAY_COUNT
    await store.commit({"usage/key-0": b"{}"})
    expected = await store_days(store, [19_999, 20_000], 100)
    await store_days(store, [20_001], 100)
    await store_days(store, range(20_002, today_index + 1), 1)
    assert sorted(await list_expired_usage_keys(store, today_index)) == sorted(expected)


@pytest.mark.parametrize("jump_day_count", [30, 95, 365, 5000])
async def test_clock_jump_expires_no_usage(store, jump_day_count):
    today_index = 20_000 + jump_day_count
    await store_days(store, [*range(20_000 - RETAINED_DAY_COUNT + 1, 20_001), today_index], 1)
    assert await list_expired_usage_keys(store, today_index) == []
