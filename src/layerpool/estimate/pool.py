"""Whether a model fits a pool, and how fast the pool would serve it."""

from __future__ import annotations

import math

import msgspec

from layerpool.errors import LayerpoolError
from layerpool.estimate.costs import MicrobatchShape, linearize_costs, predict_layer_s
from layerpool.estimate.plans import PlannedPipeline
from layerpool.estimate.queueing import RequestLoad
from layerpool.estimate.speeds import Speeds, estimate_speeds
from layerpool.models.interface import ModelManifest
from layerpool.planner.division.layout import plan_pool
from layerpool.planner.estimation.layer_costs import ATTENDED_TOKEN_COUNT, MICROBATCH_TOKEN_COUNT
from layerpool.planner.interface import PoolNodeView
from layerpool.planner.packing import count_max_tokens, count_missing_bytes
from layerpool.protocol.capacity import PoolCapacity, WorkerCapacity
from layerpool.protocol.plans import PoolLayout

_NOMINAL_SHAPE = MicrobatchShape(MICROBATCH_TOKEN_COUNT, ATTENDED_TOKEN_COUNT, 0, 0)


class PoolEstimate(msgspec.Struct, frozen=True, kw_only=True):
    load: RequestLoad
    worker_count: int
    memory_bytes: int  # that the workers lend for weights and cache
    missing_memory_bytes: int  # of one more worker, for the model and one request; 0 if they fit
    omitted_workers: dict[str, str]  # by name: its state
    unmeasured_workers: dict[str, str]  # by name: the error. Each counts as the slowest other one.
    pipeline_count: int = 0
    cache_token_count: int = 0  # that fit beside one copy of the weights in each pipeline
    single: Speeds | None = None  # of one stream alone; None if the model does not fit
    loaded: Speeds | None = None


def check_load(manifest: ModelManifest, load: RequestLoad) -> None:
    if load.prompt_tokens + load.output_tokens > manifest.max_context_tokens:
        raise LayerpoolError(
            f"--prompt-tokens {load.prompt_tokens} and --output-tokens {load.output_tokens} exceed "
            f"the context of {manifest.name}, which has {manifest.max_context_tokens} tokens"
        )


def estimate_pool(
    manifest: ModelManifest, capacity: PoolCapacity, load: RequestLoad
) -> PoolEstimate:
    if not capacity.workers:
        states = "".join(f"; {name} is {state}" for name, state in capacity.omitted_workers.items())
        raise LayerpoolError(f"the pool has no worker that may own layers{states}")
    memory_bytes = [worker.memory_bytes for worker in capacity.workers]
    token_count = max(manifest.min_context_tokens, load.prompt_tokens + load.output_tokens)
    estimate = PoolEstimate(
        load=load,
        worker_count=len(memory_bytes),
        memory_bytes=sum(memory_bytes),
        missing_memory_bytes=count_missing_bytes(manifest, memory_bytes, token_count),
        omitted_workers=capacity.omitted_workers,
        unmeasured_workers={
            worker.name: worker.error for worker in capacity.workers if not worker.costs
        },
    )
    if estimate.missing_memory_bytes:
        return estimate

    # The division gives all pipelines about the same speed, so one of them stands for all.
    groups = _divide_workers(manifest, _fill_missing_costs(capacity.workers), capacity)
    pipeline = PlannedPipeline(manifest, groups[len(groups) // 2], capacity.standby_mode)
    stream_count = math.ceil(load.stream_count / len(groups))
    single = estimate_speeds(pipeline, msgspec.structs.replace(load, stream_count=1))
    loaded = single
    if stream_count > 1:
        loaded = estimate_speeds(pipeline, msgspec.structs.replace(load, stream_count=stream_count))
    scale = load.stream_count / stream_count
    return msgspec.structs.replace(
        estimate,
        pipeline_count=len(groups),
        cache_token_count=sum(
            count_max_tokens(manifest, [worker.memory_bytes for worker in group])
            for group in groups
        ),
        single=single,
        loaded=msgspec.structs.replace(
            loaded,
            total_tokens_per_s=loaded.total_tokens_per_s * scale,
            running_count=round(loaded.running_count * scale),
        ),
    )


def _fill_missing_costs(workers: list[WorkerCapacity]) -> list[WorkerCapacity]:
    measured_costs = [worker.costs for worker in workers if worker.costs]
    if not measured_costs:
        raise LayerpoolError(
            f"no worker could measure the model; {workers[0].name}: {workers[0].error}"
        )
    slowest = max(measured_costs, key=lambda costs: predict_layer_s(costs, _NOMINAL_SHAPE))
    return [msgspec.structs.replace(worker, costs=worker.costs or slowest) for worker in workers]


def _divide_workers(
    manifest: ModelManifest, workers: list[WorkerCapacity], capacity: PoolCapacity
) -> list[list[WorkerCapacity]]:
    views = {
        worker.name: PoolNodeView(
            name=worker.name,
            cost=linearize_costs([worker.costs], _NOMINAL_SHAPE).cost,
            memory_bytes=worker.memory_bytes,
            link_bytes_per_s=worker.link_bytes_per_s,
            disk_layers=frozenset(),
            owns_layers=False,
            switch=worker.switch,
        )
        for worker in workers
        if worker.costs
    }
    layout = plan_pool(PoolLayout(), views, {}, frozenset(), manifest, capacity.pipeline_count)
    return [
        [worker for worker in workers if worker.name in members.nodes]
        for members in layout.pipelines.values()
    ]
