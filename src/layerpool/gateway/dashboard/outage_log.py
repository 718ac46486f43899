"""The periods in which a gateway's pool did not serve, or the gateway itself did not run."""

from __future__ import annotations

from typing import Literal

import msgspec

MAX_OUTAGE_COUNT = 100
MAX_SAMPLE_INTERVAL_S = 3.0  # the pool's state during a longer interval is unknown


class Outage(msgspec.Struct):
    kind: Literal["not_serving", "no_data"]
    start_unix_time_s: float
    end_unix_time_s: float


class OutageLog:
    """Has every outage since `start_unix_time_s`. Its times are for display only."""

    def __init__(self, unix_time_s: float) -> None:
        self.start_unix_time_s = unix_time_s
        self.outages: list[Outage] = []
        self._last_sample_s = unix_time_s

    def record_sample(self, unix_time_s: float, is_ready: bool) -> None:
        start_s, self._last_sample_s = min(self._last_sample_s, unix_time_s), unix_time_s
        if unix_time_s - start_s > MAX_SAMPLE_INTERVAL_S:
            self._add_outage(Outage("no_data", start_s, unix_time_s))
        elif not is_ready:
            self._add_outage(Outage("not_serving", start_s, unix_time_s))

    def _add_outage(self, outage: Outage) -> None:
        last = self.outages[-1] if self.outages else None
        if last and (last.kind, last.end_unix_time_s) == (outage.kind, outage.start_unix_time_s):
            last.end_unix_time_s = outage.end_unix_time_s
        else:
            self.outages.append(outage)
        if len(self.outages) > MAX_OUTAGE_COUNT:
            self.start_unix_time_s = self.outages.pop(0).end_unix_time_s
