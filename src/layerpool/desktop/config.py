"""The worker's configuration file. Command-line options use the same names."""

import math
import os
import re
import shutil
import socket
from pathlib import Path
from typing import Annotated

import msgspec
import psutil
from platformdirs import user_data_path

from layerpool.configuration import (
    ConfigurationError,
    check_host_names,
    check_utf8_text,
    load_config,
)
from layerpool.desktop.cgroups import read_cpu_quota
from layerpool.desktop.schedule import (
    CpuFraction,
    Gigabytes,
    MegabitsPerSecond,
    MemoryGigabytes,
    ScheduleWindow,
)
from layerpool.security.interface import Role
from layerpool.settings import DEFAULT_WORKER_PORT, WorkerLimits

BYTES_PER_GB = 10**9
BYTES_PER_MBIT = 125_000
DEFAULT_RESOURCE_SHARE = 0.5  # of memory, free disk space and physical cores
DEFAULT_RESERVED_MEMORY_SHARE = 0.1
MAX_DEFAULT_RESERVED_MEMORY_BYTES = 4 * BYTES_PER_GB

_PATH_KEYS = ("data_directory", "join_file", "origin")


def get_default_name(role: Role) -> str:
    """Return the name that a node proposes at its enrollment; afterwards it keeps its name."""
    label = re.sub(r"[^a-z0-9]+", "-", socket.gethostname().split(".")[0].lower()).strip("-")
    if not label:
        return role
    return label[:58] if role == "worker" else f"{label[:46]}-coordinator"  # 64 with a suffix


def get_default_data_directory(role: Role) -> str:
    return str(user_data_path("layerpool", appauthor=False) / role)


def get_default_thread_count() -> int:
    """Return the default share of the cores, within the affinity and the CPU quota.

    Threads beyond the affinity or the quota would spin while the others wait for a core.
    """
    from layerpool.models.parallel import get_core_count

    core_count = psutil.cpu_count(logical=False) or os.cpu_count() or 1
    return max(1, int(min(core_count * DEFAULT_RESOURCE_SHARE, get_core_count(), read_cpu_quota())))


class WorkerConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    name: Annotated[str, msgspec.Meta(min_length=1)] | None = None
    data_directory: str = msgspec.field(
        default_factory=lambda: get_default_data_directory("worker")
    )
    join: str | None = None
    join_file: str | None = None
    coordinators: tuple[str, ...] = ()
    discovery: bool = True
    host: str = "0.0.0.0"
    advertise_host: str | None = None
    port: Annotated[int, msgspec.Meta(ge=0, le=65535)] = DEFAULT_WORKER_PORT
    memory_gb: MemoryGigabytes | None = None
    reserved_memory_gb: Gigabytes | None = None
    disk_gb: Gigabytes | None = None
    cpu_fraction: CpuFraction = 1.0
    network_mbit_s: MegabitsPerSecond | None = None
    threads: Annotated[int, msgspec.Meta(ge=1, le=1024)] | None = None
    nice: Annotated[int, msgspec.Meta(ge=0, le=19)] = 10
    yield_cpu: bool = True
    # Gains: whoever works at the desktop has all of its CPU, memory and network. Off because an
    # office's pool would have no worker by day. Turn it on where the pool serves only the night, or
    # for a user who notices the worker. See journal/yielding.md.
    pause_while_in_use: bool = False
    idle_timeout_s: Annotated[float, msgspec.Meta(ge=1, le=86400)] = 300.0
    # Gains: a serving desktop does not suspend, which the pool would handle as a crash. Off because
    # it overrides the user's power settings. Turn it on where desktops sleep when idle.
    # See journal/desktop-limits.md.
    keep_awake: bool = False
    shutdown_timeout_s: Annotated[float, msgspec.Meta(ge=0, le=86400)] = 20.0
    drain_lead_s: Annotated[float, msgspec.Meta(ge=0, le=86400)] = 300.0
    origin: str | None = None
    failure_domain: Annotated[str, msgspec.Meta(max_length=128)] = ""
    switch: Annotated[str, msgspec.Meta(max_length=128)] = ""
    schedule: tuple[ScheduleWindow, ...] = ()

    def __post_init__(self) -> None:
        check_host_names(host=self.host, advertise_host=self.advertise_host)
        check_utf8_text(self.failure_domain)
        check_utf8_text(self.switch)


def load_worker_config(config_path: Path | None, options: dict[str, object]) -> WorkerConfig:
    try:
        config = load_config(WorkerConfig, config_path, options, _PATH_KEYS)
    except msgspec.ValidationError as error:
        reason, _, key = str(error).partition(" - at `$.")
        option = "--" + key.rstrip("`").replace("_", "-")
        raise ConfigurationError(f"{option}: {reason}" if key else reason) from error
    if options.get("join_file") and not options.get("join"):  # it overrides the file's `join` too
        return msgspec.structs.replace(config, join=None)
    return config


def get_configured_caps(config: WorkerConfig) -> WorkerLimits:
    """Fill in the caps that depend on this machine. The data directory must exist."""
    from layerpool.models.files import select_cache_directory  # imports numpy

    if config.memory_gb is None:
        memory_bytes = psutil.virtual_memory().total * DEFAULT_RESOURCE_SHARE
    else:
        memory_bytes = config.memory_gb * BYTES_PER_GB
    if config.disk_gb is None:
        # Cached layers count as free space, or the cap would shrink with every restart.
        data_directory = Path(config.data_directory)
        cache_directory = select_cache_directory(data_directory / "layers")
        cached_bytes = sum(path.stat().st_size for path in cache_directory.glob("*"))
        free_bytes = shutil.disk_usage(data_directory).free
        disk_bytes = (free_bytes + cached_bytes) * DEFAULT_RESOURCE_SHARE
    else:
        disk_bytes = config.disk_gb * BYTES_PER_GB
    return WorkerLimits(
        round(memory_bytes),
        round(disk_bytes),
        config.cpu_fraction,
        network_bytes_per_s=(config.network_mbit_s or math.inf) * BYTES_PER_MBIT,
    )


def get_reserved_memory_bytes(config: WorkerConfig) -> int:
    if config.reserved_memory_gb is not None:
        return round(config.reserved_memory_gb * BYTES_PER_GB)
    share_bytes = round(psutil.virtual_memory().total * DEFAULT_RESERVED_MEMORY_SHARE)
    return min(share_bytes, MAX_DEFAULT_RESERVED_MEMORY_BYTES)
