"""A first coordinator on a disk image from before the joins never serves its outdated store."""

import contextlib
import json
import re
import shutil
import time

import pytest

from layerpool.coordinator.restore_fence import TRIAL_THRESHOLD_S
from tests.coordinator.command_pool import TIMEOUT_S, CommandPool
from tests.coordinator.test_model_change import check_served_model, create_model


@pytest.fixture
def pool(tmp_path):
    with CommandPool(tmp_path) as pool:
        yield pool
    for path in tmp_path.glob("*/etcd*/member"):  # etcd preallocates 128 MB
        shutil.rmtree(path)


def get_key_status(pool, key):
    with contextlib.suppress(OSError), pool.open_request("/v1/models", key) as response:
        return response.status


def create_pool_with_image(pool, model_path, *image_options):
    """Return access.json, and an API key that the image of c0 lacks."""
    pool.start_coordinator(0, model_path, *image_options)
    pool.wait_for_log("c0", "Serving at")
    pool.kill_nodes("c0")
    shutil.copytree(pool.directory / "c0", pool.directory / "image")
    access = pool.read_access()
    for index, options in enumerate([["--replicated"], ["--join", access["coordinator_token"]]]):
        pool.start_coordinator(index, model_path, *options)
        pool.wait_for_log(f"c{index}", "Serving at")
    return access, pool.send_request("/admin/keys", access["admin_key"], {"name": "new"})["key"]


def start_from_image(pool, model_path, *options):
    pool.kill_nodes("c0")
    shutil.rmtree(pool.directory / "c0")
    (pool.directory / "image").rename(pool.directory / "c0")
    pool.start_coordinator(0, model_path, *options)


def test_sqlite_image_rejoins_when_another_coordinator_reaches_it(pool, tiny_model_path):
    _, new_key = create_pool_with_image(pool, tiny_model_path)
    start_from_image(pool, tiny_model_path, "--replicated")
    pool.wait_until(lambda: get_key_status(pool, new_key) in (200, 401))
    assert get_key_status(pool, new_key) == 200
    assert (pool.directory / "c0/retained-store.sqlite").exists()


@pytest.mark.parametrize("options", [[], ["--replicated"]])
def test_worker_stops_an_image_that_no_coordinator_reaches(pool, tiny_model_path, options):
    access, new_key = create_pool_with_image(pool, tiny_model_path, *options)
    pool.start_worker("w0", "--join", access["worker_token"])
    pool.wait_until((pool.directory / "w0/signed-peer-list.v1.json").exists)
    pool.kill_nodes("w0", "c1")
    start_from_image(pool, tiny_model_path, *options)
    pool.start_worker("w0")
    pool.wait_for_log("c0", "this disk lacks the coordinators c1")
    pool.wait_until(lambda: get_key_status(pool, new_key) == 503)


@pytest.mark.parametrize("has_own_token", [False, True])
@pytest.mark.parametrize("witness_name", ["c1", "w0"])
def test_image_stops_although_it_revokes_the_name_that_joined(
    pool, tiny_model_path, witness_name, has_own_token
):
    access, _ = create_pool_with_image(pool, tiny_model_path, "--replicated")
    directory_option = ("--data-directory", pool.directory / "c0")
    pool.run_command("token", "revoke-node", "c1", *directory_option)
    pool.kill_nodes("c0", "c1")
    for name in ("c1", "image"):
        shutil.rmtree(pool.directory / name)
    shutil.copytree(pool.directory / "c0", pool.directory / "image")
    pool.start_coordinator(0, tiny_model_path)
    pool.wait_until(lambda: get_key_status(pool, access["api_key"]) == 200)
    output = pool.run_command("token", "create", "--coordinator", *directory_option)
    token = next(word for word in output.split() if word.startswith("lpc"))
    pool.start_coordinator(1, tiny_model_path, "--join", token)
    pool.wait_for_log("c1", "Serving at")
    new_key = pool.send_request("/admin/keys", access["admin_key"], {"name": "later"})["key"]
    if witness_name == "w0":
        pool.start_worker("w0", "--join", access["worker_token"])
        pool.wait_until((pool.directory / "w0/signed-peer-list.v1.json").exists)
        pool.kill_nodes("c1")
    if has_own_token:
        pool.kill_nodes(witness_name)
    start_from_image(pool, tiny_model_path)
    if has_own_token:  # neither list of tokens is then a prefix of the other
        pool.wait_until(lambda: get_key_status(pool, access["api_key"]) == 200)
        pool.run_command("token", "create", *directory_option)
        if witness_name == "w0":
            pool.start_worker("w0")
        else:
            pool.start_coordinator(1, tiny_model_path)
        pool.wait_until(lambda: get_key_status(pool, new_key) == 503)
        return
    pool.wait_for_log("c0", "lacks the coordinators c1" if witness_name == "w0" else "and votes")
    expected_status = 503 if witness_name == "w0" else 200
    pool.wait_until(lambda: get_key_status(pool, new_key) == expected_status)


