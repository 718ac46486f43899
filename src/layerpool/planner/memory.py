"""The memory model: the size of replicas, and the cache size to plan for."""

from __future__ import annotations

from bisect import bisect_left
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from layerpool.models.interface import ModelManifest
from layerpool.planner.estimation.window import WindowMaximum
from layerpool.planner.interface import PipelineView
from layerpool.planner.packing import can_hold_model, count_max_tokens, select_retained_layers
from layerpool.planner.parameters import PlannerParameters
from layerpool.protocol.plans import Holding

NEED_WINDOW_S = 10.0
MIN_NEED_RATIO, NEED_RATIO, MAX_NEED_RATIO = 2.0, 3.0, 5.0
"""Of the streams' present need: the most reserve that goes before second copies, and its range."""


def get_holding_bytes(manifest: ModelManifest, holding: Holding, token_count: int) -> int:
    """Return the memory of `holding` with a cache of `token_count` tokens.

    Weights without the cache leave space for the prompts in progress.
    """
    if not holding.has_cache:
        token_count = min(token_count, manifest.max_prompt_cache_tokens)
    weight_bytes = manifest.layers[holding.layer].size_bytes * holding.has_weights
    return weight_bytes + token_count * manifest.cache_bytes_per_token


def count_cache_capacity(
    manifest: ModelManifest, memory_bytes: int, holdings: Collection[Holding]
) -> int:
    """Return the entries per layer that fit beside the weights; -1 if the weights do not."""
    free_bytes = memory_bytes - sum(get_holding_bytes(manifest, holding, 0) for holding in holdings)
    entry_count = free_bytes // max(manifest.cache_bytes_per_token, 1)
    cached_count = sum(holding.has_cache for holding in holdings)
    prompt_count = (len(holdings) - cached_count) * manifest.max_prompt_cache_tokens
    return max(
        entry_count // max(len(holdings), 1),
        (entry_count - prompt_count) // max(cached_count, 1),
        -1,
    )


def count_pipeline_capacity(
    manifest: ModelManifest, nodes: Iterable[tuple[int, Collection[Holding]]]
) -> int:
    """Return the entries per layer that fit on all `nodes`, each a memory size and its holdings."""
    capacities = (
        count_cache_capacity(manifest, memory_bytes, holdings)
        for memory_bytes, holdings in nodes
        if any(holding.has_cache for holding in holdings)
    )
    return max(min(capacities, default=0), 0)


def can_serve(
    manifest: ModelManifest, view: PipelineView, nodes: Iterable[str], token_count: int
) -> bool:
    memory_bytes = {node: view.nodes[node].memory_bytes for node in nodes}
    return can_serve_during_drains(manifest, memory_bytes, view.drained_layers, token_count)


def can_serve_during_drains(
    manifest: ModelManifest,
    memory_bytes: Mapping[str, int],
    drained_layers: Mapping[str, Collection[int]],
    token_count: int,
) -> bool:
    """Return whether the nodes can hold the model while some of them drain.

    The memory of each node in `drained_layers` counts only for those layers.
    """
    retained = find_retained_owners(manifest, memory_bytes, drained_layers, token_count)
    sizes = (size for name, size in memory_bytes.items() if name not in drained_layers)
    return can_hold_model(manifest, sizes, token_count, retained)


def find_retained_owners(
    manifest: ModelManifest,
    memory_bytes: Mapping[str, int],
    drained_layers: Mapping[str, Collection[int]],
    token_count: int,
) -> dict[int, str]:
    """Return, by layer, the drained node in `memory_bytes` that can keep it."""
    return {
        layer: name
        for name, layers in drained_layers.items()
        for layer in select_retained_layers(
            manifest, memory_bytes.get(name, 0), layers, token_count
        )
    }


class UsableNodes(NamedTuple):
    names: list[str]  # that may own layers
    fits: bool  # whether they can hold the model
    evacuated_capacity: int | None = None  # entries per layer without the owners that can leave


