"""The pipeline planner in the fluid model, with its invariants checked on every decision."""

import random
from itertools import pairwise

import pytest
from hypothesis import Phase, given, settings
from hypothesis import strategies as st

from benchmarks.planner_model import load_scenario
from benchmarks.planner_simulation import Simulation
from layerpool.errors import LayerpoolError
from layerpool.planner.pipeline import PipelinePlanner
from layerpool.planner.snapshot import find_warm_layers


class CheckedSimulation(Simulation):
    def compute_decision(self):
        view = self.create_view()
        super().compute_decision()
        decision, manifest = self.decision, self.manifest
        assert decision.holdings.keys() == view.nodes.keys()
        if not decision.fits:
            assert decision.stages is None
            return
        cache_bytes = view.cache_token_count * manifest.cache_bytes_per_token
        running = () if view.needs_recovery else view.stages
        for name, holdings in decision.holdings.items():
            stages = [s for s in (*running, *(decision.stages or ())) if s.node == name]
            required = {layer for stage in stages for layer in stage.layers}
            sizes = [
                manifest.layers[h.layer].size_bytes + h.has_cache * cache_bytes for h in holdings
            ]
            assert len({holding.layer for holding in holdings}) == len(holdings)
            if name not in self.shrunk_nodes:
                assert required <= {holding.layer for holding in holdings if holding.has_cache}
                # The model does not preempt, so owned layers alone may exceed memory.
                memory_bytes = view.nodes[name].memory_bytes
                assert sum(manifest.layers[h.layer].size_bytes for h in holdings) <= memory_bytes
                if len(holdings) > len(required) and not self.is_cache_reduced:
                    assert sum(sizes) <= memory_bytes
        if stages := decision.stages:
            assert (stages[0].start_layer, stages[-1].end_layer) == (0, manifest.layer_count)
            assert all(left.end_layer == right.start_layer for left, right in pairwise(stages))
            assert len({stage.node for stage in stages}) == len(stages)
            assert view.needs_recovery or not decision.loses_cache
            warm_layers = find_warm_layers(view)
            for stage in stages:
                assert view.nodes[stage.node].loaded_layers.issuperset(stage.layers)
                assert decision.loses_cache or warm_layers[stage.node].issuperset(stage.layers)

    @property
    def shrunk_nodes(self):
        return {e["target"] for e in self.scenario["events"] if e["action"] == "limit_memory"}

    @property
    def is_cache_reduced(self):
        """Whether the remaining nodes cannot hold the cache, so that the scheduler preempts."""
        layer_bytes = self.manifest.layers[0].size_bytes
        layer_bytes += self.cache_token_count * self.manifest.cache_bytes_per_token
        nodes = [node for node in self.live_nodes if not node.is_leaving]
        return sum(n.memory_bytes // layer_bytes for n in nodes) < self.manifest.layer_count


def create_scenario(nodes, layer_count, events=(), duration_s=20):
    """`nodes` holds pairs of speed and memory in GB. A layer with its cache is about 0.7 GB."""
    base = load_scenario("steady")
    model = {
        "layer_count": layer_count,
        "layer_weight_bytes": 350_000_000,
        "layer_cost_factors": {},
    }
    return base | {
        "duration_s": duration_s,
        "events": list(events),
        "model": base["model"] | model,
        "load": {"concurrency": 80},
        "nodes": [
            {"name": f"node-{index}", "speed": speed, "memory_gb": memory_gb}
            for index, (speed, memory_gb) in enumerate(nodes)
        ],
    }


def draw_nodes(node_count):
    generator = random.Random(node_count)
    return [(generator.uniform(0.25, 1), generator.choice([12, 16, 32])) for _ in range(node_count)]


def create_event(action, target="most_layers", at_s=2, **keys):
    return {"at_s": at_s, "action": action, "target": target, **keys}


@pytest.mark.parametrize(("node_count", "layer_count"), [(3, 12), (7, 30), (23, 80)])
@pytest.mark.parametrize("event", [create_event("kill"), create_event("throttle", factor=0.3)])
def test_standbys_absorb_a_fault_without_a_replay(node_count, layer_count, event):
    run = CheckedSimulation(create_scenario(draw_nodes(node_count), layer_count, [event], 8)).run()
    assert run.get_ceiling_ratio(0, 2) > 0.93
    assert run.get_ceiling_ratio(4, 8) > 0.8
    assert not run.replays


@settings(deadline=None, max_examples=12, phases=[Phase.generate])  # too slow to shrink
@given(
    nodes=st.lists(st.tuples(st.floats(0.25, 1), st.floats(1, 12)), min_size=2, max_size=6),
    faults=st.lists(
        st.tuples(
            st.sampled_from(["kill", "throttle", "drain"]), st.integers(0, 5), st.integers(1, 20)
        ),
        max_size=4,
    ),
    standby_mode=st.sampled_from(["warm", "weights", "off"]),
)
def test_invariants_hold_and_service_returns_under_random_faults(nodes, faults, standby_mode):
    events = [
        create_event(action, f"node-{index}", at_s, factor=0.3, duration_s=10)
        for action, index, at_s in faults
    ]
    run = CheckedSimulation(create_scenario(nodes, 10, events, 90), standby_mode).run()
    layer_bytes = 350_000_000 + 8192 * 4096
    fits = sum(node.memory_bytes // layer_bytes for node in run.nodes.values()) >= 10
    assert run.decision.fits == fits
    assert run.is_interrupted != fits


@pytest.mark.parametrize("standby_mode", ["warm", "weights", "off"])
def test_a_drain_ripples_through_nodes_with_full_memory(standby_mode):
    scenario = create_scenario([(1, 4)] * 6, 24, [create_event("drain", "layer:0")], 200)
    scenario["load"] = {"concurrency": 75}
    run = CheckedSimulation(scenario, standby_mode).run()
    (drained,) = [node for node in run.nodes.values() if node.is_leaving]
    assert drained.holdings == ()
    assert not run.replays


def test_a_node_sheds_layers_within_10_s_of_a_lower_memory_limit():
    event = create_event("limit_memory", "node-0", memory_gb=1)
    for standby_mode in ("warm", "off"):
        scenario = create_scenario([(1, 16)] * 4, 16, [event], 11)
        run = CheckedSimulation(scenario, standby_mode).run()
        assert len(run.nodes["node-0"].holdings) * 350_000_000 <= 1e9


def test_a_loss_without_standbys_recovers_by_replay():
    scenario = create_scenario(draw_nodes(7), 30, [create_event("kill")], 170)
    run = CheckedSimulation(scenario, "off").run()
    assert run.replays
    assert run.get_ceiling_ratio(160) > 0.85  # the replay alone computes for 120 s


def test_a_joiner_gets_layers_unless_its_link_is_slow():
    for link_mbit_s, is_used in ((1000, True), (20, False)):
        scenario = create_scenario([(0.5, 16)] * 5, 20, [create_event("start", "node-4")], 60)
        scenario["nodes"][4] |= {"online": False, "link_mbit_s": link_mbit_s}
        run = CheckedSimulation(scenario).run()
        assert any(stage.node == "node-4" for stage in run.stages) == is_used


def test_noise_moves_no_layer_after_calibration():
    run = Simulation(load_scenario("noise", duration_s=210)).run()
    assert run.cutovers[-1][0] < 60


@pytest.mark.parametrize("has_state", [True, False])
def test_a_new_leader_adopts_the_stages_and_the_standbys(has_state):
    run = CheckedSimulation(create_scenario(draw_nodes(7), 30)).run()
    stages, state = run.stages, run.planner.export_state()
    weights = {name: set(node.weights) for name, node in run.nodes.items()}
    run.planner = PipelinePlanner(run.manifest, "warm")
    if has_state:
        run.planner.import_state(run.now_s, state)
    for node in run.live_nodes:
        run.probe_node(node)
    run.is_interrupted = True
    for _ in range(30):
        run.step()
    assert run.stages == stages
    assert not run.is_interrupted
    assert all(layers <= run.nodes[name].weights.keys() for name, layers in weights.items())


def test_a_warm_restart_starts_from_the_layers_on_disk():
    scenario = create_scenario(draw_nodes(23), 80)
    first, second = Simulation(scenario), Simulation(scenario | {"seed": 99})
    first.start()
    for name, node in second.nodes.items():
        node.disk_layers = set(first.nodes[name].disk_layers)
    second.start()
    assert all(first.nodes[s.node].disk_layers.issuperset(s.layers) for s in second.stages)


def test_invalid_state_is_refused():
    planner = Simulation(create_scenario([(1, 16)], 4)).planner
    with pytest.raises(LayerpoolError, match="planner state is invalid"):
        planner.import_state(0, b"\x01")
    with pytest.raises(LayerpoolError, match="80 layers; expected 1 and 4"):
        planner.import_state(0, Simulation(load_scenario("steady")).planner.export_state())


def test_failovers_stay_balanced_when_memory_barely_holds_two_copies():
    scenario = load_scenario("real-size", events=[], duration_s=0)
    for node in scenario["nodes"]:
        node["memory_gb"] = 26.8
    run = CheckedSimulation(scenario).run()
    assert run.find_exposed_nodes() == []
    warm_layers = find_warm_layers(run.create_view())
    # The first node is the slowest; it must not be the only standby of the second stage.
    _, second, third = run.stages[:3]
    assert second.end_layer - 1 in warm_layers[third.node]


@pytest.mark.parametrize("layer", [0, 79])
def test_the_failover_of_an_end_stage_is_balanced(layer):
    events = [create_event("kill", f"layer:{layer}")]
    run = CheckedSimulation(load_scenario("render", events=events, duration_s=10)).run()
    assert run.get_ceiling_ratio(5) > 0.9
