"""How many of a load's requests wait for their first token, under the scheduler's budgets."""

from __future__ import annotations

import msgspec
import numpy as np

from layerpool.planner.interface import PipelineTiming
from layerpool.scheduler.budget import Budget, BudgetPolicy
from layerpool.scheduler.demand import Demand, TierDemand
from layerpool.scheduler.prompt_route import predict_bottleneck_s

STEP_COUNT, STEP_S = 6, 4.0  # over which the scheduler raises the gap for prompts
GRID_SIZE = 24  # of the counts for which a budget is computed


class RequestLoad(msgspec.Struct, frozen=True):
    """Each of `stream_count` clients sends its next request when its last has ended."""

    stream_count: int
    prompt_tokens: int
    output_tokens: int

    @property
    def context_tokens(self) -> float:
        """The mean over a request's generated tokens."""
        return self.prompt_tokens + self.output_tokens / 2


def count_waiting_requests(timings: list[PipelineTiming], load: RequestLoad) -> float:
    """Return the mean of a birth-death process, whose state is the number of waiting requests.

    `timings` has the decode route's, and then that of the prompt route if there is one.
    """
    counts = np.geomspace(1, load.stream_count, GRID_SIZE).round().astype(int).tolist()
    grid, states = sorted({0, *counts}), np.arange(load.stream_count + 1)
    rates = np.transpose([_predict_rates(timings, load, count) for count in grid])
    births, deaths = (np.interp(states, grid, values) for values in rates)
    log_weights = np.concatenate([[0.0], np.log(births[:-1] / deaths[1:]).cumsum()])
    return float(np.average(states, weights=np.exp(log_weights - log_weights.max())))


def _predict_rates(
    timings: list[PipelineTiming], load: RequestLoad, waiting_count: int
) -> tuple[float, float]:
    """Return the streams and the prompts that end each second."""
    running_count, cost = load.stream_count - waiting_count, timings[0].cost
    backlog = Demand(
        waiting_count=waiting_count,
        prefill_token_count=round(max(waiting_count - 0.5, 0) * load.prompt_tokens),
    )
    budget = _ask_scheduler(timings, load, running_count, backlog)
    gap_s = budget.predicted_gap_s
    token_count = (budget.layer_duration_s - cost.batch_s) / cost.token_s * budget.microbatch_count
    prefill_count = max(token_count - running_count, 1e-3)
    # A prompt's last chunk still passes the route, while the next prompt has the budget.
    prompt_rate = 1 / gap_s / (load.prompt_tokens / prefill_count + 1 / max(waiting_count, 1))
    if prompt_timing := budget.prompt_timing:
        chunk_size = min(budget.chunk_token_count, load.prompt_tokens)
        interval_s = predict_bottleneck_s(prompt_timing, chunk_size, 0)
        transit_s = (
            prompt_timing.predict_cycle_s(1, chunk_size, 0)
            - interval_s
            + gap_s / budget.microbatch_count
        )
        prompt_s = interval_s * load.prompt_tokens / chunk_size
        prompt_rate += 1 / (prompt_s + transit_s / max(waiting_count, 1))
    return running_count / load.output_tokens / gap_s, prompt_rate


def _ask_scheduler(
    timings: list[PipelineTiming], load: RequestLoad, running_count: int, backlog: Demand
) -> Budget:
    """Return the budget once it has settled."""
    prompt_timing, policy = timings[1] if len(timings) > 1 else None, BudgetPolicy()
    demand = TierDemand(Demand(running_count=running_count))
    (demand.prompt if prompt_timing else demand.decode).add_demand(backlog)
    demand.overflow_token_count = max(demand.prompt.prefill_token_count - load.prompt_tokens, 0)
    for _ in range(STEP_COUNT):
        budget = policy.compute_budget(
            timings[0], prompt_timing, demand, TierDemand(), STEP_S, allows_prefill=True
        )
    return budget
