"""policy.json and access.json recover from a failed write, and from the loss of a disk."""

import errno
import shutil
import sys

import msgspec
import pytest

from layerpool.coordinator.state import read_coordinator_state
from layerpool.coordinator.storage.policy import POLICY_KEY, PolicyCache, PoolPolicy
from layerpool.store.sqlite import SqliteStore
from layerpool.transport.tasks import run_in_background
from tests.coordinator.cluster import wait_until
from tests.coordinator.command_pool import CommandPool

pytestmark = pytest.mark.multiprocess

FAIL_FIRST_ACCESS_WRITE = """
import errno
from layerpool.cli.main import main
from layerpool.coordinator import process

def fail_write(*arguments, write_document=process.write_document):
    process.write_document = write_document
    raise OSError(errno.ENOSPC, "No space left on device")

process.write_document = fail_write
main()
"""
EXIT_DURING_JOIN = """
import os, sys
from layerpool.cli.main import main
from layerpool.coordinator import process

if "--join" in sys.argv:
    process.prepare_pool_model = lambda *arguments: os._exit(42)
main()
"""


async def test_failed_write_of_the_policy_is_repeated_without_the_store(tmp_path, monkeypatch):
    def fail_write(*arguments):
        raise OSError(errno.ENOSPC, "No space left on device")

    path = tmp_path / "policy.json"
    policies = PolicyCache(path)
    async with SqliteStore(tmp_path / "store.sqlite") as store:
        await store.commit({POLICY_KEY: msgspec.json.encode(PoolPolicy("model", "digest", []))})
        await policies.refresh_policy(store)
        with monkeypatch.context() as patch:
            patch.setattr("layerpool.coordinator.storage.policy.write_document", fail_write)
            await policies.update_policy(store, lambda policy: policy.revoked_nodes.update(desk=0))
    async with run_in_background(policies.refresh_forever(store)):
        await wait_until(lambda: "desk" in PolicyCache(path).current.revoked_nodes)


def test_failed_write_of_the_first_keys_is_repeated(tmp_path, tiny_model_path):
    with CommandPool(tmp_path, (sys.executable, "-c", FAIL_FIRST_ACCESS_WRITE)) as pool:
        pool.start_coordinator(0, tiny_model_path)
        pool.wait_for_log("c0", "cannot write")
        pool.wait_until((tmp_path / "c0/access.json").exists)
        pool.send_request("/admin/keys", pool.read_access()["admin_key"])


def test_joined_coordinator_replaces_a_lost_admin_key(tmp_path, tiny_model_path):
    with CommandPool(tmp_path) as pool:
        pool.start_coordinator(0, tiny_model_path, "--replicated")
        pool.wait_for_log("c0", "Serving at")
        options = ("--join", pool.read_access()["coordinator_token"])
        pool.start_coordinator(1, tiny_model_path, *options)
        pool.wait_for_log("c1", "Serving at")
        assert pool.read_access("c1")["admin_key"] is None
        pool.kill_nodes("c1")
        (tmp_path / "c1/access.json").unlink()
        pool.start_coordinator(1, tiny_model_path, *options)
        pool.wait_for_log("c1", "Serving at")
        pool.wait_for_status(pool.read_access("c1")["admin_key"], lambda status: True)
    for path in tmp_path.glob("c?/etcd"):  # each holds 128 MB of preallocated logs
        shutil.rmtree(path, ignore_errors=True)


def test_interrupted_join_creates_no_keys(tmp_path, tiny_model_path):
    with CommandPool(tmp_path, (sys.executable, "-c", EXIT_DURING_JOIN)) as pool:
        pool.start_coordinator(0, tiny_model_path, "--replicated")
        pool.wait_for_log("c0", "Serving at")
        options = ("--join", pool.read_access()["coordinator_token"])
        pool.start_coordinator(1, tiny_model_path, *options)
        assert pool.processes["c1"].wait(120) == 42
        pool.start_coordinator(1, tiny_model_path)
        pool.wait_for_log("c1", "Serving at")
        assert pool.read_access("c1")["admin_key"] is None
    for path in tmp_path.glob("c?/etcd"):
        shutil.rmtree(path, ignore_errors=True)


@pytest.mark.parametrize("has_name_option", [True, False])
def test_once_revoked_name_rejoins_a_recovery_with_an_empty_disk(
    tmp_path, tiny_model_path, has_name_option
):
    with CommandPool(tmp_path) as pool:
        directory_option = ("--data-directory", tmp_path / "c0")
        pool.start_coordinator(0, tiny_model_path, "--replicated")
        pool.wait_for_log("c0", "Serving at")
        access = pool.read_access()
        pool.start_coordinator(1, tiny_model_path, "--join", access["coordinator_token"])
        pool.wait_for_log("c1", "Serving at")
        pool.run_command("token", "revoke-node", "c1", *directory_option)
        assert pool.processes.pop("c1").wait(120) == 1
        shutil.rmtree(tmp_path / "c1")
        token = pool.run_command("token", "create", "--coordinator", *directory_option)
        pool.start_coordinator(1, tiny_model_path, "--join", token)
        pool.wait_for_log("c1", "Serving at")
        policy_path = tmp_path / "c0/policy.json"
        pool.wait_until(lambda: "c1" in PolicyCache(policy_path).current.coordinators)
        pool.kill_nodes("c0", "c1")
        shutil.rmtree(tmp_path / "c1")

        pool.start_coordinator(0, tiny_model_path)
        pool.wait_for_log("c0", "Serving at")
        port = pool.get_port(1)
        options = ("--model", tiny_model_path, "--port", port, "--http-port", port + 4)
        options += ("--name", "c1") * has_name_option
        options += ("--join", pool.read_access()["coordinator_token"])
        pool.start_node("coordinator", "c1", *options)
        pool.wait_until((tmp_path / "c1/coordinator.json").exists)
        assert read_coordinator_state(tmp_path / "c1").identity.name == "c1"
        pool.wait_for_log("c1", "Serving at")
        pool.send_request("/admin/keys", access["admin_key"], index=1)
    for path in tmp_path.glob("c?/etcd"):
        shutil.rmtree(path, ignore_errors=True)
