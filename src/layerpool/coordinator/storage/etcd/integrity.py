"""Finds damage in the database of a running member, by comparing it with the other voters'."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable

from layerpool.coordinator.storage.etcd.admin import EtcdAdmin
from layerpool.store.interface import StoreUnavailableError

MIN_INTERVAL_S = 5.0
MAX_INTERVAL_S = 600.0
MAX_TIME_FRACTION = 0.01  # each member reads its whole database for a hash
CONFIRMATION_DELAY_S = 1.0

logger = logging.getLogger(__name__)


async def wait_until_damaged(
    admin: EtcdAdmin, url: str, get_enrolled_names: Callable[[], set[str]]
) -> None:
    """Return once the member at `url` should replace its database by that of the others."""
    interval_s = MIN_INTERVAL_S
    while True:
        await asyncio.sleep(interval_s)
        start_s = time.monotonic()
        with contextlib.suppress(StoreUnavailableError):
            # A hash that overlaps with a compaction can differ between intact databases.
            if await _is_damaged(admin, url, get_enrolled_names()):
                await asyncio.sleep(CONFIRMATION_DELAY_S)
                if await _is_damaged(admin, url, get_enrolled_names()):
                    logger.error("the etcd database is damaged; replacing it by another member's")
                    return
            interval_s = (time.monotonic() - start_s) / MAX_TIME_FRACTION
            interval_s = min(max(interval_s, MIN_INTERVAL_S), MAX_INTERVAL_S)


async def _is_damaged(admin: EtcdAdmin, url: str, enrolled_names: set[str]) -> bool:
    """Return whether the database at `url` is damaged, by comparison with the others.

    Every enrolled coordinator must answer: otherwise the replacement could stop the pool.

    Checksums take precedence over a majority, which may have copied one damaged database.
    """
    if len(enrolled_names) == 1:
        return False
    own_id = (await admin.get_status(url))["header"]["member_id"]
    members = [member for member in await admin.list_members(url) if member.get("clientURLs")]
    if {member["name"] for member in members} != enrolled_names:
        return False
    versions = {(await admin.get_status(member["clientURLs"][0]))["version"] for member in members}
    if len(versions) > 1:  # releases may differ in the records that they hash
        return False
    revision = await admin.read_revision(url)
    hashes = {member["ID"]: await admin.compute_hash(member, revision) for member in members}
    if own_id not in hashes or len({compacted for compacted, _ in hashes.values()}) > 1:
        return False
    for member in members:
        other_hash = hashes[member["ID"]]
        if other_hash == hashes[own_id] or await admin.has_corrupt_value(member["clientURLs"][0]):
            continue
        is_outvoted = 2 * [*hashes.values()].count(other_hash) > len(members)
        if is_outvoted or await admin.has_corrupt_value(url):
            return True
    return False
