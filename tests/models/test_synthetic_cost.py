import json
import time

import numpy as np
import pytest

from layerpool.models.directory import open_model
from layerpool.models.files import ModelError
from layerpool.models.interface import YIELD_INTERVAL_S, BatchLayout
from layerpool.models.registry import create_backend
from layerpool.models.synthetic import SyntheticConfig, create_model
from layerpool.models.synthetic.cost import (
    PROFILE_POLL_INTERVAL_S,
    PROFILE_VARIABLE,
    CpuBudget,
    ProfileReader,
    SpeedProfile,
)


def test_layers_spend_the_cost_model_as_thread_cpu_time(tmp_path, monkeypatch):
    profile_path = tmp_path / "profile.json"
    profile_path.write_text(json.dumps({"speed": 0.5, "cost_scale": 1.5}))
    monkeypatch.setenv(PROFILE_VARIABLE, str(profile_path))
    config = SyntheticConfig(1, 4096, 16, 64, 64, 2.0, 0.1, 20.0, {0: 2.0})
    backend = create_backend(create_model(tmp_path, config), 1)
    layers = [
        open_model(tmp_path).load_layer(backend, 0),
        backend.create_probe_layer(),
    ]
    layout = BatchLayout(np.array([3]), np.array([5]), np.zeros((1, 1), np.int32))
    start_cpu_s = time.thread_time()
    for layer in layers * 20:
        layer.forward(np.zeros((5, 64), np.uint8), layout, np.zeros((32, 16), np.uint8))
    elapsed_cpu_s = time.thread_time() - start_cpu_s

    cost_ms = 2.0 + 0.1 * 5 + 20.0 * sum(range(3, 8)) / 1000
    expected_s = 20 * (2.0 + 1.0) * cost_ms / 1000 * 1.5 / 0.5
    statistics = backend.get_statistics()
    assert statistics["cost_model_cpu_s"] == pytest.approx(expected_s)
    assert elapsed_cpu_s >= statistics["kernel_cpu_s"] >= expected_s - 0.001


def test_preempting_calls_do_not_count_towards_the_preempted_cost():
    budget, nested_costs_s = CpuBudget(), []

    def spend_nested_time():
        nested_costs_s.append(0.002)
        budget.spend_time(0.002, time.thread_time())

    start_cpu_s = time.thread_time()
    budget.spend_time(0.1, start_cpu_s, spend_nested_time)
    expected_s = 0.1 + sum(nested_costs_s)
    assert len(nested_costs_s) >= 0.5 * 0.1 / YIELD_INTERVAL_S
    assert budget.cost_model_cpu_s == pytest.approx(expected_s)
    assert time.thread_time() - start_cpu_s >= budget.kernel_cpu_s >= expected_s - 0.001
    assert budget.kernel_cpu_s < expected_s + 0.02


def test_work_at_zero_cost_does_not_prepay_later_calls():
    budget = CpuBudget()
    budget.spend_time(0.0, time.thread_time() - 10)
    start_cpu_s = time.thread_time()
    budget.spend_time(0.05, start_cpu_s)
    assert time.thread_time() - start_cpu_s >= 0.044


def test_noise_is_redrawn_every_interval_within_its_range():
    profile = SpeedProfile(speed=0.5, speed_noise=0.1, noise_seed=3)
    speeds = [1 / profile.compute_time_factor(time_s) for time_s in range(1000)]
    assert speeds[0::2] == speeds[1::2]
    assert 0.45 <= min(speeds) < 0.455 < 0.545 < max(speeds) <= 0.55


def test_profile_is_reread_and_an_invalid_update_is_ignored(tmp_path):
    path = tmp_path / "profile.json"
    path.write_text('{"speed": 0}')
    with pytest.raises(ModelError, match="speed"):
        ProfileReader(path)
    path.write_text("{}")
    reader = ProfileReader(path)
    assert reader.get_time_factor() == 1
    for content in ('{"speed": 0.25}', '{"spe'):
        path.write_text(content)
        time.sleep(PROFILE_POLL_INTERVAL_S * 1.1)
        assert reader.get_time_factor() == 4
