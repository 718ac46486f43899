"""Switches, reclaimed desktops and slow ports in simulated runs."""

import pytest
from msgspec.structs import replace

from layerpool.simulation.hardware import ONE_MACHINE
from layerpool.simulation.run import start_run
from layerpool.testbed.load.warm_up import RunOptions
from layerpool.testbed.options import PoolOptions
from layerpool.testbed.scenario import Event, NetworkTable, Switch
from tests.simulation.test_throughput import create_scenario, get_pipeline, run_until

SWITCHES = (Switch("east", 1000), Switch("west", 500), Switch("empty", 1000))
SWITCHES_BY_NODE = {"a": "east", "b": "east", "c": "west"}


@pytest.mark.parametrize("label_switches", [True, False])
def test_report_has_the_uplinks_and_status_has_only_declared_labels(label_switches):
    scenario = create_scenario()
    scenario = replace(
        scenario,
        duration_s=10,
        network=NetworkTable(1000, SWITCHES, label_switches),
        nodes=tuple(replace(n, switch=SWITCHES_BY_NODE.get(n.name)) for n in scenario.nodes),
    )
    with run_until(scenario, 11, ONE_MACHINE) as run:
        labels = {node.name: node.switch for node in run.monitor.status.nodes if node.switch}
        metadata = run.collect_metadata()
    assert labels == (SWITCHES_BY_NODE if label_switches else {})
    uplinks, workers = metadata["uplinks"], metadata["workers"]
    assert uplinks["empty"] == {"sent_bytes": 0, "received_bytes": 0, "utilization": 0}
    assert uplinks["west"]["sent_bytes"] == workers["c"]["link_sent_bytes"] > 0
    assert uplinks["west"]["received_bytes"] == workers["c"]["link_received_bytes"] > 0
    assert 0 < uplinks["east"]["sent_bytes"] < sum(workers[n]["link_sent_bytes"] for n in "ab")


def test_reclaimed_desktop_hands_its_layers_over_and_returns():
    events = [Event(5, "reclaim", "a", duration_s=40)]
    with run_until(create_scenario(events=events), 44, ONE_MACHINE) as run:
        assert not run.pool.workers["a"].node.owned_layers
        run.advance_to(120)
        assert run.pool.workers["a"].node.owned_layers


def test_planner_sees_only_true_link_rates_and_time_0_has_its_standbys():
    scenario = create_scenario()
    nodes = (replace(scenario.nodes[0], link_mbit_s=100), *scenario.nodes[1:])
    estimate_ratios = []

    def record_estimates(status):
        for node in status.nodes if status.is_rebalancing_enabled else ():
            estimate_ratios.append(node.link_bytes_per_s / run.pool.spec.get_link_rate(node.name))

    with start_run(replace(scenario, nodes=nodes), ONE_MACHINE, PoolOptions(), RunOptions()) as run:
        run.monitor.observers.append(record_estimates)
        run.advance_to(0)
        assert run.collect_metadata()["warnings"] == []
        assert get_pipeline(run).pending_layer_count == 0
    assert 0.5 < max(estimate_ratios) < 1.5
