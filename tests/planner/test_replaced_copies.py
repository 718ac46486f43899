"""A second copy that exceeds the cache reserve must not take the memory that requests need."""

from tests.planner.pools import WEIGHT_BYTES, Pool, replace_demand
from tests.planner.test_growing_streams import ENTRY_BYTES, count_capacity


def lower_standby_memory(token_count, waiting_token_count):
    """node-02, alone in its failure domain, gets room for `token_count` entries of six caches."""
    memory_gb = (3 * WEIGHT_BYTES + 378_000 * ENTRY_BYTES) / 1e9
    nodes = [(1, memory_gb, domain) for domain in ("room-0", "room-0", "room-1")]
    pool = Pool(nodes, 9, 1).run(5).run(20, 100)
    create_view = pool._create_view
    pool._get_required_token_count = lambda: pool.token_count
    pool._create_view = lambda: replace_demand(
        create_view(),
        desired_token_count=pool.token_count + waiting_token_count,
        max_waiting_token_count=waiting_token_count,
    )
    node = pool.nodes["node-02"]
    node.memory_bytes = 3 * WEIGHT_BYTES + len(node.cached) * token_count * ENTRY_BYTES
    return pool.run(60, 100)


def test_second_copies_leave_room_for_the_minimum_context():
    pool = lower_standby_memory(token_count=1900, waiting_token_count=0)
    assert count_capacity(pool) >= pool.manifest.min_context_tokens
    for layer in range(pool.manifest.layer_count):
        assert sum(layer in node.cached for node in pool.nodes.values()) >= 2


def test_copy_with_a_warm_replacement_leaves_room_for_a_waiting_request():
    pool = lower_standby_memory(token_count=4500, waiting_token_count=4000)
    assert count_capacity(pool) >= pool.token_count + 4000
