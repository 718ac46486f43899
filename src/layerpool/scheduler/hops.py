"""Measures the time that decode microbatches spend between workers. See journal/hop-latency.md."""

from __future__ import annotations

import math
from dataclasses import replace

from layerpool.planner.interface import PipelineTiming

HOP_DECAY_S = 5.0
MAX_HOP_RATIO = 0.35
"""Of a round trip. A longer wait is a queue at a link or the leader, and grows with the count."""


class HopEstimator:
    """The timing's `hop_overhead_s` follows from idle pings, and omits copies and event loops.

    A round trip alone cannot correct it, since its queues grow with the microbatch count.
    """

    def __init__(self) -> None:
        self._overhead_s = 0.0  # of one stage
        self._sample_s = -math.inf

    def record_round_trip(
        self,
        now_s: float,
        duration_s: float,
        residence_s: float,
        token_count: int,
        timing: PipelineTiming,
    ) -> None:
        """Update the moving average of a hop's overhead.

        A microbatch of `token_count` tokens spent `residence_s` of `duration_s` on workers.
        """
        overhead_s = duration_s - residence_s - token_count * timing.total_hop_token_s
        max_overhead_s = MAX_HOP_RATIO / (1 - MAX_HOP_RATIO) * residence_s
        overhead_s = min(overhead_s, max_overhead_s) / max(len(timing.stage_factors), 1)
        weight = 1 - math.exp(-min(now_s - self._sample_s, 1.0) / HOP_DECAY_S)
        self._overhead_s += weight * (overhead_s - self._overhead_s)
        self._sample_s = now_s

    def correct_timing(self, timing: PipelineTiming) -> PipelineTiming:
        overhead_s = self._overhead_s * max(len(timing.stage_factors), 1)
        return replace(timing, hop_overhead_s=max(timing.hop_overhead_s, overhead_s))
