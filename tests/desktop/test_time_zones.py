import math
import os
import time
from datetime import UTC, datetime

import pytest

from layerpool.desktop.config import WorkerConfig
from layerpool.desktop.limits import LimitSampler
from layerpool.desktop.schedule import ScheduleWindow

CENTRAL_EUROPE = "CET-1CEST,M3.5.0,M10.5.0/3"  # 02:00 to 03:00 is skipped or repeated
SPRING, AUTUMN = "2024-03-31", "2024-10-27"  # both at 01:00 UTC


@pytest.fixture(autouse=True)
def restore_time_zone():
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv("TZ", CENTRAL_EUROPE)
        time.tzset()
        yield
    time.tzset()


def test_running_sampler_follows_a_change_of_the_time_zone(tmp_path):
    hour = datetime.now(UTC).hour + 12
    window = ScheduleWindow(f"{(hour - 1) % 24}:00", f"{(hour + 2) % 24}:00", paused=True)
    sampler = LimitSampler(WorkerConfig(data_directory=str(tmp_path), schedule=(window,)))
    for time_zone, is_paused in [("TST0", False), ("TST-12", True), ("TST0", False)]:
        os.environ["TZ"] = time_zone
        assert sampler.sample_limits().is_paused == is_paused


@pytest.mark.parametrize(
    ("day", "utc_time", "start", "end", "expected_delay_s"),
    [
        (SPRING, "00:58", "03:00", "06:00", 120),
        (SPRING, "00:58", "02:30", "06:00", 120),
        (SPRING, "01:00", "02:30", "06:00", 0),
        (SPRING, "00:59", "01:00", "02:30", 0),
        (SPRING, "01:00", "01:00", "02:30", math.inf),
        (SPRING, "00:58", "02:10", "02:50", math.inf),
        (AUTUMN, "00:58", "03:00", "06:00", 3720),
        (AUTUMN, "00:28", "02:30", "06:00", 120),
        (AUTUMN, "01:10", "02:30", "06:00", 0),
        (AUTUMN, "00:45", "01:00", "02:30", 0),
        (AUTUMN, "01:30", "01:00", "02:30", math.inf),
    ],
)
def test_window_is_one_interval_across_daylight_saving_time(
    day, utc_time, start, end, expected_delay_s
):
    local_time = datetime.fromtimestamp(datetime.fromisoformat(f"{day}T{utc_time}Z").timestamp())
    window = ScheduleWindow(start, end, ("sun",), paused=True)
    assert window.compute_start_delay_s(local_time) == expected_delay_s
