"""Which layers have a second copy of their cache, and where."""

from layerpool.planner.interface import Routes
from layerpool.protocol.plans import get_owners
from tests.planner.pools import Pool


def list_single_layers(pool, excluded_name=None):
    nodes = [node for name, node in pool.nodes.items() if name != excluded_name]
    layers = range(pool.manifest.layer_count)
    return [layer for layer in layers if sum(layer in node.cached for node in nodes) < 2]


def test_layers_without_room_for_a_second_copy_are_the_first():
    single_layers = list_single_layers(Pool([(1.0, 19)] * 6, 40, 150).run(40))
    assert 5 < len(single_layers) < 30
    assert max(single_layers) < len(single_layers) + 8


def test_last_layers_get_the_memory_of_earlier_copies_after_a_crash():
    pool = Pool([(1.0, 19)] * 7, 40, 150).run(40)
    assert len(list_single_layers(pool)) < 3
    pool.remove_node(pool.routes.decode[-1].node)
    single_layers = list_single_layers(pool.run(150))
    assert not pool.replay_count
    assert single_layers
    assert max(single_layers) < len(single_layers) + 10


def test_copies_on_a_throttled_node_are_made_again_on_healthy_ones():
    pool = Pool([(1.0, 64)] * 6, 24, 60).run(40)
    name = pool.routes.decode[2].node
    pool.throttle_node(name, 0.2)
    assert name not in Routes(pool.run(90).routes.decode).get_layers()
    assert not list_single_layers(pool, excluded_name=name)


def test_node_that_returns_to_a_full_pool_gets_its_layers_back():
    pool = Pool([(1.0, 27)] * 2 + [(0.65, 19)] * 2 + [(0.4, 15)] * 2, 40, 64)
    pool.prompt_ratio = 3.5
    rate, name = pool.run(40).predict_rate(), "node-01"
    pool.remove_node(name)
    pool.run(60).add_node(name, 1.0, 27)
    pool.nodes[name].disk = set(range(40))
    assert list(get_owners(pool.run(120).routes.decode).values()).count(name) >= 6
    assert pool.predict_rate() > 0.9 * rate


def test_advanced_copy_of_an_exposed_layer_finishes_on_a_node_that_no_plan_selected():
    pool = Pool([(1.0, 64)] * 5 + [(0.2, 64)], 20, 150).run(5).run(20, 100)
    layer, slow_node = 10, pool.nodes["node-05"]
    for name, node in pool.nodes.items():
        if name != get_owners(pool.routes.decode)[layer]:
            node.cached.discard(layer)
    slow_node.progress["cache", layer] = 0.7
    pool.nodes[get_owners(pool.routes.decode)[0]].is_leaving = True
    pool.planner._view_key = None
    assert layer in pool.run(5).nodes["node-05"].cached


def test_layers_of_a_draining_owner_keep_their_standbys_until_they_have_moved():
    pool = Pool([(1.0, 32)] * 2 + [(0.7, 30)] * 2 + [(0.45, 15)] * 3, 40, 230).run(5).run(25, 100)
    pool.nodes["node-00"].is_leaving = True
    exposed_layers = set(list_single_layers(pool))
    while layers := Routes(pool.run(1).routes.decode).get_layers().get("node-00"):
        assert layers.isdisjoint(set(list_single_layers(pool)) - exposed_layers)
        assert pool.now_s < 200
