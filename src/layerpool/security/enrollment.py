"""The client side of enrollment and certificate renewal."""

from __future__ import annotations

import asyncio
import logging
import random
import time
from collections.abc import Callable, Iterable
from datetime import UTC, datetime
from enum import Enum, auto
from pathlib import Path
from typing import TypeVar

import msgspec

from layerpool.errors import LayerpoolError
from layerpool.security import certificates
from layerpool.security.authority import get_token_id
from layerpool.security.credentials import (
    CREDENTIALS_FILE_NAME,
    CertificateIssuer,
    NodeCredentials,
    create_tls_context,
    write_credentials,
)
from layerpool.security.interface import PeerIdentity
from layerpool.security.rpc import (
    CoordinatorUnavailableError,
    Request,
    RequestRefusedError,
    call_coordinator,
)
from layerpool.security.tokens import JoinToken, parse_join_token
from layerpool.settings import Address

CONTACT_TIMEOUT_S = 3.0
WARNING_INTERVAL_S = 30.0

logger = logging.getLogger(__name__)

T = TypeVar("T")


class CloneEvidence(Enum):
    """Why a worker's stored credentials may be those of another desktop."""

    NONE = auto()
    HOST_NAME = auto()  # it differs from that at the enrollment; a renamed desktop's does too
    NAME_CONFLICT = auto()  # another process is connected with them


class GetAuthorityCertificate(Request):
    """Returns the certificate that a join token pins. Needs no credentials."""


class EnrollWorker(Request):
    """Returns a certificate."""

    name: str
    token_id: str
    secret: bytes
    public_key_pem: str
    is_name_flexible: bool = False  # if the name is taken, the coordinator adds a suffix
    stored_identity: PeerIdentity | None = None  # that the worker keeps after a refusal


class RenewCertificate(Request):
    """Returns a certificate with the identity of the caller's current one."""

    public_key_pem: str


async def call_with_token(
    token: JoinToken,
    get_addresses: Callable[[], Iterable[Address]],
    request: Request,
    result_type: type[T],
) -> tuple[T, str]:
    """Retry until a coordinator of the token's pool answers.

    Returns the result and the authority's certificate. `request` is sent only to a peer that has
    proved a coordinator's certificate from the authority that `token` pins.
    """
    unverified_context = create_tls_context(None)
    warning_time_s = time.monotonic() + CONTACT_TIMEOUT_S
    delay_s = 0.1
    while True:
        errors = []
        for address in dict.fromkeys([*get_addresses(), *token.addresses]):
            try:
                authority_pem = await call_coordinator(
                    address, unverified_context, GetAuthorityCertificate(), str, CONTACT_TIMEOUT_S
                )
                authority = certificates.load_certificate(authority_pem)
                if certificates.get_fingerprint(authority) != token.fingerprint:
                    raise ValueError("its certificate authority is not the one in the join token")
                # Trust only the pinned certificate, not any that follows it in the response.
                authority_pem = certificates.format_certificate(authority)
                context = create_tls_context(authority_pem)
                return await call_coordinator(address, context, request, result_type), authority_pem
            except CoordinatorUnavailableError as error:
                errors.append(str(error))
            except ValueError as error:
                errors.append(f"{address}: {error}")
        if time.monotonic() >= warning_time_s:
            warning_time_s = time.monotonic() + WARNING_INTERVAL_S
            logger.warning("enrollment is waiting for a coordinator: %s", "; ".join(errors))
        await asyncio.sleep(delay_s * random.uniform(0.5, 1.0))
        delay_s = min(2 * delay_s, 2.0)


async def load_or_enroll(
    data_directory: Path,
    name: str | None,
    join_token: str | None,
    coordinator_addresses: Iterable[Address] = (),
    default_name: str = "worker",
    clone_evidence: CloneEvidence = CloneEvidence.NONE,
) -> NodeCredentials:
    """Return a worker's stored credentials, or enroll if they do not match `name` and the token.

    Without `name`, an enrolled worker keeps its name, and a new one proposes `default_name`.
    So does a clone: after `HOST_NAME` with a new token, and after `NAME_CONFLICT` with any token.
    `coordinator_addresses` is iterated again at each attempt, so the caller may extend it.
    """
    certificates.validate_node_name(name or default_name)
    path = data_directory / CREDENTIALS_FILE_NAME
    token = None if join_token is None else parse_join_token(join_token)

    async def request_renewal(credentials: NodeCredentials, public_key_pem: str) -> str:
        errors = []
        for address in [*coordinator_addresses, *(token.addresses if token else ())]:
            try:
                request = RenewCertificate(public_key_pem)
                return await call_coordinator(address, credentials.client_context, request, str)
            except CoordinatorUnavailableError as error:
                errors.append(str(error))
        raise CoordinatorUnavailableError(f"no coordinator answered: {'; '.join(errors)}")

    if token is not None and token.role != "worker":
        raise LayerpoolError("--join has a coordinator token; a worker needs a worker token")
    stored: NodeCredentials | None = None
    try:
        stored = _load_worker_credentials(path, name, request_renewal)
    except LayerpoolError as error:
        if token is None:
            raise LayerpoolError(f"{error}; pass --join with a worker token") from error
    if token is None:
        assert stored is not None
        return stored
    if stored and stored.pool_id != token.pool_id:
        stored = None
    if stored and clone_evidence is CloneEvidence.NONE:
        name = stored.identity.name
    if stored and stored.expiry < datetime.now(UTC):
        stored = None
    is_same_token = stored and get_token_id(stored.identity) == token.token_id
    if stored and is_same_token and clone_evidence is not CloneEvidence.NAME_CONFLICT:
        return stored

    data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    key_pem, public_key_pem = certificates.generate_key()
    request = EnrollWorker(
        name or default_name, token.token_id, token.secret, public_key_pem, name is None
    )
    if stored and clone_evidence is not CloneEvidence.NAME_CONFLICT:
        request = msgspec.structs.replace(request, stored_identity=stored.identity)
    try:
        certificate_pem, authority_pem = await call_with_token(
            token, lambda: coordinator_addresses, request, str
        )
    except RequestRefusedError as error:
        if stored is None:
            raise
        logger.warning("keeping the stored credentials, because enrollment failed: %s", error)
        return stored
    write_credentials(path, key_pem, certificate_pem, authority_pem)
    return NodeCredentials(path, request_renewal)


def _load_worker_credentials(
    path: Path, name: str | None, issuer: CertificateIssuer
) -> NodeCredentials:
    if not path.exists():
        raise LayerpoolError(f"this node is not enrolled: {path} does not exist")
    credentials = NodeCredentials(path, issuer)
    identity = credentials.identity
    if (identity.name, identity.role) != (name or identity.name, "worker"):
        raise LayerpoolError(
            f"{path} belongs to {identity.role} {identity.name}, not to {name or 'a worker'}"
        )
    return credentials
