import os

import pytest

from layerpool.coordinator.administration.ownership import inherit_directory_owner
from tests.coordinator.command_pool import CommandPool
from tests.coordinator.test_model_change import create_model

pytestmark = pytest.mark.multiprocess

ACCOUNT_ID = 54321


def test_drained_worker_does_not_delay_the_first_plan_of_a_new_model(start_pool, tmp_path):
    pool, commands = start_pool(workers=2), CommandPool(tmp_path)
    options = ("--cluster", pool.cluster_path)
    commands.run_command("drain", pool.spec.workers[0].name, *options)
    commands.run_command("change-model", create_model(commands, "second", 4), *options)

    def is_serving():
        status = pool.get_status()
        return status.model == "second" and status.is_ready

    pool.wait_until(is_serving, "the new model")


def test_coordinator_cannot_take_a_workers_name(tmp_path):
    with CommandPool(tmp_path) as pool:
        model_path = create_model(pool, "model", 2)
        pool.start_coordinator(0, model_path, "--replicated")
        pool.wait_for_log("c0", "Serving at")
        access = pool.read_access()
        pool.start_worker("desk", "--name", "c1", "--join", access["worker_token"])
        pool.wait_for_log("desk", "connected to coordinator")
        pool.start_coordinator(1, model_path, "--join", access["coordinator_token"])
        process = pool.processes.pop("c1")  # `wait_until` fails if a node exits
        try:
            pool.wait_until(lambda: process.poll() or "Serving at" in pool.read_log("c1"))
        finally:
            pool.processes["c1"] = process
        assert "c1 is a worker's name" in pool.read_log("c1")


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@pytest.mark.parametrize("command", ["change-model", "restore"])
def test_files_that_root_creates_belong_to_the_coordinators_account(tmp_path, command):
    with CommandPool(tmp_path) as pool:
        pool.start_coordinator(0, create_model(pool, "first", 2))
        pool.wait_for_log("c0", "Serving at")
    directory = tmp_path / "c0"
    if command == "restore":
        pool.run_command("backup", argument := tmp_path / "backup", "--data-directory", directory)
        (directory := tmp_path / "restored").mkdir()
    else:
        argument = create_model(pool, "second", 4)
    for path in (directory, *directory.rglob("*")):
        os.chown(path, ACCOUNT_ID, ACCOUNT_ID)
    options = ["--replace"] if command == "restore" else []
    pool.run_command(command, argument, *options, "--data-directory", directory)
    assert [path.name for path in directory.rglob("*") if path.stat().st_uid != ACCOUNT_ID] == []


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_repeated_command_transfers_the_files_of_an_interrupted_one(tmp_path):
    imports = [f"models/0123456789abcdef{suffix}/layers/0.partial" for suffix in ("", "-v2")]
    for name in ("worker.lock", *imports, "office.key", "tls/worker.lock"):
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).touch()
    os.chown(tmp_path, ACCOUNT_ID, ACCOUNT_ID)
    with inherit_directory_owner(tmp_path):
        pass
    root_paths = {path for path in tmp_path.rglob("*") if path.stat().st_uid != ACCOUNT_ID}
    assert root_paths == {tmp_path / name for name in ("office.key", "tls", "tls/worker.lock")}


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_operators_model_in_the_data_directory_keeps_its_owner(tmp_path):
    """It can be on a read-only mount, where `chown` fails."""
    (tmp_path / "models/office").mkdir(parents=True)
    (tmp_path / "models/office/manifest.json").touch()
    os.chown(tmp_path, ACCOUNT_ID, ACCOUNT_ID)
    with inherit_directory_owner(tmp_path):
        pass
    assert {path.stat().st_uid for path in tmp_path.rglob("*")} == {0}
