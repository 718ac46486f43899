"""What Linux reports about the cache's pages. Other programs cannot make these tests fail."""

import mmap
import os
from pathlib import Path

import numpy as np
import pytest

from layerpool.models.interface import BLOCK_TOKEN_COUNT
from layerpool.worker.cache.paged import PagedCache
from layerpool.worker.pages import HUGE_PAGE_BYTES

ENTRY_BYTES = 4096
BLOCK_BYTES = BLOCK_TOKEN_COUNT * ENTRY_BYTES
BLOCK_COUNT = 256
PRESENT_BIT, FRAME_NUMBER_MASK = 1 << 63, (1 << 55) - 1  # of /proc/self/pagemap
HUGE_PAGE_FLAG = 1 << 22  # of /proc/kpageflags

pytestmark = pytest.mark.skipif(
    not Path("/sys/kernel/mm/transparent_hugepage").exists(), reason="needs transparent huge pages"
)


def read_words(path, index, count):
    with open(path, "rb", buffering=0) as file:
        return np.frombuffer(os.pread(file.fileno(), 8 * count, 8 * index), np.uint64).tolist()


def list_resident_frames(array):
    """Return the physical frame number of each resident page of `array`."""
    first_page, page_count = array.ctypes.data // mmap.PAGESIZE, array.nbytes // mmap.PAGESIZE
    words = read_words("/proc/self/pagemap", first_page, page_count)
    return [word & FRAME_NUMBER_MASK for word in words if word & PRESENT_BIT]


def measure_allocated_bytes(array):
    """Count each huge page in full if `array` maps any part of it, as Linux does."""
    huge_pages, small_page_count = set(), 0
    for frame in list_resident_frames(array):
        if read_words("/proc/kpageflags", frame, 1)[0] & HUGE_PAGE_FLAG:
            huge_pages.add(frame * mmap.PAGESIZE // HUGE_PAGE_BYTES)
        else:
            small_page_count += 1
    return len(huge_pages) * HUGE_PAGE_BYTES + small_page_count * mmap.PAGESIZE


def write_blocks(cache, sequence_ids):
    """Write one block for each sequence."""
    counts = np.full(len(sequence_ids), BLOCK_TOKEN_COUNT)
    layout = cache.create_layout(cache.get_indexes(sequence_ids), 0 * counts, counts)
    for layer_cache in cache.layers.values():
        layer_cache.entries[layout.token_slots] = 7
    return layout.token_slots


def create_cache():
    cache = PagedCache(ENTRY_BYTES, BLOCK_TOKEN_COUNT, 2**30)
    cache.add_layer(0)
    return cache


@pytest.mark.skipif(not os.access("/proc/kpageflags", os.R_OK), reason="needs root")
@pytest.mark.parametrize("kept_interval", [2, 4, 15])
def test_trimmed_blocks_return_to_the_system(kept_interval):
    cache = create_cache()
    slots = write_blocks(cache, range(BLOCK_COUNT)).reshape(BLOCK_COUNT, -1)
    cache.release_sequences([key for key in range(BLOCK_COUNT) if key % kept_interval])
    cache.trim_memory(0)
    entries = cache.layers[0].entries
    assert cache.resident_bytes_per_layer == len(slots[::kept_interval]) * BLOCK_BYTES
    # Linux skips a split while it holds another reference to the page, as during a migration.
    assert measure_allocated_bytes(entries) <= cache.resident_bytes_per_layer + 2 * HUGE_PAGE_BYTES
    assert (entries[slots[::kept_interval]] == 7).all()


def test_only_counted_pages_are_resident_without_memory_for_huge_pages():
    cache = create_cache()
    write_blocks(cache, [0])
    cache.allow_huge_pages(False)
    entries = cache.layers[0].entries
    assert len(list_resident_frames(entries)) * mmap.PAGESIZE == BLOCK_BYTES
    cache.trim_memory(0)
    write_blocks(cache, range(1, 17))
    assert len(list_resident_frames(entries)) * mmap.PAGESIZE == 17 * BLOCK_BYTES
    assert (entries[: 17 * BLOCK_TOKEN_COUNT] == 7).all()
    cache.allow_huge_pages(True)
    cache.trim_memory(0)
    assert cache.uses_huge_pages
