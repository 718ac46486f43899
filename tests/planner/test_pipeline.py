"""The planner's decisions. `Pool` checks the invariants of each one."""

import random

import numpy as np
import pytest
from hypothesis import Phase, example, given, settings
from hypothesis import strategies as st

from layerpool.errors import LayerpoolError
from layerpool.planner import replanning
from layerpool.planner.memory import get_holding_bytes
from layerpool.protocol.plans import Holding, get_owners
from tests.planner.pools import SETTLING_S, Pool, get_owned_holdings

EIGHT_NODES = [(1, 32), (0.9, 32), (0.8, 32), (0.6, 24), (0.5, 24), (0.4, 16), (0.3, 16), (0.3, 16)]


def get_largest_owner(pool):
    return max(pool.routes.decode, key=lambda stage: len(stage.layers)).node


def test_the_fastest_nodes_decode_and_the_others_prefill():
    pool = Pool(EIGHT_NODES, 24, 128).run(20)
    fastest = {"node-00", "node-01", "node-02"}
    decode_count, prompt_count = (
        sum(len(stage.layers) for stage in stages if stage.node in fastest)
        for stages in pool.routes
    )
    assert pool.routes.prompt
    assert decode_count >= 20
    assert prompt_count <= 4


@pytest.mark.parametrize("standby_mode", ["weights", "off"])
def test_without_warm_standbys_each_layer_has_one_owner(standby_mode):
    pool = Pool(EIGHT_NODES, 24, 128, standby_mode).run(20)
    assert pool.routes.decode
    assert pool.routes.prompt in ((), pool.routes.decode)


@pytest.mark.parametrize("index", range(8))
def test_the_loss_of_any_node_needs_no_replay_and_no_transfer(index):
    pool = Pool(EIGHT_NODES, 24, 128).run(20)
    rate = pool.predict_rate()
    assert pool.planner.survives_loss(f"node-{index:02}")
    pool.remove_node(f"node-{index:02}")
    pool.run(0.1)
    assert not pool.needs_recovery
    assert pool.replay_count == 0
    assert pool.predict_rate() > 0.55 * rate


def test_a_slow_node_is_relieved_at_once():
    pool = Pool(EIGHT_NODES, 24, 128).run(20)
    rate = pool.predict_rate()
    victim = get_largest_owner(pool)
    pool.set_speed(victim, 0.3 * pool.nodes[victim].speed)
    assert pool.run(3).predict_rate() > 0.7 * rate


def test_cache_only_replicas_protect_a_pool_with_less_than_two_copies_of_memory():
    pool = Pool([(0.5, 19)] * 6, 18, 400).run(60)
    holdings = [holding for held in pool.decision.holdings.values() for holding in held]
    assert any(holding.has_cache and not holding.has_weights for holding in holdings)
    pool.remove_node(pool.routes.decode[2].node)
    pool.run(60)
    assert not pool.needs_recovery
    assert pool.replay_count == 0


def test_no_failure_domain_has_all_copies_of_a_layer():
    nodes = [(speed, 64, f"room-{index // 4}") for index, (speed, _) in enumerate(EIGHT_NODES)]
    pool = Pool(nodes, 24, 128).run(60)
    for name in [name for name, node in pool.nodes.items() if node.failure_domain == "room-0"]:
        pool.remove_node(name)
    pool.run(30)
    assert not pool.needs_recovery
    assert pool.replay_count == 0


def test_at_light_load_the_fastest_node_decodes_alone():
    pool = Pool([(1, 64), (0.25, 64), (0.25, 64)], 12, 1).run(60)
    assert [stage.node for stage in pool.routes.decode] == ["node-00"]


def test_a_constant_load_moves_no_layer():
    pool = Pool(EIGHT_NODES, 24, 128).run(60)
    cutover_count = len(pool.cutovers)
    assert len(pool.run(300).cutovers) == cutover_count


def test_searches_become_rare_while_nothing_changes():
    pool = Pool(EIGHT_NODES[:3], 8, 16).run(90)
    search_count = pool.planner._replanner._search_count
    assert pool.run(60).planner._replanner._search_count - search_count <= 3


