"""The files of layer weights. All methods block, so callers run them on a thread."""

from __future__ import annotations

import contextlib
import logging
import re
from collections import deque
from io import BufferedIOBase
from pathlib import Path

import numpy as np

from layerpool.environment import get_time_s
from layerpool.models.files import select_cache_directory
from layerpool.models.interface import ByteArray, ModelManifest
from layerpool.worker.host import Directory, Host

IO_CHUNK_BYTES = 2 * 2**20
"""A CPU quota cannot interrupt a system call; it freezes the process afterwards, for the excess."""
SYNC_CHUNK_BYTES = 64 * 2**20  # bounds the CPU time of one fsync, for the same reason
WRITE_RETRY_DELAY_S = 60.0
LAYER_FILE_PATTERN = re.compile(r"[0-9a-f]{64}\.(bin|writing)")

logger = logging.getLogger(__name__)


def has_other_model(host: Host, directory: Path, manifest: ModelManifest) -> bool:
    """Return whether `WeightFiles` would delete a complete layer."""
    names = _list_unused_files(host.open_directory(select_cache_directory(directory)), manifest)
    return any(name.endswith(".bin") for name in names)


def _list_unused_files(directory: Directory, manifest: ModelManifest) -> list[str]:
    """Return the layer files that are unfinished, or of another model."""
    names: set[str] = set()
    with contextlib.suppress(OSError):  # `WeightFiles.scan_directory` records it
        names = set(directory.list_files()) - {f"{layer.digest}.bin" for layer in manifest.layers}
    return sorted(filter(LAYER_FILE_PATTERN.fullmatch, names))


class WeightFiles:
    """The disk only saves transfers: a full, corrupt or missing one costs time and nothing else."""

    def __init__(self, host: Host, directory: Path, manifest: ModelManifest) -> None:
        self.layers: frozenset[int] = frozenset()
        self.free_bytes = 0  # of the file system, at the last scan
        self.error = ""  # of the last failed operation, until a file is written
        self.host = host
        self.directory = host.open_directory(select_cache_directory(directory))
        self.layer_files = manifest.layers
        self._unusable_layers: frozenset[int] = frozenset()  # their files could not be deleted
        self._write_retry_s = -WRITE_RETRY_DELAY_S
        self._read_rates: deque[float] = deque(maxlen=3)
        for name in _list_unused_files(self.directory, manifest):
            with contextlib.suppress(OSError):
                self.directory.delete_file(name)
        self.scan_directory()

    @property
    def is_writable(self) -> bool:
        return get_time_s() >= self._write_retry_s

    @property
    def read_bytes_per_s(self) -> float:
        """The lowest recent rate, since a file in the page cache is faster; 0 without a read."""
        return min(self._read_rates.copy(), default=0.0)

    def record_read(self, layer: int, duration_s: float) -> None:
        if duration_s > 0:
            self._read_rates.append(self.layer_files[layer].size_bytes / duration_s)

    def record_error(self, action: str, error: OSError) -> None:
        message = f"cannot {action} in {self.directory.path}: {error.strerror or error}"
        if message != self.error:
            logger.warning("%s", message)
        self.error = message

    def record_write(self, layer: int, error: OSError | None) -> None:
        if error:
            self.record_error(f"store the weights of layer {layer}", error)
            self._write_retry_s = get_time_s() + WRITE_RETRY_DELAY_S
        else:
            self.error = ""
            self._unusable_layers -= {layer}
            self.scan_directory()

    def scan_directory(self) -> None:
        try:
            names = set(self.directory.list_files())
            layers = (
                layer for layer in range(len(self.layer_files)) if self.get_name(layer) in names
            )
            self.layers = frozenset(layers) - self._unusable_layers
            self.free_bytes = self.directory.get_free_bytes()
        except OSError as error:
            self.record_error("list the weight files", error)

    def read_range(self, layer: int, offset: int, destination: ByteArray) -> bool:
        """Fill `destination`, without verifying it. An unreadable file is deleted."""
        try:
            with self.directory.open_file(self.get_name(layer), "rb") as file:
                file.seek(offset)
                if sum(map(file.readinto, _split_chunks(destination))) == len(destination):
                    return True
            self._delete_corrupt_layer(layer)
        except OSError as error:
            self._handle_read_error(layer, error)
        return False

    def verify_layer(self, layer: int) -> bool:
        """Return whether `layer` has a valid file. Any other file is deleted."""
        if layer not in self.layers:
            return False
        try:
            if self.verify_file(layer, self.get_name(layer)):
                return True
            self._delete_corrupt_layer(layer)
        except OSError as error:
            self._handle_read_error(layer, error)
        return False

    def verify_file(self, layer: int, name: str) -> bool:
        """Return whether the file `name` has the digest of `layer`.

        Synced data has left the page cache, so this also measures the disk.
        """
        start_s, verifier = get_time_s(), self.host.create_verifier(self.layer_files[layer].digest)
        buffer = np.empty(IO_CHUNK_BYTES, np.uint8).data
        with self.directory.open_file(name, "rb") as file:
            while size_bytes := file.readinto(buffer):
                verifier.add_chunk(buffer[:size_bytes])
        self.record_read(layer, get_time_s() - start_s)
        return verifier.is_valid()

    def _handle_read_error(self, layer: int, error: OSError) -> None:
        if not isinstance(error, FileNotFoundError):
            self.record_error(f"read the weights of layer {layer}", error)
        self.delete_layer(layer)

    def _delete_corrupt_layer(self, layer: int) -> None:
        path = self.directory.path / self.get_name(layer)
        logger.warning("weight file of layer %d is corrupt: %s", layer, path)
        self.delete_layer(layer)

    def delete_layer(self, layer: int) -> None:
        self.layers -= {layer}
        try:
            with contextlib.suppress(FileNotFoundError):
                self.directory.delete_file(self.get_name(layer))
        except OSError as error:
            self._unusable_layers |= {layer}
            self.record_error(f"delete the weights of layer {layer}", error)

    def get_name(self, layer: int) -> str:
        return f"{self.layer_files[layer].digest}.bin"


