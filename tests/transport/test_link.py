"""The link scheduler on a clock that the tests advance."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest

from layerpool.protocol.messages import TrafficClass
from layerpool.transport import link
from layerpool.transport.link import LinkScheduler, Priority

LINK_BYTES_PER_S = 100e6
CHUNK_BYTES = 400_000
STEP_S = 0.001


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now_s=0.0)
    monkeypatch.setattr(link, "get_time_s", lambda: clock.now_s)
    return clock


async def measure_rates(clock, priorities, activation_bytes_per_s, is_cpu_limited=False):
    """Return the rate of each sender, which always has a chunk to send, over two seconds."""
    scheduler, sent_bytes = LinkScheduler(lambda: is_cpu_limited), dict.fromkeys(priorities, 0)
    scheduler.bytes_per_s = LINK_BYTES_PER_S

    async def send_chunks(priority):
        while True:
            async with scheduler.reserve_chunk(priority, CHUNK_BYTES) as is_granted:
                sent_bytes[priority] += CHUNK_BYTES * is_granted

    tasks = [asyncio.create_task(send_chunks(priority)) for priority in priorities]
    for _ in range(round(2 / STEP_S)):
        clock.now_s += STEP_S
        scheduler.record_bytes(TrafficClass.ACTIVATIONS, int(activation_bytes_per_s * STEP_S))
        scheduler._grant_chunks()
        for _ in range(3):
            await asyncio.sleep(0)
    for task in tasks:
        task.cancel()
    return [size_bytes / 2 for size_bytes in sent_bytes.values()]


@pytest.mark.parametrize("traffic_class", link.RATE_SHARES)
async def test_a_class_gets_its_share_of_what_activations_leave(clock, traffic_class):
    (rate,) = await measure_rates(clock, [Priority(traffic_class)], 40e6)
    assert rate == pytest.approx(link.RATE_SHARES[traffic_class] * 60e6, rel=0.03)


@pytest.mark.parametrize(
    ("first", "second"),
    [
        (Priority(TrafficClass.URGENT, 5), Priority(TrafficClass.REPAIR, 0)),
        (Priority(TrafficClass.REPAIR, 5), Priority(TrafficClass.PREFETCH, 0)),
        (Priority(TrafficClass.URGENT, 0), Priority(TrafficClass.URGENT, 1)),
    ],
)
async def test_a_copy_waits_for_one_of_higher_priority(clock, first, second):
    second_rate, first_rate = await measure_rates(clock, [second, first], 0)
    expected_rate = link.RATE_SHARES[first.traffic_class] * LINK_BYTES_PER_S
    assert first_rate == pytest.approx(expected_rate, rel=0.03)
    assert second_rate <= CHUNK_BYTES


async def test_a_throttled_node_that_computes_limits_copies_and_not_live_replication(clock):
    priorities = [Priority(TrafficClass.URGENT), Priority(TrafficClass.LIVE)]
    rates = [await measure_rates(clock, [p], 0, is_cpu_limited=True) for p in priorities]
    assert rates == [
        [pytest.approx(link.CPU_LIMITED_COPY_BYTES_PER_S, rel=0.03)],
        [pytest.approx(0.9 * LINK_BYTES_PER_S, rel=0.03)],
    ]


async def test_a_full_window_delays_copies_until_its_chunks_are_overdue_and_never_a_tail(clock):
    scheduler, urgent = LinkScheduler(), Priority(TrafficClass.URGENT)
    async with contextlib.AsyncExitStack() as stack:

        def reserve_chunk(priority):
            return stack.enter_async_context(scheduler.reserve_chunk(priority, CHUNK_BYTES))

        for _ in range(link.WINDOW_CHUNK_COUNT):
            assert await reserve_chunk(urgent)
        waiting = asyncio.ensure_future(reserve_chunk(urgent))
        assert await reserve_chunk(Priority(TrafficClass.TAIL))
        await asyncio.sleep(0.01)
        assert not waiting.done()
        clock.now_s += link.OVERDUE_CHUNK_S
        assert await waiting


def test_only_recent_recipients_of_urgent_chunks_divide_the_window(clock):
    source = link.Link()
    assert [source.count_recipients(name, TrafficClass.URGENT) for name in "aab"] == [1, 1, 2]
    assert source.count_recipients("c", TrafficClass.REPAIR) == 1
    clock.now_s += link.OVERDUE_CHUNK_S
    assert source.count_recipients("a", TrafficClass.URGENT) == 1


def test_only_a_throttled_source_or_a_stopped_pipeline_lengthens_chunks():
    recipient, urgent = link.Link(), TrafficClass.URGENT
    recipient.set_conditions(1e7)
    short_bytes = recipient.get_chunk_bytes(urgent, is_source_throttled=False)
    recipient.set_conditions(1e7, is_throttled=True)
    assert recipient.get_chunk_bytes(urgent, is_source_throttled=False) == short_bytes
    assert recipient.get_chunk_bytes(urgent, is_source_throttled=True) == 300_000
    recipient.set_conditions(1e7, is_stopped=True)
    assert recipient.get_chunk_bytes(urgent, is_source_throttled=False) == 300_000


async def test_chunks_of_a_throttled_source_leave_the_window_to_others(clock):
    scheduler, urgent = LinkScheduler(), Priority(TrafficClass.URGENT)
    async with contextlib.AsyncExitStack() as stack, asyncio.timeout(20):
        for uses_window in [False] * 3 + [True] * link.WINDOW_CHUNK_COUNT:
            reservation = scheduler.reserve_chunk(urgent, CHUNK_BYTES, uses_window)
            assert await stack.enter_async_context(reservation)


@pytest.mark.parametrize(
    ("is_full", "overdue_count", "is_grant_expected"),
    [(False, 4, True), (True, 3, True), (True, 4, False)],
)
async def test_copies_wait_for_an_overdue_window_only_on_a_full_link(
    clock, is_full, overdue_count, is_grant_expected
):
    scheduler, priority = LinkScheduler(is_full=lambda: is_full), Priority(TrafficClass.URGENT)
    scheduler.record_bytes(TrafficClass.ACTIVATIONS, 1)

    async def request_chunk():
        async with scheduler.reserve_chunk(priority, CHUNK_BYTES) as is_granted:
            return is_granted

    async with contextlib.AsyncExitStack() as stack:
        for _ in range(overdue_count):
            await stack.enter_async_context(scheduler.reserve_chunk(priority, CHUNK_BYTES))
        clock.now_s += link.OVERDUE_CHUNK_S
        task = asyncio.create_task(request_chunk())
        await asyncio.sleep(0)
        clock.now_s += 2 * link.GRANT_TIMEOUT_S
        assert await task == is_grant_expected
    assert await request_chunk()
