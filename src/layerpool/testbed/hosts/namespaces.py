"""A switched LAN on one machine: a network namespace per host, and a bridge per switch."""

from __future__ import annotations

import ipaddress
import itertools
import os
import random
import shutil
import subprocess
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import msgspec
import psutil

from layerpool.errors import LayerpoolError
from layerpool.settings import DEFAULT_HTTP_PORT
from layerpool.testbed.hosts.cleanup import CleanupProcess
from layerpool.testbed.hosts.network import Endpoint, Network
from layerpool.testbed.scenario import LOAD_GENERATOR

# 198.18.0.0/15 is reserved for benchmarks (RFC 2544).
SUBNETS = list(ipaddress.IPv4Network("198.19.0.0/16").subnets(new_prefix=23))
CORE_BRIDGE = "core"
BRIDGE_MAC = "02:6c:70:00:00:01"
BURST_S = 0.002
MIN_BURST_BYTES = 6_000
SWITCH_QUEUE_MS = 30
SENDER_QUEUE_BYTES = 1_500_000  # a network card's 1,000 frames; TCP keeps it nearly empty
UNLIMITED_BYTES_PER_S = 4e9
_QDISC_HANDLES = itertools.cycle(range(1, 0x8000))


class NamespacesUnavailableError(LayerpoolError):
    """This user or this machine cannot create network namespaces."""


class _AccessSwitch(NamedTuple):
    """Device names. The uplink is a veth pair between the switch's bridge and the core's."""

    bridge: str
    uplink_port: str
    core_port: str


def _run_batch(program: str, namespace: str | None, commands: Iterable[str]) -> None:
    arguments = [program, *(["-n", namespace] if namespace else []), "-batch", "-"]
    result = subprocess.run(
        arguments, input="\n".join(commands), capture_output=True, text=True, start_new_session=True
    )
    if result.returncode:
        raise LayerpoolError(f"{' '.join(arguments)} failed: {' '.join(result.stderr.split())}")


def _run_batches(program: str, commands: Mapping[str | None, list[str]]) -> None:
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda item: _run_batch(program, *item), commands.items()))


def compute_burst_bytes(bytes_per_s: float) -> int:
    return max(MIN_BURST_BYTES, round(bytes_per_s * BURST_S))


def _format_token_bucket(device: str, bytes_per_s: float | None) -> str:
    """Return a `tc` command that still lacks the size of the queue. None lifts the limit.

    The new handle discards the old queue, where a packet above the new burst would stay forever.
    """
    rate = min(bytes_per_s or UNLIMITED_BYTES_PER_S, UNLIMITED_BYTES_PER_S)
    return (
        f"qdisc replace dev {device} root handle {next(_QDISC_HANDLES):x}: tbf"
        f" rate {round(rate * 8)}bit burst {compute_burst_bytes(rate)}"
    )


def _format_port_limit(port: str, bytes_per_s: float | None) -> str:
    return f"{_format_token_bucket(port, bytes_per_s)} latency {SWITCH_QUEUE_MS}ms"


