"""The model directory: manifest.json, tokenizer files and layers/<digest>.bin."""

from __future__ import annotations

import codecs
import mmap
import uuid
from collections.abc import Iterable
from functools import cached_property
from pathlib import Path

import msgspec
import numpy as np
from blake3 import blake3

from layerpool.errors import LayerpoolError
from layerpool.models.interface import ByteArray, LayerFile, ModelManifest, Tokenizer

FORMAT_VERSION = 1
MANIFEST_FILE_NAME = "manifest.json"
LAYERS_DIRECTORY_NAME = "layers"
TOKENIZER_FILE_NAME = "tokenizer.json"
TOKENIZER_CONFIG_FILE_NAME = "tokenizer_config.json"
CHAT_TEMPLATE_FILE_NAME = "chat_template.jinja"
CHUNK_BYTES = 1 << 18

Chunk = bytes | memoryview


class ModelError(LayerpoolError):
    """A model directory or a model's configuration is missing or invalid."""


class _FormatHeader(msgspec.Struct):
    format_version: int


def read_manifest(directory: Path) -> ModelManifest:
    path = directory / MANIFEST_FILE_NAME
    try:
        content = path.read_bytes().removeprefix(codecs.BOM_UTF8)
        version = msgspec.json.decode(content, type=_FormatHeader).format_version
        if version != FORMAT_VERSION:
            raise ModelError(f"{path} has format_version {version}; expected {FORMAT_VERSION}")
        return msgspec.json.decode(content, type=ModelManifest)
    except OSError as error:
        raise ModelError(f"cannot read model manifest {path}: {error.strerror}") from error
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise ModelError(f"invalid model manifest {path}: {error}") from error


def write_manifest(directory: Path, manifest: ModelManifest) -> None:
    """Write manifest.json atomically. Call it last: it marks `directory` as complete."""
    temporary_path = directory / f"{MANIFEST_FILE_NAME}.partial"
    temporary_path.write_bytes(msgspec.json.format(msgspec.json.encode(manifest)) + b"\n")
    temporary_path.replace(directory / MANIFEST_FILE_NAME)


def compute_model_digest(*parts: object) -> str:
    """Return the digest of JSON-serializable `parts`, independent of dictionary order."""
    return blake3(msgspec.json.encode(parts, order="sorted")).hexdigest()


def get_layer_path(layers_directory: Path, layer: LayerFile) -> Path:
    return layers_directory / f"{layer.digest}.bin"


def hash_layer_blob(chunks: Iterable[Chunk]) -> LayerFile:
    """Return the size and digest of the concatenated byte `chunks`."""
    hasher = blake3()
    size_bytes = 0
    for chunk in chunks:
        hasher.update(chunk)
        size_bytes += len(chunk)
    return LayerFile(size_bytes, hasher.hexdigest())


def write_layer_blob(layers_directory: Path, chunks: Iterable[Chunk]) -> LayerFile:
    """Stream the byte `chunks` to `layers_directory/<digest>.bin`, which appears atomically."""
    layers_directory.mkdir(parents=True, exist_ok=True)
    temporary_path = layers_directory / f"{uuid.uuid4().hex}.partial"
    try:
        with temporary_path.open("wb") as file:

            def write_chunk(chunk: Chunk) -> Chunk:
                file.write(chunk)
                return chunk

            layer = hash_layer_blob(map(write_chunk, chunks))
        temporary_path.replace(get_layer_path(layers_directory, layer))
    finally:
        temporary_path.unlink(missing_ok=True)
    return layer


class ModelDirectory:
    """Implements `Model`. A synthetic layer without a file is derived from the seed."""

    def __init__(self, path: Path, derive_weights: bool) -> None:
        self.path = path
        self.manifest = read_manifest(path)
        self._derive_weights = derive_weights

    @cached_property
    def tokenizer(self) -> Tokenizer:
        from layerpool.models.tokenizer import ModelTokenizer

        return ModelTokenizer(self.path)

    @property
    def is_synthetic(self) -> bool:
        return self.manifest.backend == "synthetic"

    @property
    def has_weights(self) -> bool:
        if self._derive_weights and self.is_synthetic:
            return True
        return all(self._get_path(index).is_file() for index in range(self.manifest.layer_count))

    def read_weights(self, layer_index: int, offset: int, size_bytes: int) -> bytes:
        """Return a range of a layer's blob, truncated at the end of the blob."""
        path = self._get_path(layer_index)
        size_bytes = max(0, min(size_bytes, self.manifest.layers[layer_index].size_bytes - offset))
        if self.is_synthetic and not path.exists():
            from layerpool.models.synthetic.weights import generate_weights

            seed = self.manifest.config["seed"]
            return b"".join(generate_weights(seed, layer_index, offset, size_bytes))
        self._check_file(layer_index)
        with path.open("rb") as file:
            file.seek(offset)
            return file.read(size_bytes)

    def map_weights(self, layer_index: int) -> ByteArray:
        """Map a layer's file read-only, until the last reference to the array is dropped."""
        self._check_file(layer_index)
        with self._get_path(layer_index).open("rb") as file:
            return np.frombuffer(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ), np.uint8)

    def extract_layer(self, layer_index: int, output_directory: Path) -> None:
        """Write a layer's blob to `output_directory/<digest>.bin` and verify its digest."""
        self._get_path(layer_index)
        expected = self.manifest.layers[layer_index]
        offsets = range(0, expected.size_bytes, CHUNK_BYTES)
        chunks = (self.read_weights(layer_index, offset, CHUNK_BYTES) for offset in offsets)
        actual = write_layer_blob(output_directory, chunks)
        if actual != expected:
            get_layer_path(output_directory, actual).unlink()
            raise ModelError(
                f"layer {layer_index} of {self.path} has digest {actual.digest}; "
                f"expected {expected.digest}"
            )

    def _get_path(self, layer_index: int) -> Path:
        if not 0 <= layer_index < self.manifest.layer_count:
            raise ModelError(
                f"layer index {layer_index} is outside 0..{self.manifest.layer_count - 1}"
            )
        return get_layer_path(self.path / LAYERS_DIRECTORY_NAME, self.manifest.layers[layer_index])

    def _check_file(self, layer_index: int) -> None:
        path = self._get_path(layer_index)
        expected_bytes = self.manifest.layers[layer_index].size_bytes
        if not path.is_file():
            raise ModelError(f"file {path} of layer {layer_index} is missing")
        if (size_bytes := path.stat().st_size) != expected_bytes:
            raise ModelError(f"{path} has {size_bytes} bytes; expected {expected_bytes}")


def open_model(path: Path, derive_weights: bool = False) -> ModelDirectory:
    """Open a model directory.

    With `derive_weights`, a synthetic model reports `has_weights` even without layer files.
    """
    return ModelDirectory(Path(path), derive_weights)
