"""The commands that run on a desktop: worker, pause, resume and limit."""

from pathlib import Path
from typing import Annotated, Any

import typer

from layerpool.desktop.config import BYTES_PER_GB, BYTES_PER_MBIT, WorkerConfig, load_worker_config
from layerpool.desktop.overrides import read_or_recover_overrides, update_overrides
from layerpool.errors import LayerpoolError
from layerpool.settings import DEFAULT_PAUSE_TIMEOUT_S

ConfigOption = Annotated[
    Path | None,
    typer.Option("--config", envvar="LAYERPOOL_WORKER_CONFIG", help="The worker's TOML file."),
]
DataDirectoryOption = Annotated[
    Path | None,
    typer.Option(help="Credentials and cached layers.", show_default="the user's data directory"),
]
MemoryOption = Annotated[
    float | None, typer.Option(help="Memory cap.", show_default="half of the memory")
]
DiskOption = Annotated[
    float | None, typer.Option(help="Cap on cached layers.", show_default="half of the free space")
]
CpuFractionOption = Annotated[
    float | None, typer.Option(help="Share of time in which the threads compute.", show_default="1")
]
NetworkOption = Annotated[float | None, typer.Option(help="Cap on the rate in each direction.")]


def load_config_from_parameters(parameters: dict[str, Any]) -> WorkerConfig:
    """Load the configuration that the parsed `parameters` of `run_worker` describe."""
    options = dict(parameters)
    return load_worker_config(options.pop("config_path", None), options)


def run_worker(
    context: typer.Context,
    config_path: ConfigOption = None,
    name: Annotated[
        str | None,
        typer.Option(
            help="Unique in the pool.", show_default="the enrolled name, else the host name"
        ),
    ] = None,
    data_directory: DataDirectoryOption = None,
    join: Annotated[
        str | None,
        typer.Option(envvar="LAYERPOOL_JOIN_TOKEN", help="Worker token, for the first start."),
    ] = None,
    join_file: Annotated[Path | None, typer.Option(help="File that holds the token.")] = None,
    coordinators: Annotated[
        list[str] | None,
        typer.Option("--coordinator", help="HOST:PORT, tried before the token's. Repeatable."),
    ] = None,
    discovery: Annotated[
        bool | None,
        typer.Option("--discovery/--no-discovery", help="Use mDNS.", show_default="on"),
    ] = None,
    host: Annotated[str | None, typer.Option(help="Listen address.", show_default="all")] = None,
    advertise_host: Annotated[
        str | None,
        typer.Option(help="Address for peers.", show_default="--host, else by the route"),
    ] = None,
    port: Annotated[
        int | None, typer.Option(help="Listen port; 0 selects a free one.", show_default="7410")
    ] = None,
    memory_gb: MemoryOption = None,
    reserved_memory_gb: Annotated[
        float | None,
        typer.Option(help="Memory kept available to other programs.", show_default="10%, up to 4"),
    ] = None,
    disk_gb: DiskOption = None,
    cpu_fraction: CpuFractionOption = None,
    network_mbit_s: NetworkOption = None,
    threads: Annotated[
        int | None, typer.Option(help="Compute threads.", show_default="half of the cores")
    ] = None,
    nice: Annotated[
        int | None, typer.Option(help="Niceness, 0 (normal priority) to 19.", show_default="10")
    ] = None,
    yield_cpu: Annotated[
        bool | None,
        typer.Option(
            "--yield-cpu/--no-yield-cpu",
            envvar="LAYERPOOL_YIELD_CPU",
            help="Hand layers over while other programs want the CPU.",
            show_default="on",
        ),
    ] = None,
    pause_while_in_use: Annotated[
        bool | None,
        typer.Option(
            "--pause-while-in-use/--no-pause-while-in-use",
            help="Pause while someone is at the desktop.",
        ),
    ] = None,
    idle_timeout_s: Annotated[
        float | None, typer.Option(help="Idle time that ends that pause.", show_default="300")
    ] = None,
    keep_awake: Annotated[
        bool | None,
        typer.Option("--keep-awake/--no-keep-awake", help="Prevent sleep while serving."),
    ] = None,
    shutdown_timeout_s: Annotated[
        float | None, typer.Option(help="Longest drain after SIGTERM or SIGINT.", show_default="20")
    ] = None,
    failure_domain: Annotated[
        str | None, typer.Option(help="A name shared by desktops that can fail together.")
    ] = None,
    switch: Annotated[
        str | None, typer.Option(help="The name of the network switch of this desktop.")
    ] = None,
    origin: Annotated[
        Path | None, typer.Option(help="Only serve the weights in this model directory.")
    ] = None,
) -> None:
    """Run a worker on this machine. Options take precedence over the configuration file."""
    from layerpool.desktop.operating_system import lock_data_directory
    from layerpool.desktop.priority import lower_priority

    config = load_config_from_parameters(context.params)
    lower_priority(config.nice)  # before numpy is imported, which starts threads
    with lock_data_directory(Path(config.data_directory)):
        from layerpool.cli.worker_process import run_worker_process

        run_worker_process(config)


