"""Estimates for pools whose costs are given, against arithmetic."""

import msgspec
import pytest

from layerpool.errors import LayerpoolError
from layerpool.estimate import speeds
from layerpool.estimate.costs import interpolate_curve
from layerpool.estimate.pool import estimate_pool
from layerpool.estimate.queueing import RequestLoad
from layerpool.estimate.report import describe_estimate
from layerpool.models.interface import LayerFile, ModelManifest
from layerpool.protocol.capacity import ModelCosts, PoolCapacity, WorkerCapacity

LAYER_COUNT, LAYER_BYTES, ENTRY_BYTES = 12, 10**9, 4096
BATCH_S, TOKEN_S = 0.020, 0.001
MANIFEST = ModelManifest(
    name="candidate",
    backend="llama",
    digest="",
    layers=(LayerFile(LAYER_BYTES, ""),) * LAYER_COUNT,
    activation_bytes=4096,
    cache_bytes_per_token=ENTRY_BYTES,
    max_context_tokens=8192,
    vocabulary_size=1000,
    end_token_ids=(),
    known_answer="",
    config={},
)
LOAD = RequestLoad(stream_count=32, prompt_tokens=400, output_tokens=200)


def create_costs(factor=1.0, sampling_s=0.0):
    curve = [(count, factor * (BATCH_S + TOKEN_S * count)) for count in (1, 2, 4, 8, 16, 32)]
    return ModelCosts(curve, [(1, sampling_s), (4, sampling_s)], 0.0, 0.0)


def create_capacity(costs, memory_bytes=30 * 10**9, link_bytes_per_s=1e9, pipeline_count=None):
    workers = [
        WorkerCapacity(
            name=f"desk-{index}",
            memory_bytes=memory_bytes,
            link_bytes_per_s=link_bytes_per_s,
            round_trip_s=0.0,
            costs=worker_costs,
            error="" if worker_costs else "it disconnected",
        )
        for index, worker_costs in enumerate(costs)
    ]
    return PoolCapacity(
        workers=workers, omitted_workers={}, pipeline_count=pipeline_count, standby_mode="warm"
    )


def estimate_load(costs, load=LOAD, **fields):
    return estimate_pool(MANIFEST, create_capacity(costs, **fields), load)


def test_curve_is_interpolated_and_continued():
    curve = [(1, 1.0), (4, 1.0), (16, 4.0)]
    assert [interpolate_curve(curve, count) for count in (1, 2, 10, 32)] == [1.0, 1.0, 2.5, 8.0]


def test_noisy_curve_still_rises_beyond_its_end():
    assert interpolate_curve([(8, 2.0), (16, 1.9)], 160) > 5 * 1.9


def test_one_stream_takes_every_layer_and_the_sampler():
    estimate = estimate_load([create_costs(sampling_s=0.1)])
    gap_s = LAYER_COUNT * (BATCH_S + TOKEN_S) + 0.1
    assert estimate.single.stream_tokens_per_s == pytest.approx(1 / gap_s, rel=0.02)
    prompt_s = LAYER_COUNT * TOKEN_S * LOAD.prompt_tokens
    assert prompt_s < estimate.single.first_token_s < 2 * prompt_s


def test_one_stream_avoids_a_slow_worker_unless_it_needs_its_memory():
    costs = [create_costs(), create_costs(4.0)]
    load = RequestLoad(1, 10, 1000)
    fast_gap_s = LAYER_COUNT * (BATCH_S + TOKEN_S)
    spacious = estimate_load(costs, load).single
    tight = estimate_load(costs, load, memory_bytes=int(6.5 * LAYER_BYTES)).single
    assert spacious.stream_tokens_per_s == pytest.approx(1 / fast_gap_s, rel=0.02)
    assert tight.stream_tokens_per_s == pytest.approx(1 / (2.5 * fast_gap_s), rel=0.02)


@pytest.mark.parametrize("worker_count", [1, 4])
def test_large_load_approaches_the_arithmetic_limit(worker_count):
    load = msgspec.structs.replace(LOAD, stream_count=1000)
    loaded = estimate_load([create_costs()] * worker_count, load, memory_bytes=10**11).loaded
    limit = worker_count / (LAYER_COUNT * TOKEN_S * (1 + load.prompt_tokens / load.output_tokens))
    assert 0.7 * limit < loaded.total_tokens_per_s < limit


