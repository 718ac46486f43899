"""Predicts both routes' rates for many microbatch counts, prefill rates and chunk sizes at once."""

from __future__ import annotations

from collections import defaultdict
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from layerpool.planner.interface import PipelineTiming
from layerpool.protocol.routes import MIN_PROMPT_SHARE

FloatArray = NDArray[np.float64]

QUEUE_NORM = 10
"""Of the busiest node's time and the latency. If both are equal, queues add 7% to the gap."""


class Work(NamedTuple):
    """The tokens that the decode route computes in one cycle."""

    token_count: float
    attended_count: float

    def add_tokens(self, token_count: float, position: float) -> Work:
        return Work(self.token_count + token_count, self.attended_count + token_count * position)


class Cycles(NamedTuple):
    """Arrays are indexed `[microbatch count, further tokens]`."""

    gap_s: FloatArray
    queue_ratios: FloatArray  # by which the queues at nearly saturated stages lengthen it
    layer_s: FloatArray  # the time of one typical layer for all microbatches

    @property
    def queued_gap_s(self) -> FloatArray:
        return self.gap_s * self.queue_ratios


class DecodeModel:
    """`PipelineTiming.predict_cycle_s` for each useful microbatch count."""

    def __init__(self, timing: PipelineTiming, max_token_count: float) -> None:
        stage_count = timing.total_factor / timing.bottleneck_factor
        hop_count = timing.hop_overhead_s / max(
            timing.cost.batch_s * timing.bottleneck_factor, 1e-4
        )
        max_count = min(2 * stage_count + hop_count + 1, max(max_token_count, 1))
        self.timing = timing
        self.counts = np.arange(1.0, int(max_count) + 1)[:, None]

    def predict_cycles(self, work: Work, token_counts: FloatArray, position: float) -> Cycles:
        """Predict the cycle of each count of microbatches.

        Each cycle has `work`, and `token_counts` further tokens at `position`.
        """
        timing, cost, counts = self.timing, self.timing.cost, self.counts
        total_counts = work.token_count + token_counts
        layer_s = (
            counts * cost.batch_s
            + cost.token_s * total_counts
            + cost.context_s * (work.attended_count + token_counts * position)
        )
        latency_s = layer_s * timing.total_factor + total_counts * timing.total_hop_token_s
        busy_s = np.maximum(
            layer_s * timing.bottleneck_factor, total_counts * timing.slowest_hop_token_s
        )
        latency_s = latency_s / counts + timing.hop_overhead_s
        latency_s[counts > np.maximum(total_counts, 1)] = np.inf
        gap_s = np.maximum(busy_s, latency_s)
        ratios = np.minimum(busy_s, latency_s) / gap_s * (counts > 1)
        return Cycles(gap_s, (1 + ratios**QUEUE_NORM) ** (1 / QUEUE_NORM), layer_s)

    def predict_gap_s(self, work: Work) -> float:
        """Return the gap at the best microbatch count."""
        return float(self.predict_cycles(work, np.zeros(1), 0.0).gap_s.min())

    def count_max_tokens(
        self, work: Work, position: float, gap_s: float | FloatArray, stage_s: float = np.inf
    ) -> FloatArray:
        """Return, by microbatch count, the further tokens at `position` that fit in `gap_s`.

        The busiest node also computes for at most `stage_s` in each cycle.
        """
        timing, cost, counts = self.timing, self.timing.cost, self.counts
        token_s = max(cost.token_s + cost.context_s * position, 1e-12)
        layer_s = (counts - 1) * cost.batch_s + cost.predict_duration_s(*work)
        latency_s = layer_s * timing.total_factor + work.token_count * timing.total_hop_token_s
        token_counts = np.minimum(
            (np.minimum(gap_s, stage_s) / timing.bottleneck_factor - layer_s) / token_s,
            ((gap_s - timing.hop_overhead_s) * counts - latency_s)
            / (token_s * timing.total_factor + timing.total_hop_token_s),
        )
        link_count = gap_s / max(timing.slowest_hop_token_s, 1e-12) - work.token_count
        max_counts: FloatArray = np.maximum(np.minimum(token_counts, link_count), 0.0)
        return max_counts


class PromptModel:
    """The prompt route gets the time that the decode route leaves to each of its nodes."""

    def __init__(
        self, decode_timing: PipelineTiming, timing: PipelineTiming, position: float
    ) -> None:
        """The route computes tokens at `position`."""
        decode_factors, factors = map(_sum_node_factors, (decode_timing, timing))
        self.timing = timing
        self._decode_factors = np.array([decode_factors[node] for node in factors])
        self._factors = np.array(list(factors.values()))
        self._token_s = timing.cost.token_s + timing.cost.context_s * position

    def predict_factors(self, cycles: Cycles) -> tuple[FloatArray, FloatArray]:
        """Return the route's `bottleneck_factor` and `total_factor` beside each of `cycles`."""
        shares = 1 - (cycles.layer_s / cycles.queued_gap_s)[..., None] * self._decode_factors
        factors = self._factors / np.maximum(shares, MIN_PROMPT_SHARE)
        return (
            factors.max(axis=-1, initial=self.timing.bottleneck_factor),
            self.timing.total_factor + (factors - self._factors).sum(axis=-1),
        )

    def predict_chunks(
        self, token_counts: FloatArray, bottleneck_factors: FloatArray, total_factors: FloatArray
    ) -> tuple[FloatArray, FloatArray]:
        """Return a chunk's time through the route, and the full route's time for each token."""
        timing = self.timing
        layer_s = timing.cost.batch_s + self._token_s * token_counts
        transit_s = layer_s * total_factors + token_counts * timing.total_hop_token_s
        token_s = layer_s / token_counts * bottleneck_factors
        return transit_s, np.maximum(token_s, timing.slowest_hop_token_s)


def _sum_node_factors(timing: PipelineTiming) -> dict[str, float]:
    factors: dict[str, float] = defaultdict(float)
    for stage, factor in timing.stage_factors:
        factors[stage.node] += factor
    return factors
