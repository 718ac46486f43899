"""Opens a model directory: its manifest, its tokenizer and its weights."""

from __future__ import annotations

import contextlib
import mmap
from collections.abc import Iterable, Iterator
from functools import cached_property, partial
from pathlib import Path
from typing import TYPE_CHECKING, BinaryIO

import msgspec
import numpy as np

from layerpool.durability import sync_directory
from layerpool.models.checksums import BlobChecksums
from layerpool.models.files import (
    CHUNK_BYTES,
    LAYERS_DIRECTORY_NAME,
    ORIGINAL_FILE_NAMES,
    Chunk,
    ModelError,
    get_layer_path,
    hash_layer_blob,
    hash_tokenizer_files,
    load_tokenizer_files,
    read_manifest,
    report_file_errors,
    write_layer_blob,
)
from layerpool.models.interface import Backend, ByteArray, Layer, ModelManifest

if TYPE_CHECKING:
    from layerpool.models.tokenizer import ModelTokenizer


class ModelSnapshot(msgspec.Struct, frozen=True):
    """What one process has read of a model directory, whose files may change afterwards."""

    manifest: ModelManifest
    tokenizer_files: dict[str, bytes]


class ModelDirectory:
    """Implements `Model`. A synthetic layer without a file is derived from the seed."""

    def __init__(
        self, path: Path, derive_weights: bool, snapshot: ModelSnapshot | None = None
    ) -> None:
        self.path = path
        self.manifest = snapshot.manifest if snapshot else read_manifest(path)
        self._snapshot = snapshot
        self._derive_weights = derive_weights
        self._checksums: dict[int, BlobChecksums] = {}  # of the verified layer files

    @cached_property
    def snapshot(self) -> ModelSnapshot:
        """The tokenizer and its digest both derive from this one read of the files."""
        return self._snapshot or ModelSnapshot(self.manifest, load_tokenizer_files(self.path))

    @cached_property
    def tokenizer(self) -> ModelTokenizer:
        from layerpool.models.tokenizer import ModelTokenizer

        return ModelTokenizer(self.path, self.snapshot.tokenizer_files)

    @cached_property
    def tokenizer_digest(self) -> str:
        return hash_tokenizer_files(self.snapshot.tokenizer_files)

    @cached_property
    def original_tokenizer_digest(self) -> str:
        """Return the digest with the original tokenizer files, or "" if the import has none."""
        with report_file_errors(f"cannot read the original tokenizer of {self.path}"):
            files = {name: path.read_bytes() for name, path in self._find_original_paths().items()}
        return hash_tokenizer_files(self.snapshot.tokenizer_files | files) if files else ""

    def restore_original_tokenizer(self) -> ModelDirectory:
        """Replace this import's tokenizer by the original one, and open it again."""
        with report_file_errors(f"cannot replace the tokenizer of {self.path}"):
            for name, path in self._find_original_paths().items():
                path.replace(self.path / name)
            sync_directory(self.path)
        snapshot = ModelSnapshot(self.manifest, load_tokenizer_files(self.path))
        return ModelDirectory(self.path, self._derive_weights, snapshot)

    def limit_context(self, max_context_tokens: int) -> None:
        """Lower `manifest.max_context_tokens`, which changes neither a token nor a digest."""
        if max_context_tokens > self.manifest.max_context_tokens:
            raise ModelError(
                f"max_context_tokens={max_context_tokens} exceeds the "
                f"{self.manifest.max_context_tokens} tokens that {self.manifest.name} supports"
            )
        self.manifest = msgspec.structs.replace(
            self.manifest, max_context_tokens=max_context_tokens
        )

    @property
    def is_synthetic(self) -> bool:
        return self.manifest.backend == "synthetic"

    @property
    def has_weights(self) -> bool:
        if self._derive_weights and self.is_synthetic:
            return True
        return not self.list_missing_layers()

    def list_missing_layers(self) -> list[int]:
        """Return the layers whose file is absent or has another size than the manifest's."""
        present_indexes = set()
        for index, layer in enumerate(self.manifest.layers):
            with contextlib.suppress(OSError):
                if self._get_path(index).stat().st_size == layer.size_bytes:
                    present_indexes.add(index)
        return [index for index in range(self.manifest.layer_count) if index not in present_indexes]

    def read_weights(self, layer_index: int, offset: int, size_bytes: int) -> bytes:
        """Return a range of a layer's blob, truncated at the end of the blob."""
        path = self._get_path(layer_index)
        size_bytes = max(0, min(size_bytes, self.manifest.layers[layer_index].size_bytes - offset))
        if self.is_synthetic and not path.exists():
            from layerpool.models.synthetic.weights import generate_weights

            seed = self.manifest.config["seed"]
            return b"".join(generate_weights(seed, layer_index, offset, size_bytes))
        with self._open_file(layer_index) as file:
            file.seek(offset)
            return file.read(size_bytes)

    def map_weights(self, layer_index: int) -> ByteArray:
        """Map a layer's file read-only, until the last reference to the array is dropped."""
        with self._open_file(layer_index) as file:
            return np.frombuffer(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ), np.uint8)

    def load_layer(self, backend: Backend, layer_index: int) -> Layer:
        """Map a layer's file. The first call verifies it, and kernels detect later changes."""
        weights = self.map_weights(layer_index)
        return backend.load_layer(layer_index, weights, self.verify_layer(backend, layer_index))

    def verify_layer(self, backend: Backend, layer_index: int) -> BlobChecksums:
        if layer_index not in self._checksums:
            weights = self.map_weights(layer_index)
            checksums = BlobChecksums(backend.list_row_ranges(layer_index))
            checksums.record_prefix(weights, len(weights))
            self._check_content(layer_index, [weights.data])
            self._checksums[layer_index] = checksums
        return self._checksums[layer_index]

    def extract_layer(self, layer_index: int, output_directory: Path) -> None:
        """Write a layer's blob to `output_directory/<digest>.bin` and verify its digest."""
        self._get_path(layer_index)
        expected = self.manifest.layers[layer_index]
        offsets = range(0, expected.size_bytes, CHUNK_BYTES)
        chunks = (self.read_weights(layer_index, offset, CHUNK_BYTES) for offset in offsets)
        with report_file_errors(f"cannot write layer {layer_index} to {output_directory}"):
            actual = write_layer_blob(output_directory, chunks)
        if actual != expected:
            get_layer_path(output_directory, actual).unlink()
            raise ModelError(
                f"layer {layer_index} of {self.path} has digest {actual.digest}; "
                f"expected {expected.digest}"
            )

    def check_layer_files(self, reads_content: bool) -> None:
        """Raise `ModelError` for the first file that is missing or differs from the manifest."""
        for layer_index in range(self.manifest.layer_count):
            with self._open_file(layer_index) as file:
                if reads_content:
                    self._check_content(layer_index, iter(partial(file.read, CHUNK_BYTES), b""))

    def _check_content(self, layer_index: int, chunks: Iterable[Chunk]) -> None:
        if hash_layer_blob(chunks) != self.manifest.layers[layer_index]:
            path = self._get_path(layer_index)
            raise ModelError(f"file {path} of layer {layer_index} fails its checksum")

    def _find_original_paths(self) -> dict[str, Path]:
        paths = {name: self.path / original for name, original in ORIGINAL_FILE_NAMES.items()}
        return {name: path for name, path in paths.items() if path.exists()}

    def _get_path(self, layer_index: int) -> Path:
        if not 0 <= layer_index < self.manifest.layer_count:
            raise ModelError(
                f"layer index {layer_index} is outside 0..{self.manifest.layer_count - 1}"
            )
        return get_layer_path(self.path / LAYERS_DIRECTORY_NAME, self.manifest.layers[layer_index])

    @contextlib.contextmanager
    def _open_file(self, layer_index: int) -> Iterator[BinaryIO]:
        path = self._get_path(layer_index)
        expected_bytes = self.manifest.layers[layer_index].size_bytes
        if not path.is_file():
            raise ModelError(f"file {path} of layer {layer_index} is missing")
        with report_file_errors(f"cannot read layer {layer_index} from {path}"):
            if (size_bytes := path.stat().st_size) != expected_bytes:
                raise ModelError(f"{path} has {size_bytes} bytes; expected {expected_bytes}")
            with path.open("rb") as file:
                yield file


def open_model(path: Path, derive_weights: bool = False) -> ModelDirectory:
    """Open a model directory.

    With `derive_weights`, a synthetic model reports `has_weights` even without layer files.
    """
    return ModelDirectory(Path(path), derive_weights)
