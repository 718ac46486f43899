"""Frees the cache of a worker that no leader tells which sequences have ended."""

from __future__ import annotations

from layerpool.environment import get_boot_time_s
from layerpool.transport.connection import Connection
from layerpool.worker.node import WorkerNode

DISCONNECTED_TIMEOUT_S = 25.0
"""Longer than a failover, plus the interval at which an idle leader sends `LiveSequences`."""
CONNECTED_TIMEOUT_S = 45.0
"""Longer than a fence, during which a leader sends nothing."""
RUNNING_SEQUENCE_TIMEOUT_S = 590.0
"""Until then, a new leader can continue the running sequences without a replay."""
MIN_CHECK_COUNT = 30
"""Past a timeout, so that a worker that was frozen can first reconnect and read its messages."""


class CacheExpiry:
    def __init__(self) -> None:
        self._message_boot_time_s = get_boot_time_s()
        self._overdue_check_count = 0

    def record_leader_message(self) -> None:
        self._message_boot_time_s, self._overdue_check_count = get_boot_time_s(), 0

    def check_timeouts(self, node: WorkerNode, leader_connection: Connection | None) -> None:
        """Call this at each heartbeat."""
        idle_s = get_boot_time_s() - self._message_boot_time_s
        if idle_s < (CONNECTED_TIMEOUT_S if leader_connection else DISCONNECTED_TIMEOUT_S):
            return
        self._overdue_check_count += 1
        if self._overdue_check_count % MIN_CHECK_COUNT:
            return
        has_freed = node.expire_entries(keeps_running=idle_s < RUNNING_SEQUENCE_TIMEOUT_S)
        if has_freed and leader_connection:
            leader_connection.close()  # so that this leader no longer counts on the entries
