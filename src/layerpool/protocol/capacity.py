"""What a pool measures for a model that it does not serve, as `POST /admin/probe` returns it."""

from __future__ import annotations

import msgspec

from layerpool.settings import StandbyMode

MODEL_PROBE_TIMEOUT_S = 60.0

CostCurve = list[tuple[int, float]]
"""Pairs `(token_count, duration_s)`, in ascending order; at least two."""


class ModelCosts(msgspec.Struct, frozen=True):
    """The durations of one typical layer on one worker, at the CPU share that it can sustain."""

    layer_curve: CostCurve  # without context
    sampling_curve: CostCurve  # of the output head and the sampler
    decode_context_s: float  # per attended token, if each row reads its own cache
    prompt_context_s: float  # the same if all rows are of one sequence


class WorkerCapacity(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    memory_bytes: int  # for weights and cache
    link_bytes_per_s: float  # 0 until it is measured
    round_trip_s: float
    switch: str = ""
    costs: ModelCosts | None
    error: str = ""  # why `costs` is None


class PoolCapacity(msgspec.Struct, frozen=True, kw_only=True):
    workers: list[WorkerCapacity]  # that may own layers
    omitted_workers: dict[str, str]  # by name: the state that prevents this
    pipeline_count: int | None  # None: chosen from the measurements
    standby_mode: StandbyMode
