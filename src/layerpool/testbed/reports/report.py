"""Computes report.json and timeline.png from the other files of a run directory."""

from __future__ import annotations

import json
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from layerpool.errors import LayerpoolError
from layerpool.models.reference import verify_streams
from layerpool.testbed.reports.ceiling import Ceiling
from layerpool.testbed.reports.records import (
    CutoverRecord,
    EventRecord,
    StatusSample,
    StreamRecord,
    merge_events,
    read_lines,
    write_lines,
)
from layerpool.testbed.reports.timeline import draw_timeline
from layerpool.testbed.scenario import Scenario, read_scenario

FORMAT_VERSION = 1
MAX_LISTED_STREAM_COUNT = 20

Report = dict[str, Any]


@dataclass(frozen=True)
class Measurements:
    token_times_s: NDArray[np.float64]  # sorted
    gap_starts_s: NDArray[np.float64]  # gaps are clipped to the measured time
    gap_ends_s: NDArray[np.float64]

    def count_tokens(self, start_s: float, end_s: float) -> int:
        return int(np.diff(np.searchsorted(self.token_times_s, [start_s, end_s]))[0])

    def select_gaps(self, start_s: float, end_s: float) -> NDArray[np.float64]:
        is_overlapping = (self.gap_starts_s < end_s) & (self.gap_ends_s > start_s)
        return (self.gap_ends_s - self.gap_starts_s)[is_overlapping]


def read_report(directory: Path) -> Report:
    try:
        return msgspec.json.decode((directory / "report.json").read_bytes(), type=Report)
    except (OSError, msgspec.DecodeError) as error:
        raise LayerpoolError(f"cannot read {directory / 'report.json'}: {error}") from error


def _save_report(directory: Path, report: Report) -> None:
    (directory / "report.json").write_text(json.dumps(report, indent=2) + "\n")


def write_report(directory: Path, scenario: Scenario, metadata: Report) -> Report:
    duration_s = scenario.duration_s
    streams = read_lines(directory / "streams.jsonl", StreamRecord)
    events = read_lines(directory / "events.jsonl", EventRecord)
    events = [event for event in events if event.time_s < duration_s]
    cutovers = read_lines(directory / "cutovers.jsonl", CutoverRecord)
    measurements = collect_measurements(streams, duration_s)
    phases = _describe_phases(scenario, events, cutovers, measurements)
    ceiling_token_count = sum(
        (phase["ceiling_tokens_per_s"] or 0) * (phase["end_s"] - phase["start_s"])
        for phase in phases
    )
    token_count = measurements.count_tokens(0, duration_s)
    first_token_delays_s = [
        first_s - stream.sent_s
        for stream in streams
        if stream.outcome != "refused"
        and (first_s := (stream.token_times_s or [stream.end_s])[0]) >= 0
    ]
    gaps_s = measurements.select_gaps(0, duration_s)
    metrics = {
        "generated_tokens_per_s": token_count / duration_s,
        "ceiling_ratio": token_count / ceiling_token_count if ceiling_token_count else None,
        "max_pause_s": _compute_percentile(gaps_s, 100),
        "inter_token_p50_s": _compute_percentile(gaps_s, 50),
        "inter_token_p99_s": _compute_percentile(gaps_s, 99),
        "time_to_first_token_p50_s": _compute_percentile(first_token_delays_s, 50),
        "time_to_first_token_p99_s": _compute_percentile(first_token_delays_s, 99),
        "outcome_counts": Counter(stream.outcome for stream in streams),
        "malformed_stream_count": sum(stream.is_malformed for stream in streams),
        "resumed_stream_count": sum(stream.resume_count > 0 for stream in streams),
        "moved_layer_count": sum(phase["moved_layer_count"] for phase in phases),
        "phases": phases,
    }
    header = {"format_version": FORMAT_VERSION, "scenario": scenario.name, "verification": None}
    report = header | metrics | metadata | metrics
    _save_report(directory, report)
    draw_timeline(
        directory / "timeline.png",
        scenario,
        measurements.token_times_s,
        (measurements.gap_starts_s, measurements.gap_ends_s),
        phases,
        read_lines(directory / "status.jsonl", StatusSample),
    )
    return report


