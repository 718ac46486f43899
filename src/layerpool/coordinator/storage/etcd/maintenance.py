"""Frees the space of deleted values in a managed etcd member's files, and so erases them.

A deleted value stays in the database's history until a compaction, in its free pages until a
defragmentation, and in the WAL until etcd has written two newer files and a snapshot.
"""

from __future__ import annotations

import asyncio
import contextlib
import logging
import time
from collections.abc import AsyncIterator
from pathlib import Path

from layerpool.coordinator.storage.etcd.directory import REQUIRED_FREE_BYTES, WAL_SEGMENT_BYTES
from layerpool.coordinator.storage.etcd.disk_quota import measure_disk
from layerpool.coordinator.storage.etcd.member import EtcdMember
from layerpool.desktop.disk import DiskError, check_directory
from layerpool.store.capacity import MAX_QUOTA_BYTES, QUOTA_FRACTIONS
from layerpool.store.etcd_client import (
    CALL_TIMEOUT_S,
    WRITE_HEDGE_DELAYS_S,
    EtcdClient,
    EtcdError,
    Json,
    encode_base64,
)
from layerpool.store.interface import Store, StoreUnavailableError
from layerpool.transport.tasks import run_concurrently

CHECK_INTERVAL_S = 2.0
RETRY_DELAY_S = 15.0
ERASURE_INTERVAL_S = 1500.0  # a value leaves the WAL within two intervals
COMPACTION_INTERVAL_S = 30.0  # of a database above MAX_QUOTA_FRACTION
COMPACTION_DELAY_S = 3.0  # in which reads of several pages finish
MAX_QUOTA_FRACTION = 0.75
MIN_FREED_FRACTION = 0.1
DEFRAGMENTATION_TIMEOUT_S = 300
# A defragmentation blocks a store that needs this member. At 5 ms per MB, a lease outlasts this.
MAX_BLOCKING_BYTES = 200_000_000
LOCK_KEY = "maintenance/defragmentation"

MAX_WAL_COUNT = 2  # etcd's --max-wals
PADDING_BYTES = 2**18
PADDING_DELAY_S = 0.05
# After this many entries, etcd has written a snapshot, and dropped earlier entries from its memory.
RETAINED_ENTRY_COUNT = 6_100
SNAPSHOT_ENTRY_COUNT = 1_100  # etcd deletes only log files that precede its last snapshot
CONCURRENT_ENTRY_COUNT = 4

logger = logging.getLogger(__name__)


