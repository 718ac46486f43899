"""The free space that a worker's weight files leave."""

import asyncio

import pytest

from layerpool.protocol.plans import Holding
from layerpool.worker.host import Directory, Host
from layerpool.worker.weights import disk as disk_module
from layerpool.worker.weights.disk import PREFETCH_RESERVE_BYTES, WeightDisk
from layerpool.worker.weights.files import WeightFiles
from tests.scheduler.pipeline import MANIFEST


@pytest.mark.parametrize(
    ("holdings", "free_bytes", "is_kept"),
    [
        ([], PREFETCH_RESERVE_BYTES, True),
        ([], PREFETCH_RESERVE_BYTES - 1, False),
        ([Holding(0)], PREFETCH_RESERVE_BYTES - 1, True),
    ],
)
async def test_incomplete_prefetch_is_deleted_when_the_free_space_falls(
    tmp_path, monkeypatch, holdings, free_bytes, is_kept
):
    monkeypatch.setattr(disk_module, "SCAN_INTERVAL_S", -1)
    monkeypatch.setattr(Directory, "get_free_bytes", lambda _: 2 * PREFETCH_RESERVE_BYTES)
    disk = WeightDisk("node", WeightFiles(Host(), tmp_path, MANIFEST))
    disk.limit_bytes = 100
    disk.set_holdings(holdings)
    download = disk.get_download(0)
    download.store_chunk("source", ("127.0.0.1", 1), 0, b"x")
    await download.wait_for_writes()
    monkeypatch.setattr(Directory, "get_free_bytes", lambda _: free_bytes)
    await disk.enforce_limits()
    await asyncio.wrap_future(disk._thread.submit(int))  # the deletion precedes this
    assert bool(list(tmp_path.glob("*.writing"))) == is_kept
