"""The secrets that every coordinator of a pool holds."""

from __future__ import annotations

import hmac
import secrets
from collections.abc import Iterable
from datetime import datetime

import msgspec

from layerpool.security import certificates
from layerpool.security.files import Document
from layerpool.security.https_authority import HttpsAuthority
from layerpool.security.interface import PeerIdentity, Role
from layerpool.security.tokens import JoinToken, get_pool_id
from layerpool.settings import Address

TOKEN_MAC_BYTES = 16
TOKEN_EXPIRY_BYTES = 5


class CertificateAuthority(msgspec.Struct, frozen=True):
    certificate_pem: str
    key_pem: str

    def __repr__(self) -> str:
        return "CertificateAuthority()"

    def issue_certificate(
        self,
        subject_values: tuple[str, ...],
        public_key_pem: str,
        expiry: datetime,
        hosts: tuple[str, ...] = (),
    ) -> str:
        subject = certificates.create_subject(*subject_values)
        issuer = certificates.load_certificate(self.certificate_pem).subject
        return certificates.sign_certificate(
            subject, public_key_pem, issuer, self.key_pem, expiry, hosts
        )


class PoolAuthority(Document):
    """etcd trusts an authority of its own, so that it refuses the certificates of workers."""

    nodes: CertificateAuthority
    etcd: CertificateAuthority
    token_key: bytes  # derives the secrets of join tokens, so that the store holds none

    def __post_init__(self) -> None:
        for authority in (self.nodes, self.etcd):
            certificates.validate_authority(authority.certificate_pem, authority.key_pem)

    def __repr__(self) -> str:
        return f"PoolAuthority({self.pool_id})"

    @property
    def fingerprint(self) -> bytes:
        certificate = certificates.load_certificate(self.nodes.certificate_pem)
        return certificates.get_fingerprint(certificate)

    @property
    def pool_id(self) -> str:
        return get_pool_id(self.fingerprint)

    def issue_node_certificate(self, identity: PeerIdentity, public_key_pem: str) -> str:
        expiry = certificates.get_node_expiry()
        return self.nodes.issue_certificate(identity, public_key_pem, expiry)

    def derive_https_authority(self, hosts: Iterable[str] = ()) -> HttpsAuthority:
        """Return the authority that clients trust for `hosts` and private addresses.

        Its key and name do not depend on `hosts`, so an earlier certificate of it stays usable.
        It signs no worker's certificate. curl and Python accept a common name as a host name, so
        a worker could otherwise enroll under a coordinator's host name and receive API keys.
        """
        return HttpsAuthority(self.pool_id, self.token_key, frozenset(hosts))

    def derive_token_secret(self, role: Role, token_id: str, expiry_s: int | None = None) -> bytes:
        """With `expiry_s`, the secret states and authenticates that Unix time."""
        suffix = b"" if expiry_s is None else expiry_s.to_bytes(TOKEN_EXPIRY_BYTES)
        scope = role if expiry_s is None else f"{role} until {expiry_s}"
        mac = hmac.digest(self.token_key, f"{scope}/{token_id}".encode(), "sha256")
        return mac[:TOKEN_MAC_BYTES] + suffix

    def build_join_token(
        self, role: Role, token_id: str, addresses: tuple[Address, ...], expiry_s: int | None = None
    ) -> JoinToken:
        secret = self.derive_token_secret(role, token_id, expiry_s)
        return JoinToken(role, self.fingerprint, token_id, secret, addresses)


def create_pool_authority() -> PoolAuthority:
    return PoolAuthority(
        nodes=_create_authority("layerpool nodes"),
        etcd=_create_authority("layerpool etcd"),
        token_key=secrets.token_bytes(32),
    )


def create_identity(name: str, role: Role, token_id: str) -> PeerIdentity:
    """The certificate id records the join token, on which revocation depends."""
    certificates.validate_node_name(name)
    return PeerIdentity(name, role, f"{token_id}-{secrets.token_hex(8)}")


def read_token_expiry(secret: bytes) -> int | None:
    """Return the Unix time that `derive_token_secret` has appended, if any."""
    suffix = secret[TOKEN_MAC_BYTES : TOKEN_MAC_BYTES + TOKEN_EXPIRY_BYTES]
    return int.from_bytes(suffix) if suffix else None


def get_token_id(identity: PeerIdentity) -> str:
    return identity.certificate_id.partition("-")[0]


def _create_authority(common_name: str) -> CertificateAuthority:
    key_pem, public_key_pem = certificates.generate_key()
    name = certificates.create_subject(common_name)
    certificate_pem = certificates.sign_certificate(
        name, public_key_pem, name, key_pem, certificates.NO_EXPIRY
    )
    return CertificateAuthority(certificate_pem, key_pem)
