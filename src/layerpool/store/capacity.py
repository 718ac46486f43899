"""Decides whether a write gets space in the store (journal/store-space.md). No I/O.

Everything that grows with the load reserves its space here first. Each use stops at a fraction of
the quota, so deletions, cancellations, leases and plans always find space.
"""

from __future__ import annotations

from layerpool.store.interface import SpaceClaims, SpaceUse, StoreUnavailableError

MAX_QUOTA_BYTES = 8 * 2**30
MEASUREMENT_INTERVAL_S = 1.0

QUOTA_FRACTIONS: dict[SpaceUse, float] = {
    "file": 1 / 4,  # an upload, or a new batch's error file
    "batch_line": 1 / 3,
    "large_request": 3 / 8,  # so that those cannot take the space of ordinary ones
    "request": 1 / 2,  # the other half is for a backup or a recovery
    "background_output": 1 / 2,
    "stream_output": 3 / 4,  # a stream cannot wait
}


class StoreCapacity:
    """The latest measurement of a store's size, plus this process's writes that it may omit."""

    def __init__(self, remedy: str) -> None:
        """`remedy` tells an operator how to free space."""
        self.remedy = remedy
        self._quota_bytes = MAX_QUOTA_BYTES
        self._admission_quota_bytes = 0  # at the last accepted request
        self._used_bytes = 0
        self._reserved_bytes = 0

    def record_measurement(self, used_bytes: int, quota_bytes: int) -> None:
        self._used_bytes, self._reserved_bytes = used_bytes, 0
        self._quota_bytes = min(quota_bytes, MAX_QUOTA_BYTES)

    def reserve_space(self, size_bytes: int, use: SpaceUse, claims: SpaceClaims) -> None:
        """Implement `Store.reserve_space`."""
        quota_bytes = self._quota_bytes
        if use == "stream_output":  # it continues if another program has filled the disk
            quota_bytes = max(quota_bytes, self._admission_quota_bytes)
        limit_bytes = QUOTA_FRACTIONS[use] * quota_bytes
        used_bytes = self._used_bytes + self._reserved_bytes + claims.unwritten_bytes
        free_bytes = limit_bytes - used_bytes - size_bytes
        if free_bytes < 0:
            raise StoreUnavailableError(
                f"the store is full: it holds {used_bytes / 1e6:.1f} MB, and its limit for these "
                f"{size_bytes} bytes is {limit_bytes / 1e6:.1f} MB; wait until stored "
                f"requests expire, delete stored responses or files, or {self.remedy}"
            )
        if claims.key_bytes + size_bytes > free_bytes:
            raise StoreUnavailableError(
                f"the store is full for this API key: its data would take "
                f"{(claims.key_bytes + size_bytes) / 1e6:.1f} MB, and the remaining "
                f"{free_bytes / 1e6:.1f} MB are for other keys; delete some of its responses or "
                f"files (`layerpool batch delete`), wait until they expire, or {self.remedy}"
            )
        self._reserved_bytes += size_bytes
        if use == "request":
            self._admission_quota_bytes = quota_bytes
