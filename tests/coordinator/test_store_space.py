"""The store's quota follows its disks, and a store that has filled its disk starts."""

import base64
import contextlib
import random
import shutil
import sqlite3
from unittest.mock import Mock

import openai
import pytest

from layerpool.coordinator.storage.etcd.disk_quota import DiskSpace, DiskState, select_quota
from layerpool.coordinator.storage.startup_space import free_startup_space
from layerpool.store.disk_reserve import RESERVE_FILE_SUFFIX
from layerpool.store.interface import StoreUnavailableError
from layerpool.store.sqlite import SqliteStore
from tests.batches.client import create_line, encode_lines
from tests.coordinator.cluster import Cluster
from tests.coordinator.command_pool import COMMAND, CommandPool
from tests.coordinator.test_disk_failures import fill_disk, pool  # noqa: F401
from tests.coordinator.test_model_change import create_model
from tests.known_issues import expect_failure

pytestmark = pytest.mark.multiprocess

# It writes as release 0.5.0 did, which reserved no space for an output.
UNLIMITED_COMMAND = (
    COMMAND[0],
    "-c",
    "from layerpool.cli.main import main; from layerpool.store import capacity, sqlite; "
    "capacity.StoreCapacity.reserve_space = lambda *_: None; "
    "sqlite.SqliteStore._truncate_wal = lambda _: None; main()",
)


def start_pool(command_pool, model_path, coordinator_count, *options):
    command_pool.start_coordinator(0, model_path, *options)
    command_pool.wait_for_log("c0", "Serving at")
    access = command_pool.read_access()
    for index in range(1, coordinator_count):
        command_pool.start_coordinator(index, model_path, "--join", access["coordinator_token"])
        command_pool.wait_for_log(f"c{index}", "Serving at")
    command_pool.start_worker("desk", "--name", "desk", "--join", access["worker_token"])
    command_pool.wait_for_status(access["admin_key"])
    return access


def upload_until_refused(command_pool: CommandPool, key):
    """Return the ids of the files, each of which takes 3 MB."""
    generator, file_ids = random.Random(1), []
    prompts = (base64.b64encode(generator.randbytes(3000)).decode() for _ in range(1000))
    content = encode_lines(create_line(index, prompt=text) for index, text in enumerate(prompts))
    base_url = f"http://{command_pool.host}:{command_pool.get_port(0) + 4}/v1"
    with (
        openai.OpenAI(base_url=base_url, api_key=key, max_retries=0) as sdk,
        pytest.raises(openai.APIStatusError, match=r"507 .* the disk of coordinator c2"),
    ):
        for _ in range(40):
            file_ids.append(sdk.files.create(file=content, purpose="batch").id)
    return file_ids


def delete_object(command_pool, path, key):
    with command_pool.open_request(path, key, method="DELETE") as response:
        assert response.status == 200, response.read()


def test_uploads_leave_the_smallest_disk_space_for_a_restart(pool, mount_disk):  # noqa: F811
    mount_disk("c2", 330)
    access = start_pool(pool, model_path := create_model(pool, "model", 2), 3, "--replicated")
    file_ids = upload_until_refused(pool, access["api_key"])
    pool.kill_nodes("c0", "c1", "c2")
    for index in range(3):
        pool.start_coordinator(index, model_path)
    for index in range(3):
        pool.wait_for_status(access["admin_key"], index=index)
    delete_object(pool, f"/v1/files/{file_ids[0]}", access["api_key"])
    pool.send_request("/v1/completions", access["api_key"], {"prompt": "a", "max_tokens": 1})


def test_other_programs_lower_the_quota_only_on_a_majority_of_disks():
    def select_for(**sizes):
        """Each size is a disk's space now and at its maximum."""
        return select_quota(
            {
                name: DiskState(space=DiskSpace(1000, size, 100), max_available_bytes=max_size)
                for name, (size, max_size) in sizes.items()
            }
        )

    assert select_for(a=(900, 900), b=(300, 300), c=(800, 800)) == (200, "b")
    for size in 0, 110, 500:
        assert select_for(a=(900, 900), b=(size, 900), c=(800, 800)) == (700, "c")
    assert select_for(a=(150, 900), b=(0, 900), c=(800, 800)) == (50, "a")
    assert select_for(a=(150, 900), c=(800, 800)) == select_for(a=(150, 900)) == (50, "a")


def test_store_that_outputs_have_filled_starts_and_deletes(pool, mount_disk):  # noqa: F811
    directory, pool.command = mount_disk("c0", 14), UNLIMITED_COMMAND
    options = "--batch-cost-ms", 0, "--activation-bytes", 64, "--cache-bytes-per-token", 16
    access = start_pool(pool, model_path := create_model(pool, "model", 1, *options), 1)
    key, body = access["api_key"], {"input": "a", "background": True, "ignore_eos": True}
    body |= {"max_output_tokens": 8000, "top_logprobs": 20}
    ids = [pool.send_request("/v1/responses", key, body)["id"] for _ in range(32)]
    pool.wait_for_log("c0", "cannot save requests")
    pool.kill_nodes("c0")
    assert shutil.disk_usage(directory).free < 10**5
    pool.command = COMMAND
    pool.start_coordinator(0, model_path)
    pool.wait_for_status(access["admin_key"])
    assert pool.send_request(f"/v1/responses/{ids[0]}/cancel", key, {})["usage"]["output_tokens"]
    for response_id in ids:
        delete_object(pool, f"/v1/responses/{response_id}", key)

    def is_served():
        with pool.open_request("/v1/completions", key, {"prompt": "a", "max_tokens": 1}) as answer:
            return answer.status == 200

    pool.wait_until(is_served)


