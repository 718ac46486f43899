"""What a coordinator needs before it can serve: identity, store, policy and enrollment port."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

from layerpool.coordinator.administration.backup import (
    PrepareBackup,
    delete_stale_snapshots,
    prepare_backup,
    release_etcd_for_restore,
)
from layerpool.coordinator.administration.model_change import CheckModel, check_model_access
from layerpool.coordinator.commands import GetDirectoryId, get_directory_id
from layerpool.coordinator.config import CoordinatorConfig
from layerpool.coordinator.identity.access import AccessService
from layerpool.coordinator.identity.bootstrap import resolve_state, select_store_kind
from layerpool.coordinator.identity.https import list_declared_hosts
from layerpool.coordinator.identity.name_holder import NameRegistration
from layerpool.coordinator.identity.rejoin import RejoinCheck
from layerpool.coordinator.membership.node_directory import load_workers
from layerpool.coordinator.rpc_server import RpcServer
from layerpool.coordinator.state import (
    POLICY_FILE_NAME,
    SQLITE_FILE_NAME,
    STATE_FILE_NAME,
    CoordinatorState,
    StoreKind,
)
from layerpool.coordinator.storage.beacon import open_beacon
from layerpool.coordinator.storage.etcd.disk_quota import DiskQuota
from layerpool.coordinator.storage.etcd.maintenance import EtcdMaintenance
from layerpool.coordinator.storage.etcd.member import EtcdMember
from layerpool.coordinator.storage.etcd.peer_list import PeerList
from layerpool.coordinator.storage.etcd.process import get_client_url
from layerpool.coordinator.storage.etcd.rollback import RollbackDetector
from layerpool.coordinator.storage.policy import (
    ModelIdentity,
    PolicyCache,
    PoolPolicy,
)
from layerpool.coordinator.storage.pool_store import open_pool_store
from layerpool.coordinator.storage.store_copy import copy_to_etcd
from layerpool.coordinator.storage.store_guard import ConfirmStore, StoreGuard
from layerpool.desktop.disk import DiskError, check_directory
from layerpool.errors import LayerpoolError
from layerpool.migrations.etcd_history import convert_member_files
from layerpool.migrations.local_usage import import_local_usage
from layerpool.migrations.runner import migrate_store
from layerpool.security.credentials import NodeCredentials, issue_credentials
from layerpool.security.files import sync_directory, write_document
from layerpool.settings import Address
from layerpool.store.etcd import EtcdStore
from layerpool.store.etcd_client import create_external_client
from layerpool.store.interface import StoreUnavailableError
from layerpool.store.sqlite import SqliteStore, delete_database
from layerpool.transport.tasks import run_concurrently, run_in_background

DISK_CHECK_INTERVAL_S = 2.0
DISK_ERROR_INTERVAL_S = 30.0
STORE_WARNING_INTERVAL_S = 60.0
MIN_FREE_BYTES = 20_000_000
PROBE_KEY = "absent"

logger = logging.getLogger(__name__)

T = TypeVar("T")


@dataclass(frozen=True)
class CoordinatorNode:
    state: CoordinatorState
    address: Address  # advertised
    credentials: NodeCredentials
    store: SqliteStore | EtcdStore
    policies: PolicyCache
    member: EtcdMember | None
    rollback_detector: RollbackDetector
    guard: StoreGuard
    registration: NameRegistration | None = None  # on an existing etcd


async def retry_until_available(operation: Callable[[], Awaitable[T]]) -> T:
    warning_time_s = 0.0
    while True:
        try:
            return await operation()
        except StoreUnavailableError as error:
            if time.monotonic() >= warning_time_s:
                logger.warning("waiting for the store: %s", error)
                warning_time_s = time.monotonic() + STORE_WARNING_INTERVAL_S
            await asyncio.sleep(0.2)


@contextlib.asynccontextmanager
async def open_node(
    config: CoordinatorConfig, model: ModelIdentity
) -> AsyncIterator[CoordinatorNode]:
    """Open the coordinator's identity, store, policy and enrollment port.

    A first start waits for the store. A restart does not, so that clients get a 503.
    """
    data_directory = Path(config.data_directory)
    listen_address = Address(config.host, config.port)
    address = config.get_advertised_address()
    async with contextlib.AsyncExitStack() as stack:
        beacon = await stack.enter_async_context(open_beacon(listen_address))
        state, seed_addresses = await resolve_state(config, model, beacon)
        assert state.identity is not None
        policies = PolicyCache(data_directory / POLICY_FILE_NAME)
        credentials = issue_credentials(data_directory, state.authority, state.identity)
        convert_member_files(data_directory)
        peer_list = PeerList(config, address, credentials, policies, beacon, seed_addresses)
        server = RpcServer(credentials, peer_list.is_revoked)
        rollback_detector = RollbackDetector(state, peer_list, beacon)
        if state.store_kind == "sqlite":
            await rollback_detector.check_sqlite_store(data_directory)
        store_kind = select_store_kind(config, state.store_kind)

        member, registration, rejoin_check = None, None, None
        store: SqliteStore | EtcdStore
        sqlite_store = None
        if state.store_kind == "sqlite" or (data_directory / SQLITE_FILE_NAME).exists():
            store = sqlite_store = await stack.enter_async_context(open_pool_store(data_directory))
            if store_kind != state.store_kind:  # after the move, `change-model` needs a coordinator
                (await policies.refresh_policy(store)).check_model(model)
        if store_kind == "replicated":
            member = EtcdMember(config, state.authority, peer_list, beacon)
            if state.store_kind == "sqlite":
                member.prepare_new_cluster()
            member.register_handlers(server)
            rejoin_check = RejoinCheck(peer_list, policies, beacon)
            rejoin_check.register_handlers(server)
            store = EtcdStore(member.create_cluster_client(), state.authority.pool_id)
        elif store_kind == "external":
            client = create_external_client(
                config.etcd_endpoints,
                config.etcd_authority,
                config.etcd_certificate,
                config.etcd_key,
            )
            store = EtcdStore(client, state.authority.pool_id)
            registration = NameRegistration(store, state.identity.name, address)
        write_document(data_directory / STATE_FILE_NAME, state)
        stack.push_async_callback(store.close)
        guard = StoreGuard(
            state.authority,
            store,
            policies,
            data_directory,
            store_kind,
            lambda: load_workers(store),
            lambda: _has_peers(policies.current, peer_list if member else None),
        )
        node = CoordinatorNode(
            state,
            address,
            credentials,
            store,
            policies,
            member,
            rollback_detector,
            guard,
            registration,
        )

        delete_stale_snapshots(data_directory)
        if member is not None:
            await stack.enter_async_context(run_in_background(member.run()))
        if isinstance(store, EtcdStore) and sqlite_store is not None:
            await _move_to_etcd(node, sqlite_store, store, store_kind, data_directory)
        _register_local_handlers(server, node, data_directory)
        access = AccessService(
            state,
            credentials,
            store,
            policies,
            guard,
            beacon,
            lambda: peer_list.file.peers,
            rejoin_check,
        )
        access.register_handlers(server)
        stack.callback((await server.start_listener(listen_address)).close)

        async def register_node() -> None:
            https_hosts = list_declared_hosts(config, address.host)
            await retry_until_available(lambda: _register_node(node, model, https_hosts))

        async def maintain_node() -> None:
            await register_node()
            await run_concurrently(
                guard.synchronize_forever(),
                _clean_up_store(store, data_directory),
                policies.refresh_forever(store),
            )

        if registration is not None:
            with contextlib.suppress(StoreUnavailableError):
                await registration.wait_until_free()
        # Only the store can refuse a model: the copy of the policy may predate a change.
        # A new or restored pool has no address for its join tokens before the registration.
        policy = policies.current
        is_registered = policy and policy.coordinators and policy.is_known_model(model)
        needs_store = store_kind == "sqlite" or not is_registered
        if needs_store:
            await register_node()
            if member is not None:
                await member.wait_until_voting()
        tasks = [maintain_node(), credentials.renew_forever(), _monitor_disk(data_directory)]
        if isinstance(store, EtcdStore):
            name = credentials.identity.name
            quota = DiskQuota(store, name, member.process.directory) if member else None
            tasks.append(store.measure_capacity_forever(quota.read_quota if quota else None))
        if member is not None:
            url = get_client_url(Address(config.local_host, config.port))
            maintenance = EtcdMaintenance(member, url, store)
            stack.push_async_callback(maintenance.close)
            tasks.append(maintenance.maintain_forever())
        async with run_in_background(*tasks):
            if needs_store:  # or the first request after "Serving at" could get a 503
                await guard.wait_until_read()
            yield node


def _has_peers(policy: PoolPolicy | None, peer_list: PeerList | None) -> bool:
    """Return whether another coordinator can vouch for the store.

    On managed etcd, a peer vouches for the store only if each recovery compares its log.
    """
    names = policy.coordinators.keys() if policy else set()
    if peer_list is None:
        return len(names) > 1
    return any(
        peer.identity.name in names and peer.identity.certificate_id not in peer_list.file.lost_ids
        for peer in peer_list.get_peers()
    )


async def _clean_up_store(store: SqliteStore | EtcdStore, data_directory: Path) -> None:
    """Handle what earlier processes have left."""
    await retry_until_available(lambda: import_local_usage(store, data_directory))
    if isinstance(store, EtcdStore):
        await retry_until_available(store.remove_stale_markers)


def _register_local_handlers(
    server: RpcServer, node: CoordinatorNode, data_directory: Path
) -> None:
    directory_id = get_directory_id(data_directory)

    async def handle_id_request(_: GetDirectoryId, peer: object) -> str:
        return directory_id

    async def handle_backup_request(_: PrepareBackup, peer: object) -> str:
        return await prepare_backup(node.store, node.state.authority, data_directory)

    async def handle_model_check(request: CheckModel, peer: object) -> None:
        await asyncio.to_thread(check_model_access, request, data_directory)

    server.add_handler(CheckModel, "coordinator", handle_model_check)
    server.add_handler(GetDirectoryId, "coordinator", handle_id_request)
    server.add_handler(PrepareBackup, "coordinator", handle_backup_request)
    server.add_handler(ConfirmStore, "coordinator", node.guard.confirm_store)


async def _monitor_disk(data_directory: Path) -> None:
    """Report a failed disk even while the pool is idle and writes nothing."""
    while True:
        await asyncio.sleep(DISK_CHECK_INTERVAL_S)
        try:
            await asyncio.to_thread(check_directory, data_directory, MIN_FREE_BYTES)
        except DiskError as error:
            logger.error("cannot use data directory %s", error)
            await asyncio.sleep(DISK_ERROR_INTERVAL_S)


async def _register_node(
    node: CoordinatorNode, model: ModelIdentity, https_hosts: list[str]
) -> None:
    """Migrate the store, and record this coordinator's address in the policy."""
    identity = node.credentials.identity

    def add_address(policy: PoolPolicy) -> None:
        policy.check_model(model)
        if policy.is_revoked(identity):
            raise LayerpoolError(f"coordinator {identity.name} is revoked")
        policy.coordinators[identity.name] = node.address
        policy.https_hosts[identity.name] = https_hosts

    if node.registration is not None:
        await node.registration.wait_until_free()
    (await node.policies.refresh_policy(node.store)).check_model(model)
    await migrate_store(node.store, model.tokenizer_digest)
    await node.policies.update_policy(node.store, add_address)


async def _move_to_etcd(
    node: CoordinatorNode,
    source: SqliteStore,
    target: EtcdStore,
    store_kind: StoreKind,
    data_directory: Path,
) -> None:
    """Move the state of a new or restored pool, or of one that ran without etcd."""
    path = data_directory / SQLITE_FILE_NAME
    if node.state.store_kind == "sqlite":  # it stays so until etcd has worked
        if node.member is not None:
            await node.member.wait_until_voting()
        await retry_until_available(lambda: target.get(PROBE_KEY))
        node.state.store_kind = store_kind
        write_document(data_directory / STATE_FILE_NAME, node.state)
    if store_kind == "external":
        authority, context = node.state.authority, node.credentials.client_context
        await retry_until_available(
            lambda: release_etcd_for_restore(source, target, authority, context, data_directory)
        )
    await retry_until_available(lambda: copy_to_etcd(source, path, target))
    if node.member is not None:
        await node.member.wait_until_voting()  # until then, a restart may discard its data
    await source.checkpoint_wal()
    await source.close()
    delete_database(path)
    sync_directory(data_directory)
