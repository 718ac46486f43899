"""The replicated store."""

from __future__ import annotations

import asyncio
import base64
import contextlib
import itertools
import secrets
import sys
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence

from layerpool.store.capacity import MAX_QUOTA_BYTES, MEASUREMENT_INTERVAL_S, StoreCapacity
from layerpool.store.etcd_client import (
    CALL_TIMEOUT_S,
    READ_HEDGE_DELAYS_S,
    VALUE_READ_REPEAT_DELAY_S,
    WRITE_HEDGE_DELAYS_S,
    CorruptValueError,
    EtcdClient,
    EtcdError,
    Json,
    create_prefix_range,
    encode_base64,
)
from layerpool.store.etcd_commit import MarkedCommit, create_put
from layerpool.store.etcd_value import decode_value, encode_value
from layerpool.store.etcd_watch import EtcdWatcher
from layerpool.store.interface import (
    NO_CLAIMS,
    Entry,
    Page,
    SpaceClaims,
    SpaceUse,
    StoreUnavailableError,
)
from layerpool.store.validation import (
    EMPTY_MAPPING,
    CommitTooLargeError,
    validate_commit,
)
from layerpool.store.watch import Watch, WatchSet

MAX_CONCURRENT_COMMITS = 16  # each needs a connection, and a burst of handshakes delays renewals
PAGE_ENTRY_COUNT = 256
MAX_CONCURRENT_READS = 4
READ_BATCH_KEY_COUNT = 64
# etcd can neither limit a response's bytes nor report a value's size.
READ_BATCH_BYTES = 2**22  # as estimated from the previous responses
INITIAL_VALUE_BYTES = 2**20
MIN_COPY_BATCH_KEY_COUNT = 4
MAX_COPY_BATCH_KEY_COUNT = 32
COPY_ESTIMATE_DECAY = 0.9  # of a value's estimated size, per batch
MIN_KEY_PAGE_ENTRY_COUNT = 32  # etcd loads the values of such a page too
MAX_KEY_PAGE_COUNT = 512  # for each page, etcd visits all remaining keys
MAX_COPY_PASS_COUNT = 30
MEASUREMENTS_PER_QUOTA_READ = 60
STALE_MARKER_AGE = 100_000  # revisions

_COMPACTED = "required revision has been compacted"
_LEASE_NOT_FOUND = "requested lease not found"
# The first is etcd's check; gRPC's comes earlier for a request that is over 512 KiB too large.
_SIZE_ERRORS = ("request is too large", "received message larger than max")


class _CompactedError(StoreUnavailableError):
    """etcd no longer has the revision at which a read of several requests began."""


