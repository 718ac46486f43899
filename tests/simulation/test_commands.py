"""`layerpool simulate` and `layerpool sweep`, as a user runs them."""

import json
import os
import subprocess
import sys

import pytest

from layerpool.simulation.hardware import ONE_MACHINE
from layerpool.simulation.run import SimulatedRun, simulate_scenario
from layerpool.simulation.sweep.random_pools import draw_scenario
from layerpool.testbed.load.warm_up import RunOptions
from layerpool.testbed.options import PoolOptions
from layerpool.testbed.reports.ceiling import Ceiling
from layerpool.testbed.scenario import format_scenario, read_scenario

POOL = """
name = "slow-layers"
duration_s = 100
nodes = [
  { name = "a", memory_gb = 4, speed = 1.0, failure_domain = "east" },
  { name = "b", memory_gb = 4, speed = 0.7 },
  { name = "c", memory_gb = 4, speed = 0.7 },
  { name = "late", memory_gb = 4, speed = 1.0, online = false },
]
network = { link_mbit_s = 1000 }
pool = { coordinator_count = 3, pipeline_count = 1, speed_noise = 0.05, disk_gb = 2 }

[model]
layer_count = 9
layer_weight_bytes = 200_000_000
cache_bytes_per_token = 4096
activation_bytes = 16384
max_context_tokens = 512
batch_cost_ms = 15
token_cost_ms = 1
context_cost_ms = 0.1

[load]
concurrency = 12
prompt_tokens = { median = 20, sigma = 0.3, max = 100 }
output_tokens = { median = 40, sigma = 0.3, max = 100 }
"""
EVENTS = """
events = [
  { at_s = 10, action = "throttle", target = "most_layers", factor = 0.3, duration_s = 10 },
  { at_s = 22, action = "start", target = "late" },
  { at_s = 23, action = "limit_link", target = "migration_source", link_mbit_s = 300, duration_s = 3 },
  { at_s = 35, action = "kill", target = "layer:4", disk = "empty", duration_s = 3 },
  { at_s = 45, action = "pause", target = "random", duration_s = 2 },
  { at_s = 52, action = "partition", target = "b", duration_s = 2 },
  { at_s = 58, action = "limit_memory", target = "c", memory_gb = 1, duration_s = 5 },
  { at_s = 65, action = "drain", target = "a", duration_s = 5 },
  { at_s = 72, action = "kill", target = "leader", duration_s = 8 },
  { at_s = 85, action = "pause", target = "gateway", duration_s = 4 },
  { at_s = 92, action = "burst", request_count = 3 },
]
"""  # noqa: E501


