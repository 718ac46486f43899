"""Rescales each layer's channels before quantization, without changing the layer's function.

An input channel with large activations amplifies the rounding errors of its weights. Its weights
are multiplied by the square root of its relative magnitude, and whatever produces the channel is
divided by it. Pseudorandom tokens reveal those channels as well as text does; see
journal/quantization.md. The exact kernels compute the magnitudes, so every machine agrees on them.
"""

from __future__ import annotations

from dataclasses import dataclass

import numpy as np
from blake3 import blake3

from layerpool.models.checksums import CheckedRows
from layerpool.models.interface import BLOCK_TOKEN_COUNT, BatchLayout, ByteArray
from layerpool.models.llama.blobs import Section
from layerpool.models.llama.config import ROUTER_TENSOR_SUFFIX, LlamaConfig
from layerpool.models.llama.decoder import Decoder
from layerpool.models.llama.kernels import Kernels
from layerpool.models.llama.weights import FloatArray

SEQUENCE_COUNT = 2
SEQUENCE_LENGTH = 128
COMMON_TOKEN_COUNT = 20_000
RELATIVE_MAGNITUDE_RANGE = (1 / 16, 64)


@dataclass(frozen=True)
class Rescaling:
    """Multiplies a tensor's columns, and divides its rows. A vector has only columns."""

    column_factors: FloatArray
    row_divisors: FloatArray | None = None

    def apply_to_rows(self, weights: FloatArray, start_row: int) -> FloatArray:
        weights = weights * self.column_factors
        if self.row_divisors is not None:
            weights /= self.row_divisors[start_row : start_row + len(weights), None]
        return weights


def list_calibration_tokens(vocabulary_size: int) -> list[int]:
    """A vocabulary lists its control tokens first, and then its most common ones."""
    first_id = vocabulary_size // 64
    id_count = min(COMMON_TOKEN_COUNT, vocabulary_size - first_id)
    words = blake3(b"calibration").digest(4 * SEQUENCE_COUNT * SEQUENCE_LENGTH)
    return [first_id + int(word) % id_count for word in np.frombuffer(words, "<u4")]


class Calibrator:
    """Passes the embeddings of the calibration tokens through the layers, in ascending order."""

    def __init__(self, config: LlamaConfig, kernels: Kernels, embeddings: FloatArray) -> None:
        self._config, self._kernels = config, kernels
        self._hidden = embeddings

    def calibrate_layer(
        self, layer_index: int, sections: dict[Section, ByteArray]
    ) -> dict[str, Rescaling]:
        """Run the next layer's original `sections`, and return the rescalings by tensor name."""
        config = self._config
        mean_squares = self._measure_inputs(sections)
        # The query heads of a group read the same values, so they share their factors.
        heads = mean_squares["attention_output"].reshape(
            config.key_head_count, -1, config.head_size
        )
        value_factors = _compute_factors(_sum_rows(heads.swapaxes(0, 1)))
        output_factors = np.broadcast_to(value_factors[:, None], heads.shape).ravel()
        attention_factors = _compute_factors(mean_squares["query_key_value"])
        mlp_factors = _compute_factors(mean_squares["gate_up"])
        rescalings = {
            "input_layernorm.weight": Rescaling(np.reciprocal(attention_factors)),
            "self_attn.q_proj.weight": Rescaling(attention_factors),
            "self_attn.k_proj.weight": Rescaling(attention_factors),
            "self_attn.v_proj.weight": Rescaling(attention_factors, value_factors.ravel()),
            "self_attn.v_proj.bias": Rescaling(np.reciprocal(value_factors).ravel()),
            "self_attn.o_proj.weight": Rescaling(output_factors),
            "post_attention_layernorm.weight": Rescaling(np.reciprocal(mlp_factors)),
        }
        if config.expert_count:  # few tokens reach each expert, so its inner channels are unknown
            names = (
                ROUTER_TENSOR_SUFFIX,
                "mlp.experts.gate_proj.weight",
                "mlp.experts.up_proj.weight",
            )
            rescalings |= dict.fromkeys(names, Rescaling(mlp_factors))
        else:
            down_factors = _compute_factors(mean_squares["down"])
            rescalings["mlp.gate_proj.weight"] = Rescaling(mlp_factors)
            rescalings["mlp.up_proj.weight"] = Rescaling(mlp_factors, down_factors)
            rescalings["mlp.down_proj.weight"] = Rescaling(down_factors)
        return {f"model.layers.{layer_index}.{key}": rescalings[key] for key in rescalings}

    def _measure_inputs(self, sections: dict[Section, ByteArray]) -> dict[str, FloatArray]:
        token_count = SEQUENCE_COUNT * SEQUENCE_LENGTH
        layout = BatchLayout(
            np.zeros(SEQUENCE_COUNT, np.int64),
            np.full(SEQUENCE_COUNT, SEQUENCE_LENGTH, np.int64),
            np.arange(token_count // BLOCK_TOKEN_COUNT, dtype=np.int32).reshape(SEQUENCE_COUNT, -1),
        )
        cache = np.zeros((token_count, self._config.cache_bytes_per_token), np.uint8)
        views = {section: CheckedRows.trust_rows(data) for section, data in sections.items()}
        decoder = Decoder(self._config, self._kernels, views)
        output, buffer = decoder.run_forward(self._hidden.view(np.uint8), layout, cache)
        self._hidden = output.view(np.float32)
        mean_squares = {}
        for name, inputs in decoder.split_inputs(buffer, token_count).items():
            # The first token of a sequence has activations far larger than all others.
            rows = np.delete(inputs, slice(None, None, SEQUENCE_LENGTH), axis=0)
            mean_squares[name] = _sum_rows(rows * rows) / np.float32(len(rows))
        return mean_squares


def _sum_rows(rows: FloatArray) -> FloatArray:
    """Add in ascending order, which `numpy.sum` does not promise."""
    total: FloatArray = sum(rows[1:], start=rows[0])
    return total


def _compute_factors(mean_squares: FloatArray) -> FloatArray:
    median = np.sort(mean_squares, axis=None)[mean_squares.size // 2]
    if not median > 0:
        return np.ones_like(mean_squares)
    factors: FloatArray = np.sqrt(np.sqrt(mean_squares / median).clip(*RELATIVE_MAGNITUDE_RANGE))
    return factors
