import random
from datetime import datetime, timedelta
from itertools import pairwise
from types import SimpleNamespace

import pytest

from layerpool.desktop import limits as limits_module
from layerpool.desktop.config import WorkerConfig
from layerpool.desktop.limits import LimitSampler, compute_limits
from layerpool.desktop.memory_pressure import MAX_RECOVERY_S, MIN_RECOVERY_S, update_ceiling
from layerpool.desktop.overrides import Overrides, update_overrides
from layerpool.desktop.pool_limits import PoolLimits
from layerpool.desktop.schedule import ScheduleWindow
from layerpool.settings import RUNTIME_ALLOWANCE_BYTES, WorkerLimits

GB = 10**9
CAPS = WorkerLimits(memory_bytes=32 * GB, disk_bytes=100 * GB)
MONDAY = datetime(2024, 1, 1)
WEEKDAYS = ("mon", "tue", "wed", "thu", "fri")
NO_OVERRIDES = Overrides()


def get_limits(schedule=(), overrides=NO_OVERRIDES, ceiling_bytes=1000 * GB, **offset):
    local_time = MONDAY + timedelta(**offset)
    return compute_limits(CAPS, schedule, overrides, ceiling_bytes, local_time, drain_lead_s=300)


def test_caps_apply_without_other_inputs():
    assert get_limits() == CAPS


@pytest.mark.parametrize(
    ("offset", "memory_gb", "cpu_fraction"),
    [
        ({"hours": 8, "minutes": 54, "seconds": 59}, 32, 1.0),
        ({"hours": 8, "minutes": 55}, 8, 1.0),
        ({"hours": 9}, 8, 0.25),
        ({"hours": 17, "minutes": 59}, 8, 0.25),
        ({"hours": 18}, 32, 1.0),
        ({"days": 5, "hours": 12}, 32, 1.0),
    ],
)
def test_memory_cap_starts_early_and_cpu_cap_starts_on_time(offset, memory_gb, cpu_fraction):
    window = ScheduleWindow("09:00", "18:00", WEEKDAYS, memory_gb=8, cpu_fraction=0.25)
    assert get_limits([window], **offset) == WorkerLimits(memory_gb * GB, 100 * GB, cpu_fraction)


@pytest.mark.parametrize(
    ("window", "offset", "is_paused"),
    [
        (("22:00", "06:00", ("sun",)), {"hours": 5}, True),
        (("22:00", "06:00", ("sun",)), {"hours": 6}, False),
        (("22:00", "06:00", ("mon",)), {"hours": 5}, False),
        (("00:00", "24:00", ("tue",)), {"hours": 23, "minutes": 54}, False),
        (("00:00", "24:00", ("tue",)), {"hours": 23, "minutes": 56}, True),
        (("00:00", "24:00", ("tue",)), {"days": 2}, False),
    ],
)
def test_window_and_drain_lead_cross_midnight(window, offset, is_paused):
    assert get_limits([ScheduleWindow(*window, paused=True)], **offset).is_paused is is_paused


def test_tightest_of_overlapping_windows_applies_and_none_raises_a_cap():
    schedule = [ScheduleWindow("00:00", "24:00", memory_gb=size) for size in (64, 4, 16)]
    assert get_limits(schedule).memory_bytes == 4 * GB
    assert get_limits(schedule[:1]).memory_bytes == 32 * GB


def test_override_replaces_the_cap_but_not_the_schedule_or_memory_pressure():
    overrides = Overrides(memory_bytes=48 * GB)
    window = ScheduleWindow("00:00", "24:00", memory_gb=8, paused=True)
    assert get_limits(overrides=overrides).memory_bytes == 48 * GB
    assert get_limits(overrides=overrides, ceiling_bytes=20 * GB).memory_bytes == 20 * GB
    assert get_limits([window], overrides) == WorkerLimits(
        8 * GB, 100 * GB, is_paused=True, pause_reason="schedule", pause_timeout_s=0
    )


def test_owners_pause_stops_sooner_than_the_lead_of_a_scheduled_one():
    schedule = [ScheduleWindow("00:02", "06:00", paused=True)]
    limits = get_limits(schedule)
    assert (limits.pause_reason, limits.pause_timeout_s) == ("schedule", 120)
    limits = get_limits(schedule, Overrides(is_paused=True))
    assert (limits.pause_reason, limits.pause_timeout_s) == ("owner", 20)


def simulate_ceilings(lendable_samples):
    """Return the ceiling after each sample; samples are one second apart."""
    state = None
    ceilings = []
    for time_s, allocatable_bytes in enumerate(lendable_samples):
        state = update_ceiling(state, int(allocatable_bytes), time_s)
        assert state.ceiling_bytes <= max(allocatable_bytes, RUNTIME_ALLOWANCE_BYTES)
        ceilings.append(state.ceiling_bytes)
    return ceilings


def get_rise_times(ceilings):
    return [index + 1 for index, (old, new) in enumerate(pairwise(ceilings)) if new > old]


