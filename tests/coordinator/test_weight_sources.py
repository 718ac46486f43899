"""The sources of weights that a coordinator names."""

from types import SimpleNamespace

import pytest

from layerpool.coordinator.workers import WorkerRegistry

SWITCHES = {"a": "east", "b": "west", "origin": ""}


def locate_weights(switch, degraded_nodes=()):
    """Return the names of the peers and of the fallbacks for layer 0."""
    sessions = {
        name: SimpleNamespace(
            registration=SimpleNamespace(address=None, is_origin=name == "origin"),
            report=SimpleNamespace(loaded_layers={0}, disk_layers=()),
            is_responsive=True,
        )
        for name in SWITCHES
    }
    registry = SimpleNamespace(sessions=sessions, get_switch=SWITCHES.get)
    sources = WorkerRegistry.locate_weights(registry, 0, switch, degraded_nodes, [("main", None)])
    return {name for name, _ in sources.peers}, [name for name, _ in sources.fallbacks]


@pytest.mark.parametrize(
    ("switch", "degraded_nodes", "expected"),
    [
        ("east", (), ({"a"}, ["b", "main", "origin"])),
        ("east", ("a",), ({"b"}, ["main", "origin", "a"])),
        ("north", (), ({"a", "b"}, ["main", "origin"])),
    ],
)
def test_healthy_peers_on_the_same_switch_go_first(switch, degraded_nodes, expected):
    assert locate_weights(switch, degraded_nodes) == expected
