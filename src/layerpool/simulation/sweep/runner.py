"""Warms each pool up once, and forks it for each victim."""

from __future__ import annotations

import functools
import itertools
import multiprocessing
import random
import traceback
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from multiprocessing.connection import Connection
from multiprocessing.synchronize import Semaphore
from pathlib import Path

from msgspec.structs import replace

from layerpool.errors import LayerpoolError
from layerpool.simulation.hardware import Hardware
from layerpool.simulation.run import SimulatedRun, start_run
from layerpool.simulation.sweep.cases import (
    HEALTHY_DURATION_S,
    RUN_DURATION_S,
    CaseResult,
    Fault,
    create_case,
    run_case,
)
from layerpool.simulation.sweep.summary import format_case
from layerpool.testbed.load.warm_up import RunOptions
from layerpool.testbed.options import PoolOptions
from layerpool.testbed.progress import console
from layerpool.testbed.reports.ceiling import Ceiling
from layerpool.testbed.reports.records import write_lines
from layerpool.testbed.scenario import Scenario, format_scenario

_core_slots: Semaphore  # shared by all processes of a sweep


@dataclass(frozen=True)
class SweepOptions:
    fault: Fault
    victim_count: int | None  # cases for each pool; None: all
    stops_early: bool
    hardware: Hardware
    pool: PoolOptions
    output_directory: Path | None


def run_sweep(
    scenarios: Sequence[Scenario], options: SweepOptions, process_count: int
) -> list[CaseResult]:
    if directory := options.output_directory:
        try:
            directory.mkdir(parents=True, exist_ok=True)
        except OSError as error:
            raise LayerpoolError(f"cannot create {directory}: {error.strerror}") from error
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(
        process_count,
        context,
        _initialize_process,
        (context.Semaphore(process_count),),
        max_tasks_per_child=1,
    ) as executor:
        groups = executor.map(functools.partial(_sweep_pool, options), scenarios)
        results = list(itertools.chain.from_iterable(groups))
    if directory:
        write_lines(directory / "cases.jsonl", results)
    return results


def _initialize_process(core_slots: Semaphore) -> None:
    global _core_slots
    _core_slots, console.quiet = core_slots, True


def _sweep_pool(options: SweepOptions, scenario: Scenario) -> list[CaseResult]:
    scenario = replace(scenario, duration_s=RUN_DURATION_S, events=())
    with start_run(scenario, options.hardware, options.pool, RunOptions()) as run:
        try:
            with _core_slots:
                ceiling = Ceiling(scenario)
                run.advance_to(HEALTHY_DURATION_S - 1e-6)
        except Exception:
            result = CaseResult(name=scenario.name, error=traceback.format_exc())
            _report_case(run, scenario, result, options)
            return [result]
        context, children = multiprocessing.get_context("fork"), []
        for victims in itertools.islice(_iterate_victims(run, options.fault), options.victim_count):
            case = create_case(scenario, options.fault, victims)
            receiver, sender = context.Pipe(duplex=False)
            _core_slots.acquire()
            child = context.Process(target=_run_child, args=(run, ceiling, case, options, sender))
            child.start()
            sender.close()
            children.append(receiver)
        return [receiver.recv() for receiver in children]


def _iterate_victims(run: SimulatedRun, fault: Fault) -> Iterator[tuple[str, ...]]:
    """The node with the most layers is the first victim; the others follow in random order."""
    generator = random.Random(f"victims {run.scenario.seed}")
    nodes = {name: node for name, m in run.pool.workers.items() if (node := m.node)}
    names = generator.sample(list(nodes), len(nodes))
    busiest_name = max(names, key=lambda name: len(nodes[name].owned_layers))
    names.sort(key=lambda name: name != busiest_name)
    if fault == "double-crash":
        pairs = list(itertools.combinations(sorted(names), 2))
        yield from generator.sample(pairs, len(pairs))
    for name in names if fault != "double-crash" else ():
        others = [other for other in names if other != name]
        yield (name, generator.choice(others)) if fault == "render-crash" else (name,)


def _run_child(
    run: SimulatedRun, ceiling: Ceiling, case: Scenario, options: SweepOptions, sender: Connection
) -> None:
    result = CaseResult(name=case.name)
    try:
        run_case(run, ceiling, case, options.stops_early, result)
    except Exception:
        result.error = traceback.format_exc()
    finally:
        _core_slots.release()
    _report_case(run, case, result, options)
    sender.send(result)


def _report_case(
    run: SimulatedRun, case: Scenario, result: CaseResult, options: SweepOptions
) -> None:
    print(format_case(case, result), flush=True)
    if directory := options.output_directory:
        (directory / f"{case.name}.toml").write_text(format_scenario(case), "utf-8")
        run.write_log(directory / f"{case.name}.log")
