"""Decides when a worker reports to the coordinators that do not lead its pipeline."""

from __future__ import annotations

from dataclasses import dataclass

from layerpool.environment import get_random
from layerpool.protocol.messages import MIN_REPORT_INTERVAL_S, Message, WorkerReport


@dataclass
class FollowerSchedule:
    """For one connection. Reports are offered every `MIN_REPORT_INTERVAL_S`."""

    _interval_count: int = 1  # offers for each periodic report
    _remaining_count: int = 0
    _sent_summary: object = None

    def set_interval(self, interval_s: float) -> None:
        """Set the interval between reports, with a random phase.

        The random phase keeps the workers of a pool from reporting at the same instant.
        """
        self._interval_count = max(round(interval_s / MIN_REPORT_INTERVAL_S), 1)
        self._remaining_count = get_random().randint(1, self._interval_count)

    def take_report(self, report: Message) -> bool:
        """Return whether to send `report`: periodically, and at once after a change of state."""
        self._remaining_count -= 1
        summary = _summarize_report(report)
        if self._remaining_count > 0 and summary == self._sent_summary:
            return False
        self._remaining_count, self._sent_summary = self._interval_count, summary
        return True


def _summarize_report(report: Message) -> object:
    """Return what decides a node's listed state, and its assignment to a pipeline."""
    if not isinstance(report, WorkerReport):
        return None
    return (
        report.stamp and report.stamp.pipeline_id,
        report.probe is None,
        report.memory_limit_bytes,
        bool(report.owned_layers),
        report.is_paused and (report.pause_reason, report.pause_end_delay_s is None),
        report.is_stopped,
        report.is_yielding,
        report.error,
    )
