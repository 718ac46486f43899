"""Verifies the weights that no kernel reads.

The kernels alone keep results exact. This finds a fault before a failover needs the layer.
"""

from __future__ import annotations

import asyncio
import weakref
from collections.abc import Awaitable, Callable

from layerpool.models.interface import ByteArray
from layerpool.transport.tasks import run_concurrently
from layerpool.worker.node import WorkerNode
from layerpool.worker.weights.files import WeightFiles

STEP_BYTES = 16 * 2**20
BACKGROUND_BYTES_PER_S = 16e6  # under 1% of a core
BACKGROUND_INTERVAL_S = 30.0  # between two passes over all layers

ChunkWriter = Callable[[int, ByteArray], Awaitable[None]]


class WeightScrubber:
    def __init__(
        self, node: WorkerNode, files: WeightFiles, get_weights: Callable[[int], ByteArray | None]
    ) -> None:
        self._node = node
        self._files = files
        self._get_weights = get_weights
        self._suspect_layers: set[int] = set()  # loaded before the last fault; not verified since
        self._requested_layers: set[int] = set()
        self._request_event = asyncio.Event()

    def handle_fault(self, layer: int) -> bool:
        """Return whether the changed weights of `layer` are a new memory fault.

        One fault can change several layers, so all are verified at once and count as one.
        """
        if is_new := layer not in self._suspect_layers:
            self._suspect_layers = set(self._node.layers)
            self._request_event.set()
        self._suspect_layers.discard(layer)
        return is_new

    def request_verification(self, layer: int) -> None:
        """Request a verification of `layer`, which a peer has rejected.

        The cause may also be that peer, or its other sources.
        """
        self._requested_layers.add(layer)
        self._request_event.set()

    async def verify_layers_forever(self) -> None:
        await run_concurrently(self._verify_urgent_layers(), self._verify_all_layers())

    async def verify_layer(
        self, layer: int, write_chunk: ChunkWriter | None = None, is_background: bool = False
    ) -> bool:
        """Return whether `layer` stayed in memory and matches its digest. Discard it if corrupt.

        Each chunk is hashed after `write_chunk`, so the result also applies to what that wrote.
        """
        if (weights := self._get_weights(layer)) is None:
            return False
        file = self._files.layer_files[layer]
        verifier, reference = self._files.host.create_verifier(file.digest), weakref.ref(weights)
        for offset in range(0, file.size_bytes, STEP_BYTES):
            end = min(offset + STEP_BYTES, file.size_bytes)
            if write_chunk:
                await write_chunk(offset, weights[offset:end])
            await asyncio.to_thread(verifier.add_chunk, weights[offset:end].data)
            if is_background:
                del weights  # it would keep the pages of a released layer resident
                await asyncio.sleep((end - offset) / BACKGROUND_BYTES_PER_S)
            if (weights := self._get_weights(layer)) is None or weights is not reference():
                return False
        if not (is_valid := verifier.is_valid()):
            del weights  # the reload may need its memory
            self._node.discard_corrupt_layer(layer)
        return is_valid

    async def _verify_urgent_layers(self) -> None:
        while True:
            await self._request_event.wait()
            self._request_event.clear()
            while layers := self._suspect_layers | self._requested_layers:
                layer = min(layers)
                is_requested = layer in self._requested_layers
                self._requested_layers.discard(layer)
                if not await self.verify_layer(layer) and is_requested:
                    await asyncio.to_thread(self._files.verify_layer, layer)
                self._suspect_layers.discard(layer)

    async def _verify_all_layers(self) -> None:
        while True:
            await asyncio.sleep(BACKGROUND_INTERVAL_S)
            for layer in sorted(self._node.layers):
                await self.verify_layer(layer, is_background=True)
