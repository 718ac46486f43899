"""Measures what a layer of another model would cost on this worker, without its weights."""

from __future__ import annotations

import logging
import statistics
from collections import defaultdict
from collections.abc import Callable, Hashable

import numpy as np

from layerpool.environment import get_thread_time_s, get_time_s
from layerpool.errors import LayerpoolError
from layerpool.models.files import check_manifest
from layerpool.models.interface import (
    BLOCK_TOKEN_COUNT,
    BatchLayout,
    ModelManifest,
    SamplingParameters,
    YieldCallback,
)
from layerpool.models.registry import create_probe_layers
from layerpool.protocol.capacity import CostCurve, ModelCosts
from layerpool.protocol.messages import ModelProbeRequest, ModelProbeResult
from layerpool.worker.probes.speed import select_durations

PROBE_MEMORY_BYTES = 90 * 10**6  # the weights, the cache and the buffers of one forward pass
CACHE_BYTES = 16 * 2**20
MAX_ENTRY_BYTES = 2**17  # of one token's activations, and of its cache entry
TOKEN_COUNTS = (1, 2, 4, 8, 16, 32, 64, 128)
SAMPLED_ROW_COUNTS = (1, 4, 16)
CONTEXT_TOKENS = 1024
CONTEXT_TOKEN_COUNTS = {"decode": 4, "prompt": 16}
MAX_STEP_S = 0.15  # after a longer forward pass of 16 tokens or more, no larger one is timed
MIN_COMPUTE_S, MAX_ELAPSED_S = 2.0, 12.0  # no further round starts after either

logger = logging.getLogger(__name__)


def run_model_probe(
    request: ModelProbeRequest,
    thread_count: int,
    cpu_fraction: float,
    free_bytes: int,
    yield_thread: YieldCallback,
) -> ModelProbeResult:
    """Runs on the compute thread. A model that it cannot run must not stop the one that it does."""
    try:
        if free_bytes < PROBE_MEMORY_BYTES:
            raise LayerpoolError(
                f"the probe needs {PROBE_MEMORY_BYTES / 1e6:.0f} MB below the worker's memory "
                f"limit, and {max(free_bytes, 0) / 1e6:.0f} MB are free"
            )
        probe = _ModelProbe(request.manifest, thread_count, yield_thread)
        return ModelProbeResult(request.probe_id, probe.measure_costs(cpu_fraction))
    except Exception as error:
        logger.warning("cannot probe model %r: %s", request.manifest.name, error)
        return ModelProbeResult(request.probe_id, None, str(error) or type(error).__name__)


