"""The replicated store."""

from __future__ import annotations

import asyncio
import base64
import itertools
import secrets
import sys
from collections.abc import AsyncIterator, Mapping, Sequence

from layerpool.store.etcd_client import (
    CALL_TIMEOUT_S,
    WRITE_HEDGE_DELAYS_S,
    EtcdClient,
    EtcdError,
    Json,
    encode_base64,
)
from layerpool.store.interface import Entry, Page, StoreUnavailableError
from layerpool.store.validation import (
    EMPTY_MAPPING,
    CommitTooLargeError,
    get_prefix_end,
    validate_commit,
)

MAX_CONCURRENT_COMMITS = 16  # each needs a connection, and a burst of handshakes delays renewals
PAGE_ENTRY_COUNT = 256
MAX_CONCURRENT_READS = 4
READ_BATCH_KEY_COUNT = 64
STALE_MARKER_AGE = 100_000  # revisions

_LEASE_NOT_FOUND = "requested lease not found"
# The first is etcd's check; gRPC's comes earlier for a request that is over 512 KiB too large.
_SIZE_ERRORS = ("request is too large", "received message larger than max")


class EtcdStore:
    """Implements `Store` under the key prefix `layerpool/<namespace>/`.

    A commit may be attempted several times, and an attempt may arrive long after its caller has
    returned. Each commit therefore also writes its sequence number and outcome to a marker key,
    and does nothing if the marker has reached that number. One commit at a time uses a marker.
    """

    def __init__(self, client: EtcdClient, namespace: str) -> None:
        self._client = client
        self.key_prefix = f"layerpool/{namespace}/"
        self._data_prefix = f"{self.key_prefix}data/"
        self._marker_prefix = f"{self.key_prefix}commits/"
        self._sequence_numbers = itertools.count(1)
        self._free_markers: asyncio.LifoQueue[str] = asyncio.LifoQueue()
        self._queued_reads: dict[asyncio.Future[Entry | None], str] = {}
        self._read_tasks: set[asyncio.Task[None]] = set()
        client_id = secrets.token_hex(8)
        for index in range(MAX_CONCURRENT_COMMITS):
            marker = f"{self._marker_prefix}{client_id}/{index}"
            self._free_markers.put_nowait(encode_base64(marker.encode()))

    async def get(self, key: str) -> Entry | None:
        """Concurrent calls share requests: a failed gateway's streams all resume at once."""
        future: asyncio.Future[Entry | None] = asyncio.get_running_loop().create_future()
        self._queued_reads[future] = key
        self._read_tasks = {task for task in self._read_tasks if not task.done()}
        if len(self._read_tasks) < MAX_CONCURRENT_READS:
            self._read_tasks.add(asyncio.create_task(self._read_queued_keys()))
        try:
            return await future
        finally:
            self._queued_reads.pop(future, None)

    async def get_prefix(self, prefix: str, limit: int = 0) -> dict[str, Entry]:
        entries: dict[str, Entry] = {}
        async for items in self._read_range_pages(prefix, limit):
            entries.update(self._decode_entries(items))
        return entries

    async def read_pages(self) -> AsyncIterator[Page]:
        """Yield all values without a lease, as of one revision."""
        async for items in self._read_range_pages("", 0):
            entries = self._decode_entries([item for item in items if "lease" not in item])
            yield {key: entry.value for key, entry in entries.items()}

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
            *(_create_put(self._encode_key(key), value, lease_id) for key, value in puts.items()),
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
            return await self._commit_once(marker, conditions, operations)
        finally:
            self._free_markers.put_nowait(marker)

    async def grant_lease(self, ttl_s: int) -> int:
        lease_id = secrets.randbits(62) + 1  # chosen here, so that a retry grants no second lease
        await self._call_accepting("lease/grant", {"ID": lease_id, "TTL": ttl_s}, "already exists")
        return lease_id

    async def renew_lease(self, lease_id: int) -> bool:
        """A deposed etcd leader still renews leases, so a quorum read confirms the Raft term."""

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

    async def remove_stale_markers(self) -> None:
        """Delete the markers that earlier processes left. Call it once per process."""
        request = {**_create_prefix_range(self._marker_prefix), "keys_only": True}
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
        await self._client.close()

    async def _read_queued_keys(self) -> None:
        while batch := dict(itertools.islice(self._queued_reads.items(), READ_BATCH_KEY_COUNT)):
            for future in batch:
                del self._queued_reads[future]
            ranges = [{"request_range": {"key": self._encode_key(key)}} for key in batch.values()]
            try:
                response = await self._client.call("kv/txn", {"success": ranges})
            except StoreUnavailableError as error:
                # The queued reads fail now instead of after one timeout per batch.
                for future in (*batch, *self._queued_reads):
                    if not future.done():
                        future.set_exception(error)
                continue
            for (future, key), result in zip(batch.items(), response["responses"], strict=True):
                if not future.done():
                    items = result["response_range"].get("kvs", [])
                    future.set_result(self._decode_entries(items).get(key))

    async def _read_range_pages(self, prefix: str, limit: int) -> AsyncIterator[list[Json]]:
        """Read at one revision, in pages, so that a hedged attempt repeats only one page."""
        request = _create_prefix_range(self._data_prefix + prefix)
        remaining_count = limit or sys.maxsize
        while remaining_count:
            request["limit"] = min(remaining_count, PAGE_ENTRY_COUNT)
            response = await self._client.call("kv/range", request)
            items = response.get("kvs", [])
            yield items
            if not response.get("more"):
                return
            remaining_count -= len(items)
            request.setdefault("revision", response["header"]["revision"])
            request["key"] = encode_base64(base64.b64decode(items[-1]["key"]) + b"\0")

    async def _commit_once(
        self, marker: str, conditions: list[Json], operations: list[Json]
    ) -> int | None:
        number = b"%020d" % next(self._sequence_numbers)
        applied, conflict = number + b" applied", number + b" conflict"
        # A comparison of the value of an absent key is false.
        is_decided = {"target": "VALUE", "result": "GREATER", "value": encode_base64(number)}
        first_attempt = {
            "compare": conditions,
            "success": [*operations, _create_put(marker, applied)],
            "failure": [_create_put(marker, conflict)],
        }
        transaction = {
            "compare": [{"key": marker, **is_decided}],
            "success": [{"request_range": {"key": marker}}],
            "failure": [{"request_txn": first_attempt}],
        }
        response = await self._call_accepting("kv/txn", transaction, _LEASE_NOT_FOUND)
        if response is None:
            return None  # no attempt was applied, and without the lease none can be
        [result] = response["responses"]
        if response.get("succeeded"):
            [item] = result["response_range"]["kvs"]
            return int(item["mod_revision"]) if item["value"] == encode_base64(applied) else None
        is_applied = result["response_txn"].get("succeeded")
        return int(response["header"]["revision"]) if is_applied else None

    async def _call_accepting(self, path: str, body: Json, accepted_error: str) -> Json | None:
        """Return None, without a retry, if etcd's error message contains `accepted_error`."""

        async def post_request(endpoint: str) -> Json | None:
            try:
                return await self._client.post(endpoint, path, body)
            except EtcdError as error:
                if accepted_error in str(error):
                    return None
                if any(text in str(error) for text in _SIZE_ERRORS):
                    raise CommitTooLargeError(
                        "commit exceeds etcd's --max-request-bytes"
                    ) from error
                raise

        return await self._client.run_attempts(post_request, WRITE_HEDGE_DELAYS_S)

    def _encode_key(self, key: str) -> str:
        return encode_base64((self._data_prefix + key).encode())

    def _decode_entries(self, items: list[Json]) -> dict[str, Entry]:
        return {
            base64.b64decode(item["key"]).decode().removeprefix(self._data_prefix): Entry(
                base64.b64decode(item.get("value", "")), int(item["mod_revision"])
            )
            for item in items
        }


def _create_prefix_range(prefix: str) -> Json:
    return {
        "key": encode_base64(prefix.encode()),
        "range_end": encode_base64(get_prefix_end(prefix)),
    }


def _create_put(encoded_key: str, value: bytes, lease_id: int = 0) -> Json:
    return {"request_put": {"key": encoded_key, "value": encode_base64(value), "lease": lease_id}}
