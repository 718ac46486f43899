"""Decides at each start whether a coordinator creates a pool, joins one or returns to one."""

from __future__ import annotations

from pathlib import Path

from layerpool import __version__
from layerpool.coordinator.access import CoordinatorGrant, EnrollCoordinator
from layerpool.coordinator.beacon import Beacon
from layerpool.coordinator.config import CoordinatorConfig
from layerpool.coordinator.policy import ModelIdentity
from layerpool.coordinator.state import (
    ACCESS_FILE_NAME,
    RESTORE_REMEDY,
    SQLITE_FILE_NAME,
    STATE_FILE_NAME,
    CoordinatorState,
    StoreKind,
    read_state_file,
)
from layerpool.desktop.config import get_default_name
from layerpool.desktop.network import parse_coordinator_address
from layerpool.errors import LayerpoolError
from layerpool.protocol.messages import PROTOCOL_VERSION
from layerpool.security.authority import create_identity, create_pool_authority
from layerpool.security.enrollment import call_with_token
from layerpool.security.tokens import JoinToken, parse_join_token
from layerpool.settings import Address

CREATOR_TOKEN_ID = "founder"  # stored in the certificate id of a pool's first coordinator


async def resolve_state(
    config: CoordinatorConfig, model: ModelIdentity, beacon: Beacon
) -> tuple[CoordinatorState, list[Address]]:
    """Return the stored or new state, and addresses at which other coordinators may listen.

    A new pool starts as an empty SQLite pool; `select_store_kind` may then convert it.
    """
    data_directory = Path(config.data_directory)
    token = None if config.join is None else parse_join_token(config.join)
    if token is not None and token.role != "coordinator":
        raise LayerpoolError("--join has a worker token; a coordinator needs a coordinator token")
    addresses = [*map(parse_coordinator_address, config.coordinators)]
    addresses += token.addresses if token else ()
    state = read_state_file(data_directory)
    if state is None:
        if (data_directory / SQLITE_FILE_NAME).exists() or (data_directory / "etcd").exists():
            raise LayerpoolError(
                f"{data_directory} has a store but no {STATE_FILE_NAME}; {RESTORE_REMEDY}"
            )
        if token is None:
            state = await _create_pool(config, beacon)
        else:
            grant = await _enroll_coordinator(config, token, model, addresses, beacon)
            addresses += grant.addresses
            state = CoordinatorState(grant.authority, grant.store_kind, False, grant.identity)
    elif (data_directory / ACCESS_FILE_NAME).exists():  # the pool has served
        is_store_lost = not (data_directory / SQLITE_FILE_NAME).exists()
        if state.store_kind == "sqlite" and is_store_lost:
            raise LayerpoolError(f"{data_directory} has lost {SQLITE_FILE_NAME}; {RESTORE_REMEDY}")
    if token is not None and token.pool_id != state.authority.pool_id:
        raise LayerpoolError(
            f"{data_directory} belongs to pool {state.authority.pool_id}, but --join names pool "
            f"{token.pool_id}; use an empty data directory"
        )
    if state.identity is None:
        name = config.name or get_default_name("coordinator")
        state.identity = create_identity(name, "coordinator", CREATOR_TOKEN_ID)
    if config.name not in (None, state.identity.name):
        raise LayerpoolError(
            f"{data_directory} belongs to coordinator {state.identity.name}, not to {config.name}; "
            f"pass --name {state.identity.name}"
        )
    state.local_address = Address(config.local_host, config.port)
    return state, addresses


def select_store_kind(config: CoordinatorConfig, current_kind: StoreKind) -> StoreKind:
    """A SQLite pool may move to etcd. Any other change needs a backup and a restore."""
    if current_kind == "sqlite":
        if config.etcd_endpoints:
            return "external"
        return "replicated" if config.replicated else "sqlite"
    if current_kind == "external" and not config.etcd_endpoints:
        raise LayerpoolError("this pool uses an existing etcd cluster; pass --etcd-endpoints")
    if current_kind == "replicated" and config.etcd_endpoints:
        raise LayerpoolError("this pool runs its own etcd members; remove --etcd-endpoints")
    return current_kind


async def _create_pool(config: CoordinatorConfig, beacon: Beacon) -> CoordinatorState:
    if config.replicated and (senders := await beacon.wait_for_senders()):
        raise LayerpoolError(
            f"the coordinator at {senders[0]} has this address in its pool; pass --join with a "
            "coordinator token to rejoin, or stop that coordinator to create a new pool"
        )
    return CoordinatorState(create_pool_authority(), "sqlite", is_creator=True)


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
    )
    grant, _ = await call_with_token(
        token, lambda: [*beacon.senders, *addresses], request, CoordinatorGrant
    )
    return grant
