"""The clocks by which stored requests expire. They ignore the wall clock. No I/O."""

from __future__ import annotations

from typing import NamedTuple

from layerpool.ledger.layout import DAY_S, Head
from layerpool.ledger.requests import Request
from layerpool.protocol.ledger import FINAL_PHASES, RequestPhase
from layerpool.settings import PoolSettings

ACTIVITY_STEPS_PER_RETENTION = 6  # a request is kept for at most one such step too long


class Retention(NamedTuple):
    interactive_s: float  # after the last activity, while the pool can generate tokens
    background_s: float  # after the end, while a coordinator runs

    @classmethod
    def from_settings(cls, settings: PoolSettings) -> Retention:
        return cls(settings.request_retention_s, settings.result_retention_days * DAY_S)

    @property
    def activity_interval_s(self) -> float:
        """The most by which a request's `activity_s` lags behind a client's use of it.

        The ledger's saves may take half of it. A gateway's reports and their timer share the rest.
        """
        return self.interactive_s / ACTIVITY_STEPS_PER_RETENTION

    @property
    def save_interval_s(self) -> float:
        return self.activity_interval_s / 2

    @property
    def report_interval_s(self) -> float:
        return self.activity_interval_s / 6


class RetentionClock:
    def __init__(self, retention: Retention, head: Head) -> None:
        self.retention = retention
        self.uptime_s = head.uptime_s
        self.serving_s = head.serving_s

    def advance_time(self, elapsed_s: float, is_serving: bool) -> None:
        self.uptime_s += elapsed_s
        self.serving_s += elapsed_s if is_serving else 0

    def record_activity(self, request: Request) -> None:
        state, logged = request.state, request.logged_state
        has_new_phase = logged is None or logged.phase is not state.phase
        if state.is_background:
            if has_new_phase and state.phase in (*FINAL_PHASES, RequestPhase.CLOSED):
                request.update_state(activity_s=self.uptime_s)
        elif has_new_phase or self.is_activity_outdated(request):
            request.update_state(activity_s=self.serving_s)

    def is_activity_outdated(self, request: Request) -> bool:
        age_s = self.serving_s - request.state.activity_s
        return not request.state.is_background and age_s > self.retention.save_interval_s

    def get_expiry_threshold_s(self, is_background: bool) -> float:
        """Return the `activity_s` below which a request has expired."""
        retention = self.retention
        if is_background:
            return self.uptime_s - retention.background_s
        return self.serving_s - retention.interactive_s - retention.activity_interval_s
