"""One consistent picture of a pipeline: what each node has of each layer, and when it is ready."""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from functools import cached_property
from statistics import median  # the first call of numpy's imports numpy.ma, which takes 50 ms

import numpy as np

from layerpool.models.interface import ModelManifest
from layerpool.planner.cost_model import CostModel
from layerpool.planner.interface import PipelineView
from layerpool.planner.memory import count_route_capacity, get_layer_bytes
from layerpool.planner.plan_batch import BoolArray, FloatArray, Routes
from layerpool.settings import StandbyMode

WARM_BACKLOG_FRACTION = 0.02
FOLLOWED_BACKLOG_FRACTION = 0.25  # an overloaded link suspends a replica for some seconds
WARM_BACKLOG_PER_SEQUENCE = 4  # about two seconds of entries
TRANSIT_BACKLOG_PER_SEQUENCE = 2
MIN_WARM_BACKLOG = 256
DEFAULT_LINK_BYTES_PER_S = 117e6  # until a link is measured
DEFAULT_DISK_BYTES_PER_S = 500e6

LayerSets = dict[str, frozenset[int]]


def get_warm_backlog_limit(cache_token_count: int, running_count: int) -> float:
    """Return how many entries a warm copy of a layer's cache may lack."""
    return max(
        WARM_BACKLOG_FRACTION * cache_token_count,
        WARM_BACKLOG_PER_SEQUENCE * running_count,
        MIN_WARM_BACKLOG,
    )


