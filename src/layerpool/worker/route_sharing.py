"""Divides the compute thread between decodes and the prompts that yield to them. No I/O."""

from __future__ import annotations

import math

import numpy as np

from layerpool.protocol.messages import Microbatch
from layerpool.worker.jobs import Job

MIN_PROMPT_SHARE = 0.15
DECODE_BACKLOGS_S, DEFERRED_SHARES = (0.1, 0.3, 1.0, 1.3), (0.5, 0.15, 0.15, 0.05)
"""Deferred rows get what the decodes can afford, because the leader issues no prefill meanwhile."""
SLICE_DURATION_S = 0.01
MAX_QUEUED_DECODE_S, MAX_DECODE_SLICE_S = 0.1, 0.25
"""A cutover cannot reroute a job, so a long one is sliced, and created only when it can start."""


class RouteSharing:
    """Decode jobs go first. A background microbatch runs in slices of whole layers between them."""

    def __init__(self) -> None:
        self.is_decode_owner = False  # in any live plan
        self._prompt_credit_s = 0.0  # while positive, the next slice precedes all decode jobs
        self._prompt_layer_s = math.inf  # duration of one layer in the last background job
        self._decode_layer_s = 1e-9  # the same in the last other job

    def get_rank(self, microbatch: Microbatch) -> tuple[bool, int]:
        return microbatch.is_background != (self._prompt_credit_s > 0), microbatch.microbatch_id

    def select_end_layer(
        self, microbatch: Microbatch, stage_end_layer: int, jobs: list[Job]
    ) -> int | None:
        """Return the end layer of the next job of `microbatch`, or None if it waits for `jobs`."""
        if not microbatch.is_background:
            duration_s = (stage_end_layer - microbatch.next_layer) * self._decode_layer_s
            is_busy = any(not job.microbatch.is_background for job in jobs)
            if is_busy and duration_s > MAX_QUEUED_DECODE_S:
                return None
            layer_count = max(1, int(MAX_DECODE_SLICE_S / self._decode_layer_s))
            return min(microbatch.next_layer + layer_count, stage_end_layer)
        if not self.is_decode_owner:
            return stage_end_layer
        if any(job.microbatch.is_background or self._prompt_credit_s <= 0 for job in jobs):
            return None
        layer_count = max(
            1, int(max(SLICE_DURATION_S, self._prompt_credit_s) / self._prompt_layer_s)
        )
        return min(microbatch.next_layer + layer_count, stage_end_layer)

    def record_job(self, job: Job, queued: list[Microbatch], backlog_s: float) -> None:
        """`backlog_s` is the time that the decodes among `queued` will take."""
        duration_s = max(sum(job.layer_durations_s), 1e-9)
        if job.microbatch.is_background:
            self._prompt_layer_s = duration_s / len(job.layers)
            self._prompt_credit_s = max(self._prompt_credit_s, 0.0) - duration_s
            return
        self._decode_layer_s = duration_s / len(job.layers)
        if any(microbatch.is_background for microbatch in queued):
            share = MIN_PROMPT_SHARE
            if any(microbatch.is_deferred for microbatch in queued):
                share = float(np.interp(backlog_s, DECODE_BACKLOGS_S, DEFERRED_SHARES))
            self._prompt_credit_s += duration_s * share / (1 - share)
        else:
            self._prompt_credit_s = min(self._prompt_credit_s, 0.0)
