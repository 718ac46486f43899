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
    Section,
    get_blob_bytes,
    list_decoder_sections,
    list_row_ranges,
    list_sections,
)
from layerpool.models.llama.config import LlamaConfig
from layerpool.models.llama.kernels import Kernels
from layerpool.models.llama.layer import LlamaLayer
from layerpool.models.llama.manifest import parse_config
from layerpool.models.llama.matrices import pack_panels
from layerpool.models.llama.weights import QUANTIZED_TYPES, list_field_sizes

PROBE_WEIGHT_BYTES = 48 << 20
"""Larger than most last-level caches, so that a probe is memory-bound where a real layer is."""


class LlamaBackend:
    """Implements `Backend`."""

    def __init__(self, config: LlamaConfig, kernels: Kernels) -> None:
        self.config = config
        self.kernels = kernels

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
        """Return a layer whose matrices share one buffer, and repeat its panels if necessary."""
        sections = list_decoder_sections(self.config, self.config.layer_count // 2)
        size_bytes = min(PROBE_WEIGHT_BYTES, max(section.data_bytes for section in sections))
        size_bytes = max(size_bytes, *(section.stored_shape[1] for section in sections))
        # Untouched zero pages would all map to one physical page, which is always in the cache.
        buffer = np.full(size_bytes // 2, 0x2000, np.uint16).view(np.uint8)
        views = {}
        for section in sections:
            row_count, row_bytes = section.stored_shape
            row_count = min(row_count, len(buffer) // row_bytes)
            views[section] = CheckedRows.trust_rows(
                RowRange(0, row_count, row_bytes).get_rows(buffer)
            )
        return LlamaLayer(self.config, self.kernels, views)

    def set_thread_count(self, thread_count: int) -> None:
        self.kernels.set_thread_count(thread_count)

    def compute_known_answer(self) -> str:
        """Run a small one-layer model with this model's head size and RoPE, in each weight type."""
        hasher = blake3()
        for weight_type in sorted({self.config.weight_type, *self.config.tensor_types.values()}):
            is_quantized = weight_type in QUANTIZED_TYPES
            config = msgspec.structs.replace(
                self.config,
                weight_type=weight_type,
                tensor_types={},
                layer_count=1,
                vocabulary_size=100,
                hidden_size=64 if is_quantized else 48,
                intermediate_size=544 if is_quantized else 528,
                query_head_count=4,
                key_head_count=2,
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


def generate_section(section: Section) -> ByteArray:
    """Return pseudorandom weights of either sign and of magnitudes around 1 or below."""
    random_bytes = blake3(section.name.encode()).digest(section.data_bytes)
    data = np.frombuffer(random_bytes, np.uint8).reshape(section.stored_shape)
    if section.weight_type not in QUANTIZED_TYPES:
        # In float32, the upper half of each value is a bfloat16.
        minimum, binade_size = (0x3000, 0x400) if section.weight_type == "F16" else (0x3E00, 0x80)
        words = data.view("<u2")
        words = (words & 0x8000) | (minimum + words % (3 * binade_size))
        return np.asarray(words, np.uint16).view(np.uint8)
    field_sizes = np.array(list_field_sizes(section.weight_type, section.row_size))
    rows = data.reshape(-1, field_sizes.sum()).copy()
    exponent_bytes = {"Q8_0": 0x1C, "Q4_0": 0x2C, "Q4_K": 0x0C}  # of the float16 scales
    rows[:, field_sizes.cumsum()[field_sizes == 2] - 1] = exponent_bytes[section.weight_type]
    if section.matrix_format is None:
        return rows
    return pack_panels(rows, section.row_size, section.matrix_format)


def create_backend(manifest: ModelManifest, thread_count: int) -> LlamaBackend:
    return LlamaBackend(parse_config(manifest), Kernels(thread_count))
