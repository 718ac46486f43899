"""The disk cache of layer weights. Its methods block, so callers run them on a thread."""

from __future__ import annotations

import contextlib
import logging
from collections.abc import Collection
from pathlib import Path

from layerpool.models.interface import ByteArray, ModelManifest
from layerpool.worker.host import Host

IO_CHUNK_BYTES = 2 * 2**20
"""A CPU quota cannot interrupt a system call; it freezes the process afterwards, for the excess."""
SYNC_CHUNK_BYTES = 64 * 2**20  # bounds the CPU time of one fsync, for the same reason

logger = logging.getLogger(__name__)


class WeightFiles:
    """The disk only saves transfers: a full, corrupt or missing one costs time and nothing else."""

    def __init__(self, host: Host, directory: Path, manifest: ModelManifest) -> None:
        self.layers: frozenset[int] = frozenset()
        self._host = host
        self._directory = host.open_directory(directory)
        self._files = manifest.layers
        for name in self._directory.list_files():
            if name.endswith(".writing"):
                self._directory.delete_file(name)
        self.scan_directory()

    def scan_directory(self) -> None:
        names = set(self._directory.list_files())
        self.layers = frozenset(i for i in range(len(self._files)) if self._get_name(i) in names)

    def is_valid(self, layer: int, weights: ByteArray) -> bool:
        return self._host.verify_digest([weights.data], self._files[layer].digest)

    def read_layer(self, layer: int, weights: ByteArray) -> bool:
        """Fill `weights` from the disk. A file that fails its checksum is deleted."""
        name = self._get_name(layer)
        with contextlib.suppress(OSError), self._directory.open_file(name, "rb") as file:
            size_bytes = sum(map(file.readinto, _split_chunks(weights)))
            if size_bytes == len(weights) and self.is_valid(layer, weights):
                return True
        logger.warning(
            "weight file of layer %d is missing or corrupt: %s", layer, self._directory.path / name
        )
        self._delete_layer(layer)
        return False

    def write_layer(
        self, layer: int, weights: ByteArray, limit_bytes: int, held_layers: Collection[int]
    ) -> None:
        if not self.evict_layers(limit_bytes - len(weights), held_layers):
            return
        name = self._get_name(layer)
        temporary_name = name.replace(".bin", ".writing")
        try:
            with self._directory.open_file(temporary_name, "wb") as file:
                for offset in range(0, len(weights), SYNC_CHUNK_BYTES):
                    file.writelines(_split_chunks(weights[offset : offset + SYNC_CHUNK_BYTES]))
                    self._directory.sync_file(file)
            self._directory.rename_file(temporary_name, name)
            self.layers |= {layer}
        except OSError as error:
            logger.warning("layer %d stays in memory only: %s", layer, error)
            with contextlib.suppress(OSError):
                self._directory.delete_file(temporary_name)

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
            self._directory.delete_file(self._get_name(layer))

    def _get_name(self, layer: int) -> str:
        return f"{self._files[layer].digest}.bin"


def _split_chunks(weights: ByteArray) -> list[memoryview]:
    offsets = range(0, len(weights), IO_CHUNK_BYTES)
    return [weights[offset : offset + IO_CHUNK_BYTES].data for offset in offsets]
