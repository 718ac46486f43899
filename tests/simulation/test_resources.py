"""The simulated links, CPU quotas and disks, against values computed by hand."""

import itertools
import math

import pytest

from layerpool.coordinator.leadership.search_budget import SearchAccount, SearchBudget
from layerpool.simulation.disk import Disk, FileContent
from layerpool.simulation.hardware import Hardware
from layerpool.simulation.links import Flow, Link
from layerpool.simulation.machines import Machine
from layerpool.simulation.process import Thread
from layerpool.simulation.world import World


@pytest.fixture
def world():
    return World(0, Hardware(window_s=0.1), has_payload_bytes=False)


def run_flows(world, segments):
    """`segments` has links, a rate limit and a size for each flow. Return their end times."""
    ends_s = [None] * len(segments)

    def record_end(size_bytes, index, queue_delay_s, loss_ratio):
        ends_s[index] = world.clock.now_s + queue_delay_s

    for index, (links, limit, size_bytes) in enumerate(segments):
        flow = Flow(world.driver, links, world.hardware, record_end)
        flow.set_pacing_rate(limit)
        flow.add_segment(size_bytes, index)
    world.clock.run_until(100)
    return ends_s


def test_flows_share_the_link_of_their_sender_or_receiver(world):
    shared = Link(1e6, world.hardware)
    outgoing = [
        ((shared, Link(1e6, world.hardware)), math.inf, size) for size in (1_000_000, 3_000_000)
    ]
    assert run_flows(world, outgoing) == pytest.approx([2, 4])
    assert shared.transmitted_bytes == 4_000_000


def test_paced_flow_keeps_its_rate_and_leaves_the_rest(world):
    shared = Link(1e6, world.hardware)
    incoming = [
        ((Link(1e7, world.hardware), shared), 2e5, 1_000_000),
        ((Link(1e7, world.hardware), shared), math.inf, 1_600_000),
    ]
    assert run_flows(world, incoming) == pytest.approx([5, 2])


def test_flow_that_another_link_limits_leaves_the_rest_of_an_uplink(world):
    uplink, slow_port = Link(1e6, world.hardware), Link(1e5, world.hardware)
    crossing = [
        ((slow_port, uplink, Link(1e7, world.hardware)), math.inf, 1_000_000),
        ((Link(1e7, world.hardware), uplink, Link(1e7, world.hardware)), math.inf, 1_800_000),
    ]
    assert run_flows(world, crossing) == pytest.approx([10, 2])


def test_short_frames_queue_in_order_ahead_of_paced_packets(world):
    shared = Link(1e6, world.hardware)
    frames = [(5e5, 1_000_000), (math.inf, 20_000), (math.inf, 30_000)]
    outgoing = [((shared, Link(1e7, world.hardware)), *frame) for frame in frames]
    assert run_flows(world, outgoing) == pytest.approx([2, 0.02, 0.05])


def test_quota_stalls_the_threads_and_the_event_loop(world):
    machine = Machine(world, "desk", 1e6)
    machine.set_throttle(0.3)
    process, ends_s, tick_times_s = machine.process, [], []
    process.is_alive = True

    def compute():
        world.thread.spend_cpu(0.31)
        ends_s.append(world.clock.now_s)

    def record_tick():
        tick_times_s.append(world.clock.now_s)
        process.call_later(0.001, record_tick)

    Thread(process, compute)
    record_tick()
    world.clock.run_until(2)
    assert ends_s == pytest.approx([1.01], abs=0.005)
    longest_gap_s = max(b - a for a, b in itertools.pairwise(tick_times_s))
    assert longest_gap_s == pytest.approx(0.07, abs=0.003)


def test_reads_share_the_rate_of_their_disk(world):
    disk, ends_s = Disk(world, 1000), []
    disk.files["layer"] = FileContent(2000)

    def read_file():
        assert disk.open_file("layer", "rb").readinto(bytearray(5000)) == 2000
        ends_s.append(world.clock.now_s)

    for _ in range(2):
        Thread(world.driver, read_file)
    world.clock.run_until(10)
    assert ends_s == pytest.approx([2, 4], abs=0.001)


def test_callbacks_keep_their_order_across_a_freeze(world):
    process, calls = Machine(world, "machine", 1e6).process, []
    process.is_alive = True
    process.set_frozen(True)
    process.call_soon(calls.append, "older")
    world.clock.run_until(1)
    process.call_soon(calls.append, "newer")
    process.set_frozen(False)
    world.clock.run_until(2)
    assert calls == ["older", "newer"]


def test_search_steps_use_the_budget_of_their_coordinator(world):
    """A slice of 30 ms holds 14 steps of 2.27 ms; the last one exceeds it."""
    with world.activate(lambda text: None):
        account = SearchAccount(SearchBudget())
        account.cell_count = 800
        account.add_credit(0.0, is_searching=True, is_recovering=False)
        step_count = sum(account.try_run_step(lambda: None) for _ in range(100))
    assert step_count == 14
    assert world.driver.loop_cpu_s == pytest.approx(14 * 0.00227)
