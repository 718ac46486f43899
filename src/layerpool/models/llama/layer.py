"""The forward pass of one decoder layer, with the embedding and the output head at the ends."""

from __future__ import annotations

import numpy as np

from layerpool.models.interface import BatchLayout, ByteArray, IndexArray, SamplingParameters
from layerpool.models.llama.blobs import Section
from layerpool.models.llama.config import LlamaConfig
from layerpool.models.llama.kernels import Kernels
from layerpool.models.llama.matrices import PackedMatrix
from layerpool.models.llama.weights import FloatArray, decode_rows
from layerpool.models.sampling import sample_tokens


class LlamaLayer:
    """Implements `Layer`. Activations are the float32 residual stream."""

    def __init__(
        self, config: LlamaConfig, kernels: Kernels, sections: dict[Section, ByteArray]
    ) -> None:
        self._config = config
        self._kernels = kernels
        self._frequencies = np.array(config.rope_frequencies, np.float32)
        self._matrices: dict[str, list[PackedMatrix]] = {}
        self._vectors: dict[str, FloatArray] = {}
        for section, data in sections.items():
            if section.matrix_format is not None:
                self._matrices.setdefault(section.name, []).append(section.wrap_panels(data))
            elif section.name == "embedding":
                self._embedding, self._embedding_type = data, section.weight_type
            else:
                self._vectors[section.name] = decode_rows(data, section.weight_type)[0]
        if config.has_projection_bias:
            names = ("query_bias", "key_bias", "value_bias")
            self._projection_bias = np.concatenate([self._vectors[name] for name in names])

    def embed(self, token_ids: IndexArray) -> ByteArray:
        table = self._embedding
        if ((token_ids < 0) | (token_ids >= len(table))).any():
            raise ValueError(f"token_ids holds an id outside 0..{len(table) - 1}")
        if not len(token_ids):
            return np.empty((0, self._config.activation_bytes), np.uint8)
        return decode_rows(table[token_ids], self._embedding_type).view(np.uint8)

    def forward(self, activations: ByteArray, layout: BatchLayout, cache: ByteArray) -> ByteArray:
        config, kernels = self._config, self._kernels
        hidden = _view_as_floats(activations)

        normalized = self._normalize_rows(hidden, "attention_norm")
        projections = self.project_rows(normalized, "query_key_value")
        if config.has_projection_bias:
            projections += self._projection_bias
        if config.has_head_norm:
            self._normalize_heads(projections)
        attention = kernels.attend_tokens(
            projections,
            self._frequencies,
            layout,
            cache,
            config.query_head_count,
            config.key_head_count,
        )
        hidden = self.project_rows(attention, "attention_output", addend=hidden)

        normalized = self._normalize_rows(hidden, "mlp_norm")
        gated = kernels.gate_rows(self.project_rows(normalized, "gate_up"))
        return self.project_rows(gated, "down", addend=hidden).view(np.uint8)

    def compute_logits(self, activations: ByteArray) -> FloatArray:
        """Return `[row, vocabulary]`. Only the last layer supports this."""
        normalized = self._normalize_rows(_view_as_floats(activations), "final_norm")
        return self.project_rows(normalized, "head")

    def sample(
        self, activations: ByteArray, parameters: list[SamplingParameters], token_indexes: list[int]
    ) -> list[int]:
        return sample_tokens(self.compute_logits(activations), parameters, token_indexes)

    def project_rows(
        self, inputs: FloatArray, section_name: str, addend: FloatArray | None = None
    ) -> FloatArray:
        """Only a section of one tensor takes an `addend`."""
        matrices = self._matrices[section_name]
        outputs = [self._kernels.multiply_matrix(inputs, matrix, addend) for matrix in matrices]
        return outputs[0] if len(outputs) == 1 else np.hstack(outputs)

    def _normalize_heads(self, projections: FloatArray) -> None:
        config = self._config
        heads = projections.reshape(
            -1, config.query_head_count + 2 * config.key_head_count, config.head_size
        )
        queries = heads[:, : config.query_head_count]
        keys = heads[:, config.query_head_count : -config.key_head_count]
        for values, section_name in ((queries, "query_norm"), (keys, "key_norm")):
            rows = np.ascontiguousarray(values).reshape(-1, config.head_size)
            values[:] = self._normalize_rows(rows, section_name).reshape(values.shape)

    def _normalize_rows(self, hidden: FloatArray, section_name: str) -> FloatArray:
        scale = self._vectors[section_name]
        return self._kernels.normalize_rows(hidden, scale, self._config.normalization_epsilon)


def _view_as_floats(activations: ByteArray) -> FloatArray:
    """A view of a network frame can be unaligned; only then is it copied."""
    return np.require(np.ascontiguousarray(activations).view(np.float32), requirements="A")
