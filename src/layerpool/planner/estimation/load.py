"""The load to plan for: the recent peak of the streams, their context and the prompt ratio."""

from __future__ import annotations

import math
from typing import NamedTuple

from layerpool.planner.estimation.layer_costs import ATTENDED_TOKEN_COUNT
from layerpool.planner.estimation.window import WindowMaximum
from layerpool.planner.interface import PipelineView
from layerpool.planner.parameters import PlannerParameters

MIN_MEASURED_S = 8.0  # of load, before the measured stream count replaces the nominal one
PRIOR_WEIGHT = 4
"""The evidence for the nominal prompt ratio, in contexts and in tokens of each stream."""
MIN_GENERATED_TOKENS = 500
"""By each stream, before the contexts are assumed to have stopped growing."""
RISE_RATIO = 1.1  # of the streams over their last peak; no tokens count for a while after it
CHANGE_RATIO = 1.25  # a smaller change of the stream count or the tokens per cycle is no event
REPLAY_PROMPT_RATIO = 5.0  # replayed tokens in one cycle for each stream, until some resume


class Load(NamedTuple):
    stream_count: float  # at least 1
    prompt_ratio: float  # prompt tokens per generated token
    context_tokens: float  # that a token attends to


class LoadEstimator:
    """Time passes only while there is load, so an idle pool keeps the plan of its last load."""

    def __init__(self, parameters: PlannerParameters) -> None:
        self._parameters = parameters
        self._previous: tuple[float, PipelineView] | None = None
        self._measured_s = 0.0
        self._risen_at_s = self._peak_count = 0.0
        self._stream_counts = WindowMaximum(parameters.load_window_s)
        self._prompt_sum = self._generated_sum = 0.0
        self._generated_count = 0
        self._context_tokens = float(ATTENDED_TOKEN_COUNT)
        self._reported_load: Load | None = None
        self._min_running_count = self._resumed_count = 0  # since the current replay began

    @property
    def is_measured(self) -> bool:
        return self._measured_s >= MIN_MEASURED_S

    def record_view(self, now_s: float, view: PipelineView) -> None:
        previous_s, previous = self._previous or (now_s, view)
        self._previous = (now_s, view)
        if view.needs_recovery or not view.demand.replay_token_count:
            self._min_running_count = view.demand.running_count
        self._min_running_count = min(self._min_running_count, view.demand.running_count)
        self._resumed_count = view.demand.running_count - self._min_running_count
        if (
            view.needs_recovery
            or view.demand.replay_token_count > view.demand.used_token_count / 10
        ):
            return
        if view.demand.running_count + view.demand.waiting_count > RISE_RATIO * self._peak_count:
            self._risen_at_s = self._measured_s
            self._peak_count = view.demand.running_count + view.demand.waiting_count
        if self._measured_s - self._risen_at_s > MIN_MEASURED_S:
            self._record_tokens(previous, view)
        if view.demand.running_count:
            elapsed_s = min(now_s - previous_s, 1.0)
            self._measured_s += elapsed_s
            token_count = max(view.demand.used_token_count, view.demand.context_token_count)
            weight = elapsed_s / max(min(self._measured_s, MIN_MEASURED_S), 1e-9)
            self._context_tokens += weight * (
                token_count / view.demand.running_count - self._context_tokens
            )
            # A long queue says little about the number of streams that will run at once.
            count = view.demand.running_count + min(
                view.demand.waiting_count, view.demand.running_count
            )
            self._stream_counts.record_value(self._measured_s, count)

    def _record_tokens(self, previous: PipelineView, view: PipelineView) -> None:
        """Update the moving sums of generated tokens and prompt tokens.

        Prompts arrive in bursts, so they count when their streams end and free their entries.
        """
        generated_count = view.generated_token_count - previous.generated_token_count
        freed_count = view.computed_token_count - previous.computed_token_count
        freed_count -= view.demand.used_token_count - previous.demand.used_token_count
        self._generated_count += generated_count
        decay = math.exp(-generated_count / self._parameters.load_average_tokens)
        self._generated_sum = self._generated_sum * decay + generated_count
        self._prompt_sum = self._prompt_sum * decay + freed_count - generated_count

    def get_load(self, node_count: int) -> Load:
        parameters = self._parameters
        stream_count: float = parameters.nominal_streams_per_node * max(node_count, 1)
        if self.is_measured:
            stream_count = self._stream_counts.value
        prior_count = PRIOR_WEIGHT * (self._context_tokens + stream_count)
        prompt_sum = max(self._prompt_sum, 0) + prior_count * parameters.nominal_prompt_ratio
        prompt_ratio = prompt_sum / (self._generated_sum + prior_count)
        return Load(stream_count, prompt_ratio, self._context_tokens)

    def get_replay_load(self, node_count: int) -> Load:
        """Return the expected load during a replay.

        Resumed streams decode in every cycle, and leave less of it to the replay.
        """
        load = self.get_load(node_count)
        paused_count = max(load.stream_count - self._min_running_count, 1)
        resumed_ratio = min(self._resumed_count / paused_count, 1.0)
        change = (load.prompt_ratio - REPLAY_PROMPT_RATIO) * resumed_ratio
        return load._replace(prompt_ratio=REPLAY_PROMPT_RATIO + change)

    def predict_cache_token_count(self, node_count: int) -> int:
        """Return the entries per layer that young streams will grow to, or 0 once they have."""
        stream_count = self.get_load(node_count).stream_count
        nominal_count = self._parameters.nominal_context_tokens
        has_long_contexts = self.is_measured and self._context_tokens > nominal_count / 2
        if has_long_contexts or self._generated_count > MIN_GENERATED_TOKENS * stream_count:
            return 0
        return round(stream_count * nominal_count)

    def pop_change(self) -> str:
        """Describe the load if it differs much from the one that this method last described."""
        load, previous = self.get_load(0), self._reported_load
        if not self.is_measured:
            return ""
        if previous:
            stream_ratio = load.stream_count / previous.stream_count
            token_ratio = (1 + load.prompt_ratio) / (1 + previous.prompt_ratio)
            if all(
                1 / CHANGE_RATIO < ratio < CHANGE_RATIO for ratio in (stream_ratio, token_ratio)
            ):
                return ""
        self._reported_load = load
        peak_count = round(load.stream_count)
        return (
            f"The load estimate changed: a recent peak of about {peak_count} "
            f"request{'' if peak_count == 1 else 's'} at once, and about {load.prompt_ratio:.1f} "
            "prompt tokens for each generated one"
        )
