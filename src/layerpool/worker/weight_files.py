"""The disk cache of layer weights. Its methods block, so callers run them on a thread."""

from __future__ import annotations

import contextlib
import logging
import os
from collections.abc import Collection
from pathlib import Path

from blake3 import blake3

from layerpool.models.interface import ByteArray, ModelManifest
from layerpool.security.files import sync_directory

IO_CHUNK_BYTES = 2 * 2**20
"""A CPU quota cannot interrupt a system call; it freezes the process afterwards, for the excess."""
SYNC_CHUNK_BYTES = 64 * 2**20  # bounds the CPU time of one fsync, for the same reason

logger = logging.getLogger(__name__)


class WeightFiles:
    """The disk only saves transfers: a full, corrupt or missing one costs time and nothing else."""

    def __init__(self, directory: Path, manifest: ModelManifest) -> None:
        self.layers: frozenset[int] = frozenset()
        self._directory = directory
        self._files = manifest.layers
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        for path in directory.glob("*.writing"):
            path.unlink()
        self.scan_directory()

    def scan_directory(self) -> None:
        names = {path.stem for path in self._directory.glob("*.bin")}
        self.layers = frozenset(i for i, file in enumerate(self._files) if file.digest in names)

    def is_valid(self, layer: int, weights: ByteArray) -> bool:
        return blake3(weights.data).hexdigest() == self._files[layer].digest

    def read_layer(self, layer: int, weights: ByteArray) -> bool:
        """Fill `weights` from the disk. A file that fails its checksum is deleted."""
        path = self._get_path(layer)
        with contextlib.suppress(OSError), path.open("rb") as file:
            size_bytes = sum(map(file.readinto, _split_chunks(weights)))
            if size_bytes == len(weights) and self.is_valid(layer, weights):
                return True
        logger.warning("weight file of layer %d is missing or corrupt: %s", layer, path)
        self._delete_layer(layer)
        return False

    def write_layer(
        self, layer: int, weights: ByteArray, limit_bytes: int, held_layers: Collection[int]
    ) -> None:
        if not self.evict_layers(limit_bytes - len(weights), held_layers):
            return
        path = self._get_path(layer)
        temporary_path = path.with_suffix(".writing")
        try:
            with temporary_path.open("wb") as file:
                for offset in range(0, len(weights), SYNC_CHUNK_BYTES):
                    file.writelines(_split_chunks(weights[offset : offset + SYNC_CHUNK_BYTES]))
                    file.flush()
                    os.fsync(file.fileno())
            os.replace(temporary_path, path)
            self.layers |= {layer}
            sync_directory(self._directory)
            sync_directory(self._directory.parent)  # `__init__` may have created the directory
        except OSError as error:
            logger.warning("layer %d stays in memory only: %s", layer, error)
            with contextlib.suppress(OSError):
                temporary_path.unlink()

    def evict_layers(self, limit_bytes: int, held_layers: Collection[int]) -> bool:
        """Delete files, farthest from `held_layers` first; return whether the rest fit."""

        def get_distance(layer: int) -> int:
            return min((abs(layer - held) for held in held_layers), default=1)

        for layer in sorted(self.layers, key=get_distance, reverse=True):
            if self.used_bytes > limit_bytes and layer not in held_layers:
                self._delete_layer(layer)
        return self.used_bytes <= limit_bytes

    @property
    def used_bytes(self) -> int:
        return sum(self._files[layer].size_bytes for layer in self.layers)

    def _delete_layer(self, layer: int) -> None:
        self.layers -= {layer}
        with contextlib.suppress(OSError):
            self._get_path(layer).unlink()

    def _get_path(self, layer: int) -> Path:
        return self._directory / f"{self._files[layer].digest}.bin"


def _split_chunks(weights: ByteArray) -> list[memoryview]:
    offsets = range(0, len(weights), IO_CHUNK_BYTES)
    return [weights[offset : offset + IO_CHUNK_BYTES].data for offset in offsets]
