"""Writes a model directory from a checkpoint."""

from __future__ import annotations

import contextlib
import logging
import shutil
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec

from layerpool.durability import sync_file
from layerpool.models.files import (
    CHAT_TEMPLATE_FILE_NAME,
    LAYERS_DIRECTORY_NAME,
    ORIGINAL_FILE_NAMES,
    PARTIAL_LAYER_GLOB,
    ModelError,
    check_output_directory,
    claim_output_directory,
    compute_tokenizer_digest,
    get_layer_path,
    hash_layer_blob,
    hash_tokenizer_files,
    read_manifest,
    report_file_errors,
    write_layer_blob,
    write_manifest,
)
from layerpool.models.import_refusal import save_refusal
from layerpool.models.interface import LayerFile, ModelManifest
from layerpool.models.llama.backend import LlamaBackend
from layerpool.models.llama.blobs import get_blob_bytes
from layerpool.models.llama.checkpoint import Checkpoint
from layerpool.models.llama.config import InputType, LlamaConfig
from layerpool.models.llama.conversion import LayerConverter, Quantization, select_config
from layerpool.models.llama.disk_space import check_disk_space, format_size
from layerpool.models.llama.kernels import MAX_THREAD_COUNT, Kernels
from layerpool.models.llama.manifest import compute_digest
from layerpool.models.llama.repository import locate_gguf_files, open_repository
from layerpool.models.llama.safetensors_checkpoint import SafetensorsCheckpoint
from layerpool.models.llama.tokenizer_files import read_tokenizer_files

LOGGED_PROGRESS_STEP_COUNT = 10

logger = logging.getLogger(__name__)


def open_checkpoint(source: str, output_directory: Path) -> Checkpoint:
    """Open a directory, a .gguf file, NAME[@REVISION] or NAME/FILE.gguf[@REVISION].

    A GGUF file is downloaded at once, if `output_directory` has space for as many bytes again.
    """
    if gguf_files := locate_gguf_files(source):
        from layerpool.models.llama.gguf_checkpoint import GgufCheckpoint

        repository, file_names = gguf_files
        download_bytes = repository.count_download_bytes(file_names)
        check_disk_space(download_bytes, output_directory, download_bytes)
        return GgufCheckpoint(repository, file_names)
    return SafetensorsCheckpoint(open_repository(source))


def import_checkpoint(
    source: str,
    directory: Path,
    input_type: InputType = "F32",
    quantization: Quantization | None = None,
    tokenizer_source: str | None = None,
    saves_original_tokenizer: bool = False,
    allows_original_tokenizer: bool = False,
    is_managed: bool = False,
    reserved_bytes: int = 0,
) -> ModelManifest:
    """Write a model directory from the checkpoint that `open_checkpoint` finds at `source`.

    `input_type="BF16"` rounds the inputs of matrix multiplications to bfloat16, which is faster on
    processors with AVX-512 BF16. It is off by default because it increases the logit error, and
    gains nothing on other processors. Use it when most workers have that extension and throughput
    matters more than agreement with float32. See journal/exact-kernels.md.

    `quantization` saves memory and time in proportion to the bits. It is off by default because it
    changes the model's output. See journal/quantization.md.
    """
    from layerpool.models.parallel import get_core_count  # a worker needs none of these imports

    with report_file_errors(f"cannot import {source} into {directory}"):
        check_output_directory(
            directory, is_managed, lambda: _read_earlier_files(source, tokenizer_source, directory)
        )
        kernels = Kernels(min(get_core_count(), MAX_THREAD_COUNT) if quantization else 1)
        checkpoint = open_checkpoint(source, directory)
        config = select_config(checkpoint, input_type, quantization)
        refusal = ""
        if tokenizer_source is None:
            tokenizer_files, refusal = _select_tokenizer_files(
                checkpoint, allows_original_tokenizer
            )
        else:
            tokenizer_files = read_tokenizer_files(open_repository(tokenizer_source))

        layers_directory = directory / LAYERS_DIRECTORY_NAME
        for path in layers_directory.glob(PARTIAL_LAYER_GLOB):
            path.unlink()
        # The layers of a killed import are replaced, so they need no further space.
        existing_bytes = sum(path.stat().st_size for path in layers_directory.glob("*.bin"))
        check_disk_space(
            checkpoint.repository.count_download_bytes(checkpoint.weight_file_names),
            directory,
            count_model_bytes(config) - existing_bytes,
            reserved_bytes,
        )
        _write_tokenizer_files(directory, tokenizer_files)
        save_refusal(directory, refusal)
        if saves_original_tokenizer and isinstance(checkpoint, SafetensorsCheckpoint):
            original_files = read_tokenizer_files(checkpoint.repository, applies_config=False)
            for name, original_name in ORIGINAL_FILE_NAMES.items():
                if original_files[name] != tokenizer_files[name]:
                    (directory / original_name).write_bytes(original_files[name])
                    sync_file(directory / original_name)
        for file_name in checkpoint.weight_file_names:
            if size_bytes := checkpoint.repository.count_download_bytes([file_name]):
                logger.info("downloading %s (%s)", file_name, format_size(size_bytes))
                checkpoint.repository.fetch_file(file_name)
        layers = _write_layers(checkpoint, config, layers_directory, kernels)
        manifest = create_manifest(checkpoint, config, layers, kernels)
        write_manifest(directory, manifest)
    return manifest


