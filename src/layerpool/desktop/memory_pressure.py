"""How much memory the desktop's other programs and the cgroups' limits leave to the worker."""

import sys
from typing import NamedTuple

import psutil

from layerpool.desktop.cgroups import list_memory_limits
from layerpool.settings import RUNTIME_ALLOWANCE_BYTES

MARGIN_SHARE = 0.1
"""Share of the allocatable memory left out of each new ceiling, so that noise does not cross it."""
MAX_RESERVED_CGROUP_SHARE = 0.1
MIN_RECOVERY_S = 60.0
MAX_RECOVERY_S = 1920.0
UNLIMITED_BYTES = sys.maxsize


class MemoryCeiling(NamedTuple):
    """A cap that falls at once, and rises only after memory has stayed free for `recovery_s`."""

    ceiling_bytes: int
    recovery_s: float = MIN_RECOVERY_S
    raised_at_s: float | None = None  # None if the last change was not a rise
    surplus_since_s: float | None = None
    min_surplus_target_bytes: int = 0  # the lowest target since surplus_since_s


def _get_target_bytes(allocatable_bytes: int, cap_bytes: int) -> int:
    if allocatable_bytes >= cap_bytes:
        return UNLIMITED_BYTES
    return max(RUNTIME_ALLOWANCE_BYTES, int(allocatable_bytes * (1 - MARGIN_SHARE)))


def update_ceiling(
    state: MemoryCeiling | None,
    allocatable_bytes: int,
    now_s: float,
    cap_bytes: int = UNLIMITED_BYTES,
) -> MemoryCeiling:
    """Return the state after the sample `allocatable_bytes`, taken at monotonic time `now_s`.

    Only a sample below `cap_bytes`, the limit without a ceiling, counts as pressure.
    """
    target_bytes = _get_target_bytes(allocatable_bytes, cap_bytes)
    if state is None:
        return MemoryCeiling(target_bytes)
    if allocatable_bytes < min(state.ceiling_bytes, cap_bytes):
        if state.raised_at_s is None:
            recovery_s = state.recovery_s
        elif now_s - state.raised_at_s < MAX_RECOVERY_S:
            # The last rise was premature, as between the frames of a render.
            recovery_s = min(2 * state.recovery_s, MAX_RECOVERY_S)
        else:
            recovery_s = MIN_RECOVERY_S
        return MemoryCeiling(target_bytes, recovery_s)
    if target_bytes < state.ceiling_bytes * (1 + MARGIN_SHARE):
        return state._replace(surplus_since_s=None)
    if state.surplus_since_s is None:
        return state._replace(surplus_since_s=now_s, min_surplus_target_bytes=target_bytes)
    target_bytes = min(target_bytes, state.min_surplus_target_bytes)
    if now_s - state.surplus_since_s < state.recovery_s:
        return state._replace(min_surplus_target_bytes=target_bytes)
    if state.ceiling_bytes >= cap_bytes:  # the limit in force does not rise
        return MemoryCeiling(target_bytes)
    return MemoryCeiling(target_bytes, state.recovery_s, raised_at_s=now_s)


def measure_allocatable_bytes(process: psutil.Process, reserved_bytes: int) -> int:
    """Return the memory that `process` could hold while `reserved_bytes` stay available.

    The result does not depend on how much the process holds, so releasing memory cannot feed back
    into the ceiling. File-backed pages are subtracted because they already count as available.
    The limit of each cgroup counts like a machine of that size, with a reserve in proportion.
    """
    usage = process.memory_info()
    private_bytes: int = usage.rss - getattr(usage, "shared", 0)
    machine = psutil.virtual_memory()
    allocatable_bytes: int = private_bytes + machine.available - reserved_bytes
    for limit_bytes, used_bytes in list_memory_limits(machine.total):
        reserve_bytes = min(reserved_bytes, round(limit_bytes * MAX_RESERVED_CGROUP_SHARE))
        foreign_bytes = max(0, used_bytes - private_bytes)
        allocatable_bytes = min(allocatable_bytes, limit_bytes - foreign_bytes - reserve_bytes)
    return max(0, allocatable_bytes)
