"""What `--model` serves after its checkpoint has changed, and after it has not."""

import json
import os
import shutil

import pytest

from layerpool.coordinator.model_files import model_source
from layerpool.coordinator.model_files.model_source import (
    SOURCE_STAMP_FILE_NAME,
    open_or_import_model,
)
from layerpool.models.files import ModelError
from layerpool.models.llama import import_checkpoint, importer, tokenizer_files
from tests.coordinator.command_pool import CommandPool
from tests.models.llama.checkpoints import (
    DEFAULT_SETTINGS,
    TOKENIZER,
    generate_tensors,
    write_checkpoint,
    write_safetensors,
)

TENSORS = generate_tensors(DEFAULT_SETTINGS)


@pytest.fixture
def checkpoint_path(tmp_path):
    write_checkpoint(tmp_path / "checkpoint", DEFAULT_SETTINGS, TENSORS)
    return tmp_path / "checkpoint"


def open_checkpoint(checkpoint_path, **options):
    return open_or_import_model(str(checkpoint_path), checkpoint_path.parent / "data", **options)


def get_identity(model):
    return model.manifest.digest, model.tokenizer_digest, model.manifest.max_context_tokens


def replace_weights(checkpoint_path):
    """Change the last layer only, and keep the file's size and modification time."""
    path, name = checkpoint_path / "model.safetensors", "model.norm.weight"
    status = path.stat()
    write_safetensors(path, TENSORS | {name: -TENSORS[name]}, "BF16")
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


CHANGES = {
    "config.json": json.dumps(DEFAULT_SETTINGS | {"max_position_embeddings": 256}),
    "generation_config.json": '{"eos_token_id": 7}',
    "tokenizer.json": json.dumps(TOKENIZER).replace('"c"', '"d"'),
    "tokenizer_config.json": '{"eos_token": "a"}',
    "chat_template.jinja": "b",
}


@pytest.mark.parametrize("has_stamp", [True, False])  # 0.1.0 wrote none
@pytest.mark.parametrize("file_name", [*CHANGES, "model.safetensors"])
def test_changed_checkpoint_is_imported_again(
    tmp_path, checkpoint_path, caplog, file_name, has_stamp
):
    model = open_checkpoint(checkpoint_path)
    old_identity = get_identity(model)
    if not has_stamp:
        (model.path / SOURCE_STAMP_FILE_NAME).unlink()
    if file_name in CHANGES:
        (checkpoint_path / file_name).write_text(CHANGES[file_name])
    else:
        replace_weights(checkpoint_path)
    import_checkpoint(str(checkpoint_path), tmp_path / "expected")
    expected = get_identity(open_checkpoint(tmp_path / "expected"))
    assert get_identity(open_checkpoint(checkpoint_path)) == expected != old_identity
    assert f"--model {model.path} " in caplog.text
    assert get_identity(open_checkpoint(model.path)) == old_identity


@pytest.mark.parametrize("is_imported_by_0_2_0", [True, False])
def test_tool_template_changes_the_import_only_if_it_is_new(
    checkpoint_path, monkeypatch, is_imported_by_0_2_0
):
    template_path = checkpoint_path / tokenizer_files.TOOL_TEMPLATE_FILE_NAME
    template_path.parent.mkdir()
    if is_imported_by_0_2_0:
        template_path.write_text("a")
    with monkeypatch.context() as patch:
        patch.setattr(tokenizer_files, "TOOL_TEMPLATE_FILE_NAME", "absent.jinja")
        old_identity = get_identity(open_checkpoint(checkpoint_path))
    assert get_identity(open_checkpoint(checkpoint_path)) == old_identity
    template_path.write_text("b")
    assert get_identity(open_checkpoint(checkpoint_path)) != old_identity


def test_restored_checkpoint_reuses_its_import(checkpoint_path):
    first_path = open_checkpoint(checkpoint_path).path
    replace_weights(checkpoint_path)
    second_path = open_checkpoint(checkpoint_path).path
    write_safetensors(checkpoint_path / "model.safetensors", TENSORS, "BF16")
    assert open_checkpoint(checkpoint_path).path == first_path != second_path
    replace_weights(checkpoint_path)
    assert open_checkpoint(checkpoint_path).path == second_path
    shutil.rmtree(checkpoint_path)
    assert open_checkpoint(checkpoint_path).path == second_path


def test_unchanged_content_is_compared_once_and_not_imported(checkpoint_path, monkeypatch):
    expected = get_identity(open_checkpoint(checkpoint_path))
    monkeypatch.delattr(model_source, "_import_checkpoint")
    text = json.dumps(TOKENIZER, indent=1, sort_keys=True)
    (checkpoint_path / "tokenizer.json").write_text(text, "utf-8-sig", newline="\r\n")
    assert get_identity(open_checkpoint(checkpoint_path)) == expected
    monkeypatch.setattr(importer, "is_import_current", None)
    assert get_identity(open_checkpoint(checkpoint_path)) == expected


