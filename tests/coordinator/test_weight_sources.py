"""The sources of weights that a coordinator names."""

from types import SimpleNamespace

import pytest

from layerpool.coordinator.membership.workers import WorkerRegistry
from layerpool.protocol.switches import SwitchGroup, SwitchMap


def locate_weights(switch, degraded_nodes=()):
    """Return the names of the peers and of the fallbacks for layer 0."""
    sessions = {
        name: SimpleNamespace(
            registration=SimpleNamespace(address=None, is_origin=name == "origin", switch=label),
            report=SimpleNamespace(loaded_layers={0}, disk_layers=(), is_yielding=False),
            is_responsive=True,
        )
        for name, label in {"a": "east", "b": "", "origin": ""}.items()
    }
    registry = WorkerRegistry(*[None] * 5)
    registry.sessions = sessions
    registry.switch_map = SwitchMap({"west": SwitchGroup(("a", "b"))})
    sources = registry.locate_weights(0, switch, degraded_nodes, [("main", None)])
    return {name for name, _ in sources.peers}, [name for name, _ in sources.fallbacks]


@pytest.mark.parametrize(
    ("switch", "degraded_nodes", "expected"),
    [
        ("east", (), ({"a"}, ["b", "main", "origin"])),
        ("east", ("a",), ({"b"}, ["main", "origin", "a"])),
        ("west", (), ({"b"}, ["a", "main", "origin"])),
        ("north", (), ({"a", "b"}, ["main", "origin"])),
    ],
)
def test_healthy_peers_on_the_same_switch_go_first(switch, degraded_nodes, expected):
    assert locate_weights(switch, degraded_nodes) == expected
