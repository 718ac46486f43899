"""The longest request whose cache a pipeline's memory can hold, under any plan. No I/O."""

from __future__ import annotations

import math
from collections.abc import Iterable

from layerpool.models.interface import BLOCK_TOKEN_COUNT, ModelManifest
from layerpool.planner.packing import can_hold_model, count_max_tokens
from layerpool.scheduler.admission import OVERSIZED_TIMEOUT_S


class ContextLimit:
    def __init__(self, manifest: ModelManifest) -> None:
        self.token_count: int | None = None  # None if the model's context fits, or while unknown
        self._manifest = manifest
        self._memory_bytes: list[int] | None = None
        self._changed_s = math.inf

    def set_memory(self, now_s: float, memory_bytes: Iterable[int] | None) -> None:
        """`memory_bytes` is of the healthy members, or None while no plan runs.

        Without it, `token_count` keeps its last value.
        """
        sorted_bytes = None if memory_bytes is None else sorted(memory_bytes, reverse=True)
        if sorted_bytes != self._memory_bytes:
            self._memory_bytes, self._changed_s = sorted_bytes, now_s
            if sorted_bytes:
                self.token_count = compute_context_limit(self._manifest, sorted_bytes)

    def get_stable_token_count(self, now_s: float) -> int | None:
        """An admitted request waits `OVERSIZED_TIMEOUT_S` for memory that was lost to return."""
        is_stable = self._memory_bytes and now_s - self._changed_s >= OVERSIZED_TIMEOUT_S
        return self.token_count if is_stable else None


def compute_context_limit(manifest: ModelManifest, memory_bytes: list[int]) -> int | None:
    """Return the longest request that nodes with `memory_bytes` hold, or None if any fits."""
    if can_hold_model(manifest, memory_bytes, manifest.max_context_tokens):
        return None
    block_count = count_max_tokens(manifest, memory_bytes) // BLOCK_TOKEN_COUNT
    # Below the minimum, the pipeline refuses every request.
    return max(block_count * BLOCK_TOKEN_COUNT, manifest.min_context_tokens)
