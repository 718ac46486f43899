"""The commands that run pools in virtual time: `simulate` and `sweep`."""

from pathlib import Path
from typing import Annotated, Literal

import typer

from layerpool.cli.testbed import (
    PANEL,
    CutoverOption,
    PipelineCountOption,
    ScenarioArgument,
    StandbyOption,
    print_result,
)
from layerpool.simulation.hardware import HARDWARE_BY_NAME
from layerpool.testbed.options import PoolOptions

HardwareOption = Annotated[
    Literal["one-machine", "separate-machines"],
    typer.Option(help="one-machine: as `bench --scale 16`. separate-machines: the real size."),
]


def simulate_run(
    scenario_path: ScenarioArgument,
    output_directory: Annotated[Path, typer.Option(help="The run directory to write.")],
    seed: Annotated[int | None, typer.Option(min=0, help="Replace the scenario's seed.")] = None,
    hardware: HardwareOption = "one-machine",
    rebalancing: Annotated[bool, typer.Option(help="Let the planner move layers.")] = True,
    pipeline_count: PipelineCountOption = None,
    standby_mode: StandbyOption = None,
    cutover_mode: CutoverOption = None,
) -> None:
    """Run a scenario in virtual time, on one core. Token values are placeholders."""
    from layerpool.simulation.run import simulate_scenario
    from layerpool.testbed.load.warm_up import RunOptions

    options = PoolOptions(
        pipeline_count=pipeline_count, standby_mode=standby_mode, cutover_mode=cutover_mode
    )
    print_result(
        simulate_scenario(
            scenario_path,
            output_directory,
            HARDWARE_BY_NAME[hardware],
            options,
            RunOptions(rebalancing),
            seed,
        )
    )


def register_commands(app: typer.Typer) -> None:
    app.command("simulate", rich_help_panel=PANEL)(simulate_run)
