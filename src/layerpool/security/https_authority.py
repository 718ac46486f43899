"""The authorities that clients trust for the API's HTTPS port (journal/https.md).

One certificate's constraints cannot permit exactly a name and one of its subdomains. A pool with
such names has a root for each parent domain, and a main root for all other hosts. OpenSSL tries
only one root of a subject, so these have their own subjects, and cross-sign the signing authority.
"""

from __future__ import annotations

import hashlib
import hmac
from collections.abc import Iterable
from dataclasses import dataclass, field

from cryptography import x509

from layerpool.security import certificates
from layerpool.security.name_constraints import create_name_constraints, list_parent_domains


@dataclass(frozen=True)
class _Issuer:
    subject: x509.Name
    key_pem: str = field(repr=False)
    public_key_pem: str
    path_length: int

    def sign_authority(self, authority: _Issuer, hosts: Iterable[str]) -> str:
        return certificates.sign_certificate(
            authority.subject,
            authority.public_key_pem,
            self.subject,
            self.key_pem,
            certificates.NO_EXPIRY,
            constraints=create_name_constraints(hosts),
            path_length=authority.path_length,
        )


@dataclass(frozen=True)
class HttpsAuthority:
    pool_id: str
    token_key: bytes = field(repr=False)
    permitted_hosts: frozenset[str]

    @property
    def certificate_pem(self) -> str:
        """The content of authority.pem."""
        names = list_parent_domains(self.permitted_hosts)
        root = self._derive_main_root() if names else self._derive_signer()
        certificate_pem = root.sign_authority(root, self.permitted_hosts)
        for name in names:
            root = self._derive_name_root(name)
            certificate_pem += root.sign_authority(root, [name])
        return certificate_pem

    def issue_chain(self, public_key_pem: str, hosts: tuple[str, ...]) -> str:
        """Return a server's certificates for `hosts`, of which only the first may be a name.

        They do not depend on `permitted_hosts`, and lead to each root that has ever permitted it.
        """
        signer, name_root = self._derive_signer(), self._derive_name_root(hosts[0])
        certificate_pem = certificates.sign_certificate(
            certificates.create_subject("layerpool API"),
            public_key_pem,
            signer.subject,
            signer.key_pem,
            certificates.get_node_expiry(),
            hosts,
        )
        return (
            certificate_pem
            + name_root.sign_authority(signer, hosts)
            + self._derive_main_root().sign_authority(name_root, hosts)
        )

    def _derive_signer(self) -> _Issuer:
        return self._derive_issuer("", 0)

    def _derive_name_root(self, name: str) -> _Issuer:
        return self._derive_issuer(f" name {hashlib.sha256(name.encode()).hexdigest()[:16]}", 1)

    def _derive_main_root(self) -> _Issuer:
        return self._derive_issuer(" main", 2)

    def _derive_issuer(self, suffix: str, path_length: int) -> _Issuer:
        secret = hmac.digest(self.token_key, f"https{suffix}".encode(), "sha512")
        subject = certificates.create_subject(f"layerpool pool {self.pool_id}{suffix}")
        return _Issuer(subject, *certificates.derive_key(secret), path_length)
