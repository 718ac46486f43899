"""Sizes and paces the chunks of the prompt route, and divides prompts between the routes."""

from __future__ import annotations

import math

from layerpool.planner.interface import PipelineTiming
from layerpool.scheduler.budget import Budget
from layerpool.scheduler.delays import count_min_chunk_tokens
from layerpool.scheduler.demand import Demand
from layerpool.scheduler.sequences import MAX_DECODE_ROW_TOKENS, Sequence

SHORT_PROMPT_RATIO = 1.3
"""Of the typical length. The chunks of shorter prompts are small, and bypass the others."""
PROMPT_LENGTH_WEIGHT = 0.05
LONG_TRANSIT_WEIGHT = 0.2
"""Of the long prompts' transit, relative to that of the short ones, which sets their chunks."""
TYPICAL_CHUNK_TOKENS = 200
ROUND_TRIP_DECAY_S = 20.0
PACING_RATIO = 0.85  # of a chunk's predicted time, which may be too high
ROUND_TRIP_WEIGHT = 0.2
PACING_LEAD_S = 0.12  # more than the leader's tick interval
WINDOW_LATENCY_RATIO = 2.0
"""Decodes and short chunks delay a chunk unevenly, so each nearly full stage needs a queue."""
MAX_PROMPT_DURATION_S, MAX_PROMPT_DURATION_RATIO = 45.0, 4.0
"""A prompt may slow the running streams if the prompt route would exceed both for it.

The ratio is to the time of an otherwise idle decode route.
"""
MIN_SUSPENSION_S, MAX_SUSPENSION_S = 5.0, 40.0
"""After a failed handover. It doubles with each failure, until a handover is complete."""
SHORT_CONTINUATION_TOKENS, MAX_CONTINUATION_DELAY_S = 96, 2.0
"""Fewer tokens after a reused prefix take the decode route while the prompt route takes longer."""
BYPASS_QUEUE_RATIO = 4  # a short prompt waits for about 1 / this of the backlog
MAX_PULL_S = 5.0
"""Owners pull a sequence's earlier entries on demand. One with more takes the decode route."""
MIN_MOVED_TOKENS = 200
"""The decode route is faster for a shorter replay, or rest of a prompt that it has started."""


def predict_bottleneck_s(
    timing: PipelineTiming, token_count: float, attended_count: float
) -> float:
    """Return the time of one microbatch on the slowest stage or link."""
    layer_s = timing.cost.predict_duration_s(token_count, attended_count)
    return max(layer_s * timing.bottleneck_factor, token_count * timing.slowest_hop_token_s, 1e-9)


