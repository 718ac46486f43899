"""Imports from a mock of the Hugging Face Hub, from its cache, and onto failing disks."""

import errno
import hashlib
import json
import os
import shutil
import subprocess
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from layerpool.models.files import ModelError, read_manifest
from layerpool.models.llama import import_checkpoint
from layerpool.models.llama.conversion import LayerConverter
from layerpool.models.llama.inspection import inspect_source
from tests.models.llama.checkpoints import DEFAULT_SETTINGS, generate_tensors, write_checkpoint
from tests.models.llama.test_gguf import SETTINGS as GGUF_SETTINGS
from tests.models.llama.test_gguf import write_gguf

NAME = "example/tiny"
OLD_COMMIT, NEW_COMMIT = "1" * 40, "2" * 40


def describe_file(path):
    content = path.read_bytes()
    large_file = {"size": len(content), "sha256": hashlib.sha256(content).hexdigest()}
    extra = {} if path.suffix == ".json" else {"lfs": large_file | {"pointerSize": 134}}
    return {"rfilename": path.name, "size": len(content)} | extra


class HubHandler(BaseHTTPRequestHandler):
    """Serves `server.directory/COMMIT`. The branch moves to NEW_COMMIT after its first use."""

    def do_GET(self):
        parts = self.path.partition("?")[0].strip("/").split("/")
        is_listing = parts[0] == "api"
        if NAME not in self.path:
            return self.send_content(404, b"")
        commit = next((part for part in parts if len(part) == 40), None)
        if commit is None:
            commit, self.server.branch_commit = self.server.branch_commit, NEW_COMMIT
        directory = self.server.directory / commit
        if is_listing:
            files = list(map(describe_file, directory.iterdir()))
            listing = {"id": NAME, "sha": commit, "siblings": files}
            return self.send_content(200, json.dumps(listing).encode())
        content = (directory / parts[-1]).read_bytes()
        headers = {"X-Repo-Commit": commit, "ETag": hashlib.sha256(content).hexdigest()}
        if byte_range := self.headers.get("Range"):
            start, end = map(int, byte_range.removeprefix("bytes=").split("-"))
            return self.send_content(206, content[start : end + 1], headers)
        if self.command == "GET":
            self.server.downloaded_names.append(parts[-1])
            if parts[-1] == self.server.refused_name:
                return self.send_content(403, b"")
        return self.send_content(200, content, headers)

    do_HEAD = do_GET

    def send_content(self, status, content, headers=None):
        self.send_response(status)
        for key, value in {"Content-Length": len(content), **(headers or {})}.items():
            self.send_header(key, str(value))
        self.end_headers()
        if self.command == "GET":
            self.wfile.write(content)


@pytest.fixture
def hub(tmp_path):
    tensors = generate_tensors(DEFAULT_SETTINGS)
    write_checkpoint(tmp_path / OLD_COMMIT, DEFAULT_SETTINGS, tensors)
    write_checkpoint(tmp_path / NEW_COMMIT, DEFAULT_SETTINGS, {k: -v for k, v in tensors.items()})
    with ThreadingHTTPServer(("127.0.0.1", 0), HubHandler) as server:
        server.directory, server.branch_commit = tmp_path, OLD_COMMIT
        server.downloaded_names, server.refused_name = [], None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


def run_command(hub, *arguments, is_offline=False):
    """The Hub's client reads its settings at import, so it needs a process of its own."""
    environment = {
        "HF_ENDPOINT": f"http://127.0.0.1:{hub.server_port}",
        "HF_HOME": str(hub.directory / "home"),
        "HF_HUB_CACHE": str(hub.directory / "cache"),
        "HF_HUB_OFFLINE": str(int(is_offline)),
    }
    result = subprocess.run(
        [sys.executable, "-m", "layerpool", "model", *arguments],
        cwd=hub.directory,
        env=os.environ | environment,
        capture_output=True,
        text=True,
    )
    assert "Traceback" not in result.stderr
    return result.returncode, result.stdout + result.stderr


@pytest.mark.multiprocess
def test_import_takes_every_file_from_one_commit_and_repeats_offline(hub, tmp_path):
    expected_digests = {
        commit: import_checkpoint(str(tmp_path / commit), tmp_path / f"local-{commit}").digest
        for commit in (OLD_COMMIT, NEW_COMMIT)
    }
    for directory_name, source, is_offline, commit in [
        ("first", NAME, False, OLD_COMMIT),
        ("offline", NAME, True, OLD_COMMIT),
        ("latest", NAME, False, NEW_COMMIT),
        ("pinned", f"{NAME}@{OLD_COMMIT}", False, OLD_COMMIT),
    ]:
        exit_code, output = run_command(
            hub, "import", source, directory_name, is_offline=is_offline
        )
        assert exit_code == 0, output
        manifest = read_manifest(tmp_path / directory_name)
        assert (manifest.name, manifest.revision) == (NAME, commit)
        assert manifest.digest == expected_digests[commit]


