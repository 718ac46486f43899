"""Merges the records of all coordinators into the history of the pool. All calls block."""

from __future__ import annotations

import math
import sqlite3
from collections import Counter, defaultdict
from typing import get_args

import msgspec

from layerpool.history.outages import Period, PeriodKind, derive_outages
from layerpool.history.tables import RETENTIONS_S, list_runs
from layerpool.protocol.history import EventKind, Measures

STEPS_S = (1, 2, 5, 10, 20, 30, 60, 120, 300, 600, 1200, 1800)
MAX_POINT_COUNT = 360
MAX_LISTED_EVENT_COUNT = 100  # of each kind
MIN_SHORTENED_DURATION_S = 60
MIN_WAIT_S = 1.0  # before a request without a token counts in `max_first_token_s`
COPY_DELAY_S = 2  # until every coordinator has the samples of the others
MIN_PARTIAL_STEP_S = 20  # of the newest point, so that one late sample hardly changes it


class Point(msgspec.Struct, frozen=True, kw_only=True):
    """The pool during `step_s` from `unix_time_s`. A mean of no values is None."""

    unix_time_s: int
    tokens_per_s: float
    requests_per_s: float
    refusals_per_s: float
    token_count: int
    request_count: int
    prompt_token_count: int
    looked_up_token_count: int
    reused_token_count: int
    refusal_count: int
    error_count: int
    move_count: int
    mean_first_token_s: float | None
    max_first_token_s: float | None  # also counts a request that still waits
    mean_gap_s: float | None
    max_gap_s: float | None
    max_running_count: int
    max_waiting_count: int
    max_cache_ratio: float
    max_slow_count: int
    max_down_count: int


class HistoryRange(msgspec.Struct, frozen=True, kw_only=True):
    start_unix_time_s: int
    end_unix_time_s: int
    step_s: int
    first_unix_time_s: int  # of the whole history
    last_unix_time_s: int
    points: list[Point]  # none for a step in which no coordinator ran
    events: list[Period]  # by start; the longest of each kind, and the newest moves
    event_counts: dict[PeriodKind, int]  # with those that `events` omits
    write_error: str | None = None  # why this coordinator records nothing now