class PromptRoutePolicy:
    def __init__(self) -> None:
        self.timing: PipelineTiming | None = None  # None while the route must not be used
        self.chunk_durations_s = [0.0, 0.0]  # of one layer, by `is_short`
        self._typical_length = 500.0  # geometric mean
        self._token_counts = [3000.0, 1000.0]  # of recent prompts, by `is_short`
        self.prefix_pull_token_s = math.inf
        self._max_token_count = 0.0  # of a prompt that the route accepts
        self._round_trip_s = 0.0  # of recent chunks
        self._is_delayed = False
        self._window_s = 0.0
        self._transits_s = [0.0, 0.0]  # of one chunk through the idle route, by `is_short`
        self._token_s = 0.0  # on the slowest stage
        self._busy_until_s = [-math.inf] * 2  # of the slowest stage, by `is_short`
        self._duration_ratio = 1.0  # measured over predicted; at most 1, as queues add to it
        self._suspension_end_s = -math.inf
        self._suspension_s = MIN_SUSPENSION_S

    def predict_delay_s(self, token_count: int, is_short: bool) -> float:
        """Return the time until the route has computed `token_count` further tokens."""
        return self._transits_s[is_short] + token_count * self._token_s

    def suspend_route(self, now_s: float) -> None:
        if now_s >= self._suspension_end_s:
            self._suspension_end_s, self.timing = now_s + self._suspension_s, None
            self._suspension_s = min(2 * self._suspension_s, MAX_SUSPENSION_S)

    def record_handover(self) -> None:
        self._suspension_s = MIN_SUSPENSION_S

    def update_route(
        self,
        now_s: float,
        elapsed_s: float,
        timing: PipelineTiming | None,
        demand: Demand,
        decode_timing: PipelineTiming,
    ) -> None:
        """Set the longest prompt that the route accepts. Call `update_pacing` next."""
        # An idle route has no round trips, so the last ones must not count for long.
        self._round_trip_s *= math.exp(-min(elapsed_s, 1) / ROUND_TRIP_DECAY_S)
        self.timing = timing if now_s >= self._suspension_end_s else None
        if (timing := self.timing) is None:
            return
        token_count, position = demand.prefill_token_count, demand.prefill_position
        chunk = (TYPICAL_CHUNK_TOKENS, TYPICAL_CHUNK_TOKENS * position)
        limit_s = decode_timing.predict_cycle_s(1, *chunk) + decode_timing.predict_cycle_s(
            math.ceil(max(token_count, 1) / TYPICAL_CHUNK_TOKENS),
            token_count,
            demand.prefill_attended_count,
        )
        if demand.running_count:
            limit_s = max(MAX_PROMPT_DURATION_RATIO * limit_s, MAX_PROMPT_DURATION_S)
        limit_s -= timing.predict_cycle_s(1, *chunk)
        tokens_per_s = TYPICAL_CHUNK_TOKENS / predict_bottleneck_s(timing, *chunk)
        self._max_token_count = limit_s * tokens_per_s

    def update_pacing(self, budget: Budget, backlog: Demand, position: float) -> None:
        """Adopt the chunks of `budget`, and the time that it leaves to this route."""
        self.timing = timing = budget.prompt_timing
        if timing is None:
            return
        chunk = (budget.chunk_token_count, budget.chunk_token_count * position)
        long_count, short_count = self._token_counts
        short_ratio = min(math.sqrt(LONG_TRANSIT_WEIGHT * short_count / max(long_count, 1e-9)), 1.0)
        counts = (chunk[0], max(chunk[0] * short_ratio, count_min_chunk_tokens(timing.cost)))
        self.chunk_durations_s = [
            timing.cost.predict_duration_s(count, count * position) for count in counts
        ]
        stage_s = predict_bottleneck_s(timing, *chunk)
        self._transits_s = [timing.predict_cycle_s(1, count, count * position) for count in counts]
        self._token_s = stage_s / budget.chunk_token_count
        self._window_s = WINDOW_LATENCY_RATIO * self._transits_s[False]
        self._window_s += max(2 * stage_s, PACING_LEAD_S)
        queue_s = backlog.prefill_token_count * self._token_s
        delay_s = self._round_trip_s + queue_s / BYPASS_QUEUE_RATIO
        self._is_delayed = delay_s > MAX_CONTINUATION_DELAY_S

    def accepts_sequence(self, sequence: Sequence) -> bool:
        """Return whether the prompt route would compute the next tokens of `sequence`.

        This ignores whether the route has time for them.
        """
        remaining_count = sequence.prompt_route_end - sequence.issued_length
        min_count, start = MAX_DECODE_ROW_TOKENS, sequence.issued_length
        if sequence.needs_handover:
            min_count, start = 1, 0
        elif sequence.is_replay or start > sequence.prefix_length:
            min_count = MIN_MOVED_TOKENS
        elif sequence.prefix and self._is_delayed:
            min_count = SHORT_CONTINUATION_TOKENS
        return (
            self.timing is not None
            and (not start or start * self.prefix_pull_token_s <= MAX_PULL_S)
            and min_count <= remaining_count <= self._max_token_count
        )

    def is_short_prompt(self, sequence: Sequence) -> bool:
        if sequence.is_admitted:
            return sequence.is_short and not sequence.is_replay
        is_interactive = not (sequence.has_started or sequence.is_batch)
        return (
            is_interactive and sequence.unissued_count <= SHORT_PROMPT_RATIO * self._typical_length
        )

    def record_prompt(self, sequence: Sequence) -> None:
        """Call this before the admission of `sequence`."""
        if not self.accepts_sequence(sequence):
            return
        sequence.is_short, token_count = self.is_short_prompt(sequence), sequence.unissued_count
        self._typical_length *= (token_count / self._typical_length) ** PROMPT_LENGTH_WEIGHT
        self._token_counts = [count * (1 - PROMPT_LENGTH_WEIGHT) for count in self._token_counts]
        self._token_counts[sequence.is_short] += token_count

    def is_chunk_due(self, now_s: float, in_flight_s: float, is_short: bool) -> bool:
        """Return whether the next prompt chunk may be issued.

        Chunks leave at the pace of the slowest stage, so that no queue delays a short prompt.

        `in_flight_s` is the time that the chunks in flight take on that stage. A short chunk waits
        only for other short ones.
        """
        if self.timing is None:
            return False
        lead_s = max(
            self.chunk_durations_s[is_short] * self.timing.bottleneck_factor, PACING_LEAD_S
        )
        is_paced = in_flight_s > 0 and self._busy_until_s[is_short] - now_s > lead_s
        return not is_paced and in_flight_s < self._window_s

    def record_chunk(
        self, now_s: float, token_count: int, attended_count: float, is_short: bool
    ) -> float:
        """Return the chunk's predicted time on the slowest stage."""
        assert self.timing is not None
        stage_s = predict_bottleneck_s(self.timing, token_count, attended_count)
        for index in range(1 + is_short):
            start_s = min(max(self._busy_until_s[index], now_s), now_s + self._window_s)
            self._busy_until_s[index] = start_s + PACING_RATIO * self._duration_ratio * stage_s
        return stage_s

    def record_round_trip(self, duration_s: float, token_count: int, attended_count: float) -> None:
        """Pace faster if the route is faster than its timing says."""
        self._round_trip_s += ROUND_TRIP_WEIGHT * (duration_s - self._round_trip_s)
        if self.timing:
            predicted_s = self.timing.predict_cycle_s(1, token_count, attended_count)
            ratio = min(duration_s / max(predicted_s, 1e-9), 1.0)
            self._duration_ratio += ROUND_TRIP_WEIGHT * (ratio - self._duration_ratio)
