"""The synthetic backend: the kernel, padded to the cost model's CPU time."""

from __future__ import annotations

import os
import time
from pathlib import Path

import numpy as np
from blake3 import blake3

from layerpool.models.checksums import BlobChecksums, RowChecksums, RowRange
from layerpool.models.interface import (
    BLOCK_TOKEN_COUNT,
    BatchLayout,
    ByteArray,
    IndexArray,
    Layer,
    ModelManifest,
    ProbeLayers,
    SamplingParameters,
    YieldCallback,
)
from layerpool.models.sampling import Logits
from layerpool.models.synthetic.config import SyntheticConfig, parse_config
from layerpool.models.synthetic.cost import PROFILE_VARIABLE, CpuBudget, ProfileReader
from layerpool.models.synthetic.kernel import KernelLayer, compute_row_checksums
from layerpool.models.synthetic.weights import WORD_BYTES, DerivedRows, StoredRows, count_words


def create_derived_layer(config: SyntheticConfig, layer_index: int) -> KernelLayer:
    """Return a layer without added cost that computes its weights from the seed."""
    weights = DerivedRows(config.seed, layer_index, count_words(config.activation_bytes))
    return KernelLayer(config, layer_index, weights)


def compute_known_answer() -> str:
    """Return the digest of one small prefill, sampled in every mode."""
    config = SyntheticConfig(1, 4096, 20, 52)
    layer = create_derived_layer(config, 0)
    token_count = 2 * BLOCK_TOKEN_COUNT
    layout = BatchLayout(np.array([0]), np.array([token_count]), np.array([[1, 0]], np.int32))
    cache = np.zeros((token_count, config.cache_bytes_per_token), np.uint8)
    activations = layer.forward(layer.embed(np.arange(token_count)), layout, cache)
    parameters = [
        SamplingParameters(index, index % 4 / 2, 1 - index % 3 / 4, index % 5 * 10)
        for index in range(token_count)
    ]
    token_ids = layer.sample(activations, parameters, list(range(token_count)))
    return blake3(activations.tobytes() + cache.tobytes() + repr(token_ids).encode()).hexdigest()


class SyntheticBackend:
    """Implements `Backend`."""

    def __init__(self, config: SyntheticConfig, profile_path: Path | None) -> None:
        self.config = config
        self.profile = ProfileReader(profile_path)
        self.budget = CpuBudget()
        self.row_checksum_function = compute_row_checksums

    def list_row_ranges(self, layer_index: int) -> list[RowRange]:
        row_bytes = count_words(self.config.activation_bytes) * WORD_BYTES
        row_count = self.config.layer_weight_bytes // row_bytes
        return [RowRange(0, row_count, row_bytes, has_short_checksums=True)]

    def load_layer(self, layer_index: int, weights: ByteArray, checksums: BlobChecksums) -> Layer:
        rows = StoredRows(*checksums.split_blob(weights))
        cost_factor = self.config.layer_cost_factors.get(layer_index, 1.0)
        return _BudgetedLayer(self, KernelLayer(self.config, layer_index, rows), cost_factor)

    def create_probe_layer(self) -> Layer:
        # The index is outside the model, so the probe derives none of the model's weights.
        return _BudgetedLayer(self, create_derived_layer(self.config, -1), cost_factor=1.0)

    def compute_known_answer(self) -> str:
        return compute_known_answer()

    def set_thread_count(self, thread_count: int) -> None:
        """Do nothing, since the cost model describes one thread."""

    def set_spare_memory(self, size_bytes: int) -> None:
        """Do nothing, since no array grows with the context."""

    def get_statistics(self) -> dict[str, float]:
        return {
            "kernel_cpu_s": self.budget.kernel_cpu_s,
            "cost_model_cpu_s": self.budget.cost_model_cpu_s,
            "real_work_cpu_s": self.budget.real_work_cpu_s,
        }


class _BudgetedLayer:
    """`embed` and `sample` have no cost of their own: the next `forward` absorbs their time."""

    def __init__(self, backend: SyntheticBackend, kernel: KernelLayer, cost_factor: float) -> None:
        self._backend = backend
        self._kernel = kernel
        self._cost_factor = cost_factor

    def embed(self, token_ids: IndexArray) -> ByteArray:
        start_cpu_s = time.thread_time()
        activations = self._kernel.embed(token_ids)
        self._backend.budget.spend_time(0.0, start_cpu_s)
        return activations

    def forward(
        self,
        activations: ByteArray,
        layout: BatchLayout,
        cache: ByteArray,
        yield_thread: YieldCallback | None = None,
        checksums: RowChecksums | None = None,
    ) -> ByteArray:
        start_cpu_s = time.thread_time()
        outputs = self._kernel.forward(activations, layout, cache, checksums=checksums)
        config = self._backend.config
        cost_ms = (
            config.batch_cost_ms
            + config.token_cost_ms * len(activations)
            + config.context_cost_ms * layout.attended_token_count / 1000
        )
        time_factor = self._cost_factor * self._backend.profile.get_time_factor()
        self._backend.budget.spend_time(cost_ms / 1000 * time_factor, start_cpu_s, yield_thread)
        return outputs

    @property
    def vocabulary_size(self) -> int:
        return self._kernel.vocabulary_size

    def compute_logits(self, activations: ByteArray) -> Logits:
        return self._kernel.compute_logits(activations)

    def sample(
        self, activations: ByteArray, parameters: list[SamplingParameters], token_indexes: list[int]
    ) -> list[int]:
        start_cpu_s = time.thread_time()
        token_ids = self._kernel.sample(activations, parameters, token_indexes)
        self._backend.budget.spend_time(0.0, start_cpu_s)
        return token_ids


def create_backend(manifest: ModelManifest, thread_count: int) -> SyntheticBackend:
    """Return a synthetic backend for `manifest`.

    `thread_count` is unused: the cost model describes one thread.
    """
    profile_path = os.environ.get(PROFILE_VARIABLE)
    return SyntheticBackend(
        parse_config(manifest.config), Path(profile_path) if profile_path else None
    )


def create_probe_layers(
    manifest: ModelManifest, thread_count: int, yield_thread: YieldCallback
) -> ProbeLayers:
    """Return one probe layer, whose cost includes sampling."""
    layer = create_backend(manifest, thread_count).create_probe_layer()
    return ProbeLayers([layer], layer, manifest.activation_bytes)
