"""Simulates each scenario with several seeds, one run on each core, and prints one table.

A run directory that already has a report is not simulated again.
"""

from __future__ import annotations

import argparse
import statistics
import subprocess
import sys
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from layerpool.models.parallel import get_core_count
from layerpool.testbed.reports.report import Report, read_report
from layerpool.testbed.scenario import read_scenario

HEADER = """\
| Scenario | Tokens/s | Share of the ceiling, % | Longest pause, s | Busiest uplink, % | Warnings |
| --- | --- | --- | --- | --- | --- |"""


def simulate_seed(scenario_path: Path, seed: int, run_directory: Path) -> Report | None:
    """Return None after a failure, whose output is in a log file next to `run_directory`."""
    if not (run_directory / "report.json").exists():
        command = [sys.executable, "-m", "layerpool", "simulate", str(scenario_path)]
        command += ["--seed", str(seed), "--output-directory", str(run_directory)]
        log_path = Path(f"{run_directory}.log")
        with log_path.open("w") as log_file:
            if subprocess.run(command, stdout=log_file, stderr=log_file).returncode:
                print(f"{scenario_path} failed with seed {seed}; see {log_path}", file=sys.stderr)
                return None
    return read_report(run_directory)


def format_values(values: Sequence[float | None], factor: float, precision: int) -> str:
    """Return the median and the range of the values other than None, times `factor`."""
    if not (scaled := [value * factor for value in values if value is not None]):
        return "-"
    median = f"{statistics.median(scaled):.{precision}f}"
    if len(scaled) == 1:
        return median
    return f"{median} ({min(scaled):.{precision}f} to {max(scaled):.{precision}f})"


def format_row(name: str, reports: Sequence[Report]) -> str:
    utilizations = [
        max((uplink["utilization"] for uplink in report["uplinks"].values()), default=None)
        for report in reports
    ]
    cells = [
        name,
        format_values([report["generated_tokens_per_s"] for report in reports], 1, 0),
        format_values([report["ceiling_ratio"] for report in reports], 100, 0),
        format_values([report["max_pause_s"] for report in reports], 1, 1),
        format_values(utilizations, 100, 0),
        str(sum(len(report["warnings"]) for report in reports)),
    ]
    return f"| {' | '.join(cells)} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario_paths", nargs="+", type=Path, metavar="SCENARIO")
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--seed-count", type=int, default=1, help="from the scenario's seed on")
    arguments = parser.parse_args()
    first_seeds = {path: read_scenario(path).seed for path in arguments.scenario_paths}
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(get_core_count()) as executor:
        futures = [
            (path, executor.submit(simulate_seed, path, seed, run_directory))
            for offset in range(arguments.seed_count)
            for path, first_seed in first_seeds.items()
            for seed in [first_seed + offset]
            for run_directory in [arguments.output_directory / f"{path.stem}-{seed}"]
        ]
    print(HEADER)
    for path in first_seeds:
        reports = [future.result() for other_path, future in futures if other_path == path]
        print(format_row(path.stem, [report for report in reports if report]))
    sys.exit(any(future.result() is None for _, future in futures))


if __name__ == "__main__":
    main()
