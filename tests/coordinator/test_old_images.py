"""An old copy of a coordinator's directory answers nothing, and takes no worker."""

import shutil
import subprocess
import time

import pytest

from layerpool.coordinator.storage.store_guard import MIN_RAISE_INTERVAL_S
from layerpool.desktop.generation_file import GENERATION_FILE_NAME
from tests.coordinator.witnessed_pool import OUTDATED_TEXT, UNCONFIRMED_TEXT, WitnessedPool

pytestmark = pytest.mark.multiprocess


@pytest.fixture
def pool(tmp_path):
    with WitnessedPool(tmp_path) as pool:
        yield pool
    for path in tmp_path.glob("*/etcd*/member"):  # etcd preallocates 128 MB
        shutil.rmtree(path)


@pytest.mark.parametrize("options", [[], ["--replicated"]], ids=["sqlite", "etcd"])
def test_image_whose_workers_are_all_off_answers_nothing(pool, options):
    """The image is of the run that has the revocation, right after which all nodes are killed."""
    pool.create_pool("w0", options=options)
    key = pool.create_key("revoked")
    pool.save_image()
    pool.revoke_key(key)
    pool.kill_nodes("c0", "w0")
    pool.swap_image()
    pool.start_copy(0)
    pool.check_refusal(UNCONFIRMED_TEXT, key["key"])

    pool.start_witness("w0")
    pool.check_refusal(OUTDATED_TEXT, key["key"])
    assert "'w0' connected" not in pool.read_log("c0")
    assert OUTDATED_TEXT in pool.run_local_command(0, "confirm", expected_status=1)
    pool.kill_nodes("c0")
    pool.swap_image()
    pool.start_copy(0)
    pool.check_service()
    assert pool.get_answer(key["key"])[0] == 401


def test_restart_serves_once_a_worker_or_an_operator_confirms(pool):
    pool.create_pool("w0", "w1")
    pool.kill_nodes("c0", "w0", "w1")
    pool.start_copy(0)
    pool.check_refusal(UNCONFIRMED_TEXT)
    assert f"--data-directory {pool.directory / 'c0'}" in pool.read_log("c0")
    pool.run_local_command(0, "confirm")
    assert pool.get_answer()[0] == 200
    pool.create_key("unwitnessed")
    pool.kill_nodes("c0")
    pool.start_copy(0)
    pool.wait_for_refusal(UNCONFIRMED_TEXT)
    pool.start_witness("w1")
    pool.check_service()


def test_image_that_is_often_restarted_and_confirmed_takes_no_worker(pool):
    pool.create_pool("w0")
    pool.save_image()
    key = pool.create_key("later")
    pool.kill_nodes("c0", "w0")
    pool.swap_image()
    for index in range(4):
        pool.start_copy(0)
        pool.run_local_command(0, "confirm")
        pool.create_key(f"diverged-{index}")
        pool.kill_nodes("c0")
    pool.start_copy(0)
    pool.run_local_command(0, "confirm")
    pool.start_witness("w0")
    pool.wait_for_refusal(OUTDATED_TEXT)
    pool.check_refusal(OUTDATED_TEXT)
    assert "'w0' connected" not in pool.read_log("c0")
    pool.kill_nodes("c0")
    pool.swap_image()
    pool.start_copy(0)
    pool.check_service()
    assert pool.get_answer(key["key"])[0] == 200


def test_worker_that_missed_the_change_does_not_revive_an_image(pool):
    """w1 would confirm the image: first beside w0, and then alone after a restart."""
    pool.create_pool("w0", "w1")
    pool.save_image()
    pool.kill_nodes("w1")
    pool.create_key("later")
    pool.kill_nodes("c0")
    pool.start_witness("w1")
    pool.wait_for_log("w1", "no connection")
    pool.swap_image()
    pool.start_coordinator(0, pool.model_path)
    pool.check_refusal(OUTDATED_TEXT)
    pool.kill_nodes("c0", "w0")
    pool.start_coordinator(0, pool.model_path)
    pool.check_refusal(OUTDATED_TEXT)


@pytest.mark.parametrize("is_worker_running", [True, False])
def test_image_that_starts_beside_its_original_takes_no_worker(pool, is_worker_running):
    """The image lacks no generation that the worker has seen."""
    pool.create_pool("w0")
    pool.save_image("c1")
    if not is_worker_running:
        pool.kill_nodes("w0")
        pool.create_key("later")
    ports = ("--port", pool.get_port(1), "--http-port", pool.get_port(1) + 4)
    pool.start_node("coordinator", "c1", "--model", pool.model_path, *ports)
    if not is_worker_running:
        pool.check_refusal(UNCONFIRMED_TEXT, index=1)
        pool.start_witness("w0")
    pool.check_refusal(OUTDATED_TEXT, index=1)
    pool.check_service()
    assert OUTDATED_TEXT not in pool.read_log("c0")


def test_new_node_cannot_confirm_an_image(pool):
    pool.create_pool("w0", options=["--replicated"])
    pool.kill_nodes("c0", "w0")
    pool.start_copy(0)
    pool.start_witness("w1", "--join", pool.access["worker_token"])
    pool.start_coordinator(1, pool.model_path, "--join", pool.access["coordinator_token"])
    for name in ("w1", "c1"):
        pool.wait_for_log(name, UNCONFIRMED_TEXT)
    pool.check_refusal(UNCONFIRMED_TEXT)
    pool.start_witness("w0")
    pool.wait_for_log("c0", "'w1' connected")
    pool.check_service(index=1)


