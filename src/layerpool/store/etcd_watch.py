"""Keeps an `EtcdStore`'s watches current.

A stream of etcd's `/v3/watch` reports a change within milliseconds. But a frozen, lagging or
partitioned member sends nothing, so silence proves nothing. One linearizable request therefore
verifies all watches every `VERIFICATION_INTERVAL_S`, and the streams move to the member that has
answered it. A stream starts at the current revision, so no compaction can refuse it.
"""

from __future__ import annotations

import asyncio
import contextlib
import logging
from collections.abc import Mapping
from typing import NamedTuple

from layerpool.environment import get_boot_time_s
from layerpool.store.etcd_client import EtcdClient, EtcdError, Json, create_prefix_range
from layerpool.store.interface import Entry, StoreUnavailableError
from layerpool.store.watch import WatchSet

VERIFICATION_INTERVAL_S = 0.5  # below `MAX_WATCH_DELAY_S`, after which a reader reads by itself
ERROR_RETRY_DELAY_S = 10.0

logger = logging.getLogger(__name__)


class _Fingerprint(NamedTuple):
    """A put raises `max_revision`, and deletions without a put lower `key_count`."""

    key_count: int
    max_revision: int


class _Stream(NamedTuple):
    endpoint: str
    task: asyncio.Task[None]


class EtcdWatcher:
    def __init__(self, client: EtcdClient, data_prefix: str, watches: WatchSet) -> None:
        self._client = client
        self._data_prefix = data_prefix
        self._watches = watches
        self._streams: dict[str, _Stream] = {}  # by prefix
        self._cluster_id: str | None = None

    async def follow_changes_forever(self) -> None:
        try:
            while True:
                start_s = get_boot_time_s()
                try:
                    await self._verify_watches()
                except StoreUnavailableError:
                    pass
                except Exception:  # unverified watches read by themselves meanwhile
                    logger.exception("cannot verify the watches of etcd")
                    await asyncio.sleep(ERROR_RETRY_DELAY_S)
                await asyncio.sleep(start_s + VERIFICATION_INTERVAL_S - get_boot_time_s())
        finally:
            for prefix in list(self._streams):
                self._close_stream(prefix)

    async def _verify_watches(self) -> None:
        start_s = get_boot_time_s()
        cached = {watch: watch.cached_entries for watch in self._watches.list_watches()}
        prefixes = list(dict.fromkeys(watch.prefix for watch in cached))
        for prefix in self._streams.keys() - prefixes:
            self._close_stream(prefix)
        if not prefixes:
            return
        endpoint, response = await self._read_newest_keys(prefixes)
        if (cluster_id := response["header"]["cluster_id"]) != self._cluster_id:
            self._cluster_id = cluster_id  # a recovery can reuse revisions
            self._watches.invalidate_watches()
        results = dict(zip(prefixes, response["responses"], strict=True))
        for watch, entries in cached.items():
            if entries is None or entries is not watch.cached_entries:
                continue
            if _compute_fingerprint(entries) == _decode_fingerprint(results[watch.prefix]):
                watch.confirm_entries(start_s)
            else:
                watch.invalidate_entries()
                self._close_stream(watch.prefix)  # it has not reported this change
        for prefix in prefixes:
            stream = self._streams.get(prefix)
            if stream is None or stream.endpoint != endpoint or stream.task.done():
                self._close_stream(prefix)
                task = asyncio.create_task(self._read_stream(endpoint, prefix))
                self._streams[prefix] = _Stream(endpoint, task)

    async def _read_newest_keys(self, prefixes: list[str]) -> tuple[str, Json]:
        """Return the endpoint that has answered, and each prefix's key count and last put."""
        options = {"keys_only": True, "limit": 1, "sort_target": "MOD", "sort_order": "DESCEND"}
        ranges = [
            {"request_range": create_prefix_range(self._data_prefix + prefix) | options}
            for prefix in prefixes
        ]

        async def post_request(endpoint: str) -> tuple[str, Json]:
            return endpoint, await self._client.post(endpoint, "kv/txn", {"success": ranges})

        return await self._client.run_attempts(post_request)

    async def _read_stream(self, endpoint: str, prefix: str) -> None:
        """Invalidate the watches of `prefix` at each response of an etcd watch.

        The first response confirms the creation, and covers the changes that precede it.
        """

        def invalidate_watches() -> None:
            for watch in self._watches.list_watches():
                if watch.prefix == prefix:
                    watch.invalidate_entries()

        request = {"create_request": create_prefix_range(self._data_prefix + prefix)}
        with contextlib.suppress(EtcdError):
            await self._client.read_stream(endpoint, "watch", request, invalidate_watches)

    def _close_stream(self, prefix: str) -> None:
        if stream := self._streams.pop(prefix, None):
            stream.task.cancel()


def _compute_fingerprint(entries: Mapping[str, Entry]) -> _Fingerprint:
    return _Fingerprint(
        len(entries), max((entry.revision for entry in entries.values()), default=0)
    )


def _decode_fingerprint(result: Json) -> _Fingerprint:
    response = result["response_range"]
    max_revision = max((int(item["mod_revision"]) for item in response.get("kvs", [])), default=0)
    return _Fingerprint(int(response.get("count", 0)), max_revision)
