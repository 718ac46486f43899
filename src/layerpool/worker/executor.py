"""The compute thread: runs jobs, and probes that yield to them."""

from __future__ import annotations

import asyncio
import contextlib
import sys
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from layerpool.environment import (
    BlockingQueue,
    create_queue,
    get_process_time_s,
    get_thread_time_s,
    get_time_s,
    sleep,
    start_thread,
)
from layerpool.models.interface import Backend, ModelManifest, YieldCallback
from layerpool.protocol.measurements import ProbeResult
from layerpool.worker.jobs import Job, run_job
from layerpool.worker.probes.speed import SpeedProbe

GIL_SWITCH_INTERVAL_S = 0.0005
MAX_SLEEP_S = 0.25  # after which a raised `cpu_fraction` or a new plan takes effect
MAX_PREEMPTION_S = 0.3
"""A preemptible job that has had more than its share may then wait for this long at a time."""
MAX_PREEMPTION_DEBT_S = 0.6
"""Bounds a negative credit: short jobs cannot repay their waits, and a wait may span a freeze."""
BACKGROUND_SHARE = 0.1
SPEED_PROBE_SHARE = 0.02  # it runs when a slowdown has left the token gap no margin


class BackgroundTask(NamedTuple):
    run: Callable[[YieldCallback], None]
    min_thread_share: float  # that it gets although jobs are waiting


class _Stopwatch:
    def __init__(self) -> None:
        self._start_s, self._start_cpu_s = get_time_s(), get_process_time_s()

    def read_times_s(self) -> tuple[float, float]:
        """Return the elapsed time, and the busy part of it, which excludes a freeze."""
        elapsed_s = get_time_s() - self._start_s
        return elapsed_s, min(elapsed_s, get_process_time_s() - self._start_cpu_s)


