"""Drains and lowered limits for which the other nodes have no free memory."""

from dataclasses import replace

import pytest

from layerpool.planner.memory import count_cache_capacity
from layerpool.protocol.plans import Holding
from tests.planner.pools import WEIGHT_BYTES, Pool

LAYER_GB = WEIGHT_BYTES / 1e9


def set_memory(pool, name, layer_count):
    pool.nodes[name].memory_bytes = int(layer_count * WEIGHT_BYTES)


def create_deadlocked_pool(stream_count):
    """Without node-03, the end layers must go to node-00 and node-02, and six others to node-01."""
    nodes = [(1, layer_count * LAYER_GB) for layer_count in (4.2, 6.1, 4.2, 6.1)]
    pool = Pool(nodes, 10, stream_count, end_layer_ratio=5.5).run(5)
    pool.nodes["node-03"].is_leaving = True
    for name in ("node-00", "node-02"):
        set_memory(pool, name, 6.6)
    return pool


def test_node_whose_drain_is_blocked_gets_no_further_layers():
    pool = Pool([(0.25, 7.2 * LAYER_GB), (1, 7.2 * LAYER_GB)], 8, 4).run(5)
    pool.nodes["node-00"].is_leaving = True
    layers = pool.run(5).routes.get_layers()["node-00"]
    pool.throttle_node("node-01", 0.05)
    assert pool.run(60, 100).routes.get_layers()["node-00"] <= layers


def test_long_request_moves_no_layer_to_a_node_whose_drain_is_blocked():
    pool = Pool([(1, 4 * (WEIGHT_BYTES + 2100 * 4096) / 1e9)] * 2, 8, 0).run(5)
    pool.nodes["node-00"].is_leaving = True
    set_memory(pool, "node-00", 9)
    create_view = pool.run(20, 100)._create_view
    pool._create_view = lambda: replace(
        create_view(), desired_cache_token_count=8000, max_waiting_token_count=8000
    )
    pool.throttle_node("node-01", 0.3)
    assert len(pool.run(60, 100).routes.get_layers()["node-00"]) == 4


def test_blocked_drain_does_not_block_that_of_another_node():
    pool = Pool([(0.3, 7.2 * LAYER_GB), (1, 1.2 * LAYER_GB), (0.1, 3.2 * LAYER_GB)], 8, 4).run(5)
    assert pool.routes.get_layers().keys() >= {"node-00", "node-01"}
    pool.nodes["node-00"].is_leaving = pool.nodes["node-01"].is_leaving = True
    assert pool.run(30, 100).routes.get_layers().keys() == {"node-00", "node-02"}


def test_full_nodes_exchange_layers_once_the_running_streams_have_ended():
    pool = create_deadlocked_pool(stream_count=2).run(60, 100)
    assert "node-03" in pool.routes.get_layers()
    assert not pool.needs_recovery
    held_back_decision, pool.stream_count = pool.decision, 0
    assert "node-03" not in pool.run(30, 100).routes.get_layers()
    assert (pool.needs_recovery, pool.replay_count) == (False, 0)
    assert (held_back_decision.admission_limit, pool.decision.admission_limit) == (0, None)


def test_no_exchange_releases_weights_that_have_no_other_source():
    pool = create_deadlocked_pool(stream_count=0)
    create_view = pool._create_view
    pool._create_view = lambda: replace(create_view(), has_weight_source=False)
    assert "node-03" in pool.run(60, 100).routes.get_layers()
    assert not pool.needs_recovery
    assert pool.decision.admission_limit


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="has_weight_source ignores workers")
def test_exchange_uses_the_weights_on_the_workers_disks():
    pool = create_deadlocked_pool(stream_count=0)
    for node in pool.nodes.values():
        node.disk.update(range(pool.manifest.layer_count))
    create_view = pool._create_view
    pool._create_view = lambda: replace(create_view(), has_weight_source=False)
    assert "node-03" not in pool.run(60, 100).routes.get_layers()


def test_stalled_transfer_is_no_deadlock():
    pool = Pool([(1, 5 * LAYER_GB)] * 3, 8, 20, "off").run(5)
    name = pool.routes.decode[0].node
    pool.nodes[name].is_leaving = True
    assert name in pool.run(60, transfer_factor=0).routes.get_layers()
    assert pool.decision.admission_limit


@pytest.mark.parametrize(("capacity", "waiting_count"), [(1500, 0), (3000, 4000)])
def test_plan_without_room_for_one_request_is_replaced(capacity, waiting_count):
    nodes = [(1, layer_count * LAYER_GB) for layer_count in (5.1, 9.1, 4.1)]
    pool = Pool(nodes, 10, 0, end_layer_ratio=5).run(5)
    manifest, create_view = pool.manifest, pool._create_view
    pool._create_view = lambda: replace(
        create_view(),
        desired_cache_token_count=waiting_count,
        max_waiting_token_count=waiting_count,
    )
    set_memory(pool, "node-02", 5.5)
    cache_bytes = capacity * manifest.cache_bytes_per_token
    pool.nodes["node-00"].memory_bytes = 5 * WEIGHT_BYTES + cache_bytes
    for name, layers in pool.run(30, 100).routes.get_layers().items():
        holdings, memory_bytes = [Holding(layer) for layer in layers], pool.nodes[name].memory_bytes
        min_count = max(waiting_count, manifest.min_context_tokens)
        assert count_cache_capacity(manifest, memory_bytes, holdings) >= min_count
    assert not pool.needs_recovery
