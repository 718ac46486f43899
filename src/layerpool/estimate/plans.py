"""Runs the planner's search for a pipeline that does not exist yet."""

from __future__ import annotations

import numpy as np

from layerpool.estimate.costs import PoolCosts
from layerpool.models.interface import ModelManifest
from layerpool.planner.cost_model import CostModel
from layerpool.planner.estimation.load import Load
from layerpool.planner.estimation.network import NetworkEstimator
from layerpool.planner.interface import CacheDemand, NodeView, PipelineView, Routes
from layerpool.planner.parameters import PlannerParameters
from layerpool.planner.replanning import Replanner, run_step_without_limit
from layerpool.planner.snapshot import Snapshot
from layerpool.planner.target import Target
from layerpool.protocol.capacity import WorkerCapacity
from layerpool.settings import StandbyMode


class PlannedPipeline:
    """Its nodes have every layer on their disks, so no transfer affects the choice of a plan."""

    def __init__(
        self, manifest: ModelManifest, workers: list[WorkerCapacity], standby_mode: StandbyMode
    ) -> None:
        self.manifest, self.workers = manifest, workers
        self._standby_mode = standby_mode
        self._parameters = PlannerParameters()
        layers = frozenset(range(manifest.layer_count))
        nodes = {
            worker.name: NodeView(
                name=worker.name,
                memory_bytes=worker.memory_bytes,
                link_bytes_per_s=worker.link_bytes_per_s,
                is_leaving=False,
                loaded_layers=frozenset(),
                disk_layers=layers,
                cache_backlogs={},
                round_trip_s=worker.round_trip_s,
                switch=worker.switch,
            )
            for worker in workers
        }
        self._view = PipelineView(
            nodes=nodes,
            stages=(),
            needs_recovery=True,
            pinned_holdings={},
            demand=CacheDemand(),
            is_rebalancing_enabled=True,
        )
        self._network = NetworkEstimator(self._parameters)
        self._network.record_view(0.0, self._view)

    def create_model(self, costs: PoolCosts, load: Load) -> CostModel:
        layer_factors = np.ones((2, self.manifest.layer_count))
        layer_factors[:, -1] += costs.sampling_factor
        names = list(self._view.nodes)
        return CostModel(
            parameters=self._parameters,
            manifest=self.manifest,
            cost=costs.cost,
            load=load,
            layer_factors=layer_factors,
            nodes=names,
            node_factors=costs.node_factors,
            link_rates=np.array([self._network.get_link_rate(name) for name in names]),
            has_slow_port=np.array([self._network.has_slow_port(name) for name in names]),
            topology=self._network.get_topology(names),
            is_degraded=np.zeros(len(names), np.bool_),
            round_trip_s=self._network.round_trip_s,
            standby_count=int(self._standby_mode == "warm" and len(names) > 1),
        )

    def search_routes(self, model: CostModel, token_count: int) -> Routes:
        """Return the first plan of a leader that leaves space for `token_count` cache entries."""
        is_usable = np.ones(len(self.workers), np.bool_)
        snapshot = Snapshot(self._view, model, self._standby_mode, is_usable, token_count)
        target = Target(self._parameters)
        target.record_snapshot(0.0, snapshot, True)
        replanner = Replanner(target, self._parameters)
        replanner.start_search()
        while replanner.is_searching and not target.routes.decode:
            replanner.advance_search(run_step_without_limit)
        return target.routes
