"""The executor's loop on the test's thread, with a virtual clock."""

import gc
import weakref
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest

from layerpool.models.interface import YIELD_INTERVAL_S
from layerpool.worker import executor as executor_module
from layerpool.worker.executor import MAX_PREEMPTION_S, Executor
from layerpool.worker.jobs import Job
from layerpool.worker.probes import speed as speed_probe
from layerpool.worker.route_sharing import MIN_PROMPT_SHARE
from tests.planner.pools import create_manifest


class VirtualLayer:
    def __init__(self, thread, duration_s):
        self._thread, self._duration_s = thread, duration_s

    def forward(self, activations, layout, cache, yield_thread, checksums=None):
        remaining_s = self._duration_s
        while yield_thread and remaining_s > YIELD_INTERVAL_S:
            self._thread.spend_cpu(YIELD_INTERVAL_S)
            remaining_s -= YIELD_INTERVAL_S
            yield_thread()
        self._thread.spend_cpu(remaining_s)


class ComputeThread:
    def __init__(self, monkeypatch):
        self.now_s = self.cpu_s = 0.0
        self.timers = []  # (time_s, function), sorted
        self.on_job_finished = lambda job: None
        loop = SimpleNamespace(call_soon_threadsafe=lambda function, *values: function(*values))
        replacements = {
            "asyncio": SimpleNamespace(get_running_loop=lambda: loop),
            "sys": mock.Mock(),
            "start_thread": mock.Mock(),
            "get_time_s": lambda: self.now_s,
            "get_thread_time_s": lambda: self.cpu_s,
            "get_process_time_s": lambda: self.cpu_s,
            "sleep": self.advance_clock,
            "create_queue": self._create_queue,
        }
        for name, value in replacements.items():
            monkeypatch.setattr(executor_module, name, value)
        self.executor = Executor(None, None, lambda job: self.on_job_finished(job), None)

    def _create_queue(self):
        items = []
        return SimpleNamespace(
            put=items.append, empty=lambda: not items, get=lambda: items.pop(0) if items else "stop"
        )

    def advance_clock(self, duration_s):
        self.now_s += duration_s
        while self.timers and self.timers[0][0] <= self.now_s:
            self.timers.pop(0)[1]()

    def spend_cpu(self, duration_s):
        self.cpu_s += duration_s
        self.advance_clock(duration_s)

    def start_job(self, layer_durations_s, min_thread_share=1.0):
        cache, microbatch = (
            SimpleNamespace(entries=None, checksums=None, is_corrupt=False),
            SimpleNamespace(next_layer=1, checksums=b""),
        )
        layers = [(VirtualLayer(self, duration_s), cache) for duration_s in layer_durations_s]
        job = Job(microbatch, layers, None, None, None, [None] * len(layers), is_last_stage=False)
        job.min_thread_share = min_thread_share
        self.executor.start_job(job)
        return job

    def run_until_idle(self):
        self.executor._process_queue()


@pytest.fixture
def thread(monkeypatch):
    return ComputeThread(monkeypatch)


@pytest.mark.parametrize("chunk_durations_s", [[0.08], [0.001] * 80])
@pytest.mark.parametrize("arrival_s", [0.0005, 0.0301, 0.05])
def test_decode_waits_at_most_one_interval(thread, chunk_durations_s, arrival_s):
    end_times_s = {}
    thread.on_job_finished = lambda job: end_times_s.update({job.is_preemptible: thread.now_s})
    thread.start_job(chunk_durations_s, MIN_PROMPT_SHARE)
    thread.timers.append((arrival_s, lambda: thread.start_job([0.01])))
    thread.run_until_idle()
    assert end_times_s[False] - 0.01 - arrival_s <= YIELD_INTERVAL_S
    assert end_times_s[True] == pytest.approx(0.09)


@pytest.mark.parametrize("share", [0.05, MIN_PROMPT_SHARE])
@pytest.mark.parametrize(("decode_s", "decode_count"), [(0.005, 2), (0.1, 2), (0.25, 1)])
def test_chunks_keep_their_share_beside_endless_decodes(thread, share, decode_s, decode_count):
    chunk_durations_s = []

    def start_next_job(job):
        if job.is_preemptible:
            chunk_durations_s.extend(job.layer_durations_s)
        if thread.now_s < 100:
            thread.start_job(job.layer_durations_s, job.min_thread_share)

    thread.on_job_finished = start_next_job
    thread.start_job([0.04, 0.04], share)
    for _ in range(decode_count):
        thread.start_job([decode_s])
    thread.run_until_idle()
    assert sum(chunk_durations_s) / thread.now_s == pytest.approx(share, abs=0.005)


def test_preemption_credit_is_bounded(thread):
    end_times_s = []
    thread.start_job([10.03], MIN_PROMPT_SHARE)
    thread.timers += [(10.0, lambda: thread.start_job([0.01]))] * 200
    thread.on_job_finished = lambda job: job.is_preemptible and end_times_s.append(thread.now_s)
    thread.run_until_idle()
    assert end_times_s[0] <= 10.01 + MAX_PREEMPTION_S + 0.03 / MIN_PROMPT_SHARE


