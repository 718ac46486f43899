"""Samples a pool's admin status during a run."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import Callable, Iterator
from typing import Any

import msgspec

from layerpool.environment import get_time_s
from layerpool.protocol.status import Cutover, NodeStatus, PipelineStatus, PoolStatus
from layerpool.testbed.admin import AdminClient, AdminError
from layerpool.testbed.reports.records import (
    CutoverRecord,
    NodeSample,
    PipelineSample,
    StatusSample,
)

POLL_INTERVAL_S = 1.0
STATISTICS_INTERVAL = 10  # samples


class StatusMonitor:
    def __init__(self, admin: AdminClient) -> None:
        self.status: PoolStatus | None = None
        self.observers: list[Callable[[PoolStatus], None]] = []
        self.interval_s = POLL_INTERVAL_S
        self.max_loop_delay_s = 0.0
        self._admin = admin
        self._encoded_samples: list[bytes] = []
        self._cutovers: dict[tuple[int, int], Cutover] = {}
        self._workers: dict[str, dict[str, Any]] = {}
        self._previous_statistics: dict[str, dict[str, float]] = {}

    async def poll_forever(self) -> None:
        while True:
            with contextlib.suppress(AdminError):
                self._add_status(await asyncio.to_thread(self._admin.get_status))
            wake_s = get_time_s() + self.interval_s
            await asyncio.sleep(self.interval_s)
            self.max_loop_delay_s = max(self.max_loop_delay_s, get_time_s() - wake_s)

    def _add_status(self, status: PoolStatus) -> None:
        self.status = status
        sample = StatusSample(
            time_s=get_time_s(),
            pipelines=[_sample_pipeline(pipeline) for pipeline in status.pipelines],
            nodes={node.name: _sample_node(node) for node in status.nodes},
        )
        if len(self._encoded_samples) % STATISTICS_INTERVAL == 0:
            sample.statistics = {node.name: node.statistics for node in status.nodes}
        self._encoded_samples.append(msgspec.msgpack.encode(sample))
        for pipeline in status.pipelines:
            for cutover in pipeline.cutovers:
                self._cutovers.setdefault((cutover.pipeline_id, cutover.epoch), cutover)
        for node in status.nodes:
            self._add_worker_metrics(node)
        for observer in self.observers:
            observer(status)

    def _add_worker_metrics(self, node: NodeStatus) -> None:
        metrics = self._workers.setdefault(node.name, {"peak_memory_bytes": 0, "statistics": {}})
        counters = dict(node.statistics)
        peak_bytes = max(node.memory_used_bytes, int(counters.pop("peak_memory_bytes", 0)))
        metrics["peak_memory_bytes"] = max(metrics["peak_memory_bytes"], peak_bytes)
        metrics["measured_link_bytes_per_s"] = node.link_bytes_per_s
        previous = self._previous_statistics.setdefault(node.name, {})
        for name, value in counters.items():
            # A counter that decreases belongs to a restarted process.
            increase = value - previous.get(name, 0) if value >= previous.get(name, 0) else value
            metrics["statistics"][name] = metrics["statistics"].get(name, 0) + increase
        previous.update(counters)

    def reset_counters(self) -> None:
        """Exclude the warm-up from the workers' counters."""
        self.max_loop_delay_s = 0.0
        for metrics in self._workers.values():
            metrics["statistics"] = {}

    def get_worker_metrics(self) -> dict[str, dict[str, Any]]:
        return {
            name: {key: value for key, value in metrics.items() if key != "statistics"}
            | metrics["statistics"]
            for name, metrics in sorted(self._workers.items())
        }

    def iterate_samples(self, start_s: float) -> Iterator[StatusSample]:
        for content in self._encoded_samples:
            sample = msgspec.msgpack.decode(content, type=StatusSample)
            sample.time_s = round(sample.time_s - start_s, 2)
            yield sample

    def list_cutovers(self, start_unix_time_s: float) -> list[CutoverRecord]:
        return [
            CutoverRecord(
                time_s=round(cutover.unix_time_s - start_unix_time_s, 3),
                epoch=cutover.epoch,
                reason=cutover.reason,
                moved_layer_count=cutover.moved_layer_count,
                pipeline_id=cutover.pipeline_id,
                is_revocation=cutover.is_revocation,
            )
            for cutover in sorted(self._cutovers.values(), key=lambda item: item.unix_time_s)
            if cutover.epoch > 1
        ]


def is_settled(status: PoolStatus | None) -> bool:
    """Whether every pipeline serves and has all of its standbys."""
    return (
        status is not None
        and bool(status.pipelines)
        and all(p.load.state == "serving" and not p.pending_layer_count for p in status.pipelines)
    )


def _sample_pipeline(pipeline: PipelineStatus) -> PipelineSample:
    return PipelineSample(
        pipeline_id=pipeline.pipeline_id,
        epoch=pipeline.epoch,
        leader=pipeline.leader,
        state=pipeline.load.state,
        running_count=pipeline.load.running_count,
        waiting_count=pipeline.load.waiting_count,
        cache_token_count=pipeline.load.cache_token_count,
        predicted_gap_s=round(pipeline.load.predicted_gap_s, 3),
        pending_layer_count=pipeline.pending_layer_count,
        preemption_count=pipeline.preemption_count,
        stages=[(stage.node, stage.start_layer, stage.end_layer) for stage in pipeline.stages],
        prompt_stages=[(s.node, s.start_layer, s.end_layer) for s in pipeline.prompt_stages],
    )


def _sample_node(node: NodeStatus) -> NodeSample:
    return NodeSample(
        state=node.state,
        speed=node.speed and round(node.speed, 3),
        memory_mb=node.memory_used_bytes // 10**6,
        link_mb_per_s=round(node.link_bytes_per_s / 1e6, 1),
        standby_layers=node.standby_layers,
        transfers=[
            (item.layer, item.kind, item.source, round(item.completed_bytes / total_bytes, 2))
            for item in node.transfers
            if (total_bytes := item.total_bytes)
        ],
        is_degraded=node.is_degraded,
    )
