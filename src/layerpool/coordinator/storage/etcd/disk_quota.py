"""Derives managed etcd's quota from the disks of the running coordinators."""

from __future__ import annotations

import asyncio
import contextlib
import shutil
from pathlib import Path

import msgspec

from layerpool.coordinator.storage.control_state import COORDINATOR_PREFIX
from layerpool.coordinator.storage.etcd.directory import REQUIRED_FREE_BYTES, WAL_SEGMENT_BYTES
from layerpool.store.capacity import MAX_QUOTA_BYTES
from layerpool.store.etcd_log import list_log_files
from layerpool.store.interface import DamagedValueError, Store

DISK_PREFIX = "maintenance/disks/"  # followed by a coordinator's name
MIN_CHANGE_FRACTION = 0.05  # a smaller change of a quota is not published


class DiskState(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = 1
    quota_bytes: int
    is_full: bool  # etcd cannot allocate its next log file


def measure_disk(directory: Path) -> DiskState:
    """Return the space for the database in etcd's `directory`, and for one copy of it.

    A recovery or a rejoin also needs a copy of the log, and a preallocated log file.
    """
    available_bytes = free_bytes = shutil.disk_usage(directory.parent).free
    for path in directory / "member/snap/db", *directory.glob("member/wal/*.tmp"):
        with contextlib.suppress(FileNotFoundError):
            available_bytes += path.stat().st_size
    further_log_count = max(len(list_log_files(directory)) - 1, 0)
    available_bytes -= REQUIRED_FREE_BYTES + further_log_count * WAL_SEGMENT_BYTES
    quota_bytes = min(max(available_bytes, 0), MAX_QUOTA_BYTES)
    return DiskState(quota_bytes=quota_bytes, is_full=free_bytes < WAL_SEGMENT_BYTES)


def select_quota(disks: list[DiskState]) -> int:
    """Return the smallest quota. A minority of full disks has failed, and stops nothing."""
    usable_disks = [disk for disk in disks if not disk.is_full]
    has_majority = len(usable_disks) > len(disks) // 2
    return min(disk.quota_bytes for disk in (usable_disks if has_majority else disks))


class DiskQuota:
    def __init__(self, store: Store, name: str, directory: Path) -> None:
        self._store = store
        self._name = name
        self._directory = directory
        self._disks = store.watch_prefix(DISK_PREFIX)
        self._coordinators = store.watch_prefix(COORDINATOR_PREFIX)

    async def read_quota_bytes(self) -> int:
        """Publish this coordinator's disk, and return the pool's quota.

        Raises `StoreUnavailableError`.
        """
        try:
            entries = await self._disks.get_entries()
        except DamagedValueError:  # each coordinator then publishes its disk again
            await self._store.commit({}, list(await self._store.list_revisions(DISK_PREFIX)))
            raise
        disks = {
            store_key.removeprefix(DISK_PREFIX): msgspec.json.decode(entry.value, type=DiskState)
            for store_key, entry in entries.items()
        }
        own, stored = await self._measure_own_disk(), disks.get(self._name)
        disks[self._name] = own
        if (
            stored is None
            or stored.is_full != own.is_full
            or abs(stored.quota_bytes - own.quota_bytes) > MIN_CHANGE_FRACTION * stored.quota_bytes
        ):
            await self._store.commit({DISK_PREFIX + self._name: msgspec.json.encode(own)})
        lease_keys = await self._coordinators.get_entries()
        names = {self._name, *(key.removeprefix(COORDINATOR_PREFIX) for key in lease_keys)}
        return select_quota([disks[name] for name in names & disks.keys()])

    async def _measure_own_disk(self) -> DiskState:
        try:
            return await asyncio.to_thread(measure_disk, self._directory)
        except OSError:  # the node reports a failed disk
            return DiskState(quota_bytes=0, is_full=True)