def test_slow_link_limits_the_throughput():
    costs, fields = [create_costs()] * 4, {"memory_bytes": 4 * LAYER_BYTES}
    fast = estimate_load(costs, **fields).loaded
    slow = estimate_load(costs, link_bytes_per_s=2e5, **fields).loaded
    assert slow.total_tokens_per_s < fast.total_tokens_per_s / 4


def test_streams_beyond_the_cache_wait():
    memory_bytes = LAYER_COUNT * (LAYER_BYTES + 4000 * ENTRY_BYTES)
    estimate = estimate_load([create_costs()], memory_bytes=memory_bytes)
    admitted = estimate_load([create_costs()], msgspec.structs.replace(LOAD, stream_count=8)).loaded
    assert (estimate.cache_token_count, estimate.loaded.running_count) == (4000, 8)
    assert estimate.loaded.total_tokens_per_s == pytest.approx(admitted.total_tokens_per_s)
    request_s = 8 * LOAD.output_tokens / admitted.total_tokens_per_s
    assert estimate.loaded.first_token_s == pytest.approx(admitted.first_token_s + 3 * request_s)
    assert describe_estimate(estimate)["Memory limits the load"].startswith("8 streams can run")


def test_missing_memory_is_what_makes_the_model_fit():
    capacity = create_capacity([create_costs()] * 2, memory_bytes=int(4.5 * LAYER_BYTES))
    estimate = estimate_pool(MANIFEST, capacity, LOAD)
    assert estimate.missing_memory_bytes == 4 * (LAYER_BYTES + 2048 * ENTRY_BYTES)
    assert estimate.single is estimate.loaded is None
    assert "another worker with 4.03 GB" in describe_estimate(estimate)["Fits"]
    added = msgspec.structs.replace(
        capacity.workers[0], name="added", memory_bytes=estimate.missing_memory_bytes
    )
    capacity.workers.append(added)
    assert estimate_pool(MANIFEST, capacity, LOAD).loaded.total_tokens_per_s > 0


def test_pipelines_share_the_streams():
    one = estimate_load([create_costs()] * 2)
    load = msgspec.structs.replace(LOAD, stream_count=3 * LOAD.stream_count)
    three = estimate_load([create_costs()] * 6, load, pipeline_count=3)
    assert three.pipeline_count == 3
    assert three.loaded.total_tokens_per_s == pytest.approx(3 * one.loaded.total_tokens_per_s)
    assert three.single == one.single


def test_unmeasured_worker_counts_as_the_slowest():
    estimate = estimate_load([create_costs(), create_costs(2.0), None])
    expected = estimate_load([create_costs(), create_costs(2.0), create_costs(2.0)])
    assert estimate.loaded == expected.loaded
    assert describe_estimate(estimate)["Counted as the slowest"] == "desk-2 (it disconnected)"


def test_pool_without_measurements_is_an_error():
    with pytest.raises(LayerpoolError, match="no worker could measure the model; desk-0: it disc"):
        estimate_load([None])
    capacity = msgspec.structs.replace(create_capacity([]), omitted_workers={"desk-0": "drained"})
    with pytest.raises(LayerpoolError, match="no worker that may own layers; desk-0 is drained"):
        estimate_pool(MANIFEST, capacity, LOAD)


@pytest.mark.parametrize(
    ("worker_count", "load", "route_count"),
    [(2, RequestLoad(64, 100, 200), 1), (4, RequestLoad(8, 1000, 200), 2)],
)
def test_prompt_route_counts_only_with_a_clear_gain(monkeypatch, worker_count, load, route_count):
    route_counts, count_waiting_requests = [], speeds.count_waiting_requests

    def record_timings(timings, load):
        route_counts.append(len(timings))
        return count_waiting_requests(timings, load)

    monkeypatch.setattr(speeds, "count_waiting_requests", record_timings)
    estimate_load([create_costs()] * worker_count, load)
    assert route_counts == [route_count]
