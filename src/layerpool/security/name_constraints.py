"""The hosts for which clients trust a pool's HTTPS authority (journal/https.md)."""

from __future__ import annotations

import re
from collections.abc import Collection, Iterable
from ipaddress import IPv4Address, IPv4Network, IPv6Address, ip_address, ip_network

from cryptography import x509

# No website of the internet has one of these addresses. They are always permitted, so a client's
# copy of the authority also verifies coordinators that join or move later.
PRIVATE_NETWORKS = tuple(
    map(
        IPv4Network,
        (
            *("10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16"),
            *("100.64.0.0/10", "127.0.0.0/8", "169.254.0.0/16"),
        ),
    )
)
PUBLIC_PREFIX_LENGTHS = {4: 24, 6: 64}  # by IP version; DHCP may assign a neighbouring address
_NAME_PATTERN = re.compile(r"((?!-)[\w-]{1,63}(?<!-)\.)*(?!-|\d+\Z)[\w-]{1,63}(?<!-)", re.ASCII)


def parse_address(host: str) -> IPv4Address | IPv6Address | None:
    """Return None if `host` is a name."""
    try:
        return ip_address(host)
    except ValueError:
        return None


def is_valid_host(host: str) -> bool:
    """A single malformed name makes Firefox and rustls reject the whole authority."""
    return parse_address(host) is not None or _NAME_PATTERN.fullmatch(host) is not None


def is_private_address(host: str) -> bool:
    address = parse_address(host)
    return address is not None and any(address in network for network in PRIVATE_NETWORKS)


def list_parent_domains(hosts: Collection[str]) -> list[str]:
    """Return the names in `hosts` that have a subdomain in `hosts`, except `localhost`.

    No constraint permits both without permitting all subdomains, so each needs its own root.
    """
    names = {host for host in hosts if parse_address(host) is None} - {"localhost"}
    return sorted(name for name in names if any(other.endswith(f".{name}") for other in names))


def create_name_constraints(hosts: Iterable[str]) -> x509.NameConstraints:
    """Permit the private networks, `localhost` and `hosts`, in an order that `hosts` does not set.

    A permitted name includes its subdomains, and a desktop may be named `dev` or `app`. So they are
    excluded. Those of `localhost`, which are no websites, stay if one of them is in `hosts`.
    The names of `list_parent_domains` are left out.
    """
    public_hosts = {"localhost", *(host for host in hosts if not is_private_address(host))}
    public_hosts.difference_update(list_parent_domains(public_hosts))
    names = sorted(host for host in public_hosts if parse_address(host) is None)
    public_networks = {
        ip_network((address, PUBLIC_PREFIX_LENGTHS[address.version]), strict=False)
        for address in filter(None, map(parse_address, public_hosts))
    }
    networks = [*PRIVATE_NETWORKS, *sorted(public_networks, key=str)]
    suffixes = [f".{name}" for name in names]
    excluded = [x for x in suffixes if not any(name.endswith(x) for name in names)]
    return x509.NameConstraints(
        [*map(x509.DNSName, names), *map(x509.IPAddress, networks)],
        [*map(x509.DNSName, excluded)],
    )
