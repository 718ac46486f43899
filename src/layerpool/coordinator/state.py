"""The files in a coordinator's data directory."""

from __future__ import annotations

from pathlib import Path
from typing import Literal

import msgspec

from layerpool.desktop.mounts import check_mounts
from layerpool.errors import LayerpoolError
from layerpool.security.authority import PoolAuthority
from layerpool.security.files import Document, DocumentT, read_document
from layerpool.security.interface import PeerIdentity
from layerpool.settings import Address

STATE_FILE_NAME = "coordinator.json"
ACCESS_FILE_NAME = "access.json"
POLICY_FILE_NAME = "policy.json"
SQLITE_FILE_NAME = "store.sqlite"

RESTORE_REMEDY = (
    "move the data directory away, then pass --join if other coordinators run, or else run "
    "`layerpool restore --replace` with a backup"
)

StoreKind = Literal["sqlite", "replicated", "external"]


class CoordinatorState(Document):
    authority: PoolAuthority
    store_kind: StoreKind
    # Created or restored the pool.
    is_creator: bool = msgspec.field(name="is_founder")
    identity: PeerIdentity | None = None  # None between a restore and the first start
    local_address: Address | None = None  # for commands on this machine
    is_joining: bool = False  # has enrolled, but has not yet written access.json


class AccessFile(Document):
    """What an administrator needs to use the pool. A token is None if all are revoked."""

    url: str
    api_key: str | None
    admin_key: str | None
    worker_token: str | None
    coordinator_token: str | None


def read_coordinator_file(
    path: Path, document_type: type[DocumentT], remedy: str
) -> DocumentT | None:
    """Return None if `path` does not exist. `remedy` says what to do if it is corrupt."""
    try:
        return read_document(path, document_type)
    except LayerpoolError as error:
        if error.__cause__ is None:  # intact, but written by another release
            raise
        raise LayerpoolError(f"{error}; {remedy}") from error


def read_state_file(data_directory: Path) -> CoordinatorState | None:
    return read_coordinator_file(data_directory / STATE_FILE_NAME, CoordinatorState, RESTORE_REMEDY)


def read_access_file(data_directory: Path) -> AccessFile | None:
    remedy = "delete it and restart; existing keys stay valid, and the coordinator adds two"
    return read_coordinator_file(data_directory / ACCESS_FILE_NAME, AccessFile, remedy)


def read_coordinator_state(data_directory: Path) -> CoordinatorState:
    check_mounts(data_directory)
    state = read_state_file(data_directory)
    if state is None:
        raise LayerpoolError(
            f"{data_directory} is not a coordinator's data directory; run this command on a "
            "coordinator's machine, with its --data-directory or --config"
        )
    return state
