"""What the transport needs from a node's credentials."""

from __future__ import annotations

import ssl
from typing import Literal, NamedTuple, Protocol

Role = Literal["coordinator", "worker"]


class PeerIdentity(NamedTuple):
    name: str
    role: Role
    certificate_id: str  # stays the same across renewals; differs between enrollments


class Credentials(Protocol):
    """Both contexts require a certificate from the pool's authority and ignore host names.

    They stay the same objects when the certificate is renewed.
    """

    @property
    def pool_id(self) -> str: ...

    @property
    def server_context(self) -> ssl.SSLContext: ...

    @property
    def client_context(self) -> ssl.SSLContext: ...

    def identify_peer(self, certificate_der: bytes) -> PeerIdentity: ...
