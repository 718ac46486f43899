"""The recovery from the loss of every copy of some layers' cache."""

from collections import Counter

import pytest

from layerpool.protocol.plans import get_owners
from tests.planner.pools import Pool

NODES = [(1, 40), (0.9, 40), (0.8, 40), (0.6, 40), (0.5, 40), (0.4, 40)] * 2
LAYER_COUNT = 36


def remove_holders(pool, layer):
    """Return the end of the layers whose cache is lost."""
    for name in [name for name, node in pool.nodes.items() if layer in node.cached]:
        pool.remove_node(name)
    cached = set().union(*(node.cached for node in pool.nodes.values()))
    return max(set(range(LAYER_COUNT)) - cached) + 1


@pytest.fixture
def pool():
    pool = Pool(NODES, LAYER_COUNT, 200).run(60)
    for node in pool.nodes.values():
        node.disk = set(range(LAYER_COUNT))
    return pool


def run_until_recovered(pool):
    while pool.needs_recovery and pool.now_s < 200:
        pool.run(0.1, transfer_factor=25)
    assert pool.replay_count == 1


def get_replay_bottleneck(pool, end_layer):
    owners = get_owners(pool.routes.prompt or pool.routes.decode)
    layer_counts = Counter(owners[layer] for layer in range(end_layer))
    return max(count / pool.nodes[name].speed for name, count in layer_counts.items())


def test_the_replayed_layers_get_more_than_their_share_of_the_speed(pool):
    end_layer = remove_holders(pool, 10)
    cached = {name: set(node.cached) for name, node in pool.nodes.items()}
    run_until_recovered(pool)
    stages, speed_sum = pool.routes.decode, sum(node.speed for node in pool.nodes.values())
    assert get_replay_bottleneck(pool, end_layer) < 0.75 * LAYER_COUNT / speed_sum
    assert all(i in cached[s.node] for s in stages for i in s.layers if i >= end_layer)


def test_no_cache_is_copied_for_a_layer_that_the_replay_recomputes(pool):
    end_layer = remove_holders(pool, 10)
    cached = {name: set(node.cached) for name, node in pool.nodes.items()}
    run_until_recovered(pool)
    for name, node in pool.nodes.items():
        owned = pool.routes.get_layers().get(name, set())
        assert not {layer for layer in node.cached - cached[name] - owned if layer < end_layer}


def test_plans_suit_the_replay_until_it_has_ended(pool):
    end_layer = remove_holders(pool, 10)
    pool.replay_token_count = 100_000
    run_until_recovered(pool)
    bottleneck = get_replay_bottleneck(pool, end_layer)
    assert get_replay_bottleneck(pool.run(100), end_layer) <= bottleneck
    rate = pool.predict_rate()
    pool.replay_token_count = 0
    assert pool.run(100).predict_rate() > 1.3 * rate


def test_the_planned_load_follows_the_streams_that_have_resumed(pool):
    remove_holders(pool, 10)
    pool.replay_token_count, pool.paused_count = 100_000, pool.stream_count
    run_until_recovered(pool)
    initial_ratio = pool.run(1).planner._snapshot.model.load.prompt_ratio
    pool.paused_count = pool.stream_count // 4
    assert pool.run(20).planner._snapshot.model.load.prompt_ratio < initial_ratio / 2


def test_nodes_that_join_during_a_long_replay_speed_it_up(pool):
    end_layer = remove_holders(pool, 10)
    pool.replay_token_count = 2_000_000
    run_until_recovered(pool)
    bottleneck = get_replay_bottleneck(pool.run(100), end_layer)
    for index in range(3):
        pool.add_node(f"joiner-{index}", 1, 40)
    assert get_replay_bottleneck(pool.run(100), end_layer) < 0.85 * bottleneck
    assert pool.replay_count == 1


def test_replays_of_preempted_streams_do_not_stop_the_rebalancing(pool):
    pool.replay_token_count = 100_000
    pool.add_node("joiner", 1, 40)
    assert "joiner" in pool.run(100).routes.get_layers()


def test_an_idle_pool_stores_every_layer_beyond_the_nodes_that_cache_it_or_its_neighbours():
    pool = Pool([(speed, 64) for speed, _ in NODES], LAYER_COUNT, 0).run(60)
    for first_layer in range(LAYER_COUNT - 4):
        layers = set(range(first_layer, first_layer + 5))
        survivors = [node for node in pool.nodes.values() if not layers & node.cached]
        assert layers <= set().union(*(node.disk for node in survivors))


def test_recovery_searches_again_when_its_target_loses_a_cache():
    """The first target keeps a layer on its owner, whose weights take seconds to load again."""
    pool = Pool([(1, 40)] * 3, 9, 100).run(5).run(20, 100)
    stage = pool.routes.decode[0]
    owner, layer = pool.nodes[stage.node], stage.start_layer
    for node in pool.nodes.values():
        node.loaded.discard(layer)
        node.disk.discard(layer)
    owner.disk.add(layer)
    owner.disk_bytes_per_s /= 2
    pool.needs_recovery = True
    assert pool.run(1).planner._target.routes.decode[0].node == stage.node
    owner.cached.remove(layer)
    assert not pool.run(60).needs_recovery
    assert pool.replay_count == 0