@pytest.mark.long_running
async def test_etcd_that_has_filled_all_disks_restarts_with_all_writes(pool, mount_disk):  # noqa: F811
    cluster, value, keys = Cluster(pool.directory), random.Random(1).randbytes(40_000), []
    for index in range(3):
        mount_disk(f"c{index}", 330)
    try:
        await cluster.create_pool(3)
        while all(shutil.disk_usage(cluster.get_directory(x)).free > 10**6 for x in range(3)):
            with contextlib.suppress(StoreUnavailableError):
                await cluster.store.commit({(key := f"large/{len(keys):05}"): value})
                keys.append(key)
        cluster.kill_nodes(0, 1, 2)
        for directory in map(cluster.get_directory, range(3)):
            fill_disk(directory)
            free_startup_space(directory)  # `Cluster` starts only the node of a coordinator
            assert shutil.disk_usage(directory).free > 10**6
        await cluster.start_voters(0, 1, 2)
        assert any("for lack of space" in cluster.read_log(index) for index in range(3))
        assert set(keys) <= set(await cluster.store.list_revisions("large/"))
        assert (await cluster.store.get(keys[-1])).value == value
        assert await cluster.store.commit(deletes=keys[:100])
    finally:
        await cluster.close()


async def test_member_without_space_for_the_database_starts_no_learner(pool, mount_disk):  # noqa: F811
    """During a join, a member reports no copy, and keeps the others from joining."""
    cluster, value = Cluster(pool.directory), random.Random(1).randbytes(500_000)
    directory = mount_disk("c1", 300)
    filler_path = directory / "filler"
    filler_path.write_bytes(bytes(shutil.disk_usage(directory).free - 160 * 10**6))
    try:
        await cluster.create_pool(1)
        for index in range(100):
            await cluster.store.commit({f"large/{index}": value})
        cluster.start_node(1)
        await cluster.wait_for_output(1, "the etcd member cannot start")
        assert "less than the required" in cluster.read_log(1)
        assert not list(directory.glob("etcd*/member"))
        filler_path.unlink()
        await cluster.wait_for_output(1, "voting\n")
    finally:
        await cluster.close()


@expect_failure("a recovery of etcd copies its data directory, and no majority has another")
def test_lone_etcd_member_restarts_on_a_full_disk(pool, mount_disk, tiny_model_path):  # noqa: F811
    directory = mount_disk("c0", 300)
    pool.start_coordinator(0, tiny_model_path, "--replicated")
    pool.wait_for_log("c0", "Serving at")
    pool.kill_nodes("c0")
    for path in directory.glob("etcd/member/wal/*.tmp"):  # absent if etcd has run out of space
        path.unlink()
    (directory / "spare").write_bytes(bytes(10**7))
    fill_disk(directory)
    (directory / "spare").unlink()
    pool.start_coordinator(0, tiny_model_path)
    texts = "running the request ledger", "o space left on device"
    pool.wait_until(lambda: any(text in pool.read_log("c0") for text in texts))
    assert texts[0] in pool.read_log("c0")


async def test_large_deletion_succeeds_on_a_full_disk(mount_disk):
    directory, keys = mount_disk("c0", 30), [f"key/{index}" for index in range(300)]
    async with SqliteStore(directory / "store.sqlite", has_reserve=True) as store:
        for key in keys:
            await store.commit({key: b"x" * 50_000})
        await store.checkpoint_wal()
        fill_disk(directory)
        await store.commit(deletes=keys)
        assert not await store.get_prefix("key/")


async def test_wal_leaves_a_low_disk_the_space_for_its_checkpoint(mount_disk):
    """The commits add 0.4 MB to the database, and write 4 MB to the WAL."""
    async with SqliteStore(mount_disk("c0", 2) / "store.sqlite", has_reserve=True) as store:
        for index in range(200):
            await store.commit({f"key/{index}": bytes(2000)})
        assert len(await store.get_prefix("key/")) == 200


async def test_exceeded_user_quota_releases_the_reserve(tmp_path, monkeypatch):
    """SQLite reports EDQUOT as an I/O error, and the disk has free space."""
    reserve_path = tmp_path / f"store.sqlite{RESERVE_FILE_SUFFIX}"
    monkeypatch.setattr("layerpool.store.sqlite.MEASUREMENT_INTERVAL_S", 0)
    async with SqliteStore(tmp_path / "store.sqlite", has_reserve=True) as store:
        commit_writes = store._commit_writes

        def commit_within_quota(*arguments):
            if reserve_path.exists():
                error = sqlite3.OperationalError("disk I/O error")
                error.sqlite_errorcode = sqlite3.SQLITE_IOERR_WRITE
                raise error
            commit_writes(*arguments)

        with monkeypatch.context() as patch:
            patch.setattr(store, "_commit_writes", commit_within_quota)
            patch.setattr("os.urandom", Mock(side_effect=OSError("disk quota exceeded")))
            await store.commit(deletes=["key"])
            with pytest.raises(StoreUnavailableError, match="its disk is full"):
                store.reserve_space(1)
        await store.get("key")
        store.reserve_space(1)
