"""Enforces the worker's memory limit when the leader's assignment does not, or not in time."""

from __future__ import annotations

import gc
import logging

from layerpool.environment import get_time_s
from layerpool.models.checksums import ROW_CHECKSUM_BYTES
from layerpool.protocol.epochs import get_owned_layers
from layerpool.settings import QUEUED_ACTIVATION_BYTES, RUNTIME_ALLOWANCE_BYTES
from layerpool.transport.heap import HEAP_TRIM_INTERVAL_S, trim_heap
from layerpool.worker.cache.paged import PagedCache
from layerpool.worker.host import Host
from layerpool.worker.node import WorkerNode
from layerpool.worker.pages import HUGE_PAGE_BYTES
from layerpool.worker.weights.loader import WeightLoader

STANDBY_EVICTION_DELAY_S = 2.0
OWNED_EVICTION_DELAY_S = 8.0
LOW_MEMORY_RATIO = 0.02  # of the limit; with less free, no free block stays resident
MIN_TRIMMED_BLOCK_COUNT = 64
MAX_PREPARED_BLOCK_COUNT = 128
TRIM_STEP_BYTES = 32 * 2**20  # splitting their huge pages blocks the event loop for up to 28 ms
MAX_TRIM_DURATION_S = 0.03  # of one turn of the event loop; whole huge pages take 1 ms a step
MAX_RUNTIME_BYTES = 0.7 * RUNTIME_ALLOWANCE_BYTES  # resident besides weights and cache
MAX_EXCESS_BYTES = 0.1 * RUNTIME_ALLOWANCE_BYTES  # that the cache may take of the allowance
MAX_CHECKSUM_BYTES = RUNTIME_ALLOWANCE_BYTES // 10  # that the cache's checksums may take of it
MIN_HEADROOM_BYTES = 0.2 * RUNTIME_ALLOWANCE_BYTES  # between the resident size and the limit

logger = logging.getLogger(__name__)


