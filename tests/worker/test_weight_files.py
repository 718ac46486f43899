import os
from types import SimpleNamespace

import numpy as np
from blake3 import blake3

from layerpool.worker.host import Host
from layerpool.worker.weights import files as weight_files


def test_file_is_synced_before_its_rename_and_its_directories_after(tmp_path, monkeypatch):
    weights = np.arange(250, dtype=np.uint8)
    layer_file = SimpleNamespace(digest=blake3(weights.data).hexdigest(), size_bytes=len(weights))
    path = tmp_path / "layers" / f"{layer_file.digest}.bin"
    files = weight_files.WeightFiles(Host(), path.parent, SimpleNamespace(layers=[layer_file]))
    syncs = []

    def record_sync(descriptor):
        status = os.fstat(descriptor)
        syncs.append((status.st_ino, status.st_size, path.exists()))

    monkeypatch.setattr(os, "fsync", record_sync)
    monkeypatch.setattr(weight_files, "SYNC_CHUNK_BYTES", 100)
    writer = weight_files.WeightFileWriter(files, 0)
    for offset in range(0, len(weights), 100):
        writer.write_range(offset, weights[offset : offset + 100])
    assert writer.finish()
    assert syncs == [
        *((path.stat().st_ino, size_bytes, False) for size_bytes in (100, 200, 250)),
        *((parent.stat().st_ino, parent.stat().st_size, True) for parent in path.parents[:2]),
    ]
    assert path.read_bytes() == weights.tobytes()


def test_only_incomplete_files_and_layers_of_other_models_are_deleted_at_the_start(tmp_path):
    kept_names = {"a" * 64 + ".bin", "notes.bin"}
    for name in (*kept_names, "b" * 64 + ".bin", "a" * 64 + ".writing"):
        (tmp_path / name).touch()
    manifest = SimpleNamespace(layers=[SimpleNamespace(digest="a" * 64)])
    assert weight_files.WeightFiles(Host(), tmp_path, manifest).layers == {0}
    assert {path.name for path in tmp_path.iterdir()} == kept_names


def test_deleted_directory_is_created_again(tmp_path):
    weights = np.arange(250, dtype=np.uint8)
    layer_file = SimpleNamespace(digest=blake3(weights.data).hexdigest(), size_bytes=len(weights))
    directory = tmp_path / "layers"
    files = weight_files.WeightFiles(Host(), directory, SimpleNamespace(layers=[layer_file]))
    directory.rmdir()
    files.scan_directory()
    assert not files.error
    directory.rmdir()
    writer = weight_files.WeightFileWriter(files, 0)
    writer.write_range(0, weights)
    assert writer.finish()
    assert files.layers == {0}
