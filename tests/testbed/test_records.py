import random

import msgspec
import pytest

from layerpool.protocol.plans import Stage
from layerpool.protocol.status import Transfer
from layerpool.testbed.faults.selectors import resolve_hosts, resolve_selector
from layerpool.testbed.reports.records import EventRecord, merge_events

NODES = {"a", "b", "c"}


def create_struct(**fields):
    return msgspec.defstruct("Fields", list(fields))(**fields)


def create_record(unix_time_s, action, hosts, event_index=None, factor=None):
    return EventRecord(
        action=action, hosts=hosts, unix_time_s=unix_time_s, event_index=event_index, factor=factor
    )


def test_speed_factors_follow_overlapping_faults():
    records = [
        create_record(101, "throttle", ["a"], 0, 0.5),
        create_record(102, "kill", ["a", "coordinator-0"], 1),
        create_record(103, "start", ["c"], 2),
        create_record(104, "undo_kill", ["a", "coordinator-0"], 1),
        create_record(105, "partition", ["b"], 3, 1.0),
        create_record(106, "undo_throttle", ["a"], 0, 0.5),
        create_record(107, "drain", ["c"]),
        create_record(108, "undo_drain", ["c"]),
    ]
    assert [record.speed_factors for record in merge_events(records, NODES, 100)] == [
        {"a": 0.5},
        {"a": 0},
        {"a": 0, "c": 1},
        {"a": 0.5, "c": 1},
        {"a": 0.5, "c": 1},
        {"c": 1},
        {"c": 0},
        {"c": 1},
    ]


def test_records_of_one_event_from_several_machines_become_one_line():
    records = [create_record(110.2, "kill", ["b"], 0), create_record(110, "kill", ["a"], 0)]
    merged = merge_events(records, NODES, 100)
    assert [(record.time_s, record.speed_factors) for record in merged] == [(10, {"a": 0, "b": 0})]
    assert merge_events(merged + records, NODES, 100) == merged


@pytest.mark.parametrize(
    ("selector", "unavailable_hosts", "expected_host"),
    [
        ("b", {"b"}, "b"),
        ("most_layers", set(), "b"),
        ("most_layers", {"b"}, "c"),
        ("layer:1", set(), "b"),
        ("random", {"a", "b"}, "c"),
        ("leader", set(), "coordinator-1"),
        ("gateway", set(), "coordinator-0"),
        ("gateway", {"coordinator-0"}, "coordinator-1"),
        ("migration_source", set(), "b"),
        ("migration_destination", set(), "a"),
        ("migration_source", {"a"}, None),
    ],
)
def test_selector_resolves_from_the_status(selector, unavailable_hosts, expected_host):
    stages = [Stage("a", 0, 1), Stage("b", 1, 4), Stage("c", 4, 7)]
    transfers = [Transfer(1, "weights", "b", 0, 10)]
    status = create_struct(
        pipelines=[
            create_struct(pipeline_id=0, leader="coordinator-1", stages=stages, prompt_stages=[])
        ],
        nodes=[create_struct(name="a", state="serving", transfers=transfers)],
    )
    connection_counts = {"coordinator-0": 5, "coordinator-1": 4}
    host = resolve_selector(selector, status, unavailable_hosts, connection_counts, random.Random())
    assert host == expected_host


def test_most_layers_counts_the_distinct_layers_of_both_routes():
    pipeline = create_struct(
        pipeline_id=0,
        stages=[Stage("a", 0, 3), Stage("b", 3, 5), Stage("c", 5, 8)],
        prompt_stages=[Stage("a", 0, 3), Stage("d", 3, 6), Stage("b", 6, 8)],
    )
    status = create_struct(pipelines=[pipeline], nodes=[])
    assert resolve_selector("most_layers", status, (), {}, random.Random()) == "b"
    assert resolve_selector("most_decode_layers", status, (), {}, random.Random()) == "a"
    assert resolve_selector("random", status, "abc", {}, random.Random()) == "d"


def test_holders_names_the_owners_and_the_standbys_of_the_first_pipeline():
    nodes = [
        create_struct(name=name, pipeline_id=key, owned_layers=owned, standby_layers=standbys)
        for name, key, owned, standbys in [
            ("owner", 0, [3], []),
            ("standby", 0, [5], [4]),
            ("neighbour", 0, [2], [5]),
            ("foreign", 1, [3], []),
        ]
    ]
    status = create_struct(pipelines=[create_struct(pipeline_id=0)], nodes=nodes)
    assert resolve_hosts("holders:3-4", status, (), {}, random.Random()) == ["owner", "standby"]
