"""The speed probe on a thread clock of any resolution."""

from types import SimpleNamespace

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

    def forward(activations, layout, cache):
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
