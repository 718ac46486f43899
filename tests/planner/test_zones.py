"""The division of a pool with several switches, and after many arrivals and departures."""

import random
import tomllib
from collections import Counter
from dataclasses import replace

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from layerpool.planner.division.layout import plan_pool
from layerpool.planner.interface import PoolNodeView
from layerpool.protocol.measurements import LayerCost
from layerpool.protocol.plans import PoolLayout
from tests.planner.test_pool import (
    COMPANY_PATH,
    MANIFEST,
    converge_layout,
    get_memberships,
    select_nodes,
)

pytestmark = pytest.mark.unit

FLOORS = tomllib.loads(COMPANY_PATH.with_name("company-floors.toml").read_text())
FLOOR_NODES = {
    name: PoolNodeView(
        name,
        LayerCost(1 / entry["speed"], 0, 0),
        entry["memory_gb"] * 10**9 - 2 * 10**8,
        1e8,
        frozenset(range(80)),
        True,
        entry["switch"],
    )
    for entry in FLOORS["nodes"]
    for name in (f"{entry['name']}-{index}" for index in range(entry["count"]))
}


def create_switches(*sizes):
    return {
        f"{index}-{name}": replace(
            view, name=f"{index}-{name}", switch=str(index), disk_layers=frozenset(range(80))
        )
        for index, size in enumerate(sizes)
        for name, view in select_nodes(size).items()
    }


def remove_labels(nodes):
    return {name: replace(view, switch="") for name, view in nodes.items()}


def list_switches(layout, nodes):
    """Return each pipeline's switches, joined by `+`."""
    return sorted(
        "+".join(sorted({nodes[name].switch for name in members.nodes}))
        for members in layout.pipelines.values()
    )


def test_each_floor_has_two_whole_pipelines():
    layout = converge_layout(PoolLayout(), FLOOR_NODES)
    assert layout.version == 1 and get_memberships(layout).keys() == FLOOR_NODES.keys()
    assert Counter(list_switches(layout, FLOOR_NODES)) == {f"floor-{i}": 2 for i in range(7)}


def test_crashes_on_a_floor_change_no_pipeline():
    layout = converge_layout(PoolLayout(), FLOOR_NODES)
    nodes = {n: view for n, view in FLOOR_NODES.items() if not n.endswith("-6-0")}
    assert converge_layout(layout, nodes, absent_s=60.0, is_idle=False) is layout
    assert converge_layout(layout, nodes, is_idle=False).pipelines.keys() == layout.pipelines.keys()


@pytest.mark.parametrize("is_idle", [True, False])
@pytest.mark.parametrize(
    "nodes", [FLOOR_NODES, create_switches(14, 14), create_switches(48, 16, 30)]
)
def test_mixed_pipelines_separate_once_the_switches_are_known(nodes, is_idle):
    layout = converge_layout(PoolLayout(), remove_labels(nodes))
    assert all("+" in switches for switches in list_switches(layout, nodes))
    switches = list_switches(converge_layout(layout, nodes, is_idle=is_idle), nodes)
    assert set(switches) == {view.switch for view in nodes.values()}


def test_small_switches_share_pipelines_and_stay_whole():
    nodes = create_switches(20, 8, 8, 8, 8)
    assert list_switches(converge_layout(PoolLayout(), nodes), nodes) == ["0", "1+3", "2+4"]
    nodes = create_switches(20, 4)
    assert list_switches(converge_layout(PoolLayout(), nodes), nodes) == ["0+1"]


@pytest.mark.parametrize(("count", "expected"), [(1, ["0+1"]), (3, ["0", "0", "1"])])
def test_fixed_count_is_divided_among_the_switches(count, expected):
    nodes = create_switches(30, 16)
    layout = converge_layout(PoolLayout(), nodes, pipeline_count=count)
    assert list_switches(layout, nodes) == expected


def test_one_label_for_all_changes_nothing():
    nodes = create_switches(44)
    assert converge_layout(PoolLayout(), nodes) == converge_layout(
        PoolLayout(), remove_labels(nodes)
    )


def test_several_switches_split_at_once():
    nodes = create_switches(*[34] * 8)
    layout = converge_layout(PoolLayout(), nodes, pipeline_count=8)
    split = plan_pool(layout, nodes, {}, frozenset(), MANIFEST, None)
    assert sum(bool(members.leaving_nodes) for members in split.pipelines.values()) == 2


def test_drain_of_45_percent_dissolves_no_pipeline():
    nodes = select_nodes(120)
    layout = converge_layout(PoolLayout(), nodes)
    remaining = {name: nodes[name] for name in random.Random(1).sample(list(nodes), 66)}
    following = converge_layout(layout, remaining, is_idle=False)
    assert following.pipelines.keys() == layout.pipelines.keys()
    assert min(len(members.nodes) for members in following.pipelines.values()) >= 7


@settings(deadline=None, max_examples=25)
@given(
    st.lists(st.lists(st.integers(2, 48), min_size=4, max_size=4), min_size=2, max_size=3),
    st.sampled_from([None, 1, 4]),
    st.booleans(),
)
def test_layout_converges_with_any_switches(size_lists, pipeline_count, is_idle):
    layout = PoolLayout()
    for sizes in size_lists:
        nodes = create_switches(*sizes)
        layout = converge_layout(layout, nodes, pipeline_count=pipeline_count, is_idle=is_idle)
        assert get_memberships(layout).keys() == nodes.keys()
        assert not any(m.leaving_nodes or m.is_dissolving for m in layout.pipelines.values())
