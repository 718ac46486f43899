"""With constant inputs, `plan_pool` reaches a fixed point. `python -m` runs further seeds."""

import random
import sys
from dataclasses import replace

import msgspec
import pytest

from layerpool.planner.division.layout import plan_pool
from layerpool.planner.interface import PoolNodeView
from layerpool.planner.packing import can_hold_model
from layerpool.protocol.measurements import LayerCost
from layerpool.protocol.plans import PipelineMembers, PoolLayout
from tests.planner.test_pool import MANIFEST, converge_layout, get_memberships

pytestmark = pytest.mark.unit

SEED_COUNT = 200
EVENT_COUNT = 6
MAX_CALL_COUNT = 400
ALL_LAYERS = frozenset(range(MANIFEST.layer_count))


def create_view(name, switch, memory_gb=64, speed=1.0, disk_layers=ALL_LAYERS):
    cost = LayerCost(1 / speed, 0, 0)
    return PoolNodeView(name, cost, memory_gb * 10**9, 1e8, disk_layers, True, switch)


def create_switch(switch, count, **fields):
    names = (f"{switch}-{index}" for index in range(count))
    return {name: create_view(name, switch, **fields) for name in names}


class RandomPool:
    """Evacuations and dissolutions end in random order. Each layout passes through its encoding."""

    def __init__(self, seed):
        self.generator = generator = random.Random(seed)
        self.switches = generator.choice([[""], ["a", "b"], ["a", "b", "c"], ["", "a", "b", "c"]])
        self.pipeline_count = generator.choice([None, None, None, 1, 2, 2, 3, 4])
        self.is_idle = generator.random() < 0.5
        self._memory_sizes_gb = generator.choice([[32], [48], [64], [128], [32, 64, 128]])
        self._speeds = generator.choice([[1], [1, 1.25], [0.2, 0.25, 0.5, 0.8, 1]])
        self._disk_layers = generator.choice([ALL_LAYERS, ALL_LAYERS, frozenset()])
        self._absent_s = generator.choice([30.0, 1000.0, 1000.0])
        self.layout, self.nodes, self.draining_names = PoolLayout(), {}, set()
        self._created_count, self._removed_ids, self._evacuated = 0, set(), set()
        equal_count, max_count = generator.randint(4, 16), generator.choice([0, 12, 20, 40])
        for switch in self.switches:
            for _ in range(generator.randint(1, max_count) if max_count else equal_count):
                self.add_node(switch)

    def add_node(self, switch):
        name, self._created_count = f"node-{self._created_count}", self._created_count + 1
        memory_gb, speed = map(self.generator.choice, (self._memory_sizes_gb, self._speeds))
        self.nodes[name] = create_view(name, switch, memory_gb, speed, self._disk_layers)

    def apply_event(self):
        generator = self.generator
        event = generator.choice(["join", "join", "leave", "leave", "drain", "relabel"])
        for _ in range(generator.choice([1, 1, 1, 3, 9])):
            switch, name = generator.choice(self.switches), generator.choice(sorted(self.nodes))
            if event == "join":
                self.add_node(switch)
            elif event == "leave" and len(self.nodes) > 1:
                del self.nodes[name]
                self.draining_names.discard(name)
            elif event == "drain":
                self.draining_names ^= {name}
            elif event == "relabel":
                self.nodes[name] = replace(self.nodes[name], switch=switch)

    def advance_layout(self):
        """Call `plan_pool` once, and return whether the layout is a fixed point without moves."""
        layout, draw = self.layout, self.generator.random
        pipelines, memberships = layout.pipelines, get_memberships(layout)
        leaving = [name for members in pipelines.values() for name in members.leaving_nodes]
        evacuated = {name for name in leaving if name in self._evacuated or draw() < 0.7}
        self._evacuated = evacuated
        dissolving_ids = [key for key, members in pipelines.items() if members.is_dissolving]
        idle_ids = [key for key in dissolving_ids if draw() < 0.5]
        following = plan_pool(
            layout,
            {n: replace(view, owns_layers=n not in evacuated) for n, view in self.nodes.items()},
            dict.fromkeys(memberships.keys() - self.nodes.keys(), self._absent_s),
            frozenset(pipelines if self.is_idle else idle_ids),
            MANIFEST,
            self.pipeline_count,
            self.draining_names,
        )
        for name, key in get_memberships(following).items():
            if memberships.get(name, key) != key:
                assert name in evacuated or memberships[name] not in following.pipelines
        assert self._removed_ids.isdisjoint(following.pipelines)
        self._removed_ids |= pipelines.keys() - following.pipelines.keys()
        self.layout = msgspec.json.decode(msgspec.json.encode(following), type=PoolLayout)
        return following is layout and not (leaving or dissolving_ids)

    def check_fixed_point(self):
        is_reached = any(self.advance_layout() for _ in range(MAX_CALL_COUNT))
        assert is_reached, f"no fixed point after {MAX_CALL_COUNT} calls: {self.layout}"
        staying = self.nodes.keys() - self.draining_names
        assert staying <= get_memberships(self.layout).keys()
        if self.can_hold_model(staying):  # then no pipeline is down, and no drain is blocked
            for members in self.layout.pipelines.values():
                assert self.can_hold_model(staying.intersection(members.nodes))

    def can_hold_model(self, names):
        memory_bytes = [self.nodes[name].memory_bytes for name in names]
        return can_hold_model(MANIFEST, memory_bytes, MANIFEST.min_context_tokens)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_layout_reaches_a_fixed_point_after_each_event(seed):
    pool = RandomPool(seed)
    pool.check_fixed_point()
    for _ in range(EVENT_COUNT):
        pool.apply_event()
        if pool.generator.random() < 0.3:  # a second event finds moves in progress
            pool.advance_layout()
            pool.apply_event()
        pool.check_fixed_point()


@pytest.mark.parametrize(("count", "memory_gb"), [(9, 64), (11, 128), (12, 48)])
def test_join_that_makes_two_switches_equal_converges(count, memory_gb):
    nodes = create_switch("a", count, memory_gb=memory_gb)
    layout = converge_layout(
        PoolLayout(), nodes | create_switch("b", count - 1, memory_gb=memory_gb)
    )
    nodes |= create_switch("b", count, memory_gb=memory_gb)
    assert get_memberships(converge_layout(layout, nodes)).keys() == nodes.keys()


@pytest.mark.parametrize(("sizes", "speed"), [((9, 4), 1.0), ((5, 2), 1.25)])
def test_fixed_count_is_reached_on_unequal_switches(sizes, speed):
    nodes = create_switch("a", sizes[0], memory_gb=128)
    nodes |= create_switch("b", sizes[1], memory_gb=128, speed=speed)
    assert len(converge_layout(PoolLayout(), nodes, pipeline_count=2).pipelines) == 2


def test_stored_moves_without_destinations_keep_every_node():
    """Releases up to 0.5.0 store no destinations."""
    nodes = create_switch("a", 20)
    names = tuple(nodes)
    pipelines = {
        0: PipelineMembers(names[:12], leaving_nodes=names[:2]),
        1: PipelineMembers(names[12:], is_dissolving=True),
    }
    layout = converge_layout(PoolLayout(next_pipeline_id=2, pipelines=pipelines), nodes)
    assert get_memberships(layout) == dict.fromkeys(nodes, 0)


if __name__ == "__main__":
    for seed in range(*map(int, sys.argv[1:])):
        try:
            test_layout_reaches_a_fixed_point_after_each_event(seed)
        except AssertionError as error:
            print(f"seed {seed}: {error}", flush=True)
