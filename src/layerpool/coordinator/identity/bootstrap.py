"""Decides at each start whether a coordinator creates a pool, joins one or returns to one."""

from __future__ import annotations

from pathlib import Path

import msgspec

from layerpool import __version__
from layerpool.coordinator.config import CoordinatorConfig
from layerpool.coordinator.identity.access import CoordinatorGrant, EnrollCoordinator
from layerpool.coordinator.state import (
    ACCESS_FILE_NAME,
    POLICY_FILE_NAME,
    RESTORE_REMEDY,
    SQLITE_FILE_NAME,
    STATE_FILE_NAME,
    CoordinatorState,
    StoreKind,
    read_state_file,
)
from layerpool.coordinator.storage.beacon import Beacon
from layerpool.coordinator.storage.etcd.peer_list import MEMBER_FILE_NAME
from layerpool.coordinator.storage.policy import (
    POLICY_KEY,
    ModelIdentity,
    PolicyCache,
    PoolPolicy,
    create_initial_tokens,
    create_token_record,
)
from layerpool.coordinator.storage.pool_store import (
    NEW_STORE_FILE_NAME,
    RESTORED_STORE_FILE_NAME,
    commit_staged_store,
    list_store_files,
    open_pool_store,
)
from layerpool.desktop.config import get_default_name
from layerpool.desktop.network import parse_coordinator_address
from layerpool.errors import LayerpoolError
from layerpool.protocol.messages import PROTOCOL_VERSION
from layerpool.security.authority import create_identity, create_pool_authority
from layerpool.security.enrollment import call_with_token
from layerpool.security.tokens import JoinToken, parse_join_token
from layerpool.settings import Address
from layerpool.store.sqlite import SqliteStore, delete_database

CREATOR_TOKEN_ID = "founder"  # stored in the certificate id of a pool's first coordinator


async def resolve_state(
    config: CoordinatorConfig, model: ModelIdentity, beacon: Beacon
) -> tuple[CoordinatorState, list[Address]]:
    """Return the stored or new state, and addresses at which other coordinators may listen.

    A new pool starts as a SQLite pool; `select_store_kind` may then convert it.
    """
    data_directory = Path(config.data_directory)
    token = None if config.join is None else parse_join_token(config.join)
    if token is not None and token.role != "coordinator":
        raise LayerpoolError("--join has a worker token; a coordinator needs a coordinator token")
    addresses = [*map(parse_coordinator_address, config.coordinators)]
    addresses += token.addresses if token else ()
    state = read_state_file(data_directory)
    if state is None:
        data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        _check_no_pool(data_directory, is_joining=token is not None)
        if token is None:
            state = await _create_pool(config, model, beacon)
        else:
            grant = await _enroll_coordinator(config, token, model, addresses, beacon)
            addresses += grant.addresses
            state = CoordinatorState(grant.authority, grant.store_kind, False, grant.identity)
            state.is_joining = True
    elif (
        state.store_kind == "external"
        and not config.etcd_endpoints
        and (data_directory / SQLITE_FILE_NAME).exists()
    ):
        state.store_kind = "sqlite"  # the operator has abandoned an unfinished move
    if token is not None and token.pool_id != state.authority.pool_id:
        raise LayerpoolError(
            f"{data_directory} belongs to pool {state.authority.pool_id}, but --join names pool "
            f"{token.pool_id}; use an empty data directory"
        )
    if state.identity is None:
        name = config.name or get_default_name("coordinator")
        token_id = await _select_creator_token_id(data_directory, name)
        state.identity = create_identity(name, "coordinator", token_id)
    if config.name not in (None, state.identity.name):
        raise LayerpoolError(
            f"{data_directory} belongs to coordinator {state.identity.name}, not to {config.name}; "
            f"pass --name {state.identity.name}"
        )
    state.local_address = Address(config.local_host, config.port)
    return state, addresses