def test_decodes_preempt_again_after_a_freeze_in_a_preempting_job(thread):
    end_times_s = {}
    thread.on_job_finished = lambda job: end_times_s.update({job.is_preemptible: thread.now_s})
    thread.start_job([5.0], MIN_PROMPT_SHARE)
    thread.timers.append((0.01, lambda: thread.start_job([0.05])))
    thread.timers.append((0.03, lambda: thread.advance_clock(60.0)))
    thread.timers.append((61.0, lambda: thread.start_job([0.01])))
    thread.run_until_idle()
    assert end_times_s[False] - 61.01 <= YIELD_INTERVAL_S


@pytest.mark.parametrize("cpu_fraction", [1.0, 0.25])
def test_durations_exclude_preempting_jobs_and_follow_cpu_fraction(thread, cpu_fraction):
    jobs = []
    thread.executor.cpu_fraction, thread.on_job_finished = cpu_fraction, jobs.append
    thread.start_job([0.02, 0.04], MIN_PROMPT_SHARE)
    thread.timers.append((0.01, lambda: thread.start_job([0.03, 0.01])))
    thread.run_until_idle()
    cpu_times_s = [
        duration_s * cpu_fraction for job in jobs for duration_s in job.layer_durations_s
    ]
    assert cpu_times_s == pytest.approx([0.03, 0.01, 0.02, 0.04])
    assert thread.cpu_s / thread.now_s == pytest.approx(cpu_fraction)


def test_cancelled_jobs_are_reported_without_their_remaining_layers(thread):
    jobs = []
    thread.on_job_finished = jobs.append
    chunk = thread.start_job([0.02] * 4, MIN_PROMPT_SHARE)

    def cancel_jobs():
        chunk.is_cancelled = thread.start_job([1.0]).is_cancelled = True

    thread.timers.append((0.01, cancel_jobs))
    thread.run_until_idle()
    assert (len(jobs), thread.now_s) == (2, pytest.approx(0.02))


def test_running_chunk_keeps_no_finished_job_alive(thread):
    references, live_jobs = [], []
    thread.start_job([0.1], MIN_PROMPT_SHARE)
    thread.timers.append((0.01, lambda: references.append(weakref.ref(thread.start_job([0.01])))))
    thread.timers.append((0.05, lambda: live_jobs.append(references[0]())))
    gc.disable()
    try:
        thread.run_until_idle()
    finally:
        gc.enable()
    assert live_jobs == [None]


@pytest.mark.parametrize("idle_s", [0.0, 0.1])
def test_long_probe_steps_yield_to_jobs(thread, monkeypatch, idle_s):
    """At 30% speed, each of the probe's two batches of 32 tokens takes 0.75 s, and a job 0.2 s."""
    token_s, executor, latencies_s = 0.007, thread.executor, []

    def forward(activations, *arguments):
        VirtualLayer(thread, 0.002 + token_s * len(activations)).forward(activations, *arguments)

    def record_latency(job):
        latencies_s.append(thread.now_s - (len(latencies_s) + 1) * interval_s)

    thread.on_job_finished = record_latency
    monkeypatch.setattr(speed_probe, "get_time_s", lambda: thread.now_s)
    monkeypatch.setattr(speed_probe, "get_thread_time_s", lambda: thread.cpu_s)
    executor._backend = SimpleNamespace(create_probe_layer=lambda: SimpleNamespace(forward=forward))
    executor._manifest, executor.cpu_fraction = create_manifest(80), 0.3
    interval_s = 0.2 + idle_s
    thread.timers += [(i * interval_s, lambda: thread.start_job([0.06])) for i in range(1, 50)]
    executor.start_probe()
    thread.run_until_idle()
    assert len(latencies_s) > 5 and max(np.diff(latencies_s, prepend=0)) < 0.1
    assert executor.probe_result.cost.token_s == pytest.approx(token_s)
    assert executor.probe_result.sustained_ratio == pytest.approx(0.3, rel=0.15)


def test_outdated_job_ends_before_its_sleep_and_the_sleep_is_not_lost(thread):
    end_times_s = []
    thread.on_job_finished = lambda job: end_times_s.append(thread.now_s)
    thread.executor.cpu_fraction = 0.001
    job = thread.start_job([0.08], MIN_PROMPT_SHARE)
    thread.timers.append((1.0, lambda: setattr(job, "is_outdated", True)))
    withdrawn_job = thread.start_job([0.01])
    withdrawn_job.try_claim()
    thread.run_until_idle()
    assert end_times_s == [pytest.approx(1.1, abs=0.3)]
    assert thread.cpu_s == pytest.approx(0.08) and thread.now_s == pytest.approx(80, abs=0.5)