@pytest.mark.parametrize("standby_mode", ["warm", "weights", "off"])
def test_a_drain_passes_through_nodes_with_full_memory(standby_mode):
    pool = Pool([(1, 10.5)] * 6, 24, 75, standby_mode).run(20)
    drained = pool.routes.decode[0].node
    pool.nodes[drained].is_leaving = True
    pool.run(300)
    assert pool.decision.holdings[drained] == ()
    assert pool.replay_count == 0


def test_a_drained_node_gets_no_layer_when_the_others_cannot_hold_the_model():
    pool = Pool([(1, 9)] * 3, 8, 8).run(20)
    pool.nodes["node-00"].is_leaving = True
    assert pool.run(60).decision.holdings["node-00"] == ()
    pool.nodes["node-01"].is_leaving = True
    assert pool.run(60).decision.holdings["node-00"] == ()
    assert pool.routes.get_layers().keys() == {"node-01", "node-02"}


def test_a_loss_without_standbys_recovers_by_replay():
    pool = Pool(EIGHT_NODES, 24, 128, "off").run(20)
    pool.remove_node(get_largest_owner(pool))
    pool.run(60)
    assert not pool.needs_recovery
    assert pool.replay_count == 1


@pytest.mark.parametrize(("link_bytes_per_s", "is_used"), [(117e6, True), (1e6, False)])
def test_a_joiner_gets_layers_unless_its_link_is_slow(link_bytes_per_s, is_used):
    pool = Pool([(0.5, 32)] * 4, 20, 64).run(20)
    pool.add_node("joiner", 0.5, 32)
    pool.nodes["joiner"].link_bytes_per_s = link_bytes_per_s
    assert ("joiner" in pool.run(90).routes.get_layers()) == is_used


