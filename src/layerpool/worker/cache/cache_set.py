"""A worker's two caches, and the moves of layers between them. No I/O."""

from __future__ import annotations

from collections.abc import Callable, Collection, Iterable, Iterator

from layerpool.models.interface import BLOCK_TOKEN_COUNT
from layerpool.protocol.messages import CacheSegment, LiveSequences, TrustedCache
from layerpool.transport.frames import Buffer
from layerpool.worker.cache.paged import PagedCache
from layerpool.worker.cache.prompt_demand import PromptDemand
from layerpool.worker.cache.updates import apply_segments, read_segments, split_segment


class CacheSet:
    """A layer is in at most one of the caches.

    `replicas` has the entries of all sequences. `prompts` has those in `demand` alone, under a
    block table of its own, so that its layers stay small whatever the replicas hold.
    """

    def __init__(self, replicas: PagedCache, is_live: Callable[[int], bool]) -> None:
        self.replicas = replicas
        self.prompts = replicas.create_empty_copy()
        self.demand = PromptDemand()
        self._is_live = is_live
        self._destinations: dict[int, PagedCache] = {}  # of the layers that have yet to move

    def __iter__(self) -> Iterator[PagedCache]:
        return iter((self.replicas, self.prompts))

    @property
    def layers(self) -> set[int]:
        return self.replicas.layers.keys() | self.prompts.layers.keys()

    @property
    def resident_bytes(self) -> int:
        return sum(len(cache.layers) * cache.resident_bytes_per_layer for cache in self)

    @property
    def movable_layers(self) -> list[int]:
        """While there are any, no job may start, so that `move_layers` can run."""
        return [
            layer
            for layer, destination in self._destinations.items()
            if destination is self.replicas or self.demand.is_known
        ]

    def find_cache(self, layer: int) -> PagedCache | None:
        return next((cache for cache in self if layer in cache.layers), None)

    def find_run_end(self, start_layer: int, end_layer: int) -> int:
        """Return the end, up to `end_layer`, of the layers in the same cache as `start_layer`."""
        is_prompt_only = start_layer in self.prompts.layers
        layers = range(start_layer + 1, end_layer)
        return next((k for k in layers if (k in self.prompts.layers) != is_prompt_only), end_layer)

    def assign_layers(
        self, replica_layers: set[int], prompt_layers: set[int], loaded_layers: Collection[int]
    ) -> None:
        """Drop all other layers, and add those of `loaded_layers` that neither cache has."""
        self._destinations = {}
        for layer in self.layers - replica_layers - prompt_layers:
            self.remove_layer(layer)
        for destination, layers in zip(self, (replica_layers, prompt_layers), strict=True):
            for layer in sorted(layers - destination.layers.keys()):
                if self.find_cache(layer):
                    self._destinations[layer] = destination
                elif layer in loaded_layers:
                    destination.add_layer(layer)

    def remove_layer(self, layer: int) -> None:
        self._destinations.pop(layer, None)
        for cache in self:
            cache.layers.pop(layer, None)

    def move_layers(self) -> None:
        """Move `movable_layers` with the entries that their new cache keeps. No job may run."""
        for layer in self.movable_layers:
            destination = self._destinations.pop(layer)
            source = self.prompts if destination is self.replicas else self.replicas
            destination.add_layer(layer)
            memory = destination.layers[layer].memory
            memory.set_huge_pages(False)  # each scattered block would fault one in, on this thread
            try:
                self._move_entries(layer, source, destination)
            finally:
                del source.layers[layer]
            memory.set_huge_pages(destination.uses_huge_pages)

    def _move_entries(self, layer: int, source: PagedCache, destination: PagedCache) -> None:
        """Release each part's pages in `source` at once, so that the layer is not held twice."""
        for sequence_id, index in source.indexes.items():
            length = int(source.layers[layer].lengths[index])
            if destination is self.prompts:
                length = min(length, self.demand.lengths.get(sequence_id, 0))
            segment = CacheSegment([layer], [sequence_id], [0], [length])
            for part in split_segment(segment, source.entry_bytes) if length else ():
                segments, arrays = read_segments(source, [part])
                for array in arrays:  # none if `part` is beyond the sequence's maximum length
                    apply_segments(destination, segments, array.data.cast("B"), self._is_live)
                start = part.start_positions[0]
                end = start + part.token_counts[0]
                if end == length:
                    end += BLOCK_TOKEN_COUNT - 1  # includes its last, partial block
                source.release_entry_pages(layer, index, start, end)

    def apply_update(
        self,
        segments: list[CacheSegment],
        payload: Buffer,
        accepts_copies: Callable[[int], bool],
        owned_layers: Collection[int],
    ) -> None:
        """A replica that accepts no copies still takes the prompts in progress, if it is owned."""

        def is_demanded(sequence_id: int) -> bool:
            return sequence_id in self.demand.lengths and self._is_live(sequence_id)

        apply_segments(self.replicas, segments, payload, self._is_live, accepts_copies)
        layers = {key for segment in segments for key in segment.layers if key in owned_layers}
        if layers := {
            key for key in layers & self.replicas.layers.keys() if not accepts_copies(key)
        }:
            apply_segments(self.replicas, segments, payload, is_demanded, layers.__contains__)
        if any(layer in self.prompts.layers for segment in segments for layer in segment.layers):
            apply_segments(self.prompts, segments, payload, self.demand.lengths.__contains__)

    def release_prompts(self, message: LiveSequences, unfinished_ids: Collection[int]) -> None:
        """Free what the prompt route no longer needs; see `PromptDemand.apply_list`."""
        self.demand.apply_list(message, unfinished_ids)
        lengths = self.demand.lengths
        self.prompts.release_sequences(sorted(self.prompts.indexes.keys() - lengths.keys()))
        for sequence_id in self.prompts.indexes:
            self.prompts.truncate_extent(sequence_id, lengths[sequence_id])

    def clear_prompts(self) -> None:
        self.demand = PromptDemand()
        self.prompts.release_sequences(sorted(self.prompts.indexes))

    def truncate_sequences(self, trusted: Iterable[TrustedCache]) -> None:
        trusted = list(trusted)
        self.demand = PromptDemand()
        for cache in self:
            cache.truncate_sequences(trusted)

    def get_lengths(self, layer: int, sequence_ids: Collection[int]) -> list[int]:
        """Return the contiguous prefix that `layer` has of each sequence."""
        if cache := self.find_cache(layer):
            lengths: list[int] = cache.get_lengths(layer, cache.find_indexes(sequence_ids)).tolist()
            return lengths
        return [0] * len(sequence_ids)
