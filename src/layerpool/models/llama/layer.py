"""The forward pass of one decoder layer, with the embedding and the output head at the ends."""

from __future__ import annotations

import numpy as np

from layerpool.models.interface import BatchLayout, ByteArray, IndexArray, SamplingParameters
from layerpool.models.llama.blobs import Section
from layerpool.models.llama.config import LlamaConfig
from layerpool.models.llama.kernels import Kernels
from layerpool.models.llama.matrices import (
    FloatArray,
    PackedMatrix,
    WordArray,
    decode_weights,
    get_matrix_format,
)
from layerpool.models.sampling import sample_tokens


class LlamaLayer:
    """Implements `Layer`. Activations are the float32 residual stream."""

    def __init__(
        self, config: LlamaConfig, kernels: Kernels, sections: dict[Section, WordArray]
    ) -> None:
        self._config = config
        self._kernels = kernels
        self._frequencies = np.array(config.rope_frequencies, np.float32)
        self._matrices = {
            section.name: PackedMatrix(words, section.logical_shape[0], get_matrix_format(config))
            for section, words in sections.items()
            if section.is_packed
        }
        self._tables = {
            section.name: words for section, words in sections.items() if not section.is_packed
        }

    def embed(self, token_ids: IndexArray) -> ByteArray:
        table = self._tables["embedding"]
        if ((token_ids < 0) | (token_ids >= len(table))).any():
            raise ValueError(f"token_ids holds an id outside 0..{len(table) - 1}")
        return decode_weights(table[token_ids], self._config.weight_type).view(np.uint8)

    def forward(self, activations: ByteArray, layout: BatchLayout, cache: ByteArray) -> ByteArray:
        config, kernels, matrices = self._config, self._kernels, self._matrices
        hidden = _view_as_floats(activations)

        normalized = self._normalize_rows(hidden, "attention_norm")
        projections = kernels.multiply_matrix(normalized, matrices["query_key_value"])
        attention = kernels.attend_tokens(
            projections,
            self._frequencies,
            layout,
            cache,
            config.query_head_count,
            config.key_head_count,
        )
        hidden = kernels.multiply_matrix(attention, matrices["attention_output"], addend=hidden)

        normalized = self._normalize_rows(hidden, "mlp_norm")
        gated = kernels.gate_rows(kernels.multiply_matrix(normalized, matrices["gate_up"]))
        return kernels.multiply_matrix(gated, matrices["down"], addend=hidden).view(np.uint8)

    def compute_logits(self, activations: ByteArray) -> FloatArray:
        """Return `[row, vocabulary]`. Only the last layer supports this."""
        normalized = self._normalize_rows(_view_as_floats(activations), "final_norm")
        return self._kernels.multiply_matrix(normalized, self._matrices["head"])

    def sample(
        self, activations: ByteArray, parameters: list[SamplingParameters], token_indexes: list[int]
    ) -> list[int]:
        return sample_tokens(self.compute_logits(activations), parameters, token_indexes)

    def _normalize_rows(self, hidden: FloatArray, section_name: str) -> FloatArray:
        scale = decode_weights(self._tables[section_name], self._config.weight_type)
        return self._kernels.normalize_rows(hidden, scale, self._config.normalization_epsilon)


def _view_as_floats(activations: ByteArray) -> FloatArray:
    """A view of a network frame can be unaligned; only then is it copied."""
    return np.require(np.ascontiguousarray(activations).view(np.float32), requirements="A")
