"""The search for a balanced plan among existing copies, in any node order."""

from layerpool.planner.cost_model import CostModel
from layerpool.planner.order_search import search_balanced_stages, sort_by_position
from layerpool.protocol.measurements import LayerCost
from layerpool.protocol.plans import Stage

LAYERS = {"a": set(range(10)), "small": set(range(4)), "b": set(range(6, 12))}
MODEL = CostModel(LayerCost(1, 0, 0), (1.0,) * 12, dict.fromkeys(LAYERS, 1.0), {})
SLOT_COUNTS = dict.fromkeys(LAYERS, 12)


def test_a_node_with_many_copies_moves_behind_one_with_few():
    stages = search_balanced_stages(MODEL, LAYERS, SLOT_COUNTS, max_bottleneck=6)
    assert stages == (Stage("small", 0, 4), Stage("a", 4, 8), Stage("b", 8, 12))


def test_no_stages_are_returned_if_a_layer_has_no_copy():
    layers = LAYERS | {"b": set(range(6, 11))}
    assert search_balanced_stages(MODEL, layers, SLOT_COUNTS, max_bottleneck=12) == ()


def test_stages_respect_slot_counts():
    stages = search_balanced_stages(MODEL, LAYERS, SLOT_COUNTS | {"small": 2}, max_bottleneck=12)
    assert [len(stage.layers) for stage in stages] == [2, 5, 5]


def test_a_node_without_a_stage_is_sorted_by_its_layers():
    stages = (Stage("a", 0, 6), Stage("b", 6, 12))
    order = sort_by_position(["b", "empty", "spare", "a"], stages, {"spare": {5, 6}})
    assert order == ["a", "spare", "b", "empty"]
