"""Weekly windows of local time in which the worker has lower caps."""

import math
import re
from collections.abc import Iterable, Iterator
from datetime import datetime, time, timedelta
from typing import Annotated, Literal, get_args

import msgspec

from layerpool.settings import RUNTIME_ALLOWANCE_BYTES

Gigabytes = Annotated[float, msgspec.Meta(ge=0, le=1e6)]
MemoryGigabytes = Annotated[float, msgspec.Meta(ge=RUNTIME_ALLOWANCE_BYTES / 1e9, le=1e6)]
CpuFraction = Annotated[float, msgspec.Meta(gt=0, le=1)]
MegabitsPerSecond = Annotated[float, msgspec.Meta(ge=1, le=1e6)]
Day = Literal["mon", "tue", "wed", "thu", "fri", "sat", "sun"]

DAYS: tuple[Day, ...] = get_args(Day)


def _parse_time(key: str, text: str) -> timedelta:
    if not re.fullmatch(r"([01]?[0-9]|2[0-3]):[0-5][0-9]|24:00", text):
        raise ValueError(f"`{key}` is {text!r}, expected HH:MM from 00:00 to 24:00")
    hours, minutes = text.split(":")
    return timedelta(hours=int(hours), minutes=int(minutes))


def _compute_unix_time_s(local_time: datetime) -> float:
    """Convert `local_time` to Unix time.

    A time that daylight saving time skips is reached when the clock jumps over it.
    """
    while datetime.fromtimestamp(local_time.timestamp()) != local_time:
        local_time += timedelta(minutes=1)
    return local_time.timestamp()


class ScheduleWindow(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """Starts on each of `days`. If `end` is before `start`, it ends on the next day."""

    start: str
    end: str
    days: Annotated[tuple[Day, ...], msgspec.Meta(min_length=1)] = DAYS
    paused: bool = False
    memory_gb: MemoryGigabytes | None = None
    cpu_fraction: CpuFraction | None = None
    network_mbit_s: MegabitsPerSecond | None = None

    def __post_init__(self) -> None:
        if _parse_time("start", self.start) == _parse_time("end", self.end):
            raise ValueError("`start` equals `end`; a whole day is 00:00 to 24:00")
        if not (self.paused or self.memory_gb or self.cpu_fraction or self.network_mbit_s):
            raise ValueError(
                "the window sets none of `paused`, `memory_gb`, `cpu_fraction` and `network_mbit_s`"
            )

    def is_active(self, local_time: datetime, lead_s: float = 0.0) -> bool:
        """Return whether `local_time` is in the window, or up to `lead_s` before it.

        `lead_s` is a day at most.
        """
        return self.compute_start_delay_s(local_time) <= lead_s

    def compute_start_delay_s(self, local_time: datetime) -> float:
        """Return 0 inside the window, and infinity unless it starts today or tomorrow."""
        now_s = local_time.timestamp()
        start_s, _ = next(self.list_intervals_s(local_time, day_count=1), (math.inf, math.inf))
        return max(start_s - now_s, 0.0)

    def list_intervals_s(
        self, local_time: datetime, day_count: int
    ) -> Iterator[tuple[float, float]]:
        """Yield the Unix times of the occurrences that have not ended, up to `day_count` ahead.

        In an hour that repeats, a window starts at the first occurrence and ends at the second.
        """
        start_offset = _parse_time("start", self.start)
        end_offset = _parse_time("end", self.end)
        if end_offset < start_offset:
            end_offset += timedelta(days=1)
        today = datetime.combine(local_time.date(), time())
        now_s = local_time.timestamp()
        for midnight in (today + timedelta(days=offset) for offset in range(-1, day_count + 1)):
            if DAYS[midnight.weekday()] in self.days:
                start_s = _compute_unix_time_s(midnight + start_offset)
                end_s = _compute_unix_time_s((midnight + end_offset).replace(fold=1))
                if max(start_s, now_s) < end_s:
                    yield start_s, end_s


def compute_pause_end_s(
    schedule: Iterable[ScheduleWindow], local_time: datetime, lead_s: float
) -> float | None:
    """Return the Unix time at which the present pause ends; None without a pause, or an end.

    A window that starts within `lead_s` of another one's end continues its pause.
    """
    windows = (window for window in schedule if window.paused)
    intervals_s = (
        interval for window in windows for interval in window.list_intervals_s(local_time, 9)
    )
    now_s = pause_end_s = local_time.timestamp()
    for start_s, end_s in sorted(intervals_s):
        if start_s - lead_s <= pause_end_s:
            pause_end_s = max(pause_end_s, end_s)
    return pause_end_s if 0 < pause_end_s - now_s < timedelta(days=8).total_seconds() else None
