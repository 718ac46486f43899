"""The division of a pool into pipelines."""

import tomllib
from dataclasses import replace
from itertools import accumulate
from pathlib import Path

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from layerpool.planner.division.layout import plan_pool
from layerpool.planner.division.zones import PIPELINE_NODE_COUNT
from layerpool.planner.interface import PoolNodeView
from layerpool.planner.packing import can_hold_model
from layerpool.protocol.measurements import LayerCost
from layerpool.protocol.plans import PoolLayout
from tests.planner.pools import create_manifest

COMPANY_PATH = Path(__file__).parents[2] / "benchmarks/scenarios/company.toml"
MANIFEST = create_manifest(80)
NODES = {
    name: PoolNodeView(
        name,
        LayerCost(1 / entry["speed"], 0, 0),
        entry["memory_gb"] * 10**9,
        1e8,
        frozenset(),
        True,
    )
    for entry in tomllib.loads(COMPANY_PATH.read_text())["nodes"]
    for name in (f"{entry['name']}-{index}" for index in range(entry["count"]))
}


def select_nodes(count):
    names = list(NODES)
    return {name: NODES[name] for name in (names[i * 300 // count] for i in range(count))}


def get_memberships(layout):
    pairs = [(node, i) for i, members in layout.pipelines.items() for node in members.nodes]
    assert len(pairs) == len(dict(pairs))
    return dict(pairs)


def converge_layout(layout, nodes, absent_s=1000.0, pipeline_count=None, is_idle=True):
    """Vacate leaving nodes and finish dissolving pipelines until the layout is stable."""
    for _ in range(200):
        before = get_memberships(layout)
        vacated = {node for members in layout.pipelines.values() for node in members.leaving_nodes}
        views = {n: replace(view, owns_layers=n not in vacated) for n, view in nodes.items()}
        absent = dict.fromkeys(before.keys() - nodes.keys(), absent_s)
        idle_ids = frozenset(i for i, members in layout.pipelines.items() if members.is_dissolving)
        if is_idle and not idle_ids:
            idle_ids = frozenset(layout.pipelines)
        following = plan_pool(layout, views, absent, idle_ids, MANIFEST, pipeline_count)
        if following is layout:
            return layout
        assert following.version == layout.version + 1
        for node, pipeline_id in get_memberships(following).items():
            if before.get(node, pipeline_id) != pipeline_id:
                assert node in vacated or before[node] not in following.pipelines
        layout = following
    raise AssertionError("The layout did not converge in 200 calls")


def test_300_nodes_form_pipelines_of_even_speed():
    layout = converge_layout(PoolLayout(), NODES)
    speeds = [sum(1 / NODES[n].cost.batch_s for n in m.nodes) for m in layout.pipelines.values()]
    assert (layout.version, len(speeds)) == (1, 300 // PIPELINE_NODE_COUNT)
    assert max(speeds) < 1.1 * min(speeds)


def test_a_pool_that_cannot_hold_the_model_has_one_pipeline():
    for nodes in ({}, select_nodes(1)):
        layout = converge_layout(PoolLayout(), nodes, pipeline_count=3)
        assert [members.nodes for members in layout.pipelines.values()] == [tuple(nodes)]


def test_little_memory_means_fewer_pipelines():
    nodes = {
        name: replace(view, memory_bytes=30 * 10**9) for name, view in select_nodes(36).items()
    }
    assert len(converge_layout(PoolLayout(), nodes).pipelines) == 1


def test_a_brief_absence_keeps_the_membership():
    layout = converge_layout(PoolLayout(), NODES)
    nodes = {name: view for name, view in NODES.items() if not name.startswith("legacy")}
    assert converge_layout(layout, nodes, absent_s=30.0) is layout
    assert get_memberships(converge_layout(layout, nodes)).keys() == nodes.keys()


def test_a_pipeline_outlasts_a_brief_absence_of_its_members():
    layout = converge_layout(PoolLayout(), NODES)
    absent_names = layout.pipelines[0].nodes[1:]
    nodes = {name: view for name, view in NODES.items() if name not in absent_names}
    assert converge_layout(layout, nodes, absent_s=3.0) is layout
    assert 0 not in converge_layout(layout, nodes, absent_s=30.0).pipelines


def test_nodes_that_join_one_by_one_form_new_pipelines():
    layout, nodes = PoolLayout(), {}
    for name, view in select_nodes(4 * PIPELINE_NODE_COUNT).items():
        nodes[name] = view
        layout = converge_layout(layout, nodes)
    assert len(layout.pipelines) == 4


def store_layers(layout, nodes):
    """Give each node the layers of its stage and of the adjacent stages on disk."""
    stored = dict(nodes)
    for members in layout.pipelines.values():
        speeds = [1 / nodes[name].cost.batch_s for name in members.nodes]
        bounds = [round(80 * total / sum(speeds)) for total in accumulate(speeds, initial=0)]
        for index, name in enumerate(members.nodes):
            layers = range(bounds[max(index - 1, 0)], bounds[min(index + 2, len(speeds))])
            stored[name] = replace(nodes[name], disk_layers=frozenset(layers))
    return stored


def test_joiners_serve_in_the_present_pipelines_at_once():
    layout = converge_layout(PoolLayout(), NODES)
    joiners = {f"new-{n}": replace(view, name=f"new-{n}") for n, view in select_nodes(30).items()}
    nodes = store_layers(layout, NODES) | joiners
    joined = plan_pool(layout, nodes, {}, frozenset(), MANIFEST, None)
    assert joined.pipelines.keys() == layout.pipelines.keys()
    assert get_memberships(joined).keys() == nodes.keys()
    assert not any(members.leaving_nodes for members in joined.pipelines.values())
    assert plan_pool(joined, nodes, {}, frozenset(), MANIFEST, None, may_split=False) is joined


@pytest.mark.parametrize("count", [1, 2, 6])
def test_a_busy_pool_splits_only_into_a_pipeline_with_its_weights_on_disk(count):
    nodes = select_nodes((count + 1) * PIPELINE_NODE_COUNT + 1)
    layout = converge_layout(PoolLayout(), nodes, pipeline_count=count)
    assert converge_layout(layout, nodes, is_idle=False) is layout
    nodes = store_layers(layout, nodes)
    split = converge_layout(layout, nodes, is_idle=False)
    (new_id,) = split.pipelines.keys() - layout.pipelines.keys()
    disks = [nodes[name].disk_layers for name in split.pipelines[new_id].nodes]
    assert frozenset().union(*disks) == frozenset(range(80))


def test_drained_nodes_add_no_pipeline():
    nodes = select_nodes(2 * PIPELINE_NODE_COUNT + 1)
    layout = converge_layout(PoolLayout(), nodes, pipeline_count=1)
    arguments = (layout, nodes, {}, frozenset(layout.pipelines), MANIFEST, None)
    assert plan_pool(*arguments) is not layout
    assert plan_pool(*arguments, draining_names=list(nodes)[:2]) is layout


def test_a_restart_groups_nodes_whose_disks_complement_each_other():
    halves = frozenset(range(40)), frozenset(range(40, 80))
    nodes = {
        name: PoolNodeView(name, LayerCost(1, 0, 0), 10**11, 1e8, halves[index % 2], False)
        for index, name in enumerate("abcd")
    }
    for members in converge_layout(PoolLayout(), nodes, pipeline_count=2).pipelines.values():
        assert {nodes[name].disk_layers for name in members.nodes} == set(halves)


@settings(deadline=None, max_examples=25)
@given(st.lists(st.integers(1, 300), min_size=2, max_size=4), st.sampled_from([None, 1, 3]))
def test_layout_converges_and_assigns_every_node(node_counts, pipeline_count):
    layout = PoolLayout()
    for count in node_counts:
        nodes = select_nodes(count)
        layout = converge_layout(layout, nodes, pipeline_count=pipeline_count)
        memory_bytes = (node.memory_bytes for node in nodes.values())
        if can_hold_model(MANIFEST, memory_bytes, MANIFEST.min_context_tokens):
            assert get_memberships(layout).keys() == nodes.keys()
        else:  # it keeps the absent members that it needs
            assert get_memberships(layout).keys() >= nodes.keys()
        assert not any(m.leaving_nodes or m.is_dissolving for m in layout.pipelines.values())
        if pipeline_count is None and count >= 24:
            assert 8 <= count / len(layout.pipelines) < 2 * PIPELINE_NODE_COUNT + 4
        if pipeline_count and count >= 24:
            assert len(layout.pipelines) == pipeline_count
