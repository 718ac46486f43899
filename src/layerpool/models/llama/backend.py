"""Creates the layers of an imported checkpoint."""

from __future__ import annotations

import math

import msgspec
import numpy as np
from blake3 import blake3

from layerpool.models.files import ModelError
from layerpool.models.interface import (
    BLOCK_TOKEN_COUNT,
    BatchLayout,
    ByteArray,
    ModelManifest,
    SamplingParameters,
)
from layerpool.models.llama.blobs import list_decoder_sections, list_sections, split_blob
from layerpool.models.llama.config import FORMAT_VERSION, LlamaConfig, WeightType
from layerpool.models.llama.kernels import Kernels
from layerpool.models.llama.layer import LlamaLayer
from layerpool.models.llama.matrices import WordArray

PROBE_WEIGHT_BYTES = 48 << 20
"""Larger than most last-level caches, so that a probe is memory-bound where a real layer is."""


class LlamaBackend:
    """Implements `Backend`."""

    def __init__(self, config: LlamaConfig, kernels: Kernels) -> None:
        self.config = config
        self.kernels = kernels

    def load_layer(self, layer_index: int, weights: ByteArray) -> LlamaLayer:
        return LlamaLayer(self.config, self.kernels, split_blob(self.config, layer_index, weights))

    def create_probe_layer(self) -> LlamaLayer:
        """Return a layer whose matrices share one buffer, and repeat its panels if necessary."""
        sections = list_decoder_sections(self.config, 0)
        size_bytes = min(PROBE_WEIGHT_BYTES, max(section.data_bytes for section in sections))
        row_sizes = [math.prod(section.stored_shape[1:]) for section in sections]
        # Untouched zero pages would all map to one physical page, which is always in the cache.
        words = np.full(max(size_bytes // 2, *row_sizes), 0x2000, np.uint16)
        views = {}
        for section, row_size in zip(sections, row_sizes, strict=True):
            row_count = min(section.stored_shape[0], len(words) // row_size)
            views[section] = words[: row_count * row_size].reshape(-1, *section.stored_shape[1:])
        return LlamaLayer(self.config, self.kernels, views)

    def compute_known_answer(self) -> str:
        """Run a small one-layer model with this model's weight type, head size and RoPE."""
        config = msgspec.structs.replace(
            self.config,
            layer_count=1,
            vocabulary_size=100,
            hidden_size=48,
            intermediate_size=528,
            query_head_count=4,
            key_head_count=2,
        )
        sections = {
            section: _generate_weights(section.name, section.stored_shape, config.weight_type)
            for section in list_sections(config, 0)
        }
        layer = LlamaLayer(config, self.kernels, sections)
        block_tables = np.array([[2, 0], [1, 3]], np.int32)
        cache = np.zeros((4 * BLOCK_TOKEN_COUNT, config.cache_bytes_per_token), np.uint8)
        hasher = blake3()
        for start_positions, token_counts in (([0, 0], [37, 4]), ([37, 4], [1, 1])):
            layout = BatchLayout(
                np.array(start_positions, np.int64), np.array(token_counts, np.int64), block_tables
            )
            indexes = list(range(sum(token_counts)))
            output = layer.forward(layer.embed(np.array(indexes, np.int64)), layout, cache)
            parameters = [SamplingParameters(index, 0.8, 0.9, 40) for index in indexes]
            hasher.update(output.tobytes() + layer.compute_logits(output).tobytes())
            hasher.update(msgspec.json.encode(layer.sample(output, parameters, indexes)))
        return hasher.update(cache.tobytes()).hexdigest()

    def get_statistics(self) -> dict[str, float]:
        return {}


def _generate_weights(seed: str, shape: tuple[int, ...], weight_type: WeightType) -> WordArray:
    """Return pseudorandom weights of either sign, with magnitudes in [0.125, 1)."""
    words = np.frombuffer(blake3(seed.encode()).digest(2 * math.prod(shape)), "<u2").reshape(shape)
    minimum, binade_size = (0x3E00, 0x80) if weight_type == "BF16" else (0x3000, 0x400)
    return np.asarray((words & 0x8000) | (minimum + words % (3 * binade_size)), np.uint16)


def create_backend(manifest: ModelManifest, thread_count: int) -> LlamaBackend:
    version = manifest.config.get("format_version")
    if version != FORMAT_VERSION:
        raise ModelError(
            f"model {manifest.name} has llama format_version {version}; expected {FORMAT_VERSION}. "
            "Import the checkpoint again."
        )
    try:
        config = msgspec.convert(manifest.config, LlamaConfig)
    except msgspec.ValidationError as error:
        raise ModelError(f"invalid config in the manifest of {manifest.name}: {error}") from error
    return LlamaBackend(config, Kernels(thread_count))