def read_range(
    connection: sqlite3.Connection, now_s: float, duration_s: int, end_s: float | None = None
) -> HistoryRange:
    """Return the history of `duration_s` before `end_s`.

    The range is shortened to the recorded time, which gives finer steps.
    """
    last_s = math.floor(now_s) - COPY_DELAY_S
    end_s = last_s if end_s is None else min(math.ceil(end_s), last_s)
    runs = list_runs(connection)
    [first_s] = connection.execute(
        "SELECT MIN(start_s) FROM samples WHERE resolution_s = 10"
    ).fetchone()
    first_s = msgspec.convert(first_s or last_s, int)
    if runs and runs[0].start_s < first_s + 10:  # a repair may have lost the first run
        first_s = max(first_s, runs[0].start_s)
    first_s = min(first_s, last_s)
    start_s = end_s - duration_s
    if first_s <= end_s:
        start_s = max(start_s, min(first_s, end_s - MIN_SHORTENED_DURATION_S))
    step_s = _select_step_s(end_s - start_s, now_s - start_s)
    points_end_s = min(end_s, last_s - min(step_s, MIN_PARTIAL_STEP_S) + 1)
    failures: dict[int, list[Period]] = defaultdict(list)
    for run_id, period in _read_events(connection, "not_serving", -math.inf, math.inf, -1):
        failures[run_id].append(period)
    events, counts = [], Counter[PeriodKind]()
    outages = derive_outages(runs, failures, last_s)
    for period in sorted(
        outages, key=lambda outage: outage.start_unix_time_s - outage.end_unix_time_s
    ):
        if period.end_unix_time_s > max(start_s, first_s) and period.start_unix_time_s < end_s:
            counts[period.kind] += 1
            events += [period] * (counts[period.kind] <= MAX_LISTED_EVENT_COUNT)
    for kind in get_args(EventKind):
        if kind != "not_serving":
            rows = _read_events(connection, kind, start_s, end_s, MAX_LISTED_EVENT_COUNT)
            events += [period for _, period in rows]
            counts[kind] = len(rows)
            if len(rows) == MAX_LISTED_EVENT_COUNT:
                query = f"SELECT COUNT(*) {_EVENT_CLAUSES}"
                [counts[kind]] = connection.execute(query, [kind, start_s, end_s]).fetchone()
    return HistoryRange(
        start_unix_time_s=start_s,
        end_unix_time_s=end_s,
        step_s=step_s,
        first_unix_time_s=first_s,
        last_unix_time_s=last_s,
        points=_read_points(connection, start_s // step_s * step_s, points_end_s, step_s),
        events=sorted(events, key=lambda period: period.start_unix_time_s),
        event_counts=dict(+counts),
    )


def _select_step_s(duration_s: int, age_s: float) -> int:
    finest_s = min(
        (resolution_s for resolution_s in RETENTIONS_S if RETENTIONS_S[resolution_s] >= age_s),
        default=10,
    )
    min_step_s = max(duration_s / MAX_POINT_COUNT, finest_s)
    return next(step_s for step_s in STEPS_S if step_s >= min_step_s)


def _format_merge(names: tuple[str, ...], maximum_name: str = "") -> str:
    return ", ".join(
        f"{'MAX' if name.startswith('max_') or name == maximum_name else 'SUM'}({name}) AS {name}"
        for name in names
    )


# The coordinators record side by side, so their durations do not add up.
_POINTS_QUERY = f"""
SELECT time_s, {_format_merge(Measures.__struct_fields__, "duration_s")} FROM (
    SELECT samples.start_s / :step_s * :step_s AS time_s,
        {_format_merge(Measures.__struct_fields__)}
    FROM samples LEFT JOIN runs USING (run_id)
    WHERE resolution_s = :resolution_s AND samples.start_s >= :start_s AND samples.start_s < :end_s
    GROUP BY time_s, IFNULL(coordinator, run_id)
) GROUP BY time_s ORDER BY time_s
"""
_EVENT_CLAUSES = """
FROM events CROSS JOIN runs USING (run_id)
WHERE kind = ?1 AND events.end_s >= ?2 AND runs.end_s >= ?2 AND events.start_s < ?3
"""


def _read_points(
    connection: sqlite3.Connection, start_s: int, end_s: int, step_s: int
) -> list[Point]:
    parameters = {
        "resolution_s": max(
            resolution_s for resolution_s in RETENTIONS_S if step_s % resolution_s == 0
        ),
        "step_s": step_s,
        "start_s": start_s,
        "end_s": math.ceil(end_s / step_s) * step_s,
    }
    rows = connection.execute(_POINTS_QUERY, parameters)
    return [_create_point(row[0], msgspec.convert(row[1:], Measures)) for row in rows]


def _create_point(time_s: int, total: Measures) -> Point:
    def divide(value: float, divisor: float) -> float | None:
        return round(value / divisor, 4) if divisor else None

    wait_s = total.max_wait_s if total.max_wait_s >= MIN_WAIT_S else 0.0
    return Point(
        unix_time_s=time_s,
        tokens_per_s=divide(total.token_count, total.duration_s) or 0.0,
        requests_per_s=divide(total.request_count, total.duration_s) or 0.0,
        refusals_per_s=divide(total.refusal_count, total.duration_s) or 0.0,
        token_count=total.token_count,
        looked_up_token_count=total.looked_up_token_count,
        reused_token_count=total.reused_token_count,
        request_count=total.request_count,
        prompt_token_count=total.prompt_token_count,
        refusal_count=total.refusal_count,
        error_count=total.error_count,
        move_count=total.move_count,
        mean_first_token_s=divide(total.first_token_sum_s, total.first_token_count),
        max_first_token_s=round(max(total.max_first_token_s, wait_s), 4) or None,
        mean_gap_s=divide(total.gap_sum_s, total.gap_count),
        max_gap_s=round(total.max_gap_s, 4) or None,
        max_running_count=total.max_running_count,
        max_waiting_count=total.max_waiting_count,
        max_cache_ratio=round(total.max_cache_ratio, 2),
        max_slow_count=total.max_slow_count,
        max_down_count=total.max_down_count,
    )


def _read_events(
    connection: sqlite3.Connection, kind: EventKind, start_s: float, end_s: float, limit: int
) -> list[tuple[int, Period]]:
    """Return pairs of a run id and an event. A `limit` of -1 returns all."""
    rows = connection.execute(
        "SELECT run_id, kind, subject, detail, events.start_s, MIN(events.end_s, runs.end_s), "
        "value FROM events JOIN runs USING (run_id) WHERE events.rowid IN ("
        f"SELECT events.rowid {_EVENT_CLAUSES} "
        "ORDER BY MIN(events.end_s, runs.end_s) - events.start_s DESC, "
        "events.start_s DESC LIMIT ?4)",
        [kind, start_s, end_s, limit],
    )
    names = Period.__struct_fields__
    return [
        (row[0], msgspec.convert(dict(zip(names, row[1:], strict=True)), Period)) for row in rows
    ]
