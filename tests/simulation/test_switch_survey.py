"""Simulated pools infer their switches, and keep their traffic within them."""

import asyncio
import math
from functools import partial

from msgspec.structs import replace

from layerpool.cli.tables import print_status
from layerpool.coordinator.membership import switch_survey
from layerpool.simulation.hardware import ONE_MACHINE
from layerpool.simulation.run import start_run
from layerpool.simulation.sweep.random_pools import set_memory_ratio
from layerpool.testbed.load import warm_up
from layerpool.testbed.options import PoolOptions
from layerpool.testbed.scenario import Event, NetworkTable, Node, Switch
from tests.simulation.test_throughput import create_scenario, get_pipeline

NAMES = "abcdefgh"
start_short_run = partial(
    start_run,
    hardware=ONE_MACHINE,
    pool_options=PoolOptions(),
    options=warm_up.RunOptions(calibration_s=2, settling_s=2),
)


def create_pool(nodes, switches=(), events=()):
    scenario = create_scenario(events=events)
    network = NetworkTable(1000, switches)
    return set_memory_ratio(replace(scenario, network=network, nodes=tuple(nodes)), 3.5)


def test_unlabelled_switches_are_found_and_shown(capsys):
    switches = (Switch("east", 1000), Switch("west", 1000))
    nodes = [Node(name, 2, 0.5, switch=switches[i % 2].name) for i, name in enumerate(NAMES)]
    with start_short_run(create_pool(nodes, switches)) as run:
        run.advance_to(6)
        status, assignment = run.monitor.status, run.pool.workers["a"].node.assignment
        port_rate = run.pool.spec.get_link_rate("a")
    assert sorted("".join(switch.nodes) for switch in status.switches) == ["aceg", "bdfh"]
    for switch in status.switches:
        assert switch.is_inferred and switch.is_uplink_measured
        assert 0.6 * port_rate < switch.uplink_bytes_per_s < 1.1 * port_rate
        assert 0 < switch.sent_bytes_per_s + switch.received_bytes_per_s < port_rate
        assert (switch.loss_effect, round(switch.lost_speed_fraction, 1)) == ("replay", 0.5)
        assert switch.replayed_stream_count > 0
    assert len({*assignment.switches.values()}) == 2 and assignment.uplink_bytes_per_s > 0
    print_status(status)
    assert "less speed  a, c, e, g" in capsys.readouterr().out


def test_busy_switch_with_slow_ports_and_throttled_desktops_stays_whole(monkeypatch):
    rates = [1000, 1000, 1000, 1000, 1000, 400, 400, 100]
    nodes = [Node(name, 2, 0.5, link_mbit_s=rate) for name, rate in zip(NAMES, rates, strict=True)]
    scenario = create_pool(nodes, events=[Event(1, "throttle", ["a", "b"], factor=0.3)])
    monkeypatch.setattr(switch_survey, "ARRIVAL_DELAY_S", math.inf)
    monkeypatch.setattr(switch_survey, "FIRST_BUSY_ARRIVAL_DELAY_S", 0.0)
    monkeypatch.setattr(switch_survey, "BUSY_ROUND_INTERVAL_S", 0.5)
    monkeypatch.setattr(warm_up.WarmUp, "_wait_for_switch_survey", lambda _: asyncio.sleep(0))
    with start_short_run(scenario) as run:
        run.advance_to(2)
        assert run.monitor.status.is_inferring_switches
        monkeypatch.setattr(switch_survey, "ARRIVAL_DELAY_S", 0.0)
        for time_s in range(3, 60):
            run.advance_to(time_s)
            if not run.monitor.status.is_inferring_switches:
                break
        assert not run.monitor.status.is_inferring_switches
        assert run.monitor.status.switches == []
        assert not any(cutover.is_revocation for cutover in get_pipeline(run).cutovers)