class MemoryGuard:
    def __init__(
        self, node: WorkerNode, loader: WeightLoader, layer_sizes: list[int], host: Host
    ) -> None:
        self.limit_bytes = 0
        self._met_limit_bytes = 0  # the last limit that weights and cache were within
        self._host = host
        self._node = node
        self._loader = loader
        self._layer_sizes = layer_sizes
        self._within_limit_s = 0.0
        self._unblocked_s = 0.0  # when no stopped pipeline last waited for this node's memory
        self._trimmed_s = 0.0

    @property
    def checksum_bytes(self) -> int:
        """The memory outside the allowance for the checksums of a cache that fills the limit."""
        cache = self._node.cache
        size_bytes = ROW_CHECKSUM_BYTES if cache.compute_checksums else 0
        entry_count = (self.limit_bytes - RUNTIME_ALLOWANCE_BYTES) // (
            cache.entry_bytes + size_bytes
        )
        return max(entry_count * size_bytes - MAX_CHECKSUM_BYTES, 0)

    @property
    def spare_workspace_bytes(self) -> int:
        """What a kernel may take beside the allowance. A preempting job has its own workspace."""
        return max(self._get_free_bytes() - self._host.get_unreleased_bytes(), 0) // 4

    def limit_runtime_memory(self, now_s: float, resident_bytes: int) -> None:
        """Trim the heap. Collect garbage, which stalls the stage, only near the allowance."""
        is_near_allowance = resident_bytes - self._get_used_bytes() > MAX_RUNTIME_BYTES
        if is_due := now_s - self._trimmed_s > HEAP_TRIM_INTERVAL_S:
            self._trimmed_s = now_s
            if is_near_allowance:
                gc.collect()
        if is_due or is_near_allowance:
            trim_heap()

    def is_release_pending(self) -> bool:
        """Return whether counted memory that is not resident yet needs dropped layers' pages."""
        unreleased_bytes = self._host.get_unreleased_bytes()
        return unreleased_bytes > 0 and unreleased_bytes > self._get_free_bytes()

    def release_pages_for_write(self, size_bytes: int) -> None:
        """Release `size_bytes` of dropped layers' pages on this thread, if the limit is near.

        Jobs and pushes do not wait for the release thread, which overloaded cores delay.
        """
        self._limit_huge_pages()
        if not self._host.get_unreleased_bytes():
            return
        max_bytes = max(self._host.get_resident_bytes(), self._get_max_resident_bytes())
        while self._host.get_resident_bytes() > max_bytes - size_bytes:
            if not self._host.release_dropped_chunk():
                return

    def _limit_huge_pages(self) -> None:
        """Allow huge pages only while each layer has memory for its last one and for the next.

        The blocks count only the used part of the last one, and a push can reach the next.
        """
        caches = self._node.caches
        layer_count = sum(len(cache.layers) for cache in caches)
        is_allowed = self._get_free_bytes() >= 2 * HUGE_PAGE_BYTES * layer_count
        for cache in caches:
            cache.allow_huge_pages(is_allowed)

    def has_memory_for_cache(self) -> bool:
        """Return whether all counted pages may become resident now."""
        return self._get_excess_bytes() <= MAX_EXCESS_BYTES and not self.is_release_pending()

    def is_limit_imminent(self) -> bool:
        """Return whether the cache has grown so far that eviction cannot wait for the leader."""
        if self._get_excess_bytes() <= MAX_EXCESS_BYTES:
            return False
        resident_bytes = self._host.get_resident_bytes() - self._host.get_unreleased_bytes()
        return resident_bytes > self._get_max_resident_bytes()

    def has_memory_for(self, layer: int) -> bool:
        return self._get_missing_bytes(layer) <= self._get_free_bytes()

    def admit_caches(self) -> bool:
        """Add the cache of holdings without loaded weights. Returns whether it added any.

        Memory is reserved in transfer order, for the weights too, and for running layers first.
        """
        node, free_bytes, has_added = self._node, self._get_free_bytes(), False
        running_layers = frozenset() if node.is_stopped else node.owned_layers
        for layer in sorted(node.holdings, key=lambda key: key not in running_layers):
            if (missing_bytes := self._get_missing_bytes(layer)) <= free_bytes:
                free_bytes -= missing_bytes
                if node.holdings[layer].has_cache and not node.caches.find_cache(layer):
                    node.cache.add_layer(layer)
                    has_added = True
        return has_added

    def prepare_pages(self) -> list[tuple[int, int]]:
        """Return the pages that each layer will write next, if there is memory to spare.

        All layers reach a new huge page at once, which stalled the event loop for 0.2 s.
        Memory that a holding still needs is not spare: these pages would block its weights.
        """
        cache = self._node.cache
        spare_bytes = self._get_spare_bytes() - self._host.get_unreleased_bytes()
        if cache.is_trimming or spare_bytes < 2 * LOW_MEMORY_RATIO * self.limit_bytes:
            return []
        # Half of the free blocks that `enforce_limit` leaves resident.
        max_count = max(cache.used_block_count // 4, MIN_TRIMMED_BLOCK_COUNT) // 2
        spare_count = int(LOW_MEMORY_RATIO * self.limit_bytes) // max(cache.total_block_bytes, 1)
        return cache.prepare_free_blocks(min(max_count, spare_count, MAX_PREPARED_BLOCK_COUNT))

    def continue_trim(self, cache: PagedCache) -> None:
        """Trim one step, or for `MAX_TRIM_DURATION_S` while the worker is above its limit."""
        deadline_s = get_time_s() + MAX_TRIM_DURATION_S
        cache.trim_memory(0, TRIM_STEP_BYTES)
        while cache.is_trimming and self._get_free_bytes() < 0 and get_time_s() < deadline_s:
            cache.trim_memory(0, TRIM_STEP_BYTES)

    def enforce_limit(self, now_s: float) -> bool:
        """Evict standbys, and later owned layers, while over the limit. Returns whether it did.

        In each of the two groups all weights go before any cache, since a disk has them.
        """
        node = self._node
        self._limit_huge_pages()
        is_memory_low = self._get_free_bytes() < LOW_MEMORY_RATIO * self.limit_bytes
        for cache in node.caches:
            slack = 0 if is_memory_low else cache.used_block_count // 4
            cache.trim_memory(max(slack, MIN_TRIMMED_BLOCK_COUNT), TRIM_STEP_BYTES)
        if self._get_spare_bytes() < 0:
            for cache in node.caches:
                cache.trim_memory(0, TRIM_STEP_BYTES)
        if self._get_free_bytes() >= 0:
            self._within_limit_s, self._met_limit_bytes = now_s, self.limit_bytes
            return self._unblock_recovery(now_s)
        excess_s = now_s - self._within_limit_s
        self._loader.downloads.clear()
        is_trimming = any(cache.is_trimming for cache in node.caches)
        if excess_s <= STANDBY_EVICTION_DELAY_S and (is_trimming or not self.is_limit_imminent()):
            return False
        groups = [[key for key in reversed(node.holdings) if key not in node.owned_layers]]
        if excess_s > OWNED_EVICTION_DELAY_S:
            groups.append(self._sort_owned_layers())
        for layers in groups:
            self._evict_layers(layers, keeps_cache=True)
            self._evict_layers(layers, keeps_cache=False)
        return any(groups)

    def _sort_owned_layers(self) -> list[int]:
        """Return the owned layers in the order of their eviction.

        Those that have moved come first, and then those of the prompt route.
        """
        node = self._node
        plans, incarnation = node.plans[-1:], node.stamp.incarnation if node.plans else 0
        current_layers = get_owned_layers(plans, node.name, incarnation)
        return sorted(
            node.owned_layers,
            key=lambda key: (key in current_layers, key in node.decode_layers, -key),
        )

    def _evict_layers(self, layers: list[int], keeps_cache: bool) -> None:
        node, content = self._node, "weights" if keeps_cache else "cache"
        for layer in layers:
            is_held = layer in (node.layers if keeps_cache else node.caches.layers)
            # These return without an eviction. Only an owned layer lets the queue shrink.
            pending_bytes = sum(cache.trimmable_bytes for cache in node.caches)
            pending_bytes += self._get_queued_bytes() if layer in node.owned_layers else 0
            if is_held and self._get_free_bytes() + pending_bytes < 0:
                message = "evicting the %s of layer %d to stay below %d bytes"
                logger.warning(message, content, layer, self.limit_bytes)
                node.evict_layer(layer, keeps_cache)

    def _unblock_recovery(self, now_s: float) -> bool:
        """Evict later holdings for urgent weights that do not fit. Returns whether it did.

        The cache may be larger than the leader assumes, and a stopped pipeline frees none of it.
        """
        node, layers = self._node, list(self._node.holdings)
        blocked_layers = [
            layer
            for layer, holding in node.holdings.items()
            if node.is_stopped and holding.is_urgent and holding.has_weights
            if layer not in node.layers and not self.has_memory_for(layer)
        ]
        if not blocked_layers:
            self._unblocked_s = now_s
        if now_s - self._unblocked_s <= STANDBY_EVICTION_DELAY_S:
            return False
        self._unblocked_s, blocked_layer = now_s, blocked_layers[0]
        for layer in reversed(layers[layers.index(blocked_layer) + 1 :]):
            holding = node.holdings[layer]
            is_needed = holding.is_urgent and holding.has_weights
            if not (is_needed or self.has_memory_for(blocked_layer)):
                logger.warning("evicting layer %d to load layer %d", layer, blocked_layer)
                node.evict_layer(layer)
        return True

    def _get_missing_bytes(self, layer: int) -> int:
        node, cache = self._node, self._node.cache
        has_weights = layer in node.layers or layer in self._loader.downloads
        lacks_weights = node.needs_weights(layer) and not has_weights
        lacks_cache = node.holdings[layer].has_cache and layer not in cache.layers
        weight_bytes = self._layer_sizes[layer] * lacks_weights
        return weight_bytes + cache.resident_bytes_per_layer * lacks_cache

    def _get_spare_bytes(self) -> int:
        """Return the memory that stays free once all holdings are complete."""
        return self._get_free_bytes() - sum(map(self._get_missing_bytes, self._node.holdings))

    def _get_max_resident_bytes(self) -> float:
        return max(self.limit_bytes, self._met_limit_bytes) - MIN_HEADROOM_BYTES

    def _get_excess_bytes(self) -> int:
        """Return the memory in use above the limit.

        Until the worker has got below a lowered limit, the previous one counts here.
        """
        return -self._get_free_bytes() - max(self._met_limit_bytes - self.limit_bytes, 0)

    def _get_free_bytes(self) -> int:
        runtime_bytes = RUNTIME_ALLOWANCE_BYTES + self.checksum_bytes
        return self.limit_bytes - runtime_bytes - self._get_used_bytes()

    def _get_used_bytes(self) -> int:
        layers = self._node.layers.keys() | self._loader.downloads.keys()
        weight_bytes = sum(self._layer_sizes[layer] for layer in layers)
        return weight_bytes + self._node.caches.resident_bytes + self._get_queued_bytes()

    def _get_queued_bytes(self) -> int:
        return max(self._node.activation_bytes - QUEUED_ACTIVATION_BYTES, 0)
