"""`change-model` switches only to files that a coordinator can read, and it then reads those."""

import os
import shutil
import tempfile
from pathlib import Path

import pytest

from layerpool.coordinator.administration.model_change import CheckModel, request_model_change
from layerpool.coordinator.administration.ownership import act_as_directory_owner
from layerpool.coordinator.commands import call_local_coordinator
from layerpool.coordinator.model_files import model_source
from layerpool.coordinator.model_files.pool_model import (
    find_pool_model,
    identify_model,
    load_pool_model,
)
from layerpool.coordinator.state import POLICY_FILE_NAME
from layerpool.coordinator.storage.policy import PolicyCache
from layerpool.errors import LayerpoolError
from layerpool.models.directory import open_model
from layerpool.models.llama import import_checkpoint
from tests.coordinator.command_pool import CommandPool
from tests.coordinator.local_node import LocalNode
from tests.coordinator.test_model_source import checkpoint_path, open_checkpoint  # noqa: F401
from tests.coordinator.test_operator_commands import ACCOUNT_ID
from tests.models.llama.test_gguf import SETTINGS, write_gguf

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


@pytest.fixture
async def local(tmp_path):
    node = LocalNode(tmp_path / "data")
    await node.create_pool()
    return node


@pytest.fixture
def tmp_path():
    """Other accounts cannot enter pytest's directories."""
    with tempfile.TemporaryDirectory() as name:
        os.chmod(name, 0o755)
        yield Path(name).resolve()


@pytest.fixture
def service_directory(local, tmp_path):
    """The data directory of an account that cannot enter `home`."""
    (tmp_path / "home").mkdir(mode=0o700)
    for path in (local.directory, *local.directory.rglob("*")):
        os.chown(path, ACCOUNT_ID, ACCOUNT_ID)
    return local.directory


def read_policy(directory):
    return PolicyCache(directory / POLICY_FILE_NAME).current


def load_without_import(directory, monkeypatch):
    monkeypatch.delattr(model_source, "_import_checkpoint")
    policy = read_policy(directory)
    return load_pool_model(policy.model, policy.model_source, directory)


async def test_import_of_a_branch_serves_its_commit(local, checkpoint_path, monkeypatch):  # noqa: F811
    cache_path, commit = checkpoint_path.parent / "cache", "1" * 40
    monkeypatch.setattr("huggingface_hub.constants.HF_HUB_OFFLINE", True)
    monkeypatch.setattr("huggingface_hub.constants.HF_HUB_CACHE", str(cache_path))
    shutil.copytree(checkpoint_path, cache_path / "models--example--tiny/snapshots" / commit)
    (cache_path / "models--example--tiny/refs").mkdir()
    (cache_path / "models--example--tiny/refs/v2").write_text(commit)
    identity = await request_model_change(local.directory, "example/tiny@v2")
    assert read_policy(local.directory).model_source == f"example/tiny@{commit}"
    assert identify_model(load_without_import(local.directory, monkeypatch)) == identity


@needs_root
async def test_import_serves_if_only_root_reads_its_checkpoint(
    service_directory,
    checkpoint_path,  # noqa: F811
    monkeypatch,
):
    source = str(checkpoint_path.rename(checkpoint_path.parent / "home/checkpoint"))
    identity = await request_model_change(service_directory, source)
    with act_as_directory_owner(service_directory):
        model = load_without_import(service_directory, monkeypatch)
        assert model_source.open_or_import_model(source, service_directory).path == model.path
    assert identify_model(model) == identity


@needs_root
@pytest.mark.parametrize("name", ["home/model", "model"])
async def test_model_that_only_root_reads_is_refused(service_directory, checkpoint_path, name):  # noqa: F811
    import_checkpoint(str(checkpoint_path), path := checkpoint_path.parent / name)
    next(path.glob("layers/*")).chmod(0o600)
    with pytest.raises(LayerpoolError, match=r"keeps its model.*Permission denied"):
        await request_model_change(service_directory, str(path))
    assert read_policy(service_directory).model_digest == "digest"


