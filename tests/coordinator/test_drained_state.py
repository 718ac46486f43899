"""The state `drained` tells the operator that a worker can be turned off."""

from types import SimpleNamespace

import pytest

from layerpool.coordinator.status.nodes import _get_live_state


@pytest.mark.parametrize(("report", "expected_state"), [(None, "draining"), (object(), "drained")])
def test_worker_is_not_drained_before_it_has_reported_its_layers(report, expected_state):
    node = SimpleNamespace(drain_reasons=["administrator"], owned_layers=[], pipeline_id=None)
    session = SimpleNamespace(registration=SimpleNamespace(is_origin=False), report=report)
    assert _get_live_state(node, session, health=None) == expected_state
