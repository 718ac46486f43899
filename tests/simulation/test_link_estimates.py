"""Workers' estimates of their ports, and the sources of weights at a cold start."""

import asyncio
import dataclasses
from pathlib import Path

import pytest
from msgspec.structs import replace

from layerpool.protocol.epochs import get_owned_layers
from layerpool.simulation.hardware import ONE_MACHINE, SEPARATE_MACHINES
from layerpool.simulation.pool import SimulatedPool
from layerpool.simulation.run import start_run
from layerpool.simulation.size_only import SizeOnlyModel
from layerpool.simulation.world import World
from layerpool.testbed.hosts.spec import ORIGIN, create_pool_spec
from layerpool.testbed.load.warm_up import RunOptions
from layerpool.testbed.options import PoolOptions
from layerpool.testbed.scenario import LengthDistribution, NetworkTable, Node, Switch
from tests.known_issues import parametrize_trigger
from tests.simulation.test_slowdown_limits import LOAD, MODEL, create_scenario

NODES = tuple(Node(name, 4, 0.9) for name in "abcd")
SMALL_MODEL = replace(MODEL, layer_count=8, layer_weight_bytes=250_000_000)
SHORT_LOAD = replace(LOAD, prompt_tokens=LengthDistribution(100, 0.5, 400), concurrency=16)
PORT_BYTES_PER_S = 125e6 / ONE_MACHINE.scale


def omit_search_cost(hardware):
    """For the tests whose result depends on the instant of the first plan, and not on a search."""
    return dataclasses.replace(hardware, search_step_cpu_s=0.0, search_cell_cpu_s=0.0)


def get_estimate_ratios(run, port_bytes_per_s=PORT_BYTES_PER_S):
    """Return each worker's estimate over the full rate of a port."""
    return {
        name: machine.node._port._link_monitor.bytes_per_s / port_bytes_per_s
        for name, machine in run.pool.workers.items()
    }


@pytest.fixture
def run():
    scenario = create_scenario(NODES, SMALL_MODEL, SHORT_LOAD)
    with start_run(scenario, ONE_MACHINE, PoolOptions(), RunOptions(False, 2, 2)) as run:
        run.advance_to(0)
        yield run


def test_a_slowed_port_lowers_only_its_own_estimate_within_seconds_and_recovers(run):
    victim = run.pool.workers["a"].node.plans[-1].stages[1].node
    run.pool.limit_link(victim, PORT_BYTES_PER_S / 10)
    for time_s in range(3, 20):
        run.advance_to(time_s)
        ratios = get_estimate_ratios(run)
        assert 0.03 < ratios.pop(victim) < 0.2
        assert min(ratios.values()) > 0.5
    run.pool.limit_link(victim, None)
    run.advance_to(32)
    assert min(get_estimate_ratios(run).values()) > 0.5


def test_an_owner_behind_a_slowed_port_stops_following_the_layers_that_it_hands_over(run):
    run.world.driver.create_task(asyncio.to_thread(run.pool.admin.set_rebalancing, True))
    node = run.pool.workers[run.pool.workers["a"].node.plans[-1].stages[1].node].node
    run.pool.limit_link(node.name, PORT_BYTES_PER_S / 30)
    for step in range(1, 400):
        run.advance_to(step / 20)
        kept_layers = get_owned_layers(node.plans[-1:], node.name, node.stamp.incarnation)
        if moved_layers := node.decode_layers - kept_layers:
            break
    assert moved_layers and moved_layers.isdisjoint(node._port._follower._live_layers)


@pytest.mark.parametrize("quota_s", [0.01, 0.03])
def test_a_cpu_quota_lowers_no_estimate(run, quota_s):
    victim = run.pool.workers["a"].node.plans[-1].stages[1].node
    run.pool.workers[victim].process.quota_s = quota_s
    for time_s in range(1, 25):
        run.advance_to(time_s)
        assert min(get_estimate_ratios(run).values()) > 0.5


@parametrize_trigger("has_search_cost", False, True, "journal/lowered-limits.md")
def test_estimates_are_near_the_rate_of_a_port_that_one_burst_cannot_fill(has_search_cost):
    scenario = create_scenario(NODES, SMALL_MODEL, SHORT_LOAD)
    hardware = SEPARATE_MACHINES if has_search_cost else omit_search_cost(SEPARATE_MACHINES)
    with start_run(scenario, hardware, PoolOptions(), RunOptions(False, 2, 2)) as run:
        run.advance_to(40)
        ratios = get_estimate_ratios(run, 125e6).values()
    assert 0.75 < min(ratios) <= max(ratios) < 1.15


def test_desktops_without_layers_measure_their_ports_and_not_their_uplink():
    nodes = (*NODES[:2], *(Node(name, 1, 0.1, switch="annex") for name in "xyz"))
    network = NetworkTable(1000, (Switch("annex", 100),), True)
    scenario = replace(
        create_scenario(NODES, SMALL_MODEL, SHORT_LOAD), nodes=nodes, network=network
    )
    hardware = omit_search_cost(ONE_MACHINE)
    with start_run(scenario, hardware, PoolOptions(), RunOptions(False, 2, 2)) as run:
        run.advance_to(5)
        assert not any(run.pool.workers[name].node.owned_layers for name in "xyz")
        assert min(get_estimate_ratios(run).values()) > 0.5


def measure_cold_start(scenario):
    """Return the time until the pool serves, and its links' and uplinks' bytes by then."""
    world = World(1, ONE_MACHINE, has_payload_bytes=False)
    with world.activate(lambda text: None):
        spec = create_pool_spec(scenario, Path(), PoolOptions(scale=ONE_MACHINE.scale))
        pool = SimulatedPool(world, spec, scenario.model)
        pool.start()
        pool.set_links_limited(True)
        for time_s in range(5, 200):
            world.clock.run_until(time_s)
            nodes = [machine.node for machine in pool.workers.values()]
            if all(node and node.assignment and not node.is_stopped for node in nodes):
                return time_s, pool.read_link_bytes(), pool.read_uplink_bytes()
    raise AssertionError("the pool does not serve after 200 s")


def test_at_a_cold_start_the_coordinators_and_the_origin_send_each_layer_once(monkeypatch):
    monkeypatch.setattr(SizeOnlyModel, "list_missing_layers", lambda self: [])
    model = replace(MODEL, layer_count=12, layer_weight_bytes=10**9)
    scenario = create_scenario(tuple(Node(name, 8, 0.9) for name in "abcdef"), model)
    scenario = replace(scenario, pool=replace(scenario.pool, coordinator_count=3))
    duration_s, link_bytes, _ = measure_cold_start(scenario)
    sent_bytes = [link_bytes[name][0] for name in (ORIGIN, *(f"coordinator-{i}" for i in range(3)))]
    model_bytes = 12 * 10**9 / ONE_MACHINE.scale
    assert sum(sent_bytes) < 1.1 * model_bytes and min(sent_bytes) > 0.15 * model_bytes
    assert duration_s < 0.5 * model_bytes / PORT_BYTES_PER_S


def test_copies_leave_a_fifth_of_an_uplink_free():
    scenario = create_scenario(NODES, SMALL_MODEL)
    scenario = replace(
        scenario,
        nodes=tuple(replace(node, switch="east") for node in NODES),
        model=replace(SMALL_MODEL, layer_weight_bytes=10**9),
        network=NetworkTable(1000, (Switch("east", 1000),), label_switches=True),
    )
    duration_s, _, uplink_bytes = measure_cold_start(scenario)
    assert 0.5 < uplink_bytes["east"][1] / duration_s / PORT_BYTES_PER_S <= 0.8
