"""Evaluates the planner on the fluid model in planner_simulation.py.

Usage: python -m benchmarks.planner_model [REPORT ...] [--set MODULE.CONSTANT=VALUE ...]
"""

from __future__ import annotations

import argparse
import ast
import importlib
import os
import random
import tomllib
from collections.abc import Callable, Iterable
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path
from statistics import mean, median
from typing import Any

from benchmarks.planner_simulation import Simulation, create_manifest, create_nodes
from layerpool.planner.interface import PoolNodeView
from layerpool.planner.pool import plan_pool
from layerpool.protocol.measurements import LayerCost
from layerpool.protocol.plans import PoolLayout
from layerpool.settings import StandbyMode

Scenario = dict[str, Any]
FAULT_AT_S = 30
FAULTS = {"render": {"action": "throttle", "factor": 0.3}, "crash": {"action": "kill"}}


def load_scenario(name: str, **overrides: Any) -> Scenario:
    path = Path(__file__).parent / "scenarios" / f"{name}.toml"
    return tomllib.loads(path.read_text()) | overrides


def measure_run(scenario: Scenario, mode: StandbyMode) -> dict[str, float]:
    run = Simulation(scenario, mode).run()
    durations_s = sorted(run.decide_durations_s)
    end_s = scenario["duration_s"]
    result = {
        "ratio": run.get_ceiling_ratio(),
        "after_fault": run.get_ceiling_ratio(FAULT_AT_S + 2, FAULT_AT_S + 12),
        "final": run.get_ceiling_ratio(end_s - 20),
        "recovery_s": run.find_recovery_s(FAULT_AT_S),
        "pause_s": run.get_longest_pause_s(),
        "moved": sum(count for time_s, count, _ in run.cutovers if time_s >= 0),
        "last_move_s": run.cutovers[-1][0],
        "transfer_gb": run.transferred_bytes / 1e9,
        "decide_p50_ms": 1e3 * median(durations_s),
        "decide_max_ms": 1e3 * durations_s[-1],
        "exposed": mean(len(nodes) for _, nodes in run.exposures),
        "send_load": max(run.send_loads),
        "tokens_per_s": mean(run.rates),
    }
    if run.replays:
        result["replay_start_s"] = run.replays[0][0] - FAULT_AT_S
        result["replay_end_s"] = run.replays[-1][0] - FAULT_AT_S
    return result


def measure_runs(scenarios: list[Scenario], mode: StandbyMode = "warm") -> list[dict[str, float]]:
    with ProcessPoolExecutor(
        min(len(os.sched_getaffinity(0)), 12), get_context("fork")
    ) as executor:
        return list(executor.map(measure_run, scenarios, [mode] * len(scenarios)))


def print_summary(label: str, results: list[dict[str, float]], keys: Iterable[str]) -> None:
    columns = []
    for key in keys:
        if values := [result[key] for result in results if key in result]:
            columns.append(f"{key} {median(values):.3g} ({min(values):.3g}..{max(values):.3g})")
    print(f"{label:24}", "  ".join(columns), flush=True)


def report_scenarios() -> None:
    keys = ["ratio", "final", "pause_s", "moved", "last_move_s", "transfer_gb", "exposed"]
    keys += ["decide_p50_ms", "decide_max_ms", "replay_start_s", "replay_end_s"]
    for name in ("steady", "noise", "render", "crash", "crash-cold", "office-day", "real-size"):
        print_summary(name, measure_runs([load_scenario(name, seed=s) for s in range(3)]), keys)


def create_office_day(seed: int, has_other_victims: bool) -> Scenario:
    """Return office-day, optionally with its named victims drawn from the faster half."""
    scenario = load_scenario("office-day", seed=seed)
    if has_other_victims:
        names = [node["name"] for node in scenario["nodes"] if node["speed"] >= 0.55]
        victims = dict(zip(names, random.Random(seed).sample(names, len(names)), strict=True))
        for event in scenario["events"]:
            event["target"] = victims.get(event["target"], event["target"])
    return scenario


def report_office_day() -> None:
    keys = ["ratio", "pause_s", "moved", "transfer_gb", "exposed", "send_load", "decide_max_ms"]
    for label, has_other_victims in (("office-day", False), ("office-day, other victims", True)):
        scenarios = [create_office_day(seed, has_other_victims) for seed in range(12)]
        print_summary(label, measure_runs(scenarios), keys)


