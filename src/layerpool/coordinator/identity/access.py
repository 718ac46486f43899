"""The server side of enrollment, renewal, join tokens and revocation."""

from __future__ import annotations

import asyncio
import contextlib
import hmac
import itertools
import logging
import time
from collections.abc import Callable, Iterable, Iterator

import msgspec

from layerpool import __version__
from layerpool.coordinator.identity.rejoin import RejoinCheck
from layerpool.coordinator.membership.node_directory import ENROLLED_WORKER_PREFIX, load_workers
from layerpool.coordinator.rpc_server import RpcServer
from layerpool.coordinator.state import CoordinatorState, StoreKind
from layerpool.coordinator.storage.beacon import Beacon
from layerpool.coordinator.storage.policy import (
    ModelIdentity,
    PolicyCache,
    PoolPolicy,
    TokenRecord,
    create_token_record,
    format_expiry,
    get_rolling_expiry_s,
)
from layerpool.coordinator.storage.store_guard import StoreGuard
from layerpool.errors import LayerpoolError, UnknownNodeError
from layerpool.protocol.messages import PROTOCOL_VERSION
from layerpool.security.authority import PoolAuthority, create_identity, read_token_expiry
from layerpool.security.certificates import validate_node_name
from layerpool.security.credentials import NodeCredentials
from layerpool.security.enrollment import EnrollWorker, GetAuthorityCertificate, RenewCertificate
from layerpool.security.interface import PeerIdentity, Role
from layerpool.security.rpc import (
    ENROLLMENT_PORT_OFFSET,
    CoordinatorUnavailableError,
    Request,
    call_coordinator,
)
from layerpool.security.tokens import format_join_token
from layerpool.settings import Address
from layerpool.store.interface import Store, StoreUnavailableError

ENROLLED_COORDINATOR_PREFIX = "security/coordinators/"  # also those with an unfinished join
RESTORE_KEY = "security/restored"  # present if valid certificates may lack a record
PROBE_TIMEOUT_S = 1.0

logger = logging.getLogger(__name__)


class EnrollCoordinator(Request):
    """Returns a `CoordinatorGrant`."""

    name: str
    token_id: str
    secret: bytes
    address: Address
    model_digest: str
    tokenizer_digest: str
    is_name_flexible: bool  # if the name is taken, the coordinator adds a suffix
    version: str
    protocol_version: int
    original_tokenizer_digest: str = ""
    address_proofs: list[bytes] = msgspec.field(default_factory=list)  # from the `Beacon`


class CoordinatorGrant(msgspec.Struct):
    authority: PoolAuthority
    identity: PeerIdentity
    store_kind: StoreKind
    addresses: list[Address]


class CreateToken(Request):
    """Returns the join token."""

    role: Role
    label: str
    validity_s: int | None = None  # None: it never expires


class ListAccess(Request):
    """Returns an `AccessListing`."""


class AccessListing(msgspec.Struct):
    policy: PoolPolicy
    workers: list[PeerIdentity]  # the latest enrollment of each name


class RevokeToken(Request):
    token_id: str


class RevokeNode(Request):
    """Returns whether the pool knows the name. Only a restored pool revokes an unknown one."""

    name: str


class ChangeModel(Request):
    model: ModelIdentity
    source: str  # where every coordinator finds the model


def format_pool_token(
    authority: PoolAuthority, policy: PoolPolicy, record: TokenRecord, expiry_s: int | None = None
) -> str:
    addresses = tuple(policy.coordinators.values())
    token = authority.build_join_token(record.role, record.token_id, addresses, expiry_s)
    return format_join_token(token)


def format_current_token(
    authority: PoolAuthority, policy: PoolPolicy | None, role: Role
) -> str | None:
    """Return the token for access.json and the dashboard, or None if all are revoked.

    It expires, except a coordinator's from a record without an expiry, as in an earlier pool.
    """
    record = policy.find_valid_token(role) if policy else None
    if policy is None or record is None:
        return None
    is_permanent = role == "coordinator" and record.expires_at_s is None
    expiry_s = None if is_permanent else get_rolling_expiry_s()
    return format_pool_token(authority, policy, record, expiry_s)


def _generate_names(name: str) -> Iterator[str]:
    yield name
    yield from (f"{name}-{number}" for number in itertools.count(2))


