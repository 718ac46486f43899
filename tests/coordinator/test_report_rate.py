"""A coordinator receives a bounded number of reports from the workers that others lead."""

from unittest import mock

import msgspec
import pytest

from layerpool.coordinator.membership import workers
from layerpool.protocol.messages import MIN_REPORT_INTERVAL_S, OriginReport, WorkerReport
from layerpool.worker.follower_reports import FollowerSchedule

DURATION_S = 100


@pytest.mark.parametrize("worker_count", [24, 300, 1000])
def test_reports_of_foreign_workers_are_bounded_and_keep_them_responsive(worker_count, monkeypatch):
    now_s = 0.0
    monkeypatch.setattr(workers, "get_time_s", lambda: now_s)
    registry, schedules = workers.WorkerRegistry(None, None, None, None, None), {}
    for name in map(str, range(worker_count)):
        schedule = schedules[name] = FollowerSchedule()
        connection = mock.Mock(send=lambda message, s=schedule: s.set_interval(message.interval_s))
        registry.sessions[name] = workers.WorkerSession(name, connection, None, now_s)
    registry.limit_report_rate(set(schedules) - {"0"})
    report_counts = dict.fromkeys(schedules, 0)
    while now_s < DURATION_S:
        now_s += MIN_REPORT_INTERVAL_S
        for name, session in registry.sessions.items():
            assert session.is_responsive
            if schedules[name].take_report(OriginReport(0)):
                report_counts[name] += 1
                session.last_report_s = now_s
    assert report_counts.pop("0") == DURATION_S / MIN_REPORT_INTERVAL_S
    assert sum(report_counts.values()) <= DURATION_S * workers.MAX_FOREIGN_REPORTS_PER_S

    registry.limit_report_rate(set())  # their leader has fallen silent
    assert all(session.is_responsive for session in registry.sessions.values())
    assert all(schedule.take_report(OriginReport(0)) for schedule in schedules.values())
    now_s += 3
    assert not any(session.is_responsive for session in registry.sessions.values())


def test_change_of_state_is_reported_without_waiting_for_the_interval():
    required_names = [f.name for f in msgspec.structs.fields(WorkerReport) if f.required]
    report, schedule = WorkerReport(**dict.fromkeys(required_names)), FollowerSchedule()
    schedule.set_interval(10.0)
    assert schedule.take_report(report)
    assert not schedule.take_report(msgspec.structs.replace(report, memory_used_bytes=1))
    assert schedule.take_report(msgspec.structs.replace(report, is_paused=True))
