"""The compute thread: runs jobs, and speed probes in the time between them."""

from __future__ import annotations

import asyncio
import contextlib
import queue
import statistics
import sys
import threading
import time
from collections.abc import Callable

import numpy as np

from layerpool.models.interface import BLOCK_TOKEN_COUNT, Backend, BatchLayout, ModelManifest
from layerpool.protocol.measurements import LayerCost, ProbeResult
from layerpool.worker.jobs import Job, run_job

GIL_SWITCH_INTERVAL_S = 0.0005
PROBE_DURATION_S = 0.5
PROBE_ROW_COUNT = 16
PROBE_CONTEXT_TOKENS = 2048


class SpeedProbe:
    """Times three batch shapes that separate the per-batch, per-token and per-context cost.

    The thread has work throughout a probe, so its CPU time over the elapsed time is the share
    that it can sustain. Short bursts alone would run at full speed under any quota.
    """

    def __init__(self, backend: Backend, manifest: ModelManifest) -> None:
        position = min(PROBE_CONTEXT_TOKENS, manifest.max_context_tokens) - 2
        self._layouts = [
            _create_probe_layout(1, 1, 0),
            _create_probe_layout(PROBE_ROW_COUNT, 2, 0),
            _create_probe_layout(PROBE_ROW_COUNT, 2, position),
        ]
        self._layer = backend.create_probe_layer()
        self._activations = np.zeros((2 * PROBE_ROW_COUNT, manifest.activation_bytes), np.uint8)
        slot_count = PROBE_ROW_COUNT * BLOCK_TOKEN_COUNT
        self._cache = np.zeros((slot_count, manifest.cache_bytes_per_token), np.uint8)
        self._durations_s: list[float] = []
        self._start_s, self._start_cpu_s = time.perf_counter(), time.thread_time()

    @property
    def has_expired(self) -> bool:
        return time.perf_counter() - self._start_s >= PROBE_DURATION_S

    def run_step(self, probe_index: int) -> ProbeResult | None:
        """Run one batch, and return the result if it was the last."""
        layout = self._layouts[len(self._durations_s) % 3]
        start_cpu_s = time.thread_time()
        self._layer.forward(self._activations[: len(layout.token_rows)], layout, self._cache)
        self._durations_s.append(time.thread_time() - start_cpu_s)
        if not self.has_expired or len(self._durations_s) < 3:
            return None
        share = (time.thread_time() - self._start_cpu_s) / (time.perf_counter() - self._start_s)
        single_s, wide_s, deep_s = (statistics.median(self._durations_s[i::3]) for i in range(3))
        token_s = max(wide_s - single_s, 1e-6) / (2 * PROBE_ROW_COUNT - 1)
        context_s = max(deep_s - wide_s, 0.0) / self._layouts[2].attended_token_count
        cost = LayerCost(max(single_s - token_s, 1e-6), token_s, context_s)
        return ProbeResult(probe_index, cost, min(max(share, 0.01), 1.0))


def _create_probe_layout(row_count: int, token_count: int, position: int) -> BatchLayout:
    """Give each row one block, repeated over its whole context."""
    block_count = (position + token_count) // BLOCK_TOKEN_COUNT + 1
    tables = np.repeat(np.arange(row_count, dtype=np.int32)[:, None], block_count, axis=1)
    return BatchLayout(np.full(row_count, position), np.full(row_count, token_count), tables)


class Executor:
    def __init__(
        self,
        backend: Backend,
        manifest: ModelManifest,
        on_job_finished: Callable[[Job], None],
        on_error: Callable[[BaseException], None],
    ) -> None:
        self.cpu_fraction = 1.0
        self.probe_result: ProbeResult | None = None
        self._backend = backend
        self._manifest = manifest
        self._on_job_finished = on_job_finished
        self._on_error = on_error
        self._loop = asyncio.get_running_loop()
        self._queue: queue.SimpleQueue[Job | str] = queue.SimpleQueue()
        sys.setswitchinterval(GIL_SWITCH_INTERVAL_S)
        threading.Thread(target=self._run_thread, name="compute", daemon=True).start()

    def start_job(self, job: Job) -> None:
        self._queue.put(job)

    def start_probe(self) -> None:
        self._queue.put("probe")

    def stop_thread(self) -> None:
        self._queue.put("stop")

    def _run_thread(self) -> None:
        try:
            self._process_queue()
        except Exception as error:
            with contextlib.suppress(RuntimeError):  # the event loop has closed
                self._loop.call_soon_threadsafe(self._on_error, error)

    def _process_queue(self) -> None:
        probe: SpeedProbe | None = None
        probe_count = 0
        while True:
            if probe and (self._queue.empty() or probe.has_expired):
                start_s = time.perf_counter()
                if result := probe.run_step(probe_count + 1):
                    self.probe_result, probe, probe_count = result, None, probe_count + 1
                self._yield_cpu(time.perf_counter() - start_s)
                continue
            item = self._queue.get()
            if isinstance(item, Job):
                duration_s = self._run_timed_job(item)
                self._loop.call_soon_threadsafe(self._on_job_finished, item)
                del item  # it would keep the weights of released layers resident until the next job
                self._yield_cpu(duration_s)
            elif item == "probe":
                probe = probe or SpeedProbe(self._backend, self._manifest)
            else:
                return

    def _run_timed_job(self, job: Job) -> float:
        """Divide the elapsed time among the layers by their CPU time, and return it.

        A wait for the GIL or the CPU then slows the node, and is not charged to one layer.
        """
        start_s = time.perf_counter()
        run_job(job, time.thread_time)
        duration_s = time.perf_counter() - start_s
        cpu_times_s = [max(cpu_s, 1e-9) for cpu_s in job.layer_durations_s]
        scale = duration_s / max(sum(cpu_times_s), 1e-9) / self.cpu_fraction
        job.layer_durations_s = [cpu_s * scale for cpu_s in cpu_times_s]
        return duration_s

    def _yield_cpu(self, busy_s: float) -> None:
        if self.cpu_fraction < 1:
            time.sleep(busy_s * (1 / self.cpu_fraction - 1))
