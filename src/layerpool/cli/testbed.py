"""The testbed commands: `up`, `bench`, `demo`, `verify`, `merge-events` and `testbed-host`."""

import contextlib
import dataclasses
from pathlib import Path
from typing import Annotated, Any

import typer

from layerpool.errors import LayerpoolError
from layerpool.settings import CutoverMode, StandbyMode
from layerpool.testbed.options import PoolOptions, ThrottleMethod

PANEL = "Testbed"

ScenarioArgument = Annotated[Path, typer.Argument(metavar="SCENARIO", help="A scenario file.")]
RunArgument = Annotated[Path, typer.Argument(help="The output directory of `bench`.")]
ScaleOption = Annotated[int, typer.Option(min=1, help="Divide byte sizes and link rates by this.")]
PipelineCountOption = Annotated[
    int | None, typer.Option(min=0, help="Replace the scenario's value; 0 lets the pool choose.")
]
StandbyOption = Annotated[StandbyMode | None, typer.Option(help="Passed to the coordinators.")]
CutoverOption = Annotated[CutoverMode | None, typer.Option(help="Passed to the coordinators.")]
PrefixReuseOption = Annotated[bool, typer.Option(help="Passed to the coordinators.")]
ThrottleOption = Annotated[
    ThrottleMethod, typer.Option(help="auto: a cgroup quota if possible, else signals.")
]
NamespacesOption = Annotated[
    bool, typer.Option("--namespaces/--loopback", help="Limit a scenario's links; needs root.")
]


def print_result(report: dict[str, Any]) -> None:
    from layerpool.testbed.reports.summary import format_summary, list_failures

    typer.echo(format_summary(report))
    if failures := list_failures(report):
        raise LayerpoolError("; ".join(failures))


def start_pool(
    scenario_path: Annotated[
        Path | None, typer.Argument(metavar="[SCENARIO]", help="Take the hosts from this file.")
    ] = None,
    scale: ScaleOption = 1,
    model: Annotated[
        str | None,
        typer.Option(help="Hugging Face name, checkpoint or model directory. Default: synthetic."),
    ] = None,
    state_directory: Annotated[Path, typer.Option(help="Keeps keys, weights and logs.")] = Path(
        ".layerpool"
    ),
    worker_count: Annotated[
        int | None, typer.Option(min=1, max=99, help="Without a scenario. Default: 4.")
    ] = None,
    threads: Annotated[int, typer.Option(min=1, help="Compute threads per worker.")] = 1,
    pipeline_count: PipelineCountOption = None,
    standby_mode: StandbyOption = None,
    cutover_mode: CutoverOption = None,
    use_namespaces: NamespacesOption = True,
    prefix_reuse: PrefixReuseOption = True,
    speculation: Annotated[bool, typer.Option(help="Passed to the coordinators.")] = True,
    draft_model: Annotated[str | None, typer.Option(help="Passed to the coordinators.")] = None,
) -> None:
    """Start a whole pool on this machine, and serve until interrupted."""
    from layerpool.testbed.hosts.launcher import interrupt_on_termination
    from layerpool.testbed.scenario import read_scenario
    from layerpool.testbed.up import create_up_spec, run_up

    if scenario_path and worker_count:
        raise LayerpoolError("--worker-count cannot be combined with a scenario")
    scenario = read_scenario(scenario_path) if scenario_path else None
    options = PoolOptions(
        scale,
        threads,
        pipeline_count,
        standby_mode,
        cutover_mode,
        use_namespaces=use_namespaces,
        prefix_reuse=prefix_reuse,
        speculation=speculation,
        draft_model=draft_model,
    )
    with interrupt_on_termination(), contextlib.suppress(KeyboardInterrupt):
        spec = create_up_spec(scenario, model, worker_count or 4, options, state_directory)
        run_up(spec, state_directory)


def run_scenario(
    scenario_path: ScenarioArgument,
    output_directory: Annotated[Path, typer.Option(help="The run directory to write.")],
    scale: ScaleOption = 1,
    attach: Annotated[
        Path | None,
        typer.Option(metavar="CLUSTER_JSON", help="Only load and record this running pool."),
    ] = None,
    rebalancing: Annotated[bool, typer.Option(help="Let the planner move layers.")] = True,
    verify: Annotated[bool, typer.Option(help="Compare all tokens with the reference.")] = True,
    pipeline_count: PipelineCountOption = None,
    standby_mode: StandbyOption = None,
    cutover_mode: CutoverOption = None,
    throttle_method: ThrottleOption = ThrottleMethod.AUTO,
    use_namespaces: NamespacesOption = True,
    prefix_reuse: PrefixReuseOption = True,
) -> None:
    """Run a scenario. Fails if a token is wrong or a stream is lost."""
    from layerpool.testbed.admin import read_cluster
    from layerpool.testbed.bench import run_bench
    from layerpool.testbed.hosts.launcher import interrupt_on_termination
    from layerpool.testbed.load.warm_up import RunOptions
    from layerpool.testbed.reports.report import verify_run

    options = PoolOptions(
        scale,
        1,
        pipeline_count,
        standby_mode,
        cutover_mode,
        throttle_method,
        use_namespaces,
        prefix_reuse,
    )
    if attach and options != PoolOptions(scale):
        raise LayerpoolError("--attach starts no pool; give the pool's options to testbed-host")
    cluster = read_cluster(attach) if attach else None
    with interrupt_on_termination():
        report = run_bench(
            scenario_path, output_directory, options, RunOptions(rebalancing), cluster
        )
        print_result(verify_run(output_directory, None, None) if verify else report)


