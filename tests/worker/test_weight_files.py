import os
from types import SimpleNamespace

import numpy as np
from blake3 import blake3

from layerpool.worker import weight_files
from layerpool.worker.host import Host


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
    files.write_layer(0, weights, len(weights), {0})
    assert syncs == [
        *((path.stat().st_ino, size_bytes, False) for size_bytes in (100, 200, 250)),
        *((parent.stat().st_ino, parent.stat().st_size, True) for parent in path.parents[:2]),
    ]
    assert files.read_layer(0, np.empty_like(weights))
