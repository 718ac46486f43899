"""Brings the weights of holdings into memory or onto the disk, and prefetches other layers."""

from __future__ import annotations

import asyncio
import math
from collections.abc import Awaitable, Callable
from functools import partial

from layerpool.environment import create_thread_pool, get_time_s
from layerpool.models.checksums import BlobChecksums, CorruptWeightsError
from layerpool.models.interface import Backend, ByteArray
from layerpool.protocol.messages import TrafficClass, WeightSources
from layerpool.protocol.status import Transfer
from layerpool.transport.endpoint import Endpoint
from layerpool.transport.link import Priority
from layerpool.transport.tasks import align_delay_s, run_concurrently, wait_for_event
from layerpool.worker.node import WorkerNode
from layerpool.worker.weights.disk import WeightDisk
from layerpool.worker.weights.download import Download, MemorySink, Outcome, WeightClient
from layerpool.worker.weights.scrubber import WeightScrubber

POLL_INTERVAL_S = 0.5
RELEASE_POLL_INTERVAL_S = 0.005
RETRY_DELAY_S = 0.5
MAX_RETRY_DELAY_S = 3.0  # reached by a layer that keeps failing
PREEMPTION_DELAY_S = 3.0  # added before a retry may interrupt another download
PREFETCH_RETRY_DELAY_S = 20.0
PREFETCH_PAUSE_S = 2.0  # for all layers, after a failure
BUSY_SEQUENCE_COUNT = 32  # from here on, layers far from the holdings are prefetched slowly
MAX_FAILURE_DURATION_S = 30.0  # then the worker reports an error
READ_STEP_BYTES = 16 * 2**20
THROTTLED_READ_BYTES_PER_S = 100e6  # at the disk's rate, page faults take a whole CPU quota
MIN_RESUMED_FILE_RATIO = 0.15  # below it, a new download is faster than reading the file afterwards
WEIGHTS_RANK_OFFSET = 0.75  # a layer's cache goes first: without a copy of it, a crash is a replay


