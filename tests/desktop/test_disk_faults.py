"""A worker's state files and log on a full, corrupt or hanging disk."""

import asyncio
import errno
import logging
import os
import subprocess
import sys
import threading
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import pytest

from layerpool.cli import worker_process
from layerpool.desktop import limits
from layerpool.desktop.config import WorkerConfig
from layerpool.desktop.overrides import Overrides, read_overrides, update_overrides
from layerpool.desktop.state_files import read_state
from layerpool.errors import LayerpoolError
from layerpool.protocol.messages import CoordinatorList
from layerpool.security.authority import create_identity, create_pool_authority
from layerpool.security.credentials import issue_credentials
from layerpool.settings import Address, WorkerSettings
from layerpool.worker.host import Host
from layerpool.worker.service import ADDRESS_FILE_NAME, PEER_LIST_FILE_NAME, Worker
from layerpool.worker.weights.files import WeightFiles

ADDRESSES = [Address("127.0.0.1", 1)]
NO_SPACE_ERROR = OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))


class BlockingCall:
    """Replaces a disk operation, and blocks until `released` is set."""

    def __init__(self):
        self.released, self.has_timed_out = threading.Event(), False

    def __call__(self, *_):
        self.has_timed_out |= not self.released.wait(10)
        self.released.set()
        return True


def deliver_coordinator_list(data_directory, addresses):
    """The worker has received `ADDRESSES` before."""
    settings = WorkerSettings("desk", data_directory, Address("127.0.0.1", 0), ())
    worker, connection = Worker(settings, mock.Mock(), mock.Mock()), mock.Mock()
    worker._connections[1] = connection
    worker._handle_message(connection, CoordinatorList(ADDRESSES))
    worker._handle_message(connection, CoordinatorList(addresses, signed_peer_list=b"peers"))


async def read_saved_addresses(data_directory):
    async with asyncio.timeout(60):
        while not (data_directory / PEER_LIST_FILE_NAME).exists():  # it is written last
            await asyncio.sleep(0.01)
    return read_state(data_directory / ADDRESS_FILE_NAME, list[Address])


def create_sampler(data_directory):
    return limits.LimitSampler(WorkerConfig(data_directory=str(data_directory)))


async def test_coordinator_without_a_quorum_erases_no_address(tmp_path):
    deliver_coordinator_list(tmp_path, [])
    assert await read_saved_addresses(tmp_path) == ADDRESSES


@pytest.mark.multiprocess
def test_worker_without_an_address_exits_with_the_remedy(tmp_path):
    issue_credentials(tmp_path, create_pool_authority(), create_identity("desk", "worker", "0a1b"))
    (tmp_path / ADDRESS_FILE_NAME).write_bytes(bytes(20))
    arguments = [
        "-m",
        "layerpool",
        "worker",
        "--no-discovery",
        "--host",
        "127.0.0.1",
        "--port",
        "0",
    ]
    command = [sys.executable, *arguments, "--data-directory", tmp_path]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode == 1
    assert "pass --coordinator" in result.stderr.splitlines()[-1]


async def test_hanging_write_does_not_block_the_event_loop(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "fsync", call := BlockingCall())
    deliver_coordinator_list(tmp_path, ADDRESSES)
    call.released.set()
    assert await read_saved_addresses(tmp_path) == ADDRESSES
    assert not call.has_timed_out


async def test_hanging_read_of_overrides_does_not_block_the_limits(tmp_path, monkeypatch):
    sampler, call = create_sampler(tmp_path), BlockingCall()
    monkeypatch.setattr(limits, "read_overrides", lambda _: Overrides(is_paused=call()))
    for _ in range(2):
        assert not (await sampler.poll_limits()).is_paused
    call.released.set()
    async with asyncio.timeout(60):
        while not (await sampler.poll_limits()).is_paused:
            await asyncio.sleep(0.01)


def test_hanging_log_file_does_not_block_the_worker(monkeypatch, caplog):
    call = BlockingCall()

    async def serve_worker(_):
        logging.getLogger().warning("record %d", 1)
        call.released.set()

    monkeypatch.setattr(caplog.handler, "filters", [call])
    monkeypatch.setattr(worker_process, "_serve_worker", serve_worker)
    worker_process.run_worker_process(WorkerConfig())
    assert "record 1" in caplog.messages
    assert not call.has_timed_out


def test_layer_directory_is_created_once_the_disk_has_space(tmp_path):
    with mock.patch.object(Path, "mkdir", side_effect=NO_SPACE_ERROR):
        files = WeightFiles(Host(), tmp_path / "layers", SimpleNamespace(layers=[]))
    assert NO_SPACE_ERROR.strerror in files.error
    files.scan_directory()
    assert files.free_bytes > 0


def test_overrides_change_on_a_full_disk(tmp_path):
    update_overrides(tmp_path, cpu_fraction=0.5)
    running_sampler = create_sampler(tmp_path)
    with mock.patch("tempfile.mkstemp", side_effect=NO_SPACE_ERROR):
        update_overrides(tmp_path, is_paused=True)
        update_overrides(tmp_path, disk_bytes=0)
    for sampler in (running_sampler, create_sampler(tmp_path)):
        result = sampler.sample_limits()
        assert (result.is_paused, result.disk_bytes, result.cpu_fraction) == (True, 0, 0.5)
    update_overrides(tmp_path, is_paused=False)
    expected = Overrides(disk_bytes=0, cpu_fraction=0.5)
    assert (
        read_overrides(tmp_path) == read_state(tmp_path / "overrides.json", Overrides) == expected
    )


@pytest.mark.parametrize("content", [b"", bytes(90), b"7\xff", b'{"\xff": 1'])
@pytest.mark.parametrize("is_paused", [False, True])
def test_corrupt_overrides_stop_no_worker_and_lose_no_pause(tmp_path, content, is_paused):
    if is_paused:
        update_overrides(tmp_path, is_paused=True)
    (tmp_path / "overrides.json").write_bytes(content)
    assert create_sampler(tmp_path).sample_limits().is_paused == is_paused
    update_overrides(tmp_path, disk_bytes=5)
    assert read_overrides(tmp_path) == Overrides(disk_bytes=5, is_paused=is_paused)


def test_overrides_of_a_later_format_are_refused(tmp_path):
    (tmp_path / "overrides.json").write_text('{"is_paused": true, "format_version": 2}')
    with pytest.raises(LayerpoolError, match="format_version"):
        create_sampler(tmp_path)
