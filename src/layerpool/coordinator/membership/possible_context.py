"""The longest request that the known desktops could hold, from the store's records. No I/O."""

from __future__ import annotations

import math
from collections.abc import Mapping

from layerpool.coordinator.membership.node_directory import NodeRecord
from layerpool.desktop.config import BYTES_PER_GB
from layerpool.desktop.pool_limits import PoolLimits
from layerpool.leader.context_limit import compute_context_limit
from layerpool.models.interface import ModelManifest
from layerpool.protocol.context_limits import ContextLimits
from layerpool.protocol.plans import PoolLayout
from layerpool.scheduler.admission import OVERSIZED_TIMEOUT_S
from layerpool.settings import RUNTIME_ALLOWANCE_BYTES


class PossibleContext:
    """It uses no connection's state, so all coordinators agree, whatever they can reach."""

    def __init__(self, manifest: ModelManifest) -> None:
        self._manifest = manifest
        self._token_count = manifest.max_context_tokens
        self._memory_groups: list[list[int | None]] = []
        self._changed_s = math.inf

    def update_memory(
        self,
        now_s: float,
        layout: PoolLayout,
        records: Mapping[str, NodeRecord],
        pool_limits: PoolLimits,
    ) -> None:
        """A desktop that is in no pipeline, or that is leaving one, counts for all of them."""
        sizes = {
            name: item.full_memory_bytes for name, item in records.items() if not item.is_origin
        }
        staying_names = [
            set(members.nodes).difference(members.leaving_nodes)
            for members in layout.pipelines.values()
            if not members.is_dissolving
        ]
        free_names = set(sizes).difference(*staying_names)
        if pool_limits.memory_gb is not None:  # the present cap, also for a desktop that is off
            cap_bytes = max(
                round(pool_limits.memory_gb * BYTES_PER_GB) - RUNTIME_ALLOWANCE_BYTES, 0
            )
            sizes = {
                name: cap_bytes if size is None else min(size, cap_bytes)
                for name, size in sizes.items()
            }
        groups = [
            [sizes.get(name) for name in sorted(names | free_names)]
            for names in staying_names or [set()]
        ]
        if groups != self._memory_groups:
            self._memory_groups, self._changed_s = groups, now_s
            self._token_count = max(map(self._count_tokens, groups))

    def get_limits(self, now_s: float, present_count: int | None) -> ContextLimits:
        is_settled = now_s - self._changed_s >= OVERSIZED_TIMEOUT_S
        return ContextLimits(present_count, max(self._token_count, present_count or 0), is_settled)

    def _count_tokens(self, memory_bytes: list[int | None]) -> int:
        """A desktop that has not reported its memory may have any amount."""
        known_bytes = [size for size in memory_bytes if size is not None]
        is_known = known_bytes and len(known_bytes) == len(memory_bytes)
        token_count = compute_context_limit(self._manifest, known_bytes) if is_known else None
        return token_count or self._manifest.max_context_tokens
