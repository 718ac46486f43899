"""Settings of the long-running processes."""

from __future__ import annotations

import math
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal, NamedTuple

RUNTIME_ALLOWANCE_BYTES = 200_000_000
"""Part of a worker's memory limit that is set aside for the interpreter and its buffers."""
QUEUED_ACTIVATION_BYTES = 24 * 2**20
"""The part of that allowance for the activations that wait on a worker."""

DEFAULT_PAUSE_TIMEOUT_S = 20.0

DEFAULT_HTTP_PORT = 8000
DEFAULT_COORDINATOR_PORT = 7400
DEFAULT_WORKER_PORT = 7410

StandbyMode = Literal["warm", "weights", "off"]
CutoverMode = Literal["reroute", "barrier", "revoke"]
PauseReason = Literal["owner", "in_use", "schedule", "shutdown"]


class Address(NamedTuple):
    host: str
    port: int

    def __str__(self) -> str:
        return f"{self.host}:{self.port}"


@dataclass(frozen=True)
class PoolSettings:
    """Policy of a pool. Give every coordinator the same values."""

    pipeline_count: int | None = None  # None: chosen from the measurements
    standby_mode: StandbyMode = "warm"
    cutover_mode: CutoverMode = "reroute"
    prefix_reuse: bool = True
    speculation: bool = True
    # A model directory. Gains: one stream is up to twice as fast. Off because no draft model suits
    # every model. Turn it on if the model's family has a small one. See journal/speculation.md.
    draft_model: str | None = None
    min_worker_count: int = 1  # the first plan waits for this many workers
    failure_timeout_s: float = 0.7  # heartbeat silence after which a worker counts as failed
    stall_timeout_s: float = 600.0  # time without a token after which a stream gets an error
    max_waiting_requests: int = 1024  # per pipeline; beyond it requests get a 429
    request_retention_s: float = 3600.0  # of an interactive request, after its last activity
    result_retention_days: float = 7.0  # of a background response, after its end


@dataclass(frozen=True)
class CoordinatorSettings:
    name: str
    listen_address: Address  # for workers and other coordinators
    advertised_host: str
    pool: PoolSettings


@dataclass(frozen=True)
class WorkerSettings:
    name: str
    data_directory: Path
    listen_address: Address  # port 0 selects a free port
    coordinator_addresses: tuple[Address, ...]  # the others are learned from these
    advertised_host: str | None = None  # None: `HostSelector` selects it
    thread_count: int = 1
    origin_directory: Path | None = None  # only serve this model's weights; hold no layers
    failure_domain: str = ""  # shared by the workers that can fail together; empty: none
    switch: str = ""  # shared by the workers behind one uplink; empty: unknown


@dataclass(frozen=True)
class WorkerLimits:
    """The desktop's current limits for the worker."""

    memory_bytes: int  # resident, including RUNTIME_ALLOWANCE_BYTES
    disk_bytes: int
    cpu_fraction: float = 1.0  # share of time in which the compute threads may run
    is_paused: bool = False  # hand all layers to other nodes
    pause_reason: PauseReason = "owner"
    pause_timeout_s: float = DEFAULT_PAUSE_TIMEOUT_S  # then stop computing, even with layers left
    pause_end_unix_time_s: float | None = None  # of the schedule's pause, unless the owner's lasts
    network_bytes_per_s: float = math.inf  # in each direction
    is_yielding: bool = False  # other programs want the CPU
    # What schedules, the pool's limits, `layerpool limit` and other programs take for now.
    withheld_memory_bytes: int = field(default=0, compare=False)
