"""Brings the weights of assigned layers into memory: from disk, peers or the origin."""

from __future__ import annotations

import asyncio
import logging
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Literal

import numpy as np

from layerpool.environment import create_thread_pool, get_time_s
from layerpool.models.interface import Backend, ByteArray, ModelManifest
from layerpool.protocol.messages import WeightChunk, WeightRequest, WeightSources
from layerpool.protocol.status import Transfer
from layerpool.settings import Address
from layerpool.transport.connection import CONNECTION_ERRORS, Connection
from layerpool.transport.endpoint import Endpoint
from layerpool.transport.frames import Buffer
from layerpool.transport.pacing import ChunkPacer
from layerpool.transport.tasks import wait_for_event
from layerpool.worker.host import Host
from layerpool.worker.node import WorkerNode
from layerpool.worker.weight_files import WeightFiles

RETRY_DELAY_S = 0.5
CORRUPT_SOURCE_DELAY_S = 60.0
UNREACHABLE_SOURCE_DELAY_S = 60.0

Outcome = Literal["complete", "busy", "absent", "interrupted"]

logger = logging.getLogger(__name__)


@dataclass
class Download:
    """Survives a change of source or of priority, so that a transfer resumes."""

    weights: ByteArray
    completed_bytes: int = 0
    source: str = ""