@pytest.mark.multiprocess
def test_flipped_bit_in_a_downloaded_file_fails_the_import(hub, tmp_path):
    source = f"{NAME}@{OLD_COMMIT}"
    assert run_command(hub, "import", source, "first")[0] == 0
    (path,) = (path.resolve() for path in (tmp_path / "cache").rglob("model.safetensors"))
    content = path.read_bytes()
    path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    exit_code, output = run_command(hub, "import", source, "second")
    assert exit_code == 1 and "has the SHA-256" in " ".join(output.split())
    path.unlink()
    assert run_command(hub, "import", source, "second")[0] == 0


@pytest.mark.multiprocess
def test_inspection_downloads_no_weights_and_offline_import_names_them(hub):
    exit_code, output = run_command(hub, "inspect", NAME)
    assert exit_code == 0, output
    assert (OLD_COMMIT in output, hub.downloaded_names) == (True, ["config.json"])
    assert "Download: 0.4 MB" in " ".join(output.split())
    exit_code, output = run_command(hub, "import", NAME, "model", is_offline=True)
    assert exit_code == 1
    assert "cache of example/tiny has no model.safetensors" in output


@pytest.mark.multiprocess
def test_gguf_file_is_imported_by_name(hub, tmp_path):
    write_gguf(tmp_path / OLD_COMMIT / "tiny.gguf", GGUF_SETTINGS, lambda name: "Q8_0")
    expected = import_checkpoint(str(tmp_path / OLD_COMMIT / "tiny.gguf"), tmp_path / "expected")
    source = f"{NAME}/tiny.gguf@{OLD_COMMIT}"
    assert "Download: 1.0 MB" in " ".join(run_command(hub, "inspect", source)[1].split())
    assert not hub.downloaded_names
    exit_code, output = run_command(hub, "import", source, "model")
    assert exit_code == 0, output
    assert read_manifest(tmp_path / "model").digest == expected.digest


@pytest.mark.multiprocess
def test_failed_download_names_its_cause(hub, tmp_path):
    hub.refused_name = "model.safetensors"
    exit_code, output = run_command(hub, "import", NAME, "model")
    assert exit_code == 1
    assert "downloading model.safetensors on the Hugging Face Hub failed: 403" in output
    assert not (tmp_path / "model" / "manifest.json").exists()
    exit_code, output = run_command(hub, "import", "example/absent", "model")
    assert (exit_code, "example/absent is not a directory" in output) == (1, True)


@pytest.fixture
def source(tmp_path):
    tensors = generate_tensors(DEFAULT_SETTINGS)
    return write_checkpoint(tmp_path / "checkpoint", DEFAULT_SETTINGS, tensors)


def test_inspection_predicts_the_import(tmp_path, source):
    expected = inspect_source(source, None).lines
    manifest = import_checkpoint(source, tmp_path / "model")
    actual = inspect_source(str(tmp_path / "model"), None).lines
    assert actual["Weights"] == expected["Weights"] == "0.5 MB in 2 layers"
    full_bytes = manifest.weight_bytes + 512 * 2 * manifest.cache_bytes_per_token
    assert expected["Pool memory, full context"] == f"{full_bytes / 1e6:.1f} MB at 512 tokens"


def test_import_without_disk_space_writes_nothing(tmp_path, source, monkeypatch):
    usage = shutil.disk_usage(tmp_path)._replace(free=200_000)
    monkeypatch.setattr(shutil, "disk_usage", lambda path: usage)
    with pytest.raises(ModelError, match=r"needs 0.5 MB for the converted model .* 0.2 MB free"):
        import_checkpoint(source, tmp_path / "model")
    assert not (tmp_path / "model").exists()


def test_disk_that_fills_during_the_import_is_named_and_freed(tmp_path, source, monkeypatch):
    convert_layer = LayerConverter.convert_layer

    def convert_until_full(converter, layer_index):
        yield from convert_layer(converter, layer_index)
        if layer_index == 1:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    with monkeypatch.context() as patch, pytest.raises(ModelError, match="No space left"):
        patch.setattr(LayerConverter, "convert_layer", convert_until_full)
        import_checkpoint(source, tmp_path / "model")
    assert not (tmp_path / "model" / "layers").exists()
    assert import_checkpoint(source, tmp_path / "model").layer_count == 2


@pytest.mark.parametrize("file_name", ["chat_template.jinja", "generation_config.json"])
def test_unreadable_optional_file_is_not_ignored(tmp_path, source, file_name):
    (tmp_path / "checkpoint" / file_name).symlink_to(tmp_path / "deleted")
    with pytest.raises(ModelError, match=f"cannot read .*{file_name}"):
        import_checkpoint(source, tmp_path / "model")


@pytest.mark.parametrize(
    ("suffix", "message"),
    [("/absent", "does not exist"), ("/config.json", "neither"), ("/a.gguf", "has no a.gguf")],
)
def test_wrong_path_is_named(tmp_path, source, suffix, message):
    with pytest.raises(ModelError, match=message):
        import_checkpoint(source + suffix, tmp_path / "model")
