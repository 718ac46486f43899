"""Prints where the time of a `bench` or `simulate` run went, as Markdown tables by phase."""

from __future__ import annotations

import argparse
from bisect import bisect_right
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from layerpool.testbed.reports.records import StatusSample, StreamRecord, read_lines
from layerpool.testbed.reports.report import Report, collect_measurements, read_report
from layerpool.testbed.scenario import read_scenario

WAIT_COUNTERS = {
    "Waiting for the previous stage": "upstream_wait_s",
    "Waiting for cache, weights or a plan": "blocked_s",
    "Without layers": "without_layers_s",
}
Column = dict[str, str]


@dataclass
class Interval:
    """The increase of each worker's counters between two samples."""

    start_s: float
    end_s: float
    counters: dict[str, Counter[str]]

    def sum_counter(self, name: str) -> float:
        return sum(counters[name] for counters in self.counters.values())


def format_percentiles(values: list[float], percents: tuple[int, ...]) -> str:
    if not values:
        return "-"
    return ", ".join(f"{value:.3g}" for value in np.percentile(values, percents, method="higher"))


class Run:
    def __init__(self, directory: Path) -> None:
        self.report = read_report(directory)
        self.scenario = read_scenario(directory / "scenario.toml")
        self.streams = read_lines(directory / "streams.jsonl", StreamRecord)
        self.samples = read_lines(directory / "status.jsonl", StatusSample)
        self.speeds = {node.name: node.speed for node in self.scenario.expand_nodes()}
        self.measurements = collect_measurements(self.streams, self.scenario.duration_s)

    def measure_interval(self, start_s: float, end_s: float) -> Interval:
        """Use the samples nearest to the two times. A dead or restarted worker is left out."""
        samples = [sample for sample in self.samples if sample.statistics]
        first = min(samples[:-1], key=lambda sample: abs(sample.time_s - start_s))
        later_samples = [sample for sample in samples if sample.time_s > first.time_s]
        last = min(later_samples, key=lambda sample: abs(sample.time_s - end_s))
        counters = {}
        for name in self.speeds:
            before, after = (Counter(s.statistics.get(name, {})) for s in (first, last))
            if after["process_cpu_s"] > before["process_cpu_s"] > 0:
                counters[name] = after - before
        return Interval(first.time_s, last.time_s, counters)

    def find_transfer_ends(self, start_s: float, end_s: float) -> dict[str, float]:
        return {
            name: sample.time_s - start_s
            for sample in self.samples
            if start_s <= sample.time_s < end_s
            for name, node in sample.nodes.items()
            if node.transfers
        }

    def describe_phase(self, phase: Report) -> Column:
        start_s, end_s = phase["start_s"], phase["end_s"]
        token_count = self.measurements.count_tokens(start_s, end_s)
        ceiling = phase["ceiling_tokens_per_s"]
        transfer_ends_s = self.find_transfer_ends(start_s, end_s)
        last_names = sorted(transfer_ends_s, key=transfer_ends_s.__getitem__)[:-4:-1]
        resume_delays_s = [
            stream.token_times_s[index] - start_s
            for stream in self.streams
            if not stream.slow_reader
            and 0 < (index := bisect_right(stream.token_times_s, start_s)) < len(stream.token_ids)
        ]
        column = {
            "Duration, s": f"{end_s - start_s:.0f}",
            "Generated tokens": f"{token_count:,}",
            "Their time at the ceiling, s": f"{token_count / ceiling:.0f}" if ceiling else "-",
            "Next token of half, 90%, all streams, s": format_percentiles(
                resume_delays_s, (50, 90, 100)
            ),
            "Machines with transfers": str(len(transfer_ends_s)),
            "Last transfer of half, 90%, all of them, s": format_percentiles(
                list(transfer_ends_s.values()), (50, 90, 100)
            ),
            "The last machines": ", ".join(last_names) or "-",
        }
        ends_s = list(transfer_ends_s.values()) or [end_s - start_s]
        tail_start_s = start_s + float(np.percentile(ends_s, 90, method="higher"))
        column |= self.describe_workers(self.measure_interval(start_s, tail_start_s))
        return column | self.describe_requests(self.measure_interval(start_s, end_s))

    def describe_workers(self, interval: Interval) -> Column:
        """Shares are weighted by speed. Sampled waits are scaled to the measured idle time."""
        duration_s = interval.end_s - interval.start_s
        total_s = duration_s * sum(self.speeds[name] for name in interval.counters)
        times_s: Counter[str] = Counter()
        for name, counters in interval.counters.items():
            speed, idle_s = self.speeds[name], max(0.0, duration_s - counters["busy_s"])
            decode_s = counters["busy_s"] - counters["prompt_busy_s"]
            times_s["Computing on the decode route"] += speed * decode_s
            times_s["Computing on the prompt route"] += speed * counters["prompt_busy_s"]
            sampled_s = sum(counters[key] for key in WAIT_COUNTERS.values()) or 1.0
            for label, key in WAIT_COUNTERS.items():
                times_s[label] += speed * idle_s * counters[key] / sampled_s
        column = {"Workers up to that 90%, s": f"{interval.start_s:.0f} to {interval.end_s:.0f}"}
        column |= {label: f"{time_s / total_s:.0%}" for label, time_s in times_s.items()}
        worker_s = duration_s * len(interval.counters)
        other_cpu_s = interval.sum_counter("process_cpu_s") - interval.sum_counter("kernel_cpu_s")
        column["Beside that: other CPU time, cores"] = f"{other_cpu_s / worker_s:.2f}"
        for label, key in {
            "activations": "activation_bytes_sent",
            "cache": "cache_bytes_sent",
            "weights": "weight_bytes_received",
            "prefetches": "weight_bytes_prefetched",
        }.items():
            rate = interval.sum_counter(key) / worker_s / 1e6
            column[f"Beside that: {label}, MB/s a worker"] = f"{rate:.3g}"
        return column

    def describe_requests(self, interval: Interval) -> Column:
        start_s, end_s = interval.start_s, interval.end_s
        first_token_delays_s, stream_s = [], 0.0
        for stream in self.streams:
            if stream.token_times_s:
                first_s = stream.token_times_s[0]
                stream_s += max(0.0, min(stream.end_s, end_s) - max(first_s, start_s))
                if start_s <= first_s < end_s:
                    first_token_delays_s.append(first_s - stream.sent_s)
        gaps_s = list(self.measurements.select_gaps(start_s, end_s))
        compute_s = interval.sum_counter("decode_row_compute_s")
        residence_s = interval.sum_counter("decode_row_residence_s")
        parts_s = (compute_s, residence_s - compute_s, stream_s - residence_s)
        prompt_s = interval.sum_counter("prompt_row_residence_s")
        return {
            "Token gap: median, p99, s": format_percentiles(gaps_s, (50, 99)),
            "Its parts: computed, queued, in hops or paused": ", ".join(
                f"{part_s / (stream_s or 1.0):.0%}" for part_s in parts_s
            ),
            "First token: median, p99, s": format_percentiles(first_token_delays_s, (50, 99)),
            "Computed part of a prompt chunk's time on workers": (
                f"{interval.sum_counter('prompt_row_compute_s') / prompt_s:.0%}"
                if prompt_s
                else "-"
            ),
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directory", type=Path)
    run = Run(parser.parse_args().run_directory)
    phases = run.report["phases"]
    columns = [run.describe_phase(phase) for phase in phases]
    titles = [" ".join([phase["action"], *phase["hosts"]]) for phase in phases]
    print(f"| | {' | '.join(titles)} |\n|{' --- |' * (len(phases) + 1)}")
    for label in columns[0]:
        print(f"| {label} | {' | '.join(column.get(label, '-') for column in columns)} |")


if __name__ == "__main__":
    main()