def _read_earlier_files(
    source: str, tokenizer_source: str | None, directory: Path
) -> dict[str, bytes]:
    """Return the original tokenizer's files, with which an unmarked import of `source` began."""
    if tokenizer_source is not None:
        if (path := Path(tokenizer_source).expanduser()).exists() and directory.samefile(path):
            return {}  # these are the user's originals
        repository = open_repository(tokenizer_source)
    elif isinstance(checkpoint := open_checkpoint(source, directory), SafetensorsCheckpoint):
        repository = checkpoint.repository
    else:
        return checkpoint.read_tokenizer_files()
    return read_tokenizer_files(repository, applies_config=False)


def _select_tokenizer_files(
    checkpoint: Checkpoint, allows_original: bool
) -> tuple[dict[str, bytes], str]:
    """Return the files, and the error of the settings if the files omit them.

    A pool with the original tokenizer can have a checkpoint whose settings are refused.
    """
    try:
        return checkpoint.read_tokenizer_files(), ""
    except ModelError as error:
        if not (allows_original and isinstance(checkpoint, SafetensorsCheckpoint)):
            raise
        files = read_tokenizer_files(checkpoint.repository, applies_config=False)
        logger.warning("%s; importing tokenizer.json unchanged", error)
        return files, str(error)


def is_import_current(source: str, directory: Path, compares_settings: bool = True) -> bool:
    """Return whether importing `source` with the default options would reproduce `directory`."""
    manifest, kernels = read_manifest(directory), Kernels(1)
    checkpoint = open_checkpoint(source, directory)
    config = select_config(checkpoint, "F32", None)
    converter = LayerConverter(checkpoint, config, kernels)
    expected = create_manifest(checkpoint, config, manifest.layers, kernels)
    if compares_settings and (
        (expected.digest, expected.max_context_tokens)
        != (manifest.digest, manifest.max_context_tokens)
        or compute_tokenizer_digest(directory) not in _list_tokenizer_digests(checkpoint)
    ):
        return False
    return manifest.layer_count == config.layer_count and all(
        hash_layer_blob(converter.convert_layer(index)) == layer
        for index, layer in enumerate(manifest.layers)
    )


def _list_tokenizer_digests(checkpoint: Checkpoint) -> Iterator[str]:
    """Yield the tokenizer digests that a current import of `checkpoint` may have.

    An import with the original tokenizer is current too, because a pool can depend on it.
    """
    if isinstance(checkpoint, SafetensorsCheckpoint):
        files = read_tokenizer_files(checkpoint.repository, applies_config=False)
        yield hash_tokenizer_files(files)
    yield hash_tokenizer_files(checkpoint.read_tokenizer_files())  # can refuse the checkpoint


def restore_layer_files(source: str, directory: Path, layer_indexes: list[int]) -> None:
    """Convert those layers again, for a `directory` that was imported with the default options."""
    with report_file_errors(f"cannot import {source} into {directory}"):
        layers, checkpoint = read_manifest(directory).layers, open_checkpoint(source, directory)
        check_disk_space(
            checkpoint.repository.count_download_bytes(checkpoint.weight_file_names),
            directory,
            sum(layers[index].size_bytes for index in layer_indexes),
        )
        converter = LayerConverter(checkpoint, select_config(checkpoint, "F32", None), Kernels(1))
        for index in layer_indexes:
            layer = write_layer_blob(
                directory / LAYERS_DIRECTORY_NAME, converter.convert_layer(index)
            )
            path = get_layer_path(directory / LAYERS_DIRECTORY_NAME, layer)
            if layer not in layers:
                path.unlink()
                raise ModelError(f"layer {index} of {source} differs from its import {directory}")
            sync_file(path)


