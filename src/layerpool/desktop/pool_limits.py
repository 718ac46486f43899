"""The caps and the schedule that the administrator sets for all desktops of a pool."""

from typing import Literal

import msgspec

from layerpool.desktop.schedule import (
    CpuFraction,
    Gigabytes,
    MegabitsPerSecond,
    MemoryGigabytes,
    ScheduleWindow,
)
from layerpool.errors import LayerpoolError


class PoolLimits(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """Each key means what it does in a worker's file. The tighter of both values applies."""

    memory_gb: MemoryGigabytes | None = None
    disk_gb: Gigabytes | None = None
    cpu_fraction: CpuFraction | None = None
    network_mbit_s: MegabitsPerSecond | None = None
    schedule: tuple[ScheduleWindow, ...] = ()


class _StoredLimits(msgspec.Struct):
    limits: PoolLimits
    format_version: Literal[1] = 1


def encode_pool_limits(limits: PoolLimits) -> bytes:
    return msgspec.json.encode(_StoredLimits(limits))


def decode_pool_limits(content: bytes) -> PoolLimits:
    """Decode stored limits, or raise `LayerpoolError`.

    `content` is empty for a store in which no limits were ever set.
    """
    try:
        return msgspec.json.decode(content, type=_StoredLimits).limits if content else PoolLimits()
    except msgspec.DecodeError as error:
        raise LayerpoolError(f"this release cannot read the pool's limits: {error}") from error
