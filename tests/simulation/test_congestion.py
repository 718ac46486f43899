"""Saturated simulated links, against the ranges that real TCP gave in the testbed.

`benchmarks/shaped_links.py` repeats those measurements.
"""

import asyncio
import random

import numpy as np

from layerpool.simulation.hardware import ONE_MACHINE
from layerpool.simulation.network import Pipe
from layerpool.simulation.process import Process
from layerpool.simulation.world import World
from layerpool.testbed.hosts.namespaces import compute_burst_bytes
from layerpool.transport.frame_reader import FrameReader

PORT_BYTES_PER_S = 1e9 / 8 / 16
SLOW_PORT_BYTES_PER_S = PORT_BYTES_PER_S / 10
DURATION_S = 60
HEARTBEAT_BYTES = 400
ACTIVATION_BYTES = 16_000


class Traffic:
    """The host `slow` has a tenth of the others' rate. `east-N` and `west-N` are on switches."""

    def __init__(self):
        self.world = World(0, ONE_MACHINE, has_payload_bytes=True)
        self.network = self.world.network
        for switch in ("east", "west"):
            self.network.set_uplink_rate(switch, PORT_BYTES_PER_S)

    def create_process(self, host):
        self.network.set_link_rate(
            host, SLOW_PORT_BYTES_PER_S if host == "slow" else PORT_BYTES_PER_S
        )
        if host.startswith(("east", "west")):
            self.network.switches_by_host[host] = host[:4]
        return Process(self.world.clock, host, random.Random(host), self.network)

    def create_flow(self, source, destination):
        pipe = Pipe(
            self.network,
            self.create_process(source),
            self.create_process(destination),
            lambda: None,
        )
        return pipe.flow

    def send_bulk(self, source, destination):
        flow = self.create_flow(source, destination)
        for _ in range(
            round(DURATION_S * self.network.get_path((source, destination))[0].bytes_per_s / 1e6)
        ):
            flow.add_segment(1_000_000, (lambda: None, ()))

    def measure_delays_s(self, source, destination, size_bytes):
        """Send a frame every 0.25 s, and return the delay of each."""
        flow, clock, delays_s = self.create_flow(source, destination), self.world.clock, []

        def record_delay(sent_s):
            delays_s.append(clock.now_s - sent_s)

        for time_s in np.arange(1, DURATION_S - 5, 0.25):
            self.world.driver.call_at(
                time_s, flow.add_segment, size_bytes, (record_delay, (time_s,))
            )
        clock.run_until(DURATION_S - 1)
        return np.array(delays_s)


def test_full_switch_port_delays_all_heartbeats_and_drops_some():
    traffic = Traffic()
    for index in range(8):
        traffic.send_bulk(f"core-{index}", "slow")
    delays_s = traffic.measure_delays_s("idle", "slow", HEARTBEAT_BYTES)
    assert 0.025 < np.median(delays_s) < 0.04
    assert 0.05 < np.mean(delays_s > 0.2) < 0.2


def test_activations_wait_for_every_flow_of_their_sender_and_lose_nothing():
    traffic = Traffic()
    for index in range(4):
        traffic.send_bulk("slow", f"core-{index}")
    traffic.network.links["slow"][0].flow_queue_bytes = compute_burst_bytes(PORT_BYTES_PER_S)
    delays_s = traffic.measure_delays_s("slow", "idle", ACTIVATION_BYTES)
    assert 0.16 < delays_s.min() < delays_s.max() < 0.21


def test_port_is_not_congested_by_flows_that_another_port_limits():
    traffic = Traffic()
    for _ in range(8):
        traffic.send_bulk("fast", "slow")
    assert traffic.measure_delays_s("fast", "idle", ACTIVATION_BYTES).max() < 0.01


def test_saturated_uplink_carries_its_payload_rate_and_delays_only_crossing_frames():
    traffic = Traffic()
    for index in range(16):
        traffic.send_bulk(f"east-{index}", f"west-{index}")
    assert traffic.measure_delays_s("east-0", "east-1", ACTIVATION_BYTES).max() < 0.01
    (to_core, from_core), capacity_bytes = (
        traffic.network.uplinks["east"],
        PORT_BYTES_PER_S * DURATION_S,
    )
    assert 0.91 < to_core.transmitted_bytes / capacity_bytes < 0.96
    assert from_core.transmitted_bytes == 0


def test_long_frame_on_a_slow_link_is_activity_unless_the_link_is_cut():
    traffic, reader = Traffic(), FrameReader()
    network, clock = traffic.network, traffic.world.clock
    sender = traffic.create_process("fast")
    network.listen(traffic.create_process("slow"), lambda: reader, 0)

    async def send_frame():
        transport, _ = await network.connect(sender, asyncio.Protocol, "slow")
        transport.write(bytes(10_000_000))

    def has_activity_in_next_second():
        reader.has_received = False
        clock.run_until(clock.now_s + 1)
        return reader.has_received

    sender.create_task(send_frame())
    assert all(has_activity_in_next_second() for _ in range(8))
    network.block_pairs([("fast", "slow")])
    assert not has_activity_in_next_second()
