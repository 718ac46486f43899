"""Most nodes are cut off, and return one by one with their layers."""

import random

import pytest

from layerpool.planner.parameters import PlannerParameters
from tests.planner.pools import Pool

NODES = [(1.0, 16), (0.7, 16), (0.5, 16)] * 3 + [(1.0, 16)]


@pytest.mark.parametrize("seed", range(4))
def test_owners_keep_their_layers_while_nodes_return(seed):
    pool = Pool(NODES, 16, 30, "off").run(30)
    generator = random.Random(seed)
    nodes = {name: pool.nodes[name] for name in generator.sample(sorted(pool.nodes), 9)}
    for index, name in enumerate(nodes):
        pool.remove_node(name)
        if index == 4:  # the timeouts expire at different times, and the rest can hold the model
            pool.run(0.3)
    pool.run(6, transfer_factor=0.4)
    for name in generator.sample(sorted(nodes), len(nodes)):
        pool.nodes[name] = nodes[name]
        pool.set_speed(name, nodes[name].speed)
        pool.run(0.4, transfer_factor=0.4)
    assert (pool.needs_recovery, pool.replay_count) == (False, 0)


def test_recovery_does_not_wait_for_weights_that_have_no_memory():
    """Each survivor needs both of its slots, and has only copies of layers that are far apart."""
    pool = Pool([(1.0, 3.8)] * 4, 4, 30, "off").run(30)
    for name, layers in zip(list(pool.nodes), [{0, 2}, {1, 3}, None, None], strict=True):
        if layers:
            pool.nodes[name].loaded, pool.nodes[name].cached = set(layers), set(layers)
        else:
            pool.remove_node(name)
    pool.run(PlannerParameters().return_timeout_s + 3, transfer_factor=60)
    assert (pool.needs_recovery, pool.replay_count) == (False, 1)