def test_operator_keeps_an_image_in_place_of_a_lost_store(pool):
    pool.create_pool("w0")
    pool.save_image()
    key = pool.create_key("lost")
    pool.kill_nodes("c0")
    pool.swap_image()
    pool.start_copy(0)
    pool.wait_for_refusal(OUTDATED_TEXT)
    pool.run_local_command(0, "confirm", "--replace")
    pool.check_service()
    assert pool.get_answer(key["key"])[0] == 401
    pool.kill_nodes("c0")
    pool.swap_image()
    pool.start_coordinator(0, pool.model_path)
    pool.check_refusal(OUTDATED_TEXT, key["key"])


@pytest.mark.parametrize("change", ["request", "token"])
def test_image_that_lacks_only_one_change_is_outdated(pool, change):
    pool.create_pool("w0")
    pool.wait_for_status(pool.access["admin_key"])
    pool.save_image()
    path = pool.directory / "w0" / GENERATION_FILE_NAME
    content = path.read_bytes()
    if change == "token":
        pool.run_local_command(0, "token", "create")
    else:
        pool.check_service()
        pool.wait_until(lambda: path.read_bytes() != content)
    pool.kill_nodes("c0", "w0")
    pool.swap_image()
    pool.start_coordinator(0, pool.model_path)
    pool.start_witness("w0")
    pool.check_refusal(OUTDATED_TEXT)


def test_idle_pool_raises_no_generation(pool):
    pool.create_pool("w0")
    path = pool.directory / "w0" / GENERATION_FILE_NAME
    content = path.read_bytes()
    deadline_s = time.monotonic() + MIN_RAISE_INTERVAL_S + 3
    pool.wait_until(lambda: pool.get_answer()[0] == 200 and time.monotonic() > deadline_s)
    assert path.read_bytes() == content


def test_images_of_all_coordinators_stop_when_a_worker_reaches_them(pool):
    pool.create_pool("w0", options=["--replicated"])
    pool.start_copy(1, "--join", pool.access["coordinator_token"])
    pool.kill_nodes("c0", "c1")
    for index in (0, 1):
        shutil.copytree(pool.directory / f"c{index}", pool.directory / f"image{index}")
        pool.start_coordinator(index, pool.model_path)
    pool.check_service()
    pool.create_key("later")
    pool.kill_nodes("c0", "c1")
    for index in (0, 1):
        shutil.rmtree(pool.directory / f"c{index}")
        (pool.directory / f"image{index}").rename(pool.directory / f"c{index}")
        pool.start_coordinator(index, pool.model_path)
    for index in (0, 1):
        pool.check_refusal(OUTDATED_TEXT, index=index)
    pool.run_local_command(1, "confirm", "--replace")
    pool.check_service()


def test_absent_disk_exposes_no_older_pool(pool, mount_disk):
    """Neither /etc/fstab nor any file outside the disk shows that the disk exists."""
    pool.create_pool("w0")
    pool.kill_nodes("c0")
    disk, directory = mount_disk("disk", 100), pool.directory / "c0"
    shutil.copytree(directory, disk, dirs_exist_ok=True)
    subprocess.run(["mount", "--bind", disk, directory], check=True)
    try:
        pool.start_copy(0)
        pool.check_service()
    finally:
        pool.kill_nodes("c0", "w0")
        subprocess.run(["umount", "--lazy", directory], check=True)
    pool.start_copy(0)
    pool.check_refusal(UNCONFIRMED_TEXT)
    pool.start_witness("w0")
    pool.check_refusal(OUTDATED_TEXT)

    pool.kill_nodes("c0")  # the pool leaves its disk by a copy
    shutil.rmtree(directory)
    shutil.copytree(disk, directory)
    pool.start_copy(0)
    pool.check_service()


def test_new_pool_on_the_mount_point_of_an_absent_disk_takes_no_worker(pool):
    """The command has no --require-pool, like a service definition of release 0.3.0."""
    pool.create_pool("w0")
    pool.kill_nodes("c0", "w0")
    (pool.directory / "c0").rename(pool.directory / "image")
    pool.start_copy(0)
    pool.start_witness("w0")
    pool.wait_for_log("w0", "certificate verify failed")
    assert "'w0' connected" not in pool.read_log("c0")
    assert pool.get_answer()[0] == 401
    pool.kill_nodes("c0")
    pool.swap_image()
    pool.start_copy(0)
    pool.check_service()


@pytest.mark.parametrize("is_streamed", [False, True])
def test_image_that_lacks_a_request_is_outdated_at_its_status(pool, is_streamed):
    pool.create_pool("w0")
    pool.wait_for_status(pool.access["admin_key"])
    pool.save_image()
    body = {"input": "a", "background": True, "stream": is_streamed}
    with pool.open_request("/v1/responses", pool.access["api_key"], body) as response:
        pool.kill_nodes("c0")
    assert response.status == 200
    pool.swap_image()
    pool.start_coordinator(0, pool.model_path)
    pool.check_refusal(OUTDATED_TEXT)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/store-generation.md")
def test_image_that_only_an_absent_worker_confirms_refuses_a_revoked_key(pool):
    pool.create_pool("w0", "w1")
    key = pool.create_key("revoked")
    pool.kill_nodes("w1")
    pool.save_image()
    pool.revoke_key(key)
    pool.kill_nodes("c0", "w0")
    pool.swap_image()
    pool.start_copy(0)
    pool.start_witness("w1")
    pool.wait_for_log("c0", "the store is current")
    assert pool.get_answer(key["key"])[0] != 200