class NamespaceNetwork(Network):
    """The launcher's own namespace is attached too, as the host `load-generator`."""

    kind = "namespaces"
    has_link_control = True

    def __init__(
        self,
        bytes_per_s: Mapping[str, float],
        saved: Mapping[str, Endpoint],
        cleanup: CleanupProcess,
        switch_names: Sequence[str] = (),
        switches_by_host: Mapping[str, str] | None = None,
    ) -> None:
        """Create the hosts named in `bytes_per_s` and the switches, with all limits lifted.

        A host that `switches_by_host` omits is attached to the core.
        """
        if os.geteuid() != 0 or not (shutil.which("ip") and shutil.which("tc")):
            raise NamespacesUnavailableError("network namespaces need root, `ip` and `tc`")
        subnet_index = self._reserve_subnet(saved)
        subnet = SUBNETS[subnet_index]
        self._switch = f"layerpool-{subnet_index}"
        self._client_device = f"layerpool{subnet_index}"
        self._namespaces = {host: f"{self._switch}-{host}" for host in bytes_per_s}
        self._ports = {host: f"port{index}" for index, host in enumerate(bytes_per_s)}
        self._access_switches = {
            name: _AccessSwitch(f"access{index}", f"uplink{index}", f"downlink{index}")
            for index, name in enumerate(switch_names)
        }
        self._switches_by_host = switches_by_host or {}
        self._blocked_pairs: set[tuple[str, str]] = set()
        removals = [f"netns del {name}" for name in (*self._namespaces.values(), self._switch)]
        cleanup.register_resource(
            "ip_commands", "\n".join([f"link del {self._client_device}", *removals])
        )

        self._addresses = {LOAD_GENERATOR: str(subnet[1])}
        self._addresses |= {host: saved[host].address for host in bytes_per_s if host in saved}
        used_addresses = set(self._addresses.values())
        free_addresses = (
            str(address) for address in subnet.hosts() if str(address) not in used_addresses
        )
        self._addresses |= {host: next(free_addresses) for host in bytes_per_s if host not in saved}
        super().__init__(
            {host: Endpoint(self._addresses[host], DEFAULT_HTTP_PORT) for host in bytes_per_s}
        )
        self._create_links(bytes_per_s, subnet.prefixlen)

    @staticmethod
    def _reserve_subnet(saved: Mapping[str, Endpoint]) -> int:
        """Create the switch's namespace, whose name is the lock of a subnet."""
        indexes: Sequence[int] = random.sample(range(len(SUBNETS)), len(SUBNETS))
        if saved:
            address = ipaddress.IPv4Address(next(iter(saved.values())).address)
            indexes = [index for index in indexes if address in SUBNETS[index]]
        local_addresses = {
            address.address for entry in psutil.net_if_addrs().values() for address in entry
        }
        for index in indexes:
            if local_addresses.isdisjoint(map(str, SUBNETS[index])):
                try:
                    _run_batch("ip", None, [f"netns add layerpool-{index}"])
                    return index
                except LayerpoolError as error:
                    if not os.path.exists(f"/run/netns/layerpool-{index}"):
                        raise NamespacesUnavailableError(str(error)) from error
        raise LayerpoolError(f"subnet {SUBNETS[indexes[0]]} is in use")

    def _create_links(self, bytes_per_s: Mapping[str, float], prefix_length: int) -> None:
        creations = [
            f"link add name {self._client_device} type veth peer name client netns {self._switch}"
        ]
        for host, namespace in self._namespaces.items():
            creations += [
                f"netns add {namespace}",
                f"link add name eth0 netns {namespace} type veth"
                f" peer name {self._ports[host]} netns {self._switch}",
            ]
        _run_batch("ip", None, creations)
        commands: dict[str | None, list[str]] = {self._switch: self._list_bridge_commands()}
        for host, address in self._addresses.items():
            device = self._get_device(host)
            commands[self._namespaces.get(host)] = [
                f"address add {address}/{prefix_length} dev {device}",
                f"link set dev {device} up",
            ]
        for host, rate in bytes_per_s.items():
            # A segmentation offload packet must fit the token bucket, or the kernel splits it.
            gso_bytes = min(65536, compute_burst_bytes(rate) // 2)
            commands[self._namespaces[host]] += [
                f"link set dev eth0 gso_max_size {gso_bytes}",
                "link set dev lo up",
            ]
        _run_batches("ip", commands)

    def _list_bridge_commands(self) -> list[str]:
        commands = [f"link add name {CORE_BRIDGE} address {BRIDGE_MAC} up type bridge"]
        bridges_by_port = dict.fromkeys(["client", *self._ports.values()], CORE_BRIDGE)
        for switch in self._access_switches.values():
            commands += [
                f"link add name {switch.bridge} up type bridge",
                f"link add name {switch.uplink_port} type veth peer name {switch.core_port}",
            ]
            bridges_by_port |= {switch.uplink_port: switch.bridge, switch.core_port: CORE_BRIDGE}
        for host, name in self._switches_by_host.items():
            bridges_by_port[self._ports[host]] = self._access_switches[name].bridge
        return commands + [
            f"link set dev {port} master {bridge} up" for port, bridge in bridges_by_port.items()
        ]

    def _get_device(self, host: str) -> str:
        return self._client_device if host == LOAD_GENERATOR else "eth0"

    def get_command_prefix(self, host: str) -> list[str]:
        return ["ip", "netns", "exec", self._namespaces[host]]

    def set_link_rates(self, bytes_per_s: Mapping[str, float | None]) -> None:
        commands: dict[str | None, list[str]] = defaultdict(list)
        for host, limit in bytes_per_s.items():
            queue_bytes = SENDER_QUEUE_BYTES if limit else 100 * SENDER_QUEUE_BYTES
            commands[self._namespaces[host]].append(
                f"{_format_token_bucket('eth0', limit)} limit {queue_bytes}"
            )
            commands[self._switch].append(_format_port_limit(self._ports[host], limit))
        _run_batches("tc", commands)

    def set_uplink_rates(self, bytes_per_s: Mapping[str, float | None]) -> None:
        commands = [
            _format_port_limit(port, limit)
            for name, limit in bytes_per_s.items()
            for port in (
                self._access_switches[name].uplink_port,
                self._access_switches[name].core_port,
            )
        ]
        _run_batch("tc", self._switch, commands)

    def set_blocked_pairs(self, pairs: Iterable[tuple[str, str]]) -> None:
        """Resolve each blocked destination to the core bridge's own MAC address, which has no IP.

        Unlike a blackhole route, this returns no error to the sender.
        """
        blocked_pairs = set(pairs)
        commands: dict[str | None, list[str]] = defaultdict(list)
        for source, destination in blocked_pairs ^ self._blocked_pairs:
            neighbor = f"{self._addresses[destination]} dev {self._get_device(source)}"
            commands[self._namespaces.get(source)].append(
                f"neigh replace {neighbor} lladdr {BRIDGE_MAC} nud permanent"
                if (source, destination) in blocked_pairs
                else f"neigh del {neighbor}"
            )
        _run_batches("ip", commands)
        self._blocked_pairs = blocked_pairs

    def read_link_bytes(self) -> dict[str, tuple[int, int]]:
        return self._read_port_bytes(self._ports)

    def read_uplink_bytes(self) -> dict[str, tuple[int, int]]:
        return self._read_port_bytes(
            {name: switch.core_port for name, switch in self._access_switches.items()}
        )

    def _read_port_bytes(self, ports: Mapping[str, str]) -> dict[str, tuple[int, int]]:
        """Return the (received, transmitted) bytes of each value of `ports`, under its key."""
        output = subprocess.check_output(["ip", "-n", self._switch, "-json", "-stats", "link"])
        counters = {link["ifname"]: link["stats64"] for link in msgspec.json.decode(output)}
        return {
            name: (counters[port]["rx"]["bytes"], counters[port]["tx"]["bytes"])
            for name, port in ports.items()
        }
