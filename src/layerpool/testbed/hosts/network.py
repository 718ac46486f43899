"""Addresses of a pool's hosts on networks that the testbed does not control."""

from __future__ import annotations

import contextlib
import random
import socket
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from layerpool.errors import LayerpoolError

PORT_BLOCK_SIZE = 8
_PORT_RANGE = range(20_000, 32_000, PORT_BLOCK_SIZE)  # below the usual ephemeral ports
LOOPBACK_ADDRESS = "127.0.0.1"


class Endpoint(NamedTuple):
    """A host's address and its block of ports. HTTP uses the first; the pool the next four."""

    address: str
    first_port: int

    @property
    def url(self) -> str:
        return f"http://{self.address}:{self.first_port}"

    @property
    def pool_port(self) -> int:
        return self.first_port + 1


class Network:
    """Fixed endpoints, with links that cannot be limited or cut."""

    kind = "external"
    has_link_control = False

    def __init__(self, endpoints: Mapping[str, Endpoint]) -> None:
        self.endpoints = dict(endpoints)

    def get_listen_address(self, host: str) -> str:
        return self.endpoints[host].address

    def get_command_prefix(self, host: str) -> list[str]:
        return []

    def set_link_rates(self, bytes_per_s: Mapping[str, float | None]) -> None:
        """Limit each named host's link in both directions; None lifts the limit."""
        raise LayerpoolError("link limits need network namespaces")

    def set_uplink_rates(self, bytes_per_s: Mapping[str, float | None]) -> None:
        """Limit each named switch's uplink in both directions; None lifts the limit."""
        raise LayerpoolError("uplink limits need network namespaces")

    def set_blocked_pairs(self, pairs: Iterable[tuple[str, str]]) -> None:
        """Drop the packets of exactly these (source, destination) host pairs, without an error."""
        raise LayerpoolError("partitions need network namespaces")

    def read_link_bytes(self) -> dict[str, tuple[int, int]]:
        """Return each host's cumulative (sent, received) bytes, where they are measurable."""
        return {}

    def read_uplink_bytes(self) -> dict[str, tuple[int, int]]:
        """Return each switch's cumulative bytes to and from the core, where they are measurable."""
        return {}

    def close(self) -> None:
        pass


class LoopbackNetwork(Network):
    """Each host reserves a block of ports by holding its last one, so pools can coexist."""

    kind = "loopback"

    def __init__(
        self, hosts: Sequence[str], saved: Mapping[str, Endpoint], preferred_port: int | None
    ) -> None:
        super().__init__({})
        self._reservations = contextlib.ExitStack()
        candidates = random.sample(_PORT_RANGE, len(_PORT_RANGE))
        if preferred_port:
            candidates.insert(0, preferred_port)
        for host in sorted(hosts, key=lambda name: name not in saved):
            ports = [saved[host].first_port] if host in saved else candidates
            port = next(filter(self._reserve_block, ports), None)
            if port is None:
                self.close()
                raise LayerpoolError(
                    f"a port in {ports[0]}..{ports[0] + PORT_BLOCK_SIZE - 1} for {host} is in use"
                )
            self.endpoints[host] = Endpoint(LOOPBACK_ADDRESS, port)

    def _reserve_block(self, first_port: int) -> bool:
        last_port = first_port + PORT_BLOCK_SIZE - 1
        reservation = socket.socket()
        try:
            reservation.bind((LOOPBACK_ADDRESS, last_port))
            for port in range(first_port, last_port):
                socket.create_server((LOOPBACK_ADDRESS, port)).close()
        except OSError:
            reservation.close()
            return False
        self._reservations.enter_context(reservation)
        return True

    def close(self) -> None:
        self._reservations.close()
