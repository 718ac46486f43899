"""Reports what a model needs, without downloading its weights."""

from __future__ import annotations

from collections import Counter
from pathlib import Path
from typing import NamedTuple

from layerpool.models.files import MANIFEST_FILE_NAME, ModelError, read_manifest
from layerpool.models.interface import MIN_CONTEXT_TOKENS, LayerFile, ModelManifest
from layerpool.models.llama.blobs import get_blob_bytes, list_sections
from layerpool.models.llama.config import InputType
from layerpool.models.llama.conversion import Quantization, select_config
from layerpool.models.llama.disk_space import format_size
from layerpool.models.llama.importer import create_manifest, open_checkpoint
from layerpool.models.llama.repository import locate_gguf_files


class Inspection(NamedTuple):
    lines: dict[str, str]  # of `layerpool model inspect`, by label
    manifest: ModelManifest | None  # a checkpoint's has no layer digests and no known answer


def inspect_source(
    source: str, quantization: Quantization | None, input_type: InputType = "F32"
) -> Inspection:
    """Describe `source`, which is a checkpoint or a model directory."""
    if (Path(source) / MANIFEST_FILE_NAME).exists():
        if quantization or input_type != "F32":
            raise ModelError(
                f"{source} is already imported; --quantize and --input-type need its checkpoint"
            )
        manifest = read_manifest(Path(source))
        sizes = [layer.size_bytes for layer in manifest.layers]
        lines = (
            _describe_name(manifest.name, manifest.revision)
            | {"Digest": manifest.digest}
            | _describe_memory(sizes, manifest.cache_bytes_per_token, manifest.max_context_tokens)
        )
        return Inspection(lines, manifest)
    if gguf_files := locate_gguf_files(source):
        repository, file_names = gguf_files
        if download_bytes := repository.count_download_bytes(file_names):
            lines = _describe_name(source, repository.revision) | {
                "Download": format_size(download_bytes),
                "Weights": "about as large; a GGUF file's metadata is read after the download",
            }
            return Inspection(lines, None)
    checkpoint = open_checkpoint(source, Path())
    config = select_config(checkpoint, input_type, quantization)
    sizes = [get_blob_bytes(config, index) for index in range(config.layer_count)]
    type_counts: Counter[str] = Counter()
    for index in range(config.layer_count):
        for section in list_sections(config, index):
            type_counts[section.weight_type] += section.row_count * section.row_size
    shares = [(name, count / type_counts.total()) for name, count in type_counts.most_common()]
    download_bytes = checkpoint.repository.count_download_bytes(checkpoint.weight_file_names)
    lines = (
        _describe_name(checkpoint.name, checkpoint.repository.revision)
        | {
            "Weight types": ", ".join(
                f"{name} {share:.0%}" for name, share in shares if share >= 0.005
            ),
            "Download": format_size(download_bytes) if download_bytes else "none",
            "Disk for the import": format_size(download_bytes + sum(sizes)),
        }
        | _describe_memory(sizes, config.cache_bytes_per_token, checkpoint.max_context_tokens)
    )
    layers = tuple(LayerFile(size_bytes, "") for size_bytes in sizes)
    return Inspection(lines, create_manifest(checkpoint, config, layers, None))


def _describe_name(name: str, revision: str) -> dict[str, str]:
    return {"Model": name} | ({"Revision": revision} if revision else {})


def _describe_memory(
    layer_sizes: list[int], cache_bytes_per_token: int, max_context_tokens: int
) -> dict[str, str]:
    token_bytes = cache_bytes_per_token * len(layer_sizes)
    min_token_count = min(MIN_CONTEXT_TOKENS, max_context_tokens)
    min_bytes = sum(layer_sizes) + min_token_count * token_bytes
    full_bytes = sum(layer_sizes) + max_context_tokens * token_bytes
    node_bytes = max(layer_sizes) + min_token_count * cache_bytes_per_token
    return {
        "Weights": f"{format_size(sum(layer_sizes))} in {len(layer_sizes)} layers",
        "Cache": f"{format_size(1000 * token_bytes)} for 1,000 tokens",
        "Pool memory, minimum": f"{format_size(min_bytes)} at {min_token_count:,} tokens",
        "Pool memory, full context": f"{format_size(full_bytes)} at {max_context_tokens:,} tokens",
        "The same with standbys": format_size(2 * full_bytes),
        "Largest layer with its cache": format_size(node_bytes),
    }
