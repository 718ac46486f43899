"""Sends the same traffic with real TCP through the testbed's links, and through the simulator's.

Each case saturates one link at `--scale 16`, and times heartbeats and activations that cross it.
The simulator's queues are fitted to the output (journal/simulated-packet-loss.md). Needs root.
"""

from __future__ import annotations

import argparse
import asyncio
import contextlib
import ctypes
import json
import random
import socket
import struct
import subprocess
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import numpy as np

from layerpool.simulation.hardware import ONE_MACHINE
from layerpool.simulation.process import Process
from layerpool.simulation.world import World
from layerpool.testbed.hosts.cleanup import CleanupProcess
from layerpool.testbed.hosts.namespaces import NamespaceNetwork, compute_burst_bytes
from layerpool.testbed.hosts.spec import scale_link_rate

PORT_BYTES_PER_S = scale_link_rate(1000, ONE_MACHINE.scale)
SLOW_PORT_BYTES_PER_S = scale_link_rate(100, ONE_MACHINE.scale)
SWITCH_HOST_COUNT = 12
RAMP_UP_S = 3.0
CONNECTION_INTERVAL_S = 0.1
FRAME_HEADER = struct.Struct("d")  # the time of sending
PERCENTILES = (50, 90, 99, 100)


@dataclass(frozen=True)
class Traffic:
    """One Reno connection, or one with the default congestion control for heartbeats."""

    kind: str
    source: str
    destination: str
    frame_bytes: int
    interval_s: float  # mean; 0: as fast as the connection accepts frames


@dataclass(frozen=True)
class Case:
    name: str
    connections: list[Traffic]
    bottleneck_bytes_per_s: float  # of all saturated directions


def list_timed_traffic(source: str, destination: str) -> list[Traffic]:
    return [
        *[Traffic("heartbeat", source, destination, 400, 0.25)] * 4,
        Traffic("activation", source, destination, 16_000, 0.25),
    ]