def report_faults(label: str, bases: list[Scenario], mode: StandbyMode, faults: list[str]) -> None:
    """Run each fault once for each node of each scenario in `bases`."""
    for fault in faults:
        scenarios = [
            base
            | {
                "duration_s": 60 if mode == "warm" else 240,
                "events": [{"at_s": FAULT_AT_S, "target": name, **FAULTS[fault]}],
            }
            for base in bases
            for name in create_nodes(base)
        ]
        keys = ["after_fault", "recovery_s", "pause_s", "final"]
        results = measure_runs(scenarios, mode)
        print_summary(f"{label} {mode} {fault}", results, keys)
        late_count = sum(result["recovery_s"] > 10 for result in results)
        print(f"{'':24} {late_count} of {len(results)} take over 10 s")


def report_victims() -> None:
    for name in ("render", "real-size"):
        report_faults(name, [load_scenario(name)], "warm", ["render", "crash"])


def report_modes() -> None:
    for mode in ("weights", "off"):
        report_faults("render", [load_scenario("render")], mode, ["render"])


def report_random_pools() -> None:
    generator = random.Random(0)
    for node_count in (12, 24):
        bases = []
        for seed in range(24 // node_count):
            nodes = [
                {
                    "name": f"node-{index}",
                    "speed": generator.uniform(0.25, 1),
                    "memory_gb": generator.choice([32, 32, 48, 64, 64, 128]),
                }
                for index in range(node_count)
            ]
            load = {"concurrency": 400 * node_count // 24}
            bases.append(load_scenario("render", nodes=nodes, seed=seed, load=load))
        report_faults(f"random-{node_count}", bases, "warm", ["render", "crash"])


def divide_scenario(scenario: Scenario, pipeline_count: int | None) -> list[Scenario]:
    """Return one scenario for each pipeline, with a share of the load that follows its speed."""
    nodes = create_nodes(scenario)
    views = {
        name: PoolNodeView(
            name,
            LayerCost(1 / n.speed, 0, 0),
            n.memory_bytes,
            n.link_bytes_per_s,
            frozenset(),
            False,
        )
        for name, n in nodes.items()
    }
    manifest = create_manifest(scenario["model"])
    layout = plan_pool(PoolLayout(), views, {}, frozenset(), manifest, pipeline_count)
    load_per_speed = scenario["load"]["concurrency"] / sum(n.speed for n in nodes.values())
    return [
        scenario
        | {
            "nodes": [
                {
                    "name": name,
                    "speed": nodes[name].speed,
                    "memory_gb": nodes[name].memory_bytes / 1e9,
                }
                for name in members.nodes
            ],
            "load": {
                "concurrency": round(load_per_speed * sum(nodes[n].speed for n in members.nodes))
            },
        }
        for members in layout.pipelines.values()
    ]


def report_pipeline_sizes() -> None:
    for name, counts in (("company", (12, 18, 25, 37)), ("steady", (1, 2, 3))):
        for count in counts:
            parts = divide_scenario(load_scenario(name, duration_s=45, events=[]), count)
            rate = sum(result["tokens_per_s"] for result in measure_runs(parts))
            print(f"{name}: {count} pipelines deliver {rate:.0f} tokens/s")
            report_faults(f"{name}/{count}", parts[-1:], "warm", ["crash"])


REPORTS: dict[str, Callable[[], None]] = {
    "scenarios": report_scenarios,
    "office-day": report_office_day,
    "victims": report_victims,
    "modes": report_modes,
    "random-pools": report_random_pools,
    "pipeline-sizes": report_pipeline_sizes,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reports", nargs="+", choices=list(REPORTS))
    parser.add_argument("--set", action="append", default=[], metavar="MODULE.CONSTANT=VALUE")
    arguments = parser.parse_args()
    for assignment in arguments.set:
        path, value = assignment.split("=")
        module_name, constant = path.split(".")
        module = importlib.import_module(f"layerpool.planner.{module_name}")
        if not hasattr(module, constant):
            parser.error(f"--set names an unknown constant: {path}")
        setattr(module, constant, ast.literal_eval(value))
    for name in arguments.reports:
        REPORTS[name]()


if __name__ == "__main__":
    main()
