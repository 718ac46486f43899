"""Keeps the stored division into pipelines in step with the connected workers."""

from __future__ import annotations

import asyncio
import logging
import math
from collections.abc import Collection
from statistics import median

import msgspec

from layerpool.coordinator.membership.workers import WorkerRegistry
from layerpool.coordinator.storage.control_state import (
    LAYOUT_KEY,
    ControlState,
    get_history_key,
    get_plan_key,
    get_planner_key,
)
from layerpool.environment import get_time_s
from layerpool.gateway.router import Router
from layerpool.models.interface import ModelManifest
from layerpool.planner.division.layout import plan_pool
from layerpool.planner.estimation.layer_costs import scale_cost
from layerpool.planner.interface import PoolNodeView
from layerpool.protocol.messages import WorkerReport
from layerpool.settings import PoolSettings
from layerpool.store.interface import Store

MAX_REMOVED_PIPELINE_COUNT = 40  # three keys each; etcd allows 128 operations per commit
SETTLE_DURATION_S = 20.0  # for which all pipelines have served, before the next split
MIN_BUSY_SPLIT_PIPELINE_COUNT = 4  # a split then takes at most a fifth of the nodes
SLOW_LINK_RATIO = 0.5  # of the median rate
SLOW_LINK_DELAY_S = 60.0
"""A link counts as typical until it has been slow for this long. Workers probe at different times,
so a change of the whole network would otherwise dissolve pipelines."""
LIGHT_LOAD_STREAMS_PER_NODE = 4  # a quarter of the peak, which half of the nodes can serve
MIN_SPLIT_DELAY_S, MAX_SPLIT_DELAY_S = 120.0, 3600.0  # after a failure

logger = logging.getLogger(__name__)


class LinkRateFilter:
    def __init__(self) -> None:
        self._slow_since_s: dict[str, float] = {}

    def filter_rates(self, now_s: float, rates: dict[str, float]) -> dict[str, float]:
        """Return `rates`, with the median for the links that have only just become slow."""
        median_rate = median([rate for rate in rates.values() if rate] or [0.0])
        self._slow_since_s = {
            name: self._slow_since_s.get(name, now_s)
            for name, rate in rates.items()
            if 0 < rate < SLOW_LINK_RATIO * median_rate
        }
        return rates | {
            name: median_rate
            for name, since_s in self._slow_since_s.items()
            if now_s - since_s < SLOW_LINK_DELAY_S
        }


class SplitBackoff:
    """Delays the next split after cut links have ended a pipeline, which it could recreate."""

    def __init__(self) -> None:
        self.end_s = -math.inf
        self._delay_s = 0.0

    def record_failure(self, now_s: float) -> None:
        is_repeated = now_s < self.end_s + MAX_SPLIT_DELAY_S
        self._delay_s = (
            min(2 * self._delay_s, MAX_SPLIT_DELAY_S) if is_repeated else MIN_SPLIT_DELAY_S
        )
        self.end_s = now_s + self._delay_s


