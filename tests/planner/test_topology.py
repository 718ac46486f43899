"""Plans and standbys in a network with uplinks and slow ports."""

from itertools import pairwise

import numpy as np
import pytest

from layerpool.planner.topology import create_topology
from layerpool.protocol.plans import get_owners
from tests.planner.pools import Pool

SPEEDS = [1.0, 0.9, 0.8, 0.8, 0.6, 0.5, 0.4, 0.4]
SLOW_PORT_BYTES_PER_S = 11.7e6


def create_switched_pool(stream_count, has_domains=False):
    pool = Pool([(speed, 48) for speed in SPEEDS], 24, stream_count)
    for index, node in enumerate(pool.nodes.values()):
        node.switch = ("east", "west")[index % 2]
        node.failure_domain = node.switch * has_domains
    return pool.run(40)


def list_remote_copies(pool):
    """Return the layers with a cache on another switch than that of their decode owner."""
    return [
        layer
        for layer, owner in get_owners(pool.routes.decode).items()
        for node in pool.nodes.values()
        if layer in node.cached and node.switch != pool.nodes[owner].switch
    ]


def count_copies(pool):
    layers = range(pool.manifest.layer_count)
    return [sum(layer in node.cached for node in pool.nodes.values()) for layer in layers]


def test_uplinks_carry_only_the_transfers_between_switches():
    topology = create_topology([("a", 100.0), ("a", 100.0), ("b", 0.0), ("", 0.0)], port_rate=50.0)
    sources, destinations = np.array([[0, 0, 2, 3]]), np.array([[1, 2, 3, 1]])
    times_s = topology.sum_uplink_s(sources, destinations, [1000, 80, 40, 160])
    assert times_s[..., 0].tolist() == [[0, 1, 1], [0, 2, 2]]  # the core, a and b


def test_each_switch_gets_one_range_of_layers_with_its_standbys():
    pool = create_switched_pool(stream_count=200)
    switches = [pool.nodes[stage.node].switch for stage in pool.routes.decode]
    assert sum(a != b for a, b in pairwise(switches)) == 1
    assert min(count_copies(pool)) >= 2
    assert not list_remote_copies(pool)
    single_switch = Pool([(speed, 48) for speed in SPEEDS], 24, 200).run(40)
    assert pool.predict_rate() > 0.93 * single_switch.predict_rate()


def test_copies_leave_their_failure_domain_as_far_as_the_uplinks_allow():
    assert len(set(list_remote_copies(create_switched_pool(2, has_domains=True)))) == 24
    pool = create_switched_pool(200, has_domains=True)
    assert min(count_copies(pool)) >= 2
    snapshot, layers = pool.planner._snapshot, list_remote_copies(pool)
    assert 23 in layers
    push_s = snapshot.model.push_bytes / snapshot.model.topology.uplink_rates[0]
    remote_count = max(sum(layer < 12 for layer in layers), sum(layer >= 12 for layer in layers))
    assert snapshot.prediction.uplink_s.max() + remote_count * push_s < snapshot.prediction.cycle_s


@pytest.mark.parametrize("slow_count", [1, 6])
def test_desktops_with_slow_ports_never_slow_a_pool(slow_count):
    fast_nodes = [(speed, 48) for speed in SPEEDS[:4]]
    pool = Pool(fast_nodes + [(1.0, 48)] * slow_count, 24, 120)
    for node in list(pool.nodes.values())[4:]:
        node.link_bytes_per_s = SLOW_PORT_BYTES_PER_S
    assert pool.run(40).predict_rate() > 0.97 * Pool(fast_nodes, 24, 120).run(40).predict_rate()
    assert not any(node.cached for node in list(pool.nodes.values())[4:])


def test_layers_leave_a_port_that_slows_down_before_their_standbys_fall_behind():
    pool = Pool([(speed, 64) for speed in SPEEDS], 24, 120).run(40)
    name = pool.routes.decode[1].node
    pool.nodes[name].link_bytes_per_s = SLOW_PORT_BYTES_PER_S
    assert name not in pool.run(2).routes.get_layers()
