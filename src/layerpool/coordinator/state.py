"""The files in a coordinator's data directory."""

from __future__ import annotations

from pathlib import Path
from typing import Literal

from layerpool.errors import LayerpoolError
from layerpool.security.authority import PoolAuthority
from layerpool.security.files import Document, read_document
from layerpool.security.interface import PeerIdentity
from layerpool.settings import Address

STATE_FILE_NAME = "coordinator.json"
ACCESS_FILE_NAME = "access.json"
POLICY_FILE_NAME = "policy.json"
SQLITE_FILE_NAME = "store.sqlite"

StoreKind = Literal["sqlite", "replicated", "external"]


class CoordinatorState(Document):
    authority: PoolAuthority
    store_kind: StoreKind
    is_founder: bool  # created or restored the pool, and therefore creates the first API keys
    identity: PeerIdentity | None = None  # None between a restore and the first start
    local_address: Address | None = None  # for commands on this machine


class AccessFile(Document):
    """What an administrator needs to use the pool. A token is None if all are revoked."""

    url: str
    api_key: str | None
    admin_key: str | None
    worker_token: str | None
    coordinator_token: str | None


def read_coordinator_state(data_directory: Path) -> CoordinatorState:
    state = read_document(data_directory / STATE_FILE_NAME, CoordinatorState)
    if state is None:
        raise LayerpoolError(
            f"{data_directory} is not a coordinator's data directory; run this command on a "
            "coordinator's machine, with its --data-directory or --config"
        )
    return state
