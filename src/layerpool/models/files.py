"""The files of a model directory: manifest.json, tokenizer files and layers/<digest>.bin."""

from __future__ import annotations

import codecs
import contextlib
import importlib
import json
import os
import uuid
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from types import ModuleType

import msgspec
from blake3 import blake3

from layerpool.durability import sync_directory, sync_file
from layerpool.errors import LayerpoolError
from layerpool.models.interface import LayerFile, ModelManifest

FORMAT_VERSION = 1
BACKEND_NAMES = ("synthetic", "llama")
MANIFEST_FILE_NAME = "manifest.json"
PARTIAL_MANIFEST_FILE_NAME = "manifest.json.partial"  # marks an unfinished model directory
LAYERS_DIRECTORY_NAME = "layers"
SEPARATE_CACHE_DIRECTORY_NAME = "cached-layers"
TOKENIZER_FILE_NAME = "tokenizer.json"
TOKENIZER_CONFIG_FILE_NAME = "tokenizer_config.json"
ORIGINAL_FILE_NAMES = {  # of the original tokenizer: without tokenizer_config.json's settings
    TOKENIZER_FILE_NAME: "tokenizer.original.json",
    TOKENIZER_CONFIG_FILE_NAME: "tokenizer_config.original.json",
}
# An import adds these keys to tokenizer_config.json, so that earlier imports keep their prompts.
SPLIT_KEY = "encode_special_tokens"
TEMPLATE_TOKENS_KEY = "template_tokens"
CHAT_TEMPLATE_FILE_NAME = "chat_template.jinja"
_TOKENIZER_FILE_NAMES = (TOKENIZER_FILE_NAME, TOKENIZER_CONFIG_FILE_NAME, CHAT_TEMPLATE_FILE_NAME)
_CHECKSUM_KEY = "checksum"  # of all other keys of manifest.json; optional
CHUNK_BYTES = 1 << 18
PARTIAL_LAYER_GLOB = "[0-9a-f]" * 32 + ".partial"
_LAYER_GLOB = "[0-9a-f]" * 64 + ".bin"

Chunk = bytes | memoryview


class ModelError(LayerpoolError):
    """A model directory or a model's configuration is missing or invalid."""


@contextlib.contextmanager
def report_file_errors(description: str) -> Iterator[None]:
    """Convert an `OSError` to a `ModelError` whose message starts with `description`."""
    try:
        yield
    except OSError as error:
        raise ModelError(f"{description}: {error}") from error


class _FormatHeader(msgspec.Struct):
    format_version: int


def import_backend(name: str) -> ModuleType:
    """Import only this backend's package, which has `create_backend` and `derive_manifest`."""
    if name not in BACKEND_NAMES:
        raise ModelError(f"unknown model backend {name!r}; expected one of {BACKEND_NAMES}")
    return importlib.import_module(f"layerpool.models.{name}")


def check_manifest(manifest: ModelManifest, is_exhaustive: bool = False) -> None:
    """Recompute the digest, and every other field that follows from the others."""
    expected = import_backend(manifest.backend).derive_manifest(manifest, is_exhaustive)
    for name in manifest.__struct_fields__:
        if (value := getattr(manifest, name)) != (expected_value := getattr(expected, name)):
            raise ModelError(f"{name} is {value}, but the other fields give {expected_value}")


def read_manifest(directory: Path) -> ModelManifest:
    path = directory / MANIFEST_FILE_NAME
    try:
        content = path.read_bytes().removeprefix(codecs.BOM_UTF8)
        version = msgspec.json.decode(content, type=_FormatHeader).format_version
        if version != FORMAT_VERSION:
            raise ModelError(f"{path} has format_version {version}; expected {FORMAT_VERSION}")
        manifest = msgspec.json.decode(content, type=ModelManifest)
        fields = msgspec.json.decode(content)
    except OSError as error:
        raise ModelError(f"cannot read model manifest {path}: {error.strerror}") from error
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise ModelError(f"invalid model manifest {path}: {error}") from error
    checksum = fields.pop(_CHECKSUM_KEY, None)
    try:
        check_manifest(manifest, is_exhaustive=checksum is None)
        if checksum not in (None, compute_model_digest(fields)):
            raise ModelError("its fields fail their checksum")
    except ModelError as error:
        raise ModelError(
            f"invalid model manifest {path}: {error}; restore the file from a copy, or delete its "
            "directory and create the model again"
        ) from error
    return manifest