def show_demo(
    output_directory: Annotated[Path | None, typer.Option(help="Keep the run here.")] = None,
) -> None:
    """Throttle a worker of a small pool, watch layers move, and check every token."""
    from layerpool.testbed.demo import run_demo
    from layerpool.testbed.hosts.launcher import interrupt_on_termination

    with interrupt_on_termination():
        print_result(run_demo(output_directory))


def verify_tokens(
    run_directory: RunArgument,
    model: Annotated[Path | None, typer.Option(help="Default: the report's model_path.")] = None,
    process_count: Annotated[int | None, typer.Option(min=1, help="Default: all cores.")] = None,
) -> None:
    """Compare every token of a recorded run with the reference."""
    from layerpool.testbed.reports.report import verify_run

    print_result(verify_run(run_directory, model, process_count))


def merge_run_events(
    run_directory: RunArgument,
    event_files: Annotated[list[Path], typer.Argument(help="Events from other machines.")],
) -> None:
    """Add faults to the events of a `bench --attach` run, and update its report."""
    from layerpool.testbed.reports.report import merge_event_files

    print_result(merge_event_files(run_directory, event_files))


def run_testbed_host(
    scenario_path: ScenarioArgument,
    placement: Annotated[Path, typer.Option(help="TOML file: each machine's address and hosts.")],
    machine: Annotated[str, typer.Option(help="This machine's address in the placement file.")],
    state_directory: Annotated[Path, typer.Option(help="For cluster.json and the hosts' disks.")],
    cluster: Annotated[
        Path | None, typer.Option(help="cluster.json from the machine of coordinator-0.")
    ] = None,
    output_directory: Annotated[
        Path | None, typer.Option(help="For logs and events.jsonl. Default: the state directory.")
    ] = None,
    scale: ScaleOption = 1,
    model: Annotated[
        Path | None, typer.Option(help="The scenario's model directory. Default: create it.")
    ] = None,
    listen_address: Annotated[str | None, typer.Option(help="Default: --machine.")] = None,
    first_port: Annotated[int, typer.Option(min=1024, max=60000, help="Of all hosts.")] = 8000,
    pipeline_count: PipelineCountOption = None,
    standby_mode: StandbyOption = None,
    cutover_mode: CutoverOption = None,
    throttle_method: ThrottleOption = ThrottleMethod.AUTO,
    prefix_reuse: PrefixReuseOption = True,
) -> None:
    """Run this machine's hosts and faults of a scenario, for `bench --attach`."""
    from layerpool.testbed.admin import read_cluster
    from layerpool.testbed.hosts.host import create_machine_pool, read_placement, run_machine
    from layerpool.testbed.hosts.launcher import interrupt_on_termination
    from layerpool.testbed.hosts.model_cache import get_cached_model
    from layerpool.testbed.hosts.spec import create_pool_spec
    from layerpool.testbed.scenario import read_scenario

    scenario = read_scenario(scenario_path)
    options = PoolOptions(
        scale,
        1,
        pipeline_count,
        standby_mode,
        cutover_mode,
        throttle_method,
        prefix_reuse=prefix_reuse,
    )
    output_directory = output_directory or state_directory
    with interrupt_on_termination(), contextlib.suppress(KeyboardInterrupt):
        machines = read_placement(placement, scenario)
        spec = create_pool_spec(scenario, model or get_cached_model(scenario.model, scale), options)
        pool = create_machine_pool(
            dataclasses.replace(spec, disk_bytes_per_s=None) if scale == 1 else spec,
            machines,
            machine,
            first_port,
            listen_address,
            read_cluster(cluster) if cluster else None,
            state_directory,
            output_directory / "logs",
        )
        run_machine(scenario, pool, output_directory / "events.jsonl")


def register_commands(app: typer.Typer) -> None:
    app.command("up", rich_help_panel=PANEL)(start_pool)
    app.command("demo", rich_help_panel=PANEL)(show_demo)
    app.command("bench", rich_help_panel=PANEL)(run_scenario)
    app.command("verify", rich_help_panel=PANEL)(verify_tokens)
    app.command("merge-events", rich_help_panel=PANEL)(merge_run_events)
    app.command("testbed-host", rich_help_panel=PANEL)(run_testbed_host)