def count_model_bytes(config: LlamaConfig) -> int:
    return sum(get_blob_bytes(config, index) for index in range(config.layer_count))


def create_manifest(
    checkpoint: Checkpoint,
    config: LlamaConfig,
    layers: tuple[LayerFile, ...],
    kernels: Kernels | None,
) -> ModelManifest:
    """Return the manifest of an import. Without `kernels`, the known answer is empty."""
    return ModelManifest(
        name=checkpoint.name,
        backend="llama",
        digest=compute_digest(config, layers, checkpoint.end_token_ids),
        layers=layers,
        activation_bytes=config.activation_bytes,
        cache_bytes_per_token=config.cache_bytes_per_token,
        max_context_tokens=checkpoint.max_context_tokens,
        vocabulary_size=config.vocabulary_size,
        end_token_ids=checkpoint.end_token_ids,
        known_answer=LlamaBackend(config, kernels).compute_known_answer() if kernels else "",
        config=msgspec.json.decode(msgspec.json.encode(config)),
        revision=checkpoint.repository.revision,
    )


def _write_tokenizer_files(directory: Path, files: dict[str, bytes]) -> None:
    from layerpool.models.tokenizer import ModelTokenizer

    hash_tokenizer_files(files)  # raises ModelError for a file that is not text
    claim_output_directory(directory)
    for file_name in (CHAT_TEMPLATE_FILE_NAME, *ORIGINAL_FILE_NAMES.values()):
        (directory / file_name).unlink(missing_ok=True)  # of an interrupted import
    for file_name, content in files.items():
        (directory / file_name).write_bytes(content)
    ModelTokenizer(directory)  # raises ModelError for an invalid file


def _write_layers(
    checkpoint: Checkpoint, config: LlamaConfig, layers_directory: Path, kernels: Kernels
) -> tuple[LayerFile, ...]:
    """Convert each layer, and write its file to `layers_directory`.

    A failure removes the directory, unless it existed, and so leaves no full disk behind.

    Each layer is converted twice, since its digest would certify a fault of this machine.
    """
    converter, second_converter = (LayerConverter(checkpoint, config, kernels) for _ in range(2))
    layers = []
    with contextlib.ExitStack() as cleanup, _report_progress(count_model_bytes(config)) as advance:
        if not layers_directory.exists():
            cleanup.callback(shutil.rmtree, layers_directory, ignore_errors=True)
        for index in range(config.layer_count):
            chunks = map(advance, converter.convert_layer(index))
            layers.append(write_layer_blob(layers_directory, chunks))
            if hash_layer_blob(second_converter.convert_layer(index)) != layers[-1]:
                get_layer_path(layers_directory, layers[-1]).unlink()
                raise ModelError(
                    f"two conversions of layer {index} of {checkpoint.repository.source} differ; "
                    "if its files have not changed meanwhile, test this machine's memory"
                )
        for file_name in checkpoint.weight_file_names:  # last, to cover a change while it was read
            checkpoint.repository.verify_file(file_name)
        cleanup.pop_all()
    return tuple(layers)


@contextlib.contextmanager
def _report_progress(total_bytes: int) -> Iterator[Callable[[bytes], bytes]]:
    """Yield a function that counts a chunk and returns it. Without a terminal, it logs."""
    from rich.console import Console
    from rich.progress import DownloadColumn, Progress

    console = Console(stderr=True)
    columns = (*Progress.get_default_columns(), DownloadColumn())
    step_bytes = max(total_bytes // LOGGED_PROGRESS_STEP_COUNT, 1 << 24)
    written_bytes = 0

    def count_chunk(chunk: bytes) -> bytes:
        nonlocal written_bytes
        written_bytes += len(chunk)
        progress.update(task, completed=written_bytes)
        if not console.is_terminal and written_bytes % step_bytes < len(chunk):
            logger.info("converted %s of %s", format_size(written_bytes), format_size(total_bytes))
        return chunk

    with Progress(*columns, console=console, disable=not console.is_terminal) as progress:
        task = progress.add_task("Converting", total=total_bytes)
        yield count_chunk
