"""A first start, the move to etcd, a backup and a restore survive a kill after each step."""

import asyncio
import itertools
import shutil
import signal
import sys
from pathlib import Path

import msgspec
import pytest

from layerpool.coordinator.administration import backup
from layerpool.coordinator.administration.backup import restore_backup, write_backup
from layerpool.coordinator.state import read_coordinator_state
from layerpool.coordinator.storage.store_history import read_history
from layerpool.errors import LayerpoolError
from tests.coordinator.cluster import wait_until
from tests.coordinator.local_node import PROMPT, LocalNode, list_files_containing

pytestmark = [pytest.mark.long_running, pytest.mark.multiprocess]


@pytest.fixture
def local(tmp_path):
    yield LocalNode(tmp_path / "c0")
    shutil.rmtree(tmp_path / "c0", ignore_errors=True)  # etcd preallocates 128 MB


async def kill_after_each_step(*arguments):
    """Yield after each kill, and after the run that completes."""
    script = Path(__file__).with_name("crashing_process.py")
    for step_count in itertools.count(1):
        process = await asyncio.create_subprocess_exec(
            sys.executable, script, str(step_count), *arguments
        )
        assert await process.wait() in (0, -signal.SIGKILL)
        print(f"checking the state after {step_count} steps")
        yield
        if process.returncode == 0:
            assert step_count > 1
            return


async def test_first_start_survives_kills(local):
    async for _ in kill_after_each_step("start", msgspec.json.encode(local.config)):
        async with local.open_node() as node:
            assert [t.role for t in node.policies.current.tokens] == ["worker", "coordinator"]
        shutil.rmtree(local.directory)


async def test_move_to_etcd_survives_kills(local, tmp_path):
    await local.create_pool()
    image = shutil.copytree(local.directory, tmp_path / "image")
    config = msgspec.structs.replace(local.config, replicated=True)
    async for _ in kill_after_each_step("start", msgspec.json.encode(config)):
        await local.check_entries(replicated=True)
        assert not list(local.directory.glob("store.sqlite*"))
        shutil.rmtree(local.directory)
        shutil.copytree(image, local.directory)


@pytest.mark.parametrize("procedure", ["restore", "trial"])
async def test_restore_survives_kills(local, tmp_path, procedure):
    backup_path, is_trial = tmp_path / "pool.backup", procedure == "trial"
    await local.create_pool()
    await write_backup(local.directory, backup_path)
    pool_id = read_coordinator_state(local.directory).authority.pool_id
    shutil.rmtree(local.directory)
    async for _ in kill_after_each_step(procedure, local.directory, backup_path):
        try:
            await local.check_entries()
        except LayerpoolError as error:
            assert "run `layerpool restore` again" in str(error)
            await restore_backup(backup_path, local.directory, is_trial)
            await local.check_entries()
        async with local.open_node() as node:
            assert (node.state.authority.pool_id != pool_id) == is_trial
            assert (await read_history(node.store))[0].era > 0
        assert list_files_containing(local.directory, PROMPT) == ["store.sqlite"]
        shutil.rmtree(local.directory)


async def check_optional_backup(path, tmp_path):
    if path.exists():
        restored = LocalNode(tmp_path / "restored")
        await restore_backup(path, restored.directory)
        await restored.check_entries()
        shutil.rmtree(restored.directory)
        path.unlink()


async def test_killed_backup_of_stopped_pool_leaves_no_copy(local, tmp_path):
    backup_path = tmp_path / "pool.backup"
    await local.create_pool()
    async for _ in kill_after_each_step("backup", local.directory, backup_path):
        await check_optional_backup(backup_path, tmp_path)
        await local.check_entries()
        assert list_files_containing(tmp_path, PROMPT) == ["store.sqlite"]


async def test_killed_backup_of_running_pool_leaves_no_copy(local, tmp_path, monkeypatch):
    backup_path = tmp_path / "pool.backup"
    await local.create_pool()
    async with local.open_node() as node:
        async for _ in kill_after_each_step("backup", local.directory, backup_path):
            await check_optional_backup(backup_path, tmp_path)

        write_snapshot = node.store.write_snapshot

        async def write_snapshot_and_cancel(path):
            await write_snapshot(path)
            command.cancel()

        monkeypatch.setattr(backup, "SNAPSHOT_TTL_S", 0.1, raising=False)
        monkeypatch.setattr(node.store, "write_snapshot", write_snapshot_and_cancel)
        command = asyncio.create_task(write_backup(local.directory, backup_path))
        await asyncio.wait([command])
        assert command.cancelled()
        await wait_until(lambda: not list(local.directory.glob("snapshot-*")))
    assert list_files_containing(tmp_path, PROMPT) == ["store.sqlite"]
