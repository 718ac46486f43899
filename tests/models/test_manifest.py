"""A changed manifest is refused. Each release has written its own files in `manifests/`."""

import json
from pathlib import Path

import msgspec
import pytest

from layerpool.models.files import ModelError, read_manifest, write_manifest
from layerpool.worker.host import Host

pytestmark = pytest.mark.simulated

RELEASE_PATHS = sorted(Path(__file__).with_name("manifests").glob("*.json"))
NEWEST_PATHS = [path for path in RELEASE_PATHS if path.name.startswith("0.4.0")]
# These determine no token. A wrong `known_answer` fails each worker's test.
UNVERIFIED_FIELDS = {"name", "revision", "max_context_tokens", "known_answer"}
UNVERIFIED_CONFIG_FIELDS = {
    "batch_cost_ms",
    "token_cost_ms",
    "context_cost_ms",
    "layer_cost_factors",
}


def load_manifest(directory, content):
    (directory / "manifest.json").write_bytes(content)
    return read_manifest(directory)


def list_accepted_manifests(directory, content):
    """Flip each bit of `content` in turn."""
    manifests = []
    for offset in range(len(content)):
        for bit_index in range(8):
            changed = bytearray(content)
            changed[offset] ^= 1 << bit_index
            try:
                manifests.append(load_manifest(directory, changed))
            except ModelError as error:
                assert "manifest.json" in str(error)
    return manifests


@pytest.mark.parametrize("path", RELEASE_PATHS, ids=lambda path: path.stem)
def test_manifest_of_each_release_opens(tmp_path, path):
    content = path.read_bytes()
    assert load_manifest(tmp_path, content).digest == json.loads(content)["digest"]


@pytest.mark.parametrize("path", NEWEST_PATHS, ids=lambda path: path.stem)
def test_no_flipped_bit_changes_a_manifest(tmp_path, path):
    expected = load_manifest(tmp_path, path.read_bytes())
    write_manifest(tmp_path, expected)
    content = json.dumps(json.loads((tmp_path / "manifest.json").read_bytes())).encode()
    assert load_manifest(tmp_path, content) == expected
    assert all(manifest == expected for manifest in list_accepted_manifests(tmp_path, content))


@pytest.mark.parametrize("path", NEWEST_PATHS, ids=lambda path: path.stem)
def test_no_flipped_bit_changes_the_tokens_of_a_manifest_without_checksum(tmp_path, path):
    def select_fields(manifest):
        fields = msgspec.structs.asdict(manifest)
        config = fields.pop("config")
        return {
            name: value
            for name, value in [*fields.items(), *((f".{k}", v) for k, v in config.items())]
            if name.lstrip(".") not in UNVERIFIED_FIELDS | UNVERIFIED_CONFIG_FIELDS
        }

    content = json.dumps(json.loads(path.read_bytes())).encode()
    expected = select_fields(load_manifest(tmp_path, content))
    for manifest in list_accepted_manifests(tmp_path, content):
        assert select_fields(manifest) == expected


def test_worker_refuses_a_manifest_that_changed_in_a_coordinator(tmp_path):
    manifest = load_manifest(tmp_path, NEWEST_PATHS[0].read_bytes())
    with pytest.raises(ModelError, match="digest is"):
        Host().create_backend(msgspec.structs.replace(manifest, end_token_ids=(3,)), 1)


@pytest.mark.parametrize("path", NEWEST_PATHS, ids=lambda path: path.stem)
@pytest.mark.parametrize("token_count", [64, 100_000])
def test_worker_accepts_the_name_and_context_of_its_pool(tmp_path, path, token_count):
    manifest = load_manifest(tmp_path, path.read_bytes())
    served = msgspec.structs.replace(manifest, name="other", max_context_tokens=token_count)
    assert Host().create_backend(served, 1).compute_known_answer() == manifest.known_answer
