"""Deletes expired files and batches, abandoned uploads, and the parts of deleted files."""

from __future__ import annotations

import asyncio
import contextlib

import msgspec

from layerpool.gateway.batches import layout
from layerpool.gateway.batches.layout import BatchRecord, Content, FileRecord, Ticket
from layerpool.gateway.batches.repair import repair_damaged_values
from layerpool.ledger.retention import RetentionClock
from layerpool.store.interface import Entry, Store, StoreUnavailableError

MAX_EXPIRY_INTERVAL_S = 60.0
GARBAGE_INTERVAL_S = 2.0
UPLOAD_TIMEOUT_S = 600.0  # without a new part
DELETE_KEY_COUNT = 64


async def discard_upload(store: Store, marker_key: str, marker: Entry) -> None:
    """The marker of an earlier release has only the part count."""
    value = msgspec.msgpack.decode(marker.value, type=Content | int)
    part_count = value if isinstance(value, int) else value.part_count
    puts = {
        layout.GARBAGE_PREFIX + marker_key.rpartition("/")[2]: msgspec.msgpack.encode(part_count)
    }
    await store.commit(puts, [marker_key], {marker_key: marker.revision})


async def delete_file(store: Store, record: FileRecord) -> None:
    """Delete a file's record, and mark its parts as garbage.

    The parts remain while an unfinished batch reads them.
    """
    content = record.content
    puts = {layout.GARBAGE_PREFIX + content.file_id: msgspec.msgpack.encode(content.part_count)}
    await store.commit(puts, [layout.get_file_key(record.key_id, content.file_id)])


class Collector:
    """Runs beside the ledger, for its clock. Its writes are safe on any coordinator."""

    def __init__(self, store: Store, clock: RetentionClock) -> None:
        self._store = store
        self._clock = clock
        self._upload_times_s: dict[tuple[str, int], float] = {}  # by marker key and revision

    async def expire_forever(self) -> None:
        while True:
            await asyncio.sleep(min(MAX_EXPIRY_INTERVAL_S, self._clock.retention.background_s / 12))
            with contextlib.suppress(StoreUnavailableError):
                await repair_damaged_values(self._store)
                await self._discard_idle_uploads()
                await self._expire_records()

    async def delete_garbage_forever(self) -> None:
        watch = self._store.watch_prefix(layout.GARBAGE_PREFIX)
        while True:
            with contextlib.suppress(StoreUnavailableError):
                # Read the tickets later: no batch can start on a file that is garbage.
                if entries := await watch.get_entries():
                    input_ids = await self._list_input_ids()
                    for store_key, entry in entries.items():
                        file_id = store_key.removeprefix(layout.GARBAGE_PREFIX)
                        if file_id not in input_ids:
                            await self._delete_parts(file_id, msgspec.msgpack.decode(entry.value))
            await watch.wait_for_change(GARBAGE_INTERVAL_S)

    async def _list_input_ids(self) -> set[str]:
        """Raise for a damaged ticket, since any file could be its input."""
        entries = (await self._store.get_prefix(layout.TICKET_PREFIX)).values()
        return {msgspec.msgpack.decode(entry.value, type=Ticket).input_file_id for entry in entries}

    async def _discard_idle_uploads(self) -> None:
        markers, now_s = await self._store.get_prefix(layout.UPLOAD_PREFIX), self._clock.uptime_s
        versions = [(store_key, entry.revision) for store_key, entry in markers.items()]
        self._upload_times_s = {
            version: self._upload_times_s.get(version, now_s) for version in versions
        }
        for (store_key, _), time_s in self._upload_times_s.items():
            if now_s - time_s > UPLOAD_TIMEOUT_S:
                await discard_upload(self._store, store_key, markers[store_key])

    async def _expire_records(self) -> None:
        store, now_s = self._store, self._clock.uptime_s
        files = await layout.read_values(store, layout.FILE_PREFIX, FileRecord)
        input_ids = await self._list_input_ids()
        for file_id, record in files.items():
            if record.expiry_s <= now_s and file_id not in input_ids:
                await delete_file(store, record)
        for batch in (await layout.read_values(store, layout.BATCH_PREFIX, BatchRecord)).values():
            if batch.has_ended and (batch.deadline_s or 0) <= now_s:
                await store.commit({}, [layout.get_batch_key(batch.key_id, batch.batch_id)])

    async def _delete_parts(self, file_id: str, part_count: int) -> None:
        """Delete all parts of a file, and then its garbage marker.

        A result file can have parts beyond `part_count`, from before a failover.
        """
        for start in range(0, part_count, DELETE_KEY_COUNT):
            indexes = range(start, min(start + DELETE_KEY_COUNT, part_count))
            await self._store.commit({}, [layout.get_part_key(file_id, index) for index in indexes])
        prefix = f"{layout.PART_PREFIX}{file_id}/"
        while revisions := await self._store.list_revisions(prefix, DELETE_KEY_COUNT):
            await self._store.commit({}, list(revisions))
        await self._store.commit({}, [layout.GARBAGE_PREFIX + file_id])
