"""One coordinator's picture of the pool's health, for `status`, refusals and the log."""

from __future__ import annotations

import logging
from collections import Counter
from itertools import chain

from msgspec.structs import replace

from layerpool.coordinator.membership.node_directory import NodeDirectory
from layerpool.coordinator.membership.workers import WorkerRegistry
from layerpool.coordinator.status.diagnosis import (
    STORE_UNAVAILABLE,
    USABLE_STATES,
    diagnose_clones,
    diagnose_outage,
    list_warnings,
)
from layerpool.coordinator.status.nodes import describe_nodes
from layerpool.coordinator.storage.control_state import ControlState
from layerpool.coordinator.storage.lease import Lease
from layerpool.environment import get_time_s
from layerpool.gateway.router import Router
from layerpool.models.interface import ModelManifest
from layerpool.protocol.messages import CoordinatorReport, MemberStatus
from layerpool.protocol.status import Diagnosis, NodeStatus, PipelineStatus

LOG_DELAY_S = 2.0
"""A failover or a restart passes through several causes, which are not worth a line each."""

logger = logging.getLogger(__name__)


class PoolMonitor:
    def __init__(
        self,
        manifest: ModelManifest,
        min_worker_count: int,
        workers: WorkerRegistry,
        directory: NodeDirectory,
        router: Router,
        lease: Lease,
    ) -> None:
        self._manifest = manifest
        self._min_worker_count = min_worker_count
        self._workers = workers
        self._directory = directory
        self._router = router
        self._lease = lease
        self._outage: Diagnosis | None = None
        self._logged_outage: Diagnosis | None = None
        self._changed_s = 0.0

    def describe_pool(
        self,
        state: ControlState,
        reports: list[CoordinatorReport],
        members: dict[str, MemberStatus],
    ) -> tuple[list[NodeStatus], Diagnosis | None, list[Diagnosis]]:
        """Return the nodes, the cause of an outage if there is one, and warnings."""
        healths = {name: health for report in reports for name, health in report.healths.items()}
        isolated_names = get_isolated_names(reports)
        records = self._directory.records
        nodes = describe_nodes(state, self._workers.sessions, records, healths, members)
        if not self._lease.is_valid(self._lease.lease_id):
            return nodes, STORE_UNAVAILABLE, []
        # A worker asks its leader for weights, which knows no other coordinator's files.
        missing_layers: set[int] = set()
        if all(node.state != "origin" for node in nodes):
            missing_layers.update(
                *(report.missing_layers for report in reports if report.pipelines)
            )
        if self._router.is_ready:
            if missing_layers:
                self._mark_only_weight_holders(nodes, missing_layers)
            return nodes, None, list_warnings(nodes, isolated_names, not missing_layers)
        if missing_layers:
            missing_layers.difference_update(*self._get_weight_layers().values())
        states = [self._router.get_pipeline_state(key) for key in state.layout.pipelines]
        min_worker_count = 1 if state.layout.next_pipeline_id else self._min_worker_count
        outage = diagnose_outage(
            self._manifest, nodes, isolated_names, states, min_worker_count, missing_layers
        )
        return nodes, outage, list(diagnose_clones(nodes))

    def _get_weight_layers(self) -> dict[str, frozenset[int]]:
        """Return the layers whose weights each connected worker can supply."""
        return {
            name: session.report.loaded_layers | session.report.disk_layers
            for name, session in self._workers.sessions.items()
            if session.is_responsive and session.report
        }

    def _mark_only_weight_holders(self, nodes: list[NodeStatus], missing_layers: set[int]) -> None:
        layers = {name: held & missing_layers for name, held in self._get_weight_layers().items()}
        holder_counts = Counter(chain.from_iterable(layers.values()))
        for node in nodes:
            if any(holder_counts[layer] == 1 for layer in layers.get(node.name, ())):
                node.loss_effect, node.survives_loss = "outage", False

    def log_outage(self, outage: Diagnosis | None) -> None:
        """Call this periodically; it logs each cause that lasts, and its end."""
        if self._workers.is_store_refused:  # which `StoreGuard` logs, with its remedy
            return
        if outage != self._outage:
            self._outage, self._changed_s = outage, get_time_s()
        elif outage != self._logged_outage and get_time_s() - self._changed_s >= LOG_DELAY_S:
            self._logged_outage = outage
            if outage is None:
                logger.info("the pool serves")
            else:
                level = logging.INFO if outage.cause == "loading" else logging.WARNING
                logger.log(level, "the pool does not serve: %s", outage)


def get_isolated_names(reports: list[CoordinatorReport]) -> set[str]:
    return {
        name for report in reports for name, health in report.healths.items() if health.is_isolated
    }


def refine_pipeline_state(pipeline: PipelineStatus, nodes: list[NodeStatus]) -> PipelineStatus:
    """Return `pipeline`, as `unavailable` if it lacks memory while a worker is unusable.

    A leader knows only that memory is short, not that the cause is a missing worker.
    """
    workers = (node for node in nodes if not node.is_origin)
    states = {node.state for node in workers if node.pipeline_id in (pipeline.pipeline_id, None)}
    if pipeline.load.state == "insufficient_memory" and not states.issubset(USABLE_STATES):
        return replace(pipeline, load=replace(pipeline.load, state="unavailable"))
    return pipeline
