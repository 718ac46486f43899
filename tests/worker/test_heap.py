import platform

import psutil
import pytest

from layerpool.worker.memory import trim_heap


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="needs glibc")
def test_trimming_returns_freed_buffers_between_live_ones():
    buffers = [b"x" * (60_000 + index) for index in range(1000)]
    live_buffers = buffers[::20]
    del buffers
    resident_bytes = psutil.Process().memory_info().rss
    trim_heap()
    assert resident_bytes - psutil.Process().memory_info().rss > 40e6
    assert len(live_buffers) == 50
