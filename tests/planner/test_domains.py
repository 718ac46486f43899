"""Copies of each layer's cache in two failure domains."""

from layerpool.protocol.plans import get_owners
from tests.planner.pools import Pool

LAYER_COUNT = 36


def get_exposed_layers(pool):
    domains = [
        {node.failure_domain for node in pool.nodes.values() if layer in node.cached}
        for layer in range(LAYER_COUNT)
    ]
    return {layer for layer, names in enumerate(domains) if len(names) < 2}


def create_pool():
    speeds = [1, 0.9, 0.8, 0.8, 0.6, 0.6, 0.5, 0.4, 0.4, 0.3, 0.3, 0.3]
    nodes = [(speed, 40, f"room-{index % 3}") for index, speed in enumerate(speeds)]
    return Pool(nodes, LAYER_COUNT, 200).run(100)


def test_a_copy_that_adds_the_second_domain_is_urgent():
    pool = create_pool()
    for index in range(0, 12, 3):
        pool.remove_node(f"node-{index:02}")
    copy_count = 0
    for _ in range(100):
        exposed_layers = get_exposed_layers(pool.run(5, transfer_factor=0.01))
        cached = {name: set(node.cached) for name, node in pool.nodes.items()}
        for name, holdings in pool.decision.holdings.items():
            domain = pool.nodes[name].failure_domain
            members = [other for other in cached if pool.nodes[other].failure_domain == domain]
            for holding in holdings:
                is_new = not any(holding.layer in cached[other] for other in members)
                if holding.has_cache and holding.layer in exposed_layers and is_new:
                    assert holding.is_urgent
                    copy_count += 1
        pool.run(1, transfer_factor=25)
        if not get_exposed_layers(pool):
            break
    assert copy_count
    assert not get_exposed_layers(pool)


def test_no_layer_returns_to_one_domain_while_the_plan_changes():
    pool = create_pool()
    pool.add_node("joiner-0", 1, 40, "room-0")
    pool.add_node("joiner-1", 1, 40, "room-0")
    for _ in range(100):
        assert not get_exposed_layers(pool.run(2))
    assert "joiner-0" in pool.routes.get_layers()


def test_throttled_decode_owner_gets_the_copies_that_only_it_can_hold_in_another_domain():
    nodes = [(1, 160, "room-0"), (0.2, 160, "room-1"), (0.2, 160, "room-1"), (0.2, 160, "room-0")]
    pool = Pool(nodes, LAYER_COUNT, 30).run(30)
    pool.throttle_node("node-00", 0.3)
    pool.run(60, transfer_factor=100)
    pool.nodes["node-00"].cached &= pool.routes.get_layers()["node-00"]
    pool.remove_node("node-03")
    pool.run(150, transfer_factor=100)
    assert "node-00" in get_owners(pool.routes.decode).values()
    assert not get_exposed_layers(pool)