async def test_worker_stops_an_image_from_before_an_existing_etcd(
    cluster, tmp_path, tiny_model_path
):
    await cluster.create_pool(1)
    etcd_options = (
        *("--etcd-endpoints", cluster.get_url(0)),
        *("--etcd-authority", cluster.get_directory(0) / "etcd-ca.pem"),
        *("--etcd-certificate", cluster.get_directory(0) / "etcd.pem"),
    )
    (tmp_path / "pool").mkdir()
    with CommandPool(tmp_path / "pool") as pool:
        pool.start_coordinator(0, tiny_model_path)
        pool.wait_for_log("c0", "Serving at")
        pool.kill_nodes("c0")
        shutil.copytree(pool.directory / "c0", pool.directory / "image")
        pool.start_coordinator(0, tiny_model_path, *etcd_options)
        pool.wait_for_log("c0", "Serving at")
        access = pool.read_access()
        new_key = pool.send_request("/admin/keys", access["admin_key"], {"name": "new"})["key"]
        pool.start_worker("w0", "--join", access["worker_token"])
        pool.wait_until((pool.directory / "w0/signed-peer-list.v1.json").exists)
        start_from_image(pool, tiny_model_path)
        assert pool.processes["c0"].wait(TIMEOUT_S) != 0
        assert "pass --etcd-endpoints" in pool.read_log("c0")
        pool.kill_nodes("w0")
        pool.start_coordinator(0, tiny_model_path, *etcd_options)
        pool.wait_until(lambda: get_key_status(pool, new_key) == 200)
        assert (pool.directory / "c0/retained-store.sqlite").exists()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no node shows that the disk is old")
def test_image_that_no_node_reaches_answers_nothing_from_its_store(pool, tiny_model_path):
    _, new_key = create_pool_with_image(pool, tiny_model_path)
    pool.kill_nodes("c1")
    start_from_image(pool, tiny_model_path)
    assert pool.wait_until(lambda: get_key_status(pool, new_key)) != 401


def test_replaced_coordinator_refuses_the_workers_of_a_restore(pool):
    model_path = create_model(pool, "model", 2)
    pool.start_coordinator(0, model_path)
    pool.wait_for_log("c0", "Serving at")
    access = pool.read_access()

    def restore_backup(source_name, index):
        path = pool.directory / f"c{index}.backup"
        pool.run_command("backup", path, "--data-directory", pool.directory / source_name)
        pool.kill_nodes(source_name)
        pool.run_command("restore", path, "--data-directory", pool.directory / f"c{index}")
        pool.start_coordinator(index, model_path)

    restore_backup("c0", 1)
    options = [f"--coordinator=127.0.0.1:{pool.get_port(index)}" for index in (1, 2)]
    pool.start_worker("w0", "--name", "w0", "--join", access["worker_token"], *options)
    pool.wait_for_status(access["admin_key"], index=1)
    pool.start_coordinator(0, model_path)
    pool.wait_until(lambda: re.search("a restore has replaced|'w0' connected", pool.read_log("c0")))
    assert "'w0' connected" not in pool.read_log("c0")
    body = {"prompt": "a", "max_tokens": 1}
    pool.send_request("/v1/completions", access["api_key"], body, expected_status=503)
    pool.send_request("/v1/completions", access["api_key"], body, index=1)

    pool.kill_nodes("c1")
    restore_backup("c0", 2)  # the log's way back to that state
    pool.wait_for_status(access["admin_key"], index=2)


def start_pool_with_backup(pool, model_path):
    """Start c0, and a worker that also knows the addresses of c1 and c2."""
    pool.start_coordinator(0, model_path)
    pool.wait_for_log("c0", "Serving at")
    access = pool.read_access()
    options = [f"--coordinator=127.0.0.1:{pool.get_port(index)}" for index in (1, 2)]
    pool.start_worker("w0", "--name", "w0", "--join", access["worker_token"], *options)
    pool.wait_for_status(access["admin_key"])
    pool.run_command("backup", pool.directory / "backup", "--data-directory", pool.directory / "c0")
    return access