class WeightLoader:
    """The disk and the link work concurrently, each on one layer at a time, in transfer order."""

    def __init__(
        self,
        node: WorkerNode,
        backend: Backend,
        disk: WeightDisk,
        endpoint: Endpoint,
        locate_weights: Callable[[int], Awaitable[WeightSources | None]],
        has_memory_for: Callable[[int], bool],
        is_release_pending: Callable[[], bool],
        on_layer_loaded: Callable[[], None],
    ) -> None:
        self.weights: dict[int, ByteArray] = {}
        self.downloads: dict[int, Download] = {}  # to memory, from the disk or the network
        self.client = WeightClient(endpoint)
        self.scrubber = WeightScrubber(node, disk.files, lambda layer: self.weights.get(layer))
        self.is_prefetch_enabled = True
        self.is_paused = False
        self._node = node
        self._backend = backend
        self._disk = disk
        self._files = disk.files
        self._locate_weights = locate_weights
        self._has_memory_for = has_memory_for
        self._is_release_pending = is_release_pending  # of memory for `downloads`
        self._on_layer_loaded = on_layer_loaded
        self._thread = create_thread_pool("weight-copier")
        self._read_event = asyncio.Event()
        self._download_event = asyncio.Event()
        self._retry_s: dict[int, float] = {}  # by layer
        self._failing_since_s: dict[int, float] = {}  # by layer
        self._prefetch_retry_s = -math.inf

    @property
    def error(self) -> str:
        for layer, since_s in self._failing_since_s.items():
            if get_time_s() - since_s > MAX_FAILURE_DURATION_S and self._lacks_weights(layer):
                names = ", ".join(map(repr, self.client.get_corrupt_sources(layer)))
                cause = f" (the copy from {names} failed its checksum)" if names else ""
                return (
                    f"no reachable node supplies valid weights of layer {layer}{cause}; the "
                    "origin's log and `layerpool model verify MODEL` name a damaged file"
                )
        return self._files.error

    def get_transfers(self) -> list[Transfer]:
        """Return the running downloads. Prefetches are omitted, since nothing waits for them."""
        return [
            Transfer(
                layer,
                "weights",
                next(reversed(download.sources)),
                download.completed_bytes,
                download.size_bytes,
            )
            for layer, download in (self._disk.downloads | self.downloads).items()
            if download.sources and layer in self._node.holdings
        ]

    def update_layers(self) -> None:
        """Release what the node no longer holds, and reconsider the transfer order."""
        node = self._node
        self.weights = {
            layer: weights for layer, weights in self.weights.items() if layer in node.layers
        }
        self.downloads = {
            layer: download
            for layer, download in self.downloads.items()
            if self._lacks_weights(layer)
        }
        self._failing_since_s = {
            layer: since_s
            for layer, since_s in self._failing_since_s.items()
            if layer in node.holdings
        }
        self._retry_s = {
            layer: min(time_s, get_time_s() + RETRY_DELAY_S) if layer in node.holdings else time_s
            for layer, time_s in self._retry_s.items()
        }
        self._disk.set_holdings(node.holdings.values())
        if node.assignment:
            self.client.decode_nodes = {stage.node for stage in node.plans[-1].stages}
            self.client.degraded_nodes = node.assignment.degraded_nodes
        self._read_event.set()
        self._download_event.set()

    async def load_layers_forever(self) -> None:
        await run_concurrently(
            self._read_layers_forever(),
            self._download_layers_forever(),
            self._maintain_disk(),
            self.scrubber.verify_layers_forever(),
        )

    def _lacks_weights(self, layer: int) -> bool:
        return self._node.needs_weights(layer) and layer not in self._node.layers

    def _get_priority(self, layer: int) -> Priority:
        holding = self._node.holdings.get(layer)
        if holding is None:
            return Priority(TrafficClass.PREFETCH)
        is_urgent = holding.is_urgent or layer in self._node.owned_layers
        rank = list(self._node.holdings).index(layer) + WEIGHTS_RANK_OFFSET
        if holding.has_weights and is_urgent:
            return Priority(TrafficClass.URGENT, rank)
        if holding.is_download_urgent:
            return Priority(TrafficClass.URGENT, rank + len(self._node.holdings))
        # A lost cache costs a replay; lost weights, only a download.
        rank += len(self._node.holdings) * (not holding.has_weights)
        return Priority(TrafficClass.REPAIR, rank)

    def _sort_unloaded_layers(self) -> list[int]:
        """Return the holdings that are not in memory, in the order of loading.

        Within a traffic class, started downloads finish first, whatever the order is by now.
        """

        def get_sort_key(layer: int) -> tuple[TrafficClass, int, float]:
            (traffic_class, rank), download = self._get_priority(layer), self.downloads.get(layer)
            return traffic_class, -download.completed_bytes if download else 0, rank

        layers = [layer for layer in self._node.holdings if layer not in self._node.layers]
        return sorted(layers, key=get_sort_key)

    def _fits_memory(self, layer: int) -> bool:
        return layer in self.downloads or self._has_memory_for(layer)

    def _start_download(self, layer: int) -> tuple[Download, MemorySink]:
        host, file = self._files.host, self._files.layer_files[layer]
        checksums = BlobChecksums(self._backend.list_row_ranges(layer))
        sink = MemorySink(
            host.map_array(file.size_bytes), checksums, host.create_verifier(file.digest)
        )
        self.downloads[layer] = Download(file.size_bytes, sink, self._thread)
        return self.downloads[layer], sink

    async def _wait_for_release(self) -> None:
        while self._is_release_pending():
            await asyncio.sleep(RELEASE_POLL_INTERVAL_S)

    def _add_layer(self, layer: int, download: Download) -> None:
        if self.downloads.get(layer) is download and isinstance(sink := download.sink, MemorySink):
            del self.downloads[layer]
            try:
                loaded_layer = self._backend.load_layer(layer, sink.weights, sink.checksums)
            except CorruptWeightsError:
                self._node.discard_corrupt_layer(layer)
                return
            self.weights[layer] = sink.weights
            self._node.add_layer(layer, loaded_layer)
            self._on_layer_loaded()

    # From the disk.

    async def _read_layers_forever(self) -> None:
        while True:
            for layer in filter(self._lacks_weights, self._sort_unloaded_layers()):
                if layer in self._files.layers and self._fits_memory(layer):
                    await self._read_layer(layer)
                    break
            else:
                await wait_for_event(self._read_event, align_delay_s(POLL_INTERVAL_S))

    async def _read_layer(self, layer: int) -> None:
        """Read a layer from the disk into memory, and verify it.

        One thread reads while another hashes.
        """
        download, sink = self._start_download(layer)
        await self._wait_for_release()
        start_s = get_time_s()
        for offset in range(0, download.size_bytes, READ_STEP_BYTES):
            destination = sink.weights[offset : offset + READ_STEP_BYTES]
            is_read = await asyncio.to_thread(self._files.read_range, layer, offset, destination)
            if not is_read or self.downloads.get(layer) is not download:
                break
            self._thread.submit(sink.record_range, offset, offset + len(destination))
            if self._node.name in self.client.degraded_nodes:
                await asyncio.sleep(len(destination) / THROTTLED_READ_BYTES_PER_S)
        else:
            if await download.finish():
                self._files.record_read(layer, get_time_s() - start_s)
                self._add_layer(layer, download)
            elif await asyncio.to_thread(self._files.verify_layer, layer):  # so the memory is wrong
                self._node.discard_corrupt_layer(layer)
                await asyncio.sleep(MAX_RETRY_DELAY_S)  # the next attempt may get the same pages
        if self.downloads.get(layer) is download:
            del self.downloads[layer]
            self._download_event.set()

    # From the network.

    def _select_download(self, current_layer: int | None = None) -> tuple[int, bool] | None:
        """Return the layer to download, and whether it goes to the disk."""
        now_s, assignment = get_time_s(), self._node.assignment

        def is_available(layer: int) -> bool:
            is_preempting = current_layer in self._node.holdings and layer != current_layer
            return now_s >= self._retry_s.get(layer, -math.inf) + PREEMPTION_DELAY_S * is_preempting

        for layer in self._sort_unloaded_layers():
            if layer in self._files.layers or not is_available(layer):
                continue
            file = self._disk.downloads.get(layer)
            is_resumed = file and file.completed_bytes > MIN_RESUMED_FILE_RATIO * file.size_bytes
            if self._lacks_weights(layer) and not is_resumed:
                if self._fits_memory(layer):
                    return layer, False
            elif self._disk.accepts_layer(layer):
                return layer, True
        if (
            not self.is_prefetch_enabled
            or self.is_paused
            or now_s < self._prefetch_retry_s
            or assignment is None
            or assignment.is_stopped
            or not assignment.link_bytes_per_s
            or self._node.name in assignment.degraded_nodes
        ):
            return None
        is_busy = self._node.cache.running_sequence_count >= BUSY_SEQUENCE_COUNT
        prefetch_layer = self._disk.select_prefetch_layer(is_available, is_busy)
        return None if prefetch_layer is None else (prefetch_layer, True)

    async def _download_layers_forever(self) -> None:
        while True:
            if self._select_download():
                await self._disk.scan_directory()
                self._read_event.set()
            if selection := self._select_download():
                await self._download_layer(*selection)
            else:
                await wait_for_event(self._download_event, align_delay_s(POLL_INTERVAL_S))

    async def _download_layer(self, layer: int, is_for_disk: bool) -> None:
        if is_for_disk:
            download = self._disk.get_download(layer)
        else:
            self._disk.discard_download(layer)
            download = self.downloads.get(layer) or self._start_download(layer)[0]

        def is_current() -> bool:
            return (self._disk.downloads if is_for_disk else self.downloads).get(layer) is download

        task = asyncio.create_task(self._receive_layer(layer, download))
        task.add_done_callback(lambda _: self._download_event.set())
        try:
            while not task.done():
                if not is_current() or self._select_download(layer) != (layer, is_for_disk):
                    return
                await wait_for_event(self._download_event, align_delay_s(POLL_INTERVAL_S))
        finally:
            task.cancel()
        outcome = task.result()
        is_complete = outcome is Outcome.COMPLETE and is_current()
        if is_complete and await download.finish():
            self._failing_since_s.pop(layer, None)
            self._add_layer(layer, download)
            self._read_event.set()
        else:
            if is_complete and is_current() and not download.sink.has_failed:
                self.client.record_corruption(layer, download)
                await self.client.send_rejections(layer, download)
            self._record_failure(layer, outcome)
        if is_current() and (is_complete or download.sink.has_failed or not download.sources):
            if is_for_disk:
                self._disk.discard_download(layer)
            else:
                del self.downloads[layer]

    async def _receive_layer(self, layer: int, download: Download) -> Outcome:
        if isinstance(download.sink, MemorySink):
            await self._wait_for_release()
        if (sources := await self._locate_weights(layer)) is None:
            return Outcome.FAILED
        return await self.client.download_layer(
            sources, download, partial(self._get_priority, layer)
        )

    def _record_failure(self, layer: int, outcome: Outcome) -> None:
        now_s = get_time_s()
        if layer not in self._node.holdings:
            self._retry_s[layer] = now_s + PREFETCH_RETRY_DELAY_S
            self._prefetch_retry_s = now_s + PREFETCH_PAUSE_S
            return
        if outcome is Outcome.BUSY:
            self._failing_since_s.pop(layer, None)
        else:
            self._failing_since_s.setdefault(layer, now_s)
        failing_s = now_s - self._failing_since_s.get(layer, now_s)
        self._retry_s[layer] = now_s + min(RETRY_DELAY_S + failing_s / 4, MAX_RETRY_DELAY_S)

    # To the disk.

    async def _maintain_disk(self) -> None:
        while True:
            await self._disk.enforce_limits()
            if self.downloads:  # an administrator may copy weight files in meanwhile
                await self._disk.scan_directory()
            layer = next(filter(self._disk.accepts_layer, self.weights), None)
            if layer is None:
                await asyncio.sleep(align_delay_s(POLL_INTERVAL_S))
            else:
                await self._disk.store_layer(layer, self.scrubber)
