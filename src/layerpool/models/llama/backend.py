"""Creates the layers of an imported checkpoint."""

from __future__ import annotations

from collections.abc import Iterator

import msgspec
import numpy as np
from blake3 import blake3

from layerpool.models.checksums import BlobChecksums, CheckedRows, RowRange
from layerpool.models.files import ModelError
from layerpool.models.interface import (
    BLOCK_TOKEN_COUNT,
    BatchLayout,
    ByteArray,
    ModelManifest,
    SamplingParameters,
)
from layerpool.models.llama.blobs import (
    get_blob_bytes,
    list_row_ranges,
    list_sections,
)
from layerpool.models.llama.config import LlamaConfig
from layerpool.models.llama.kernels import Kernels
from layerpool.models.llama.layer import LlamaLayer
from layerpool.models.llama.manifest import parse_config
from layerpool.models.llama.probe_layers import create_probe_layer
from layerpool.models.llama.random_weights import generate_section
from layerpool.models.llama.weights import QUANTIZED_TYPES


class LlamaBackend:
    """Implements `Backend`."""

    def __init__(self, config: LlamaConfig, kernels: Kernels) -> None:
        self.config = config
        self.kernels = kernels
        self.row_checksum_function = kernels.compute_row_checksums

    def list_row_ranges(self, layer_index: int) -> list[RowRange]:
        return list_row_ranges(self.config, layer_index)

    def load_layer(
        self, layer_index: int, weights: ByteArray, checksums: BlobChecksums
    ) -> LlamaLayer:
        if weights.nbytes != (expected_bytes := get_blob_bytes(self.config, layer_index)):
            raise ModelError(
                f"layer {layer_index} has {weights.nbytes} bytes; expected {expected_bytes}"
            )
        sections = list_sections(self.config, layer_index)
        views = dict(zip(sections, checksums.split_blob(weights), strict=True))
        return LlamaLayer(self.config, self.kernels, views)

    def create_probe_layer(self) -> LlamaLayer:
        return create_probe_layer(self.config, self.kernels)

    def set_thread_count(self, thread_count: int) -> None:
        self.kernels.set_thread_count(thread_count)

    def set_spare_memory(self, size_bytes: int) -> None:
        self.kernels.set_spare_memory(size_bytes)

    def compute_known_answer(self) -> str:
        """Run a small one-layer model with this model's head size and RoPE, in each weight type."""
        hasher = blake3()
        for weight_type in sorted({self.config.weight_type, *self.config.tensor_types.values()}):
            has_blocks = weight_type in QUANTIZED_TYPES or self.config.expert_count > 0
            config = msgspec.structs.replace(
                self.config,
                weight_type=weight_type,
                tensor_types={},
                layer_count=1,
                vocabulary_size=100,
                hidden_size=64 if has_blocks else 48,
                intermediate_size=544 if has_blocks else 528,
                query_head_count=4,
                key_head_count=2,
                expert_count=min(self.config.expert_count, 5),
                active_expert_count=min(self.config.active_expert_count, 3),
            )
            for result in self._run_small_model(config):
                hasher.update(result)
        return hasher.hexdigest()

    def _run_small_model(self, config: LlamaConfig) -> Iterator[bytes]:
        sections = {
            section: CheckedRows.trust_rows(generate_section(section))
            for section in list_sections(config, 0)
        }
        layer = LlamaLayer(config, self.kernels, sections)
        block_tables = np.array([[2, 0], [1, 3]], np.int32)
        cache = np.zeros((4 * BLOCK_TOKEN_COUNT, config.cache_bytes_per_token), np.uint8)
        for start_positions, token_counts in (([0, 0], [37, 4]), ([37, 4], [1, 1])):
            layout = BatchLayout(
                np.array(start_positions, np.int64), np.array(token_counts, np.int64), block_tables
            )
            indexes = list(range(sum(token_counts)))
            output = layer.forward(layer.embed(np.array(indexes, np.int64)), layout, cache)
            parameters = [SamplingParameters(index, 0.8, 0.9, 40) for index in indexes]
            yield output.tobytes() + layer.compute_logits(output).tobytes()
            yield msgspec.json.encode(layer.sample(output, parameters, indexes))
        yield cache.tobytes()

    def get_statistics(self) -> dict[str, float]:
        return {}


def create_backend(manifest: ModelManifest, thread_count: int) -> LlamaBackend:
    return LlamaBackend(parse_config(manifest), Kernels(thread_count))
