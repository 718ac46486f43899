"""Network addresses of this machine."""

import ipaddress
import socket
from collections.abc import Iterable
from typing import NamedTuple

import psutil

from layerpool.configuration import ConfigurationError
from layerpool.settings import DEFAULT_COORDINATOR_PORT, Address

# Containers, hypervisors and VPNs on Linux, macOS and Windows.
_VIRTUAL_PREFIXES = (
    *("docker", "br-", "veth", "virbr", "lxc", "lxd", "cni", "podman", "bridge1"),
    *("vmnet", "vmware", "vboxnet", "virtualbox"),
    *("tun", "tap", "utun", "wg", "tailscale", "zt", "ppp"),
    "layerpool",  # the link to the network namespaces of a testbed
)
_WIRELESS_PREFIXES = ("wl", "wi-fi")


class Interface(NamedTuple):
    name: str
    host: str
    speed_mbit_s: int  # 0 if unknown


def rank_reachability(interface: Interface) -> tuple[bool, bool, bool]:
    """Lower is better. Wired and wireless interfaces on a LAN have the same rank."""
    address = ipaddress.ip_address(interface.host)
    is_virtual = interface.name.lower().startswith(_VIRTUAL_PREFIXES)
    return address.is_loopback, address.is_link_local, is_virtual


def select_host(interfaces: Iterable[Interface]) -> str:
    """Return the address that other machines of the LAN are most likely to reach.

    The default route is no guide: a VPN takes it over, and an isolated LAN has none.
    """

    def get_rank(interface: Interface) -> tuple[bool, bool, bool, bool, int]:
        is_wireless = interface.name.lower().startswith(_WIRELESS_PREFIXES)
        return *rank_reachability(interface), is_wireless, -interface.speed_mbit_s

    return min(interfaces, key=get_rank, default=Interface("lo", "127.0.0.1", 0)).host


def is_address_replaced(advertised: Interface, interfaces: list[Interface]) -> bool:
    """Return whether a better address exists, or an equal one in place of `advertised`.

    An unplugged cable leaves only worse addresses, and so replaces nothing.
    """
    best_rank = min(map(rank_reachability, interfaces), default=None)
    rank = rank_reachability(advertised)
    is_present = any(interface.host == advertised.host for interface in interfaces)
    return best_rank is not None and (best_rank < rank or (best_rank == rank and not is_present))


def list_interfaces() -> list[Interface]:
    """Return an entry for each IPv4 address of each interface that is up."""
    statistics = psutil.net_if_stats()
    return [
        Interface(name, address.address, device.speed)
        for name, addresses in psutil.net_if_addrs().items()
        if (device := statistics.get(name.partition(":")[0])) and device.isup  # eth0:1 is an alias
        for address in addresses
        if address.family == socket.AF_INET
    ]


def get_default_host() -> str:
    """Return this machine's IPv4 address on the LAN, or 127.0.0.1 if it has none."""
    return select_host(list_interfaces())


def parse_coordinator_address(text: str) -> Address:
    """Parse HOST or HOST:PORT."""
    host, separator, port = text.strip().partition(":")
    if not separator:
        port = str(DEFAULT_COORDINATOR_PORT)
    if not host or not port.isdecimal() or not 0 < int(port) < 65536:
        raise ConfigurationError(
            f"coordinator address {text!r} is not HOST or HOST:PORT with a port from 1 to 65535"
        )
    return Address(host, int(port))
