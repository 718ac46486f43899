"""Counts where the compute thread's time goes, and how long rows stay on a worker."""

from __future__ import annotations

from collections import defaultdict

from layerpool.environment import get_time_s
from layerpool.protocol.routes import Route
from layerpool.worker.jobs import Job
from layerpool.worker.node import WorkerNode


class TimeUse:
    """Computation is timed exactly; waits are sampled. `docs/testbed.md` defines the counters."""

    def __init__(self, node: WorkerNode) -> None:
        self.counters_s: defaultdict[str, float] = defaultdict(float, busy_s=0.0)
        self._node = node
        self._sample_s = get_time_s()

    def record_job(self, job: Job) -> None:
        duration_s, microbatch = sum(job.layer_durations_s), job.microbatch
        route_name = microbatch.route.name.lower()
        self.counters_s["busy_s"] += duration_s
        self.counters_s[f"{route_name}_row_compute_s"] += len(microbatch.rows) * duration_s
        if microbatch.route is Route.PROMPT:
            self.counters_s["prompt_busy_s"] += duration_s

    def sample_waits(self) -> None:
        node, now_s = self._node, get_time_s()
        interval_s, self._sample_s = now_s - self._sample_s, now_s
        microbatches = node.list_microbatches()
        for microbatch in microbatches:
            name = f"{microbatch.route.name.lower()}_row_residence_s"
            self.counters_s[name] += len(microbatch.rows) * interval_s
        if node.jobs:
            return
        if microbatches:
            name = "blocked_s"
        elif node.owned_layers:
            name = "upstream_wait_s"
        else:
            name = "without_layers_s"
        self.counters_s[name] += interval_s
