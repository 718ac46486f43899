"""Each microbatch costs a throttled node CPU quota, so more of them do not shorten its gap."""

import numpy as np
import pytest

from layerpool.planner.interface import PipelineTiming, Routes
from layerpool.protocol.measurements import LayerCost, ProbeResult
from layerpool.protocol.plans import create_stages
from layerpool.scheduler.budget import BudgetPolicy
from layerpool.scheduler.cycles import DecodeModel, Work
from layerpool.scheduler.delays import DelayCost
from layerpool.scheduler.demand import Demand, TierDemand
from tests.planner.pools import Pool

pytestmark = pytest.mark.simulated

# The owners in a pool of six full nodes, before and after node-00 gives three layers away.
SIX_STAGES, EIGHT_STAGES = "0000001223333345555", "5530001223333345555"


def count_microbatches(timing, gap_ratio, stream_count=3):
    policy = BudgetPolicy()
    demand = Demand(running_count=stream_count, running_token_count=800 * stream_count)
    for _ in range(500):
        budget = policy.compute_budget(timing, None, TierDemand(demand), TierDemand(), 0.1, True)
        policy.record_round_trip(gap_ratio * budget.predicted_gap_s, budget)
    return budget.microbatch_count


def test_a_long_gap_adds_no_microbatch_at_a_throttled_bottleneck():
    pool = Pool([(1, 80)] * 3, 10, 3).run(20)
    routes = Routes(create_stages(["node-00"] * 2 + ["node-01"] * 4 + ["node-02"] * 4))
    pool.throttle_node("node-00", 0.3)
    pool.planner.record_probe(pool.now_s, "node-00", ProbeResult(2, pool.cost, 0.3))
    [timing] = pool.planner.get_timings(routes)
    assert count_microbatches(timing, 1.0) == count_microbatches(timing, 1.5) == 2


def test_a_long_gap_adds_no_microbatch_at_a_healthy_bottleneck():
    pool = Pool([(1, 80)] * 2, 10, 3).run(20)
    [timing] = pool.planner.get_timings(Routes(create_stages(["node-00"] * 5 + ["node-01"] * 5)))
    assert (count_microbatches(timing, 1.0), count_microbatches(timing, 1.5)) == (2, 2)


def get_throttled_timing(owner_indexes):
    pool = Pool([(speed, 80) for speed in (0.89, 0.87, 0.8, 0.7, 0.9, 0.51)], 19, 3).run(20)
    pool.throttle_node("node-00", 0.3)
    pool.planner.record_probe(pool.now_s, "node-00", ProbeResult(2, pool.cost, 0.3 * 0.89))
    routes = Routes(create_stages(f"node-0{index}" for index in owner_indexes))
    [timing] = pool.planner.get_timings(routes)
    return timing


def test_few_streams_share_one_microbatch_if_several_would_collide_on_a_throttled_route():
    assert count_microbatches(get_throttled_timing(EIGHT_STAGES), 1.0) == 1


def test_many_streams_keep_several_microbatches_on_that_route():
    timing = get_throttled_timing(EIGHT_STAGES)
    assert count_microbatches(timing, 1.0, 12) > 1
    assert count_microbatches(timing, 1.0, 100) > 1


def test_few_streams_share_one_microbatch_if_only_that_fits_into_the_quota():
    assert count_microbatches(get_throttled_timing(SIX_STAGES), 1.0) == 1


def compute_healthy_budget(prefill_token_count):
    """Two equal nodes own 40 layers each, and 140 streams run."""
    pool = Pool([(1, 200)] * 2, 80, 140).run(20)
    [timing] = pool.planner.get_timings(Routes(create_stages(["node-00"] * 40 + ["node-01"] * 40)))
    demand = Demand(140, 140 * 800, waiting_count=8, prefill_token_count=prefill_token_count)
    policy = BudgetPolicy()
    for _ in range(500):
        budget = policy.compute_budget(timing, None, TierDemand(demand), TierDemand(), 0.1, True)
    return budget


def test_decodes_alone_leave_a_margin_for_a_slowdown():
    assert compute_healthy_budget(0).predicted_gap_s / 0.3 < 2.5


def test_prefill_leaves_a_margin_for_a_slowdown():
    budget = compute_healthy_budget(20_000)
    stage_work_s = 40 * budget.layer_duration_s * budget.microbatch_count
    assert stage_work_s / 0.3 <= 3


@pytest.mark.parametrize(("stream_count", "expected_count"), [(8, 2), (20, 3)])
def test_microbatches_merge_only_if_no_stream_then_pauses(stream_count, expected_count):
    """A waiting prompt favors two microbatches. With 20 streams, their gap is already 2.2 s."""
    timing = PipelineTiming(LayerCost(0.002, 0.008, 0.0), 13.1, 16.9, 0, 0, 0)
    cost = DelayCost(
        decode_model=DecodeModel(timing, stream_count),
        prompt_model=None,
        running_count=stream_count,
        microbatch_count=3,
        prefill=Demand(),
        decode_weight=1000.0,
        prompt_weight=0.0,
        prompt_token_count=0.0,
    )
    sizes = cost.select_sizes(Work(stream_count, 0), np.array([[0.0], [2.0], [1.0]]), 3.0)
    assert sizes.microbatch_count == expected_count
