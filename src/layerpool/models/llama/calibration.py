"""Rescales each layer's channels before quantization, without changing the layer's function.

An input channel with large activations amplifies the rounding errors of its weights. Its weights
are multiplied by the square root of its relative magnitude, and whatever produces the channel is
divided by it. Pseudorandom tokens reveal those channels as well as text does; see
journal/quantization.md. The exact kernels compute the magnitudes, so every machine agrees on them.

The first token of a sequence has a few activations far larger than all others, and every later
token attends to it. Rescaling ignores it, but 4-bit rounding spares the weights of those channels.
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
FIRST_TOKEN_COUNT = 32  # further sequences, of one token
FIRST_TOKEN_SHARE = 1 / 8  # of a channel's importance, relative to the later tokens
COMMON_TOKEN_COUNT = 20_000
RELATIVE_MAGNITUDE_RANGE = (1 / 16, 64)
MIN_IMPORTANCE, MAX_IMPORTANCE = 1.0, 1e12  # relative to the median


@dataclass(frozen=True)
class Rescaling:
    """Multiplies a tensor's columns, and divides its rows. A vector has only columns."""

    column_factors: FloatArray
    column_importances: FloatArray | None = None  # the mean square of each rescaled input
    row_divisors: FloatArray | None = None

    def apply_to_rows(self, weights: FloatArray, start_row: int) -> FloatArray:
        weights = weights * self.column_factors
        if self.row_divisors is not None:
            weights /= self.row_divisors[start_row : start_row + len(weights), None]
        return weights


def list_calibration_tokens(vocabulary_size: int) -> list[int]:
    """Return deterministic token ids from among the common tokens.

    A vocabulary lists its control tokens first, and then its most common ones.
    """
    first_id = vocabulary_size // 64
    id_count = min(COMMON_TOKEN_COUNT, vocabulary_size - first_id)
    words = blake3(b"calibration").digest(
        4 * (SEQUENCE_COUNT * SEQUENCE_LENGTH + FIRST_TOKEN_COUNT)
    )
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
        mean_squares, first_mean_squares = self._measure_inputs(sections)
        # The query heads of a group read the same values, so they share their factors.
        heads = mean_squares["attention_output"].reshape(
            config.key_head_count, -1, config.head_size
        )
        value_factors = self._compute_factors(_sum_rows(heads.swapaxes(0, 1)))
        output_factors = np.broadcast_to(value_factors[:, None], heads.shape).ravel()
        attention_factors = self._compute_factors(mean_squares["query_key_value"])
        mlp_factors = self._compute_factors(mean_squares["gate_up"])

        def rescale_inputs(
            name: str, factors: FloatArray, divisors: FloatArray | None = None
        ) -> Rescaling:
            squares = factors * factors
            importances = _compute_importances(
                mean_squares[name] / squares, first_mean_squares[name] / squares
            )
            return Rescaling(factors, importances, divisors)

        rescalings = {
            "input_layernorm.weight": Rescaling(np.reciprocal(attention_factors)),
            "self_attn.q_proj.weight": rescale_inputs("query_key_value", attention_factors),
            "self_attn.k_proj.weight": rescale_inputs("query_key_value", attention_factors),
            "self_attn.v_proj.weight": rescale_inputs(
                "query_key_value", attention_factors, value_factors.ravel()
            ),
            "self_attn.v_proj.bias": Rescaling(np.reciprocal(value_factors).ravel()),
            "self_attn.o_proj.weight": rescale_inputs("attention_output", output_factors),
            "post_attention_layernorm.weight": Rescaling(np.reciprocal(mlp_factors)),
        }
        if config.expert_count:  # few tokens reach each expert, so its inner channels are unknown
            names = (
                ROUTER_TENSOR_SUFFIX,
                "mlp.experts.gate_proj.weight",
                "mlp.experts.up_proj.weight",
            )
            rescalings |= dict.fromkeys(names, rescale_inputs("gate_up", mlp_factors))
        else:
            down_factors = self._compute_factors(mean_squares["down"])
            rescalings["mlp.gate_proj.weight"] = rescale_inputs("gate_up", mlp_factors)
            rescalings["mlp.up_proj.weight"] = rescale_inputs("gate_up", mlp_factors, down_factors)
            rescalings["mlp.down_proj.weight"] = rescale_inputs("down", down_factors)
        return {f"model.layers.{layer_index}.{key}": rescalings[key] for key in rescalings}

    def _compute_factors(self, mean_squares: FloatArray) -> FloatArray:
        median = np.sort(mean_squares, axis=None)[mean_squares.size // 2]
        if not median > 0:
            return np.ones_like(mean_squares)
        factors: FloatArray = np.sqrt(
            np.sqrt(mean_squares / median).clip(*RELATIVE_MAGNITUDE_RANGE)
        )
        # Q4_8's rounding already favours large channels, so half of the exponent is best.
        return np.sqrt(factors) if self._config.weight_type == "Q4_8" else factors

    def _measure_inputs(
        self, sections: dict[Section, ByteArray]
    ) -> tuple[dict[str, FloatArray], dict[str, FloatArray]]:
        """Return each projection's mean square inputs: of later tokens, and of first ones."""
        token_counts = np.repeat([SEQUENCE_LENGTH, 1], [SEQUENCE_COUNT, FIRST_TOKEN_COUNT])
        block_count = len(token_counts) * SEQUENCE_LENGTH // BLOCK_TOKEN_COUNT
        tables = np.arange(block_count, dtype=np.int32).reshape(len(token_counts), -1)
        layout = BatchLayout(np.zeros_like(token_counts), token_counts, tables)
        shape = (block_count * BLOCK_TOKEN_COUNT, self._config.cache_bytes_per_token)
        views = {section: CheckedRows.trust_rows(data) for section, data in sections.items()}
        decoder = Decoder(self._config, self._kernels, views)
        output, buffer = decoder.run_forward(
            self._hidden.view(np.uint8), layout, np.zeros(shape, np.uint8)
        )
        self._hidden = output.view(np.float32)
        inputs, is_first = decoder.split_inputs(buffer, len(output)), layout.token_positions == 0
        return (
            {name: _compute_mean_squares(rows[~is_first]) for name, rows in inputs.items()},
            {name: _compute_mean_squares(rows[is_first]) for name, rows in inputs.items()},
        )


def _compute_mean_squares(rows: FloatArray) -> FloatArray:
    return _sum_rows(rows * rows) / np.float32(len(rows))


def _sum_rows(rows: FloatArray) -> FloatArray:
    """Add in ascending order, which `numpy.sum` does not promise."""
    total: FloatArray = sum(rows[1:], start=rows[0])
    return total


def _compute_importances(mean_squares: FloatArray, first_mean_squares: FloatArray) -> FloatArray:
    """Return each channel's importance, relative to the median channel.

    `MIN_IMPORTANCE` protects the channels that only other tokens activate.
    """
    mean_squares = mean_squares + first_mean_squares * np.float32(FIRST_TOKEN_SHARE)
    median = np.sort(mean_squares)[mean_squares.size // 2]
    if not 0 < median < np.inf:
        return np.ones_like(mean_squares)
    importances: FloatArray = np.fmin(mean_squares / median, MAX_IMPORTANCE) + MIN_IMPORTANCE
    return importances
