"""Sizes and paces the chunks of the prompt route, and divides prompts between the routes."""

from __future__ import annotations

import math

import numpy as np

from layerpool.planner.interface import PipelineTiming
from layerpool.scheduler.budget import REPLAY_GAP_LIMIT_S, Demand
from layerpool.scheduler.sequences import MAX_DECODE_ROW_TOKENS, Sequence

MAX_CHUNK_COST_RATIO = 14.0
"""The token cost of the largest chunk over its fixed cost."""
MIN_CHUNK_TOKENS, MAX_CHUNK_TOKENS = 32, 512
MAX_LATENCY_S = 5.0
"""Of one chunk through the whole route. It delays first tokens and the settling of cutovers."""
MAX_CHUNK_PROMPT_RATIO = 0.35
"""Of a typical prompt, unless the backlog is large: each prompt waits for one chunk's latency."""
PROMPT_LENGTH_WEIGHT = 0.05
TARGET_UTILIZATION = 0.7
"""Below this, smaller chunks trade the route's idle time for an earlier first token."""
RATE_DECAY_S = 20.0
PACING_RATIO = 0.85  # of a chunk's predicted time, which may be too high
ROUND_TRIP_WEIGHT = 0.2
PACING_LEAD_S = 0.12  # more than the leader's tick interval
WINDOW_LATENCY_RATIO = 1.15
MAX_PROMPT_DURATION_S, MAX_PROMPT_DURATION_RATIO = 45.0, 4.0
"""A prompt may slow the running streams if the prompt route would exceed both for it.

The ratio is to the time of an otherwise idle decode route.
"""
RESERVE_STREAM_COUNTS = (0, 8, 64, 400, 4000)
RESERVE_PROMPT_COUNTS, RESERVE_DURATIONS_S = (1, 3, 8, 14, 100), (4.0, 4.0, 20.0, 20.0, 20.0)
"""A prompt on the decode route delays every running stream, so more streams mean a longer queue."""
OVERFLOW_STREAM_TOKENS = 300_000
"""Limits a prompt that overflows to this over the running streams, unless the backlog is large.

It cannot move back, so a long one would slow them long after the prompt route has run dry.
"""
LARGE_OVERFLOW_RATIO = 0.4
SUSPENSION_S = 30.0
SHORT_CONTINUATION_TOKENS, MAX_CONTINUATION_DELAY_S = 96, 2.0
"""Fewer tokens after a reused prefix take the decode route while the prompt route takes longer."""
OVERTAKEN_QUEUE_RATIO = 4  # a short prompt waits for about 1 / this of the backlog
MAX_PREFIX_PULL_S = 5.0
"""New owners pull a reused prefix on demand. A longer one is continued on the decode route."""
REPLAY_MEASUREMENT_S = 2 * RATE_DECAY_S
"""A replay stays on the prompt route for this long, after which that route's rate is known."""
MIN_REPLAY_SPEEDUP = 1.5  # for which a replay changes to the decode route


def predict_bottleneck_s(
    timing: PipelineTiming, token_count: float, attended_count: float
) -> float:
    """Return the time of one microbatch on the slowest stage or link."""
    layer_s = timing.cost.predict_duration_s(token_count, attended_count)
    return max(layer_s * timing.bottleneck_factor, token_count * timing.slowest_hop_token_s, 1e-9)


