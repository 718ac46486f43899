import pytest

from layerpool.planner.interface import CacheDemand, NodeView, PipelineView
from layerpool.planner.memory import CacheReserve, limit_token_count
from layerpool.planner.parameters import PlannerParameters
from layerpool.protocol.plans import Stage
from tests.planner.pools import WEIGHT_BYTES, create_manifest

pytestmark = pytest.mark.unit


def test_reserve_grows_for_a_prompt_slightly_above_the_running_capacity():
    manifest = create_manifest(4)
    memory_bytes = 4 * (WEIGHT_BYTES + 4000 * manifest.cache_bytes_per_token)
    nodes = {
        name: NodeView(name, memory_bytes, 1e8, False, frozenset(), frozenset(), {})
        for name in "ab"
    }
    demand = CacheDemand(desired_token_count=4100, waiting_count=1)
    view = PipelineView(nodes, (Stage("a", 0, 4),), False, {}, demand, True)
    reserve = CacheReserve(manifest, PlannerParameters())
    reserve.record_view(0, view, predicted_count=0)
    assert limit_token_count(manifest, view, list(nodes), reserve.token_count) >= 4100