def start_restored_coordinator(pool, index, model_path):
    data_directory = pool.directory / f"c{index}"
    pool.run_command("restore", pool.directory / "backup", "--data-directory", data_directory)
    pool.start_coordinator(index, model_path)


def check_refusal(pool, name, text):
    """Coordinator `name` refuses the worker twice, and never accepts it."""
    pattern = f"(?s)(refused 'w0': {text}.*){{2}}|'w0' connected"
    pool.wait_until(lambda: re.search(pattern, pool.read_log(name)))
    assert "'w0' connected" not in pool.read_log(name)


def test_restore_takes_no_worker_until_the_running_pool_stops(pool):
    model_path = create_model(pool, "model", 2)
    access = start_pool_with_backup(pool, model_path)
    start_restored_coordinator(pool, 1, model_path)
    check_refusal(pool, "c1", "the pool still runs")
    pool.kill_nodes("c1", "w0")
    pool.start_worker("w0", "--name", "w0", f"--coordinator=127.0.0.1:{pool.get_port(1)}")
    pool.wait_for_log("w0", "connected to coordinator 'c0'")
    check_served_model(pool, access, model_path)

    pool.kill_nodes("c0")
    pool.start_coordinator(1, model_path)
    check_served_model(pool, access, model_path, index=1)


def test_restore_takes_no_worker_that_starts_while_the_pool_runs(pool):
    """No other worker shows that pool to the restored coordinator."""
    model_path = create_model(pool, "model", 2)
    access = start_pool_with_backup(pool, model_path)
    pool.kill_nodes("w0")
    start_restored_coordinator(pool, 1, model_path)
    pool.wait_for_log("c1", "Serving at")
    pool.start_worker("w0", "--name", "w0", f"--coordinator=127.0.0.1:{pool.get_port(1)}")
    check_refusal(pool, "c1", "the pool still runs")
    check_served_model(pool, access, model_path)


def test_trial_restore_takes_no_worker_while_the_pool_restarts(pool):
    model_path = create_model(pool, "model", 2)
    access = start_pool_with_backup(pool, model_path)
    start_restored_coordinator(pool, 1, model_path)
    pool.wait_until(lambda: pool.read_log("c1").count("refused 'w0'") >= 2)
    time.sleep(TRIAL_THRESHOLD_S + 5)
    pool.kill_nodes("c0")
    time.sleep(12)  # longer than a restored coordinator needs for a takeover
    assert "'w0' connected" not in pool.read_log("c1")
    pool.start_coordinator(0, model_path)
    check_served_model(pool, access, model_path)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-trial-restore-takes-workers.md"
)
def test_trial_restore_that_starts_during_an_outage_takes_no_worker(pool):
    """The coordinators and the worker observe the same events as in a real restore."""
    model_path = create_model(pool, "model", 2)
    start_pool_with_backup(pool, model_path)
    pool.kill_nodes("c0")
    start_restored_coordinator(pool, 1, model_path)
    pool.wait_until(lambda: re.search("refused 'w0'|'w0' connected", pool.read_log("c1")))
    assert "'w0' connected" not in pool.read_log("c1")


def start_restore_with_own_worker(pool, model_path):
    """Start c0 with w0, and the restored c2 with w1, which c0 then refuses.

    w0 knows the address of c1, but not that of c2.
    """
    access = start_pool_with_backup(pool, model_path)
    pool.kill_nodes("w0")
    pool.start_worker("w0", "--name", "w0", f"--coordinator=127.0.0.1:{pool.get_port(1)}")
    start_restored_coordinator(pool, 2, model_path)
    pool.wait_for_log("c2", "Serving at")
    token, options = pool.read_access("c2")["worker_token"], ("--port", 0, "--memory-gb", 0.5)
    pool.start_node("worker", "w1", "--name", "w1", "--join", token, *options)
    pool.wait_until((pool.directory / "w1/signed-peer-list.v1.json").exists)
    pool.kill_nodes("w1")
    pool.start_worker("w1", "--name", "w1")
    pool.wait_for_log("c0", "refused 'w1': a restore has replaced")
    return access


def connect_worker_to_restore(pool):
    pool.kill_nodes("w0")
    pool.start_worker("w0", "--name", "w0", f"--coordinator=127.0.0.1:{pool.get_port(2)}")


