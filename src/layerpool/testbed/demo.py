"""A small uneven pool that loses most of one worker's speed while it streams."""

from __future__ import annotations

import tempfile
from pathlib import Path

from layerpool.environment import get_time_s
from layerpool.errors import LayerpoolError
from layerpool.models.directory import open_model
from layerpool.protocol.status import PoolStatus
from layerpool.testbed.bench import run_bench
from layerpool.testbed.load.warm_up import RunOptions
from layerpool.testbed.options import PoolOptions, ThrottleMethod
from layerpool.testbed.reports.records import StreamRecord, read_lines
from layerpool.testbed.reports.report import Report, verify_run

DEMO_SCENARIO = """\
name = "demo"
seed = 1
duration_s = 25
events = [{ at_s = 5, action = "throttle", target = "most_decode_layers", factor = 0.15 }]
nodes = [
  { name = "workstation", memory_gb = 0.5, speed = 1.0 },
  { name = "desktop", memory_gb = 0.5, speed = 0.6 },
  { name = "laptop", memory_gb = 0.5, speed = 0.4 },
]

[model]
layer_count = 20
layer_weight_bytes = 4_000_000
cache_bytes_per_token = 256
activation_bytes = 1024
max_context_tokens = 1024
batch_cost_ms = 1.0
token_cost_ms = 0.2
context_cost_ms = 0.01

[network]
link_mbit_s = 1000

[pool]
pipeline_count = 1

[load]
concurrency = 24
prompt_tokens = { median = 30, sigma = 0.5, max = 200 }
output_tokens = { median = 120, sigma = 0.5, max = 400 }
"""
_LAYER_SYMBOLS = {"workstation": "W", "desktop": "D", "laptop": "L"}
_PRINT_INTERVAL_S = 2.5


class _OwnershipPrinter:
    """Prints a line at each change of ownership, and at a fixed interval."""

    def __init__(self) -> None:
        self._previous: tuple[float, int, str] | None = None  # time, token count, owners

    def print_status(self, status: PoolStatus, start_s: float | None) -> None:
        if start_s is None or not status.pipelines:
            return
        pipeline, time_s = status.pipelines[0], get_time_s() - start_s
        owners = "".join(_LAYER_SYMBOLS[s.node] * len(s.layers) for s in pipeline.stages)
        if self._previous is None:
            legend = ", ".join(f"{symbol} = {name}" for name, symbol in _LAYER_SYMBOLS.items())
            print(f"\nThe owner of each layer ({legend}):", flush=True)
        else:
            previous_s, previous_count, previous_owners = self._previous
            if owners == previous_owners and time_s - previous_s < _PRINT_INTERVAL_S:
                return
            rate = (pipeline.generated_token_count - previous_count) / (time_s - previous_s)
            note = "  layers moved" if owners != previous_owners else ""
            print(f"{time_s:6.1f} s  {owners}  {rate:4.0f} tokens/s{note}", flush=True)
        self._previous = (time_s, pipeline.generated_token_count, owners)


def run_demo(output_directory: Path | None) -> Report:
    print("Three workers stream 24 completions. After 5 s the busiest drops to 15% of a core.")
    with tempfile.TemporaryDirectory(prefix="layerpool-demo-") as temporary_directory:
        scenario_path = Path(temporary_directory) / "demo.toml"
        scenario_path.write_text(DEMO_SCENARIO)
        directory = output_directory or Path(temporary_directory) / "run"
        run_bench(
            scenario_path,
            directory,
            PoolOptions(throttle_method=ThrottleMethod.SIGNAL, use_namespaces=False),
            RunOptions(calibration_s=5, settling_s=5),
            observe_status=_OwnershipPrinter().print_status,
        )
        report = verify_run(directory, None, None)
        _print_completion(directory, report)
    if not report["phases"][-1]["moved_layer_count"]:
        raise LayerpoolError("no layer moved after the throttle; is this machine overloaded?")
    return report


def _print_completion(run_directory: Path, report: Report) -> None:
    """Show a completion that was streaming while the throttle began."""
    throttle_s = report["phases"][-1]["start_s"]
    for stream in read_lines(run_directory / "streams.jsonl", StreamRecord):
        if stream.token_ids and stream.sent_s < throttle_s < stream.end_s:
            detokenizer = open_model(Path(report["model_path"])).tokenizer.create_detokenizer()
            text = "".join(map(detokenizer.decode_next, stream.token_ids))
            print(f"\nOne of the completions (the weights are random): {text[:160]!a}\n")
            return
