"""One decoder layer, with the embedding in the first and the output head in the last."""

from __future__ import annotations

import numpy as np

from layerpool.models.checksums import CheckedRows, RowChecksums
from layerpool.models.interface import (
    BatchLayout,
    ByteArray,
    IndexArray,
    SamplingParameters,
    YieldCallback,
)
from layerpool.models.llama.blobs import Section
from layerpool.models.llama.config import LlamaConfig
from layerpool.models.llama.decoder import Decoder
from layerpool.models.llama.kernels import Kernels
from layerpool.models.llama.weights import FloatArray, decode_rows, decode_vectors
from layerpool.models.sampling import sample_logit_rows

MAX_BUFFER_BYTES = 24 * 2**20  # of one forward pass; a pass that preempts it has its own


class LlamaLayer:
    """Implements `Layer`. Activations are the float32 residual stream."""

    def __init__(
        self, config: LlamaConfig, kernels: Kernels, sections: dict[Section, CheckedRows]
    ) -> None:
        self.vocabulary_size = config.vocabulary_size
        self._config = config
        self._kernels = kernels
        self._decoder = Decoder(config, kernels, sections)
        for section, data in sections.items():
            if section.name == "embedding":
                self._embedding, self._embedding_type = data, section.weight_type
            elif section.name == "final_norm":
                self._final_norm = decode_vectors([(data, section.weight_type)])
            elif section.name == "head":
                self._head = section.wrap_panels(data)

    def embed(self, token_ids: IndexArray) -> ByteArray:
        table = self._embedding.data
        if ((token_ids < 0) | (token_ids >= len(table))).any():
            raise ValueError(f"token_ids holds an id outside 0..{len(table) - 1}")
        if not len(token_ids):
            return np.empty((0, self._config.activation_bytes), np.uint8)
        return decode_rows(self._embedding.read_rows(token_ids), self._embedding_type).view(
            np.uint8
        )

    def forward(
        self,
        activations: ByteArray,
        layout: BatchLayout,
        cache: ByteArray,
        yield_thread: YieldCallback | None = None,
        checksums: RowChecksums | None = None,
    ) -> ByteArray:
        if activations.base is not None:  # the output of a layer is contiguous and aligned
            activations = _view_as_floats(activations).view(np.uint8)
        return self._decoder.run_forward(
            activations, layout, cache, yield_thread, MAX_BUFFER_BYTES, checksums
        )[0]

    def compute_logits(self, activations: ByteArray) -> FloatArray:
        """Return `[row, vocabulary]`. Only the last layer supports this."""
        hidden, epsilon = _view_as_floats(activations), self._config.normalization_epsilon
        scale = self._final_norm.data.view(np.float32)[0]
        normalized = self._kernels.normalize_rows(hidden, scale, epsilon)
        self._final_norm.check_rows()
        return self._kernels.multiply_matrix(normalized, self._head)

    def sample(
        self, activations: ByteArray, parameters: list[SamplingParameters], token_indexes: list[int]
    ) -> list[int]:
        return sample_logit_rows(self, activations, parameters, token_indexes)[0]


def _view_as_floats(activations: ByteArray) -> FloatArray:
    """Return `activations` as an aligned float32 array.

    A view of a network frame can be unaligned; only then is it copied.
    """
    return np.require(np.ascontiguousarray(activations).view(np.float32), requirements="A")
