"""Discards the duplicate appends that an etcd leader has queued for the local member.

Until a follower acknowledges an append, the leader answers each of its heartbeat responses with a
copy of that append. A member that resumes from a freeze answers thousands of heartbeats at once.
"""

from __future__ import annotations

import asyncio
import contextlib
import logging
from collections.abc import Callable

from layerpool.coordinator.storage.etcd.admin import EtcdAdmin
from layerpool.environment import get_boot_time_s
from layerpool.store.etcd_client import EtcdError

POLL_INTERVAL_S = 0.5
MIN_FREEZE_S = 1.0
STALL_TIMEOUT_S = 1.5

logger = logging.getLogger(__name__)


async def reset_stalled_stream_forever(
    admin: EtcdAdmin, local_url: str, has_quorum: Callable[[], bool]
) -> None:
    """Check the stream after each freeze of this process, and each failed read of its member."""
    while True:
        start_s = get_boot_time_s()
        await asyncio.sleep(POLL_INTERVAL_S)
        if not has_quorum() or get_boot_time_s() - start_s > POLL_INTERVAL_S + MIN_FREEZE_S:
            await _wait_until_current(admin, local_url)


async def _wait_until_current(admin: EtcdAdmin, local_url: str) -> None:
    """Return once the member leads, or has applied a new entry, which follows the duplicates.

    A read proves nothing: it succeeds if the first copy has all committed entries. The timeout
    doubles after each reset, so that a slow link delivers an append of any size.
    """
    position, change_time_s, timeout_s = None, 0.0, STALL_TIMEOUT_S
    while True:
        await asyncio.sleep(POLL_INTERVAL_S)
        with contextlib.suppress(EtcdError):
            status = await admin.get_status(local_url)
            leader_id = status.get("leader")
            if leader_id == status["header"]["member_id"]:
                return
            if position != (new_position := (leader_id, status.get("raftIndex"))):
                position, change_time_s = new_position, get_boot_time_s()
            elif leader_id and get_boot_time_s() - change_time_s >= timeout_s:
                await admin.reset_append_stream(local_url, status)
                logger.warning("etcd received no entry for %g s; reset its stream", timeout_s)
                change_time_s, timeout_s = get_boot_time_s(), 2 * timeout_s
                continue
            await admin.commit_empty_entry(local_url)
            return
