"""The properties of machines that a scenario leaves open. Fitted in journal/simulator.md."""

from __future__ import annotations

import math
from dataclasses import dataclass


@dataclass(frozen=True, kw_only=True)
class Hardware:
    scale: int = 1  # as `bench --scale`
    delay_s: float = 0.0  # one way, between two processes
    jitter_s: float = 0.0  # mean of an exponential addition to each frame's delay
    delay_spread: float = 0.0  # each connection multiplies both by 1 +- `delay_spread`
    unlimited_delay_factor: float = 1.0  # on all delays while a warm-up lifts the link limits
    queue_delay_s: float = 0.0  # longest wait behind other flows at a briefly saturated link
    # A link that is saturated for this long is congested: it has a standing queue, which all
    # frames pass in order. At a switch, that queue drops packets.
    congestion_onset_s: float = math.inf
    payload_ratio: float = 1.0  # of a link's rate
    window_s: float = 0.0  # longest queue that a frame joins at once, without sharing the rate
    burst_s: float = 0.0  # an idle link passes the bytes of this time at once, as a token bucket
    flow_bytes_per_s: float = math.inf  # limit of one connection
    frame_cpu_s: float = 0.0  # event loop time for one frame, at each end
    byte_cpu_s: float = 0.0  # the same for one byte
    disk_byte_cpu_s: float = 0.0  # to read, write or hash one byte
    search_step_cpu_s: float = 0.00175  # event loop time for one step of the planner's search
    search_cell_cpu_s: float = 0.65e-6  # added to that step for each node and layer
    interference_ratio: float = 0.0  # time that computation loses for a second of event loop time
    steal_ratio: float = 0.0  # time that computation loses to the hypervisor, for a second of it
    steal_duration_s: float = 0.005  # mean of one such loss
    min_cost_scale: float = 0.0  # in a warm-up; below it, replication falls behind the decodes
    store_delay_s: float = 0.002  # one way
    start_delay_s: float = 0.0  # from the start of a process to its first connection


ONE_MACHINE = Hardware(
    scale=16,
    delay_s=0.0005,
    jitter_s=0.0004,
    queue_delay_s=0.002,
    congestion_onset_s=0.1,
    window_s=0.03,
    burst_s=0.002,
    payload_ratio=0.95,
    frame_cpu_s=0.00055,
    byte_cpu_s=1e-9,
    disk_byte_cpu_s=0.5e-9,
    interference_ratio=0.3,
    steal_ratio=0.005,
    start_delay_s=1.0,
)
SEPARATE_MACHINES = Hardware(
    delay_s=0.0017,
    jitter_s=0.0035,
    delay_spread=0.2,
    unlimited_delay_factor=0.1,
    queue_delay_s=0.005,
    window_s=0.01,
    payload_ratio=0.98,
    flow_bytes_per_s=77e6,
    frame_cpu_s=0.00055,
    byte_cpu_s=1.2e-9,
    disk_byte_cpu_s=0.7e-9,
    interference_ratio=0.2,
    steal_ratio=0.04,
    min_cost_scale=0.12,
    store_delay_s=0.005,
    start_delay_s=1.0,
)
HARDWARE_BY_NAME = {"one-machine": ONE_MACHINE, "separate-machines": SEPARATE_MACHINES}
