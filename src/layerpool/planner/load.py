"""The load to plan for: the recent peak of the streams, and the mix of prompts and decodes."""

from __future__ import annotations

import math
from collections import deque

from layerpool.planner.cost_model import ATTENDED_TOKEN_COUNT, Load
from layerpool.planner.interface import PipelineView
from layerpool.planner.parameters import PlannerParameters

MIN_MEASURED_S = 8.0  # of load, before the measured stream count replaces the nominal one
MIN_RATIO_MEASURED_S = 20.0  # the same for the prompt ratio: a rising load begins with prompts
CHANGE_RATIO = 1.25  # a smaller change of the stream count or the prompt ratio is ignored
PRIOR_TOKEN_COUNT = 1500  # generated tokens' worth of evidence for the previous prompt ratio
MAX_PROMPT_RATIO = 30.0


def _is_changed(value: float, previous: float) -> bool:
    return max(value, previous) > CHANGE_RATIO * min(value, previous)


class LoadEstimator:
    """Time passes only while there is load, so an idle pool keeps the plan of its last load."""

    def __init__(self, parameters: PlannerParameters) -> None:
        self.stream_count: int | None = None
        self._parameters = parameters
        self._prompt_ratio = parameters.nominal_prompt_ratio
        self._summed_s = 0.0  # the duration that the token sums include
        self._previous: tuple[float, PipelineView] | None = None
        self._measured_s = 0.0
        self._peaks: deque[tuple[float, int]] = deque()  # descending counts, by measured time
        self._prompt_sum = self._generated_sum = 0.0
        self._context_tokens = float(ATTENDED_TOKEN_COUNT)

    def record_view(self, now_s: float, view: PipelineView) -> None:
        previous_s, previous = self._previous or (now_s, view)
        self._previous = (now_s, view)
        if not view.is_rebalancing_enabled:  # the load may be another one afterwards
            self._prompt_sum = self._generated_sum = self._summed_s = 0.0
        if not view.is_rebalancing_enabled or view.needs_recovery or not view.running_count:
            return
        if view.replay_end_layer:
            return
        elapsed_s = min(now_s - previous_s, 1.0)
        self._measured_s += elapsed_s
        decay = math.exp(-elapsed_s / self._parameters.load_average_s)
        generated_count = view.generated_token_count - previous.generated_token_count
        computed_count = view.computed_token_count - previous.computed_token_count
        self._generated_sum = self._generated_sum * decay + generated_count
        self._prompt_sum = self._prompt_sum * decay + computed_count - generated_count
        self._summed_s += elapsed_s
        prompt_sum = max(self._prompt_sum, 0) + PRIOR_TOKEN_COUNT * self._prompt_ratio
        prompt_ratio = min(prompt_sum / (self._generated_sum + PRIOR_TOKEN_COUNT), MAX_PROMPT_RATIO)
        # The offset keeps changes among negligible ratios from counting.
        is_changed = _is_changed(prompt_ratio + 0.3, self._prompt_ratio + 0.3)
        if is_changed and self._summed_s >= MIN_RATIO_MEASURED_S:
            self._prompt_ratio = prompt_ratio
        context_tokens = max(view.cache_token_count, view.context_token_count) / view.running_count
        # The plain mean, until it is as long as the decaying one.
        weight = max(1 - decay, elapsed_s / max(self._summed_s, 1e-9))
        self._context_tokens += weight * (context_tokens - self._context_tokens)

        # A long queue says little about the number of streams that will run at once.
        count = view.running_count + min(view.waiting_count, view.running_count)
        while self._peaks and self._peaks[-1][1] <= count:
            self._peaks.pop()
        self._peaks.append((self._measured_s, count))
        while self._peaks[0][0] < self._measured_s - self._parameters.load_average_s / 3:
            self._peaks.popleft()
        peak_count = self._peaks[0][1]
        if self._measured_s >= MIN_MEASURED_S and _is_changed(peak_count, self.stream_count or 0):
            self.stream_count = peak_count

    def get_load(self, node_count: int) -> Load:
        nominal_count = self._parameters.nominal_streams_per_node * max(node_count, 1)
        return Load(self.stream_count or nominal_count, self._prompt_ratio, self._context_tokens)