class EtcdStore:
    """Implements `Store` under the key prefix `layerpool/<namespace>/`."""

    def __init__(self, client: EtcdClient, namespace: str) -> None:
        self._client = client
        self.key_prefix = f"layerpool/{namespace}/"
        self._data_prefix = f"{self.key_prefix}data/"
        self._marker_prefix = f"{self.key_prefix}commits/"
        self._sequence_numbers = itertools.count(1)
        self._free_markers: asyncio.LifoQueue[str] = asyncio.LifoQueue()
        self._queued_reads: dict[asyncio.Future[Entry | None], str] = {}
        self._read_tasks: set[asyncio.Task[None]] = set()
        self._size_estimates: dict[str, int] = {}  # of one value, by `_get_parent_key`
        self._capacity = StoreCapacity("compact an existing etcd cluster or raise its quota")
        self._watches = WatchSet()
        self._watcher_task: asyncio.Task[None] | None = None
        client_id = secrets.token_hex(8)
        for index in range(MAX_CONCURRENT_COMMITS):
            marker = f"{self._marker_prefix}{client_id}/{index}"
            self._free_markers.put_nowait(encode_base64(marker.encode()))

    async def get(self, key: str) -> Entry | None:
        """Return the entry of `key`, or None.

        Concurrent calls share requests: a failed gateway's streams all resume at once.
        """
        future: asyncio.Future[Entry | None] = asyncio.get_running_loop().create_future()
        self._queued_reads[future] = key
        self._read_tasks = {task for task in self._read_tasks if not task.done()}
        if not self._read_tasks:
            self._size_estimates.clear()
        if len(self._read_tasks) < MAX_CONCURRENT_READS:
            self._read_tasks.add(asyncio.create_task(self._read_queued_keys()))
        try:
            return await future
        finally:
            self._queued_reads.pop(future, None)

    async def get_prefix(self, prefix: str, limit: int = 0) -> dict[str, Entry]:
        entries: dict[str, Entry] = {}
        async for items, _ in self._read_range_pages(prefix, limit):
            entries.update(self._decode_entries(items))
        return entries

    async def list_revisions(self, prefix: str, limit: int = 0) -> dict[str, int]:
        return {
            key: entry.revision
            async for items, _ in self._read_range_pages(prefix, limit, is_keys_only=True)
            for key, entry in self._decode_entries(items).items()
        }

    def watch_prefix(self, prefix: str) -> Watch:
        if self._watcher_task is None:
            watcher = EtcdWatcher(self._client, self._data_prefix, self._watches)
            self._watcher_task = asyncio.create_task(watcher.follow_changes_forever())
        return self._watches.add_watch(Watch(prefix, self.get_prefix))

    async def read_pages(self) -> AsyncIterator[Page]:
        """Yield all values without a lease, as of one revision, in the order of their writes.

        If etcd compacts that revision, the next pass yields the differences to a later one.
        """
        copied: dict[str, int] = {}  # the revision of each yielded value
        for _ in range(MAX_COPY_PASS_COUNT):
            with contextlib.suppress(_CompactedError):
                current, revision = await self._list_revisions()
                if deleted_keys := copied.keys() - current.keys():
                    yield dict.fromkeys(deleted_keys)
                    copied = {key: copied[key] for key in copied if key in current}
                keys = [key for key in current if copied.get(key) != current[key]]
                keys.sort(key=current.__getitem__)
                async for page in self._read_value_pages(keys, revision):
                    yield page
                    copied.update({key: current[key] for key in page})
                return
        raise StoreUnavailableError(f"etcd was compacted {MAX_COPY_PASS_COUNT} times in one copy")

    async def commit(
        self,
        puts: Mapping[str, bytes] = EMPTY_MAPPING,
        deletes: Sequence[str] = (),
        expected_revisions: Mapping[str, int] = EMPTY_MAPPING,
        lease_id: int = 0,
    ) -> int | None:
        validate_commit(puts, deletes, expected_revisions)
        conditions = [
            {"key": self._encode_key(key), "target": "MOD", "mod_revision": revision}
            for key, revision in expected_revisions.items()
        ]
        operations = [
            *(self._create_value_put(key, value, lease_id) for key, value in puts.items()),
            *({"request_delete_range": {"key": self._encode_key(key)}} for key in deletes),
        ]
        try:
            async with asyncio.timeout(CALL_TIMEOUT_S):
                marker = await self._free_markers.get()
        except TimeoutError:
            raise StoreUnavailableError(
                f"{MAX_CONCURRENT_COMMITS} commits to etcd are unanswered"
            ) from None
        try:
            number = next(self._sequence_numbers)
            commit = MarkedCommit(self._post_transaction, marker, number, conditions, operations)
            return await self._client.run_attempts(commit.run_attempt, WRITE_HEDGE_DELAYS_S)
        finally:
            self._free_markers.put_nowait(marker)
            self._watches.invalidate_keys([*puts, *deletes, *expected_revisions])

    def reserve_space(
        self, size_bytes: int, use: SpaceUse = "request", claims: SpaceClaims = NO_CLAIMS
    ) -> None:
        self._capacity.reserve_space(size_bytes, use, claims)

    async def measure_capacity_forever(
        self, read_disk_quota: Callable[[], Awaitable[tuple[int, str]]] | None = None
    ) -> None:
        """Supply the sizes on which `reserve_space` decides.

        For managed etcd, `read_disk_quota` returns a quota, and the coordinator that sets it.
        """
        quota_bytes, measurement_count = MAX_QUOTA_BYTES, 0
        while True:
            with contextlib.suppress(StoreUnavailableError):
                status = await self._client.call("maintenance/status", {})
                if measurement_count % MEASUREMENTS_PER_QUOTA_READ == 0:
                    quota_bytes = await self._client.get_quota_bytes() or quota_bytes
                disk_bytes = MAX_QUOTA_BYTES
                if read_disk_quota:
                    disk_bytes, name = await read_disk_quota()
                    self._capacity.remedy = f"free space on the disk of coordinator {name}"
                used_bytes = int(status.get("dbSizeInUse", 0))
                self._capacity.record_measurement(used_bytes, min(quota_bytes, disk_bytes))
                measurement_count += 1
            await asyncio.sleep(MEASUREMENT_INTERVAL_S)

    async def grant_lease(self, ttl_s: int) -> int:
        lease_id = secrets.randbits(62) + 1  # chosen here, so that a retry grants no second lease
        await self._call_accepting("lease/grant", {"ID": lease_id, "TTL": ttl_s}, "already exists")
        return lease_id

    async def renew_lease(self, lease_id: int) -> bool:
        """Renew a lease, and return whether it still exists.

        A deposed etcd leader still renews leases, so a quorum read confirms the Raft term.
        """

        async def renew_and_confirm(endpoint: str) -> bool:
            post = self._client.post
            read = {"key": self._encode_key(""), "count_only": True}
            renewal = (await post(endpoint, "lease/keepalive", {"ID": lease_id}))["result"]
            confirmation = await post(endpoint, "kv/range", read)
            if renewal["header"]["raft_term"] != confirmation["header"]["raft_term"]:
                raise EtcdError(f"{endpoint}: the leader changed during a lease renewal")
            return int(renewal.get("TTL", 0)) > 0

        return await self._client.run_attempts(renew_and_confirm)

    async def revoke_lease(self, lease_id: int) -> None:
        await self._call_accepting("lease/revoke", {"ID": lease_id}, _LEASE_NOT_FOUND)
        self._watches.invalidate_watches()

    async def remove_stale_markers(self) -> None:
        """Delete the markers that earlier processes left. Call it once per process."""
        request = {**create_prefix_range(self._marker_prefix), "keys_only": True}
        response = await self._client.call("kv/range", request)
        min_revision = int(response["header"]["revision"]) - STALE_MARKER_AGE
        for item in response.get("kvs", []):
            if int(item["mod_revision"]) < min_revision:
                condition = {"key": item["key"], "target": "MOD"}
                transaction = {
                    "compare": [{**condition, "mod_revision": item["mod_revision"]}],
                    "success": [{"request_delete_range": {"key": item["key"]}}],
                }
                await self._client.call("kv/txn", transaction)

    async def close(self) -> None:
        for task in self._read_tasks:
            task.cancel()
        if self._watcher_task is not None:
            self._watcher_task.cancel()
        await self._client.close()

    async def _read_queued_keys(self) -> None:
        while batch := self._take_read_batch():
            try:
                entries = await self._read_batch(batch)
            except Exception as error:  # the callers have no other timeout
                self._size_estimates.clear()
                # The queued reads fail now instead of after one timeout per batch.
                for future in (*batch, *self._queued_reads):
                    if not future.done():
                        future.set_exception(error)
                continue
            estimates = {
                _get_parent_key(key): self._estimate_size(key) // 4 for key in batch.values()
            }
            for key, entry in entries.items():
                parent_key = _get_parent_key(key)
                estimates[parent_key] = max(estimates[parent_key], len(entry.value))
            self._size_estimates.update(estimates)
            for future, key in batch.items():
                if not future.done():
                    future.set_result(entries.get(key))

    async def _read_batch(self, batch: dict[asyncio.Future[Entry | None], str]) -> dict[str, Entry]:
        """Return the entries of the keys in `batch`.

        A corrupt value fails only the futures of its own key.
        """
        keys = list(dict.fromkeys(batch.values()))
        with contextlib.suppress(CorruptValueError):
            return await self._read_keys(keys)
        entries: dict[str, Entry] = {}
        for key in keys:
            try:
                entries |= await self._read_keys([key])
            except CorruptValueError as error:
                for future in batch:
                    if batch[future] == key and not future.done():
                        future.set_exception(error)
        return entries

    def _estimate_size(self, key: str) -> int:
        return self._size_estimates.get(_get_parent_key(key), INITIAL_VALUE_BYTES)

    def _take_read_batch(self) -> dict[asyncio.Future[Entry | None], str]:
        batch, size_bytes = {}, 0
        for future in list(itertools.islice(self._queued_reads, READ_BATCH_KEY_COUNT)):
            batch[future] = self._queued_reads.pop(future)
            size_bytes += self._estimate_size(batch[future])
            if size_bytes >= READ_BATCH_BYTES:
                break
        return batch

    async def _read_keys(self, keys: list[str], revision: int = 0) -> dict[str, Entry]:
        """Read `keys` in one transaction. A `revision` of 0 is the current one."""
        ranges = [
            {"request_range": {"key": self._encode_key(key), "revision": revision}} for key in keys
        ]
        results = (await self._call_read("kv/txn", {"success": ranges}))["responses"]
        return self._decode_entries(
            [item for result in results for item in result["response_range"].get("kvs", [])]
        )

    async def _read_value_pages(self, keys: list[str], revision: int) -> AsyncIterator[Page]:
        """Size each batch by the previous values. A failed one may have been too large."""
        start, key_count, value_bytes = 0, MIN_COPY_BATCH_KEY_COUNT, INITIAL_VALUE_BYTES
        while batch := keys[start : start + key_count]:
            try:
                entries = await self._read_keys(batch, revision)
            except StoreUnavailableError:
                if key_count == MIN_COPY_BATCH_KEY_COUNT:
                    raise
                key_count, value_bytes = MIN_COPY_BATCH_KEY_COUNT, READ_BATCH_BYTES
                continue
            if missing_keys := set(batch) - entries.keys():
                raise CorruptValueError(f"etcd lists the absent key {min(missing_keys)!r}")
            yield {key: entries[key].value for key in batch}
            start += len(batch)
            sizes = [len(entry.value) for entry in entries.values()]
            value_bytes = max(int(COPY_ESTIMATE_DECAY * value_bytes), *sizes, 1)
            key_count = max(READ_BATCH_BYTES // value_bytes, MIN_COPY_BATCH_KEY_COUNT)
            key_count = min(key_count, MAX_COPY_BATCH_KEY_COUNT)

    async def _list_revisions(self) -> tuple[dict[str, int], int]:
        """Return the revision of each key without a lease, and that of the store."""
        revisions, store_revision = {}, 0
        async for items, revision in self._read_range_pages("", 0, is_keys_only=True):
            entries = self._decode_entries([item for item in items if "lease" not in item])
            revisions.update({key: entry.revision for key, entry in entries.items()})
            store_revision = revision
        return revisions, store_revision

    async def _read_range_pages(
        self, prefix: str, limit: int, is_keys_only: bool = False
    ) -> AsyncIterator[tuple[list[Json], int]]:
        """Yield pages and their common revision. A hedged attempt repeats only one page."""
        request = {**create_prefix_range(self._data_prefix + prefix), "keys_only": is_keys_only}
        remaining_count = limit or sys.maxsize
        entry_count = MIN_KEY_PAGE_ENTRY_COUNT if is_keys_only else PAGE_ENTRY_COUNT
        listed_keys: set[str] = set()
        key_count = 0
        while remaining_count:
            request["limit"] = min(remaining_count, entry_count)
            response = await self._call_read("kv/range", request)
            items = response.get("kvs", [])
            yield items, request.setdefault("revision", int(response["header"]["revision"]))
            listed_keys.update(item["key"] for item in items)
            key_count = key_count or int(response.get("count", 0))
            if not response.get("more"):
                if is_keys_only and len(listed_keys) != key_count:  # no checksum was verified
                    raise CorruptValueError(f"etcd lists {len(listed_keys)} of {key_count} keys")
                return
            remaining_count -= len(items)
            if is_keys_only:
                entry_count = max(entry_count, int(response["count"]) // MAX_KEY_PAGE_COUNT)
            request["key"] = encode_base64(base64.b64decode(items[-1]["key"]) + b"\0")

    async def _call_read(self, path: str, body: Json) -> Json:
        """Return the response with decoded values. A corrupt one is read from another member."""

        async def post_request(endpoint: str) -> Json:
            try:
                response = await self._client.post(endpoint, path, body)
            except EtcdError as error:
                if _COMPACTED in str(error):
                    raise _CompactedError(str(error)) from error
                raise
            ranges = [result["response_range"] for result in response.get("responses", [])]
            for result in ranges or [response]:
                decode_items(endpoint, result.get("kvs", []))
            return response

        return await self._client.run_attempts(
            post_request, READ_HEDGE_DELAYS_S, VALUE_READ_REPEAT_DELAY_S
        )

    async def _post_transaction(self, endpoint: str, transaction: Json) -> Json | None:
        return await self._post_accepting(endpoint, "kv/txn", transaction, _LEASE_NOT_FOUND)

    async def _call_accepting(self, path: str, body: Json, accepted_error: str) -> None:
        await self._client.run_attempts(
            lambda endpoint: self._post_accepting(endpoint, path, body, accepted_error),
            WRITE_HEDGE_DELAYS_S,
        )

    async def _post_accepting(
        self, endpoint: str, path: str, body: Json, accepted_error: str
    ) -> Json | None:
        """Return None if etcd's error message contains `accepted_error`."""
        try:
            return await self._client.post(endpoint, path, body)
        except EtcdError as error:
            if accepted_error in str(error):
                return None
            if any(text in str(error) for text in _SIZE_ERRORS):
                raise CommitTooLargeError("commit exceeds etcd's --max-request-bytes") from error
            raise

    def _create_value_put(self, key: str, value: bytes, lease_id: int) -> Json:
        stored = encode_value((self._data_prefix + key).encode(), value)
        return create_put(self._encode_key(key), stored, lease_id)

    def _encode_key(self, key: str) -> str:
        return encode_base64((self._data_prefix + key).encode())

    def _decode_entries(self, items: list[Json]) -> dict[str, Entry]:
        return {
            item["name"].removeprefix(self._data_prefix): Entry(
                item["value"], int(item["mod_revision"])
            )
            for item in items
        }


def decode_items(endpoint: str, items: list[Json]) -> None:
    """Decode each `value` of a range in place, and add its key as `name`."""
    for item in items:
        key, stored = base64.b64decode(item["key"]), base64.b64decode(item.get("value", ""))
        item["name"] = key.decode(errors="replace")
        item["value"] = decode_value(key, stored)
        if item["value"] is None:
            raise CorruptValueError(
                f"{endpoint}: the value of {item['name']!r} fails its checksum; if no other member "
                "has an intact copy, restore a backup"
            )


def _get_parent_key(key: str) -> str:
    return key.rpartition("/")[0]