class WeightFileWriter:
    """Writes one layer's file, in any order. After a disk error, it ignores further writes."""

    def __init__(self, files: WeightFiles, layer: int) -> None:
        self.has_failed = False
        self._files = files
        self._layer = layer
        self._temporary_name = files.get_name(layer).replace(".bin", ".writing")
        self._file: BufferedIOBase | None = None
        self._unsynced_bytes = 0

    def write_range(self, offset: int, data: ByteArray) -> None:
        directory = self._files.directory
        try:
            if not self.has_failed:
                self._file = self._file or directory.open_file(self._temporary_name, "wb")
                self._file.seek(offset)
                for chunk in _split_chunks(data):
                    self._file.write(chunk)
                self._unsynced_bytes += len(data)
                if self._unsynced_bytes >= SYNC_CHUNK_BYTES:
                    self._sync_file(self._file)
        except OSError as error:
            self._handle_error(error)

    def finish(self, needs_verification: bool = True) -> bool:
        """Give the complete file its name. Returns False, and deletes it, if it is not valid."""
        try:
            if self._file:
                self._sync_file(self._file)
                self._file.close()
                if not needs_verification or self._files.verify_file(
                    self._layer, self._temporary_name
                ):
                    name = self._files.get_name(self._layer)
                    self._files.directory.rename_file(self._temporary_name, name)
                    self._file = None
                    self._files.record_write(self._layer, None)
                    return True
        except OSError as error:
            self._handle_error(error)
        self.discard()
        return False

    def discard(self) -> None:
        if self._file:
            with contextlib.suppress(OSError):
                self._file.close()
            with contextlib.suppress(OSError):
                self._files.directory.delete_file(self._temporary_name)
            self._file = None

    def _sync_file(self, file: BufferedIOBase) -> None:
        self._files.directory.sync_file(file)
        self._unsynced_bytes = 0

    def _handle_error(self, error: OSError) -> None:
        self.has_failed = True
        self._files.record_write(self._layer, error)
        self.discard()


def _split_chunks(weights: ByteArray) -> list[memoryview]:
    offsets = range(0, len(weights), IO_CHUNK_BYTES)
    return [weights[offset : offset + IO_CHUNK_BYTES].data for offset in offsets]