def select_store_kind(config: CoordinatorConfig, current_kind: StoreKind) -> StoreKind:
    """Return the kind of store that `config` selects for an existing pool.

    A SQLite pool may move to etcd. Any other change needs a backup and a restore.
    """
    if current_kind == "sqlite":
        if config.etcd_endpoints:
            return "external"
        return "replicated" if config.replicated else "sqlite"
    if current_kind == "external" and not config.etcd_endpoints:
        raise LayerpoolError("this pool uses an existing etcd cluster; pass --etcd-endpoints")
    if current_kind == "replicated" and config.etcd_endpoints:
        raise LayerpoolError("this pool runs its own etcd members; remove --etcd-endpoints")
    return current_kind


def _check_no_pool(data_directory: Path, is_joining: bool) -> None:
    """Raise `LayerpoolError` if `data_directory` has files of a pool.

    A directory without coordinator.json must not replace its pool by an empty one.
    """
    if (data_directory / RESTORED_STORE_FILE_NAME).exists():
        raise LayerpoolError(
            f"the restore into {data_directory} was interrupted; run `layerpool restore` again"
        )
    if list_store_files(data_directory):
        raise LayerpoolError(
            f"{data_directory} has a store but no {STATE_FILE_NAME}; {RESTORE_REMEDY}"
        )
    for name in () if is_joining else (POLICY_FILE_NAME, ACCESS_FILE_NAME, MEMBER_FILE_NAME):
        if (data_directory / name).exists():
            raise LayerpoolError(
                f"{data_directory} has {name} but no {STATE_FILE_NAME}; {RESTORE_REMEDY}"
            )
    delete_database(data_directory / NEW_STORE_FILE_NAME)  # of an interrupted first start


async def _select_creator_token_id(data_directory: Path, name: str) -> str:
    """Return the token id for the certificate of the pool's creator.

    If a backup has revoked `name`, only the id of a later token gives a valid certificate.
    """

    def add_later_token(policy: PoolPolicy) -> None:
        if policy.revoked_nodes.get(name) == len(policy.tokens):
            policy.tokens.append(create_token_record("coordinator", "restore"))
            policy.tokens[-1].is_revoked = True  # it enrolls no other node

    async with open_pool_store(data_directory) as store:
        policies = PolicyCache(data_directory / POLICY_FILE_NAME)
        policy = await policies.update_policy(store, add_later_token)
    return policy.tokens[-1].token_id if name in policy.revoked_nodes else CREATOR_TOKEN_ID


async def _create_pool(
    config: CoordinatorConfig, model: ModelIdentity, beacon: Beacon
) -> CoordinatorState:
    if config.replicated and (senders := await beacon.wait_for_senders()):
        raise LayerpoolError(
            f"the coordinator at {senders[0]} has this address in its pool; pass --join with a "
            "coordinator token to rejoin, or stop that coordinator to create a new pool"
        )
    policy = PoolPolicy(model.name, model.digest, create_initial_tokens())
    policy.set_model(model)
    data_directory = Path(config.data_directory)
    async with SqliteStore(data_directory / NEW_STORE_FILE_NAME) as store:
        await store.commit({POLICY_KEY: msgspec.json.encode(policy)})
        await store.checkpoint_wal()
    state = CoordinatorState(create_pool_authority(), "sqlite", is_creator=True)
    commit_staged_store(data_directory, state)
    return state


async def _enroll_coordinator(
    config: CoordinatorConfig,
    token: JoinToken,
    model: ModelIdentity,
    addresses: list[Address],
    beacon: Beacon,
) -> CoordinatorGrant:
    address = config.get_advertised_address()
    name = config.name or get_default_name("coordinator")
    request = EnrollCoordinator(
        name,
        token.token_id,
        token.secret,
        address,
        model.digest,
        model.tokenizer_digest,
        config.name is None,
        __version__,
        PROTOCOL_VERSION,
        model.original_tokenizer_digest,
        beacon.address_proofs,  # so each attempt has those that have arrived since
    )
    grant, _ = await call_with_token(
        token, lambda: [*beacon.senders, *addresses], request, CoordinatorGrant
    )
    return grant
