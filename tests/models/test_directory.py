import zlib
from pathlib import Path
from tempfile import mkdtemp

import pytest
from blake3 import blake3
from msgspec.structs import replace

from layerpool.models.directory import open_model
from layerpool.models.files import ModelError, write_layer_blob
from layerpool.models.registry import create_backend
from layerpool.models.synthetic import SyntheticConfig, create_model

CONFIG = SyntheticConfig(layer_count=2, layer_weight_bytes=600_003)


def test_derived_weights_equal_stored_weights(tmp_path):
    manifest = create_model(tmp_path / "stored", CONFIG)
    assert create_model(tmp_path / "derived", CONFIG, write_weights=False) == manifest
    stored, derived = open_model(tmp_path / "stored"), open_model(tmp_path / "derived")
    assert (stored.has_weights, derived.has_weights) == (True, False)
    assert open_model(tmp_path / "derived", derive_weights=True).has_weights
    blob = stored.read_weights(1, 0, 10**6)
    assert blake3(blob).hexdigest() == manifest.layers[1].digest
    assert len(zlib.compress(blob)) >= len(blob) == 600_003
    for offset, size in [(0, 0), (3, 0), (5, 2), (7, 262_150), (599_990, 100), (700_001, 8)]:
        assert derived.read_weights(1, offset, size) == blob[offset : offset + size]


def test_digest_includes_weights_and_sizes_but_not_costs_or_name(tmp_path):
    def compute_digest(name="a", **changes):
        return create_model(
            Path(mkdtemp(dir=tmp_path)), replace(CONFIG, **changes), name, False
        ).digest

    assert compute_digest() == compute_digest("b", token_cost_ms=1, layer_cost_factors={0: 2})
    changes = [{}, {"seed": 1}, {"activation_bytes": 64}, {"cache_bytes_per_token": 64}]
    assert len({compute_digest(**change) for change in changes}) == len(changes)


@pytest.mark.parametrize(
    "changes",
    [
        {"layer_count": 0},
        {"cache_bytes_per_token": 7},
        {"layer_weight_bytes": 1023},
        {"token_cost_ms": float("nan")},
        {"layer_cost_factors": {2: 1.0}},
    ],
)
def test_invalid_config_names_the_field(changes):
    with pytest.raises(ModelError, match=next(iter(changes))):
        replace(CONFIG, **changes)


def test_invalid_manifest_names_the_cause(tmp_path):
    with pytest.raises(ModelError, match=r"manifest\.json"):
        open_model(tmp_path)
    manifest = create_model(tmp_path, CONFIG)
    with pytest.raises(ModelError, match="backend 'other'"):
        create_backend(replace(manifest, backend="other"), 1)
    (tmp_path / "manifest.json").write_text('{"format_version": 2}')
    with pytest.raises(ModelError, match="format_version 2; expected 1"):
        open_model(tmp_path)


def test_corrupt_layer_file_is_not_extracted(tmp_path):
    path = tmp_path / "layers" / f"{create_model(tmp_path, CONFIG).layers[0].digest}.bin"
    for size_bytes, message in [(600_003, "has digest"), (10, "has 10 bytes")]:
        path.write_bytes(bytes(size_bytes))
        with pytest.raises(ModelError, match=message):
            open_model(tmp_path).extract_layer(0, tmp_path / "output")
        assert list((tmp_path / "output").iterdir()) == []


def test_blob_is_named_by_its_digest(tmp_path):
    layer = write_layer_blob(tmp_path, [b"ab", memoryview(b"c")])
    assert (layer.size_bytes, layer.digest) == (3, blake3(b"abc").hexdigest())
    assert [path.name for path in tmp_path.iterdir()] == [f"{layer.digest}.bin"]
