"""Synthetic models and their layer files, kept in the user's cache directory between runs."""

from __future__ import annotations

import os
import shutil
import tempfile
from pathlib import Path

import platformdirs
from filelock import FileLock

from layerpool.models.directory import ModelDirectory
from layerpool.models.files import (
    LAYERS_DIRECTORY_NAME,
    MANIFEST_FILE_NAME,
    compute_model_digest,
    get_layer_path,
)
from layerpool.models.synthetic import SyntheticConfig, create_model
from layerpool.testbed.scenario import ModelTable

MODEL_NAME = "synthetic"
MODEL_SEED = 0  # the same for all scenarios, so that they share layer files
MAX_CACHED_MODEL_BYTES = 10_000_000_000


def get_cache_directory() -> Path:
    directory = platformdirs.user_cache_path("layerpool") / "testbed"
    directory.mkdir(parents=True, exist_ok=True)
    return directory


def create_synthetic_model(directory: Path, table: ModelTable, scale: int = 1) -> None:
    """Write the model of `table` without layer files, with its byte sizes divided by `scale`."""
    config = SyntheticConfig(
        layer_count=table.layer_count,
        layer_weight_bytes=table.layer_weight_bytes,
        cache_bytes_per_token=table.cache_bytes_per_token,
        activation_bytes=table.activation_bytes,
        max_context_tokens=table.max_context_tokens,
        batch_cost_ms=table.batch_cost_ms,
        token_cost_ms=table.token_cost_ms,
        context_cost_ms=table.context_cost_ms,
        layer_cost_factors={int(key): value for key, value in table.layer_cost_factors.items()},
        seed=MODEL_SEED,
    )
    create_model(directory, config.divide_byte_sizes(scale), MODEL_NAME, write_weights=False)


def get_cached_model(table: ModelTable, scale: int) -> Path:
    """Return the directory of the model of `table`, which is created on first use."""
    # The manifest of a minimal model changes with the kernel, which invalidates old entries.
    key = compute_model_digest(table, scale, _compute_kernel_version())[:16]
    directory = get_cache_directory() / f"model-{key}"
    with FileLock(directory.with_suffix(".lock")):
        if not (directory / MANIFEST_FILE_NAME).exists():
            shutil.rmtree(directory, ignore_errors=True)
            create_synthetic_model(directory, table, scale)
    return directory


def _compute_kernel_version() -> str:
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "model"
        create_synthetic_model(path, ModelTable(1, 1 << 20, 256, 256, 64, 0.0, 0.0, 0.0))
        return compute_model_digest((path / MANIFEST_FILE_NAME).read_text())


def copy_without_layers(model_path: Path, output_directory: Path) -> None:
    shutil.rmtree(output_directory, ignore_errors=True)
    shutil.copytree(
        model_path, output_directory, ignore=shutil.ignore_patterns(LAYERS_DIRECTORY_NAME)
    )


def link_or_copy(source: str | Path, destination: str | Path) -> None:
    """Layer files are immutable, so they are hard-linked; other files are copied."""
    try:
        if Path(source).parent.name == LAYERS_DIRECTORY_NAME and Path(source).suffix == ".bin":
            os.link(source, destination)
        else:
            shutil.copy2(source, destination)
    except (FileNotFoundError, FileExistsError):  # the running process changed its directory
        pass


def preload_layer(
    model: ModelDirectory, layer_index: int, data_directory: Path, use_cache: bool
) -> None:
    """Put a layer's file on a worker's disk. `use_cache` needs one file system for both."""
    layer = model.manifest.layers[layer_index]
    layers_directory = data_directory / LAYERS_DIRECTORY_NAME
    if get_layer_path(layers_directory, layer).exists():
        return
    if not use_cache or model.manifest.weight_bytes > MAX_CACHED_MODEL_BYTES:
        model.extract_layer(layer_index, layers_directory)
        return
    cached_path = get_layer_path(get_cache_directory() / LAYERS_DIRECTORY_NAME, layer)
    if not cached_path.exists():
        model.extract_layer(layer_index, cached_path.parent)
    layers_directory.mkdir(exist_ok=True)
    link_or_copy(cached_path, get_layer_path(layers_directory, layer))
