"""Limits the copies that a worker receives from behind another switch."""

from __future__ import annotations

import asyncio
import math
from collections import defaultdict
from collections.abc import Mapping

from layerpool.environment import get_time_s
from layerpool.protocol.messages import TrafficClass

PREFETCH_UPLINK_SHARE = 0.1  # for all members together
RATE_INTERVAL_S = 5.0
MIN_REPORTED_BYTES_PER_S = 1e4


class UplinkPacer:
    """The leader divides an uplink among the copies for holdings; prefetches have fixed shares."""

    def __init__(self) -> None:
        self._switch = ""
        self._switches: Mapping[str, str] = {}
        self._copy_bytes_per_s = self._prefetch_bytes_per_s = math.inf
        self._free_s: dict[bool, float] = defaultdict(lambda: -math.inf)  # by `is_prefetch`
        self.received_bytes: dict[str, int] = defaultdict(int)  # by peer, since `_counted_s`
        self.received_bytes_per_s: dict[str, float] = {}  # as in `WorkerReport`
        self._counted_s = get_time_s()

    def update_received_rates(self) -> None:
        if (elapsed_s := get_time_s() - self._counted_s) >= RATE_INTERVAL_S:
            self.received_bytes_per_s = {
                peer: size_bytes / elapsed_s
                for peer, size_bytes in self.received_bytes.items()
                if self._switches and size_bytes >= MIN_REPORTED_BYTES_PER_S * elapsed_s
            }
            self.received_bytes.clear()
            self._counted_s = get_time_s()

    def set_topology(
        self,
        node: str,
        switches: Mapping[str, str],
        uplink_bytes_per_s: float,
        copy_bytes_per_s: float,
    ) -> None:
        """Set the peers' switches, and the rate limits across the uplink.

        A peer without an entry in `switches` is at the core. A rate of 0 is no limit.
        """
        self._switch, self._switches = switches.get(node, ""), switches
        self._copy_bytes_per_s = copy_bytes_per_s or math.inf
        prefetch_bytes_per_s = PREFETCH_UPLINK_SHARE * uplink_bytes_per_s / max(len(switches), 1)
        self._prefetch_bytes_per_s = prefetch_bytes_per_s or math.inf

    async def wait_for_chunk(
        self, source: str, traffic_class: TrafficClass, size_bytes: int
    ) -> None:
        if traffic_class < TrafficClass.URGENT or self._switches.get(source, "") == self._switch:
            return
        is_prefetch, now_s = traffic_class is TrafficClass.PREFETCH, get_time_s()
        bytes_per_s = self._prefetch_bytes_per_s if is_prefetch else self._copy_bytes_per_s
        start_s = max(self._free_s[is_prefetch], now_s)
        self._free_s[is_prefetch] = start_s + size_bytes / bytes_per_s
        if start_s > now_s:
            await asyncio.sleep(start_s - now_s)