def test_ceiling_falls_at_once_and_rises_after_the_recovery_time():
    ceilings = simulate_ceilings([50 * GB] * 10 + [10 * GB] * 10 + [50 * GB] * 100)
    assert ceilings[10] == 9 * GB
    assert get_rise_times(ceilings) == [20 + MIN_RECOVERY_S]
    assert ceilings[-1] == ceilings[0]


def test_noise_does_not_change_the_ceiling():
    generator = random.Random(1)
    samples = [30 * GB * generator.uniform(0.95, 1.05) for _ in range(7200)]
    assert len(set(simulate_ceilings(samples))) == 1


def test_periodic_pressure_stops_raising_the_ceiling():
    cycle = [10 * GB] * 120 + [50 * GB] * 180
    ceilings = simulate_ceilings([50 * GB] + cycle * 48)
    assert len(get_rise_times(ceilings)) == 2


def test_backoff_resets_after_a_long_period_without_pressure():
    short_cycle = [10 * GB] * 10 + [50 * GB] * 200
    samples = [50 * GB] + short_cycle * 2 + [50 * GB] * int(MAX_RECOVERY_S) + short_cycle
    assert get_rise_times(simulate_ceilings(samples))[-1] == len(samples) - 200 + MIN_RECOVERY_S


def test_ceiling_never_falls_below_the_runtime_allowance():
    assert simulate_ceilings([GB, 0, 0])[1:] == [RUNTIME_ALLOWANCE_BYTES] * 2


def test_sampler_follows_memory_pressure(tmp_path, monkeypatch):
    samples = iter([20 * GB, 5 * GB])
    monkeypatch.setattr(limits_module, "measure_allocatable_bytes", lambda *_: next(samples))
    sampler = LimitSampler(WorkerConfig(data_directory=str(tmp_path), memory_gb=10))
    assert sampler.sample_limits().memory_bytes == 10 * GB
    assert sampler.sample_limits().memory_bytes == 4.5 * GB


def test_sampler_keeps_a_pause_when_the_overrides_file_is_corrupted(tmp_path, caplog):
    sampler = LimitSampler(WorkerConfig(data_directory=str(tmp_path)))
    assert not sampler.sample_limits().is_paused
    update_overrides(tmp_path, is_paused=True)
    assert sampler.sample_limits().is_paused
    (tmp_path / "overrides.json").write_text("{")
    assert sampler.sample_limits().is_paused
    assert sampler.sample_limits().is_paused
    assert caplog.text.count("keeping the previous overrides") == 1


@pytest.mark.parametrize(("minutes", "expected_timeout_s"), [(-3, 300), (1.75, 15), (2, 0), (9, 0)])
def test_paused_window_stops_computation_at_its_start(minutes, expected_timeout_s):
    limits = get_limits([ScheduleWindow("00:02", "06:00", paused=True)], minutes=minutes)
    assert (limits.is_paused, limits.pause_timeout_s) == (True, expected_timeout_s)


@pytest.mark.parametrize(
    ("samples_gb", "expected_gb"),
    [
        (([40] * 70 + [60] * 70) * 5 + [1] + [60] * 61, 2),
        ([2.1], 2),
        ([1.99] + [2.1] * 61, 2),
        (([1] + [60] * 61) * 2, 0.9),
    ],
    ids=["changes above the cap", "first sample", "small gain", "repeated pressure"],
)
def test_only_memory_below_the_cap_is_pressure(tmp_path, monkeypatch, samples_gb, expected_gb):
    samples, times_s = iter(samples_gb), iter(range(len(samples_gb)))
    monkeypatch.setattr(limits_module, "measure_allocatable_bytes", lambda *_: next(samples) * GB)
    monkeypatch.setattr(limits_module, "time", SimpleNamespace(monotonic=lambda: next(times_s)))
    sampler = LimitSampler(WorkerConfig(data_directory=str(tmp_path), memory_gb=2))
    assert [sampler.sample_limits() for _ in samples_gb][-1].memory_bytes == expected_gb * GB


@pytest.mark.parametrize(
    ("window_gb", "override_gb", "ceiling_gb", "pool_gb", "expected_gb"),
    [
        (8, None, 99, None, 32),
        (99, 8, 99, None, 32),
        (99, None, 8, None, 32),
        (8, 40, 99, None, 40),
        (8, None, 99, 16, 32),
    ],
)
def test_temporary_caps_withhold_memory(window_gb, override_gb, ceiling_gb, pool_gb, expected_gb):
    limits = compute_limits(
        CAPS,
        [ScheduleWindow("00:00", "24:00", memory_gb=window_gb)],
        Overrides(memory_bytes=override_gb and override_gb * GB),
        ceiling_gb * GB,
        MONDAY,
        0,
        PoolLimits(memory_gb=pool_gb),
    )
    assert (limits.memory_bytes, limits.withheld_memory_bytes) == (8 * GB, (expected_gb - 8) * GB)