class AccessService:
    def __init__(
        self,
        state: CoordinatorState,
        credentials: NodeCredentials,
        store: Store,
        policies: PolicyCache,
        guard: StoreGuard,
        beacon: Beacon,
        list_etcd_peer_names: Callable[[], Iterable[str]] = tuple,
        rejoin_check: RejoinCheck | None = None,
    ) -> None:
        """`list_etcd_peer_names` and `rejoin_check` are for managed etcd."""
        self._rejoin_check = rejoin_check
        self._authority = state.authority
        self._store_kind = state.store_kind
        self._credentials = credentials
        self._store = store
        self._policies = policies
        self._guard = guard
        self._beacon = beacon
        self._list_etcd_peer_names = list_etcd_peer_names
        self._granted_addresses: dict[str, Address] = {}  # the policy has them only after the join

    def register_handlers(self, server: RpcServer) -> None:
        server.add_handler(GetAuthorityCertificate, "anyone", self._get_authority_certificate)
        server.add_handler(EnrollWorker, "anyone", self._enroll_worker)
        server.add_handler(EnrollCoordinator, "anyone", self._enroll_coordinator)
        server.add_handler(RenewCertificate, "node", self._renew_certificate)
        server.add_handler(CreateToken, "coordinator", self._create_token)
        server.add_handler(ListAccess, "coordinator", self._list_access)
        server.add_handler(RevokeToken, "coordinator", self._revoke_token)
        server.add_handler(RevokeNode, "coordinator", self._revoke_node)
        server.add_handler(ChangeModel, "coordinator", self._change_model)

    async def _get_authority_certificate(self, _: Request, peer: object) -> str:
        return self._authority.nodes.certificate_pem

    async def _enroll_worker(self, request: EnrollWorker, peer: object) -> str:
        try:
            identity, policy = await self._authorize_enrollment(request, "worker")
        except StoreUnavailableError as error:
            stored = request.stored_identity
            if stored and self._guard.is_refusing and not self._policies.is_revoked(stored):
                # Only a worker that stops retrying connects, and so can confirm the store.
                raise LayerpoolError(f"{error}; the next start enrolls again") from error
            raise
        if identity.name in policy.coordinators and not request.is_name_flexible:
            raise LayerpoolError(f"{identity.name} is a coordinator's name; pass another --name")
        workers = await load_workers(self._store, request.name)
        for name in _generate_names(request.name):
            key, identity = ENROLLED_WORKER_PREFIX + name, identity._replace(name=name)
            is_taken = name in workers or name in policy.coordinators
            if request.is_name_flexible and (is_taken or policy.is_revoked(identity)):
                continue
            certificate_pem = self._authority.issue_node_certificate(
                identity, request.public_key_pem
            )
            conditions = {key: 0} if request.is_name_flexible else {}
            if await self._store.commit({key: msgspec.json.encode(identity)}, (), conditions):
                break
        await self._guard.record_access_change()
        logger.info("enrolled worker %s with token %s", identity.name, request.token_id)
        return certificate_pem

    async def _enroll_coordinator(
        self, request: EnrollCoordinator, peer: object
    ) -> CoordinatorGrant:
        identity, policy = await self._authorize_enrollment(request, "coordinator")
        if request.protocol_version != PROTOCOL_VERSION:
            message = (
                f"{request.name!r} runs layerpool {request.version} with protocol "
                f"{request.protocol_version}, but {self._credentials.identity.name!r} runs "
                f"layerpool {__version__} with protocol {PROTOCOL_VERSION}"
            )
            logger.warning("refused %r: %s", request.name, message)
            raise LayerpoolError(message)
        if self._store_kind == "sqlite":
            raise LayerpoolError(
                "this pool's store is SQLite, which supports one coordinator; restart the first "
                "coordinator with --replicated"
            )
        model = ModelIdentity(
            "",
            request.model_digest,
            request.tokenizer_digest,
            original_tokenizer_digest=request.original_tokenizer_digest,
        )
        policy.check_model(model)
        worker_names = await self._load_conflicting_names(request, policy)
        if request.is_name_flexible:
            name = self._select_coordinator_name(request, policy, worker_names)
            identity = identity._replace(name=name)
        elif identity.name in worker_names:
            raise LayerpoolError(f"{identity.name} is a worker's name; pass another --name")
        address = policy.coordinators.get(identity.name, request.address)
        if address != request.address:
            with contextlib.suppress(CoordinatorUnavailableError):
                context = self._credentials.client_context
                probe = GetAuthorityCertificate()
                await call_coordinator(address, context, probe, str, PROBE_TIMEOUT_S)
                raise LayerpoolError(
                    f"coordinator {identity.name} is running at {address}; pass another --name"
                )
        logger.info("enrolled coordinator %s with token %s", identity.name, request.token_id)
        self._granted_addresses[identity.name] = request.address
        # The store may need this very coordinator to regain its quorum.
        with contextlib.suppress(StoreUnavailableError, TimeoutError):
            async with asyncio.timeout(2 * PROBE_TIMEOUT_S):
                value = msgspec.json.encode(identity)
                await self._store.commit({ENROLLED_COORDINATOR_PREFIX + identity.name: value})
        addresses = list(policy.coordinators.values())
        return CoordinatorGrant(self._authority, identity, self._store_kind, addresses)

    async def _load_conflicting_names(
        self, request: EnrollCoordinator, policy: PoolPolicy
    ) -> set[str]:
        """Return the workers' names that start with `request.name`; none without a quorum."""
        workers: dict[str, PeerIdentity] = {}
        if policy.coordinators.get(request.name) != request.address:
            with contextlib.suppress(StoreUnavailableError, TimeoutError):
                async with asyncio.timeout(PROBE_TIMEOUT_S):
                    workers = await load_workers(self._store, request.name)
        names = {name for name, identity in workers.items() if not policy.is_revoked(identity)}
        return names - policy.coordinators.keys()

    def _select_coordinator_name(
        self, request: EnrollCoordinator, policy: PoolPolicy, worker_names: set[str]
    ) -> str:
        """Return the name that the requester's address already has, or else an unused one.

        A machine that has lost its disk is known by its address, not by its host name.
        """
        addresses = {
            name: address
            for name, address in self._granted_addresses.items()
            if name not in policy.revoked_nodes
        } | policy.coordinators
        for name, address in addresses.items():
            is_revoked = policy.get_revoked_certificates().is_revoked(name, request.token_id)
            if address == request.address and not is_revoked:
                return name
        taken_names = {*addresses, *policy.revoked_nodes, *worker_names}
        return next(name for name in _generate_names(request.name) if name not in taken_names)

    async def _authorize_enrollment(
        self, request: EnrollWorker | EnrollCoordinator, role: Role
    ) -> tuple[PeerIdentity, PoolPolicy]:
        expiry_s = read_token_expiry(request.secret)
        expected_secret = self._authority.derive_token_secret(role, request.token_id, expiry_s)
        if not hmac.compare_digest(request.secret, expected_secret):
            raise LayerpoolError(f"the join token is not a {role} token of this pool")
        identity = create_identity(request.name, role, request.token_id)
        is_quorum_needed = False
        try:
            async with asyncio.timeout(2 * PROBE_TIMEOUT_S):
                policy = await self._policies.refresh_policy(self._store)
        except (StoreUnavailableError, TimeoutError) as error:
            # The store may need this very coordinator to regain its quorum.
            if role == "worker" or self._rejoin_check is None or self._policies.current is None:
                raise StoreUnavailableError("the store is unavailable") from error
            policy = self._policies.current
            is_quorum_needed = len({*policy.coordinators, *self._list_etcd_peer_names()}) > 1
        if self._guard.is_refusing or not is_quorum_needed:
            await self._guard.require_current_store()  # an old copy may lack a revocation
        record = policy.find_token(request.token_id)
        if (
            record is None
            or record.is_revoked
            or (is_quorum_needed and await self._is_revoked_elsewhere(request))
        ):
            raise LayerpoolError(f"join token {request.token_id} is revoked")
        is_rolling = expiry_s is not None
        expiry_s = record.expires_at_s if expiry_s is None else expiry_s
        is_expired = expiry_s is not None and time.time() >= expiry_s
        if is_expired and not (is_rolling and await self._is_rejoining(request, policy)):
            assert expiry_s is not None
            raise LayerpoolError(
                f"join token {request.token_id} expired at {format_expiry(expiry_s)}; take the "
                "current one from a coordinator's access.json, or run `layerpool token create`"
            )
        if policy.is_revoked(identity) and not request.is_name_flexible:  # else it gets a suffix
            raise LayerpoolError(
                f"node {identity.name} is revoked; it needs a token from `layerpool token create`"
            )
        return identity, policy

    async def _is_rejoining(
        self, request: EnrollWorker | EnrollCoordinator, policy: PoolPolicy
    ) -> bool:
        """Return whether the requester listens at the address of one of the pool's coordinators.

        That one has lost its disk. It rejoins unattended, with the token of its first start.
        """
        addresses = policy.coordinators.values()
        if not isinstance(request, EnrollCoordinator) or request.address not in addresses:
            return False
        if self._beacon.compute_address_proof(request.address) not in request.address_proofs:
            await self._beacon.send_datagrams([request.address])
            raise CoordinatorUnavailableError(
                f"join token {request.token_id} has expired, so it needs a UDP datagram to reach "
                f"{request.address.host}:{request.address.port + ENROLLMENT_PORT_OFFSET}"
            )
        return True

    async def _is_revoked_elsewhere(self, request: EnrollWorker | EnrollCoordinator) -> bool:
        """Return whether a worker or a peer knows that the token of `request` is revoked."""
        assert isinstance(request, EnrollCoordinator) and self._rejoin_check is not None
        if await self._guard.has_witnessed_revocation(request.token_id):
            return True
        return await self._rejoin_check.has_peer_revoked_token(
            request.token_id, request.address, request.address_proofs
        )

    async def _renew_certificate(self, request: RenewCertificate, peer: PeerIdentity) -> str:
        (await self._policies.refresh_policy(self._store)).check_not_revoked(peer)
        return self._authority.issue_node_certificate(peer, request.public_key_pem)

    async def _update_policy(
        self, author: PeerIdentity, modify: Callable[[PoolPolicy], None]
    ) -> PoolPolicy:
        """Commit the change, on condition that `author` is not revoked."""

        def modify_as_author(policy: PoolPolicy) -> None:
            policy.check_not_revoked(author)
            modify(policy)

        self._guard.check_not_outdated()  # the current store would lack the change
        policy = await self._policies.update_policy(self._store, modify_as_author)
        await self._guard.record_access_change()
        return policy

    async def _create_token(self, request: CreateToken, peer: PeerIdentity) -> str:
        record = create_token_record(request.role, request.label[:200], request.validity_s)
        policy = await self._update_policy(peer, lambda policy: policy.tokens.append(record))
        return format_pool_token(self._authority, policy, record)

    async def _list_access(self, _: Request, peer: object) -> AccessListing:
        workers = sorted((await load_workers(self._store)).values())
        return AccessListing(await self._policies.refresh_policy(self._store), workers)

    async def _change_model(self, request: ChangeModel, peer: PeerIdentity) -> None:
        await self._update_policy(
            peer, lambda policy: policy.change_model(request.model, request.source)
        )

    async def _revoke_token(self, request: RevokeToken, peer: PeerIdentity) -> None:
        def mark_revoked(policy: PoolPolicy) -> None:
            record = policy.find_token(request.token_id)
            if record is None:
                raise LayerpoolError(f"the pool has no join token with id {request.token_id!r}")
            record.is_revoked = True

        await self._update_policy(peer, mark_revoked)

    async def _revoke_node(self, request: RevokeNode, peer: PeerIdentity) -> bool:
        name = request.name
        if name == self._credentials.identity.name:
            raise LayerpoolError(f"revoke coordinator {name} from another coordinator")
        if not (is_known := await self._is_known_node(name)):
            if await self._store.get(RESTORE_KEY) is None:
                raise UnknownNodeError(f"no node named {name!r} has enrolled in this pool")
            validate_node_name(name)

        def mark_revoked(policy: PoolPolicy) -> None:
            policy.coordinators.pop(name, None)
            policy.https_hosts.pop(name, None)
            policy.revoked_nodes[name] = len(policy.tokens)

        await self._update_policy(peer, mark_revoked)
        return is_known

    async def _is_known_node(self, name: str) -> bool:
        policy = await self._policies.refresh_policy(self._store)
        return (
            name in {*policy.coordinators, *policy.revoked_nodes, *self._granted_addresses}
            or name in self._list_etcd_peer_names()
            or name in await load_workers(self._store, name)
            or await self._store.get(ENROLLED_COORDINATOR_PREFIX + name) is not None
        )