class EtcdMaintenance:
    def __init__(self, member: EtcdMember, url: str, store: Store) -> None:
        """`url` is the client URL of `member`."""
        self._member = member
        self._url = url
        self._store = store
        self._wal_directory = member.process.directory / "member" / "wal"
        self._client = EtcdClient(lambda: [url], member.process.client_context)
        self._quota_bytes: int | None = None
        self._next_compaction_s = self._next_relief_s = 0.0
        self._next_erasure_s = time.monotonic() + ERASURE_INTERVAL_S
        self._old_wal_path: Path | None = None  # the newest file at the previous erasure

    async def close(self) -> None:
        await self._client.close()

    async def maintain_forever(self) -> None:
        while True:
            await asyncio.sleep(CHECK_INTERVAL_S)
            if not self._member.is_voting():
                continue
            try:
                self._old_wal_path = self._old_wal_path or max(self._list_wal_files(), default=None)
                await self._enforce_quota()
                await self._relieve_disk()
                if time.monotonic() >= self._next_erasure_s:
                    await self.erase_deleted_values()
            except (StoreUnavailableError, DiskError, OSError) as error:
                logger.warning("cannot free the space of deleted values in etcd: %s", error)
                await asyncio.sleep(RETRY_DELAY_S)

    async def erase_deleted_values(self) -> None:
        """Clean the database, and the WAL up to the previous call."""
        start_s = time.monotonic()
        await self._compact_history()
        if await self._can_defragment():
            async with self._lock_defragmentation():
                await self._defragment_database()
        try:
            await self._rotate_wal()
        except DiskError as error:
            logger.warning("cannot erase deleted values from etcd's log: %s", error)
        self._old_wal_path = max(self._list_wal_files(), default=None)
        self._next_erasure_s = start_s + ERASURE_INTERVAL_S

    async def _can_defragment(self) -> bool:
        """Return whether the coordinators keep their leases meanwhile."""
        _, used_bytes = await self._read_sizes()
        if used_bytes <= MAX_BLOCKING_BYTES:
            return True
        members = (await self._post("cluster/member/list", {}))["members"]
        own_id = (await self._post("maintenance/status", {}))["header"]["member_id"]
        voters = [member for member in members if not member.get("isLearner")]
        responding_count = 0
        for member in voters:
            if member["ID"] != own_id and member.get("clientURLs"):
                with contextlib.suppress(StoreUnavailableError):
                    await self._client.post(member["clientURLs"][0], "kv/range", {"key": "AA=="})
                    responding_count += 1
        if responding_count > len(voters) // 2:
            return True
        logger.warning(
            "etcd's database may keep deleted values while it has over %d MB and the other "
            "responding members are no majority",
            MAX_BLOCKING_BYTES // 10**6,
        )
        return False

    async def _enforce_quota(self) -> None:
        """Free space before the database reaches its quota, and clear its alarms.

        Above a quota, etcd grants no lease until its alarm is cleared, also after a restart.
        """
        self._quota_bytes = self._quota_bytes or await self._client.get_quota_bytes()
        quota_bytes = self._quota_bytes or MAX_QUOTA_BYTES
        max_bytes = MAX_QUOTA_FRACTION * min(quota_bytes, MAX_QUOTA_BYTES)
        file_bytes, _ = await self._read_sizes()
        if file_bytes > max_bytes and time.monotonic() >= self._next_compaction_s:
            self._next_compaction_s = time.monotonic() + COMPACTION_INTERVAL_S
            await self._compact_history()
            file_bytes, used_bytes = await self._read_sizes()
            if used_bytes < (1 - MIN_FREED_FRACTION) * file_bytes or (
                used_bytes < quota_bytes <= file_bytes
            ):
                await self._defragment_database()  # without the lock, which needs a lease
                file_bytes, _ = await self._read_sizes()
            if file_bytes >= quota_bytes:
                logger.error(
                    "etcd holds %d MB, above its quota of %d MB; raise that quota",
                    file_bytes // 10**6,
                    quota_bytes // 10**6,
                )
        if file_bytes < quota_bytes:
            await self._clear_alarms()

    async def _relieve_disk(self) -> None:
        """Drop the history and old log files early, if they bring a small disk near its limits."""
        if time.monotonic() < self._next_relief_s:
            return
        disk = await asyncio.to_thread(measure_disk, self._member.process.directory)
        if disk.quota_bytes >= MAX_QUOTA_BYTES:
            return
        file_bytes, _ = await self._read_sizes()
        if file_bytes < QUOTA_FRACTIONS["batch_line"] * disk.quota_bytes:
            return
        self._next_relief_s = time.monotonic() + COMPACTION_INTERVAL_S
        await self._compact_history()
        if len(self._list_wal_files()) > MAX_WAL_COUNT:
            await self._append_empty_entries(SNAPSHOT_ENTRY_COUNT)
        file_bytes, used_bytes = await self._read_sizes()
        if file_bytes > max(2 * used_bytes, disk.quota_bytes / 2) and await self._can_defragment():
            async with self._lock_defragmentation():  # a recovery copies the free pages too
                await self._defragment_database()

    async def _clear_alarms(self) -> None:
        """Clear those of all members: ids change at a rejoin, and a full member raises its own."""
        if not (await self._post("maintenance/status", {})).get("errors"):
            return  # unlike the status, the list of alarms costs a write to every member's WAL
        for alarm in (await self._post("maintenance/alarm", {"action": "GET"})).get("alarms", []):
            if alarm["alarm"] == "NOSPACE":
                await self._post("maintenance/alarm", {**alarm, "action": "DEACTIVATE"})

    async def _read_sizes(self) -> tuple[int, int]:
        """Return the bytes of the database's file, and those of its pages in use."""
        status = await self._post("maintenance/status", {})
        return int(status["dbSize"]), int(status["dbSizeInUse"])

    async def _compact_history(self) -> None:
        revision = (await self._post("kv/range", {"key": "AA=="}))["header"]["revision"]
        await asyncio.sleep(COMPACTION_DELAY_S)
        request = {"revision": revision, "physical": True}
        try:
            await self._post("kv/compaction", request, DEFRAGMENTATION_TIMEOUT_S)
        except EtcdError as error:
            if "has been compacted" not in str(error):
                raise

    @contextlib.asynccontextmanager
    async def _lock_defragmentation(self) -> AsyncIterator[None]:
        """Hold the pool's defragmentation lock while the block runs.

        A member answers nothing while it defragments, so only one does at a time.
        """
        while True:
            lease_id = await self._store.grant_lease(DEFRAGMENTATION_TIMEOUT_S)
            try:
                if await self._store.commit({LOCK_KEY: b"1"}, (), {LOCK_KEY: 0}, lease_id):
                    yield
                    return
            finally:
                with contextlib.suppress(StoreUnavailableError):  # the lease then expires
                    await self._store.revoke_lease(lease_id)
            await asyncio.sleep(CHECK_INTERVAL_S)

    async def _defragment_database(self) -> None:
        file_bytes, used_bytes = await self._read_sizes()
        data_directory = self._member.process.directory.parent
        margin_bytes = min(used_bytes, WAL_SEGMENT_BYTES)  # for the entries that arrive meanwhile
        await asyncio.to_thread(check_directory, data_directory, used_bytes + margin_bytes)
        await self._transfer_leadership()
        start_s = time.monotonic()
        self._member.is_defragmenting = True
        try:
            await self._post("maintenance/defragment", {}, DEFRAGMENTATION_TIMEOUT_S)
        finally:
            self._member.is_defragmenting = False
        logger.info(
            "defragmented etcd's database of %d MB, with %d MB in use, in %.2f s",
            file_bytes // 10**6,
            used_bytes // 10**6,
            time.monotonic() - start_s,
        )

    async def _transfer_leadership(self) -> None:
        """Transfer etcd's leadership to another voter that answers, if this member leads.

        Only the leader renews leases.
        """
        status = await self._post("maintenance/status", {})
        if (member_id := status["header"]["member_id"]) != status.get("leader"):
            return
        for member in (await self._post("cluster/member/list", {}))["members"]:
            if member["ID"] != member_id and member.get("clientURLs"):
                with contextlib.suppress(EtcdError):  # a learner refuses the read too
                    await self._client.post(member["clientURLs"][0], "kv/range", {"key": "AA=="})
                    await self._post("maintenance/transfer-leadership", {"targetID": member["ID"]})
                    return

    async def _rotate_wal(self) -> None:
        """Make etcd delete `_old_wal_path`. It has no request for that, so fill the WAL."""
        for path in self._wal_directory.glob("*.broken"):  # etcd's copy of a file that it repaired
            path.unlink()
        if (old_path := self._old_wal_path) is None:
            return
        if old_path > max(self._list_wal_files(), default=old_path):  # a rejoin restarts the names
            old_path = max(self._list_wal_files())
        if all(path > old_path for path in self._list_wal_files()):
            return
        # A recovery copies the directory, including the padding in its remaining files.
        file_bytes, _ = await self._read_sizes()
        padding_bytes = (MAX_WAL_COUNT + 1) * WAL_SEGMENT_BYTES
        required_bytes = REQUIRED_FREE_BYTES + file_bytes + 2 * padding_bytes
        data_directory = self._member.process.directory.parent
        await asyncio.to_thread(check_directory, data_directory, required_bytes)
        for _ in range(padding_bytes // PADDING_BYTES):
            if sum(path > old_path for path in self._list_wal_files()) >= MAX_WAL_COUNT:
                break
            await self._append_entry(PADDING_BYTES)
            await asyncio.sleep(PADDING_DELAY_S)
        await self._append_empty_entries(RETAINED_ENTRY_COUNT)

    async def _append_empty_entries(self, entry_count: int) -> None:
        for _ in range(entry_count // CONCURRENT_ENTRY_COUNT):
            await run_concurrently(*(self._append_entry(0) for _ in range(CONCURRENT_ENTRY_COUNT)))

    def _list_wal_files(self) -> list[Path]:
        return list(self._wal_directory.glob("*.wal"))

    async def _append_entry(self, size_bytes: int) -> None:
        """Delete an absent key, which changes only the WAL."""
        request = {"key": encode_base64(b"\x01" * (size_bytes + 1))}
        await self._client.run_attempts(  # a change of the leader drops proposals
            lambda _: self._post("kv/deleterange", request), WRITE_HEDGE_DELAYS_S
        )

    async def _post(self, path: str, body: Json, timeout_s: float = CALL_TIMEOUT_S) -> Json:
        return await self._client.post(self._url, path, body, timeout_s)
