"""Measures what a layer of another model would cost on this worker, without its weights."""

from __future__ import annotations

import itertools
import logging
import math
import statistics
from collections import defaultdict
from collections.abc import Callable, Hashable, Sequence

import numpy as np

from layerpool.environment import get_thread_time_s, get_time_s
from layerpool.errors import LayerpoolError
from layerpool.models.files import check_manifest
from layerpool.models.interface import (
    BLOCK_TOKEN_COUNT,
    BatchLayout,
    ByteArray,
    Layer,
    ModelManifest,
    SamplingParameters,
    YieldCallback,
)
from layerpool.models.registry import create_probe_layers
from layerpool.protocol.capacity import ModelCosts
from layerpool.protocol.messages import ModelProbeRequest, ModelProbeResult
from layerpool.worker.probes.speed import select_durations

PROBE_MEMORY_BYTES = 125 * 10**6  # the weights, the cache and the buffers of one forward pass
CACHE_BYTES = 16 * 2**20
MAX_ENTRY_BYTES = 2**17  # of one token's activations, and of its cache entry
TOKEN_COUNTS = (1, 2, 4, 8, 16, 32, 64, 128)
SAMPLED_ROW_COUNTS = (1, 4, 16)
CONTEXT_TOKENS = 1024
CONTEXT_SHAPES = {"decode": (4, 1), "prompt": (1, 32)}  # rows, and tokens in each
LINEAR_GROWTH_RATIO, MIN_LINEAR_STEP_S, MAX_STEP_S = 1.8, 0.15, 1.0
"""A curve ends at a slow step whose time has nearly doubled with its tokens, or a very slow one."""
MIN_ROUND_COUNT, MIN_COMPUTE_S = 3, 2.0
MAX_ELAPSED_S = 12.0  # after which no further round starts

logger = logging.getLogger(__name__)


def run_model_probe(
    request: ModelProbeRequest,
    thread_count: int,
    free_bytes: int,
    yield_thread: YieldCallback,
) -> ModelProbeResult:
    """Measure another model's costs on the compute thread, or return the error.

    A model that this worker cannot run must not stop the one that it does.
    """
    try:
        if free_bytes < PROBE_MEMORY_BYTES:
            raise LayerpoolError(
                f"the probe needs {PROBE_MEMORY_BYTES / 1e6:.0f} MB below the worker's memory "
                f"limit, and {max(free_bytes, 0) / 1e6:.0f} MB are free"
            )
        probe = _ModelProbe(request.manifest, thread_count, yield_thread)
        return ModelProbeResult(request.probe_id, probe.measure_costs())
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
        self._max_position = max(min(CONTEXT_TOKENS, manifest.max_context_tokens - 32), 1)
        self._token_counts = [
            count for count in TOKEN_COUNTS if count <= max(manifest.max_context_tokens, 16)
        ]
        value_count = -(-manifest.activation_bytes // 4)
        values = np.random.default_rng(0).random((max(TOKEN_COUNTS), value_count), np.float32) - 0.5
        self._activations = values.view(np.uint8)[:, : manifest.activation_bytes]
        self._block_count = CACHE_BYTES // (BLOCK_TOKEN_COUNT * entry_bytes)
        self._next_block = 0
        self._cache = np.empty((self._block_count * BLOCK_TOKEN_COUNT, entry_bytes), np.uint8)
        for part in np.array_split(self._cache, 8):
            part[:] = 0  # untouched pages would all map to one physical page
            yield_thread()

    def measure_costs(self) -> ModelCosts:
        """Time the layers for several rounds, and return their costs.

        The thread has work throughout, so its share of a core is one that it can sustain.
        """
        start_s, start_cpu_s = get_time_s(), get_thread_time_s()
        self._time_layers("warm-up", 1)
        for round_count in itertools.count(1):
            self._run_round(is_first=round_count == 1)
            elapsed_s = get_time_s() - start_s
            is_done = round_count >= MIN_ROUND_COUNT and elapsed_s - self._yielded_s > MIN_COMPUTE_S
            if is_done or elapsed_s > MAX_ELAPSED_S:
                break
        sustained_ratio = (get_thread_time_s() - start_cpu_s) / elapsed_s
        return self._summarize_samples(min(max(sustained_ratio, 0.01), 1.0))

    def _run_round(self, is_first: bool) -> None:
        previous_s = 0.0
        for index, count in enumerate(self._token_counts):
            step_s = self._time_layers(("layer", count), count)
            is_linear = step_s > max(LINEAR_GROWTH_RATIO * previous_s, MIN_LINEAR_STEP_S)
            if is_first and count >= 16 and (is_linear or step_s > MAX_STEP_S):
                self._token_counts = self._token_counts[: index + 1]
                break
            previous_s = step_s
        for name, shape in CONTEXT_SHAPES.items():
            self._time_attention("warm-up", *shape, 0)
            for position in (0, self._max_position):
                self._time_attention((name, position), *shape, position)
        for count in SAMPLED_ROW_COUNTS:
            self._time_sampling(count)

    def _time_layers(self, key: Hashable, token_count: int) -> float:
        activations = self._activations[:token_count].copy()
        layout = self._create_layout(1, token_count, 0)
        return self._time_forward(key, self._layers.layers, activations, layout)

    def _time_attention(
        self, key: Hashable, row_count: int, token_count: int, position: int
    ) -> None:
        size_bytes = self._layers.attention_activation_bytes
        activations = self._activations[: row_count * token_count, :size_bytes].copy()
        layout = self._create_layout(row_count, token_count, position)
        self._time_forward(key, [self._layers.attention_layer], activations, layout)

    def _time_forward(
        self, key: Hashable, layers: Sequence[Layer], activations: ByteArray, layout: BatchLayout
    ) -> float:
        def run_layers() -> None:
            for layer in layers:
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
        """Return the layout of `row_count` rows of `token_count` tokens at `position`.

        Rows take the cache's blocks in turn, so that their keys and values come from memory.
        """
        width = (position + token_count) // BLOCK_TOKEN_COUNT + 1
        blocks = np.arange(self._next_block, self._next_block + row_count * width, dtype=np.int32)
        self._next_block = (self._next_block + len(blocks)) % self._block_count
        tables = blocks.reshape(row_count, width) % self._block_count
        return BatchLayout(np.full(row_count, position), np.full(row_count, token_count), tables)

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

    def _summarize_samples(self, sustained_ratio: float) -> ModelCosts:
        def get_median_s(key: Hashable) -> float:
            samples = self._samples.get(key) or [(0.0, 0.0)]
            durations_s = select_durations(*map(list, zip(*samples, strict=True)))
            return statistics.median(durations_s) / sustained_ratio

        def get_context_s(name: str) -> float:
            added_s = get_median_s((name, self._max_position)) - get_median_s((name, 0))
            return max(added_s, 0.0) / (math.prod(CONTEXT_SHAPES[name]) * self._max_position)

        layer_count, sampling_factor = len(self._layers.layers), self._layers.sampling_factor
        return ModelCosts(
            [(count, get_median_s(("layer", count)) / layer_count) for count in self._token_counts],
            [
                (count, get_median_s(("sampling", count)) * sampling_factor)
                for count in SAMPLED_ROW_COUNTS
            ],
            get_context_s("decode"),
            get_context_s("prompt"),
        )