def select_usable_nodes(manifest: ModelManifest, view: PipelineView) -> UsableNodes:
    """Return the nodes that a plan may use.

    A leaving owner is usable until the staying nodes have memory for its layers.

    That includes the running streams' cache, unless the owner is about to stop regardless.
    """
    min_count = manifest.min_context_tokens
    staying = sorted(name for name, node in view.nodes.items() if not node.is_leaving)
    memory_bytes = [view.nodes[name].memory_bytes for name in staying]
    leaving = (view.routes.get_layers().keys() & view.nodes.keys()).difference(staying)

    def get_decode_layers(names: set[str]) -> set[int]:
        return {layer for stage in view.stages if stage.node in names for layer in stage.layers}

    def select_retained_owners(token_count: int) -> set[str]:
        retained = set(leaving)
        for name in sorted(leaving, key=lambda name: (not view.nodes[name].is_paused, name)):
            count = min_count if view.nodes[name].is_stop_imminent else token_count
            if can_hold_model(manifest, memory_bytes, count, get_decode_layers(retained - {name})):
                retained.remove(name)
        return retained

    blocked = select_retained_owners(min_count)
    if blocked == leaving or not can_serve(manifest, view, [*staying, *blocked], min_count):
        names = sorted(leaving.union(staying))
        return UsableNodes(names, can_serve(manifest, view, names, min_count))
    deferred = select_retained_owners(max(view.demand.required_token_count, min_count))
    capacity = count_max_tokens(manifest, memory_bytes, get_decode_layers(blocked))
    return UsableNodes(sorted({*staying, *blocked, *deferred}), True, max(capacity, min_count))


def limit_token_count(
    manifest: ModelManifest, view: PipelineView, nodes: list[str], token_count: int
) -> int:
    """Return the largest count up to `token_count` with which `nodes` hold the model."""
    if not can_serve(manifest, view, nodes, token_count):
        counts = range(token_count)
        token_count = bisect_left(
            counts, True, key=lambda count: not can_serve(manifest, view, nodes, count)
        )
        token_count -= 1
    return max(token_count, manifest.min_context_tokens)


class CacheReserve:
    """The entries per layer to plan for: upwards at once, and downwards after a delay."""

    def __init__(self, manifest: ModelManifest, parameters: PlannerParameters) -> None:
        self.token_count = 0
        self.peak_token_count = 0  # for the recent peak; more only after the load has fallen far
        self._manifest = manifest
        self._parameters = parameters
        self._desired_counts = WindowMaximum(parameters.load_window_s)
        self._needed_counts = WindowMaximum(NEED_WINDOW_S)
        self._reserved_count = 0.0
        self._max_count = 0.0  # of the reserve that goes before second copies

    def reset_hysteresis(self) -> None:
        """Forget the reserved token count.

        An event changes the holdings anyway, and its moves may need the memory.
        """
        self._reserved_count = 0.0

    def record_view(self, now_s: float, view: PipelineView, predicted_count: int) -> None:
        manifest, parameters = self._manifest, self._parameters
        desired_count = max(view.demand.desired_token_count, view.demand.used_token_count)
        peak_count = self._desired_counts.record_value(now_s, desired_count)
        # The reserve moves in steps, so that each new request does not change the holdings.
        headroom = parameters.cache_headroom
        if not 1 + headroom / 4 <= self._reserved_count / max(peak_count, 1) <= 1 + 3 * headroom:
            self._reserved_count = peak_count * (1 + headroom)
        self.peak_token_count = int(self._reserved_count)
        demand = view.demand
        needed_count = demand.used_token_count + demand.expected_growth_token_count
        needed_count = max(
            needed_count + demand.max_waiting_token_count, manifest.min_context_tokens
        )
        need = self._needed_counts.record_value(now_s, needed_count)
        if not MIN_NEED_RATIO <= self._max_count / need <= MAX_NEED_RATIO:
            self._max_count = NEED_RATIO * need
        # A forecast gets only the memory that two copies of the model leave.
        forecast_count = max(manifest.max_context_tokens, predicted_count, self.peak_token_count)
        self.token_count = max(
            min(self.peak_token_count, int(self._max_count)),
            min(forecast_count, _count_spare_entries(manifest, view)),
            manifest.min_context_tokens,
        )


def _count_spare_entries(manifest: ModelManifest, view: PipelineView) -> int:
    """Return the entries per layer with which the staying nodes hold two copies of the model."""
    staying = [node for node in view.nodes.values() if not node.is_leaving]
    sizes = [node.memory_bytes for node in staying if not node.is_yielding]
    # The copies of yielding nodes need gaps on the others, so those plan for a third copy.
    copy_count = 2 if len(sizes) == len(staying) else 3
    entry_bytes, weight_bytes = max(manifest.cache_bytes_per_token, 1), manifest.weight_bytes
    cache_count = copy_count * manifest.layer_count
    return min(
        (sum(sizes) - copy_count * weight_bytes) // (cache_count * entry_bytes),
        # Each node wastes up to one cache, which matters if the standbys' weights are small.
        (sum(sizes) - weight_bytes) // ((cache_count + len(sizes)) * entry_bytes),
    )