def test_damaged_checkpoint_is_refused_and_its_import_is_kept(checkpoint_path, caplog):
    expected = get_identity(open_checkpoint(checkpoint_path))
    os.truncate(checkpoint_path / "model.safetensors", 9000)
    with pytest.raises(ModelError, match="not a valid safetensors file"):
        open_checkpoint(checkpoint_path)
    shutil.rmtree(checkpoint_path)
    assert get_identity(open_checkpoint(checkpoint_path)) == expected
    assert f"checkpoint {checkpoint_path} is missing" in caplog.text


def test_name_stays_at_its_first_revision(tmp_path, checkpoint_path, monkeypatch, caplog):
    monkeypatch.setattr("huggingface_hub.constants.HF_HUB_OFFLINE", True)
    monkeypatch.setattr("huggingface_hub.constants.HF_HUB_CACHE", str(tmp_path / "cache"))
    repository_path = tmp_path / "cache" / "models--example--tiny"
    (repository_path / "refs").mkdir(parents=True)
    old_commit, new_commit = "1" * 40, "2" * 40

    def open_name(source, branch_commit):
        (repository_path / "refs" / "main").write_text(branch_commit)
        return open_or_import_model(source, tmp_path / "data")

    shutil.copytree(checkpoint_path, repository_path / "snapshots" / old_commit)
    replace_weights(checkpoint_path)
    shutil.copytree(checkpoint_path, repository_path / "snapshots" / new_commit)
    first = open_name("example/tiny", old_commit)
    assert open_name("example/tiny", new_commit).manifest == first.manifest
    assert f"is now at revision {new_commit}" in caplog.text
    assert open_name(f"example/tiny@{old_commit}", new_commit).path == first.path
    second = open_name(f"example/tiny@{new_commit}", new_commit).manifest
    assert (second.revision, second.digest != first.manifest.digest) == (new_commit, True)


def test_damaged_layer_file_is_named(checkpoint_path, caplog):
    model = open_checkpoint(checkpoint_path)
    model.check_layer_files(reads_content=True)
    path = model.path / "layers" / f"{model.manifest.layers[1].digest}.bin"
    path.write_bytes(bytes(path.stat().st_size))
    with pytest.raises(ModelError, match=f"{path.name} of layer 1 fails its checksum"):
        model.check_layer_files(reads_content=True)
    path.unlink()
    open_checkpoint(model.path)
    assert f"cannot supply the weights: file {path} of layer 1 is missing" in caplog.text


def test_context_limit_changes_no_digest(checkpoint_path):
    digest, tokenizer_digest, _ = get_identity(open_checkpoint(checkpoint_path))
    model = open_checkpoint(checkpoint_path, max_context_tokens=100)
    assert get_identity(model) == (digest, tokenizer_digest, 100)
    with pytest.raises(ModelError, match="max_context_tokens=513 exceeds the 512"):
        open_checkpoint(checkpoint_path, max_context_tokens=513)


@pytest.mark.parametrize("damage", ["directory", "file", "size"])
def test_deleted_layer_files_are_imported_again(checkpoint_path, damage):
    model = open_checkpoint(checkpoint_path)
    path = model.path / "layers" / f"{model.manifest.layers[1].digest}.bin"
    if damage == "directory":
        shutil.rmtree(path.parent)
    elif damage == "file":
        path.unlink()
    else:
        os.truncate(path, 10)
    assert not model.has_weights
    assert open_checkpoint(checkpoint_path).path == model.path
    model.check_layer_files(reads_content=True)


@pytest.mark.multiprocess
def test_layer_files_that_are_deleted_while_serving_are_named(tmp_path, checkpoint_path):
    with CommandPool(tmp_path) as pool:
        pool.start_coordinator(0, checkpoint_path)
        pool.wait_for_log("c0", "Serving at")
        access = pool.read_access()
        shutil.rmtree(next(tmp_path.glob("c0/models/*/layers")))
        pool.start_worker("desk", "--join", access["worker_token"])
        pool.wait_for_status(
            access["admin_key"], lambda status: status["outage"]["cause"] == "weights_missing"
        )
        text = pool.run_command("status", "--cluster", tmp_path / "c0")
        assert "are missing" in text and "Restart the coordinators" in text
        pool.kill_nodes("c0")
        pool.start_coordinator(0, checkpoint_path)
        pool.wait_for_status(access["admin_key"])