def _find_data_directory(config_path: Path | None, data_directory: Path | None) -> Path:
    path = Path(load_worker_config(config_path, {"data_directory": data_directory}).data_directory)
    if not path.is_dir():
        raise LayerpoolError(
            f"{path} is not a worker's data directory; pass its --data-directory or --config"
        )
    return path


def pause_worker(
    config_path: ConfigOption = None, data_directory: DataDirectoryOption = None
) -> None:
    """Move this desktop's layers to other nodes, until `layerpool resume`."""
    update_overrides(_find_data_directory(config_path, data_directory), is_paused=True)
    typer.echo(
        "Paused until `layerpool resume`, also across restarts. The worker hands its layers over, "
        f"and stops computing within {DEFAULT_PAUSE_TIMEOUT_S:g} s, even if no node takes them."
    )


def resume_worker(
    config_path: ConfigOption = None, data_directory: DataDirectoryOption = None
) -> None:
    """Undo `layerpool pause`."""
    update_overrides(_find_data_directory(config_path, data_directory), is_paused=False)
    typer.echo("Resumed. A scheduled pause or an administrator's drain still applies.")


def limit_worker(
    config_path: ConfigOption = None,
    data_directory: DataDirectoryOption = None,
    memory_gb: Annotated[float | None, typer.Option(help="Memory cap.")] = None,
    disk_gb: Annotated[float | None, typer.Option(help="Cap on cached layers.")] = None,
    cpu_fraction: Annotated[float | None, typer.Option(help="Share of time computing.")] = None,
    network_mbit_s: NetworkOption = None,
    reset: Annotated[bool, typer.Option("--reset", help="Restore the configured caps.")] = False,
) -> None:
    """Override the caps of this desktop's worker, and print the overrides."""
    path = _find_data_directory(config_path, data_directory)
    # Validates the values with the rules of the configuration file.
    options = {"memory_gb": memory_gb, "disk_gb": disk_gb, "cpu_fraction": cpu_fraction}
    load_worker_config(None, {**options, "network_mbit_s": network_mbit_s})
    values = {
        "memory_bytes": None if memory_gb is None else round(memory_gb * BYTES_PER_GB),
        "disk_bytes": None if disk_gb is None else round(disk_gb * BYTES_PER_GB),
        "cpu_fraction": cpu_fraction,
        "network_bytes_per_s": network_mbit_s and round(network_mbit_s * BYTES_PER_MBIT),
    }
    if changes := {key: value for key, value in values.items() if reset or value is not None}:
        update_overrides(path, **changes)
    overrides = read_or_recover_overrides(path)
    for key, value, unit in (
        ("memory_gb", overrides.memory_bytes, BYTES_PER_GB),
        ("disk_gb", overrides.disk_bytes, BYTES_PER_GB),
        ("cpu_fraction", overrides.cpu_fraction, 1),
        ("network_mbit_s", overrides.network_bytes_per_s, BYTES_PER_MBIT),
    ):
        typer.echo(f"{key}: " + ("as configured" if value is None else f"{value / unit:g}"))
    typer.echo(f"paused: {'yes' if overrides.is_paused else 'no'}")


def register_commands(app: typer.Typer) -> None:
    app.command("worker")(run_worker)
    app.command("pause")(pause_worker)
    app.command("resume")(resume_worker)
    app.command("limit")(limit_worker)
