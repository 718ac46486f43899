"""A first coordinator on a disk image from before the joins never serves its outdated store."""

import contextlib
import shutil

import pytest

from tests.coordinator.command_pool import CommandPool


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no node shows that the disk is old")
def test_image_that_no_node_reaches_answers_nothing_from_its_store(pool, tiny_model_path):
    _, new_key = create_pool_with_image(pool, tiny_model_path)
    pool.kill_nodes("c1")
    start_from_image(pool, tiny_model_path)
    assert pool.wait_until(lambda: get_key_status(pool, new_key)) != 401
