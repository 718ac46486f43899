"""Second copies on nodes whose CPU quota or link has no room for their pushes."""

from layerpool.planner.estimation.layer_costs import scale_cost
from layerpool.protocol.plans import get_owners
from tests.planner.pools import COST, Pool


def get_standby_layers(pool, name):
    owners = get_owners(pool.routes.decode)
    return {layer for layer in pool.nodes[name].cached if owners[layer] != name}


def test_a_throttled_bottleneck_that_the_model_needs_has_no_standbys_until_it_recovers():
    pool = Pool([(1, 14), (1, 14), (1, 14)], 18, 16).run(30)
    assert get_standby_layers(pool, "node-00")
    pool.throttle_node("node-00", 0.3)
    assert not get_standby_layers(pool.run(100), "node-00")
    pool.throttle_node("node-00", 1)
    pool.run(150)
    assert all(sum(i in node.cached for node in pool.nodes.values()) > 1 for i in range(18))


def test_a_throttled_node_keeps_its_standbys_if_the_others_can_hold_the_model():
    pool = Pool([(1, 24), (1, 24), (1, 24)], 18, 16).run(30)
    pool.throttle_node("node-00", 0.3)
    assert get_standby_layers(pool.run(100), "node-00")


def test_a_throttled_node_in_a_full_pool_keeps_the_caches_of_its_own_layers():
    """The other nodes have no room for all second copies, so some must be on node-03 anyway."""
    pool = Pool([(1, 17)] * 6, 30, 128).run(60)
    layers = {layer for layer, name in get_owners(pool.routes.decode).items() if name == "node-03"}
    pool.throttle_node("node-03", 0.1)
    pool.run(150)
    assert "node-03" not in get_owners(pool.routes.decode).values()
    assert len(layers & pool.nodes["node-03"].cached) >= len(layers) - 1


def test_a_joiner_gets_no_more_second_copies_than_its_link_can_follow():
    pool = Pool([(1, 10)] * 12, 48, 100)
    pool.cost = scale_cost(COST, 0.5)
    for name in pool.nodes:
        pool.set_speed(name, 1)
    pool.run(30).add_node("joiner", 0.05, 200)
    pool.run(100, transfer_factor=100)
    tokens_per_s = pool.predict_rate() * (1 + pool.prompt_ratio)
    layer_bytes_per_s = tokens_per_s * pool.manifest.cache_bytes_per_token
    layer_count = len(get_standby_layers(pool, "joiner"))
    assert 0.4 < layer_count * layer_bytes_per_s / pool.nodes["joiner"].link_bytes_per_s < 0.75


def test_a_throttled_decode_owner_gets_no_new_second_copy_until_it_recovers():
    """It has lost its standbys, and is the only node that could replace those of node-02."""
    pool = Pool([(1, 80), (0.25, 80), (0.25, 80)], 18, 100).run(30)
    pool.throttle_node("node-00", 0.3)
    pool.run(60)
    pool.nodes["node-00"].cached &= pool.routes.get_layers()["node-00"]
    cached_layers = set(pool.nodes["node-00"].cached)
    pool.remove_node("node-02")
    pool.run(150)
    owners = get_owners(pool.routes.decode)
    assert set(owners.values()) == {"node-00", "node-01"}
    assert get_standby_layers(pool, "node-00") <= cached_layers
    pool.throttle_node("node-00", 1)
    pool.run(150)
    assert pool.nodes["node-00"].cached == pool.nodes["node-01"].cached == set(owners)