def run_command(*arguments, hash_seed="0"):
    result = subprocess.run(
        [sys.executable, "-m", "layerpool", *map(str, arguments)],
        env=os.environ | {"PYTHONHASHSEED": hash_seed},
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stderr
    return result.stdout


def read_lines(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


@pytest.mark.multiprocess
def test_every_action_runs_and_a_seed_gives_the_same_bytes(tmp_path):
    path, first, second = tmp_path / "scenario.toml", tmp_path / "first", tmp_path / "second"
    path.write_text(EVENTS + POOL)
    for directory, hash_seed in ((first, "1"), (second, "2")):
        run_command("simulate", path, "--output-directory", directory, hash_seed=hash_seed)
    assert [
        p.name for p in first.iterdir() if p.read_bytes() != (second / p.name).read_bytes()
    ] == []
    events = read_lines(first / "events.jsonl")
    assert {event["event_index"] for event in events} == set(range(11))
    report = json.loads((first / "report.json").read_text())
    assert report["outcome_counts"].keys() == {"completed", "cancelled"}
    assert report["malformed_stream_count"] == 0
    assert report["resumed_stream_count"] > 0
    assert 0.6 < report["ceiling_ratio"] < 1.2
    assert 3 < report["max_pause_s"] < 10  # the leader's lease must expire
    assert report["workers"]["late"]["link_received_bytes"] > 200_000_000 / 16


@pytest.mark.multiprocess
def test_sweep_writes_cases_that_simulate_reproduces(tmp_path):
    path, directory = tmp_path / "pool.toml", tmp_path / "cases"
    path.write_text(POOL)
    options = "--fault", "double-crash", "--victim-count", 2, "--process-count", 2
    output = run_command("sweep", path, *options, "--output-directory", directory)
    assert "Of 2 cases" in output
    result = read_lines(directory / "cases.jsonl")[0]
    case_path = directory / f"{result['name']}.toml"
    case_path.write_text(case_path.read_text().replace("duration_s = 200", "duration_s = 35"))
    run_command("simulate", case_path, "--output-directory", tmp_path / "run")
    healthy, crash = json.loads((tmp_path / "run" / "report.json").read_text())["phases"]
    ratio = healthy["tokens_per_s"] / healthy["ceiling_tokens_per_s"]
    assert ratio == pytest.approx(result["healthy_ratio"], abs=0.005)
    assert crash["max_pause_s"] == pytest.approx(result["crash_pause_s"], abs=0.01)


@pytest.mark.parametrize("seed", range(3))
def test_random_pool_has_the_requested_memory_and_survives_a_file(tmp_path, seed):
    scenario = draw_scenario(seed, range(2, 25), 2.5)
    (tmp_path / "pool.toml").write_text(format_scenario(scenario))
    assert read_scenario(tmp_path / "pool.toml") == scenario
    cache_bytes = scenario.load.concurrency * Ceiling(scenario).mean_cached_tokens * 4096
    copy_gb = scenario.model.layer_count * (scenario.model.layer_weight_bytes + cache_bytes) / 1e9
    assert sum(node.memory_gb for node in scenario.nodes) / copy_gb == pytest.approx(2.5, abs=0.01)


@pytest.mark.multiprocess
def test_slowdown_is_shown_while_rebalancing_is_off(tmp_path):
    event = '{ at_s = 15, action = "throttle", target = "a", factor = 0.3, duration_s = 15 }'
    path = tmp_path / "scenario.toml"
    path.write_text(f"events = [{event}]" + POOL.replace("duration_s = 100", "duration_s = 40"))
    run_command("simulate", path, "--no-rebalancing", "--output-directory", tmp_path / "run")
    for status in read_lines(tmp_path / "run" / "status.jsonl"):
        slow_names = [name for name, node in status["nodes"].items() if node.get("is_degraded")]
        if 20 < status["time_s"] < 30:
            assert slow_names == ["a"]
        elif 0 < status["time_s"] < 15 or status["time_s"] > 34:
            assert slow_names == []


def test_scenario_that_is_edited_during_its_run_is_kept(tmp_path, monkeypatch):
    text = POOL.replace("duration_s = 100", "duration_s = 10")
    (path := tmp_path / "scenario.toml").write_text(text)
    collect_metadata = SimulatedRun.collect_metadata

    def edit_scenario(run):
        path.write_text(text + "# edited")
        return collect_metadata(run)

    monkeypatch.setattr(SimulatedRun, "collect_metadata", edit_scenario)
    simulate_scenario(path, tmp_path, ONE_MACHINE, PoolOptions(), RunOptions())
    assert path.read_text() == text + "# edited"


def test_report_describes_the_scenario_that_ran(tmp_path, monkeypatch):
    (path := tmp_path / "scenario.toml").write_text(
        POOL.replace("duration_s = 100", "duration_s = 10")
    )
    collect_metadata = SimulatedRun.collect_metadata

    def edit_scenario(run):
        path.write_text(POOL)
        return collect_metadata(run)

    monkeypatch.setattr(SimulatedRun, "collect_metadata", edit_scenario)
    report = simulate_scenario(path, tmp_path, ONE_MACHINE, PoolOptions(), RunOptions())
    assert report["phases"][-1]["end_s"] == 10