def test_worker_of_an_earlier_trial_lets_no_later_one_take_workers(pool):
    model_path = create_model(pool, "model", 2)
    access = start_restore_with_own_worker(pool, model_path)
    pool.kill_nodes("c2")
    start_restored_coordinator(pool, 1, model_path)
    pool.kill_nodes("w1")
    check_refusal(pool, "c1", "the pool still runs")
    check_served_model(pool, access, model_path)


def test_replaced_coordinator_gives_up_a_worker_that_missed_the_restore(pool):
    start_restore_with_own_worker(pool, create_model(pool, "model", 2))
    connect_worker_to_restore(pool)
    pool.wait_for_log("c0", "refused 'w0': a restore has replaced")
    pool.wait_for_log("c2", "'w0' connected")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-trial-worker-deactivates-pool.md"
)
def test_trial_with_a_worker_of_its_own_takes_no_other(pool):
    """All nodes observe the same events as in the previous test, where c2 is a real restore."""
    start_restore_with_own_worker(pool, create_model(pool, "model", 2))
    connect_worker_to_restore(pool)
    check_refusal(pool, "c2", "the pool still runs")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-replaced-pool-blocks-restored-pool.md"
)
def test_replaced_coordinator_gives_up_its_worker_to_a_second_restore(pool):
    """c0 keeps running, and c1 restores a backup of c2, which has replaced c0."""
    model_path = create_model(pool, "model", 2)
    start_restore_with_own_worker(pool, model_path)
    pool.kill_nodes("c2", "w1")
    (backup_path := pool.directory / "backup").unlink()
    pool.run_command("backup", backup_path, "--data-directory", pool.directory / "c2")
    start_restored_coordinator(pool, 1, model_path)
    pool.wait_until(lambda: re.search("refused 'w0'|'w0' connected", pool.read_log("c1")))
    assert "'w0' connected" in pool.read_log("c1")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-second-upgrade-refuses-workers.md"
)
def test_pool_that_an_earlier_release_restored_leads_the_workers_of_a_later_restore(pool):
    """A restore of 0.3.0 gives the coordinator a new identity, but records no restore id."""
    model_path = create_model(pool, "model", 2)
    access = start_pool_with_backup(pool, model_path)
    pool.kill_nodes("c0")
    start_restored_coordinator(pool, 1, model_path)
    pool.wait_for_status(access["admin_key"], index=1)
    pool.kill_nodes("c1")
    state = json.loads((path := pool.directory / "c0/coordinator.json").read_text())
    path.write_text(json.dumps(state | {"identity": None}))
    pool.start_coordinator(0, model_path)
    pool.wait_until(lambda: re.search("refused 'w0'|'w0' connected", pool.read_log("c0")))
    assert "'w0' connected" in pool.read_log("c0")


def test_connected_worker_leaves_a_coordinator_that_a_restore_replaces(pool):
    """c0 keeps running without a majority."""
    model_path = create_model(pool, "model", 2)
    pool.start_coordinator(0, model_path, "--replicated")
    pool.wait_for_log("c0", "Serving at")
    access, option = pool.read_access(), f"--coordinator=127.0.0.1:{pool.get_port(2)}"
    pool.start_coordinator(1, model_path, "--join", access["coordinator_token"])
    pool.start_worker("w0", "--name", "w0", "--join", access["worker_token"], option)
    pool.wait_for_status(access["admin_key"], index=1)
    pool.wait_for_log("c0", "'w0' connected")
    pool.run_command("backup", pool.directory / "backup", "--data-directory", pool.directory / "c0")
    pool.kill_nodes("c1")
    start_restored_coordinator(pool, 2, model_path)
    pool.wait_for_log("c0", "a restore has replaced")
    check_served_model(pool, access, model_path, index=2)


def test_replaced_restore_of_the_same_backup_cannot_change_the_workers_model(pool):
    model_path, later_path = create_model(pool, "model", 2), create_model(pool, "later", 3)
    access = start_pool_with_backup(pool, model_path)
    for index in (1, 2):
        pool.kill_nodes(f"c{index - 1}")
        start_restored_coordinator(pool, index, model_path)
        pool.wait_for_status(access["admin_key"], index=index)
    pool.run_command("change-model", later_path, "--data-directory", pool.directory / "c2")
    check_served_model(pool, access, later_path, index=2)
    pool.kill_nodes("c2")
    pool.start_coordinator(1, model_path)
    check_refusal(pool, "c1", "a restore has replaced")
    assert pool.read_log("w0").count("the pool's model is now") == 1