async def test_running_coordinator_refuses_what_it_cannot_open(local, checkpoint_path, monkeypatch):  # noqa: F811
    """The command sees a path that the coordinator lacks, as with systemd's `PrivateTmp`."""
    import_checkpoint(str(checkpoint_path), path := checkpoint_path.parent / "model")

    async def hide_model_and_call(directory, request, result_type):
        if isinstance(request, CheckModel):
            shutil.rmtree(path)
        return await call_local_coordinator(directory, request, result_type)

    name = "layerpool.coordinator.administration.model_change.call_local_coordinator"
    monkeypatch.setattr(name, hide_model_and_call)
    async with local.open_node() as node:
        with pytest.raises(LayerpoolError, match=r"keeps its model.*No such file"):
            await request_model_change(local.directory, str(path))
        assert (await node.policies.refresh_policy(node.store)).model_digest == "digest"


@pytest.mark.parametrize("damage", ["is missing", "fails its checksum"])
async def test_model_with_a_damaged_layer_is_refused(local, checkpoint_path, damage):  # noqa: F811
    import_checkpoint(str(checkpoint_path), path := checkpoint_path.parent / "model")
    layer_path = next(path.glob("layers/*"))
    layer_path.write_bytes(bytes(layer_path.stat().st_size))
    if damage == "is missing":
        layer_path.unlink()
    with pytest.raises(LayerpoolError, match=damage):
        await request_model_change(local.directory, str(path))
    assert read_policy(local.directory).model_digest == "digest"


@pytest.mark.parametrize("source", ["link", "checkpoint"])
async def test_source_is_the_absolute_path_as_typed(local, checkpoint_path, monkeypatch, source):  # noqa: F811
    monkeypatch.chdir(checkpoint_path.parent)
    os.symlink(checkpoint_path, "link")
    await request_model_change(local.directory, source)
    assert read_policy(local.directory).model_source == str(checkpoint_path.with_name(source))
    shutil.rmtree(checkpoint_path)
    await request_model_change(local.directory, source)
    assert read_policy(local.directory).model_source == str(checkpoint_path.with_name(source))


async def test_import_leaves_space_for_the_store(local, checkpoint_path, monkeypatch):  # noqa: F811
    usage = shutil.disk_usage(local.directory)._replace(free=100_000_000)
    monkeypatch.setattr(shutil, "disk_usage", lambda path: usage)
    with pytest.raises(LayerpoolError, match="MB for the coordinator's store"):
        await request_model_change(local.directory, str(checkpoint_path))
    assert not list(local.directory.glob("models/*/layers"))


def test_gguf_file_may_be_a_link_to_a_blob(tmp_path):
    path = tmp_path / "model.gguf"
    write_gguf(path, SETTINGS, lambda name: "Q8_0")
    path.symlink_to(path.rename(tmp_path / "blob"))
    model = open_checkpoint(path)
    path.unlink()
    assert open_checkpoint(path).path == model.path


@pytest.mark.multiprocess
@pytest.mark.parametrize("case", ["damaged", "deleted after a restart"])
def test_earlier_directory_of_equal_weights_is_not_needed(tmp_path, checkpoint_path, case):  # noqa: F811
    earlier, later = tmp_path / "earlier", tmp_path / "later"
    import_checkpoint(str(checkpoint_path), earlier)
    shutil.copytree(earlier, later)
    with CommandPool(tmp_path) as pool:
        pool.start_coordinator(0, earlier)
        pool.wait_for_log("c0", "Serving at")
        access = pool.read_access()
        pool.run_command("change-model", later, "--data-directory", tmp_path / "c0")
        if case == "damaged":
            pool.wait_for_log("c0", f"reading the weights from {later}")
            for path in earlier.glob("layers/*"):
                path.write_bytes(bytes(path.stat().st_size))
        else:
            pool.kill_nodes("c0")
            pool.start_coordinator(0, earlier)
            pool.wait_for_log("c0", "Serving at")
            shutil.rmtree(earlier)
        pool.start_worker("desk", "--join", access["worker_token"])
        pool.wait_for_status(access["admin_key"])
        body = {"prompt": [1, 2], "max_tokens": 2, "ignore_eos": True}
        answer = pool.send_request("/v1/completions", access["api_key"], body)
        assert answer["usage"]["completion_tokens"] == 2


def test_model_is_found_after_its_link_has_changed(checkpoint_path, tmp_path):  # noqa: F811
    import_checkpoint(str(checkpoint_path), tmp_path / "v2")
    (link := tmp_path / "current").symlink_to(tmp_path / "v2")
    identity = identify_model(open_model(link))
    assert find_pool_model(identity, str(link), tmp_path).path == tmp_path / "v2"
    link.unlink()
    link.symlink_to(tmp_path / "v3")
    assert find_pool_model(identity, str(link), tmp_path).path == tmp_path / "v2"
