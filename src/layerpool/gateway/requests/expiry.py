"""Deletes stored requests after their retention time, without reading a wall clock.

Any gateway that has seen no new mark for one interval, by its monotonic clock, writes the next
mark. A request whose last write has a lower revision than the mark of seven intervals ago has
expired. Time in which the pool or its store is down does not count.
"""

from __future__ import annotations

import asyncio
import contextlib

from layerpool.environment import get_time_s
from layerpool.gateway.requests.batch_writer import MAX_COMMIT_OPERATIONS
from layerpool.gateway.requests.recent_tokens import RECENT_TOKENS_PREFIX, RecentTokens
from layerpool.gateway.requests.request_store import (
    CANCELLATION_PREFIX,
    CONTENT_PREFIXES,
    DELETION_PREFIX,
    FORMAT_VERSION,
    REQUEST_USAGE_PREFIX,
    WRITE_INDEX_PREFIX,
)
from layerpool.store.interface import Store, StoreUnavailableError

DEFAULT_RETENTION_S = 3600.0
INTERVALS_PER_RETENTION = 6
POLLS_PER_INTERVAL = 20
MARK_PREFIX = "requests/marks/"
MARK_COUNT = INTERVALS_PER_RETENTION + 1  # an active request is written only once per interval

_DATA_PREFIXES = (*CONTENT_PREFIXES, CANCELLATION_PREFIX, DELETION_PREFIX, REQUEST_USAGE_PREFIX)
_DELETE_BATCH_SIZE = MAX_COMMIT_OPERATIONS // (len(_DATA_PREFIXES) + 2)


def get_mark_interval_s(retention_s: float) -> float:
    return retention_s / INTERVALS_PER_RETENTION


async def expire_requests_forever(store: Store, retention_s: float) -> None:
    interval_s = get_mark_interval_s(retention_s)
    seen_key, seen_s = None, 0.0
    while True:
        with contextlib.suppress(StoreUnavailableError):
            marks = await store.get_prefix(MARK_PREFIX)
            newest_key = max(marks, default=f"{MARK_PREFIX}0")
            if newest_key != seen_key:
                seen_key, seen_s = newest_key, get_time_s()
            elif get_time_s() - seen_s >= interval_s:
                next_key = f"{MARK_PREFIX}{int(newest_key.removeprefix(MARK_PREFIX)) + 1:012d}"
                old_keys = [min(marks)] if len(marks) >= MARK_COUNT else []
                expected_revisions = {next_key: 0}
                if marks:
                    expected_revisions[newest_key] = marks[newest_key].revision
                puts = {next_key: b"%d" % FORMAT_VERSION}
                if await store.commit(puts, old_keys, expected_revisions):
                    seen_key, seen_s = next_key, get_time_s()
                    if old_keys:
                        await _delete_requests(store, marks[old_keys[0]].revision)
        await asyncio.sleep(interval_s / POLLS_PER_INTERVAL)


async def _delete_requests(store: Store, min_revision: int) -> None:
    for key, entry in (await store.get_prefix(RECENT_TOKENS_PREFIX)).items():
        if entry.revision < min_revision:  # its gateway process has ended
            await store.commit(deletes=[key])
    deleted_ids: set[str] = set()
    for shard in range(256):
        prefix = f"{WRITE_INDEX_PREFIX}{shard:02x}/"
        entries = await store.get_prefix(prefix)
        expired = [(key, e.revision) for key, e in entries.items() if e.revision < min_revision]
        for start in range(0, len(expired), _DELETE_BATCH_SIZE):
            revisions = dict(expired[start : start + _DELETE_BATCH_SIZE])
            keys = [data + key.removeprefix(prefix) for key in revisions for data in _DATA_PREFIXES]
            # If one of them was resumed meanwhile, the next pass deletes the others.
            if await store.commit(deletes=[*revisions, *keys], expected_revisions=revisions):
                deleted_ids.update(key.removeprefix(prefix) for key in revisions)
    # The deletion of one response gives the other runs in its value a new revision.
    await RecentTokens(store).remove_runs(deleted_ids)
