from layerpool.protocol.plans import Holding
from layerpool.worker.weights.prefetch import (
    get_max_kept_rank,
    rank_layers,
    select_disk_layers,
    select_evictions,
)

LAYER_SIZES = [10] * 40


def test_cache_only_holdings_come_first_and_then_layers_by_distance():
    holdings = [Holding(10), Holding(11), Holding(12, has_weights=False)]
    assert select_disk_layers("desk", holdings, LAYER_SIZES, 75) == [12, 10, 11, 9, 13, 8, 14]


def test_workers_without_holdings_prefetch_different_layers():
    first_layers = {select_disk_layers(f"desk-{i}", [], LAYER_SIZES, 10)[0] for i in range(10)}
    assert len(first_layers) >= 7


def select_replacement(stored_holdings, holdings, layer):
    stored_layers = select_disk_layers("desk", stored_holdings, LAYER_SIZES, 100)
    ranks = rank_layers("desk", holdings, len(LAYER_SIZES))
    assert layer not in stored_layers
    return select_evictions(
        ranks, dict.fromkeys(stored_layers, 10), 10, get_max_kept_rank(ranks[layer])
    )


def test_a_boundary_that_moves_by_one_layer_replaces_no_file():
    assert select_replacement([Holding(10), Holding(11)], [Holding(11), Holding(12)], 16) is None


def test_distant_holdings_replace_the_most_distant_file():
    assert select_replacement([Holding(10), Holding(11)], [Holding(30)], 29) == [6]
