"""The commands that run pools in virtual time: `simulate` and `sweep`."""

import dataclasses
import os
from pathlib import Path
from typing import Annotated, Literal

import typer

from layerpool.cli.testbed import (
    PANEL,
    CutoverOption,
    PipelineCountOption,
    PrefixReuseOption,
    ScenarioArgument,
    StandbyOption,
    print_result,
)
from layerpool.errors import LayerpoolError
from layerpool.simulation.hardware import HARDWARE_BY_NAME, Hardware
from layerpool.testbed.options import PoolOptions

DEFAULT_MEMORY_RATIO = 2.5

HardwareOption = Annotated[
    Literal["one-machine", "separate-machines"],
    typer.Option(help="The delays and CPU costs that the scenario leaves open."),
]
ScaleOption = Annotated[
    int | None, typer.Option(min=1, help="As for bench. Default: 16, or 1 on separate machines.")
]


def _select_hardware(name: str, scale: int | None) -> Hardware:
    hardware = HARDWARE_BY_NAME[name]
    return dataclasses.replace(hardware, scale=scale or hardware.scale)


def simulate_run(
    scenario_path: ScenarioArgument,
    output_directory: Annotated[Path, typer.Option(help="The run directory to write.")],
    seed: Annotated[int | None, typer.Option(min=0, help="Replace the scenario's seed.")] = None,
    hardware: HardwareOption = "one-machine",
    scale: ScaleOption = None,
    rebalancing: Annotated[bool, typer.Option(help="Let the planner move layers.")] = True,
    pipeline_count: PipelineCountOption = None,
    standby_mode: StandbyOption = None,
    cutover_mode: CutoverOption = None,
    prefix_reuse: PrefixReuseOption = True,
) -> None:
    """Run a scenario in virtual time, on one core. Token values are placeholders."""
    from layerpool.simulation.run import simulate_scenario
    from layerpool.testbed.load.warm_up import RunOptions

    options = PoolOptions(
        pipeline_count=pipeline_count,
        standby_mode=standby_mode,
        cutover_mode=cutover_mode,
        prefix_reuse=prefix_reuse,
    )
    print_result(
        simulate_scenario(
            scenario_path,
            output_directory,
            _select_hardware(hardware, scale),
            options,
            RunOptions(rebalancing),
            seed,
        )
    )


def sweep_pools(
    scenario_path: Annotated[
        Path | None,
        typer.Argument(metavar="[SCENARIO]", help="Use this pool and load, not random ones."),
    ] = None,
    fault: Annotated[
        Literal["render", "render-crash", "double-crash"],
        typer.Option(help="render-crash: kill another node 120 s after the render."),
    ] = "render",
    pool_count: Annotated[int, typer.Option(min=1, help="Of random pools.")] = 20,
    seed: Annotated[int, typer.Option(min=0, help="Of the first random pool.")] = 0,
    min_node_count: Annotated[int, typer.Option(min=2, max=80)] = 2,
    max_node_count: Annotated[int, typer.Option(min=2, max=80)] = 24,
    memory_ratio: Annotated[
        float | None,
        typer.Option(min=1, help="Copies of weights and cache. Default: 2.5, or the scenario's."),
    ] = None,
    disk_gb: Annotated[
        float | None, typer.Option(min=0.001, help="Set pool.disk_gb. Default: first-hour disks.")
    ] = None,
    victim_count: Annotated[
        int | None, typer.Option(min=1, help="Cases for each pool. Default: all.")
    ] = None,
    stop_early: Annotated[bool, typer.Option(help="End a case 30 s after its recovery.")] = True,
    process_count: Annotated[int | None, typer.Option(min=1, help="Default: all cores.")] = None,
    output_directory: Annotated[
        Path | None, typer.Option(help="For each case's scenario file and log.")
    ] = None,
    hardware: HardwareOption = "one-machine",
    scale: ScaleOption = None,
    standby_mode: StandbyOption = None,
    cutover_mode: CutoverOption = None,
) -> None:
    """Simulate a fault with every victim in many pools, and print the median and the worst case."""
    from msgspec.structs import replace

    from layerpool.simulation.sweep.random_pools import draw_scenario, set_memory_ratio
    from layerpool.simulation.sweep.runner import SweepOptions, run_sweep
    from layerpool.simulation.sweep.summary import format_summary
    from layerpool.testbed.scenario import read_scenario

    if not (node_counts := range(min_node_count, max_node_count + 1)):
        raise LayerpoolError("--min-node-count exceeds --max-node-count")
    if scenario_path is None:
        ratio = memory_ratio or DEFAULT_MEMORY_RATIO
        scenarios = [draw_scenario(seed + i, node_counts, ratio) for i in range(pool_count)]
    else:
        scenario = read_scenario(scenario_path)
        if not scenario.load.concurrency or sum(n.online for n in scenario.expand_nodes()) < 2:
            raise LayerpoolError(f"{scenario_path}: a sweep needs load.concurrency and two nodes")
        scenario = replace(scenario, name=scenario_path.stem)
        scenarios = [set_memory_ratio(scenario, memory_ratio) if memory_ratio else scenario]
    if disk_gb:
        scenarios = [replace(s, pool=replace(s.pool, disk_gb=disk_gb)) for s in scenarios]
    options = SweepOptions(
        fault,
        victim_count,
        stop_early,
        _select_hardware(hardware, scale),
        PoolOptions(standby_mode=standby_mode, cutover_mode=cutover_mode),
        output_directory,
    )
    typer.echo(format_summary(run_sweep(scenarios, options, process_count or os.cpu_count() or 1)))


def register_commands(app: typer.Typer) -> None:
    app.command("simulate", rich_help_panel=PANEL)(simulate_run)
    app.command("sweep", rich_help_panel=PANEL)(sweep_pools)
