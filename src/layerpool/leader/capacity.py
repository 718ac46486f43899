"""Derives the scheduler's `Capacity` from the holdings and the planner's estimates. No I/O."""

from __future__ import annotations

import math
from collections import deque
from dataclasses import replace

from layerpool.leader.epochs import EpochManager
from layerpool.leader.members import Member
from layerpool.leader.reconciler import Reconciler
from layerpool.leader.views import ViewTable
from layerpool.models.interface import ModelManifest
from layerpool.planner.interface import Decision, Routes
from layerpool.planner.memory import count_pipeline_capacity
from layerpool.planner.packing import count_max_tokens
from layerpool.planner.pipeline import PipelinePlanner
from layerpool.scheduler.scheduler import Scheduler
from layerpool.settings import QUEUED_ACTIVATION_BYTES

MAX_QUEUED_MEMORY_SHARE = 0.05  # a worker evicts standbys for it, unless that much is free
PREEMPTION_DELAY_S = 6.0
"""A lower capacity preempts only after this time, in which layers can leave instead."""


class CapacityTracker:
    """The only caller of `Scheduler.set_capacity`."""

    def __init__(
        self,
        manifest: ModelManifest,
        scheduler: Scheduler,
        epochs: EpochManager,
        views: ViewTable,
        planner: PipelinePlanner,
        reconciler: Reconciler,
    ) -> None:
        self._decision = Decision(fits=True, holdings={})  # the planner's last
        self._manifest = manifest
        self._scheduler = scheduler
        self._epochs = epochs
        self._views = views
        self._planner = planner
        self._reconciler = reconciler
        self._leaving_names: set[str] = set()  # at the last decision with an admission limit
        self._timing_key: object = None  # of the scheduler's timing, which takes 1 ms to compute
        self._memory_bytes: list[int] = []  # for which `max_token_count` is computed
        self._recent_counts: deque[tuple[float, float]] = deque()  # within `PREEMPTION_DELAY_S`

    def count_capacity(self, healthy: dict[str, Member], is_pinned: bool) -> int:
        """Return the cache entries per layer that fit beside every member's holdings."""
        nodes = (
            (member.report.usable_memory_bytes, self._reconciler.get_holdings(member, is_pinned))
            for member in healthy.values()
        )
        return count_pipeline_capacity(self._manifest, nodes)

    def update_capacity(
        self, now_s: float, healthy: dict[str, Member], is_pinned: bool = True
    ) -> None:
        """Give the scheduler the timing of the current stages and the cache that memory allows."""
        token_count = self.count_capacity(healthy, is_pinned)
        if is_pinned and not self._recent_counts:  # the previous leader's capacity is unknown
            self._recent_counts.append((now_s, math.inf))
        self._recent_counts.append((now_s, self._count_protected_entries(token_count)))
        while self._recent_counts[0][0] < now_s - PREEMPTION_DELAY_S:
            self._recent_counts.popleft()
        capacity = replace(
            self._scheduler.capacity,
            admission_token_count=token_count,
            preemption_token_count=max(count for _, count in self._recent_counts),
            max_prompt_token_count=self._count_queueable_tokens(healthy),
        )
        memory_bytes = [member.report.usable_memory_bytes for member in healthy.values()]
        if memory_bytes != self._memory_bytes:
            self._memory_bytes = memory_bytes
            max_count = count_max_tokens(self._manifest, memory_bytes)
            capacity = replace(capacity, max_token_count=max_count)
        routes = Routes(self._epochs.stages, self._epochs.prompt_stages)
        timing_key = (routes, self._planner.evaluated_at_s)
        if timing_key != self._timing_key and (timings := self._planner.get_timings(routes)):
            self._timing_key = timing_key
            prompt_timing = timings[1] if routes.prompt else None
            capacity = replace(capacity, timing=timings[0], prompt_timing=prompt_timing)
        self._scheduler.set_capacity(capacity)

    def _count_queueable_tokens(self, healthy: dict[str, Member]) -> int:
        """Return the tokens whose activations each owner of the prompt route can hold."""
        members = (healthy.get(stage.node) for stage in self._epochs.prompt_stages)
        memory_bytes = min((m.report.usable_memory_bytes for m in members if m), default=0)
        size_bytes = max(int(MAX_QUEUED_MEMORY_SHARE * memory_bytes), QUEUED_ACTIVATION_BYTES)
        return size_bytes // self._manifest.activation_bytes

    def _count_protected_entries(self, token_count: int) -> float:
        if not (self._decision.fits or token_count):  # no preemption would let a stream continue
            return math.inf
        return max(token_count, self._decision.protected_token_count)

    def record_decision(self, decision: Decision) -> None:
        """Apply the admission limit of `decision` to the scheduler.

        A drain does not wait for the growth of sequences that were admitted under its limit.
        """
        self._decision, limit = decision, decision.admission_limit
        scheduler, previous_names = self._scheduler, self._leaving_names
        first_id = scheduler.capacity.first_limited_sequence_id
        if limit is None:
            first_id, self._leaving_names = math.inf, set()
        else:
            self._leaving_names = {
                view.name for view in self._views.nodes.values() if view.is_leaving
            }
            if self._leaving_names - previous_names:
                first_id = scheduler.next_sequence_id
        scheduler.set_capacity(
            replace(scheduler.capacity, admission_limit=limit, first_limited_sequence_id=first_id)
        )

    def update_prefix_pull_time(self, healthy: dict[str, Member]) -> None:
        scheduler, token_s = self._scheduler, self._predict_prefix_pull_s(healthy)
        scheduler.set_capacity(replace(scheduler.capacity, prefix_pull_token_s=token_s))

    def _predict_prefix_pull_s(self, healthy: dict[str, Member]) -> float:
        """Return the time in which the prompt route's owners pull one token of a reused prefix."""
        duration_s = 0.0
        for stage in self._epochs.prompt_stages:
            if not (member := healthy.get(stage.node)):
                return math.inf
            cold_count = len(set(stage.layers) - self._views.get_warm_layers(member))
            size_bytes = cold_count * self._manifest.cache_bytes_per_token
            duration_s += size_bytes / max(self._views.get_link_rate(member), 1.0)
        return duration_s
