"""Selects how a coordinator's HTTP port is protected."""

from __future__ import annotations

import contextlib
import socket
import ssl
from pathlib import Path

from layerpool.coordinator.config import CoordinatorConfig
from layerpool.desktop.network import list_interfaces
from layerpool.gateway.https import HttpsSettings, is_loopback
from layerpool.security.authority import PoolAuthority
from layerpool.security.https import issue_server_context, load_server_context


def load_office_context(config: CoordinatorConfig) -> ssl.SSLContext | None:
    if config.https_certificate is None:
        return None
    return load_server_context(config.https_certificate, config.https_key)


def create_https_settings(
    config: CoordinatorConfig, office_context: ssl.SSLContext | None, pool_authority: PoolAuthority
) -> HttpsSettings:
    if office_context is not None:
        return HttpsSettings(office_context, None, config.plain_http)
    authority = pool_authority.derive_https_authority()
    context = issue_server_context(Path(config.data_directory), authority, _list_hosts(config))
    return HttpsSettings(context, authority.certificate_pem, config.plain_http)


def get_api_url(config: CoordinatorConfig, advertised_host: str) -> str:
    is_plain = not config.https_certificate and (config.plain_http or is_loopback(advertised_host))
    return f"{'http' if is_plain else 'https'}://{advertised_host}:{config.http_port}"


def _list_hosts(config: CoordinatorConfig) -> list[str]:
    """Return the addresses and ASCII names by which clients may reach this machine."""
    host_name = socket.gethostname()
    short_name = host_name.partition(".")[0]
    candidates = [
        *(config.get_advertised_address().host, config.local_host, *config.https_names),
        *(interface.host for interface in list_interfaces()),
        *("localhost", host_name, short_name, f"{short_name}.local"),
    ]
    hosts = set()
    for candidate in filter(None, candidates):
        with contextlib.suppress(UnicodeError):  # no URL can hold such a host name
            hosts.add(candidate.encode("idna").decode().lower())
    return sorted(hosts)
