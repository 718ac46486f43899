"""The secrets that every coordinator of a pool holds."""

from __future__ import annotations

import hmac
import secrets
from datetime import datetime

import msgspec

from layerpool.security import certificates
from layerpool.security.files import Document
from layerpool.security.interface import PeerIdentity, Role
from layerpool.security.tokens import JoinToken, get_pool_id
from layerpool.settings import Address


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

    def derive_https_authority(self) -> CertificateAuthority:
        """Return the authority that clients trust, which is equal on all coordinators.

        It signs no worker's certificate. curl and Python accept a common name as a host name, so
        a worker could otherwise enroll under a coordinator's host name and receive API keys.
        """
        key_pair = certificates.derive_key(hmac.digest(self.token_key, b"https", "sha512"))
        return _create_authority(f"layerpool pool {self.pool_id}", key_pair)

    def derive_token_secret(self, role: Role, token_id: str) -> bytes:
        return hmac.digest(self.token_key, f"{role}/{token_id}".encode(), "sha256")[:16]

    def build_join_token(
        self, role: Role, token_id: str, addresses: tuple[Address, ...]
    ) -> JoinToken:
        secret = self.derive_token_secret(role, token_id)
        return JoinToken(role, self.fingerprint, token_id, secret, addresses)


def create_pool_authority() -> PoolAuthority:
    return PoolAuthority(
        nodes=_create_authority("layerpool nodes", certificates.generate_key()),
        etcd=_create_authority("layerpool etcd", certificates.generate_key()),
        token_key=secrets.token_bytes(32),
    )


def create_identity(name: str, role: Role, token_id: str) -> PeerIdentity:
    """The certificate id records the join token, on which revocation depends."""
    certificates.validate_node_name(name)
    return PeerIdentity(name, role, f"{token_id}-{secrets.token_hex(8)}")


def get_token_id(identity: PeerIdentity) -> str:
    return identity.certificate_id.partition("-")[0]


def _create_authority(common_name: str, key_pair: tuple[str, str]) -> CertificateAuthority:
    key_pem, public_key_pem = key_pair
    name = certificates.create_subject(common_name)
    certificate_pem = certificates.sign_certificate(
        name, public_key_pem, name, key_pem, certificates.NO_EXPIRY
    )
    return CertificateAuthority(certificate_pem, key_pem)
