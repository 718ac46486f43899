"""Selects the address at which a worker's peers connect to it."""

import ipaddress
from collections.abc import Collection, Mapping
from typing import NamedTuple

from layerpool.desktop.network import (
    Interface,
    is_address_replaced,
    list_interfaces,
    rank_reachability,
    select_host,
)
from layerpool.settings import Address


class Candidate(NamedTuple):
    interface: Interface
    coordinator_address: Address | None  # that it reaches; None for a guess from the interfaces

    def is_obsolete(self, interfaces: list[Interface]) -> bool:
        """Return whether this candidate's address has been replaced.

        A route stays valid beside a better interface, as that through a VPN does.
        """
        is_present = any(interface.host == self.interface.host for interface in interfaces)
        is_valid_route = self.coordinator_address is not None and is_present
        return not is_valid_route and is_address_replaced(self.interface, interfaces)


class HostSelector:
    """Peers reach the coordinators' advertised addresses, so a route to those is on their network.

    A change of the host interrupts the worker's service. So it changes only for a better candidate,
    or when it is obsolete.
    """

    def __init__(self, listen_host: str, configured_host: str | None) -> None:
        is_wildcard = listen_host in ("", "0.0.0.0", "::")
        self._fixed_host = configured_host or (None if is_wildcard else listen_host)
        self._selected: Candidate | None = None

    def clear_selection(self) -> None:
        self._selected = None

    def select_host(
        self, source_hosts: Mapping[Address, str], pool_addresses: Collection[Address]
    ) -> str:
        """Return the host to advertise.

        `source_hosts` has the local host of each coordinator address that answers.
        """
        if self._fixed_host:
            return self._fixed_host

        def get_rank(candidate: Candidate) -> tuple[bool, ...]:
            interface, address = candidate
            return address not in pool_addresses, address is None, *rank_reachability(interface)

        interfaces = list_interfaces()

        def find_interface(host: str) -> Interface:
            return next((item for item in interfaces if item.host == host), Interface("", host, 0))

        candidates = [self._selected] if self._selected else []  # first, so that it wins a tie
        candidates += (
            Candidate(find_interface(host), address)
            for address, host in source_hosts.items()
            if not ipaddress.ip_address(host).is_loopback
        )
        candidates = [item for item in candidates if not item.is_obsolete(interfaces)]
        candidates.append(Candidate(find_interface(select_host(interfaces)), None))
        self._selected = min(candidates, key=get_rank)
        return self._selected.interface.host
