"""Remembers every worker that has connected, until an administrator removes it."""

from __future__ import annotations

from collections.abc import Collection, Iterable
from typing import Literal

import msgspec

from layerpool.coordinator.membership.workers import WorkerRegistry, WorkerSession
from layerpool.coordinator.storage.control_state import DRAINED_PREFIX
from layerpool.environment import get_time_s, get_unix_time_s
from layerpool.errors import LayerpoolError
from layerpool.security.interface import PeerIdentity
from layerpool.settings import RUNTIME_ALLOWANCE_BYTES, PauseReason
from layerpool.store.interface import Commit, Store

NODES_KEY = "nodes"
ENROLLED_WORKER_PREFIX = "security/nodes/"
LAST_SEEN_RESOLUTION_S = 60.0
"""While a node is connected, the stored time is renewed this often, for a loss of the pool."""


class NodeRecord(msgspec.Struct, frozen=True, omit_defaults=True):
    last_seen_unix_time_s: float | None = None
    address: str = ""
    failure_domain: str = ""
    is_origin: bool = False
    pause_reason: PauseReason | None = None
    incompatibility: str = ""  # why its last registration was refused
    is_in_service: bool = False
    switch: str = ""
    version: str = ""
    full_memory_bytes: int | None = None  # for weights and cache, by the desktop's own setting


def is_in_service(session: WorkerSession, drained_nodes: Collection[str]) -> bool:
    """Return whether the worker would count as down, not as off, if it disconnected now."""
    report = session.report
    is_leaving = session.name in drained_nodes or bool(report and report.is_paused)
    return not is_leaving or bool(report and report.owned_layers)


class StoredNodes(msgspec.Struct):
    nodes: dict[str, NodeRecord]
    format_version: Literal[1] = 1


class NodeDirectory:
    """Every coordinator adds what it observes; the latest observation of a node wins."""

    def __init__(self, store: Store) -> None:
        self.drained_nodes: Collection[str] = ()
        self._store = store
        self._watch = store.watch_prefix(NODES_KEY)
        self._stored: dict[str, NodeRecord] = {}
        self._revision = 0
        self._unsaved: dict[str, NodeRecord] = {}

    @property
    def records(self) -> dict[str, NodeRecord]:
        return self._stored | self._unsaved

    async def load_names(self) -> list[str]:
        await self._read_records()
        return list(self.records)

    def record_session(self, session: WorkerSession) -> None:
        report = session.report
        self._unsaved[session.name] = NodeRecord(
            last_seen_unix_time_s=get_unix_time_s() - (get_time_s() - session.last_report_s),
            address=str(session.registration.address),
            failure_domain=report.failure_domain if report else "",
            is_origin=session.registration.is_origin,
            pause_reason=report.pause_reason if report and report.is_paused else None,
            is_in_service=is_in_service(session, self.drained_nodes),
            switch=session.registration.switch,
            version=session.connection.peer_version,
            full_memory_bytes=self._get_full_memory_bytes(session),
        )

    def _get_full_memory_bytes(self, session: WorkerSession) -> int | None:
        if (report := session.report) is None:
            return self._stored.get(session.name, NodeRecord()).full_memory_bytes
        size_bytes = report.memory_limit_bytes + report.withheld_memory_bytes
        return max(size_bytes - RUNTIME_ALLOWANCE_BYTES, 0)

    def record_incompatibility(self, name: str, reason: str) -> None:
        """Record why a worker was refused, if the reason is new or the record is old.

        A refused worker retries every few seconds, which is not worth a write each time.
        """
        record = self.records.get(name, NodeRecord())
        if record.incompatibility != reason or _get_age_s(record) > LAST_SEEN_RESOLUTION_S:
            self._unsaved[name] = msgspec.structs.replace(
                record, last_seen_unix_time_s=get_unix_time_s(), incompatibility=reason, version=""
            )

    async def synchronize_records(self, workers: WorkerRegistry, members: Iterable[str]) -> None:
        """Read the stored records, and write those that are newer here.

        `members` are those of the layout; a store from before this key has no other list.
        """
        await self._read_records()
        if not self._revision:
            self._unsaved = dict.fromkeys(members, NodeRecord()) | self._unsaved
        sessions = [session for session in workers.sessions.values() if session.is_responsive]
        records = [self._stored.get(session.name, NodeRecord()) for session in sessions]
        if any(
            record.incompatibility
            or _get_age_s(record) > LAST_SEEN_RESOLUTION_S
            or record.full_memory_bytes != self._get_full_memory_bytes(session)
            or record.is_in_service != is_in_service(session, self.drained_nodes)
            for record, session in zip(records, sessions, strict=True)
        ):
            for session in sessions:
                self.record_session(session)
        changes = dict(self._unsaved)
        newer = {
            name: record
            for name, record in changes.items()
            if name not in self._stored or _is_newer(record, self._stored[name])
        }
        if not newer or await self._write_records(self._stored | newer, self._store.commit):
            self._unsaved = {
                name: record
                for name, record in self._unsaved.items()
                if record is not changes.get(name)
            }

    async def remove_record(self, name: str, commit: Commit) -> None:
        """Forget the node, and its drain."""
        self._unsaved.pop(name, None)
        while True:
            await self._read_records()
            records = {key: record for key, record in self._stored.items() if key != name}
            if await self._write_records(records, commit, [DRAINED_PREFIX + name]):
                return

    async def _read_records(self) -> None:
        entry = (await self._watch.get_entries()).get(NODES_KEY)
        if entry is None:
            self._stored, self._revision = {}, 0
        elif entry.revision != self._revision:
            try:
                self._stored = msgspec.json.decode(entry.value, type=StoredNodes).nodes
            except msgspec.DecodeError as error:
                raise LayerpoolError(f"cannot read the key {NODES_KEY!r}: {error}") from error
            self._revision = entry.revision

    async def _write_records(
        self, records: dict[str, NodeRecord], commit: Commit, deleted_keys: Iterable[str] = ()
    ) -> bool:
        puts = {NODES_KEY: msgspec.json.encode(StoredNodes(records))}
        revision = await commit(puts, list(deleted_keys), {NODES_KEY: self._revision})
        if revision:
            self._stored, self._revision = records, revision
        return bool(revision)


async def load_workers(store: Store, name_prefix: str = "") -> dict[str, PeerIdentity]:
    """Return the identities of the known workers whose names start with `name_prefix`.

    A worker that enrolled after a restored backup has no certificate id, once it has connected.
    """
    names = await NodeDirectory(store).load_names()
    workers = {
        name: PeerIdentity(name, "worker", "") for name in names if name.startswith(name_prefix)
    }
    for value, _ in (await store.get_prefix(ENROLLED_WORKER_PREFIX + name_prefix)).values():
        identity = msgspec.json.decode(value, type=PeerIdentity)
        workers[identity.name] = identity
    return workers


def _get_age_s(record: NodeRecord) -> float:
    return get_unix_time_s() - (record.last_seen_unix_time_s or 0.0)


def _is_newer(record: NodeRecord, stored: NodeRecord) -> bool:
    """Return whether `record` replaces `stored`.

    A stored time in the future is from a wrong clock, and loses.
    """
    is_future = _get_age_s(stored) < -LAST_SEEN_RESOLUTION_S
    return is_future or (record.last_seen_unix_time_s or 0) > (stored.last_seen_unix_time_s or 0)
