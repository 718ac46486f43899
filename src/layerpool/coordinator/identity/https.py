"""Selects how a coordinator's HTTP port is protected, and keeps its certificates current."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import socket
import ssl
from pathlib import Path

from layerpool.coordinator.config import CoordinatorConfig
from layerpool.coordinator.storage.policy import PolicyCache
from layerpool.desktop.disk import describe_disk_error
from layerpool.desktop.network import list_interfaces
from layerpool.gateway.https import HttpsSettings, is_loopback
from layerpool.security.authority import PoolAuthority
from layerpool.security.files import write_private_file
from layerpool.security.https import AUTHORITY_FILE_NAME, ServerCertificates, load_server_context
from layerpool.security.name_constraints import is_private_address, is_valid_host

HOST_POLL_INTERVAL_S = 1.0
DISK_RETRY_DELAY_S = 30.0

logger = logging.getLogger(__name__)


def load_custom_tls_context(config: CoordinatorConfig) -> ssl.SSLContext | None:
    if config.https_certificate is None:
        return None
    return load_server_context(config.https_certificate, config.https_key)


def get_api_url(config: CoordinatorConfig, advertised_host: str) -> str:
    is_plain = not config.https_certificate and (config.plain_http or is_loopback(advertised_host))
    return f"{'http' if is_plain else 'https'}://{advertised_host}:{config.http_port}"


def list_declared_hosts(config: CoordinatorConfig, advertised_host: str) -> list[str]:
    """Return the ASCII names and public addresses that the authority must permit."""
    host_name = socket.gethostname()
    short_name = host_name.partition(".")[0]
    candidates = [
        *(advertised_host, config.local_host, *config.https_names),
        *(host_name, short_name, f"{short_name}.local"),
    ]
    hosts = set()
    for candidate in filter(None, candidates):
        with contextlib.suppress(UnicodeError):  # no URL can hold such a host name
            hosts.add(candidate.encode("idna").decode().lower().removesuffix("."))
    return sorted(host for host in hosts if is_valid_host(host) and not is_private_address(host))


class HttpsPort:
    """`settings` follows this machine's addresses, and the names of the pool's coordinators."""

    def __init__(
        self,
        config: CoordinatorConfig,
        custom_tls_context: ssl.SSLContext | None,
        authority: PoolAuthority,
        policies: PolicyCache,
        advertised_host: str,
    ) -> None:
        self._authority = authority
        self._policies = policies
        self._data_directory = Path(config.data_directory)
        self._declared_hosts = list_declared_hosts(config, advertised_host)
        self._configured_hosts = (advertised_host, config.local_host, *config.https_names)
        self._issued_hosts: tuple[set[str], set[str]] | None = None
        self._certificates = (
            None if custom_tls_context else ServerCertificates(self._data_directory)
        )
        context = self._certificates.context if self._certificates else custom_tls_context
        self.settings = HttpsSettings(context, None, config.plain_http)
        self._update_certificates()

    async def follow_hosts_forever(self) -> None:
        while True:
            await asyncio.sleep(HOST_POLL_INTERVAL_S)
            try:
                await asyncio.to_thread(self._update_certificates)
            except OSError as error:
                cause = describe_disk_error(error, self._data_directory)
                logger.error("cannot renew the HTTPS certificate in %s", cause)
                await asyncio.sleep(DISK_RETRY_DELAY_S)

    def _update_certificates(self) -> None:
        if self._certificates is None:
            return
        # Any public address of an interface, as a VPN adds, would invalidate the whole certificate
        # for a client whose copy of the authority does not permit it.
        addresses = [*self._configured_hosts, *(item.host for item in list_interfaces())]
        own_hosts = {"localhost", *self._declared_hosts, *filter(is_private_address, addresses)}
        policy = self._policies.current
        pool_hosts = set(self._declared_hosts).union(*policy.https_hosts.values() if policy else ())
        if (own_hosts, pool_hosts) == self._issued_hosts:
            return
        authority = self._authority.derive_https_authority(pool_hosts)
        self._certificates.issue_certificates(authority, own_hosts)
        if (authority_pem := authority.certificate_pem) != self.settings.authority_pem:
            write_private_file(self._data_directory / AUTHORITY_FILE_NAME, authority_pem.encode())
            self.settings.authority_pem = authority_pem
        self._issued_hosts = own_hosts, pool_hosts
