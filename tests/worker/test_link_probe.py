import asyncio
import contextlib
from unittest import mock

import pytest

from layerpool.settings import Address
from layerpool.transport.link import Link
from layerpool.worker.probes import link as link_probe
from layerpool.worker.probes import link_monitor


class FakeLink:
    """An endpoint and its connection, on a virtual clock. Every second response has jitter."""

    def __init__(self, bytes_per_s, round_trip_s, jitter_s=0.0, burst_s=0.0):
        self.link = Link()
        self.time_s = 0.0
        self.transfer_durations_s = []
        self._bytes_per_s = bytes_per_s
        self._round_trip_s = round_trip_s
        self._jitter_s = jitter_s
        self._burst_s = burst_s

    @contextlib.asynccontextmanager
    async def connect(self, address, channel):
        yield self

    def count_delivered_bytes(self):
        return self.link.sent_bytes

    def send(self, request):
        self.transfer_durations_s.append(
            max(request.size_bytes / self._bytes_per_s - self._burst_s, 0)
        )

    async def receive_expected(self, message_type):
        jitter_s = 0.0 if len(self.transfer_durations_s) % 2 else self._jitter_s
        self.time_s += self._round_trip_s + self.transfer_durations_s[-1] + jitter_s


@pytest.fixture
def measure_link(monkeypatch):
    def run_probe(link):
        monkeypatch.setattr(link_probe, "get_time_s", lambda: link.time_s)
        return asyncio.run(link_probe.measure_link(link, Address("peer", 1)))[:2]

    return run_probe


async def test_one_download_confirms_a_link_and_one_round_detects_its_slowdown(monkeypatch):
    link, peers = FakeLink(125e6, 0.001), [Address("peer", port) for port in range(5)]
    monkeypatch.setattr(link_probe, "get_time_s", lambda: link.time_s)
    monkeypatch.setattr(link_monitor, "get_time_s", lambda: link.time_s)
    monitor = link_monitor.LinkMonitor(link)
    monkeypatch.setattr(link_monitor, "_is_loop_stalling", mock.AsyncMock(return_value=False))
    for _ in range(link_monitor.SAMPLE_COUNT + 1):
        link.transfer_durations_s.clear()
        await monitor.probe_peers(peers)
    assert monitor.bytes_per_s == pytest.approx(125e6)
    assert sum(map(bool, link.transfer_durations_s)) == 1
    link._bytes_per_s = 37.5e6
    await monitor.probe_peers(peers)
    assert monitor.bytes_per_s == pytest.approx(37.5e6)


@pytest.mark.parametrize("error_ratio", [0.7, 1.3])
async def test_a_wrong_sample_expires_although_its_download_is_confirmed(monkeypatch, error_ratio):
    link, peers = FakeLink(125e6, 0.001), [Address("peer", 1)]
    for module in (link_probe, link_monitor):
        monkeypatch.setattr(module, "get_time_s", lambda: link.time_s)
    monkeypatch.setattr(link_probe, "REPEAT_DELAY_S", 0)
    monitor = link_monitor.LinkMonitor(link)
    sample = await link_probe.measure_link(link, peers[0])
    monitor._samples.extend([sample._replace(bytes_per_s=error_ratio * 125e6)] * 3)
    for _ in range(9):
        await monitor.probe_peers(peers)
    assert monitor.bytes_per_s == pytest.approx(125e6)


@pytest.mark.parametrize("bytes_per_s", [2.5e6, 6.25e6, 25e6])
@pytest.mark.parametrize("round_trip_s", [0.001, 0.004, 0.012, 0.016])
def test_burst_queues_for_at_most_32_ms(measure_link, bytes_per_s, round_trip_s):
    measure_link(link := FakeLink(bytes_per_s, round_trip_s))
    assert max(link.transfer_durations_s) <= 0.032


@pytest.mark.parametrize(
    ("bytes_per_s", "round_trip_s"),
    [(125e6, 0.0002), (125e6, 0.004), (6.25e6, 0.012), (6.25e6, 0.1)],
)
def test_rate_is_exact_with_jitter(measure_link, bytes_per_s, round_trip_s):
    link = FakeLink(bytes_per_s, round_trip_s, jitter_s=0.02)
    assert measure_link(link) == pytest.approx((bytes_per_s, round_trip_s))


async def test_capacity_is_at_least_the_recent_traffic(monkeypatch):
    link = FakeLink(40e6, 0.001)
    monkeypatch.setattr(link_probe, "get_time_s", lambda: link.time_s)
    monkeypatch.setattr(link_monitor, "get_time_s", lambda: link.time_s)
    monitor = link_monitor.LinkMonitor(link)
    await monitor.probe_peers([Address("peer", 1)])
    link.link.set_conditions(60e6)
    link.link.sent_bytes, link.time_s = 400e6, 4.0
    monitor.record_traffic()
    assert monitor.bytes_per_s == link.link.bytes_per_s == 100e6
    for _ in range(link_monitor.TRAFFIC_SAMPLE_COUNT):
        link.time_s += link_monitor.TRAFFIC_INTERVAL_S
        monitor.record_traffic()
    assert monitor.bytes_per_s == pytest.approx(40e6)


@pytest.mark.parametrize("bytes_per_s", [7.8e6, 125e6])
def test_a_shapers_burst_does_not_raise_the_rate(measure_link, bytes_per_s):
    rate, _ = measure_link(FakeLink(bytes_per_s, 0.0005, burst_s=0.002))
    assert rate == pytest.approx(bytes_per_s)
