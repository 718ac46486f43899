"""A coordinator whose files or disk fail names the cause and the remedy, with no stack trace."""

import contextlib
import json
import sqlite3
import subprocess
import sys

import pytest

from layerpool.coordinator.storage.etcd.process import parse_error_line
from layerpool.security.authority import create_identity, create_pool_authority
from layerpool.security.credentials import issue_credentials
from layerpool.store.disk_reserve import RESERVE_FILE_SUFFIX
from tests.coordinator.command_pool import CommandPool

pytestmark = pytest.mark.multiprocess

TRACE_MARKERS = ("Traceback", "goroutine", ".go:", "stacktrace")
CHANGE_ADDRESS_WITHOUT_DISK = """
import asyncio, os
from layerpool.cli.main import main
from layerpool.coordinator import process

async def wait_for_empty_directory(config, host):
    path = config.data_directory
    while not os.path.exists(path) or os.path.exists(path + "/coordinator.json"):
        await asyncio.sleep(0.05)

process.wait_for_address_change = wait_for_empty_directory
main()
"""


@pytest.fixture
def pool(tmp_path):
    with CommandPool(tmp_path) as pool:
        yield pool


def fill_disk(directory):
    with contextlib.suppress(OSError), (directory / "filler").open("wb", buffering=0) as file:
        while True:
            file.write(bytes(2**16))


def take_store_reserve(directory):
    """Act as a program that takes the reserve's space as soon as the store releases it."""
    (directory / "other-filler").hardlink_to(directory / f"store.sqlite{RESERVE_FILE_SUFFIX}")


def check_log(pool, name, *expected_texts):
    for text in expected_texts:
        pool.wait_for_log(name, text)
    assert not any(marker in pool.read_log(name) for marker in TRACE_MARKERS), pool.read_log(name)


def check_failed_start(pool, model_path, *expected_texts):
    pool.start_coordinator(0, model_path)
    assert pool.processes["c0"].wait(60) == 1
    check_log(pool, "c0", "error: ", *expected_texts)


def test_damaged_file_is_named_with_its_remedy(pool, tiny_model_path):
    directory = pool.directory / "c0"
    pool.start_coordinator(0, tiny_model_path)
    pool.wait_for_log("c0", "Serving at")
    pool.processes["c0"].terminate()
    pool.processes["c0"].wait()
    for file_name, content, remedy in [
        ("coordinator.json", b"{", "layerpool restore"),
        ("policy.json", b"\xff", "delete it"),
        ("access.json", b"", "delete it"),
        ("store.sqlite", b"x" * 5000, "layerpool restore"),
        ("store.sqlite", None, "layerpool restore"),
    ]:
        path = directory / file_name
        saved_path = path.rename(pool.directory / "saved")
        if content is not None:
            path.write_bytes(content)
        check_failed_start(pool, tiny_model_path, file_name, remedy)
        saved_path.replace(path)


def test_service_waits_for_its_data_disk(pool):
    options = ("--manager", "systemd", "--data-directory", "/mnt/pool disk/coordinator")
    unit_section = pool.run_command("service", "coordinator", *options).partition("[Service]")[0]
    assert 'RequiresMountsFor="/mnt/pool disk/coordinator"' in unit_section.splitlines()


def test_no_pool_is_created_on_the_mount_point_of_an_absent_disk(tmp_path, tiny_model_path):
    """The command has no --require-pool, like a service definition of release 0.3.0."""
    mount_point = str(tmp_path / "c0").replace(" ", "\\040")
    (tmp_path / "fstab").write_text(f"# comment\nLABEL=data {mount_point} ext4 nofail 0 2\n")
    script = (
        "from layerpool.cli.main import main; from layerpool.desktop import mounts; "
        f"mounts.FSTAB_PATH = {str(tmp_path / 'fstab')!r}; main()"
    )
    with CommandPool(tmp_path, (sys.executable, "-c", script)) as pool:
        check_failed_start(pool, tiny_model_path, "is not mounted")
        assert not (tmp_path / "c0").exists()
        (tmp_path / "fstab").write_text("LABEL=root / ext4 defaults 0 1\n")
        pool.start_coordinator(0, tiny_model_path)
        pool.wait_for_log("c0", "Serving at")


def test_pool_under_the_mount_point_of_an_absent_disk_is_not_used(tmp_path, tiny_model_path):
    """A pool was copied to a disk, which hides the outdated original while it is mounted."""
    script = (
        "from layerpool.cli.main import main; from layerpool.desktop import mounts; "
        f"mounts.FSTAB_PATH = {str(tmp_path / 'fstab')!r}; main()"
    )
    with CommandPool(tmp_path, (sys.executable, "-c", script)) as pool:
        pool.start_coordinator(0, tiny_model_path)
        pool.wait_for_log("c0", "Serving at")
        pool.kill_nodes("c0")
        pool.run_command("backup", tmp_path / "backup", "--data-directory", tmp_path / "c0")
        mount_point = str(tmp_path).replace(" ", "\\040")
        (tmp_path / "fstab").write_text(f"LABEL=data {mount_point} ext4 nofail 0 2\n")
        for *arguments, name in [
            ("backup", tmp_path / "outdated", "c0"),
            ("change-model", tiny_model_path, "c0"),
            ("restore", tmp_path / "backup", "--replace", "c1"),
        ]:
            arguments += ["--data-directory", tmp_path / name]
            assert "is not mounted" in pool.run_command(*arguments, expected_status=1)
        check_failed_start(pool, tiny_model_path, "is not mounted")


