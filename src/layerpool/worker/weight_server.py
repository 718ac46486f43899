"""Serves layer weights, from a worker's memory or from the origin's model."""

from __future__ import annotations

import asyncio
from collections.abc import Callable

from layerpool.environment import get_time_s
from layerpool.models.interface import ByteArray, Model
from layerpool.protocol.messages import LINK_PROBE_LAYER, WeightChunk, WeightRequest
from layerpool.transport.connection import Connection
from layerpool.transport.frames import Buffer, ProtocolError
from layerpool.transport.pacing import MAX_CHUNK_BYTES

MAX_PEER_UPLOAD_COUNT = 2
ORIGIN_EXCLUSION_S = 3.0


class WeightServer:
    """A busy answer sends the caller to other peers, so that copies spread as a tree."""

    def __init__(
        self, get_weights: Callable[[int], ByteArray | None], origin_model: Model | None
    ) -> None:
        self.sent_bytes = 0
        self._get_weights = get_weights
        self._origin_model = origin_model
        self._uploads: set[Connection] = set()
        self._origin_recipients: dict[int, tuple[str, float]] = {}  # by layer: node, last request

    async def serve_weights(self, connection: Connection) -> None:
        try:
            while True:
                request, _ = await connection.receive_expected(WeightRequest)
                if not (request.offset >= 0 and 0 <= request.size_bytes <= MAX_CHUNK_BYTES):
                    raise ProtocolError(f"invalid range in {request}")
                if request.layer == LINK_PROBE_LAYER:
                    connection.send(WeightChunk("ok"), [bytes(request.size_bytes)])
                elif self._is_busy(connection, request):
                    connection.send(WeightChunk("busy"))
                elif (chunk := await self._read_chunk(request)) is None:
                    connection.send(WeightChunk("absent"))
                else:
                    self.sent_bytes += len(chunk)
                    connection.send(WeightChunk("ok"), [chunk])
        finally:
            self._uploads.discard(connection)

    def _is_busy(self, connection: Connection, request: WeightRequest) -> bool:
        if self._origin_model:
            now_s, name = get_time_s(), connection.peer.name
            recipient, last_s = self._origin_recipients.get(request.layer, (name, now_s))
            if recipient != name and now_s - last_s < ORIGIN_EXCLUSION_S:
                return True
            self._origin_recipients[request.layer] = (name, now_s)
        elif len(self._uploads) < MAX_PEER_UPLOAD_COUNT + request.is_urgent:
            self._uploads.add(connection)
        return not self._origin_model and connection not in self._uploads

    async def _read_chunk(self, request: WeightRequest) -> Buffer | None:
        model, offset = self._origin_model, request.offset
        if model and 0 <= request.layer < model.manifest.layer_count:
            if offset + request.size_bytes > model.manifest.layers[request.layer].size_bytes:
                raise ProtocolError(f"invalid range in {request}")
            return await asyncio.to_thread(
                model.read_weights, request.layer, offset, request.size_bytes
            )
        weights = self._get_weights(request.layer)
        return None if weights is None else weights[offset : offset + request.size_bytes].data
