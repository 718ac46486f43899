"""Anonymous memory for weights and cache, with each operating system's calls."""

from __future__ import annotations

import contextlib
import ctypes
import functools
import mmap
import queue
import sys
import threading
import time
import weakref
from collections.abc import Callable

import numpy as np

from layerpool.models.interface import ByteArray

HUGE_PAGE_BYTES = 2 * 2**20
MADV_POPULATE_WRITE = 23  # Linux 5.14 and later
POPULATE_CHUNK_BYTES = 2 * 2**20  # a call holds the process's memory map lock
RELEASE_CHUNK_BYTES = 16 * 2**20
MIN_BACKGROUND_RELEASE_BYTES = 32 * 2**20
IDLE_RATIO = 4  # so that a thread takes a fifth of a core, which a CPU quota allows
MAP_FIXED = 0x10
MEM_COMMIT, MEM_RESERVE, MEM_DECOMMIT, MEM_RELEASE = 0x1000, 0x2000, 0x4000, 0x8000
PAGE_READWRITE = 4

_unreleased_sizes: dict[_LinuxMapping, int] = {}  # of each mapping in the release queue
_release_lock = threading.Lock()


class _LinuxMapping(mmap.mmap):
    """If it is large, a thread returns its pages in chunks after its last reference is dropped.

    One `munmap` of a layer takes 0.13 s without huge pages. A CPU quota then freezes the process
    for the excess, and the leader declares it unreachable (journal/real-size.md).
    """

    release_queue: queue.SimpleQueue[_LinuxMapping] | None = None

    def __del__(self) -> None:
        if self.release_queue and not self.closed:
            _unreleased_sizes[self] = len(self)
            self.release_queue.put(self)

    def update_release_queue(self) -> None:
        is_large = len(self) >= MIN_BACKGROUND_RELEASE_BYTES
        self.release_queue = _start_release_thread() if is_large else None

    def set_huge_pages(self, is_enabled: bool) -> None:
        """Advise Linux whether to use huge pages for this mapping.

        Huge pages are filled and unmapped over 10 times faster; see journal/real-size.md.
        """
        if sys.platform == "linux":
            with contextlib.suppress(OSError):  # the kernel has no transparent huge pages
                self.madvise(mmap.MADV_HUGEPAGE if is_enabled else mmap.MADV_NOHUGEPAGE)

    def release_pages(self) -> None:
        start_s = time.thread_time()
        while self.release_chunk():
            time.sleep(IDLE_RATIO * (time.thread_time() - start_s))
            start_s = time.thread_time()

    def release_chunk(self) -> bool:
        """Return False if no chunk was left. The last one closes the mapping."""
        with _release_lock:
            if self.closed:
                return False
            remaining_bytes = _unreleased_sizes[self]
            size_bytes = min(RELEASE_CHUNK_BYTES, remaining_bytes)
            address = np.frombuffer(self, np.uint8).ctypes.data + len(self) - remaining_bytes
            _load_libc().madvise(address, size_bytes, mmap.MADV_DONTNEED)
            _unreleased_sizes[self] -= size_bytes
            if size_bytes == remaining_bytes:
                del _unreleased_sizes[self]
                self.close()
            return True


def release_dropped_chunk() -> bool:
    """Release a chunk of a dropped mapping on this thread. Return False if none is left."""
    return any(mapping.release_chunk() for mapping in _unreleased_sizes.copy())


def get_unreleased_bytes() -> int:
    """Return an upper bound on the pages of dropped mappings that are still resident."""
    return sum(_unreleased_sizes.copy().values())


@functools.cache
def _start_release_thread() -> queue.SimpleQueue[_LinuxMapping]:
    mappings: queue.SimpleQueue[_LinuxMapping] = queue.SimpleQueue()

    def release_forever() -> None:
        while True:
            mappings.get().release_pages()

    threading.Thread(target=release_forever, name="page-releaser", daemon=True).start()
    return mappings


@functools.cache
def _load_libc() -> ctypes.CDLL:
    """Return bindings of libc's `madvise` and `mmap`.

    Unlike the methods of `mmap`, these bindings release the GIL.
    """
    libc = ctypes.CDLL(None, use_errno=True)
    libc.madvise.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]
    libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_int64]
    libc.mmap.restype = ctypes.c_void_p
    return libc


@functools.cache
def _load_kernel32() -> ctypes.CDLL:
    kernel32 = ctypes.CDLL("kernel32")  # 64-bit Windows has one calling convention
    kernel32.VirtualAlloc.argtypes = [ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_uint32] * 2]
    kernel32.VirtualAlloc.restype = ctypes.c_void_p
    kernel32.VirtualFree.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_uint32]
    return kernel32


def map_array(size_bytes: int, has_huge_pages: bool = True) -> ByteArray:
    """Return zeroed pages that become resident when written, and are returned when dropped.

    Kernels read huge pages faster; see journal/single-stream.md.
    """
    if sys.platform == "win32":
        return np.frombuffer(mmap.mmap(-1, size_bytes), np.uint8)
    if sys.platform != "linux":
        return np.frombuffer(mmap.mmap(-1, size_bytes, flags=mmap.MAP_PRIVATE), np.uint8)
    memory = _LinuxMapping(-1, size_bytes, flags=mmap.MAP_PRIVATE)
    memory.update_release_queue()
    memory.set_huge_pages(has_huge_pages)
    return np.frombuffer(memory, np.uint8)


