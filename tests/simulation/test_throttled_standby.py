"""A render in a small pool whose memory forces the throttled node to keep a layer."""

import pytest
from msgspec.structs import replace

from layerpool.simulation.sweep import cases
from layerpool.testbed.reports.ceiling import Ceiling
from layerpool.testbed.scenario import LengthDistribution, Node
from tests.simulation.test_slowdown_limits import RecoveryTimeoutError
from tests.simulation.test_throughput import LOAD, MODEL, create_scenario, run_until

pytestmark = pytest.mark.long_running


def measure_slowdown(seed):
    scenario = replace(
        create_scenario(),
        seed=seed,
        model=replace(
            MODEL,
            layer_count=12,
            layer_weight_bytes=1_750_000_000,
            max_context_tokens=8192,
            batch_cost_ms=2.909,
            token_cost_ms=0.1355,
            context_cost_ms=0.0195,
        ),
        nodes=(Node("a", 10.036, 0.81), Node("b", 13.382, 0.97), Node("c", 6.691, 0.54)),
        load=replace(
            LOAD,
            prompt_tokens=LengthDistribution(293, 0.9, 6000),
            output_tokens=LengthDistribution(526, 0.7, 2000),
        ),
    )
    result = cases.CaseResult(name="c")
    with run_until(scenario, cases.HEALTHY_DURATION_S) as run:
        case = cases.create_case(scenario, "render", ("c",))
        cases.run_case(run, Ceiling(scenario), case, True, result)
    return result


recovers_late = pytest.mark.xfail(
    strict=True, raises=RecoveryTimeoutError, reason="journal/bugs/tight-pools-stay-slow.md"
)


@pytest.mark.parametrize("seed", [1, 7, pytest.param(8, marks=recovers_late)])
def test_throughput_of_three_full_nodes_returns_after_a_slowdown(seed):
    result = measure_slowdown(seed)
    assert not replace(result, recovery_s=None).is_missed, result
    if result.recovery_s > cases.MAX_RECOVERY_S:
        raise RecoveryTimeoutError(result)