class LayoutManager:
    """One coordinator runs it at a time; compare-and-swap makes an overlap harmless."""

    def __init__(
        self,
        manifest: ModelManifest,
        settings: PoolSettings,
        store: Store,
        workers: WorkerRegistry,
        router: Router,
    ) -> None:
        self._manifest = manifest
        self._settings = settings
        self._store = store
        self._workers = workers
        self._router = router
        self._absent_since_s: dict[str, float] = {}
        self._link_filter = LinkRateFilter()
        self._split_backoff = SplitBackoff()
        self._unready_s = get_time_s()

    async def update_layout(self, state: ControlState, isolated_names: Collection[str]) -> None:
        """Divide the responsive workers into pipelines, and store a changed layout.

        `isolated_names` cannot reach their peers, so they count for no pipeline's memory.
        """
        now_s, layout = get_time_s(), state.layout
        reports = {
            name: session.report
            for name, session in self._workers.sessions.items()
            if session.is_responsive and session.report and session.report.probe
            if not session.report.has_hung_job
        }
        draining_names = {
            name
            for name, report in reports.items()
            if report.is_paused or name in state.drained_nodes
        }
        unusable_names = {
            name
            for name in draining_names
            if reports[name].is_stopped or not reports[name].owned_layers
        }.union(isolated_names)
        link_rates = self._link_filter.filter_rates(
            now_s, {name: report.link_bytes_per_s for name, report in reports.items()}
        )
        nodes = {
            name: _create_view(
                name,
                report,
                link_rates[name],
                self._workers.get_switch(name),
                name in unusable_names,
            )
            for name, report in reports.items()
        }
        if (
            not layout.next_pipeline_id  # a model change keeps it
            and len(nodes) - len(draining_names) < self._settings.min_worker_count
        ):
            return
        unready_ids = {
            pipeline_id
            for pipeline_id in layout.pipelines
            if self._router.get_pipeline_state(pipeline_id) != "serving"
        }
        if unready_ids:
            self._unready_s = now_s
        pipeline_ids = layout.get_pipeline_ids()
        self._absent_since_s = {
            name: self._absent_since_s.get(name, now_s)
            for name in pipeline_ids.keys() - nodes.keys()
        }
        idle_ids = frozenset(
            key
            for key, leader in self._router.leaders.items()
            if leader.load.running_count + leader.load.waiting_count == 0
            if not leader.load.has_detached_streams
        )
        new_layout = await asyncio.to_thread(
            plan_pool,
            layout,
            nodes,
            {name: now_s - since_s for name, since_s in self._absent_since_s.items()},
            idle_ids,
            self._manifest,
            self._settings.pipeline_count,
            draining_names | unusable_names,
            self._may_split(now_s, len(nodes)),
            {
                name: report.owned_layers
                for name, report in reports.items()
                if name in state.drained_nodes
            },
            unready_ids,
            {key: self._get_required_token_count(key) for key in layout.pipelines},
            now_s >= self._split_backoff.end_s,
        )
        # After a restore of the store, workers may know later versions, and would refuse this one.
        worker_versions = [
            report.layout_version + 1
            for name, report in reports.items()
            if report.stamp and report.stamp.pipeline_id != pipeline_ids.get(name, -1)
            if name in pipeline_ids
        ]
        # A worker in no pipeline would ignore its `Release`.
        unassigned_names = reports.keys() - pipeline_ids.keys() - set(new_layout.get_pipeline_ids())
        worker_versions += [reports[name].layout_version for name in unassigned_names]
        version = max([new_layout.version, *worker_versions])
        if version == layout.version:
            return
        new_layout = msgspec.structs.replace(new_layout, version=version)
        removed_ids = sorted(layout.pipelines.keys() - new_layout.pipelines.keys())
        if any(pipeline_ids.get(name) in removed_ids for name in isolated_names):
            self._split_backoff.record_failure(now_s)
        removed_keys = [
            get_key(pipeline_id)
            for pipeline_id in removed_ids[:MAX_REMOVED_PIPELINE_COUNT]
            for get_key in (get_plan_key, get_planner_key, get_history_key)
        ]
        if await self._store.commit(
            {LAYOUT_KEY: msgspec.json.encode(new_layout)},
            removed_keys,
            {LAYOUT_KEY: state.layout_revision},
        ):
            sizes = {key: len(members.nodes) for key, members in new_layout.pipelines.items()}
            logger.info("layout %d: node counts by pipeline %s", version, sizes)

    def _get_required_token_count(self, pipeline_id: int) -> int | None:
        """Return the cache of its streams with their growth, or None until a leader counts it."""
        leader = self._router.leaders.get(pipeline_id)
        if leader is None or (
            leader.load.has_detached_streams and not leader.load.cache_token_count
        ):
            return None
        return leader.load.cache_token_count + leader.load.growth_token_count

    def _may_split(self, now_s: float, node_count: int) -> bool:
        """Return whether the pool is settled, and its load allows another pipeline.

        The nodes of a new pipeline serve nothing until all have evacuated and loaded layers.
        """
        loads = [leader.load for leader in self._router.leaders.values()]
        stream_count = sum(load.running_count + load.waiting_count for load in loads)
        is_change_allowed = (
            len(loads) >= MIN_BUSY_SPLIT_PIPELINE_COUNT
            or stream_count <= LIGHT_LOAD_STREAMS_PER_NODE * node_count
        )
        return is_change_allowed and now_s - self._unready_s >= SETTLE_DURATION_S


def _create_view(
    name: str, report: WorkerReport, link_rate: float, switch: str, is_unusable: bool
) -> PoolNodeView:
    assert report.probe is not None
    return PoolNodeView(
        name=name,
        cost=scale_cost(report.probe.cost, 1 / report.probe.sustained_ratio),
        memory_bytes=0 if is_unusable else report.usable_memory_bytes,
        link_bytes_per_s=link_rate,
        disk_layers=report.disk_layers,
        owns_layers=bool(report.owned_layers),
        switch=switch,
    )
