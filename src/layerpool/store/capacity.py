"""Refuses new requests long before a store is full, so that all other writes still succeed."""

from __future__ import annotations

from layerpool.store.interface import StoreUnavailableError

MAX_QUOTA_BYTES = 8 * 2**30
MEASUREMENT_INTERVAL_S = 1.0
MAX_QUOTA_FRACTION = 1 / 2
# Large requests are refused earlier, so that they cannot take the space of ordinary ones.
LARGE_REQUEST_BYTES = 2**16
MAX_LARGE_REQUEST_FRACTION = 3 / 8
# Batches pause before that, and uploads are refused before their results would lack space.
MAX_BATCH_FRACTION = 1 / 3
MAX_UPLOAD_FRACTION = 1 / 4


class StoreCapacity:
    """The latest measurement of a store's size, plus this process's writes that it may omit."""

    def __init__(self, remedy: str) -> None:
        """`remedy` tells an operator how to free space."""
        self._remedy = remedy
        self._quota_bytes = MAX_QUOTA_BYTES
        self._used_bytes = 0
        self._reserved_bytes = 0

    def record_measurement(self, used_bytes: int, quota_bytes: int) -> None:
        self._used_bytes, self._reserved_bytes = used_bytes, 0
        self._quota_bytes = min(quota_bytes, MAX_QUOTA_BYTES)

    def reserve_space(self, size_bytes: int, max_fraction: float = 1.0, key_bytes: int = 0) -> None:
        is_large = size_bytes > LARGE_REQUEST_BYTES
        fraction = MAX_LARGE_REQUEST_FRACTION if is_large else MAX_QUOTA_FRACTION
        limit_bytes = min(fraction, max_fraction) * self._quota_bytes
        used_bytes = self._used_bytes + self._reserved_bytes
        if used_bytes + size_bytes > limit_bytes:
            raise StoreUnavailableError(
                f"the store is full: it holds {used_bytes / 1e6:.1f} MB, and its limit for a "
                f"request of {size_bytes} bytes is {limit_bytes / 1e6:.1f} MB; wait until stored "
                f"requests expire, delete stored responses or files, or {self._remedy}"
            )
        if key_bytes > (free_bytes := limit_bytes - used_bytes - size_bytes):
            raise StoreUnavailableError(
                f"this API key's files take {key_bytes / 1e6:.1f} MB, and the remaining "
                f"{free_bytes / 1e6:.1f} MB are for other keys; delete some of its files "
                "(`layerpool batch delete`), or wait until they expire"
            )
        self._reserved_bytes += size_bytes