def collect_measurements(streams: list[StreamRecord], duration_s: float) -> Measurements:
    """The silence between a stream's last token and its end counts as a gap."""
    token_times_s, starts_s, ends_s = [np.empty(0)], [np.empty(0)], [np.empty(0)]
    for stream in streams:
        token_times_s.append(np.array(stream.token_times_s))
        if not stream.slow_reader:
            times_s = np.append(token_times_s[-1], stream.end_s).clip(0, duration_s)
            is_positive = times_s[1:] > times_s[:-1]
            starts_s.append(times_s[:-1][is_positive])
            ends_s.append(times_s[1:][is_positive])
    return Measurements(
        np.sort(np.concatenate(token_times_s)), np.concatenate(starts_s), np.concatenate(ends_s)
    )


def _describe_phases(
    scenario: Scenario,
    events: list[EventRecord],
    cutovers: list[CutoverRecord],
    measurements: Measurements,
) -> list[Report]:
    ceiling, concurrency = Ceiling(scenario), scenario.load.concurrency
    ceilings: dict[frozenset[tuple[str, float]], float] = {}
    events = [EventRecord(action="begin", hosts=[], unix_time_s=0), *events]
    ends_s = [*(event.time_s for event in events[1:]), scenario.duration_s]
    phases = []
    for event, end_s in zip(events, ends_s, strict=True):
        start_s, key = event.time_s, frozenset(event.speed_factors.items())
        if concurrency and not scenario.load.turn_count and key not in ceilings:
            ceilings[key] = ceiling.compute_tokens_per_s(event.speed_factors, concurrency)
        phases.append(
            {
                "action": event.action,
                "hosts": event.hosts,
                "start_s": start_s,
                "end_s": end_s,
                "tokens_per_s": measurements.count_tokens(start_s, end_s) / max(end_s - start_s, 1),
                "ceiling_tokens_per_s": ceilings.get(key),
                "max_pause_s": _compute_percentile(measurements.select_gaps(start_s, end_s), 100),
                "moved_layer_count": sum(
                    item.moved_layer_count for item in cutovers if start_s <= item.time_s < end_s
                ),
            }
        )
    return phases


def _compute_percentile(values: NDArray[np.float64] | list[float], percent: float) -> float | None:
    return round(float(np.percentile(values, percent, method="lower")), 4) if len(values) else None


def verify_run(directory: Path, model_path: Path | None, process_count: int | None) -> Report:
    """Compare every recorded token with the reference, and add the result to report.json."""
    report = read_report(directory)
    streams = read_lines(directory / "streams.jsonl", StreamRecord)
    numbered = [(number, stream) for number, stream in enumerate(streams, 1) if stream.token_ids]
    mismatch_indexes = verify_streams(
        model_path or Path(report["model_path"]),
        [stream.create_reference_request() for _, stream in numbered],
        process_count,
    )
    wrong_streams = [
        {"line_number": number, "token_index": index}
        for (number, _), index in zip(numbered, mismatch_indexes, strict=True)
        if index is not None
    ]
    report["malformed_stream_count"] = sum(stream.is_malformed for stream in streams)
    report["outcome_counts"] = Counter(stream.outcome for stream in streams)
    report["verification"] = {
        "token_count": sum(len(stream.token_ids) for stream in streams),
        "wrong_stream_count": len(wrong_streams),
        "wrong_streams": wrong_streams[:MAX_LISTED_STREAM_COUNT],
    }
    _save_report(directory, report)
    return report


def merge_event_files(directory: Path, event_paths: list[Path]) -> Report:
    """Add the events of `event_paths` to events.jsonl, and recompute the report. Idempotent."""
    report = read_report(directory)
    scenario = read_scenario(directory / "scenario.toml")
    paths = [directory / "events.jsonl", *event_paths]
    records = [record for path in paths for record in read_lines(path, EventRecord)]
    node_names = {node.name for node in scenario.expand_nodes()}
    write_lines(paths[0], merge_events(records, node_names, report["start_unix_time_s"]))
    return write_report(directory, scenario, report)
