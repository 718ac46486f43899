import platform
from unittest import mock

import psutil
import pytest

from layerpool.transport.heap import HEAP_TRIM_INTERVAL_S
from layerpool.worker.memory import MemoryGuard


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="needs glibc")
def test_freed_buffers_between_live_ones_are_returned_far_below_the_allowance():
    node = mock.Mock(layers={}, activation_bytes=0, caches=mock.Mock(resident_bytes=0))
    guard = MemoryGuard(node, mock.Mock(downloads={}), [], mock.Mock())
    buffers = [b"x" * (60_000 + index) for index in range(1000)]
    live_buffers = buffers[::20]
    del buffers
    resident_bytes = psutil.Process().memory_info().rss
    guard.limit_runtime_memory(HEAP_TRIM_INTERVAL_S + 1, resident_bytes=0)
    assert resident_bytes - psutil.Process().memory_info().rss > 40e6
    assert len(live_buffers) == 50


def test_heap_is_trimmed_at_every_check_near_the_allowance():
    node = mock.Mock(layers={}, activation_bytes=0, caches=mock.Mock(resident_bytes=0))
    guard = MemoryGuard(node, mock.Mock(downloads={}), [], mock.Mock())
    with mock.patch("layerpool.worker.memory.trim_heap") as trim_heap:
        guard.limit_runtime_memory(0.5, resident_bytes=100_000_000)
        assert not trim_heap.called
        guard.limit_runtime_memory(1.0, resident_bytes=150_000_000)
        assert trim_heap.called
