"""Derives the outages of the pool and of each coordinator from their runs. No I/O."""

from __future__ import annotations

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import Literal, NamedTuple

import msgspec

from layerpool.protocol.history import EventKind, Run, StartReason

MIN_ABSENCE_S = 3.0  # before a coordinator's missing samples count as more than a late copy
ABSENCE_CAUSES: dict[StartReason | None, str] = {  # by the start reason of the following run
    "start": "It was stopped, or it crashed.",
    "freeze": "It was frozen or asleep.",
    "write_error": "It could not write its history, and may have served.",
    None: "It is stopped, or its records do not arrive.",
}

PeriodKind = Literal[EventKind, "outage", "coordinator_down", "clock_change"]


class Period(msgspec.Struct, frozen=True):
    """An event, as `GET /admin/history` returns it."""

    kind: PeriodKind
    subject: str
    detail: str
    start_unix_time_s: float
    end_unix_time_s: float
    value: int = 0


class Interval(NamedTuple):
    start_s: float
    end_s: float


def derive_outages(
    runs: list[Run], failures: dict[int, list[Period]], now_s: float
) -> list[Period]:
    """Return the periods of the pool's outages and of its coordinators' absences.

    `runs` are in the order of their starts, and `failures` has their `not_serving` events.

    The pool had an outage while no coordinator served.
    """
    runs = [run for run in runs if run.start_s < now_s]
    absences = list(_list_absences(runs, now_s))
    periods = [period for period, _ in absences]
    covered = [_get_interval(period) for period, may_have_served in absences if may_have_served]
    for run in runs:
        covered += _list_gaps(map(_get_interval, failures[run.run_id]), run.start_s, run.end_s)
    recorded_until_s = min(max((run.end_s for run in runs), default=0), now_s)
    outages = _list_gaps(covered, runs[0].start_s, recorded_until_s) if runs else []
    causes: dict[Interval, Period] = {}  # the longest failure within each outage
    for run in runs:
        for failure in failures[run.run_id]:
            start_s, end_s = failure.start_unix_time_s, min(failure.end_unix_time_s, now_s)
            index = bisect_right(outages, start_s, key=lambda outage: outage.end_s)
            outage = outages[index] if index < len(outages) else None
            if outage and outage.start_s < end_s:
                causes[outage] = max(causes.get(outage, failure), failure, key=_get_duration_s)
                start_s += min(end_s, outage.end_s) - max(start_s, outage.start_s)
            if end_s - start_s >= MIN_ABSENCE_S:  # others served meanwhile
                periods.append(msgspec.structs.replace(failure, subject=run.coordinator))
    for outage in outages:
        cause = causes.get(outage)
        if cause and 2 * _get_duration_s(cause) >= outage.end_s - outage.start_s:
            periods.append(Period("outage", cause.subject, cause.detail, *outage))
        else:
            periods.append(Period("outage", "no_coordinator", "No coordinator ran.", *outage))
    return periods


def _get_interval(period: Period) -> Interval:
    return Interval(period.start_unix_time_s, period.end_unix_time_s)


def _get_duration_s(period: Period) -> float:
    return period.end_unix_time_s - period.start_unix_time_s


def _list_absences(runs: list[Run], now_s: float) -> Iterator[tuple[Period, bool]]:
    """Yield each period without a record of a coordinator, and whether it may have served then."""
    ends_s: dict[str, float] = defaultdict(float)  # by coordinator
    for run in runs:
        name, reason = run.coordinator, run.start_reason
        end_s = ends_s[name] or run.start_s
        if reason == "clock_change":
            yield Period("clock_change", name, "", min(end_s, run.start_s), run.start_s), True
        elif end_s < run.start_s:
            period = Period("coordinator_down", name, ABSENCE_CAUSES[reason], end_s, run.start_s)
            yield period, reason == "write_error"
        ends_s[name] = max(end_s, run.end_s)
    for name, end_s in ends_s.items():
        if now_s - end_s >= MIN_ABSENCE_S:
            yield Period("coordinator_down", name, ABSENCE_CAUSES[None], end_s, now_s), False


def _list_gaps(intervals: Iterable[Interval], start_s: float, end_s: float) -> list[Interval]:
    """Return the parts of `[start_s, end_s)` that no interval covers, in order."""
    gaps = []
    for interval in [*sorted(intervals), Interval(end_s, end_s)]:
        if start_s < min(interval.start_s, end_s):
            gaps.append(Interval(start_s, min(interval.start_s, end_s)))
        start_s = max(start_s, interval.end_s)
    return gaps
