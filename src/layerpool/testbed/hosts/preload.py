"""Fills each worker's disk with the layers, owned and standby, of the plans before the prefill.

With `pool.disk_gb`, it then adds what the worker's own prefetch would have loaded.
"""

from __future__ import annotations

import logging
import shutil
from collections import defaultdict
from concurrent.futures import Future, ThreadPoolExecutor, wait

from layerpool.models.files import LAYERS_DIRECTORY_NAME, ModelError, get_layer_path
from layerpool.protocol.plans import Holding
from layerpool.protocol.status import PoolStatus
from layerpool.testbed.hosts.interface import Pool
from layerpool.testbed.hosts.model_cache import get_cache_directory, preload_layer
from layerpool.testbed.hosts.pool import LocalPool
from layerpool.worker.weights.disk import HELD_LAYER_RESERVE_BYTES
from layerpool.worker.weights.prefetch import select_disk_layers

THREAD_COUNT = 8

logger = logging.getLogger(__name__)


class Preloader:
    """Selects the layers. Subclasses write them."""

    def __init__(self, pool: Pool) -> None:
        online_names = {worker.name for worker in pool.spec.workers if worker.is_online}
        self._hosts = online_names & set(pool.local_hosts)
        self._disk_bytes = pool.spec.disk_bytes
        self._layer_sizes = [file.size_bytes for file in pool.model.manifest.layers]
        self._remaining_hosts = set(self._hosts)
        self._is_closed = False
        self._submitted: set[tuple[str, int]] = set()  # host and layer
        self._assigned_layers: dict[str, list[int]] = defaultdict(list)  # by host, as last seen
        self._prefetched_layers: dict[str, list[int]] = defaultdict(list)

    @property
    def has_remaining_hosts(self) -> bool:
        """Whether a host is not in a pipeline with a plan yet."""
        return bool(self._remaining_hosts)

    def observe_status(self, status: PoolStatus) -> None:
        """Write each newly assigned layer, which a download over a limited link would delay."""
        if self._is_closed:
            return
        planned_ids = {pipeline.pipeline_id for pipeline in status.pipelines if pipeline.stages}
        tasks = []
        for node in status.nodes:
            if node.assigned_layers:  # empty while its pipeline has no leader
                self._assigned_layers[node.name] = node.assigned_layers
            if node.name in self._hosts and node.assigned_layers:
                if node.pipeline_id in planned_ids:
                    self._remaining_hosts.discard(node.name)
                layers = [
                    layer
                    for layer in node.assigned_layers
                    if (node.name, layer) not in self._submitted
                ]
                self._submitted.update((node.name, layer) for layer in layers)
                tasks += [(layer not in node.owned_layers, layer, node.name) for layer in layers]
        for _, layer, host in sorted(tasks):
            self._write_layer(host, layer)

    def fill_disks(self, status: PoolStatus) -> None:
        """Write the prefetched layers for the holdings in `status`, and wait for that."""
        for node in status.nodes:
            if self._disk_bytes and node.name in self._hosts:
                holdings = [Holding(layer) for layer in node.assigned_layers]
                sizes, limit_bytes = self._layer_sizes, self._disk_bytes
                layers = select_disk_layers(node.name, holdings, sizes, limit_bytes)
                self._prefetched_layers[node.name] = layers
                for layer in layers:
                    if (node.name, layer) not in self._submitted:
                        self._write_layer(node.name, layer)

    def close(self) -> None:
        """Stop preloading."""
        self._is_closed = True

    def _is_needed(self, host: str, layer: int) -> bool:
        return layer in self._assigned_layers[host] or layer in self._prefetched_layers[host]

    def _write_layer(self, host: str, layer: int) -> None:
        raise NotImplementedError


class LocalPreloader(Preloader):
    """`use_cache` hard-links cached files, which is safe only if nobody edits the disks."""

    def __init__(self, pool: LocalPool, use_cache: bool) -> None:
        super().__init__(pool)
        self._pool = pool
        device = pool.state_directory.stat().st_dev
        self._use_cache = use_cache and device == get_cache_directory().stat().st_dev
        self._executor = ThreadPoolExecutor(THREAD_COUNT)
        self._futures: list[Future[None]] = []

    @property
    def is_writing(self) -> bool:
        return not all(future.done() for future in self._futures)

    def fill_disks(self, status: PoolStatus) -> None:
        first_index = len(self._futures)
        super().fill_disks(status)
        wait(self._futures[first_index:])

    def close(self) -> None:
        super().close()
        self._executor.shutdown(cancel_futures=True)
        for future in self._futures:
            if not future.cancelled():
                future.result()

    def _write_layer(self, host: str, layer: int) -> None:
        self._futures.append(self._executor.submit(self._write_needed_layer, host, layer))

    def _write_needed_layer(self, host: str, layer: int) -> None:
        """Write `layer` to the disk of `host`, if it is still needed.

        After a failure, the worker downloads the layer itself.
        """
        if not self._is_needed(host, layer):
            self._submitted.discard((host, layer))
            return
        try:
            self._free_disk_space(host, layer)
            path = self._pool.get_data_directory(host)
            preload_layer(self._pool.model, layer, path, self._use_cache)
        except (ModelError, OSError) as error:
            logger.warning("cannot preload layer %d on %s: %s", layer, host, error)

    def _free_disk_space(self, host: str, layer: int) -> None:
        """Delete unneeded layers of `host` until each thread has space for one like `layer`."""
        directory = self._pool.get_data_directory(host) / LAYERS_DIRECTORY_NAME
        min_free_bytes = THREAD_COUNT * self._layer_sizes[layer] + HELD_LAYER_RESERVE_BYTES
        for index, file in enumerate(self._pool.model.manifest.layers):
            if shutil.disk_usage(self._pool.state_directory).free >= min_free_bytes:
                return
            if not self._is_needed(host, index):
                get_layer_path(directory, file).unlink(missing_ok=True)
                self._submitted.discard((host, index))