def list_cases() -> Iterator[Case]:
    """The host `slow` has a 100 Mb/s port. The switches `east` and `west` have 1 Gb/s uplinks."""
    east, west = ([f"{s}-{i}" for i in range(SWITCH_HOST_COUNT)] for s in ("east", "west"))
    peers = [f"core-{index}" for index in range(SWITCH_HOST_COUNT)]
    for count in (1, 2, 4, 8, 16):
        sources = [peers[index % len(peers)] for index in range(count)]
        incoming = [Traffic("bulk", peer, "slow", 32_000, 0) for peer in sources]
        outgoing = [Traffic("bulk", "slow", peer, 32_000, 0) for peer in sources]
        timed_in, timed_out = list_timed_traffic("idle", "slow"), list_timed_traffic("slow", "idle")
        yield Case(f"port-in-{count}", incoming + timed_in, SLOW_PORT_BYTES_PER_S)
        yield Case(f"port-out-{count}", outgoing + timed_out, SLOW_PORT_BYTES_PER_S)
        yield Case(f"port-both-{count}", incoming + outgoing + timed_out, 2 * SLOW_PORT_BYTES_PER_S)
    for count in (2, 8):
        bulk = [Traffic("bulk", peer, "core-11", 32_000, 0) for peer in peers[:count]]
        yield Case(
            f"fast-in-{count}", bulk + list_timed_traffic("idle", "core-11"), PORT_BYTES_PER_S
        )
        bulk = [Traffic("bulk", "core-11", peer, 32_000, 0) for peer in peers[:count]]
        yield Case(
            f"fast-out-{count}", bulk + list_timed_traffic("core-11", "idle"), PORT_BYTES_PER_S
        )
    for count in (4, 16, 64):
        pairs = [
            (east[i % len(east)], west[(i + i // len(west)) % len(west)]) for i in range(count)
        ]
        pairs += [(destination, source) for source, destination in pairs]
        timed = list_timed_traffic(east[-1], west[-1])
        bulk = [Traffic("bulk", *pair, 32_000, 0) for pair in pairs]
        yield Case(f"uplink-{count}", bulk + timed, 2 * PORT_BYTES_PER_S)
        interval_s = 8_000 * count / (1.1 * PORT_BYTES_PER_S)
        pushes = [Traffic("bulk", *pair, 8_000, interval_s) for pair in pairs]
        yield Case(f"uplink-pushes-{count}", pushes + timed, 2 * PORT_BYTES_PER_S)


def get_port_rates(case: Case) -> dict[str, float]:
    hosts = sorted({host for t in case.connections for host in (t.source, t.destination)})
    return {host: SLOW_PORT_BYTES_PER_S if host == "slow" else PORT_BYTES_PER_S for host in hosts}


def get_switches_by_host(case: Case) -> dict[str, str]:
    return {host: host[:4] for host in get_port_rates(case) if host.startswith(("east", "west"))}


class Receiver(asyncio.BufferedProtocol):
    def __init__(self, traffic: Traffic, get_time_s: Callable[[], float]) -> None:
        self.traffic = traffic
        self.frame_times_s: list[tuple[float, float]] = []  # of sending and of arrival
        self._get_time_s = get_time_s
        self._frame = memoryview(bytearray(traffic.frame_bytes))
        self._offset = 0

    def get_buffer(self, size_hint: int) -> memoryview:
        return self._frame[self._offset :]

    def buffer_updated(self, size_bytes: int) -> None:
        self._offset = (self._offset + size_bytes) % len(self._frame)
        if size_bytes and not self._offset:
            self.frame_times_s.append((*FRAME_HEADER.unpack_from(self._frame), self._get_time_s()))


class Sender(asyncio.Protocol):
    def __init__(self, traffic: Traffic, get_time_s: Callable[[], float]) -> None:
        self._traffic = traffic
        self._get_time_s = get_time_s
        self._is_writable = asyncio.Event()
        self._is_writable.set()

    def pause_writing(self) -> None:
        self._is_writable.clear()

    def resume_writing(self) -> None:
        self._is_writable.set()

    async def send_forever(self, transport: asyncio.WriteTransport, seed: int) -> None:
        traffic, generator, due_s = self._traffic, random.Random(seed), self._get_time_s()
        while True:
            due_s += traffic.interval_s * generator.uniform(0.5, 1.5)
            await asyncio.sleep(due_s - self._get_time_s())
            await self._is_writable.wait()
            transport.write(FRAME_HEADER.pack(self._get_time_s()).ljust(traffic.frame_bytes))


def create_socket(network: NamespaceNetwork, host: str) -> socket.socket:
    """A socket stays in the network namespace in which it was created."""
    set_namespace = ctypes.CDLL(None).setns
    namespace_path = Path("/run/netns", network.get_command_prefix(host)[-1])
    with Path("/proc/self/ns/net").open() as own_file, namespace_path.open() as host_file:
        assert set_namespace(host_file.fileno(), 0) == 0
        host_socket = socket.socket()
        assert set_namespace(own_file.fileno(), 0) == 0
    return host_socket


async def measure_real_links(case: Case, duration_s: float) -> tuple[list[Receiver], float]:
    """Return the receivers, and the start of the traffic."""
    loop, receivers, senders = asyncio.get_running_loop(), [], []
    with contextlib.ExitStack() as stack:
        cleanup = stack.enter_context(contextlib.closing(CleanupProcess()))
        rates, switch_names = get_port_rates(case), ["east", "west"]
        network = NamespaceNetwork(
            dict.fromkeys(rates, PORT_BYTES_PER_S),
            {},
            cleanup,
            switch_names,
            get_switches_by_host(case),
        )
        network.set_link_rates(rates)
        network.set_uplink_rates(dict.fromkeys(switch_names, PORT_BYTES_PER_S))
        for traffic in case.connections:
            with create_socket(network, traffic.destination) as listener:
                listener.bind((network.endpoints[traffic.destination].address, 0))
                listener.listen()
                near = create_socket(network, traffic.source)
                if traffic.kind != "heartbeat":
                    near.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
                near.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                near.connect(listener.getsockname())
                far = listener.accept()[0]
            far_transport, receiver = await loop.create_connection(
                partial(Receiver, traffic, time.monotonic),
                sock=far,
            )
            transport, sender = await loop.create_connection(
                partial(Sender, traffic, time.monotonic),
                sock=near,
            )
            stack.callback(far_transport.abort)
            stack.callback(transport.abort)
            receivers.append(receiver)
            senders.append((sender, transport))
        start_s = time.monotonic()
        for seed, (sender, transport) in enumerate(senders):
            stack.callback(asyncio.create_task(sender.send_forever(transport, seed)).cancel)
        await asyncio.sleep(RAMP_UP_S + duration_s)
        print(f"{case.name}: {format_drops(network)}", flush=True)
    return receivers, start_s


def format_drops(network: NamespaceNetwork) -> str:
    """Return the share of dropped packets, and the backlog, of the switches' fullest queue."""
    switch_namespace = "-".join(
        network.get_command_prefix(next(iter(network.endpoints)))[-1].split("-")[:2]
    )
    output = subprocess.check_output(["tc", "-n", switch_namespace, "-json", "-stats", "qdisc"])
    queue = max(json.loads(output), key=lambda queue: (queue["drops"], queue["backlog"]))
    drop_ratio = queue["drops"] / max(queue["drops"] + queue["packets"], 1)
    return f"{drop_ratio:.1%} of the packets dropped, {queue['backlog']} bytes queued"


def measure_simulated_links(case: Case, duration_s: float) -> tuple[list[Receiver], float]:
    world = World(0, ONE_MACHINE, has_payload_bytes=True)
    network, processes, receivers = world.network, {}, []
    network.switches_by_host = get_switches_by_host(case)
    for switch in ("east", "west"):
        network.set_uplink_rate(switch, PORT_BYTES_PER_S)
    for host, bytes_per_s in get_port_rates(case).items():
        network.set_link_rate(host, bytes_per_s)
        network.links[host][0].flow_queue_bytes = compute_burst_bytes(PORT_BYTES_PER_S)
        processes[host] = Process(world.clock, host, random.Random(host), network)

    def get_time_s() -> float:
        return world.clock.now_s

    async def send_traffic(traffic: Traffic, seed: int) -> None:
        receiver, sender = Receiver(traffic, get_time_s), Sender(traffic, get_time_s)
        receivers.append(receiver)
        await asyncio.sleep(seed * CONNECTION_INTERVAL_S)  # a host has one listener at a time
        network.listen(processes[traffic.destination], lambda: receiver, 0)
        source = processes[traffic.source]
        transport, _ = await network.connect(source, lambda: sender, traffic.destination)
        await asyncio.sleep(start_s - get_time_s())
        await sender.send_forever(transport, seed)

    start_s = len(case.connections) * CONNECTION_INTERVAL_S
    with world.activate(print):
        for seed, traffic in enumerate(case.connections):
            processes[traffic.source].create_task(send_traffic(traffic, seed))
        world.clock.run_until(start_s + RAMP_UP_S + duration_s)
    return receivers, start_s


def format_result(case: Case, receivers: list[Receiver], start_s: float, duration_s: float) -> str:
    """Return the payload rate, the longest gap of a bulk flow, and percentiles of the delays."""
    start_s += RAMP_UP_S
    end_s, size_bytes, max_gap_s = start_s + duration_s, 0, 0.0
    delays_ms: dict[str, list[float]] = {"heartbeat": [], "activation": []}
    for receiver in receivers:
        times_s = [times_s for times_s in receiver.frame_times_s if start_s <= times_s[1] < end_s]
        size_bytes += len(times_s) * receiver.traffic.frame_bytes
        if receiver.traffic.kind == "bulk":
            arrivals_s = [start_s, *(arrival_s for _, arrival_s in times_s), end_s]
            max_gap_s = max(max_gap_s, np.diff(arrivals_s).max())
        else:
            delays_ms[receiver.traffic.kind] += [1e3 * (b - a) for a, b in times_s]
    parts = [f"payload {size_bytes / duration_s / case.bottleneck_bytes_per_s:6.1%}"]
    parts.append(f"bulk gap {max_gap_s:5.2f} s")
    for kind, values in delays_ms.items():
        percentiles = np.percentile(values or [np.nan], PERCENTILES)
        parts.append(f"{kind} {' '.join(f'{value:5.0f}' for value in percentiles)} ms")
    return ", ".join(parts)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("prefixes", nargs="*", default=[""], help="of the cases' names")
    parser.add_argument("--duration-s", type=float, default=30.0)
    parser.add_argument(
        "--links", nargs="+", choices=["real", "simulated"], default=["real", "simulated"]
    )
    arguments = parser.parse_args()
    duration_s = arguments.duration_s
    print(f"Delays are the percentiles {PERCENTILES}")
    for case in list_cases():
        for links in arguments.links if case.name.startswith(tuple(arguments.prefixes)) else ():
            if links == "real":
                result = asyncio.run(measure_real_links(case, duration_s))
            else:
                result = measure_simulated_links(case, duration_s)
            print(
                f"{case.name:<17} {links:<9} {format_result(case, *result, duration_s)}", flush=True
            )


if __name__ == "__main__":
    main()
