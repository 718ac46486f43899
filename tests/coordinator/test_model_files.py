"""Model files that change, vanish or miss the disk while a pool depends on them."""

import os
import shutil

import pytest

from layerpool.coordinator.administration.model_change import request_model_change
from layerpool.coordinator.model_files.model_source import open_or_import_model
from layerpool.models.directory import open_model
from layerpool.models.files import ModelError
from layerpool.models.llama import gguf_checkpoint, import_checkpoint, tokenizer_files
from layerpool.models.reference import generate_reference
from tests.coordinator.command_pool import CommandPool, read_token_ids
from tests.coordinator.local_node import LocalNode
from tests.coordinator.test_model_change import check_served_model, create_model
from tests.coordinator.test_model_fence import start_first_nodes
from tests.coordinator.test_model_source import checkpoint_path, open_checkpoint  # noqa: F401
from tests.models.llama.test_checkpoint_settings import LLAMA_CLASS, import_model
from tests.models.llama.test_gguf import SETTINGS, write_gguf

CHAT = {"messages": [{"role": "user", "content": "Hi"}], "seed": 1, "max_tokens": 12}


@pytest.mark.multiprocess
def test_coordinator_serves_the_tokenizer_files_that_it_started_with(tmp_path):
    with CommandPool(tmp_path) as pool:
        model_path = create_model(pool, "model", 2)
        requests = [CHAT, CHAT | {"response_format": {"type": "json_object"}}]
        prompt = open_model(model_path).tokenizer.encode_chat(CHAT["messages"])
        expected = generate_reference(model_path, [r | {"prompt": prompt} for r in requests])
        pool.start_coordinator(0, model_path)
        pool.wait_for_log("c0", "Serving at")
        access = pool.read_access()
        pool.start_worker("desk", "--join", access["worker_token"])
        pool.wait_for_status(access["admin_key"])
        (model_path / "chat_template.jinja").write_text("edited {{ messages[0].content }}")
        for request, token_ids in zip(requests, expected, strict=True):
            body = request | {"stream": True, "return_token_ids": True}
            with pool.open_request("/v1/chat/completions", access["api_key"], body) as response:
                assert read_token_ids(response) == token_ids


@pytest.mark.multiprocess
def test_change_model_refuses_a_model_without_a_usable_tokenizer(tmp_path):
    with CommandPool(tmp_path) as pool:
        first, second = create_model(pool, "first", 2), create_model(pool, "second", 3)
        access = start_first_nodes(pool, first)
        arguments = ("change-model", second, "--data-directory", tmp_path / "c0")
        (second / "chat_template.jinja").write_text("{% if %}")
        assert "chat template" in pool.run_command(*arguments, expected_status=1)
        (second / "tokenizer.json").unlink()
        assert "tokenizer.json" in pool.run_command(*arguments, expected_status=1)
        check_served_model(pool, access, first)


def test_import_is_durable_and_its_manifest_comes_last(checkpoint_path, monkeypatch):  # noqa: F811
    directory, syncs = checkpoint_path.parent / "models/import", set()
    manifest_path = directory / "manifest.json"
    monkeypatch.setattr(
        os, "fsync", lambda file: syncs.add((os.fstat(file).st_ino, manifest_path.exists()))
    )
    import_checkpoint(str(checkpoint_path), directory)
    assert {(path.stat().st_ino, False) for path in directory.rglob("*")} <= syncs
    assert {(path.stat().st_ino, True) for path in manifest_path.parents[:3]} <= syncs


def test_import_with_an_empty_manifest_is_repeated(checkpoint_path):  # noqa: F811
    model = open_checkpoint(checkpoint_path)
    (model.path / "manifest.json").write_bytes(b"")
    assert open_checkpoint(checkpoint_path).manifest == model.manifest


@pytest.mark.parametrize("source", ["{}/checkpoint/", "./checkpoint", "checkpoint", "link"])
def test_import_serves_without_its_checkpoint(checkpoint_path, tmp_path, monkeypatch, source):  # noqa: F811
    monkeypatch.chdir(tmp_path)
    (tmp_path / "link").symlink_to(checkpoint_path)
    expected_path = open_or_import_model(source.format(tmp_path), tmp_path / "data").path
    shutil.rmtree(checkpoint_path)
    monkeypatch.delattr("layerpool.coordinator.model_files.model_source._import_checkpoint")
    assert open_or_import_model(source.format(tmp_path), tmp_path / "data").path == expected_path


def test_import_refuses_to_overwrite_a_checkpoint(checkpoint_path):  # noqa: F811
    with pytest.raises(ModelError, match="holds a checkpoint"):
        import_checkpoint(str(checkpoint_path), checkpoint_path)


def test_gguf_import_of_an_earlier_release_survives_a_new_sibling(tmp_path, monkeypatch):
    path, build_files = tmp_path / "model.gguf", gguf_checkpoint.build_tokenizer_files
    write_gguf(path, SETTINGS, lambda name: "Q8_0")
    with monkeypatch.context() as patch:
        files = {"tokenizer_config.json": b'{"written_by": "an earlier release"}'}
        patch.setattr(gguf_checkpoint, "build_tokenizer_files", lambda m: build_files(m) | files)
        expected_path = open_checkpoint(path).path
    (tmp_path / "other.gguf").touch()
    assert open_checkpoint(path).path == expected_path