@dataclass(frozen=True)
class Snapshot:
    manifest: ModelManifest
    view: PipelineView
    model: CostModel
    standby_mode: StandbyMode
    usable_nodes: list[str]  # sorted; without the leaving nodes, unless the model needs them
    token_count: int  # cache entries per layer to leave room for

    @property
    def layer_count(self) -> int:
        return self.manifest.layer_count

    @cached_property
    def routes(self) -> Routes:
        return Routes(self.view.stages, self.view.prompt_stages)

    @cached_property
    def owned_layers(self) -> LayerSets:
        return self.routes.get_layers()

    @cached_property
    def needs_change(self) -> bool:
        """Whether the running plan cannot stay, for a failure, a leaving node or lack of memory."""
        return self.view.needs_recovery or not self.is_sustainable(self.routes)

    @cached_property
    def layer_bytes(self) -> FloatArray:
        return get_layer_bytes(self.manifest, self.token_count)

    @cached_property
    def typical_layer_bytes(self) -> float:
        return max(median(self.layer_bytes.tolist()), 1.0)

    @cached_property
    def cached_layers(self) -> LayerSets:
        """The layers whose cache each node has, nearly complete, with or without the weights."""
        view = self.view
        limit = get_warm_backlog_limit(view.cache_token_count, view.running_count)
        owned = {} if view.needs_recovery else Routes(view.stages).get_layers()
        return {
            name: frozenset(
                layer
                for layer in node.loaded_layers.union(node.cache_backlogs)
                if node.cache_backlogs.get(layer, view.cache_token_count) <= limit
                or layer in owned.get(name, ())
            )
            for name, node in view.nodes.items()
        }

    @cached_property
    def followed_layers(self) -> LayerSets:
        """The layers whose cache a node has, will have as their owner, or can soon complete."""
        limit = FOLLOWED_BACKLOG_FRACTION * self.view.cache_token_count
        return {
            name: self.cached_layers[name].union(
                self.owned_layers.get(name, ()),
                (layer for layer, backlog in node.cache_backlogs.items() if backlog <= limit),
            )
            for name, node in self.view.nodes.items()
        }

    @cached_property
    def loaded_layers(self) -> LayerSets:
        return {name: node.loaded_layers for name, node in self.view.nodes.items()}

    @cached_property
    def warm_layers(self) -> LayerSets:
        """The layers that each node can own at once on the decode route."""
        return {name: held & self.loaded_layers[name] for name, held in self.cached_layers.items()}

    @cached_property
    def copy_counts(self) -> FloatArray:
        """By layer: the usable nodes that have its cache."""
        masks = [self.create_mask(self.cached_layers[name]) for name in self.usable_nodes]
        counts: FloatArray = np.reshape(masks, (-1, self.layer_count)).sum(axis=0, dtype=float)
        return counts

    @cached_property
    def has_domains(self) -> bool:
        return len({self.view.nodes[name].failure_domain for name in self.usable_nodes}) > 1

    @cached_property
    def domains(self) -> dict[str, str]:
        """The failure domain of each node; its own if it has no label, or if all have the same."""
        nodes = self.view.nodes
        return {n: (self.has_domains and nodes[n].failure_domain) or f" {n}" for n in nodes}

    @cached_property
    def domain_copy_counts(self) -> list[Counter[str]]:
        """By layer and failure domain: the usable nodes that have the layer's cache."""
        counts: list[Counter[str]] = [Counter() for _ in range(self.layer_count)]
        for name in self.usable_nodes:
            for layer in self.cached_layers[name]:
                counts[layer][self.domains[name]] += 1
        return counts

    @cached_property
    def last_standbys(self) -> LayerSets:
        """The standbys without which the loss of one failure domain would need a replay."""
        if self.standby_mode != "warm":
            return dict.fromkeys(self.view.nodes, frozenset())
        counts = self.domain_copy_counts
        return {
            name: frozenset(
                i for i in held if len(counts[i]) == 2 and counts[i][self.domains[name]] <= 1
            ).difference(self.owned_layers.get(name, ()))
            for name, held in self.cached_layers.items()
        }

    @cached_property
    def copy_rates(self) -> dict[str, float]:
        """The bytes per second that activations and replication leave for copies to each node."""
        view, manifest, model = self.view, self.manifest, self.model
        token_rate = 0.0
        if view.running_count and not view.needs_recovery:
            token_rate = model.predict_routes(self.routes).generated_per_s.item()
            token_rate *= (
                (1 + model.load.prompt_ratio) * view.running_count / model.load.stream_count
            )
        rates = {}
        for name, cached in self.cached_layers.items():
            # An owner writes about half of its layers' entries, and a source is as busy as it.
            layer_count = len(cached) - len(self.owned_layers.get(name, ())) / 2
            token_bytes = layer_count * manifest.cache_bytes_per_token + manifest.activation_bytes
            link_rate = self.get_link_rate(name) * model.parameters.link_share
            rates[name] = max(link_rate - token_rate * token_bytes / 1.5, link_rate / 3)
        return rates

    @cached_property
    def weights_s(self) -> dict[str, FloatArray]:
        """For each node and layer, the time that remains before it has the weights in memory."""
        sizes, times_s = get_layer_bytes(self.manifest, 0), {}
        for name, node in self.view.nodes.items():
            times_s[name] = weights_s = sizes / self.copy_rates[name]
            for layer, completed_bytes in node.received_weight_bytes.items():
                weights_s[layer] -= completed_bytes / self.copy_rates[name]
            on_disk = list(node.disk_layers)
            disk_rate = node.disk_bytes_per_s or DEFAULT_DISK_BYTES_PER_S
            weights_s[on_disk] = sizes[on_disk] / disk_rate
            weights_s[list(node.loaded_layers)] = 0.0
        return times_s

    @cached_property
    def cache_s(self) -> dict[str, FloatArray]:
        """Like `weights_s`, for the cache, which only an owner on the decode route must have."""
        times_s = {}
        for name, node in self.view.nodes.items():
            backlogs = np.full(self.layer_count, float(self.view.cache_token_count))
            backlogs[list(node.cache_backlogs)] = list(node.cache_backlogs.values())
            backlogs[list(self.cached_layers[name])] = 0.0
            times_s[name] = backlogs * self.manifest.cache_bytes_per_token / self.copy_rates[name]
        return times_s

    @cached_property
    def ready_s(self) -> dict[str, FloatArray]:
        return {name: times_s + self.cache_s[name] for name, times_s in self.weights_s.items()}

    @cached_property
    def upload_s_per_byte(self) -> FloatArray:
        """By `[weights or cache, node, layer]`: the node's time for its part of a copy.

        Cache comes from the owners. A throttled node is a source only if there is no other.
        """
        nodes, views = self.model.nodes, self.view.nodes
        stored_layers = {name: n.loaded_layers | n.disk_layers for name, n in views.items()}
        has_cache = self.create_masks(self.owned_layers) & self.create_masks(self.cached_layers)
        is_holder = np.array([self.create_masks(stored_layers), has_cache])
        is_healthy = is_holder & np.array([[n not in self.model.degraded_nodes] for n in nodes])
        is_source = np.where(is_healthy.any(axis=1, keepdims=True), is_healthy, is_holder)
        rates = np.array([[self.copy_rates.get(node, 1.0)] for node in nodes])
        times_s: FloatArray = is_source / np.maximum(is_source.sum(1, keepdims=True), 1) / rates
        return times_s

    @cached_property
    def lags_s(self) -> dict[str, FloatArray]:
        """For each node and layer, the time to pull the entries that are not merely in transit."""
        transit_count = TRANSIT_BACKLOG_PER_SEQUENCE * self.view.running_count
        lags_s = {name: np.zeros(self.layer_count) for name in self.view.nodes}
        for name, node in self.view.nodes.items():
            entry_s = self.manifest.cache_bytes_per_token / self.get_link_rate(name)
            for layer, backlog in node.cache_backlogs.items():
                lags_s[name][layer] = max(backlog - transit_count, 0) * entry_s
        return lags_s

    def get_lag_s(self, routes: Routes) -> float:
        """Return the longest lag of a new decode owner; they all pull at the same time."""
        current = {stage.node: stage.layers for stage in self.routes.decode}
        return max(
            sum(self.lags_s[s.node][i] for i in s.layers if i not in current.get(s.node, ()))
            for s in routes.decode
        )

    @cached_property
    def copy_duration_s(self) -> float:
        """Of one typical layer with its cache, on a typical link."""
        rates = sorted(self.copy_rates.values())
        size = get_layer_bytes(self.manifest, self.view.cache_token_count).mean()
        return float(size / rates[len(rates) // 2])

    def get_link_rate(self, node: str) -> float:
        return self.view.nodes[node].link_bytes_per_s or DEFAULT_LINK_BYTES_PER_S

    def create_mask(self, layers: Iterable[int]) -> BoolArray:
        mask = np.zeros(self.layer_count, np.bool_)
        mask[list(layers)] = True
        return mask

    def create_masks(self, layers: Mapping[str, Iterable[int]]) -> BoolArray:
        """Return a mask by `[node, layer]`, in the order of the model's nodes."""
        return np.array([self.create_mask(layers.get(node, ())) for node in self.model.nodes])

    @cached_property
    def slot_counts(self) -> dict[str, int]:
        return self.count_slots(self.token_count)

    def count_capacity(self, routes: Routes) -> int:
        return count_route_capacity(self.manifest, self.view, routes)

    def count_slots(self, token_count: int) -> dict[str, int]:
        """Return how many typical layers each node holds with `token_count` cache entries."""
        size = max(median(get_layer_bytes(self.manifest, token_count).tolist()), 1)
        return {name: int(node.memory_bytes // size) for name, node in self.view.nodes.items()}

    def is_ready(self, routes: Routes) -> bool:
        """Return whether a cutover to `routes` needs no transfer.

        A new owner on the prompt route pulls the cache of the prompts in progress on demand.
        """
        is_loaded = is_reachable(routes, self.loaded_layers)
        return is_loaded and is_reachable(Routes(routes.decode), self.warm_layers)

    def is_sustainable(self, routes: Routes) -> bool:
        """Return whether `routes` uses only usable nodes and leaves room for the cache."""
        return (
            bool(routes.decode)
            and routes.get_layers().keys() <= set(self.usable_nodes)
            and self.count_capacity(routes) >= self.token_count
        )


def is_reachable(routes: Routes, available_layers: LayerSets) -> bool:
    return bool(routes.decode) and all(
        layers <= available_layers.get(node, frozenset())
        for node, layers in routes.get_layers().items()
    )
