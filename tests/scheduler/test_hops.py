"""The microbatch count follows the measured time between workers, and no other delay."""

import pytest

from layerpool.planner.interface import PipelineTiming
from layerpool.protocol.measurements import LayerCost
from layerpool.protocol.plans import Stage
from layerpool.scheduler.hops import MAX_HOP_RATIO, HopEstimator
from tests.scheduler.pipeline import LAYER_COUNT, STEP_S, Pipeline, change_capacity, start_streams

STAGE_FACTORS = tuple((Stage(str(layer), layer, layer + 1), 1.0) for layer in range(LAYER_COUNT))
TIMING = PipelineTiming(LayerCost(0.002, 0.002, 0.0), 1, 6, 0, 0, 0.006, STAGE_FACTORS)


def count_microbatches(residence_s):
    """Each round trip takes `STEP_S`."""
    pipeline = Pipeline()
    scheduler = pipeline.scheduler
    change_capacity(scheduler, timing=TIMING)
    start_streams(pipeline, 100, prompt_length=1, max_tokens=1000)
    for _ in range(80):
        batches = list(iter(lambda: scheduler.create_microbatch(pipeline.now_s), None))
        pipeline.now_s += STEP_S
        for batch in batches:
            scheduler.record_result(
                pipeline.now_s,
                batch.microbatch_id,
                LAYER_COUNT,
                [0] * len(batch.rows),
                residence_s=residence_s,
            )
        scheduler.commit_results(pipeline.now_s)
    return scheduler.budget.microbatch_count


def test_time_between_workers_adds_microbatches_and_time_on_workers_does_not():
    count = count_microbatches(None)
    assert count_microbatches(STEP_S) == count
    assert count_microbatches(0.7 * STEP_S) > count


def test_queue_at_a_link_counts_for_a_limited_part_of_the_round_trip():
    estimator = HopEstimator()
    for second in range(100):
        estimator.record_round_trip(second, 10.0, 0.2, 1, TIMING)
    overhead_s = estimator.correct_timing(TIMING).hop_overhead_s
    assert overhead_s / (overhead_s + 0.2) == pytest.approx(MAX_HOP_RATIO)
