"""What a coordinator needs before it can serve: identity, store, policy and enrollment port."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import secrets
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

import msgspec

from layerpool.coordinator.access import AccessService, check_model_digest
from layerpool.coordinator.backup import WriteSnapshot, copy_entries
from layerpool.coordinator.beacon import open_beacon
from layerpool.coordinator.bootstrap import resolve_state, select_store_kind
from layerpool.coordinator.config import CoordinatorConfig
from layerpool.coordinator.etcd.member import EtcdMember
from layerpool.coordinator.policy import POLICY_KEY, PolicyCache, PoolPolicy, create_token_record
from layerpool.coordinator.rpc_server import RpcServer
from layerpool.coordinator.state import (
    POLICY_FILE_NAME,
    SQLITE_FILE_NAME,
    STATE_FILE_NAME,
    CoordinatorState,
)
from layerpool.errors import LayerpoolError
from layerpool.security.credentials import NodeCredentials, issue_credentials
from layerpool.security.files import sync_directory, write_document
from layerpool.settings import Address
from layerpool.store.etcd import EtcdStore
from layerpool.store.etcd_client import create_external_client
from layerpool.store.interface import StoreUnavailableError
from layerpool.store.sqlite import SqliteStore
from layerpool.transport.tasks import run_in_background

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


async def retry_until_available(operation: Callable[[], Awaitable[T]]) -> T:
    is_reported = False
    while True:
        try:
            return await operation()
        except StoreUnavailableError as error:
            if not is_reported:
                logger.warning("waiting for the store: %s", error)
                is_reported = True
            await asyncio.sleep(0.2)


@contextlib.asynccontextmanager
async def open_node(
    config: CoordinatorConfig, model_name: str, model_digest: str
) -> AsyncIterator[CoordinatorNode]:
    """A first start waits for the store. A restart does not, so that clients get a 503."""
    data_directory = Path(config.data_directory)
    listen_address = Address(config.host, config.port)
    address = config.get_advertised_address()
    async with contextlib.AsyncExitStack() as stack:
        beacon = await stack.enter_async_context(open_beacon(listen_address))
        state, seed_addresses = await resolve_state(config, model_digest, beacon)
        assert state.identity is not None
        policies = PolicyCache(data_directory / POLICY_FILE_NAME)
        if policies.current is not None:
            check_model_digest(policies.current, model_digest)
        credentials = issue_credentials(data_directory, state.authority, state.identity)
        server = RpcServer(credentials, policies.is_revoked)
        store_kind = select_store_kind(config, state.store_kind)

        member = None
        store: SqliteStore | EtcdStore
        if store_kind == "replicated":
            member = EtcdMember(
                config, address, state.authority, credentials, policies, beacon, seed_addresses
            )
            if state.store_kind == "sqlite":
                member.prepare_new_cluster()
            member.register_handlers(server)
            store = EtcdStore(member.create_cluster_client(), state.authority.pool_id)
        elif store_kind == "external":
            client = create_external_client(
                config.etcd_endpoints,
                config.etcd_authority,
                config.etcd_certificate,
                config.etcd_key,
            )
            store = EtcdStore(client, state.authority.pool_id)
        state.store_kind = store_kind
        write_document(data_directory / STATE_FILE_NAME, state)
        sqlite_path = data_directory / SQLITE_FILE_NAME
        if store_kind == "sqlite":
            store = SqliteStore(sqlite_path)
        stack.push_async_callback(store.close)
        node = CoordinatorNode(state, address, credentials, store, policies, member)

        for path in data_directory.glob("snapshot-*"):  # left by an interrupted backup
            path.unlink()

        async def write_snapshot(_: WriteSnapshot, peer: object) -> str:
            return str(await _write_snapshot(store, data_directory))

        server.add_handler(WriteSnapshot, "coordinator", write_snapshot)
        AccessService(state, credentials, store, policies).register_handlers(server)
        if member is not None:
            await stack.enter_async_context(run_in_background(member.run()))
        if isinstance(store, EtcdStore) and sqlite_path.exists():
            await retry_until_available(lambda: _import_sqlite_store(sqlite_path, store))
        stack.callback((await server.start_listener(listen_address)).close)

        async def register_node() -> None:
            await retry_until_available(lambda: _register_node(node, model_name, model_digest))

        async def maintain_node() -> None:
            await register_node()
            if isinstance(store, EtcdStore):
                await retry_until_available(store.remove_stale_markers)
            await policies.refresh_forever(store)

        if store_kind == "sqlite" or policies.current is None:
            await register_node()
            if member is not None:
                await member.wait_until_voting()
        async with run_in_background(maintain_node(), credentials.renew_forever()):
            yield node


async def _register_node(node: CoordinatorNode, model_name: str, model_digest: str) -> None:
    """Create the policy of a new pool, and record this coordinator's address in it."""
    identity = node.credentials.identity
    if node.state.is_founder and node.policies.current is None:
        tokens = [create_token_record(role, "initial") for role in ("worker", "coordinator")]
        value = msgspec.json.encode(PoolPolicy(model_name, model_digest, tokens))
        await node.store.commit({POLICY_KEY: value}, expected_revisions={POLICY_KEY: 0})

    def add_address(policy: PoolPolicy) -> None:
        check_model_digest(policy, model_digest)
        if policy.is_revoked(identity):
            raise LayerpoolError(f"coordinator {identity.name} is revoked")
        policy.coordinators[identity.name] = node.address

    await node.policies.update_policy(node.store, add_address)


async def _import_sqlite_store(path: Path, target: SqliteStore | EtcdStore) -> None:
    """Move the state of a restored pool, or of one that ran without etcd, into etcd."""
    async with SqliteStore(path) as source:
        source_policy, target_policy = await source.get(POLICY_KEY), await target.get(POLICY_KEY)
        if target_policy is None:
            await copy_entries(source.read_pages(), target)
        elif source_policy is None or source_policy.value != target_policy.value:
            raise LayerpoolError(
                f"both etcd and {path} hold the state of this pool; delete the one to discard"
            )
    path.unlink()
    sync_directory(path.parent)


async def _write_snapshot(store: SqliteStore | EtcdStore, data_directory: Path) -> Path:
    path = data_directory.resolve() / f"snapshot-{secrets.token_hex(4)}.sqlite"
    try:
        if isinstance(store, SqliteStore):
            await store.write_snapshot(path)
        else:
            async with SqliteStore(path) as snapshot:
                await copy_entries(store.read_pages(), snapshot)
    except BaseException:
        path.unlink(missing_ok=True)
        raise
    return path
