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


def run_recovery(*holdings):
    """Two of four nodes survive, with the loaded and the cached layers of `holdings`.

    Each has memory for two layers.
    """
    pool = Pool([(1.0, 3.8)] * 4, 4, 30, "off").run(30)
    names = [stage.node for stage in pool.routes.decode]
    for name in pool.nodes.keys() - {names[0], names[-1]}:
        pool.remove_node(name)
    for name, (loaded, cached) in zip((names[0], names[-1]), holdings, strict=True):
        pool.nodes[name].loaded, pool.nodes[name].cached = loaded, cached
    return pool.run(PlannerParameters().return_timeout_s + 3, transfer_factor=60)


def test_copies_of_layers_that_are_far_apart_need_no_replay():
    pool = run_recovery(({0, 2}, {0, 2}), ({1, 3}, {1, 3}))
    assert (pool.needs_recovery, pool.replay_count) == (False, 0)


def test_recovery_does_not_wait_for_weights_that_have_no_memory():
    """The only copies of all four caches leave their node no room for a second layer's weights."""
    pool = run_recovery(({0}, {0, 1, 2, 3}), (set(), set()))
    assert (pool.needs_recovery, pool.replay_count) == (False, 1)
