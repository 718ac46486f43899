"""The speed probe on a thread clock of any resolution."""

from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from layerpool.protocol.measurements import LayerCost
from layerpool.worker.probes import speed as speed_probe
from tests.planner.pools import create_manifest

COST = LayerCost(1.5e-3, 9e-5, 1.5e-8)


@pytest.mark.parametrize("share", [1.0, 0.3])
@pytest.mark.parametrize("tick_s", [1e-9, 0.015625])
def test_probe_measures_the_cost_and_the_share(monkeypatch, tick_s, share):
    clock = SimpleNamespace(cpu_s=0.0)

    def get_time_s():
        """The thread runs for `share` of each period of 100 ms."""
        period_count, remainder_s = divmod(clock.cpu_s, 0.1 * share)
        return 0.1 * period_count + remainder_s

    def forward(activations, layout, cache, yield_thread):
        clock.cpu_s += COST.predict_duration_s(len(activations), layout.attended_token_count)

    monkeypatch.setattr(speed_probe, "get_time_s", get_time_s)
    monkeypatch.setattr(speed_probe, "get_thread_time_s", lambda: clock.cpu_s // tick_s * tick_s)
    backend = SimpleNamespace(create_probe_layer=lambda: SimpleNamespace(forward=forward))
    probe = speed_probe.SpeedProbe(backend, create_manifest(80))
    while (result := probe.run_step(1)) is None:
        pass
    assert result.cost.predict_duration_s(32, 22_400) == pytest.approx(
        COST.predict_duration_s(32, 22_400), rel=0.02
    )
    assert result.sustained_ratio == pytest.approx(share, rel=0.1)


def test_probe_separates_the_cost_of_reading_experts(monkeypatch):
    expected, clock = LayerCost(2e-3, 4e-4, 1.5e-8, 0.06, 8 / 128), SimpleNamespace(time_s=0.0)

    def forward(activations, layout, cache, yield_thread):
        distinct_count, token_count = len(np.unique(activations, axis=0)), len(activations)
        clock.time_s += expected.predict_duration_s(token_count, layout.attended_token_count)
        clock.time_s += expected.predict_expert_s(distinct_count)
        clock.time_s -= expected.predict_expert_s(token_count)

    for name in ("get_time_s", "get_thread_time_s"):
        monkeypatch.setattr(speed_probe, name, lambda: clock.time_s)
    backend = SimpleNamespace(create_probe_layer=lambda: SimpleNamespace(forward=forward))
    config = {"expert_count": 128, "active_expert_count": 8}
    probe = speed_probe.SpeedProbe(
        backend, msgspec.structs.replace(create_manifest(80), config=config)
    )
    while (result := probe.run_step(1)) is None:
        pass
    actual = msgspec.structs.astuple(result.cost)
    assert actual == pytest.approx(msgspec.structs.astuple(expected), rel=0.01)
