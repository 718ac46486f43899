import mmap
import os
import queue
import subprocess
import sys
import time
import weakref

import numpy as np
import psutil
import pytest

from layerpool.models.interface import BLOCK_TOKEN_COUNT
from layerpool.worker import pages
from layerpool.worker.cache.paged import CacheInUseError, PagedCache
from layerpool.worker.pages import map_array, populate_pages
from tests.worker.test_huge_pages import list_resident_frames

ENTRY_BYTES = 512  # below MIN_HUGE_PAGE_ENTRY_BYTES, so residency is exact to a page
TOKEN_COUNT = 2**16
SEQUENCE_BYTES = ENTRY_BYTES * TOKEN_COUNT


def create_cache():
    """Return a cache of three sequences' blocks, of which the second's are free."""
    cache = PagedCache(ENTRY_BYTES, TOKEN_COUNT, 4 * SEQUENCE_BYTES)
    indexes = cache.get_indexes([0, 1, 2])
    cache.create_layout(indexes, np.zeros(3, np.int64), np.full(3, TOKEN_COUNT))
    cache.release_sequences([1])
    cache.trim_memory(0)
    cache.add_layer(0)
    return cache


def test_resident_page_ranges_exclude_trimmed_blocks():
    cache = create_cache()
    expected = [(0, SEQUENCE_BYTES), (2 * SEQUENCE_BYTES, 3 * SEQUENCE_BYTES)]
    assert cache.get_resident_page_ranges() == expected
    cache.release_sequences([0, 2])
    cache.trim_memory(0)
    assert cache.get_resident_page_ranges() == []


def test_prepared_blocks_are_the_next_to_be_allocated():
    cache, block_bytes = create_cache(), BLOCK_TOKEN_COUNT * ENTRY_BYTES
    assert cache.prepare_free_blocks(2) == [(SEQUENCE_BYTES, SEQUENCE_BYTES + 2 * block_bytes)]
    assert cache.prepare_free_blocks(2) == []
    assert cache.resident_bytes_per_layer == 2 * SEQUENCE_BYTES + 2 * block_bytes
    layout = cache.create_layout(cache.get_indexes([3]), np.array([0]), np.array([1]))
    assert layout.token_slots[0] * ENTRY_BYTES == SEQUENCE_BYTES