class _ModelProbe:
    """Times rounds of all batch shapes, so that a disturbance affects one sample of each."""

    def __init__(
        self, manifest: ModelManifest, thread_count: int, yield_thread: YieldCallback
    ) -> None:
        check_manifest(manifest)
        entry_bytes = manifest.cache_bytes_per_token
        if not 0 < entry_bytes <= MAX_ENTRY_BYTES >= manifest.activation_bytes > 0:
            raise LayerpoolError(
                f"cache_bytes_per_token is {entry_bytes} and activation_bytes is "
                f"{manifest.activation_bytes}; expected 1 to {MAX_ENTRY_BYTES}"
            )
        self._yield_thread = yield_thread
        self._yielded_cpu_s = self._yielded_s = 0.0
        self._samples: dict[Hashable, list[tuple[float, float]]] = defaultdict(list)
        self._layers = create_probe_layers(manifest, thread_count, yield_thread)
        self._max_position = max(min(CONTEXT_TOKENS, manifest.max_context_tokens - 16), 1)
        self._token_counts = [n for n in TOKEN_COUNTS if n <= max(manifest.max_context_tokens, 16)]
        value_count = -(-manifest.activation_bytes // 4)
        values = np.random.default_rng(0).random((max(TOKEN_COUNTS), value_count), np.float32) - 0.5
        self._activations = values.view(np.uint8)[:, : manifest.activation_bytes]
        self._block_count = CACHE_BYTES // (BLOCK_TOKEN_COUNT * entry_bytes)
        self._next_block = 0
        self._cache = np.empty((self._block_count * BLOCK_TOKEN_COUNT, entry_bytes), np.uint8)
        for part in np.array_split(self._cache, 8):
            part[:] = 0  # untouched pages would all map to one physical page
            yield_thread()

    def measure_costs(self, cpu_fraction: float) -> ModelCosts:
        start_s = get_time_s()
        self._time_layers("warm-up", 1, 1, 0)
        while True:
            self._run_round()
            elapsed_s = get_time_s() - start_s
            if elapsed_s - self._yielded_s > MIN_COMPUTE_S or elapsed_s > MAX_ELAPSED_S:
                return self._summarize_samples(cpu_fraction)

    def _run_round(self) -> None:
        for index, count in enumerate(self._token_counts):
            step_s = self._time_layers(("layer", count), 1, count, 0)
            if count >= 16 and step_s > MAX_STEP_S and len(self._samples["layer", count]) == 1:
                self._token_counts = self._token_counts[: index + 1]
                break
        self._time_layers("decode", CONTEXT_TOKEN_COUNTS["decode"], 1, self._max_position)
        for count in SAMPLED_ROW_COUNTS:
            self._time_sampling(count)
        self._time_layers("prompt", 1, CONTEXT_TOKEN_COUNTS["prompt"], self._max_position)

    def _time_layers(self, key: Hashable, row_count: int, token_count: int, position: int) -> float:
        layers = self._layers.layers
        layouts = [self._create_layout(row_count, token_count, position) for _ in layers]
        activations = self._activations[: row_count * token_count].copy()

        def run_layers() -> None:
            for layer, layout in zip(layers, layouts, strict=True):
                layer.forward(activations, layout, self._cache, self._yield_untimed)
                self._yield_untimed()

        return self._time_step(key, run_layers)

    def _time_sampling(self, row_count: int) -> None:
        if layer := self._layers.output_layer:
            parameters = [SamplingParameters(seed) for seed in range(row_count)]
            activations, indexes = self._activations[:row_count], [0] * row_count
            self._time_step(
                ("sampling", row_count), lambda: layer.sample(activations, parameters, indexes)
            )
            self._yield_untimed()

    def _create_layout(self, row_count: int, token_count: int, position: int) -> BatchLayout:
        """Rows take the cache's blocks in turn, so that their keys and values come from memory."""
        width = (position + token_count) // BLOCK_TOKEN_COUNT + 1
        blocks = np.arange(self._next_block, self._next_block + row_count * width, dtype=np.int32)
        self._next_block = (self._next_block + len(blocks)) % self._block_count
        tables = blocks.reshape(row_count, width) % self._block_count
        layout = BatchLayout(np.full(row_count, position), np.full(row_count, token_count), tables)
        layout.token_rows, layout.token_positions  # noqa: B018  (a job computes them only once)
        return layout

    def _read_clocks_s(self) -> tuple[float, float]:
        return get_thread_time_s() - self._yielded_cpu_s, get_time_s() - self._yielded_s

    def _yield_untimed(self) -> None:
        start_cpu_s, start_s = get_thread_time_s(), get_time_s()
        self._yield_thread()
        self._yielded_s += get_time_s() - start_s
        self._yielded_cpu_s += get_thread_time_s() - start_cpu_s

    def _time_step(self, key: Hashable, run_step: Callable[[], object]) -> float:
        start_cpu_s, start_s = self._read_clocks_s()
        run_step()
        end_cpu_s, end_s = self._read_clocks_s()
        self._samples[key].append((end_cpu_s - start_cpu_s, end_s - start_s))
        return end_s - start_s

    def _summarize_samples(self, cpu_fraction: float) -> ModelCosts:
        """Medians of the CPU time exclude stalls, which are then spread evenly over all shapes."""
        durations_s = {
            key: select_durations(*map(list, zip(*samples, strict=True)))
            for key, samples in self._samples.items()
        }
        elapsed_s = sum(sample[1] for samples in self._samples.values() for sample in samples)
        scale = elapsed_s / sum(map(sum, durations_s.values())) / cpu_fraction
        layer_scale = scale / len(self._layers.layers)

        def get_layer_s(key: Hashable) -> float:
            return statistics.median(durations_s[key]) * layer_scale

        def get_context_s(key: str) -> float:
            token_count = CONTEXT_TOKEN_COUNTS[key]
            added_s = get_layer_s(key) - get_layer_s(("layer", token_count))
            return max(added_s, 0.0) / (token_count * self._max_position)

        sampling_scale = scale * self._layers.sampling_factor
        sampling_curve: CostCurve = [
            (count, statistics.median(durations_s.get(("sampling", count), [0])) * sampling_scale)
            for count in SAMPLED_ROW_COUNTS
        ]
        layer_curve = [(count, get_layer_s(("layer", count))) for count in self._token_counts]
        return ModelCosts(
            layer_curve, sampling_curve, get_context_s("decode"), get_context_s("prompt")
        )
