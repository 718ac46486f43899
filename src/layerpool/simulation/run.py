"""Runs a scenario in virtual time, with the steps and the records of `bench`."""

from __future__ import annotations

import asyncio
import contextlib
import dataclasses
from collections.abc import Iterator
from pathlib import Path

import msgspec

from layerpool import __version__
from layerpool.protocol.status import PoolStatus
from layerpool.simulation.clients import Gateways, SimulatedClient
from layerpool.simulation.diagnostics import DiagnosticLog
from layerpool.simulation.hardware import Hardware
from layerpool.simulation.pool import SimulatedPool, SimulatedPreloader
from layerpool.simulation.size_only import VOCABULARY_SIZE
from layerpool.simulation.world import World
from layerpool.testbed.bench import create_run_directory
from layerpool.testbed.faults.events import EventRunner
from layerpool.testbed.hosts.spec import create_pool_spec
from layerpool.testbed.load.warm_up import RunOptions
from layerpool.testbed.load.workload import Workload
from layerpool.testbed.options import PoolOptions
from layerpool.testbed.reports.ceiling import Ceiling
from layerpool.testbed.reports.records import EventRecord
from layerpool.testbed.reports.report import Report, write_report
from layerpool.testbed.run import Run
from layerpool.testbed.scenario import Scenario, read_scenario

STEP_S = 0.5


class SimulatedRun(Run):
    """Create it with `start_run`."""

    def __init__(
        self, world: World, scenario: Scenario, pool_options: PoolOptions, options: RunOptions
    ) -> None:
        pool_options = dataclasses.replace(pool_options, scale=world.hardware.scale)
        spec = create_pool_spec(scenario, Path(), pool_options)
        self.world = world
        self.pool = pool = SimulatedPool(world, spec, scenario.model)
        self.log = DiagnosticLog(pool)
        super().__init__(
            scenario,
            pool.model.manifest.name,
            {name: name for name in spec.coordinator_names},
            pool.admin,
            pool,
            Workload(
                scenario.load, scenario.model.max_context_tokens, VOCABULARY_SIZE, scenario.seed
            ),
            Ceiling(scenario).estimate_stream_count(),
            options,
        )
        self.monitor.observers.append(self._log_status)
        pool.start()
        self._task: asyncio.Task[None] = world.driver.create_task(self.generate_load())

    def advance_to(self, time_s: float) -> None:
        """Run until `time_s` after the warm-up, or until the end of the run if that is earlier."""
        clock = self.world.clock
        while not self._task.done() and (
            self.start_s is None or clock.now_s < self.start_s + time_s
        ):
            end_s = clock.now_s + STEP_S
            clock.run_until(end_s if self.start_s is None else min(end_s, self.start_s + time_s))
        if self._task.done():
            self._task.result()

    def start_events(self, scenario: Scenario) -> None:
        """Add the events of `scenario` to a run that has passed its warm-up."""
        assert self.start_s is not None
        runner = EventRunner(scenario, self.pool, self._record_event, self._count_connections)
        self.world.driver.create_task(runner.run_events(self.start_s))

    def _create_preloader(self) -> SimulatedPreloader:
        return SimulatedPreloader(self.pool)

    async def _create_clients(self, stack: contextlib.AsyncExitStack) -> list[SimulatedClient]:
        gateways = Gateways(self.pool)
        load = self.scenario.load
        return [SimulatedClient(gateways, i, load.cache_group) for i in range(load.api_key_count)]

    def _log_status(self, status: PoolStatus) -> None:
        self.log.record_status(status, self.load.token_count if self.load else 0)

    def _record_event(self, record: EventRecord) -> None:
        super()._record_event(record)
        self.log.record_line(f"event {record.action} {' '.join(record.hosts)}")

    def write_records(self, directory: Path, scenario_text: str) -> None:
        super().write_records(directory, scenario_text)
        self.write_log(directory / "diagnostics.log")

    def write_log(self, path: Path) -> None:
        with path.open("w", encoding="utf-8") as file:
            file.writelines(self.log.format_lines(self._get_start_s()))


@contextlib.contextmanager
def start_run(
    scenario: Scenario, hardware: Hardware, pool_options: PoolOptions, options: RunOptions
) -> Iterator[SimulatedRun]:
    world = World(scenario.seed, hardware, has_payload_bytes=False)
    with world.activate(lambda text: run.log.record_line(f"log {text}")):
        run = SimulatedRun(world, scenario, pool_options, options)
        yield run


def simulate_scenario(
    scenario_path: Path,
    output_directory: Path,
    hardware: Hardware,
    pool_options: PoolOptions,
    options: RunOptions,
    seed: int | None = None,
) -> Report:
    """`seed` replaces the scenario's. The records are also written if a process crashes."""
    scenario = read_scenario(scenario_path)
    if seed is not None:
        scenario = msgspec.structs.replace(scenario, seed=seed)
    scenario_text = create_run_directory(output_directory, scenario_path)
    with start_run(scenario, hardware, pool_options, options) as run:
        try:
            run.advance_to(scenario.duration_s + STEP_S)
            metadata = run.collect_metadata()
        finally:
            run.write_records(output_directory, scenario_text)
    metadata |= dataclasses.asdict(run.pool.spec.options)
    metadata |= {"version": __version__, "network": "simulated", "seed": scenario.seed}
    return write_report(output_directory, scenario, metadata | {"model_path": None})