class CacheMemory:
    """The pages of one layer's cache. Resizing keeps their content, and copies nothing."""

    def get_array(self) -> ByteArray:
        raise NotImplementedError

    def resize(self, size_bytes: int) -> None:
        """Resize the mapping. The pages may move, so no result of `get_array` may still exist."""

    def release_range(self, start: int, end: int) -> None:
        """Return the page-aligned range to the system. It stays writable."""

    def populate_range(self, start: int, end: int) -> bool:
        """Make the range resident, without the GIL; return False if the system cannot."""
        return False

    def set_huge_pages(self, is_enabled: bool) -> None:
        pass


class RemappedMemory(CacheMemory):
    """For Linux, where mapped pages count against RLIMIT_AS and `vm.overcommit_memory=2`."""

    def __init__(self, size_bytes: int) -> None:
        self._memory = _LinuxMapping(-1, _align_size(size_bytes), flags=mmap.MAP_PRIVATE)
        self.resize(size_bytes)

    def get_array(self) -> ByteArray:
        return np.frombuffer(self._memory, np.uint8)

    def resize(self, size_bytes: int) -> None:
        self._memory.resize(_align_size(size_bytes))
        self._memory.update_release_queue()
        self._address = self.get_array().ctypes.data

    def release_range(self, start: int, end: int) -> None:
        """MADV_FREE splits the huge pages that the range covers in part.

        MADV_DONTNEED alone only unmaps such a part, which stays allocated until memory is short.
        """
        self._memory.madvise(mmap.MADV_FREE, start, end - start)
        self._memory.madvise(mmap.MADV_DONTNEED, start, end - start)

    def populate_range(self, start: int, end: int) -> bool:
        """Make the pages in `[start, end)` resident, and return whether that succeeded.

        A concurrent `resize` may leave a stale address, where this changes no byte either.
        """
        return not _load_libc().madvise(self._address + start, end - start, MADV_POPULATE_WRITE)

    def set_huge_pages(self, is_enabled: bool) -> None:
        self._memory.set_huge_pages(is_enabled)


class SparseMemory(CacheMemory):
    """For macOS, which has no `mremap` and charges nothing for untouched pages."""

    def __init__(self, max_bytes: int) -> None:
        self._array = np.frombuffer(mmap.mmap(-1, max_bytes, flags=mmap.MAP_PRIVATE), np.uint8)

    def get_array(self) -> ByteArray:
        return self._array

    def release_range(self, start: int, end: int) -> None:
        """Map new pages over the range, since MADV_DONTNEED frees nothing there."""
        address = self._array.ctypes.data + start
        protection = mmap.PROT_READ | mmap.PROT_WRITE
        flags = MAP_FIXED | mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS
        if _load_libc().mmap(address, end - start, protection, flags, -1, 0) != address:
            raise OSError(ctypes.get_errno(), f"cannot release {end - start} bytes of cache")


class ReservedMemory(CacheMemory):
    """For Windows: reserves addresses for `max_bytes`, and commits only the present size."""

    def __init__(self, size_bytes: int, max_bytes: int) -> None:
        kernel32 = _load_kernel32()
        max_bytes = _align_size(max_bytes)
        self._address = self._allocate_pages(None, max_bytes, MEM_RESERVE)
        self._buffer = (ctypes.c_uint8 * max_bytes).from_address(self._address)
        release = weakref.finalize(
            self._buffer, kernel32.VirtualFree, self._address, 0, MEM_RELEASE
        )
        release.atexit = False  # the compute thread may still run
        self._size_bytes = 0
        self.resize(size_bytes)

    def get_array(self) -> ByteArray:
        return np.frombuffer(memoryview(self._buffer), np.uint8, self._size_bytes)

    def resize(self, size_bytes: int) -> None:
        size_bytes = _align_size(size_bytes)
        if size_bytes < self._size_bytes:
            self._decommit_pages(size_bytes, self._size_bytes)
        self._allocate_pages(self._address, size_bytes, MEM_COMMIT)
        self._size_bytes = size_bytes

    def release_range(self, start: int, end: int) -> None:
        self._decommit_pages(start, end)
        self._allocate_pages(self._address + start, end - start, MEM_COMMIT)

    def _decommit_pages(self, start: int, end: int) -> None:
        _load_kernel32().VirtualFree(self._address + start, end - start, MEM_DECOMMIT)

    def _allocate_pages(self, address: int | None, size_bytes: int, operation: int) -> int:
        result: int = _load_kernel32().VirtualAlloc(address, size_bytes, operation, PAGE_READWRITE)
        if not result:
            raise MemoryError(f"cannot allocate {size_bytes} bytes of cache")
        return result


def _align_size(size_bytes: int) -> int:
    """Round `size_bytes` up to a multiple of `HUGE_PAGE_BYTES`.

    Linux keeps huge pages whole only in mappings that are a multiple of their size.
    """
    return -(-size_bytes // HUGE_PAGE_BYTES) * HUGE_PAGE_BYTES


def create_cache_memory(size_bytes: int, max_bytes: int) -> CacheMemory:
    if sys.platform == "win32":
        return ReservedMemory(size_bytes, max_bytes)
    return RemappedMemory(size_bytes) if sys.platform == "linux" else SparseMemory(max_bytes)


def populate_pages(
    get_memory: Callable[[], CacheMemory | None],
    byte_ranges: list[tuple[int, int]],
    is_throttled: bool = False,
) -> None:
    """Make page-aligned `byte_ranges` resident, without changing a byte.

    Stops if the layer is released or the system refuses; the pages then fault when written.
    """
    for start, end in byte_ranges:
        for offset in range(start, end, POPULATE_CHUNK_BYTES):
            memory, start_s = get_memory(), time.thread_time()
            if not memory or not memory.populate_range(
                offset, min(offset + POPULATE_CHUNK_BYTES, end)
            ):
                return
            if is_throttled:
                time.sleep(IDLE_RATIO * (time.thread_time() - start_s))
