"""Drains and lowered limits for which the other nodes have no free memory."""

from dataclasses import replace

import pytest

from layerpool.planner.memory import count_cache_capacity
from layerpool.protocol.plans import Holding
from tests.planner.pools import WEIGHT_BYTES, Pool, replace_demand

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
    pool._create_view = lambda: replace_demand(
        create_view(), desired_token_count=8000, max_waiting_token_count=8000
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
    assert pool.planner.get_drain_obstacle("node-03") == "running_requests"
    held_back_decision, pool.stream_count = pool.decision, 0
    assert "node-03" not in pool.run(30, 100).routes.get_layers()
    assert (pool.needs_recovery, pool.replay_count) == (False, 0)
    assert (held_back_decision.admission_limit, pool.decision.admission_limit) == (0, None)


def remove_layer_files(pool, missing_layers, has_disks):
    """The coordinator lacks `missing_layers`, and so do the workers' disks unless `has_disks`."""
    create_view = pool._create_view

    def create_view_without_files():
        view = create_view()
        nodes = {
            name: replace(node, disk_layers=node.disk_layers - missing_layers)
            for name, node in view.nodes.items()
        }
        return replace(
            view, nodes=view.nodes if has_disks else nodes, missing_layers=missing_layers
        )

    pool._create_view = create_view_without_files


def test_no_exchange_releases_weights_that_have_no_other_source():
    pool = create_deadlocked_pool(stream_count=0)
    remove_layer_files(pool, frozenset([9]), has_disks=False)
    assert "node-03" in pool.run(60, 100).routes.get_layers()
    assert not pool.needs_recovery
    assert pool.decision.admission_limit
    assert pool.planner.get_drain_obstacle("node-03") == "weights_missing"


def test_exchange_uses_the_weights_on_the_workers_disks():
    pool = create_deadlocked_pool(stream_count=0)
    for node in pool.nodes.values():
        node.disk.update(range(pool.manifest.layer_count))
    remove_layer_files(pool, frozenset(range(pool.manifest.layer_count)), has_disks=True)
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
    pool._create_view = lambda: replace_demand(
        create_view(),
        desired_token_count=waiting_count,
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


def lose_owner_during_a_drain(standby_mode):
    """Only the drained node-00 and the lost node-01 have cache; node-02 has just joined."""
    pool = Pool([(1, 20 * LAYER_GB)] * 2, 8, 20, standby_mode).run(5).run(20, 100)
    layers = pool.routes.get_layers()["node-00"]
    pool.nodes["node-00"].is_leaving = True
    pool.add_node("node-02", 0.2, 20 * LAYER_GB)
    pool.remove_node("node-01")
    while pool.run(0.1, 10).needs_recovery:
        assert pool.now_s < 200
    return pool, pool.routes.get_layers().get("node-00", frozenset()) - layers


def test_recovery_gives_a_drained_node_no_layer_although_that_is_fastest():
    assert not lose_owner_during_a_drain("weights")[1]


def test_recovery_uses_the_only_cache_on_a_drained_node():
    assert lose_owner_during_a_drain("warm")[0].replay_count == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only an owner sends its cache")
def test_drained_node_with_the_only_cache_gets_no_layer():
    assert not lose_owner_during_a_drain("warm")[1]


def test_first_target_of_a_drain_in_a_small_pool_moves_every_layer():
    pool = Pool([(1, 30 * LAYER_GB), (1, 30 * LAYER_GB)], 8, 100).run(5).run(20, 100)
    pool.nodes["node-00"].is_leaving = True
    assert "node-00" not in pool.run(5, 100).routes.get_layers()


def test_unused_max_tokens_keep_no_layer_on_a_throttled_node_while_a_drain_is_blocked():
    """A node has room for 10,000 entries per layer if it owns a fifth layer."""
    pool = Pool([(1, 5 * (WEIGHT_BYTES + 10_000 * 4096) / 1e9)] * 3, 12, 40, "off")
    pool.stream_tokens, create_view = 100, pool._create_view
    pool._create_view = lambda: replace_demand(create_view(), growth_token_count=8192)
    pool.run(5).nodes["node-00"].is_leaving = True
    pool.throttle_node("node-01", 0.1)
    stages = pool.run(60, 100).routes.decode
    assert sum(len(stage.layers) for stage in stages if stage.node == "node-01") == 3


@pytest.mark.parametrize(("growth_count", "is_move_expected"), [(8000, False), (4000, True)])
def test_layers_leave_a_throttled_node_whose_drain_waits_only_with_room_for_max_tokens(
    growth_count, is_move_expected
):
    """They could not return. Another node has room for 10,000 entries if it owns a fifth layer."""
    pool = Pool([(1, 5 * (WEIGHT_BYTES + 10_000 * 4096) / 1e9)] * 3, 12, 40, "off")
    pool.stream_tokens, create_view = 100, pool._create_view
    pool._create_view = lambda: replace_demand(create_view(), growth_token_count=growth_count)
    pool.run(5).nodes["node-00"].is_leaving = True
    pool.throttle_node("node-00", 0.3)
    stages = pool.run(60, 100).routes.decode
    layer_count = sum(len(stage.layers) for stage in stages if stage.node == "node-00")
    assert (layer_count < 4) == is_move_expected
