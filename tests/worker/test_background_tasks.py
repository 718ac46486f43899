"""A task that shares the compute thread with jobs, on a virtual clock."""

import pytest

from layerpool.models.interface import YIELD_INTERVAL_S
from layerpool.worker.executor import BACKGROUND_SHARE
from layerpool.worker.route_sharing import MIN_PROMPT_SHARE
from tests.worker.test_preemption import ComputeThread


@pytest.fixture
def thread(monkeypatch):
    return ComputeThread(monkeypatch)


def start_task(thread, duration_s):
    """Return a list to which the task appends the time of its end."""
    end_times_s = []

    def run_task(yield_thread):
        for _ in range(round(duration_s / YIELD_INTERVAL_S)):
            thread.spend_cpu(YIELD_INTERVAL_S)
            yield_thread()
        end_times_s.append(thread.now_s)

    thread.executor.start_background_task(run_task)
    return end_times_s


@pytest.mark.parametrize("arrival_s", [0.0005, 0.1, 1.0])
def test_job_waits_at_most_one_interval(thread, arrival_s):
    job_times_s = []
    thread.on_job_finished = lambda job: job_times_s.append(thread.now_s)
    task_times_s = start_task(thread, 3.0)
    thread.timers.append((arrival_s, lambda: thread.start_job([0.01])))
    thread.run_until_idle()
    assert job_times_s[0] - 0.01 - arrival_s <= YIELD_INTERVAL_S
    assert task_times_s == [pytest.approx(3.01)]


@pytest.mark.parametrize("min_thread_share", [1.0, MIN_PROMPT_SHARE])
@pytest.mark.parametrize("job_s", [0.005, 0.1, 0.25])
def test_task_gets_its_share_beside_endless_jobs(thread, job_s, min_thread_share):
    end_times_s = start_task(thread, 3.0)
    thread.on_job_finished = lambda job: end_times_s or thread.start_job([job_s], min_thread_share)
    thread.start_job([job_s], min_thread_share)
    thread.run_until_idle()
    assert 3.0 / end_times_s[0] == pytest.approx(BACKGROUND_SHARE, abs=0.005)


def test_tasks_run_one_after_another(thread):
    first_times_s, second_times_s = start_task(thread, 0.3), start_task(thread, 0.6)
    thread.run_until_idle()
    assert first_times_s + second_times_s == pytest.approx([0.3, 0.9])


def test_task_obeys_the_cpu_fraction(thread):
    thread.executor.cpu_fraction = 0.25
    end_times_s = start_task(thread, 0.3)
    thread.run_until_idle()
    assert end_times_s == [pytest.approx(1.2)]


def test_error_of_a_job_does_not_reach_the_task(thread):
    errors, end_times_s = [], start_task(thread, 0.3)
    thread.executor._on_error = errors.append
    thread.start_job([None])
    thread.run_until_idle()
    assert [type(error) for error in errors] == [TypeError]
    assert len(end_times_s) == 1
