"""A first coordinator on a disk image from before the joins never serves its outdated store."""

import contextlib
import shutil

import pytest

from tests.coordinator.command_pool import TIMEOUT_S, CommandPool

pytestmark = pytest.mark.multiprocess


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
        pool.wait_for_log("c0", "layerpool confirm")
        pool.run_command("confirm", "--data-directory", pool.directory / "c0")
        pool.wait_until(lambda: get_key_status(pool, new_key) == 200)
        assert (pool.directory / "c0/retained-store.sqlite").exists()


def test_image_that_no_node_reaches_answers_nothing_from_its_store(pool, tiny_model_path):
    pool.start_coordinator(0, tiny_model_path)
    pool.wait_for_log("c0", "Serving at")
    pool.start_worker("w0", "--join", pool.read_access()["worker_token"])
    pool.wait_for_log("w0", "connected to coordinator")
    pool.kill_nodes("c0")
    access, new_key = create_pool_with_image(pool, tiny_model_path)
    pool.kill_nodes("c1", "w0")
    start_from_image(pool, tiny_model_path)
    assert pool.wait_until(lambda: get_key_status(pool, new_key)) == 503
    pool.wait_for_log("c0", "layerpool confirm")
    assert get_key_status(pool, access["api_key"]) == get_key_status(pool, new_key) == 503
