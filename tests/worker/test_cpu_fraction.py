from unittest import mock

import pytest

from layerpool.worker import executor as executor_module


@pytest.mark.parametrize(("new_fraction", "expected_s"), [(0.01, 99.0), (0.25, 3.0), (1.0, 0.0)])
async def test_sleep_follows_a_changed_cpu_fraction(monkeypatch, new_fraction, expected_s):
    durations_s = []

    def record_sleep(duration_s):
        durations_s.append(duration_s)
        executor.cpu_fraction = new_fraction

    monkeypatch.setattr(executor_module, "sleep", record_sleep)
    monkeypatch.setattr(executor_module, "start_thread", mock.Mock())
    monkeypatch.setattr(executor_module.sys, "setswitchinterval", mock.Mock())
    executor = executor_module.Executor(*[mock.Mock()] * 4)
    executor.cpu_fraction = 0.01
    executor._yield_cpu(1.0)
    assert sum(durations_s) == pytest.approx(expected_s, abs=0.5)


async def test_freeze_during_a_job_causes_no_sleep(monkeypatch):
    times_s, durations_s = {"wall": 0.0, "cpu": 0.0}, []

    def run_frozen_job(*_):
        times_s.update(wall=15.1, cpu=0.1)

    monkeypatch.setattr(executor_module, "run_job", run_frozen_job)
    monkeypatch.setattr(executor_module, "get_time_s", lambda: times_s["wall"])
    monkeypatch.setattr(executor_module, "get_process_time_s", lambda: times_s["cpu"])
    monkeypatch.setattr(executor_module, "sleep", durations_s.append)
    monkeypatch.setattr(executor_module, "start_thread", mock.Mock())
    monkeypatch.setattr(executor_module.sys, "setswitchinterval", mock.Mock())
    executor = executor_module.Executor(*[mock.Mock()] * 4)
    executor.cpu_fraction = 0.25
    executor.start_job(
        mock.Mock(executor_module.Job, is_preemptible=False, layer_durations_s=[0.1])
    )
    executor.stop_thread()
    executor._process_queue()
    assert sum(durations_s) == pytest.approx(0.3)


async def test_lowered_cpu_fraction_extends_no_sleep(monkeypatch):
    durations_s = []

    def record_sleep(duration_s):
        durations_s.append(duration_s)
        executor.cpu_fraction = 0.001

    monkeypatch.setattr(executor_module, "sleep", record_sleep)
    monkeypatch.setattr(executor_module, "start_thread", mock.Mock())
    monkeypatch.setattr(executor_module.sys, "setswitchinterval", mock.Mock())
    executor = executor_module.Executor(*[mock.Mock()] * 4)
    executor.cpu_fraction = 0.5
    executor._yield_cpu(1.0)
    assert sum(durations_s) == pytest.approx(1.0)