def check_output_directory(
    directory: Path,
    is_managed: bool = False,
    read_earlier_files: Callable[[], dict[str, bytes]] = dict,
) -> None:
    """Raise `ModelError` if a new model in `directory` would replace a model or a user's file.

    `is_managed` states that layerpool has created `directory` for its own imports.
    `read_earlier_files` returns the files that an import without a marker would have written first.
    """
    if (directory / MANIFEST_FILE_NAME).exists():
        raise ModelError(f"{directory} already holds a model; choose another directory")
    if (directory / "config.json").exists():
        raise ModelError(f"{directory} holds a checkpoint; choose another directory")
    # Without a marker, layer files prove an import: they follow its tokenizer files.
    patterns = [f"{LAYERS_DIRECTORY_NAME}/{name}" for name in (PARTIAL_LAYER_GLOB, _LAYER_GLOB)]
    if is_managed or any(
        any(directory.glob(pattern)) for pattern in (PARTIAL_MANIFEST_FILE_NAME, *patterns)
    ):
        return
    paths = [directory / name for name in (*_TOKENIZER_FILE_NAMES, *ORIGINAL_FILE_NAMES.values())]
    paths = list(filter(os.path.lexists, paths))
    earlier_files = read_earlier_files() if paths else {}
    for path in paths:
        name, content = path.name, earlier_files.get(path.name)
        # An import writes no link. Its last file is a prefix if the write was interrupted.
        is_own_type = path.is_file() and not path.is_symlink() and path.stat().st_nlink == 1
        if content is None or not is_own_type or not content.startswith(path.read_bytes()):
            raise ModelError(f"{directory} already holds {name}; choose another directory")


def claim_output_directory(directory: Path) -> None:
    """Let `check_output_directory` accept the files that are written until `write_manifest`."""
    directory.mkdir(parents=True, exist_ok=True)
    (directory / PARTIAL_MANIFEST_FILE_NAME).touch()
    sync_directory(directory)


def write_manifest(directory: Path, manifest: ModelManifest) -> None:
    """Make all files durable, and then manifest.json, which marks `directory` as complete."""
    temporary_path = directory / PARTIAL_MANIFEST_FILE_NAME
    fields = msgspec.json.decode(msgspec.json.encode(manifest))
    fields[_CHECKSUM_KEY] = compute_model_digest(fields)
    temporary_path.write_bytes(msgspec.json.format(msgspec.json.encode(fields)) + b"\n")
    layers_directory = directory / LAYERS_DIRECTORY_NAME
    paths = [get_layer_path(layers_directory, layer) for layer in manifest.layers]
    paths += [*(directory / name for name in _TOKENIZER_FILE_NAMES), temporary_path]
    for path in filter(Path.exists, paths):
        sync_file(path)
    for path in filter(Path.exists, (layers_directory, directory)):
        sync_directory(path)
    temporary_path.replace(directory / MANIFEST_FILE_NAME)
    sync_directory(directory)
    for path in directory.resolve().parents:  # any that this process has created is readable
        with contextlib.suppress(OSError):
            sync_directory(path)


def compute_model_digest(*parts: object) -> str:
    """Return the digest of JSON-serializable `parts`, independent of dictionary order."""
    return blake3(msgspec.json.encode(parts, order="sorted")).hexdigest()


def select_cache_directory(layers_directory: Path) -> Path:
    """Return the directory in which a worker caches layer files.

    A worker deletes files from its cache, so that is never the `layers` of a model directory.
    """
    manifest_path = Path(os.path.realpath(layers_directory)).parent / MANIFEST_FILE_NAME
    if os.path.exists(manifest_path):
        return layers_directory.with_name(SEPARATE_CACHE_DIRECTORY_NAME)
    return layers_directory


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


def compute_tokenizer_digest(directory: Path) -> str:
    return hash_tokenizer_files(load_tokenizer_files(directory))


def load_tokenizer_files(directory: Path) -> dict[str, bytes]:
    paths = [directory / file_name for file_name in _TOKENIZER_FILE_NAMES]
    with report_file_errors(f"cannot read the tokenizer of {directory}"):
        return {path.name: path.read_bytes() for path in paths if path.exists()}


def decode_file(content: bytes) -> str:
    return content.decode("utf-8-sig").replace("\r\n", "\n")


def hash_tokenizer_files(files: dict[str, bytes]) -> str:
    """Return the digest of a tokenizer and its chat template, independent of their formatting."""
    parts: list[object] = []
    for file_name in _TOKENIZER_FILE_NAMES:
        try:
            text = decode_file(files.get(file_name, b""))
            parts.append(json.loads(text) if text and file_name.endswith(".json") else text)
        except ValueError as error:
            raise ModelError(f"invalid {file_name}: {error}") from error
    return compute_model_digest(*parts)
