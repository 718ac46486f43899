"""Writes the directory of a synthetic model."""

from __future__ import annotations

from pathlib import Path

import msgspec

from layerpool.models.files import (
    LAYERS_DIRECTORY_NAME,
    MANIFEST_FILE_NAME,
    ModelError,
    check_output_directory,
    claim_output_directory,
    compute_model_digest,
    compute_tokenizer_digest,
    hash_layer_blob,
    hash_tokenizer_files,
    read_manifest,
    report_file_errors,
    write_layer_blob,
    write_manifest,
)
from layerpool.models.interface import LayerFile, ModelManifest
from layerpool.models.synthetic.backend import compute_known_answer
from layerpool.models.synthetic.config import SyntheticConfig, parse_config
from layerpool.models.synthetic.vocabulary import (
    END_TOKEN_ID,
    VOCABULARY_SIZE,
    build_tokenizer_files,
)
from layerpool.models.synthetic.weights import generate_weights

_BYTES_PER_PROCESS = 500_000_000  # less work does not repay the start of a process


def create_model(
    directory: Path, config: SyntheticConfig, name: str = "synthetic", write_weights: bool = True
) -> ModelManifest:
    """Create a model in `directory`. Without `write_weights`, only the digests are computed.

    Only a synthetic model with unmodified tokenizer files is replaced. Its layer files stay.
    """
    with report_file_errors(f"cannot create a model in {directory}"):
        if not _has_synthetic_model(directory):
            check_output_directory(directory)
        claim_output_directory(directory)
        layers_directory = directory / LAYERS_DIRECTORY_NAME if write_weights else None
        manifest = _create_manifest(config, name, layers_directory)
        for file_name, content in build_tokenizer_files().items():
            (directory / file_name).write_text(content, "utf-8")
        write_manifest(directory, manifest)
    return manifest


def _has_synthetic_model(directory: Path) -> bool:
    return (
        (directory / MANIFEST_FILE_NAME).exists()
        and read_manifest(directory).backend == "synthetic"
        and compute_tokenizer_digest(directory)
        == hash_tokenizer_files(
            {name: content.encode() for name, content in build_tokenizer_files().items()}
        )
    )


def _create_manifest(
    config: SyntheticConfig, name: str, layers_directory: Path | None
) -> ModelManifest:
    """Return the manifest, and write the layer files unless `layers_directory` is None."""
    from layerpool.models.parallel import get_core_count, run_tasks  # workers do not need it

    model_bytes = config.layer_count * config.layer_weight_bytes
    layers = run_tasks(
        _create_layer,
        [(config, layer_index, layers_directory) for layer_index in range(config.layer_count)],
        min(get_core_count(), model_bytes // _BYTES_PER_PROCESS),
        "Creating layers",
    )
    return _build_manifest(config, name, layers, compute_known_answer())


def derive_manifest(manifest: ModelManifest, is_exhaustive: bool) -> ModelManifest:
    """Return what `manifest` must be, given its config, its layers and its known answer.

    With `is_exhaustive`, the first layer is hashed, since no digest contains the seed itself.
    """
    config = parse_config(manifest.config)
    size_bytes = config.layer_weight_bytes
    layers = [LayerFile(size_bytes, layer.digest) for layer in manifest.layers]
    if config.layer_count != len(layers):
        raise ModelError(f"layer_count is {config.layer_count}; expected {len(layers)}")
    if is_exhaustive and layers[0] == manifest.layers[0]:
        layers[0] = _create_layer(config, 0, None)
    expected = _build_manifest(config, manifest.name, layers, manifest.known_answer)
    token_count = manifest.max_context_tokens  # a pool may serve another context than the config's
    return msgspec.structs.replace(expected, config=manifest.config, max_context_tokens=token_count)


def _build_manifest(
    config: SyntheticConfig, name: str, layers: list[LayerFile], known_answer: str
) -> ModelManifest:
    tokenizer_files = build_tokenizer_files()
    sizes = (config.activation_bytes, config.cache_bytes_per_token)
    return ModelManifest(
        name=name,
        backend="synthetic",
        digest=compute_model_digest("synthetic", known_answer, sizes, layers, tokenizer_files),
        layers=tuple(layers),
        activation_bytes=config.activation_bytes,
        cache_bytes_per_token=config.cache_bytes_per_token,
        max_context_tokens=config.max_context_tokens,
        vocabulary_size=VOCABULARY_SIZE,
        end_token_ids=(END_TOKEN_ID,),
        known_answer=known_answer,
        config=msgspec.to_builtins(config, str_keys=True),
    )


def _create_layer(
    config: SyntheticConfig, layer_index: int, layers_directory: Path | None
) -> LayerFile:
    chunks = generate_weights(config.seed, layer_index, 0, config.layer_weight_bytes)
    if layers_directory is None:
        return hash_layer_blob(chunks)
    return write_layer_blob(layers_directory, chunks)
