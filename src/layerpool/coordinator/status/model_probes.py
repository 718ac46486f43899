"""Has the workers measure a model that the pool does not serve."""

from __future__ import annotations

import asyncio
import itertools

from layerpool.coordinator.membership.workers import WorkerRegistry, WorkerSession
from layerpool.coordinator.status.diagnosis import USABLE_STATES
from layerpool.models.interface import ModelManifest
from layerpool.protocol.capacity import MODEL_PROBE_TIMEOUT_S, PoolCapacity, WorkerCapacity
from layerpool.protocol.messages import ModelProbeRequest, ModelProbeResult
from layerpool.protocol.status import NodeStatus
from layerpool.settings import PoolSettings


class ModelProbes:
    def __init__(self, settings: PoolSettings, workers: WorkerRegistry) -> None:
        self._settings = settings
        self._workers = workers
        self._probe_ids = itertools.count()
        self._results: dict[WorkerSession, dict[int, asyncio.Future[ModelProbeResult]]] = {}

    async def probe_model(self, manifest: ModelManifest, nodes: list[NodeStatus]) -> PoolCapacity:
        request = ModelProbeRequest(next(self._probe_ids), manifest)
        omitted_workers, sessions = {}, []
        for node in nodes:
            session = self._workers.sessions.get(node.name)
            if node.state in USABLE_STATES and node.drain_reasons:
                omitted_workers[node.name] = "draining"
            elif node.state in USABLE_STATES and session and session.report:
                sessions.append(session)
            elif not node.is_origin:
                omitted_workers[node.name] = "joining" if node.state == "spare" else node.state
        return PoolCapacity(
            workers=await asyncio.gather(
                *(self._probe_worker(session, request) for session in sessions)
            ),
            omitted_workers=omitted_workers,
            pipeline_count=self._settings.pipeline_count,
            standby_mode=self._settings.standby_mode,
        )

    def handle_result(self, session: WorkerSession, result: ModelProbeResult) -> None:
        future = self._results.get(session, {}).get(result.probe_id)
        if future and not future.done():
            future.set_result(result)

    def handle_disconnect(self, session: WorkerSession) -> None:
        for probe_id in self._results.get(session, {}):
            self.handle_result(session, ModelProbeResult(probe_id, None, "it disconnected"))

    async def _probe_worker(
        self, session: WorkerSession, request: ModelProbeRequest
    ) -> WorkerCapacity:
        futures = self._results.setdefault(session, {})
        futures[request.probe_id] = future = asyncio.get_running_loop().create_future()
        try:
            session.connection.send(request)
            result = await asyncio.wait_for(future, MODEL_PROBE_TIMEOUT_S)
        except TimeoutError:
            error = f"it sent no result within {MODEL_PROBE_TIMEOUT_S:.0f} s"
            result = ModelProbeResult(request.probe_id, None, error)
        finally:
            del futures[request.probe_id]
            if not futures:
                del self._results[session]
        assert session.report is not None
        return WorkerCapacity(
            name=session.name,
            memory_bytes=session.report.usable_memory_bytes,
            link_bytes_per_s=session.report.link_bytes_per_s,
            round_trip_s=session.report.round_trip_s,
            switch=self._workers.get_switch(session.name),
            costs=result.costs,
            error=result.error,
        )
