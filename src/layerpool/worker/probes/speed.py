"""Measures the cost of a layer on this worker, and the share of a core that it gets."""

from __future__ import annotations

import statistics

import numpy as np

from layerpool.environment import get_thread_time_s, get_time_s
from layerpool.models.interface import (
    BLOCK_TOKEN_COUNT,
    Backend,
    BatchLayout,
    ByteArray,
    ModelManifest,
    YieldCallback,
)
from layerpool.protocol.measurements import LayerCost, ProbeResult, predict_selected_ratio

PROBE_DURATION_S = 0.5
MAX_CLOCK_ERROR_S = 0.001
PROBE_ROW_COUNT = 16
PROBE_CONTEXT_TOKENS = 2048


class SpeedProbe:
    """Times three batch shapes that separate the per-batch, per-token and per-context cost.

    With experts, all rows of these are equal and select the same ones. A fourth batch has distinct
    rows, and separates the cost of reading experts.

    The thread has work throughout a probe, so its CPU time over the elapsed time is the share
    that it can sustain. Short bursts alone would run at full speed under any quota.
    """

    def __init__(self, backend: Backend, manifest: ModelManifest) -> None:
        position = min(PROBE_CONTEXT_TOKENS, manifest.max_context_tokens) - 2
        self._layouts = [
            _create_probe_layout(1, 1, 0),
            _create_probe_layout(PROBE_ROW_COUNT, 2, 0),
            _create_probe_layout(PROBE_ROW_COUNT, 2, position),
        ]
        self._active_expert_ratio = manifest.active_expert_ratio
        if 0 < self._active_expert_ratio < 1:
            self._layouts.append(self._layouts[1])
        self._generator = np.random.default_rng(0)
        self._layer = backend.create_probe_layer()
        self._activations = np.zeros((2 * PROBE_ROW_COUNT, manifest.activation_bytes), np.uint8)
        slot_count = PROBE_ROW_COUNT * BLOCK_TOKEN_COUNT
        self._cache = np.zeros((slot_count, manifest.cache_bytes_per_token), np.uint8)
        self._cpu_durations_s: list[float] = []
        self._elapsed_durations_s: list[float] = []
        self._start_s, self._start_cpu_s = get_time_s(), get_thread_time_s()

    def run_step(
        self, probe_index: int, yield_thread: YieldCallback = lambda: None
    ) -> ProbeResult | None:
        """Run one batch, and return the result if it was the last."""

        layout_count = len(self._layouts)
        index = len(self._cpu_durations_s) % layout_count
        activations = self._create_activations(index)
        start_s, start_cpu_s = get_time_s(), get_thread_time_s()

        def yield_without_timing() -> None:
            nonlocal start_s, start_cpu_s
            yield_s, yield_cpu_s = get_time_s(), get_thread_time_s()
            yield_thread()
            start_cpu_s += get_thread_time_s() - yield_cpu_s
            start_s += get_time_s() - yield_s

        self._layer.forward(activations, self._layouts[index], self._cache, yield_without_timing)
        self._cpu_durations_s.append(get_thread_time_s() - start_cpu_s)
        self._elapsed_durations_s.append(get_time_s() - start_s)
        yield_thread()
        if (
            get_time_s() - self._start_s < PROBE_DURATION_S
            or len(self._cpu_durations_s) < layout_count
        ):
            return None
        share = (get_thread_time_s() - self._start_cpu_s) / (get_time_s() - self._start_s)
        durations_s = select_durations(self._cpu_durations_s, self._elapsed_durations_s)
        medians_s = (
            statistics.median(durations_s[index::layout_count]) for index in range(layout_count)
        )
        cost = self._solve_cost(*medians_s)
        return ProbeResult(probe_index, cost, min(max(share, 0.01), 1.0))

    def _create_activations(self, layout_index: int) -> ByteArray:
        """Return the input of one probe step.

        New values in each step select other experts, which are not in the processor's cache.
        """
        activations = self._activations[: len(self._layouts[layout_index].token_rows)]
        if self._active_expert_ratio:
            values = activations.view(np.float32)
            row_count = len(values) if layout_index == 3 else 1
            values[:] = self._generator.random((row_count, values.shape[1]), np.float32) - 0.5
        return activations

    def _solve_cost(
        self, single_s: float, wide_s: float, deep_s: float, distinct_s: float | None = None
    ) -> LayerCost:
        token_s = max(wide_s - single_s, 1e-6) / (2 * PROBE_ROW_COUNT - 1)
        context_s = max(deep_s - wide_s, 0.0) / self._layouts[2].attended_token_count
        ratio, expert_s = self._active_expert_ratio, 0.0
        if distinct_s is not None:
            further_ratio = predict_selected_ratio(ratio, 2 * PROBE_ROW_COUNT) - ratio
            expert_s = max(distinct_s - wide_s, 0.0) / further_ratio
        batch_s = max(single_s - token_s - ratio * expert_s, 1e-6)
        return LayerCost(batch_s, token_s, context_s, expert_s, ratio)


def select_durations(cpu_durations_s: list[float], elapsed_durations_s: list[float]) -> list[float]:
    """Return the CPU durations, or the elapsed ones if the CPU clock is coarse.

    CPU time excludes stalls, but Windows counts it in ticks of 15.6 ms.
    """
    pairs = zip(cpu_durations_s, elapsed_durations_s, strict=True)
    has_ticks = any(not 0 < cpu_s < elapsed_s + MAX_CLOCK_ERROR_S for cpu_s, elapsed_s in pairs)
    return elapsed_durations_s if has_ticks else cpu_durations_s


def _create_probe_layout(row_count: int, token_count: int, position: int) -> BatchLayout:
    """Give each row one block, repeated over its whole context."""
    block_count = (position + token_count) // BLOCK_TOKEN_COUNT + 1
    tables = np.repeat(np.arange(row_count, dtype=np.int32)[:, None], block_count, axis=1)
    return BatchLayout(np.full(row_count, position), np.full(row_count, token_count), tables)
