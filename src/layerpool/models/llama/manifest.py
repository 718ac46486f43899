"""What a checkpoint's manifest must state, given its config."""

from __future__ import annotations

import msgspec

from layerpool.models.files import ModelError, compute_model_digest
from layerpool.models.interface import LayerFile, ModelManifest
from layerpool.models.llama.config import FORMAT_VERSIONS, LlamaConfig


def parse_config(manifest: ModelManifest) -> LlamaConfig:
    version = manifest.config.get("format_version")
    if version not in FORMAT_VERSIONS:
        raise ModelError(
            f"model {manifest.name} has llama format_version {version}; "
            f"expected {FORMAT_VERSIONS[0]} to {FORMAT_VERSIONS[-1]}. Import the checkpoint again."
        )
    try:
        return msgspec.convert(manifest.config, LlamaConfig)
    except msgspec.ValidationError as error:
        raise ModelError(f"invalid config in the manifest of {manifest.name}: {error}") from error


def compute_digest(
    config: LlamaConfig, layers: tuple[LayerFile, ...], end_token_ids: tuple[int, ...]
) -> str:
    return compute_model_digest("llama", config, layers, end_token_ids)


def derive_manifest(manifest: ModelManifest, is_exhaustive: bool) -> ModelManifest:
    """Return `manifest` with the digest and the sizes that follow from its other fields."""
    config = parse_config(manifest)
    return msgspec.structs.replace(
        manifest,
        digest=compute_digest(config, manifest.layers, manifest.end_token_ids),
        activation_bytes=config.activation_bytes,
        cache_bytes_per_token=config.cache_bytes_per_token,
        vocabulary_size=config.vocabulary_size,
    )