@settings(deadline=None, max_examples=15, phases=[Phase.generate])
@given(
    seed=st.integers(0, 1000),
    faults=st.lists(st.sampled_from(["kill", "throttle", "drain", "join"]), max_size=4),
    standby_mode=st.sampled_from(["warm", "weights", "off"]),
)
@example(seed=38, faults=[], standby_mode="off")
@example(seed=799, faults=["kill", "kill", "kill", "drain"], standby_mode="off")
def test_service_returns_after_random_faults(seed, faults, standby_mode):
    generator = random.Random(seed)
    nodes = [(generator.uniform(0.25, 1), generator.uniform(3, 24)) for _ in range(6)]
    pool = Pool(nodes, 10, 20, standby_mode).run(10)
    for index, fault in enumerate(faults):
        name = generator.choice(sorted(pool.nodes))
        if fault == "kill":
            pool.remove_node(name)
        elif fault == "throttle":
            pool.set_speed(name, 0.2)
        elif fault == "drain":
            pool.nodes[name].is_leaving = True
        else:
            pool.add_node(f"joiner-{index}", 1, 16)
        pool.run(generator.choice([0.2, 3, 10]), transfer_factor=5)
    pool.run(90, transfer_factor=5)  # 5 s for each download
    staying = [node for node in pool.nodes.values() if not node.is_leaving]
    if sum(node.memory_bytes // 1_850_000_000 for node in staying) >= 10:
        assert pool.decision.fits
    assert pool.needs_recovery != pool.decision.fits


@pytest.mark.parametrize("has_state", [True, False])
def test_a_new_leader_adopts_the_routes_and_the_replicas(has_state):
    pool = Pool(EIGHT_NODES, 24, 128).run(60)
    routes = pool.routes
    cached = {name: set(node.cached) for name, node in pool.nodes.items()}
    pool.replace_planner(has_state)
    pool.run(30)
    assert (pool.routes, pool.needs_recovery) == (routes, False)
    assert sum(len(cached[name] - node.cached) for name, node in pool.nodes.items()) <= 2


def test_a_warm_restart_starts_from_the_layers_on_disk():
    first, second = Pool(EIGHT_NODES, 24, 128).run(5), Pool(EIGHT_NODES, 24, 128)
    for name, node in second.nodes.items():
        node.disk = set(first.nodes[name].disk)
    second.planner._replanner._generator = np.random.default_rng(99)
    owned = second.run(5).routes.get_layers()
    assert sum(len(layers - first.nodes[name].disk) for name, layers in owned.items()) <= 2


def test_an_error_in_the_search_leaves_the_running_plan(monkeypatch, caplog):
    pool = Pool(EIGHT_NODES, 24, 128).run(20)
    routes = pool.routes
    monkeypatch.setattr(replanning, "search_plan", None)
    assert pool.run(70).routes == routes
    assert "the running plan stays" in caplog.text


def test_invalid_state_is_refused():
    planner = Pool([(1, 16)], 4, 1).planner
    with pytest.raises(LayerpoolError, match="planner state is invalid"):
        planner.import_state(0, b"\x01")
    with pytest.raises(LayerpoolError, match="80 layers; expected 1 and 4"):
        planner.import_state(0, Pool([(1, 16)], 80, 1).planner.export_state())


def test_desktops_that_join_an_idle_pool_reach_the_throughput_of_a_first_plan():
    expected_rate = Pool(EIGHT_NODES, 24, 0).run(20).predict_rate()
    pool = Pool(EIGHT_NODES[:-5:-1], 24, 0).run(5)
    for index, node in enumerate(EIGHT_NODES[:4]):
        pool.add_node(f"joiner-{index}", *node)
        pool.run(10)
    assert pool.run(400).predict_rate() > 0.9 * expected_rate


@pytest.mark.parametrize("index", range(8))
def test_the_old_and_the_new_layers_of_a_cutover_fit_together(index):
    """Otherwise the cache capacity falls until the cutover settles, which preempts streams."""
    pool = Pool([(speed, 19) for speed, _ in EIGHT_NODES], 24, 160).run(20)
    old_routes = pool.routes
    for name, layers in old_routes.get_layers().items():
        pool.nodes[name].loaded |= {max(min(layers) - 1, 0), min(max(layers) + 1, 23)}
    token_count = pool.planner._snapshot.token_count  # with the reserve
    pool.throttle_node(f"node-{index:02}", 0.25)
    old_holdings, new_holdings = map(get_owned_holdings, (old_routes, pool.run(0.1).routes))
    for name, new in new_holdings.items():
        old = old_holdings.get(name, {})
        holdings = [Holding(layer, old.get(layer) or new.get(layer)) for layer in old | new]
        sizes = [get_holding_bytes(pool.manifest, held, token_count) for held in holdings]
        assert sum(sizes) <= pool.nodes[name].memory_bytes


@pytest.mark.parametrize("memory_gb", [11, 14, 19, 32])
def test_every_layer_has_a_second_copy_if_memory_has_room(memory_gb):
    pool = Pool([(speed, memory_gb) for speed, _ in EIGHT_NODES], 24, 160).run(30).run(120)
    for layer in range(24):
        assert sum(layer in node.cached for node in pool.nodes.values()) >= 2


def test_a_former_prompt_owner_keeps_its_layers_until_the_cutover_has_settled():
    """The new owner pulls the prompts in progress from it. `Pool` checks each decision."""
    pool = Pool([(speed, 48) for speed, _ in EIGHT_NODES], 24, 128).run(20)
    former_owners = get_owners(pool.routes.prompt)
    for node in pool.nodes.values():
        node.loaded |= set(range(24))
    pool.throttle_node(max(pool.routes.prompt, key=lambda stage: len(stage.layers)).node, 0.25)
    while get_owners(pool.run(0.1).routes.prompt) == former_owners:
        assert pool.now_s < 30
    for _ in range(round(SETTLING_S / 0.1)):
        assert all(layer in pool.nodes[name].loaded for layer, name in former_owners.items())
        pool.run(0.1)


def test_a_node_that_enrolls_before_the_first_plan_stops_no_download():
    pool = Pool([(0.3, 64)] * 3, 24, 128)
    pool.now_s = 0.1  # the transfers take time from the start
    pool.run(15).add_node("joiner", 1, 64)
    for _ in range(60):
        holdings = pool.run(0.1).decision.holdings.values()
        assert {h.layer for held in holdings for h in held if h.has_weights} == set(range(24))


def test_nodes_that_enroll_before_the_first_plan_download_few_unused_layers():
    pool = Pool(EIGHT_NODES[:2], 24, 128)
    pool.now_s = 0.1  # the transfers take time from the start
    for index, node in enumerate(EIGHT_NODES[2:]):
        pool.run(15).add_node(f"joiner-{index}", *node)
    stored_layers = {name: set(node.disk) for name, node in pool.nodes.items()}
    while not pool.run(1).routes.decode:
        assert pool.now_s < 400
    unused_count = sum(
        len(layers - {holding.layer for holding in pool.decision.holdings[name]})
        for name, layers in stored_layers.items()
    )
    assert unused_count <= 2
