"""Compares the throughput of `layerpool bench` with that of aiperf against `layerpool up`.

    python3 -m venv runs/venv && runs/venv/bin/pip install aiperf==0.13.0
    .venv/bin/python benchmarks/aiperf_comparison.py runs/venv/bin/aiperf runs/aiperf

It needs eight idle cores and no root. Each repetition takes about five minutes, and prints one
JSON line. The exit code is 1 if aiperf saw an error or the medians differ by more than 5%.
"""

import contextlib
import json
import shutil
import signal
import statistics
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import typer

from layerpool.testbed.admin import AdminClient, Cluster, read_cluster
from layerpool.testbed.faults import duty_cycle
from layerpool.testbed.faults.throttle import PERIOD_US
from layerpool.testbed.scenario import read_scenario

SCENARIO_PATH = Path(__file__).parent / "scenarios" / "small-render.toml"
SCENARIO = read_scenario(SCENARIO_PATH)
LAYERPOOL = (sys.executable, "-m", "layerpool")
WARM_UP_S = 30
MAX_RELATIVE_DIFFERENCE = 0.05

Process = subprocess.Popen[bytes]


@contextlib.contextmanager
def start_process(log_path: Path, *command: object) -> Iterator[Process]:
    with (
        log_path.open("ab") as log_file,
        subprocess.Popen(list(map(str, command)), stdout=log_file, stderr=log_file) as process,
    ):
        try:
            yield process
        finally:
            process.send_signal(signal.SIGTERM)


def wait_until(condition: Callable[[], object], process: Process) -> None:
    while not condition():
        if process.poll() is not None:
            raise RuntimeError(f"{process.args!r} exited early with code {process.returncode}")
        time.sleep(0.1)


def wait_for_success(process: Process) -> None:
    if process.wait():
        raise subprocess.CalledProcessError(process.returncode, process.args)


def measure_with_bench(directory: Path) -> dict[str, Any]:
    options = ("--loopback", "--throttle-method", "signal", "--output-directory", directory / "run")
    with start_process(
        directory / "bench.log", *LAYERPOOL, "bench", SCENARIO_PATH, *options
    ) as bench:
        wait_for_success(bench)
    report = json.loads((directory / "run" / "report.json").read_bytes())
    return {"bench_tokens_per_s": report["generated_tokens_per_s"]}


def start_aiperf(
    aiperf: Path, cluster: Cluster, directory: Path, duration_s: float
) -> contextlib.AbstractContextManager[Process]:
    tokenizer_directory = directory.parent / "tokenizer"
    tokenizer_directory.mkdir(exist_ok=True)
    shutil.copy(Path(cluster.model_path) / "tokenizer.json", tokenizer_directory)
    (tokenizer_directory / "tokenizer_config.json").write_text(
        json.dumps({"tokenizer_class": "PreTrainedTokenizerFast"})
    )
    return start_process(
        directory.with_suffix(".log"),
        *(aiperf, "profile", "--url", cluster.urls[0], "--api-key", cluster.api_key),
        *("--model", cluster.model, "--tokenizer", tokenizer_directory),
        *("--endpoint-type", "completions", "--streaming", "--use-server-token-count"),
        *("--concurrency", SCENARIO.load.concurrency, "--benchmark-duration", duration_s),
        *("--isl", round(SCENARIO.load.prompt_tokens.median)),
        *("--osl", round(SCENARIO.load.output_tokens.median), "--extra-inputs", "ignore_eos:true"),
        *("--no-gpu-telemetry", "--no-server-metrics", "--ui-type", "none"),
        *("--workers-max", 1, "--record-processors", 1, "--artifact-dir", directory),
    )


def measure_with_aiperf(aiperf: Path, directory: Path) -> dict[str, Any]:
    """`up` runs no events, so this applies the scenario's throttle with the script of `bench`."""
    cluster_path = directory / "pool" / "cluster.json"
    options = ("--loopback", "--state-directory", cluster_path.parent)
    (event,) = SCENARIO.events
    with start_process(directory / "up.log", *LAYERPOOL, "up", SCENARIO_PATH, *options) as pool:
        wait_until(cluster_path.exists, pool)
        cluster = read_cluster(cluster_path)
        admin = AdminClient(cluster.urls, cluster.admin_key)
        with start_aiperf(aiperf, cluster, directory / "warm-up", WARM_UP_S) as process:
            wait_for_success(process)
        with start_aiperf(aiperf, cluster, directory / "measured", SCENARIO.duration_s) as process:
            wait_until(lambda: admin.get_status().pipelines[0].load.running_count, process)
            time.sleep(event.at_s)
            epoch = admin.get_status().pipelines[0].epoch
            arguments = (cluster.workers[str(event.target)].pid, event.factor, PERIOD_US / 1e6)
            with start_process(
                directory / "throttle.log", sys.executable, duty_cycle.__file__, *arguments
            ):
                wait_for_success(process)
                cutover_count = admin.get_status().pipelines[0].epoch - epoch
    report = json.loads((directory / "measured" / "profile_export_aiperf.json").read_bytes())
    return {
        "aiperf_tokens_per_s": report["output_token_throughput"]["avg"],
        "aiperf_request_count": report["request_count"]["avg"],
        "aiperf_prompt_tokens": report["input_sequence_length"]["avg"],
        "aiperf_output_tokens": report["output_sequence_length"]["avg"],
        "aiperf_error_count": sum(error["count"] for error in report["error_summary"]),
        "cutover_count": cutover_count,
    }


def compare_throughput(aiperf: Path, output_directory: Path, repetition_count: int = 3) -> None:
    results = []
    for index in range(repetition_count):
        directory = output_directory.absolute() / str(index)
        directory.mkdir(parents=True)
        results.append(measure_with_aiperf(aiperf, directory) | measure_with_bench(directory))
        print(json.dumps(results[-1]), flush=True)
    aiperf_rate, bench_rate = (
        statistics.median(result[f"{tool}_tokens_per_s"] for result in results)
        for tool in ("aiperf", "bench")
    )
    difference = aiperf_rate / bench_rate - 1
    print(f"median tokens/s: aiperf {aiperf_rate:.1f}, bench {bench_rate:.1f} ({difference:+.1%})")
    if abs(difference) > MAX_RELATIVE_DIFFERENCE or any(r["aiperf_error_count"] for r in results):
        raise typer.Exit(1)


if __name__ == "__main__":
    typer.run(compare_throughput)
