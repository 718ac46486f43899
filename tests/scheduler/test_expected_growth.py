"""The growth of the running streams' cache for which a planned move leaves room."""

import pytest

from layerpool.scheduler.growth import LOOKAHEAD_S
from tests.planner.pools import WEIGHT_BYTES, Pool, replace_demand
from tests.scheduler.pipeline import Pipeline, start_streams


def start_streams_after_short_outputs(max_tokens, stream_count=8):
    """The earlier streams have `max_tokens`, and end after 20 tokens."""
    pipeline = Pipeline()
    earlier = start_streams(pipeline, 16, max_tokens=max_tokens)
    pipeline.run_until(lambda: all(len(s.output_token_ids) >= 20 for s in earlier))
    for sequence in earlier:
        pipeline.scheduler.discard_request(pipeline.now_s, sequence.request_id)
    pipeline.outputs.clear()
    start_streams(pipeline, stream_count, max_tokens=2000)
    pipeline.run_step()
    return pipeline


@pytest.mark.parametrize(("max_tokens", "is_move_expected"), [(2000, True), (20, False)])
def test_unused_max_tokens_keep_no_layer_on_a_throttled_node(max_tokens, is_move_expected):
    """A node has room for 10,000 entries per layer if it owns a fifth layer."""
    scheduler = start_streams_after_short_outputs(max_tokens).scheduler
    pool = Pool([(1, 5 * (WEIGHT_BYTES + 10_000 * 4096) / 1e9)] * 2, 8, 40, "off")
    pool.stream_tokens, create_view = 100, pool._create_view
    pool._create_view = lambda: replace_demand(
        create_view(),
        growth_token_count=scheduler.demand.growth_token_count,
        expected_growth_token_count=scheduler.demand.expected_growth_token_count,
    )
    assert len(pool.run(5).routes.get_layers()["node-00"]) == 4
    pool.throttle_node("node-00", 0.3)
    stages = pool.run(60, 100).routes.decode
    layer_count = sum(len(stage.layers) for stage in stages if stage.node == "node-00")
    assert layer_count == (3 if is_move_expected else 4)


def test_requests_that_reach_a_small_max_tokens_do_not_raise_the_expected_growth():
    pipeline = start_streams_after_short_outputs(2000)
    for index in range(30):
        pipeline.submit_request(f"short-{index}", max_tokens=8)
    pipeline.run_until(lambda: len(pipeline.scheduler.sequences) == 8)
    pipeline.run_step()
    assert pipeline.scheduler.demand.expected_growth_token_count < 1000


def test_long_output_among_short_ones_is_expected_to_double():
    pipeline = start_streams_after_short_outputs(2000, stream_count=1)
    pipeline.run_until(lambda: len(pipeline.outputs["running-0"]) > 500)
    assert 500 <= pipeline.scheduler.demand.expected_growth_token_count < 600


def test_drain_leaves_room_for_the_growth_of_many_long_outputs():
    pipeline = Pipeline()
    start_streams(pipeline, 14, max_tokens=1500)
    pipeline.run_step()
    assert (
        pipeline.scheduler.demand.used_token_count + pipeline.scheduler.demand.growth_token_count
        >= 14 * 1500
    )


def test_streams_that_end_early_free_entries_for_the_growth_of_others():
    pipeline = Pipeline()
    for index in range(20):
        pipeline.submit_request(f"short-{index}", prompt_length=500, max_tokens=100)
    start_streams(pipeline, 10, max_tokens=1500)
    pipeline.run_until(lambda: len(pipeline.outputs) == 30)
    pipeline.run_step()
    scheduler = pipeline.scheduler
    assert 8192 <= scheduler.demand.growth_token_count < 9000
    pipeline.run_until(lambda: len(scheduler.admitted) == 10)
    pipeline.run_step()
    assert scheduler.demand.used_token_count + scheduler.demand.growth_token_count >= 10 * 1500


def test_drain_does_not_wait_for_max_tokens_that_no_plan_has_room_for():
    """With `ignore_eos`, these streams are preempted with or without the drain."""
    pipeline = Pipeline(capacity=15_000)
    start_streams(pipeline, 14, max_tokens=1500, ignore_eos=True)
    pipeline.run_step()
    assert pipeline.scheduler.demand.growth_token_count == 8192


def start_overcommitted_streams(earlier_stream_count):
    """Each of 14 streams has a `max_tokens` of 2,000, and earlier ones ended after 1,000 tokens."""
    pipeline = Pipeline(capacity=20_000)
    earlier = start_streams(pipeline, earlier_stream_count, max_tokens=2000)
    pipeline.run_until(lambda: all(len(s.output_token_ids) >= 1000 for s in earlier))
    for sequence in earlier:
        pipeline.scheduler.discard_request(pipeline.now_s, sequence.request_id)
    pipeline.outputs.clear()
    start_streams(pipeline, 14, max_tokens=2000)
    pipeline.run_step()
    return pipeline.scheduler


def test_drain_leaves_room_for_the_usual_outputs_of_overcommitted_streams():
    scheduler = start_overcommitted_streams(earlier_stream_count=14)
    assert (
        14_000 <= scheduler.demand.used_token_count + scheduler.demand.growth_token_count < 16_000
    )
    assert scheduler.demand.expected_growth_token_count == 8192  # other moves can be undone


def test_drain_leaves_room_for_the_first_outputs_of_overcommitted_streams():
    scheduler = start_overcommitted_streams(earlier_stream_count=0)
    assert scheduler.demand.used_token_count + scheduler.demand.growth_token_count >= 14_000
    assert (
        scheduler.demand.used_token_count + scheduler.demand.growth_token_count
        <= scheduler.capacity.max_token_count
    )
    assert scheduler.demand.expected_growth_token_count == 8192  # other moves can be undone


def test_imminent_growth_is_that_of_the_next_seconds():
    pipeline = Pipeline()
    start_streams(pipeline, 16, max_tokens=4000)
    for _ in range(10):
        pipeline.run_step()
    token_count = LOOKAHEAD_S / pipeline.scheduler.budget.predicted_gap_s
    expected_count = pytest.approx(16 * token_count, rel=0.1)
    assert pipeline.scheduler.demand.imminent_growth_token_count == expected_count


def test_distant_growth_blocks_no_move_that_can_be_undone():
    """No stream has ended, so each is expected to reach its `max_tokens`."""
    pipeline = Pipeline()
    start_streams(pipeline, 8, max_tokens=7000)
    pipeline.run_step()
    pipeline.run_step()
    scheduler = pipeline.scheduler
    horizon_count = 8 * 120 / scheduler.budget.predicted_gap_s
    assert scheduler.demand.growth_token_count > 8 * 6900 > 1.5 * horizon_count
    assert 0.9 * horizon_count < scheduler.demand.expected_growth_token_count <= horizon_count
