"""One fault against one warm pool, run until its verdict is clear."""

from __future__ import annotations

import math
from typing import Literal

import msgspec
import numpy as np
from msgspec.structs import replace

from layerpool.simulation.run import SimulatedRun
from layerpool.testbed.reports.ceiling import Ceiling
from layerpool.testbed.reports.report import Measurements, collect_measurements
from layerpool.testbed.scenario import Event, Scenario

HEALTHY_DURATION_S = 20
RENDER_FACTOR = 0.3
MAX_RECOVERY_S = 120
MAX_RENDER_PAUSE_S = 3.0
MAX_CRASH_PAUSE_S = 10.0
RECOVERY_RATIO = 0.8
WINDOW_S = 10
CONFIRMATION_S = 30  # a case ends when a recovery has lasted this long
CRASH_DELAY_S = 120
CRASH_DURATION_S = 15
STEP_S = 5
RUN_DURATION_S = HEALTHY_DURATION_S + MAX_RECOVERY_S + 2 * CONFIRMATION_S
WARM_CACHE_RATIO = 0.8

Fault = Literal["render", "render-crash", "double-crash"]


class CaseResult(msgspec.Struct, kw_only=True):
    """A line of cases.jsonl. A figure that the fault does not measure is None."""

    name: str
    healthy_ratio: float | None = None  # of the ceiling
    recovery_s: int | None = None  # above MAX_RECOVERY_S: no recovery
    render_ratio: float | None = None  # of the new ceiling, in the last CONFIRMATION_S
    render_pause_s: float | None = None
    crash_pause_s: float | None = None  # at most CRASH_DURATION_S, where the case ends
    lost_layer_count: int | None = None  # layers without a live copy of their cache
    is_replayed: bool | None = None
    failed_request_count: int = 0
    error: str | None = None

    @property
    def is_missed(self) -> bool:
        return bool(
            self.error
            or self.failed_request_count
            or self.is_replayed
            or (self.recovery_s or 0) > MAX_RECOVERY_S
            or (self.render_pause_s or 0) > MAX_RENDER_PAUSE_S
            or (self.crash_pause_s or 0) > MAX_CRASH_PAUSE_S
        )


def create_case(scenario: Scenario, fault: Fault, victims: tuple[str, ...]) -> Scenario:
    """A render-crash case throttles the first victim, and kills the second."""
    start_s = HEALTHY_DURATION_S
    events = [Event(start_s, "throttle", victims[0], factor=RENDER_FACTOR)]
    if fault == "render-crash":
        events.append(Event(start_s + CRASH_DELAY_S, "kill", victims[1]))
    elif fault == "double-crash":
        events = [Event(start_s, "kill", victims)]
    return replace(scenario, name="+".join([scenario.name, *victims]), events=tuple(events))


def run_case(
    run: SimulatedRun, ceiling: Ceiling, case: Scenario, stops_early: bool, result: CaseResult
) -> None:
    """Continue `run`, which is at HEALTHY_DURATION_S, and fill in `result`."""
    stream_count, first_event, last_event = run.stream_count, case.events[0], case.events[-1]
    healthy_rate = _measure_run(run).count_tokens(0, HEALTHY_DURATION_S) / HEALTHY_DURATION_S
    result.healthy_ratio = healthy_rate / ceiling.compute_tokens_per_s({}, stream_count)
    speed_factors: dict[str, float] = {}
    run.start_events(case)
    if first_event.action == "throttle":
        speed_factors[first_event.targets[0]] = RENDER_FACTOR
        ceiling_rate = ceiling.compute_tokens_per_s(speed_factors, stream_count)
        end_s = last_event.at_s if last_event.action == "kill" else RUN_DURATION_S - CONFIRMATION_S
        _observe_render(run, ceiling_rate, end_s, stops_early and len(case.events) == 1, result)
    speed_factors |= dict.fromkeys(last_event.targets, 0.0)
    if last_event.action == "kill" and ceiling.compute_tokens_per_s(speed_factors, stream_count):
        _observe_crash(run, last_event, result)
    assert run.load is not None
    result.failed_request_count = sum(bool(s.message) for s in run.load.iterate_records(0))


def _measure_run(run: SimulatedRun) -> Measurements:
    assert run.load is not None and run.start_s is not None
    return collect_measurements(list(run.load.iterate_records(run.start_s)), math.inf)


def _observe_render(
    run: SimulatedRun, ceiling_rate: float, max_end_s: float, stops_early: bool, result: CaseResult
) -> None:
    start_s = HEALTHY_DURATION_S
    optimum_rate = ceiling_rate * max(result.healthy_ratio or 1.0, 1.0)
    for end_s in range(start_s + CONFIRMATION_S, int(max_end_s) + 1, STEP_S):
        run.advance_to(end_s - 1e-6)
        measurements = _measure_run(run)
        result.recovery_s = find_recovery_s(measurements, start_s, end_s, optimum_rate)
        token_count = measurements.count_tokens(end_s - CONFIRMATION_S, end_s)
        result.render_ratio = token_count / CONFIRMATION_S / ceiling_rate
        result.render_pause_s = float(np.max(measurements.select_gaps(start_s, end_s), initial=0))
        if stops_early and start_s + result.recovery_s + CONFIRMATION_S <= end_s:
            return


def find_recovery_s(
    measurements: Measurements, start_s: int, end_s: int, optimum_rate: float
) -> int:
    """Return the first delay after which the next window and the rest reach RECOVERY_RATIO."""
    for left_s in range(start_s, min(end_s - 2 * WINDOW_S, start_s + MAX_RECOVERY_S + 1)):
        if all(
            measurements.count_tokens(left_s, right_s)
            >= RECOVERY_RATIO * optimum_rate * (right_s - left_s)
            for right_s in (left_s + WINDOW_S, end_s)
        ):
            return left_s - start_s
    return MAX_RECOVERY_S + 1


def _observe_crash(run: SimulatedRun, event: Event, result: CaseResult) -> None:
    """A replay shows as a lost cache, or as a leader that runs under half of its streams."""

    def count_running_streams() -> int:
        pipelines = run.monitor.status.pipelines if run.monitor.status else []
        return sum(pipeline.load.running_count for pipeline in pipelines)

    entry_counts = {
        (name, layer): node.cache.count_entries(layer)
        for name, machine in run.pool.workers.items()
        if (node := machine.node)
        for layer in node.cache.layers
    }
    result.lost_layer_count = 0
    for layer in range(run.scenario.model.layer_count):
        counts = {name: entry_counts.get((name, layer), 0) for name in run.pool.workers}
        live_count = max(count for name, count in counts.items() if name not in event.targets)
        result.lost_layer_count += live_count < WARM_CACHE_RATIO * max(counts.values())
    running_counts = [count_running_streams()]
    for delay_s in range(1, CRASH_DURATION_S + 1):
        run.advance_to(event.at_s + delay_s)
        running_counts.append(count_running_streams())
    is_interrupted = min(running_counts) + 2 < running_counts[0] / 2
    result.is_replayed = bool(result.lost_layer_count) or is_interrupted
    gaps_s = _measure_run(run).select_gaps(event.at_s, event.at_s + CRASH_DURATION_S)
    result.crash_pause_s = float(np.max(gaps_s, initial=0))