def test_address_change_creates_no_pool_on_an_empty_mount_point(tmp_path, tiny_model_path):
    with CommandPool(tmp_path, (sys.executable, "-c", CHANGE_ADDRESS_WITHOUT_DISK)) as pool:
        pool.start_coordinator(0, tiny_model_path)
        pool.wait_for_log("c0", "Serving at")
        (tmp_path / "c0").rename(tmp_path / "unmounted")
        (tmp_path / "c0").mkdir()
        state_path = tmp_path / "c0/coordinator.json"
        pool.wait_until(lambda: pool.processes["c0"].poll() or state_path.exists())
        assert not state_path.exists()
        check_log(pool, "c0", "error: ", "mount its disk or move it back")


def test_failed_write_does_not_recreate_a_moved_data_directory(tmp_path):
    directory = tmp_path / "c0"
    directory.mkdir()
    authority = create_pool_authority()
    identity = create_identity("c0", "coordinator", "token")
    issue_credentials(directory, authority, identity)
    directory.rename(tmp_path / "moved")
    with pytest.raises(FileNotFoundError):
        issue_credentials(directory, authority, identity)
    assert not directory.exists()


def test_moved_data_directory_acknowledges_no_write(pool, tiny_model_path):
    pool.start_coordinator(0, tiny_model_path)
    pool.wait_for_log("c0", "Serving at")
    admin_key = pool.read_access()["admin_key"]
    moved_path = (pool.directory / "c0").rename(pool.directory / "moved")
    pool.send_request("/admin/keys", admin_key, {"name": "user"}, expected_status=503)
    check_log(pool, "c0", "deleted, moved or replaced", "No such file or directory; mount its disk")
    moved_path.rename(pool.directory / "c0")
    pool.run_command("key", "create", "user", "--cluster", pool.directory / "c0")


def test_full_or_read_only_disk_is_named(pool, mount_disk, tiny_model_path):
    directory = mount_disk("c0", 30)
    pool.start_coordinator(0, tiny_model_path)
    pool.wait_for_log("c0", "Serving at")
    take_store_reserve(directory)
    fill_disk(directory)
    admin_key = pool.read_access()["admin_key"]
    pool.send_request("/admin/keys", admin_key, {"name": "user"}, expected_status=503)
    check_log(pool, "c0", "disk is full; free space", "cannot use data directory")
    pool.kill_nodes("c0")
    (directory / "filler").unlink()
    sqlite3.connect(directory / "store.sqlite").execute("SELECT * FROM counters").connection.close()
    assert not (directory / "store.sqlite-wal").exists()  # a start would use its space
    fill_disk(directory)
    check_failed_start(pool, tiny_model_path, "No space left on device; free space")
    subprocess.run(["mount", "-o", "remount,ro", directory], check=True)
    check_failed_start(pool, tiny_model_path, "Read-only file system; check the disk")


def test_store_on_a_failed_disk_is_backed_up(pool, mount_disk, tiny_model_path):
    directory = mount_disk("c0", 100)
    pool.start_coordinator(0, tiny_model_path)
    pool.wait_for_log("c0", "Serving at")
    admin_key = pool.read_access()["admin_key"]
    fill_disk(directory)
    pool.run_command("backup", pool.directory / "c1.backup", "--data-directory", directory)
    pool.kill_nodes("c0")
    (directory / "filler").unlink()
    subprocess.run(["mount", "-o", "remount,ro", directory], check=True)
    pool.run_command("backup", pool.directory / "c2.backup", "--data-directory", directory)
    for index in (1, 2):
        path = pool.directory / f"c{index}"
        pool.run_command(
            "restore", "--replace", path.with_suffix(".backup"), "--data-directory", path
        )
        pool.start_coordinator(index, tiny_model_path)
        pool.wait_for_log(path.name, "Serving at")
        pool.send_request("/admin/keys", admin_key, index=index)


def test_coordinator_joins_once_its_disk_has_space(pool, mount_disk, tiny_model_path):
    directory = mount_disk("c1", 50)
    pool.start_coordinator(0, tiny_model_path, "--replicated")
    pool.wait_for_log("c0", "Serving at")
    pool.start_coordinator(1, tiny_model_path, "--join", pool.read_access()["coordinator_token"])
    check_log(pool, "c1", "less than the required 150 MB free; free space")
    subprocess.run(["mount", "-o", "remount,size=300m", directory], check=True)
    check_log(pool, "c1", "Serving at")


def test_corrupt_etcd_database_is_named(pool, tiny_model_path):
    pool.start_coordinator(0, tiny_model_path, "--replicated")
    pool.wait_for_log("c0", "Serving at")
    pool.kill_nodes("c0")
    (pool.directory / "c0/etcd/member/snap/db").write_bytes(b"x" * 50_000)
    check_failed_start(pool, tiny_model_path, "invalid database", "move it away and restart")


def test_etcd_output_loses_its_stack_trace():
    record = {"level": "panic", "msg": "failed", "error": "disk", "stacktrace": "main.go:1"}
    assert parse_error_line(json.dumps(record)) == ("failed: disk", True)
    assert parse_error_line("panic: failed") == ("panic: failed", True)
    for line in ("goroutine 1 [running]:", "\tmain.go:1 +0x1", "main.main()", "7", ""):
        assert parse_error_line(line) is None
