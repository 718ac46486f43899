"""Serves layer weights, from a worker's memory or disk, or from the origin's model."""

from __future__ import annotations

import asyncio
import logging
from collections.abc import Callable

import numpy as np

from layerpool.environment import get_time_s
from layerpool.errors import LayerpoolError
from layerpool.models.interface import ByteArray, Model
from layerpool.protocol.messages import (
    LINK_PROBE_LAYER,
    TrafficClass,
    WeightChunk,
    WeightRejection,
    WeightRequest,
)
from layerpool.transport.chunks import ChunkSender
from layerpool.transport.connection import Connection
from layerpool.transport.frames import Buffer, ProtocolError
from layerpool.transport.link import MAX_CHUNK_BYTES, Link
from layerpool.worker.weights.files import WeightFiles

MAX_PEER_UPLOAD_COUNT = 3  # in one traffic class
UPLOAD_TIMEOUT_S = 1.0  # an upload without a request for this long no longer counts
ORIGIN_EXCLUSION_S = 3.0
MAX_MODEL_READ_COUNT = 4
"""Below the default executor's thread count, which reads of a hanging share must not exhaust."""

logger = logging.getLogger(__name__)


class WeightServer:
    """A busy answer sends the caller to other peers, so that copies spread as a tree."""

    def __init__(
        self,
        link: Link,
        get_weights: Callable[[int], ByteArray | None],
        origin_model: Model | None,
        has_current_revocations: Callable[[], bool] = lambda: True,
    ) -> None:
        """Without `has_current_revocations`, any caller may be revoked, so each one must retry."""
        self._has_current_revocations = has_current_revocations
        self.sent_bytes = 0
        self.files: WeightFiles | None = None
        self.on_rejection: Callable[[int], None] = lambda layer: None
        self._link = link
        self._get_weights = get_weights
        self._origin_model = origin_model
        self._uploads: dict[Connection, tuple[TrafficClass, float]] = {}  # with the last request
        self._origin_recipients: dict[int, tuple[str, TrafficClass, float]] = {}  # by layer
        self._model_reads = asyncio.Semaphore(MAX_MODEL_READ_COUNT)
        self._unreadable_layers: set[int] = set()  # of the origin; each is logged once

    async def serve_weights(self, connection: Connection) -> None:
        connection.select_reno()
        sender = ChunkSender(connection, self._link)
        try:
            while True:
                request, _ = await connection.receive()
                if isinstance(request, WeightRejection):
                    logger.warning(
                        "%r has rejected layer %d by its digest",
                        connection.peer.name,
                        request.layer,
                    )
                    self.on_rejection(request.layer)
                    connection.send(WeightChunk("ok"))
                    continue
                if not isinstance(request, WeightRequest):
                    raise ProtocolError(f"expected WeightRequest, got {type(request).__name__}")
                if not (request.offset >= 0 and 0 <= request.size_bytes <= MAX_CHUNK_BYTES):
                    raise ProtocolError(f"invalid range in {request}")
                if request.layer == LINK_PROBE_LAYER:
                    connection.send(WeightChunk("ok"), [bytes(request.size_bytes)])
                else:
                    await self._send_chunk(connection, sender, request)
        finally:
            self._uploads.pop(connection, None)

    async def _send_chunk(
        self, connection: Connection, sender: ChunkSender, request: WeightRequest
    ) -> None:
        is_admitted = self._has_current_revocations() and self._admit_upload(connection, request)
        if not (is_admitted and await sender.wait_for_grant(request, request.size_bytes)):
            connection.send(WeightChunk("busy"))
        elif (chunk := await self._read_chunk(request)) is None:
            connection.send(WeightChunk("absent"))
        else:
            self.sent_bytes += len(chunk)
            connection.send(WeightChunk("ok", sender.create_feedback()), [chunk])

    def _admit_upload(self, connection: Connection, request: WeightRequest) -> bool:
        now_s = get_time_s()
        upload = (connection.peer.name, request.traffic_class, now_s)
        active_classes = [
            traffic_class
            for traffic_class, time_s in self._uploads.values()
            if now_s - time_s < UPLOAD_TIMEOUT_S
        ]
        if self._origin_model:  # it sends a layer once; the recipient passes it on
            name, traffic_class, last_s = self._origin_recipients.get(request.layer, upload)
            is_taken = name != connection.peer.name and now_s - last_s < ORIGIN_EXCLUSION_S
            if is_taken and traffic_class <= request.traffic_class:
                return False
            is_full = request.has_peer_source and any(
                traffic_class <= request.traffic_class for traffic_class in active_classes
            )
        else:
            is_full = active_classes.count(request.traffic_class) >= MAX_PEER_UPLOAD_COUNT
        if is_full and connection not in self._uploads:
            return False
        self._uploads[connection] = (request.traffic_class, now_s)
        if self._origin_model:
            self._origin_recipients[request.layer] = upload
        return True

    def _read_model(self, model: Model, request: WeightRequest) -> Buffer | None:
        try:
            return model.read_weights(request.layer, request.offset, request.size_bytes)
        except (LayerpoolError, OSError) as error:
            if request.layer not in self._unreadable_layers:
                self._unreadable_layers.add(request.layer)
                logger.error("cannot serve layer %d: %s", request.layer, error)
            return None

    async def _read_chunk(self, request: WeightRequest) -> Buffer | None:
        """Return the requested range of a layer, or None if this node lacks the layer.

        No chunk is verified; the recipient checks the whole layer.
        """
        model, files = self._origin_model, self.files
        layer, offset, size_bytes = request.layer, request.offset, request.size_bytes
        layer_files = model.manifest.layers if model else files.layer_files if files else ()
        if not 0 <= layer < len(layer_files):
            return None
        if offset + size_bytes > layer_files[layer].size_bytes:
            raise ProtocolError(f"invalid range in {request}")
        if model:
            async with self._model_reads:
                return await asyncio.to_thread(self._read_model, model, request)
        if (weights := self._get_weights(layer)) is not None:
            return weights[offset : offset + size_bytes].data
        if files and layer in files.layers:
            chunk = np.empty(size_bytes, np.uint8)
            if await asyncio.to_thread(files.read_range, layer, offset, chunk):
                return chunk.data
        return None
