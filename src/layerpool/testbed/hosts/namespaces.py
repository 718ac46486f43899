"""A switched LAN on one machine: a network namespace per host, joined by a bridge."""

from __future__ import annotations

import ipaddress
import os
import random
import shutil
import subprocess
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor

import msgspec
import psutil

from layerpool.errors import LayerpoolError
from layerpool.settings import DEFAULT_HTTP_PORT
from layerpool.testbed.hosts.cleanup import CleanupProcess
from layerpool.testbed.hosts.network import Endpoint, Network
from layerpool.testbed.scenario import LOAD_GENERATOR

# 198.18.0.0/15 is reserved for benchmarks (RFC 2544).
SUBNETS = list(ipaddress.IPv4Network("198.19.0.0/16").subnets(new_prefix=23))
BRIDGE_MAC = "02:6c:70:00:00:01"
BURST_S = 0.002
MIN_BURST_BYTES = 6_000
SWITCH_QUEUE_MS = 30
SENDER_QUEUE_BYTES = 1_500_000  # a network card's 1,000 frames; TCP keeps it nearly empty
UNLIMITED_BYTES_PER_S = 4e9


class NamespacesUnavailableError(LayerpoolError):
    """This user or this machine cannot create network namespaces."""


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


def _compute_burst_bytes(bytes_per_s: float) -> int:
    return max(MIN_BURST_BYTES, round(bytes_per_s * BURST_S))


class NamespaceNetwork(Network):
    """The launcher's own namespace is attached too, as the host `load-generator`."""

    kind = "namespaces"
    has_link_control = True

    def __init__(
        self,
        bytes_per_s: Mapping[str, float],
        saved: Mapping[str, Endpoint],
        cleanup: CleanupProcess,
    ) -> None:
        """Create the hosts named in `bytes_per_s`, with their link limits lifted."""
        if os.geteuid() != 0 or not (shutil.which("ip") and shutil.which("tc")):
            raise NamespacesUnavailableError("network namespaces need root, `ip` and `tc`")
        subnet_index = self._reserve_subnet(saved)
        subnet = SUBNETS[subnet_index]
        self._switch = f"layerpool-{subnet_index}"
        self._client_device = f"layerpool{subnet_index}"
        self._namespaces = {host: f"{self._switch}-{host}" for host in bytes_per_s}
        self._ports = {host: f"port{index}" for index, host in enumerate(bytes_per_s)}
        self._blocked_pairs: set[tuple[str, str]] = set()
        removals = [f"netns del {name}" for name in (*self._namespaces.values(), self._switch)]
        cleanup.register_resource(
            "ip_commands", "\n".join([f"link del {self._client_device}", *removals])
        )

        self._addresses = {LOAD_GENERATOR: str(subnet[1])}
        self._addresses |= {host: saved[host].address for host in bytes_per_s if host in saved}
        used_addresses = set(self._addresses.values())
        free_addresses = (str(a) for a in subnet.hosts() if str(a) not in used_addresses)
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
        local_addresses = {a.address for entry in psutil.net_if_addrs().values() for a in entry}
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
        commands: dict[str | None, list[str]] = {
            self._switch: [f"link add name switch address {BRIDGE_MAC} up type bridge"]
        }
        for port in ("client", *self._ports.values()):
            commands[self._switch].append(f"link set dev {port} master switch up")
        for host, address in self._addresses.items():
            device = self._get_device(host)
            commands[self._namespaces.get(host)] = [
                f"address add {address}/{prefix_length} dev {device}",
                f"link set dev {device} up",
            ]
        for host, rate in bytes_per_s.items():
            # A segmentation offload packet must fit the token bucket, or the kernel splits it.
            gso_bytes = min(65536, _compute_burst_bytes(rate) // 2)
            commands[self._namespaces[host]] += [
                f"link set dev eth0 gso_max_size {gso_bytes}",
                "link set dev lo up",
            ]
        _run_batches("ip", commands)

    def _get_device(self, host: str) -> str:
        return self._client_device if host == LOAD_GENERATOR else "eth0"

    def get_command_prefix(self, host: str) -> list[str]:
        return ["ip", "netns", "exec", self._namespaces[host]]

    def set_link_rates(self, bytes_per_s: Mapping[str, float | None]) -> None:
        commands: dict[str | None, list[str]] = defaultdict(list)
        for host, limit in bytes_per_s.items():
            rate = min(limit or UNLIMITED_BYTES_PER_S, UNLIMITED_BYTES_PER_S)
            bucket = f"root tbf rate {round(rate * 8)}bit burst {_compute_burst_bytes(rate)}"
            queue_bytes = SENDER_QUEUE_BYTES if limit else 100 * SENDER_QUEUE_BYTES
            commands[self._namespaces[host]].append(
                f"qdisc replace dev eth0 {bucket} limit {queue_bytes}"
            )
            commands[self._switch].append(
                f"qdisc replace dev {self._ports[host]} {bucket} latency {SWITCH_QUEUE_MS}ms"
            )
        _run_batches("tc", commands)

    def set_blocked_pairs(self, pairs: Iterable[tuple[str, str]]) -> None:
        """Resolve each blocked destination to the bridge's own MAC address, which has no IP.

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
        output = subprocess.check_output(["ip", "-n", self._switch, "-json", "-stats", "link"])
        counters = {link["ifname"]: link["stats64"] for link in msgspec.json.decode(output)}
        return {
            host: (counters[port]["rx"]["bytes"], counters[port]["tx"]["bytes"])
            for host, port in self._ports.items()
        }
