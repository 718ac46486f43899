"""The link scheduler on a clock that the tests advance."""

import asyncio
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
            is_granted = await scheduler.wait_for_grant(priority, CHUNK_BYTES)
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


async def is_granted_at_once(scheduler, priority, is_adaptive=True):
    task = asyncio.create_task(scheduler.wait_for_grant(priority, CHUNK_BYTES, is_adaptive))
    await asyncio.sleep(0)
    return not task.cancel() and task.result()


async def test_only_the_first_adaptive_copy_for_a_holding_exceeds_its_share(clock):
    scheduler = LinkScheduler()
    scheduler.bytes_per_s = LINK_BYTES_PER_S
    first, second = Priority(TrafficClass.REPAIR, 0), Priority(TrafficClass.REPAIR, 1)
    for _ in range(100):
        assert await is_granted_at_once(scheduler, first)
    assert not await is_granted_at_once(scheduler, first, is_adaptive=False)
    assert not await is_granted_at_once(scheduler, second)
    assert not await is_granted_at_once(scheduler, Priority(TrafficClass.PREFETCH))
    assert await is_granted_at_once(scheduler, Priority(TrafficClass.URGENT, 2))
    assert not await is_granted_at_once(scheduler, first)
    clock.now_s += 1
    for _ in range(100):
        assert await is_granted_at_once(scheduler, second)


async def test_a_delay_stops_the_first_copy_and_never_a_tail(clock):
    scheduler, urgent = LinkScheduler(), Priority(TrafficClass.URGENT)
    scheduler.delay_copies(0.2)
    assert not await is_granted_at_once(scheduler, urgent)
    assert await is_granted_at_once(scheduler, Priority(TrafficClass.TAIL))
    clock.now_s += 0.2
    assert await is_granted_at_once(scheduler, urgent)


def test_the_minimum_rate_of_a_copy_is_a_share_of_what_the_pipeline_leaves(clock):
    scheduler = LinkScheduler()
    scheduler.bytes_per_s = LINK_BYTES_PER_S
    for _ in range(1000):
        clock.now_s += 0.01
        scheduler.record_bytes(TrafficClass.ACTIVATIONS, 200_000)
        scheduler.record_bytes(TrafficClass.LIVE, 300_000)
        scheduler.record_bytes(TrafficClass.URGENT, 400_000)
    assert scheduler.min_copy_bytes_per_s == pytest.approx(link.MIN_COPY_SHARE * 50e6, rel=0.03)
