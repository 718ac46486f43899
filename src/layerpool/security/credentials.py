"""A node's key and certificate, as TLS contexts."""

from __future__ import annotations

import asyncio
import logging
import ssl
from collections.abc import Awaitable, Callable
from datetime import UTC, datetime
from pathlib import Path

from cryptography import x509

from layerpool.errors import LayerpoolError
from layerpool.security import certificates
from layerpool.security.authority import PoolAuthority
from layerpool.security.files import write_private_file
from layerpool.security.interface import PeerIdentity
from layerpool.security.tokens import get_pool_id

CREDENTIALS_FILE_NAME = "node.pem"
RENEWAL_CHECK_INTERVAL_S = 3600.0

logger = logging.getLogger(__name__)

CertificateIssuer = Callable[["NodeCredentials", str], Awaitable[str]]
"""Returns a certificate for the identity of the credentials and a new public key."""


def create_tls_context(authority_pem: str | None, is_server: bool = False) -> ssl.SSLContext:
    """Require a certificate from `authority_pem`, with any host name; None verifies nothing."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE if authority_pem is None else ssl.CERT_REQUIRED
    if authority_pem is not None:
        context.load_verify_locations(cadata=authority_pem)
    if is_server:
        context.num_tickets = 0
    return context


class NodeCredentials:
    """Implements `Credentials` from one file: key, node certificate, authority certificate."""

    def __init__(self, path: Path, issuer: CertificateIssuer) -> None:
        self._path = path
        self._issuer = issuer
        try:
            self._certificate, authority = x509.load_pem_x509_certificates(path.read_bytes())
            self._authority_pem = certificates.format_certificate(authority)
            self.identity = certificates.read_identity(self._certificate)
            self.pool_id = get_pool_id(certificates.get_fingerprint(authority))
            self._contexts: list[ssl.SSLContext] = []
            self.server_context = self.create_context(is_server=True)
            self.client_context = self.create_context(is_server=False)
        except (OSError, ValueError, IndexError) as error:
            raise LayerpoolError(f"cannot load the credentials in {path}: {error}") from error

    @property
    def expiry(self) -> datetime:
        return self._certificate.not_valid_after_utc

    def create_context(self, is_server: bool) -> ssl.SSLContext:
        """Return a new context that follows renewals."""
        context = create_tls_context(self._authority_pem, is_server)
        context.load_cert_chain(self._path)
        self._contexts.append(context)
        return context

    def identify_peer(self, certificate_der: bytes) -> PeerIdentity:
        return certificates.identify_peer(certificate_der)

    async def renew_certificate(self) -> None:
        key_pem, public_key_pem = certificates.generate_key()
        certificate_pem = await self._issuer(self, public_key_pem)
        await asyncio.to_thread(
            write_credentials, self._path, key_pem, certificate_pem, self._authority_pem
        )
        self._certificate = certificates.load_certificate(certificate_pem)
        for context in self._contexts:
            context.load_cert_chain(self._path)

    async def renew_forever(self) -> None:
        """Replace the key and the certificate whenever they reach `RENEWAL_AGE`."""
        while True:
            issue_time = self.expiry - certificates.NODE_VALIDITY
            if datetime.now(UTC) - issue_time > certificates.RENEWAL_AGE:
                try:
                    await self.renew_certificate()
                except (LayerpoolError, OSError) as error:
                    logger.warning("certificate renewal failed and will be retried: %s", error)
            await asyncio.sleep(RENEWAL_CHECK_INTERVAL_S)


def write_credentials(path: Path, key_pem: str, certificate_pem: str, authority_pem: str) -> None:
    write_private_file(path, (key_pem + certificate_pem + authority_pem).encode())


def issue_credentials(
    data_directory: Path, authority: PoolAuthority, identity: PeerIdentity
) -> NodeCredentials:
    """Create credentials that `authority` signs and renews within this process."""

    async def issue_certificate(_: NodeCredentials, public_key_pem: str) -> str:
        return authority.issue_node_certificate(identity, public_key_pem)

    path = data_directory / CREDENTIALS_FILE_NAME
    key_pem, public_key_pem = certificates.generate_key()
    certificate_pem = authority.issue_node_certificate(identity, public_key_pem)
    write_credentials(path, key_pem, certificate_pem, authority.nodes.certificate_pem)
    return NodeCredentials(path, issue_certificate)
