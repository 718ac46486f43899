"""Derives managed etcd's quota from the disks of the running coordinators."""

from __future__ import annotations

import asyncio
import contextlib
import math
import shutil
from pathlib import Path
from typing import NamedTuple

import msgspec

from layerpool.coordinator.storage.control_state import COORDINATOR_PREFIX
from layerpool.coordinator.storage.etcd.directory import GROWTH_BYTES, WAL_SEGMENT_BYTES
from layerpool.store.capacity import MAX_QUOTA_BYTES
from layerpool.store.etcd_log import list_log_files
from layerpool.store.interface import DamagedValueError, Store

DISK_PREFIX = "maintenance/disks/"  # followed by a coordinator's name
MIN_CHANGE_FRACTION = 0.05  # a smaller change of a quota is not published


class DiskSpace(NamedTuple):
    total_bytes: int
    available_bytes: int  # the free space, and etcd's files
    log_bytes: int  # that etcd's log needs, with its copy in a recovery or a rejoin

    @property
    def quota_bytes(self) -> int:
        """The space for the database, and for one copy of it."""
        return min(max(self.available_bytes - self.log_bytes, 0), MAX_QUOTA_BYTES)


class DiskState(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = 1
    space: DiskSpace
    max_available_bytes: int  # ever measured; other programs have taken the difference

    @property
    def max_quota_bytes(self) -> int:
        return self.space._replace(available_bytes=self.max_available_bytes).quota_bytes

    def is_close(self, other: DiskState) -> bool:
        tolerance = MIN_CHANGE_FRACTION
        return math.isclose(
            self.space.quota_bytes, other.space.quota_bytes, rel_tol=tolerance
        ) and math.isclose(self.max_quota_bytes, other.max_quota_bytes, rel_tol=tolerance)


def measure_disk(directory: Path) -> DiskSpace:
    """`directory` is that of etcd."""
    total_bytes, _, available_bytes = shutil.disk_usage(directory.parent)
    for path in directory / "member/snap/db", *directory.glob("member/wal/*"):
        with contextlib.suppress(FileNotFoundError):
            available_bytes += path.stat().st_size
    file_count = max(len(list_log_files(directory)), 1)
    log_bytes = (2 * file_count + 1) * WAL_SEGMENT_BYTES + GROWTH_BYTES
    return DiskSpace(total_bytes, available_bytes, log_bytes)


def select_quota(disks: dict[str, DiskState]) -> tuple[int, str]:
    """Return the quota, and the coordinator whose disk sets it.

    The store outgrows no disk. But if other programs fill a minority of disks, the rest serve.
    """
    quotas = sorted((disk.space.quota_bytes, name) for name, disk in disks.items())
    majority_quotas = quotas[(len(quotas) - 1) // 2 :]
    max_quotas = [(disk.max_quota_bytes, name) for name, disk in disks.items()]
    return min(majority_quotas + max_quotas, default=(MAX_QUOTA_BYTES, ""))


class DiskQuota:
    def __init__(self, store: Store, name: str, directory: Path) -> None:
        self._store = store
        self._name = name
        self._directory = directory
        self._disks = store.watch_prefix(DISK_PREFIX)
        self._coordinators = store.watch_prefix(COORDINATOR_PREFIX)

    async def read_quota(self) -> tuple[int, str]:
        """Publish this coordinator's disk, and return the result of `select_quota`.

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
        with contextlib.suppress(OSError):  # the node reports a failed disk
            disks[self._name] = await self._publish_disk(disks.get(self._name))
        lease_keys = await self._coordinators.get_entries()
        names = {self._name, *(key.removeprefix(COORDINATOR_PREFIX) for key in lease_keys)}
        return select_quota({name: disks[name] for name in names & disks.keys()})

    async def _publish_disk(self, stored: DiskState | None) -> DiskState:
        space = await asyncio.to_thread(measure_disk, self._directory)
        max_bytes = max(space.available_bytes, stored.max_available_bytes if stored else 0)
        # After a restore or a move, the stored state can be that of a larger disk.
        disk = DiskState(space=space, max_available_bytes=min(max_bytes, space.total_bytes))
        if stored is None or not disk.is_close(stored):
            await self._store.commit({DISK_PREFIX + self._name: msgspec.json.encode(disk)})
        return disk