class PromptRoutePolicy:
    def __init__(self) -> None:
        self.timing: PipelineTiming | None = None  # None while the route must not be used
        self.chunk_duration_s = 0.0  # of one layer
        self.prefix_pull_token_s = math.inf
        self._max_token_count = 0.0  # of a prompt that the route accepts
        self.max_overflow_token_count = math.inf
        self._tokens_per_s = 0.0  # at the largest chunk
        self._mean_prompt_length = MAX_CHUNK_TOKENS / MAX_CHUNK_PROMPT_RATIO  # geometric
        self._round_trip_s = 0.0  # of recent chunks
        self._is_delayed = False
        self._window_s = 0.0
        self._busy_until_s = -math.inf  # of the slowest stage, if it were the first
        self._issued_tokens_per_s = 0.0
        self._duration_ratio = 1.0  # measured over predicted; at most 1, as queues add to it
        self._suspension_end_s = -math.inf
        self._replay_start_s = math.inf  # since which the route has had a replay
        self._released_replay: Sequence | None = None  # it changes to the decode route

    def suspend_route(self, now_s: float) -> None:
        self._suspension_end_s, self.timing = now_s + SUSPENSION_S, None

    def update_policy(
        self,
        now_s: float,
        elapsed_s: float,
        timing: PipelineTiming | None,
        demand: Demand,
        decode_timing: PipelineTiming,
    ) -> None:
        self._issued_tokens_per_s *= math.exp(-elapsed_s / RATE_DECAY_S)
        self._round_trip_s *= math.exp(-min(elapsed_s, 1) / RATE_DECAY_S)  # an idle route has none
        self.timing = timing if now_s >= self._suspension_end_s else None
        if (timing := self.timing) is None:
            return
        backlog_token_count, position = demand.prefill_token_count, demand.prefill_position
        fixed_s = timing.cost.batch_s
        token_s = max(timing.cost.token_s + timing.cost.context_s * position, 1e-12)
        hop_s = timing.total_hop_token_s
        latency_count = (MAX_LATENCY_S - timing.predict_cycle_s(1, 0, 0)) / (
            token_s * timing.total_factor + hop_s
        )
        overhead_count = fixed_s / token_s

        # The backlog takes `(backlog / count) * bottleneck + rest` times a chunk's layer time.
        rest_factor = max(timing.total_factor - timing.bottleneck_factor, 1e-9)
        fastest_count = math.sqrt(
            backlog_token_count * overhead_count * timing.bottleneck_factor / rest_factor
        )
        max_count = min(
            MAX_CHUNK_COST_RATIO * overhead_count,
            latency_count,
            max(MAX_CHUNK_PROMPT_RATIO * self._mean_prompt_length, fastest_count),
            MAX_CHUNK_TOKENS,
        )
        max_count = max(max_count, MIN_CHUNK_TOKENS)
        load_factor = self._issued_tokens_per_s * timing.bottleneck_factor
        spare_ratio = max(TARGET_UTILIZATION - load_factor * token_s, 1e-9)
        count = max(fastest_count, load_factor * fixed_s / spare_ratio, MIN_CHUNK_TOKENS)
        count = min(count, max_count)
        self.chunk_duration_s = fixed_s + token_s * count

        stage_s = predict_bottleneck_s(timing, max_count, max_count * position)
        latency_s = timing.predict_cycle_s(1, max_count, max_count * position)
        self._window_s = WINDOW_LATENCY_RATIO * latency_s + max(2 * stage_s, PACING_LEAD_S)
        self._tokens_per_s = max_count / stage_s
        decode_s = decode_timing.predict_cycle_s(
            math.ceil(max(backlog_token_count, 1) / count),
            backlog_token_count,
            demand.prefill_attended_count,
        )
        decode_s += decode_timing.predict_cycle_s(1, count, count * position)
        limit_s = decode_s
        if demand.running_count:
            limit_s = max(MAX_PROMPT_DURATION_RATIO * decode_s, MAX_PROMPT_DURATION_S)
        limit_s -= timing.predict_cycle_s(1, count, count * position)
        self._max_token_count = limit_s * self._tokens_per_s

    def release_slow_replay(
        self, now_s: float, replays: list[Sequence], decode_timing: PipelineTiming, running: Demand
    ) -> None:
        """Give one of `replays` to the decode route if that has none, and would be faster.

        On shared nodes this route gets only the time that decodes and new prompts leave. It
        starts no other sequence until the released one has resumed.
        """
        own = [sequence for sequence in replays if sequence.needs_handover]
        self._replay_start_s = min(self._replay_start_s, now_s) if own else math.inf
        if self._released_replay in replays:
            return
        self._released_replay = None
        if len(own) < len(replays) or now_s - self._replay_start_s < REPLAY_MEASUREMENT_S:
            return
        sequence, cost = max(own, key=lambda s: s.unissued_count), decode_timing.cost
        decode_s = cost.predict_duration_s(running.running_count, running.running_token_count)
        free_s = REPLAY_GAP_LIMIT_S / decode_timing.bottleneck_factor - decode_s
        token_s = cost.token_s + cost.context_s * sequence.issued_length
        if free_s > MIN_REPLAY_SPEEDUP * self._issued_tokens_per_s * REPLAY_GAP_LIMIT_S * token_s:
            self._released_replay = sequence

    def accepts_sequence(self, sequence: Sequence) -> bool:
        """Whether the prompt route would compute the next tokens of `sequence` if it had time."""
        remaining_count = sequence.prompt_route_end - sequence.issued_length
        min_count = MAX_DECODE_ROW_TOKENS
        if sequence.needs_handover:
            min_count = 1
        elif sequence.prefix and self._is_delayed:
            min_count = SHORT_CONTINUATION_TOKENS
        start = sequence.prefix_length
        if start and start * self.prefix_pull_token_s > MAX_PREFIX_PULL_S:
            start = 0
        may_start = sequence.issued_length == start and self._released_replay is None
        return (
            self.timing is not None
            and sequence is not self._released_replay
            and (sequence.needs_handover or may_start)
            and remaining_count >= min_count
            and (remaining_count <= self._max_token_count or sequence.is_replay)
        )

    def get_overflow_ratio(self, backlog: Demand, running_count: int) -> float:
        """Return the share of the prompt route's backlog that it does not need to stay busy.

        Also sets `max_overflow_token_count`, and whether the route accepts short continuations.
        """
        queue_s = backlog.prefill_token_count / max(self._tokens_per_s, 1e-9)
        delay_s = self._round_trip_s + queue_s / OVERTAKEN_QUEUE_RATIO
        self._is_delayed = delay_s > MAX_CONTINUATION_DELAY_S
        if not (token_count := backlog.prefill_token_count):
            return 0.0
        max_duration_s = float(np.interp(running_count, RESERVE_STREAM_COUNTS, RESERVE_DURATIONS_S))
        reserved_count = min(
            float(np.interp(running_count, RESERVE_STREAM_COUNTS, RESERVE_PROMPT_COUNTS)),
            backlog.waiting_count * max_duration_s * self._tokens_per_s / token_count,
        )
        ratio = max(1 - max(reserved_count, 1) / backlog.waiting_count, 0.0)
        self.max_overflow_token_count = math.inf
        if ratio < LARGE_OVERFLOW_RATIO:
            self.max_overflow_token_count = OVERFLOW_STREAM_TOKENS / max(running_count, 1)
        return ratio

    def is_chunk_due(self, now_s: float, in_flight_s: float) -> bool:
        """Chunks leave at the pace of the slowest stage, so that no queue delays a short prompt.

        `in_flight_s` is the time that the chunks in flight take on that stage.
        """
        if self.timing is None:
            return False
        lead_s = max(self.chunk_duration_s * self.timing.bottleneck_factor, PACING_LEAD_S)
        is_paced = in_flight_s > 0 and self._busy_until_s - now_s > lead_s
        return not is_paced and in_flight_s < self._window_s

    def record_prompt(self, token_count: int) -> None:
        """`token_count` excludes the reused prefix."""
        ratio = token_count / self._mean_prompt_length
        self._mean_prompt_length *= ratio**PROMPT_LENGTH_WEIGHT

    def record_chunk(self, now_s: float, token_count: int, attended_count: float) -> float:
        """Return the chunk's predicted time on the slowest stage."""
        assert self.timing is not None
        stage_s = predict_bottleneck_s(self.timing, token_count, attended_count)
        start_s = min(max(self._busy_until_s, now_s), now_s + self._window_s)
        self._busy_until_s = start_s + PACING_RATIO * self._duration_ratio * stage_s
        self._issued_tokens_per_s += token_count / RATE_DECAY_S
        return stage_s

    def record_round_trip(self, duration_s: float, token_count: int, attended_count: float) -> None:
        """Pace faster if the route is faster than its timing says."""
        self._round_trip_s += ROUND_TRIP_WEIGHT * (duration_s - self._round_trip_s)
        if self.timing:
            predicted_s = self.timing.predict_cycle_s(1, token_count, attended_count)
            ratio = min(duration_s / max(predicted_s, 1e-9), 1.0)
            self._duration_ratio += ROUND_TRIP_WEIGHT * (ratio - self._duration_ratio)