def test_trimming_keeps_a_page_that_a_used_block_shares():
    cache = PagedCache(3 * mmap.PAGESIZE // 2 // BLOCK_TOKEN_COUNT, BLOCK_TOKEN_COUNT, 2**20)
    cache.add_layer(0)
    indexes = cache.get_indexes(range(6))
    layout = cache.create_layout(indexes, np.zeros(6, np.int64), np.full(6, BLOCK_TOKEN_COUNT))
    cache.layers[0].entries[layout.token_slots] = 7
    cache.release_sequences([1, 2, 4])
    cache.trim_memory(0)
    used_slots = layout.token_slots[np.isin(layout.token_rows, [0, 3, 5])]
    assert (cache.layers[0].entries[used_slots] == 7).all()


@pytest.mark.skipif(
    sys.platform != "linux" or list(map(int, os.uname().release.split(".")[:2])) < [5, 14],
    reason="MADV_POPULATE_WRITE needs Linux 5.14",
)
def test_population_makes_used_pages_resident_and_keeps_their_content():
    cache, process = create_cache(), psutil.Process()
    cache.layers[0].entries[5] = 7
    previous_bytes = process.memory_info().rss
    populate_pages(weakref.ref(cache.layers[0].memory), cache.get_resident_page_ranges())
    added_bytes = process.memory_info().rss - previous_bytes
    assert added_bytes == pytest.approx(2 * SEQUENCE_BYTES, rel=0.2)
    assert cache.layers[0].entries.sum() == 7 * ENTRY_BYTES


def write_sequence(cache, sequence_id):
    indexes = cache.get_indexes([sequence_id])
    slots = cache.create_layout(indexes, np.array([0]), np.array([TOKEN_COUNT])).token_slots
    cache.layers[0].entries[slots] = sequence_id + 1
    return slots


@pytest.mark.parametrize(
    "create_memory",
    [
        pages.create_cache_memory,
        pytest.param(
            lambda size_bytes, max_bytes: pages.SparseMemory(max_bytes),
            marks=pytest.mark.skipif(sys.platform == "win32", reason="it needs POSIX"),
        ),
    ],
    ids=["native", "macOS"],
)
def test_memory_grows_and_is_released_without_changing_an_entry(create_memory):
    cache = PagedCache(ENTRY_BYTES, TOKEN_COUNT, 16 * SEQUENCE_BYTES, create_memory)
    cache.add_layer(0)
    slots = [write_sequence(cache, sequence_id) for sequence_id in range(8)]
    previous_bytes = psutil.Process().memory_info().rss
    cache.release_sequences([0, 2, 3, 4, 5, 6, 7])
    cache.trim_memory(0)
    released_bytes = previous_bytes - psutil.Process().memory_info().rss
    assert released_bytes == pytest.approx(7 * SEQUENCE_BYTES, rel=0.1)
    assert cache.layers[0].entries.nbytes < 4 * SEQUENCE_BYTES
    new_slots = write_sequence(cache, 8)
    assert (cache.layers[0].entries[slots[1]] == 2).all()
    assert (cache.layers[0].entries[new_slots] == 9).all()


def test_memory_does_not_move_under_a_job():
    cache = PagedCache(ENTRY_BYTES, TOKEN_COUNT, 16 * SEQUENCE_BYTES)
    cache.add_layer(0)
    cache.is_in_use = lambda: True
    with pytest.raises(CacheInUseError):
        write_sequence(cache, 0)
    assert cache.needs_resize and cache.used_block_count == 0
    cache.is_in_use = lambda: False
    assert len(write_sequence(cache, 0)) == TOKEN_COUNT


@pytest.mark.multiprocess
@pytest.mark.skipif(sys.platform != "linux", reason="only Linux enforces RLIMIT_AS")
def test_many_layers_fit_into_a_small_address_space():
    script = """
import resource, numpy as np, psutil
from layerpool.worker.cache.paged import PagedCache
limit_bytes = psutil.Process().memory_info().vms + 2**30
resource.setrlimit(resource.RLIMIT_AS, (limit_bytes, limit_bytes))
cache = PagedCache(1024, 8192, 64 * 2**30)
for layer in range(24):
    cache.add_layer(layer)
for sequence_id in range(16):
    layout = cache.create_layout(cache.get_indexes([sequence_id]), np.array([0]), np.array([1000]))
    cache.layers[23].entries[layout.token_slots] = 1
print(cache.layers[23].entries.sum())
"""
    result = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True)
    assert (result.stderr, result.stdout) == ("", f"{16 * 1000 * 1024}\n")


def test_population_skips_a_released_layer():
    cache = create_cache()
    reference = weakref.ref(cache.layers.pop(0).memory)
    populate_pages(reference, cache.get_resident_page_ranges())
    assert reference() is None


@pytest.mark.skipif(sys.platform != "linux", reason="other systems unmap at once")
def test_large_mapping_is_released_only_after_its_last_view():
    process = psutil.Process()
    size_bytes = 256 * 2**20
    array = map_array(size_bytes)
    array[:] = 7
    view = array[5:].reshape(1, -1)[0].data
    del array
    time.sleep(0.2)
    assert view[0] == view[-1] == 7
    max_resident_bytes = process.memory_info().rss - 0.9 * size_bytes
    del view
    deadline_s = time.monotonic() + 20
    while process.memory_info().rss > max_resident_bytes:
        assert time.monotonic() < deadline_s
        time.sleep(0.01)


@pytest.mark.skipif(sys.platform != "linux", reason="other systems unmap at once")
def test_dropped_mapping_counts_as_unreleased_until_its_pages_are_returned(monkeypatch):
    release_queue = queue.SimpleQueue()
    monkeypatch.setattr(pages, "_start_release_thread", lambda: release_queue)
    map_array(2**30)
    assert pages.get_unreleased_bytes() >= 2**30
    release_queue.get().release_pages()
    assert pages.get_unreleased_bytes() < 2**30


@pytest.mark.skipif(sys.platform != "linux", reason="reads /proc")
def test_block_table_is_resident_only_where_it_is_used():
    context_tokens, sequence_count = 2**18, 2000
    cache = PagedCache(8, context_tokens, 2**32)

    def allocate_blocks(sequence_ids, token_count):
        counts = np.full(len(sequence_ids), token_count)
        cache.create_layout(cache.get_indexes(sequence_ids), 0 * counts, counts)

    allocate_blocks(range(8), context_tokens)
    cache.release_sequences(range(8))
    assert not list_resident_frames(cache._block_tables)
    allocate_blocks(range(sequence_count), 40)
    allocate_blocks([0], context_tokens + 1)  # the table grows
    assert len(list_resident_frames(cache._block_tables)) <= sequence_count + 16