class Executor:
    def __init__(
        self,
        backend: Backend,
        manifest: ModelManifest,
        on_job_finished: Callable[[Job], None],
        on_error: Callable[[BaseException], None],
        on_long_sleep: Callable[[], None] = lambda: None,
    ) -> None:
        self.cpu_fraction = 1.0
        self.probe_result: ProbeResult | None = None
        self.remaining_sleep_s = 0.0
        self._on_long_sleep = on_long_sleep  # runs on the event loop
        self._unpaid_busy_s = 0.0  # of a sleep that an outdated job has interrupted
        self._backend = backend
        self._manifest = manifest
        self._on_job_finished = on_job_finished
        self._on_error = on_error
        self._loop = asyncio.get_running_loop()
        self._queue: BlockingQueue[Job | BackgroundTask | str] = create_queue()
        self._postponed: deque[Job | BackgroundTask | str] = deque()  # taken during another item
        self._preemption_credit_s = MAX_PREEMPTION_S  # jobs preempt another while it is positive
        self._is_preemptible_job_queued = False
        self._is_probing = False
        sys.setswitchinterval(GIL_SWITCH_INTERVAL_S)
        start_thread(self._run_thread, "compute")

    def start_job(self, job: Job) -> None:
        if job.is_preemptible:
            self._is_preemptible_job_queued = True
        self._queue.put(job)

    def start_probe(self) -> None:
        if not self._is_probing:
            self._is_probing = True
            self._queue.put(BackgroundTask(self._run_probe, SPEED_PROBE_SHARE))

    def start_background_task(self, task: Callable[[YieldCallback], None]) -> None:
        """Queue `task` for the compute thread, at `BACKGROUND_SHARE`.

        `task` must call its argument every few milliseconds, and share no state with jobs.
        """
        self._queue.put(BackgroundTask(task, BACKGROUND_SHARE))

    def stop_thread(self) -> None:
        self._queue.put("stop")

    def _run_thread(self) -> None:
        try:
            self._process_queue()
        except Exception as error:
            with contextlib.suppress(RuntimeError):  # the event loop has closed
                self._loop.call_soon_threadsafe(self._on_error, error)

    def _process_queue(self) -> None:
        while True:
            item = self._postponed.popleft() if self._postponed else self._queue.get()
            if isinstance(item, Job):
                busy_s = self._run_outermost_job(item)
                del item  # it would keep the weights of released layers resident until the next job
                self._yield_cpu(busy_s)
            elif isinstance(item, BackgroundTask):
                self._run_background_task(item)
            else:
                return

    def _run_probe(self, yield_thread: YieldCallback) -> None:
        probe = SpeedProbe(self._backend, self._manifest)
        probe_index = self.probe_result.probe_index + 1 if self.probe_result else 1
        while (result := probe.run_step(probe_index, yield_thread)) is None:
            pass
        self._is_probing, self.probe_result = False, result

    def _run_background_task(self, task: BackgroundTask) -> None:
        stopwatch, credit_s = _Stopwatch(), 0.0  # jobs go first while it is positive
        later_items: list[BackgroundTask | str] = []

        def yield_thread() -> None:
            nonlocal stopwatch, credit_s
            elapsed_s, busy_s = stopwatch.read_times_s()
            self._yield_cpu(busy_s)
            credit_s += elapsed_s * (1 / task.min_thread_share - 1)
            credit_s = min(credit_s, MAX_PREEMPTION_S)
            while credit_s > 0 and not self._is_idle():
                item = self._postponed.popleft() if self._postponed else self._queue.get()
                if not isinstance(item, Job):
                    later_items.append(item)
                    continue
                stopwatch = _Stopwatch()
                try:
                    self._yield_cpu(self._run_outermost_job(item))
                except Exception as error:  # `task` would take it for its own
                    self._loop.call_soon_threadsafe(self._on_error, error)
                credit_s = max(credit_s - stopwatch.read_times_s()[0], -MAX_PREEMPTION_S)
            stopwatch = _Stopwatch()

        task.run(yield_thread)
        self._postponed += later_items

    def _is_idle(self) -> bool:
        return self._queue.empty() and not self._postponed

    def _run_outermost_job(self, job: Job) -> float:
        """Run `job` unless it was withdrawn, and return the thread's busy time.

        A preemptible job's wait in the queue counts as preemption.
        """
        if job.is_preemptible:
            self._is_preemptible_job_queued = False
        if not job.try_claim():
            return 0.0
        duration_s, busy_s = self._run_timed_job(job)
        if job.is_preemptible:
            self._add_preemption_credit(job, duration_s)
        elif self._is_preemptible_job_queued:
            self._spend_preemption_credit(duration_s)
        return busy_s

    def _run_timed_job(self, job: Job) -> tuple[float, float]:
        """Run and report `job`, and return the elapsed and the busy time since its last yield.

        The elapsed time is divided among the layers by their CPU time. A wait for the GIL or the
        CPU then slows the node, and is not charged to one layer.
        """
        stopwatch, duration_s, preempted_cpu_s = _Stopwatch(), 0.0, 0.0

        def yield_thread() -> None:
            nonlocal stopwatch, duration_s, preempted_cpu_s
            (elapsed_s, busy_s), start_cpu_s = stopwatch.read_times_s(), get_thread_time_s()
            duration_s += elapsed_s + self._compute_sleep_s(busy_s)
            self._yield_cpu(busy_s, job)
            self._add_preemption_credit(job, elapsed_s)
            self._run_preempting_jobs(job)
            preempted_cpu_s += get_thread_time_s() - start_cpu_s
            stopwatch = _Stopwatch()

        run_job(
            job,
            lambda: get_thread_time_s() - preempted_cpu_s,
            yield_thread if job.is_preemptible else None,
        )
        elapsed_s, busy_s = stopwatch.read_times_s()
        duration_s += elapsed_s + self._compute_sleep_s(busy_s)
        cpu_times_s = [max(cpu_s, 1e-9) for cpu_s in job.layer_durations_s]
        scale = duration_s / max(sum(cpu_times_s), 1e-9)
        job.layer_durations_s = [cpu_s * scale for cpu_s in cpu_times_s]
        self._loop.call_soon_threadsafe(self._on_job_finished, job)
        return elapsed_s, busy_s

    def _add_preemption_credit(self, job: Job, duration_s: float) -> None:
        credit_s = self._preemption_credit_s + duration_s * (1 / job.min_thread_share - 1)
        self._preemption_credit_s = min(credit_s, MAX_PREEMPTION_S)

    def _spend_preemption_credit(self, duration_s: float) -> None:
        credit_s = self._preemption_credit_s - duration_s
        self._preemption_credit_s = max(credit_s, -MAX_PREEMPTION_DEBT_S)

    def _run_preempting_jobs(self, job: Job) -> None:
        while self._preemption_credit_s > 0 and not self._unpaid_busy_s and not self._queue.empty():
            item = self._queue.get()
            if not isinstance(item, Job) or item.is_preemptible:
                self._postponed.append(item)
            elif item.try_claim():
                duration_s, busy_s = self._run_timed_job(item)
                del item
                self._yield_cpu(busy_s, job)
                self._spend_preemption_credit(duration_s)

    def _compute_sleep_s(self, busy_s: float) -> float:
        return busy_s * (1 / self.cpu_fraction - 1)

    def _yield_cpu(self, busy_s: float, running_job: Job | None = None) -> None:
        """Sleep for `cpu_fraction`, without delaying a new plan by more than `MAX_SLEEP_S`.

        An outdated `running_job` ends first, and waiting jobs are withdrawn by `on_long_sleep`.
        A lower `cpu_fraction` extends no sleep, since the leader knows only the reported one.
        """
        busy_s, self._unpaid_busy_s = busy_s + self._unpaid_busy_s, 0.0
        total_s, slept_s = self._compute_sleep_s(busy_s), 0.0
        while (remaining_s := min(self._compute_sleep_s(busy_s), total_s) - slept_s) > 0:
            if remaining_s > MAX_SLEEP_S and running_job and running_job.is_outdated:
                self._unpaid_busy_s = busy_s * remaining_s / (remaining_s + slept_s)
                break
            self.remaining_sleep_s = remaining_s
            if slept_s:
                self._loop.call_soon_threadsafe(self._on_long_sleep)
            sleep(min(remaining_s, MAX_SLEEP_S))
            slept_s += MAX_SLEEP_S
        self.remaining_sleep_s = 0.0
