"""Each microbatch costs a throttled node CPU quota, so more of them do not shorten its gap."""

from layerpool.planner.interface import Routes
from layerpool.protocol.measurements import ProbeResult
from layerpool.protocol.plans import create_stages
from layerpool.scheduler.budget import BudgetPolicy, Demand
from tests.planner.pools import Pool


def count_microbatches(timing, gap_ratio):
    policy, demand = BudgetPolicy(), Demand(running_count=3, running_token_count=2400)
    for _ in range(500):
        budget = policy.compute_budget(timing, demand, Demand(), 0.1, allows_prefill=True)
        policy.record_round_trip(gap_ratio * budget.predicted_gap_s, budget)
    return budget.microbatch_count


def test_a_long_gap_adds_no_microbatch_at_a_throttled_bottleneck():
    pool = Pool([(1, 80)] * 3, 10, 3).run(20)
    routes = Routes(create_stages(["node-00"] * 2 + ["node-01"] * 4 + ["node-02"] * 4))
    pool.throttle_node("node-00", 0.3)
    pool.planner.record_probe(pool.now_s, "node-00", ProbeResult(2, pool.cost, 0.3))
    [timing] = pool.planner.get_timings(routes)
    assert count_microbatches(timing, 1.0) == count_microbatches(timing, 1.5) == 2


def test_a_long_gap_adds_a_microbatch_at_a_healthy_bottleneck():
    pool = Pool([(1, 80)] * 2, 10, 3).run(20)
    [timing] = pool.planner.get_timings(Routes(create_stages(["node-00"] * 5 + ["node-01"] * 5)))
    assert (count_microbatches(timing, 1.0), count_microbatches(timing, 1.5)) == (2, 3)