def test_gguf_file_that_an_older_one_replaces_is_imported_again(tmp_path):
    for name, token_count in (("current", 2048), ("staged", 1024)):
        (tmp_path / name).mkdir()
        settings = SETTINGS | {"max_position_embeddings": token_count}
        write_gguf(tmp_path / name / "model.gguf", settings, lambda name: "Q8_0")
    source = str(tmp_path / "current/model.gguf")
    open_or_import_model(source, tmp_path / "data")
    (tmp_path / "current").rename(tmp_path / "previous")
    (tmp_path / "staged").rename(tmp_path / "current")
    assert open_or_import_model(source, tmp_path / "data").manifest.max_context_tokens == 1024


@pytest.mark.multiprocess
@pytest.mark.parametrize("is_joining", [False, True])
def test_new_import_serves_a_pool_that_ignored_the_config(tmp_path, monkeypatch, is_joining):
    with monkeypatch.context() as patch:
        patch.setattr(tokenizer_files, "apply_tokenizer_config", lambda *arguments: {})
        previous = import_model(tmp_path, "byte_fallback", LLAMA_CLASS)
    body = {"prompt": "b<s>c</s> d", "max_tokens": 1}
    with CommandPool(tmp_path) as pool:
        pool.start_coordinator(0, previous.path, *["--replicated"] * is_joining)
        pool.wait_for_log("c0", "Serving at")
        access, index = pool.read_access(), int(is_joining)
        if not is_joining:
            pool.kill_nodes("c0")
        options = ["--join", access["coordinator_token"]] * is_joining
        pool.start_coordinator(index, tmp_path / "checkpoint", *options)
        pool.start_worker("desk", "--join", access["worker_token"])
        pool.wait_for_status(access["admin_key"], index=index)
        answer = pool.send_request("/v1/completions", access["api_key"], body, index=index)
        assert answer["usage"]["prompt_tokens"] == len(previous.tokenizer.encode(body["prompt"]))


@pytest.mark.multiprocess
def test_import_that_ignored_the_config_does_not_block_a_model_change(tmp_path, monkeypatch):
    import_model(tmp_path, "byte_fallback", LLAMA_CLASS)
    source = tmp_path / "checkpoint"
    with monkeypatch.context() as patch:
        patch.setattr(tokenizer_files, "apply_tokenizer_config", lambda *arguments: {})
        previous = open_or_import_model(str(source), tmp_path / "c1")
    body = {"prompt": "b<s>c</s> d", "max_tokens": 1}
    with CommandPool(tmp_path) as pool:
        first = create_model(pool, "first", 2)
        access = start_first_nodes(pool, first, "--replicated")
        pool.start_coordinator(1, first, "--join", access["coordinator_token"])
        check_served_model(pool, access, first, 1)
        pool.run_command("change-model", source, "--data-directory", tmp_path / "c0")
        token_counts = set()
        for index in range(2):
            pool.wait_for_status(
                access["admin_key"], lambda s: s["is_ready"] and s["model"] == source.name, index
            )
            answer = pool.send_request("/v1/completions", access["api_key"], body, index=index)
            token_counts.add(answer["usage"]["prompt_tokens"])
    [token_count] = token_counts
    assert token_count != len(previous.tokenizer.encode(body["prompt"]))


@pytest.mark.multiprocess
def test_restored_pool_imports_a_checkpoint_that_new_pools_refuse(tmp_path, monkeypatch):
    config = {"added_tokens_decoder": {"399": {"content": "<reserved>", "special": True}}}
    source, directory = tmp_path / "checkpoint", tmp_path / "c0"
    with monkeypatch.context() as patch:
        patch.setattr(tokenizer_files, "apply_tokenizer_config", lambda *arguments: {})
        import_model(tmp_path, "byte_fallback", config)
        open_or_import_model(str(source), directory)
    body = {"prompt": "b<reserved>c", "max_tokens": 8, "seed": 1}
    with CommandPool(tmp_path) as pool:

        def get_answer():
            pool.start_coordinator(0, source)
            pool.wait_for_log("c0", "Serving at")
            access = pool.read_access()
            pool.start_worker("desk", "--name", "desk", "--join", access["worker_token"])
            pool.wait_for_status(access["admin_key"])
            answer = pool.send_request("/v1/completions", access["api_key"], body)
            pool.kill_nodes("c0", "desk")
            return answer["choices"], answer["usage"]["prompt_tokens"]

        expected = get_answer()
        pool.run_command("backup", tmp_path / "backup", "--data-directory", directory)
        shutil.rmtree(directory)
        pool.run_command("restore", "--replace", tmp_path / "backup", "--data-directory", directory)
        assert get_answer() == expected
        options = ("--model", source, "--data-directory", tmp_path / "new")
        assert "the id 399" in pool.run_command("coordinator", *options, expected_status=1)
    shutil.rmtree(source)  # the import is then used without a comparison, as that of a name is
    with pytest.raises(ModelError, match="the id 399"):
        open_or_import_model(str(source), directory, applies_config=True)


@pytest.mark.parametrize("case", ["earlier release", "new file"])
async def test_model_change_selects_an_import_with_all_settings(tmp_path, monkeypatch, case):
    local = LocalNode(tmp_path / "data")
    await local.create_pool()
    with monkeypatch.context() as patch:
        if case == "earlier release":
            patch.setattr(tokenizer_files, "apply_tokenizer_config", lambda *arguments: {})
        previous = import_model(
            tmp_path, "byte_fallback", {} if case == "new file" else LLAMA_CLASS
        )
    source = tmp_path / "checkpoint"
    (source / "added_tokens.json").write_text('{"<new>": 399}')
    expected = open_or_import_model(str(source), tmp_path / "other").tokenizer_digest
    identity = await request_model_change(local.directory, str(source))
    assert previous.tokenizer_digest != identity.tokenizer_digest == expected
    assert open_or_import_model(str(source), local.directory).tokenizer_digest == expected