class WeightLoader:
    def __init__(
        self,
        node: WorkerNode,
        host: Host,
        backend: Backend,
        manifest: ModelManifest,
        files: WeightFiles,
        endpoint: Endpoint,
        locate_weights: Callable[[int], Awaitable[WeightSources | None]],
        has_memory_for: Callable[[int], bool],
        on_layer_loaded: Callable[[], None],
    ) -> None:
        self.weights: dict[int, ByteArray] = {}
        self.downloads: dict[int, Download] = {}
        self.received_bytes = 0
        self.disk_limit_bytes = 0
        self._node = node
        self._host = host
        self._backend = backend
        self._manifest = manifest
        self._files = files
        self._endpoint = endpoint
        self._locate_weights = locate_weights
        self._has_memory_for = has_memory_for
        self._on_layer_loaded = on_layer_loaded
        self._changed = asyncio.Event()
        self._copy: asyncio.Future[None] | None = None  # of the last chunk into its download
        self._corrupt_until_s: dict[tuple[str, int], float] = {}
        self._unreachable_until_s: dict[str, float] = {}
        self._disk_writer = create_thread_pool("weight-writer")

    def get_transfers(self) -> list[Transfer]:
        return [
            Transfer(layer, "weights", d.source, d.completed_bytes, len(d.weights))
            for layer, d in self.downloads.items()
            if d.completed_bytes
        ]

    def update_layers(self) -> None:
        """Release what the node no longer holds, and reconsider the transfer order."""
        self.weights = {k: v for k, v in self.weights.items() if k in self._node.layers}
        self.downloads = {k: v for k, v in self.downloads.items() if k in self._node.holdings}
        self._changed.set()

    async def load_layers_forever(self) -> None:
        while True:
            for layer in self._get_missing_layers():
                if await self._load_layer(layer) in ("complete", "interrupted"):
                    break
            else:
                if self._files.used_bytes > self.disk_limit_bytes:
                    self._disk_writer.submit(self._files.evict_layers, self.disk_limit_bytes, ())
                await wait_for_event(self._changed, RETRY_DELAY_S)

    def _get_missing_layers(self) -> list[int]:
        return [layer for layer in self._node.holdings if layer not in self._node.layers]

    async def _load_layer(self, layer: int) -> Outcome:
        if layer not in self._node.holdings:
            return "interrupted"
        if layer not in self.downloads:
            if not self._has_memory_for(layer):
                return "busy"
            _, weights = self._host.map_array(self._manifest.layers[layer].size_bytes)
            self.downloads[layer] = Download(weights)
        download = self.downloads[layer]
        await asyncio.to_thread(self._files.scan_directory)
        if layer in self._files.layers:
            download.completed_bytes = 0
            if not await asyncio.to_thread(self._files.read_layer, layer, download.weights):
                return "busy"
        else:
            outcome = await self._download_layer(layer, download)
            if outcome != "complete":
                if not download.completed_bytes:
                    self.downloads.pop(layer, None)
                return outcome
            self._disk_writer.submit(
                self._files.write_layer,
                layer,
                download.weights,
                self.disk_limit_bytes,
                set(self._node.holdings),
            )
        if self.downloads.pop(layer, None):
            self.weights[layer] = download.weights
            self._node.add_layer(layer, self._backend.load_layer(layer, download.weights))
            self._on_layer_loaded()
        return "complete"

    async def _download_layer(self, layer: int, download: Download) -> Outcome:
        """Use the origin only if no peer can supply the layer, now or later."""
        sources = await self._locate_weights(layer)
        if sources is None:
            return "absent"
        now_s = get_time_s()
        unreachable = [p for p in sources.peers if now_s < self._unreachable_until_s.get(p[0], 0)]
        reachable = [peer for peer in sources.peers if peer not in unreachable]
        for group in (reachable, sources.fallbacks, unreachable):
            outcomes = set()
            for name, address in group:
                if get_time_s() >= self._corrupt_until_s.get((name, layer), 0):
                    outcome = await self._download_from(name, address, layer, download)
                    if outcome in ("complete", "interrupted"):
                        return outcome
                    outcomes.add(outcome)
            if "busy" in outcomes:
                return "busy"
        return "absent"

    async def _download_from(
        self, name: str, address: Address, layer: int, download: Download
    ) -> Outcome:
        download.source = name
        try:
            async with self._endpoint.connect(address, "weights") as connection:
                outcome = await self._receive_chunks(connection, layer, download)
        except CONNECTION_ERRORS as error:
            logger.info("transfer of layer %d from %r failed: %r", layer, name, error)
            self._unreachable_until_s[name] = get_time_s() + UNREACHABLE_SOURCE_DELAY_S
            outcome = "absent"
        await self._wait_for_copy()
        if outcome == "complete":
            if await asyncio.to_thread(self._files.is_valid, layer, download.weights):
                return "complete"
            logger.warning("layer %d from %r failed its checksum", layer, name)
            self._corrupt_until_s[name, layer] = get_time_s() + CORRUPT_SOURCE_DELAY_S
            download.completed_bytes = 0
            return "absent"
        return outcome

    async def _receive_chunks(
        self, connection: Connection, layer: int, download: Download
    ) -> Outcome:
        pacer, holdings = ChunkPacer(), self._node.holdings
        first_missing = self._get_missing_layers()[:1]
        while (offset := download.completed_bytes) < len(download.weights):
            assignment, is_on_disk = self._node.assignment, layer in self._files.layers
            if self.downloads.get(layer) is not download or is_on_disk or not assignment:
                return "interrupted"
            if holdings is not self._node.holdings:
                holdings = self._node.holdings
                if self._get_missing_layers()[:1] not in (first_missing, [layer]):
                    return "interrupted"
            is_urgent = holdings[layer].is_urgent
            size_bytes = min(pacer.chunk_bytes, len(download.weights) - offset)
            start_s = get_time_s()
            connection.send(WeightRequest(layer, offset, size_bytes, is_urgent))
            chunk, payload = await connection.receive_expected(WeightChunk)
            if chunk.status != "ok" or len(payload) != size_bytes:
                return "busy" if chunk.status == "busy" else "absent"
            duration_s = get_time_s() - start_s
            await self._store_chunk(download, offset, payload)
            download.completed_bytes += size_bytes
            self.received_bytes += size_bytes
            name, pacer.typical_round_trip_s = (
                connection.peer.name,
                self._endpoint.link.round_trip_s,
            )
            await asyncio.sleep(
                pacer.record_chunk(size_bytes, duration_s, is_urgent, name, assignment)
            )
        return "complete"

    async def _store_chunk(self, download: Download, offset: int, payload: Buffer) -> None:
        """Copy on a thread, while the next chunk is in transit.

        The destination's page faults would block the event loop and hold the GIL.
        """
        await self._wait_for_copy()
        destination = download.weights[offset : offset + len(payload)]
        self._copy = asyncio.get_running_loop().run_in_executor(
            None, np.copyto, destination, np.frombuffer(payload, np.uint8)
        )

    async def _wait_for_copy(self) -> None:
        if self._copy:
            await self._copy
