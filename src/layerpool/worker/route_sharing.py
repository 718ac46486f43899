"""Divides the compute thread between decodes and the prompts that yield to them. No I/O."""

from __future__ import annotations

import math

import numpy as np

from layerpool.protocol.messages import Microbatch
from layerpool.protocol.routes import MIN_PROMPT_SHARE
from layerpool.worker.jobs import Job

DECODE_BACKLOGS_S, DEFERRED_SHARES = (0.1, 0.3, 1.0, 1.3), (0.5, 0.15, 0.15, 0.05)
"""Deferred rows get what the decodes can afford, because the leader issues no prefill meanwhile."""
MAX_THROTTLED_SHARE = 0.15  # of deferred rows
BACKGROUND_SLICE_S = 0.08
"""Only between jobs can a short prompt go first, or a cache grow for a waiting decode."""
MAX_QUEUED_DECODE_S, MAX_DECODE_SLICE_S = 0.1, 0.25
"""A cutover cannot reroute a job, so a long one is sliced, and created only when it can start."""
MAX_JOB_COUNT = 2
"""Of each kind. With one prepared ahead, the compute thread does not wait for the event loop."""


class RouteSharing:
    """On a decode owner, one background job runs at a time, and the other jobs preempt it."""

    def __init__(self) -> None:
        self.is_decode_owner = False  # in any live plan
        self.is_throttled = False
        self._deferred_share = 0.0  # 0 while no rows are deferred
        self._prompt_layer_s = [math.inf] * 2  # of one layer in the last such job, by `is_short`
        self._decode_layer_s = 1e-9  # the same in the last other job

    def get_min_thread_share(self, microbatch: Microbatch) -> float:
        if not (microbatch.is_background and self.is_decode_owner):
            return 1.0
        share = self._deferred_share or MIN_PROMPT_SHARE
        # A job keeps its share, and a throttled one outlasts the backlog that justified it.
        return min(share, MAX_THROTTLED_SHARE) if self.is_throttled else share

    def select_end_layer(
        self, microbatch: Microbatch, stage_end_layer: int, jobs: list[Job]
    ) -> int | None:
        """Return the end layer of the next job of `microbatch`, or None if it waits for `jobs`."""
        job_count = sum(job.microbatch.is_background == microbatch.is_background for job in jobs)
        layer_count = stage_end_layer - microbatch.next_layer
        is_full = job_count >= MAX_JOB_COUNT
        if not microbatch.is_background:
            is_full |= job_count > 0 and layer_count * self._decode_layer_s > MAX_QUEUED_DECODE_S
            layer_count = int(MAX_DECODE_SLICE_S / self._decode_layer_s)
        elif (
            self.is_decode_owner
            or not microbatch.is_short
            or any(job.is_preemptible for job in jobs)
        ):
            layer_s = self._prompt_layer_s[microbatch.is_short]
            is_full, layer_count = job_count > 0, int(BACKGROUND_SLICE_S / layer_s)
        if is_full:
            return None
        return min(microbatch.next_layer + max(layer_count, 1), stage_end_layer)

    def record_job(self, job: Job, pending: list[Microbatch], backlog_s: float) -> None:
        """Record a job's duration per layer, and update the share of deferred rows.

        `backlog_s` is the time that the queued decodes will take.
        """
        layer_s = max(sum(job.layer_durations_s), 1e-9) / len(job.layers)
        if job.microbatch.is_background:
            self._prompt_layer_s[job.microbatch.is_short] = layer_s
        else:
            self._decode_layer_s = layer_s
        self._deferred_share = 0.0
        if any(microbatch.is_deferred for microbatch in pending):
            self._deferred_share = float(np.interp(backlog_s, DECODE_BACKLOGS_S, DEFERRED_SHARES))
