"""A slowdown in a pool whose nodes have no room for a further layer beside their own."""

import pytest

from layerpool.planner.interface import Routes
from layerpool.protocol.plans import create_stages
from tests.planner.pools import Pool

# The speeds and the memory of `draw_scenario(11, range(2, 11), 1.3)`. Only the last node has room.
NODES = [(0.89, 11.219), (0.87, 2.805), (0.8, 4.207), (0.7, 11.219), (0.9, 2.805), (0.51, 11.219)]


class ExtraStageError(Exception):
    pass


@pytest.mark.xfail(
    strict=True, raises=ExtraStageError, reason="journal/bugs/tight-pools-stay-slow.md"
)
def test_layers_shift_through_full_nodes_after_a_slowdown():
    """Each node between node-00 and node-05 would have to release a layer before it loads one."""
    pool = Pool(NODES, 19, 3)
    pool.prompt_ratio = 0.2
    pool.run(90).throttle_node("node-00", 0.3)
    snapshot = pool.run(120).planner._snapshot
    contiguous = Routes(create_stages(f"node-0{index}" for index in "0001223333334555555"))
    assert snapshot.count_capacity(snapshot.model.encode_routes(contiguous)) >= snapshot.token_count
    contiguous_rate = pool.stream_count / snapshot.model.predict_routes(contiguous).cycle_s
    if pool.predict_rate() < 0.96 * contiguous_rate:
        raise ExtraStageError(pool.routes.describe())
