"""Turns one observation a second into the samples and events of a coordinator's runs. No I/O."""

from __future__ import annotations

import itertools
import math
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from layerpool.environment import get_random
from layerpool.history.tables import RETENTIONS_S
from layerpool.protocol.history import (
    Event,
    EventKind,
    Measures,
    Run,
    RunChanges,
    Sample,
    StartReason,
)

MAX_INTERVAL_S = 3.0  # between observations, and between the two clocks, within one run
MAX_TEXT_LENGTH = 400


class Fact(NamedTuple):
    kind: EventKind
    subject: str
    detail: str = ""
    value: int = 0


@dataclass
class Observation:
    coordinator: str
    unix_time_s: float  # by the majority of the coordinators
    measures: Measures = field(default_factory=Measures)
    conditions: list[Fact] = field(default_factory=list)  # each is an event while it is listed
    occurrences: list[Fact] = field(default_factory=list)  # since the previous observation


class HistoryRecorder:
    """A discontinuity of time starts a new run, so the times within a run never decrease."""

    def __init__(self) -> None:
        self._run: Run | None = None
        self._start_reason: StartReason = "start"  # of the next run
        self._boot_time_s = self._unix_time_s = 0.0  # of the previous observation
        self._samples: dict[int, Sample] = {}  # the newest one of each resolution
        self._open_events: dict[tuple[EventKind, str], Event] = {}
        self._event_ids = itertools.count()

    def end_run(self, reason: StartReason) -> None:
        self._run, self._start_reason = None, reason
        self._samples, self._open_events = {}, {}

    def record_observation(self, boot_time_s: float, observation: Observation) -> RunChanges:
        elapsed_s, unix_time_s = boot_time_s - self._boot_time_s, observation.unix_time_s
        if self._run and elapsed_s > MAX_INTERVAL_S:
            self.end_run("freeze")
        elif self._run and abs(unix_time_s - self._unix_time_s - elapsed_s) > MAX_INTERVAL_S:
            self.end_run("clock_change")
        self._boot_time_s, self._unix_time_s = boot_time_s, unix_time_s
        if self._run is None:
            run_id, start_s = get_random().getrandbits(47), round(unix_time_s) - 1
            self._run = Run(
                run_id, 0, observation.coordinator, self._start_reason, start_s, start_s
            )
            elapsed_s = 1.0
        start_s = self._run.end_s
        end_s = max(round(unix_time_s), start_s)
        run = self._run = replace(self._run, sequence=self._run.sequence + 1, end_s=end_s)
        samples = self._update_samples(run, replace(observation.measures, duration_s=elapsed_s))
        events = self._update_conditions(run, start_s, observation.conditions)
        events += [
            self._create_event(run, fact, start_s, start_s) for fact in observation.occurrences
        ]
        return RunChanges(run, run.sequence - 1, samples, events)

    def _update_samples(self, run: Run, measures: Measures) -> list[Sample]:
        for resolution_s in RETENTIONS_S:
            start_s = (run.end_s - 1) // resolution_s * resolution_s
            sample, total = self._samples.get(resolution_s), measures
            if sample and sample.start_s == start_s:
                total = sample.measures.merge_measures(measures)
            self._samples[resolution_s] = Sample(run.sequence, resolution_s, start_s, total)
        return list(self._samples.values())

    def _update_conditions(self, run: Run, time_s: int, conditions: list[Fact]) -> list[Event]:
        """Return the events that have begun, reached a new peak, or ended."""
        previous_events, self._open_events, changed = self._open_events, {}, []
        for fact in conditions:
            event = previous_events.pop((fact.kind, fact.subject), None)
            if event is None:
                changed.append(event := self._create_event(run, fact, time_s, math.inf))
            elif fact.value > event.value:
                changed.append(event := replace(event, sequence=run.sequence, value=fact.value))
            self._open_events[fact.kind, fact.subject] = event
        ended = [
            replace(event, sequence=run.sequence, end_s=time_s)
            for event in previous_events.values()
        ]
        return changed + ended

    def _create_event(self, run: Run, fact: Fact, start_s: float, end_s: float) -> Event:
        subject, detail = fact.subject[:MAX_TEXT_LENGTH], fact.detail[:MAX_TEXT_LENGTH]
        event_id = next(self._event_ids)
        return Event(run.sequence, event_id, fact.kind, subject, detail, fact.value, start_s, end_s)
