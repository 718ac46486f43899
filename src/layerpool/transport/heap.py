"""Returns the freed buffers of closed connections and past transfers to the operating system."""

import ctypes
import platform

HEAP_TRIM_INTERVAL_S = 20.0

# Loaded once, because each `CDLL` defines a class, which is a reference cycle.
_GLIBC = ctypes.CDLL(None) if platform.libc_ver()[0] == "glibc" else None


def trim_heap() -> None:
    """Release all free pages. By itself, glibc keeps those that lie below a live allocation."""
    if _GLIBC is not None:
        _GLIBC.malloc_trim(0)
