"""Spends the memory and the link capacity that the routes leave on standbys."""

from __future__ import annotations

from collections.abc import Generator

import numpy as np

from layerpool.planner.failover import FailoverModel
from layerpool.planner.memory import get_layer_bytes
from layerpool.planner.plan_batch import BoolArray, FloatArray, Routes
from layerpool.planner.snapshot import Snapshot
from layerpool.protocol.plans import Holding

Standbys = dict[str, list[Holding]]
"""By node, the most important first."""

REPLICAS_PER_STEP = 8
REPLICAS_PER_GAIN_UPDATE = 2
NEAR_DISTANCE_RATIO = 0.035  # of the layers; weights this near let a prompt stage shift at once
MIN_DISTANCE_RATIO = 0.15  # of the layers, between a distant copy and its node's other replicas


def place_standbys(
    snapshot: Snapshot, routes: Routes, adds_copies: bool
) -> Generator[None, None, Standbys]:
    """Give every layer a second copy, without its weights if only that fits, then further ones.

    Without `adds_copies`, the further ones are only those that exist.
    """
    if snapshot.standby_mode == "off":
        return {}
    placements: list[_Placement] = []
    strategies = (_Placement.keep_second_copies, None, _Placement.sweep_exposed_layers)
    for has_weights in (True, False) if snapshot.standby_mode == "warm" else (True,):
        for placement in placements:  # first try to complete these with cache-only copies
            placement.has_weights = False
            yield from placement.add_replicas(max_copy_count=2)
        for prepare in strategies:
            if all(map(_Placement.count_exposed_stages, placements)):
                placements.append(_Placement(snapshot, routes, has_weights))
                if prepare:
                    prepare(placements[-1])
                yield from placements[-1].add_replicas(max_copy_count=2)
        if not all(map(_Placement.count_exposed_stages, placements)):
            break
    placement = min(placements, key=_Placement.count_exposed_stages)
    placement.add_missing_weights()
    if snapshot.standby_mode == "warm":
        yield from placement.add_replicas(snapshot.model.parameters.max_copy_count, adds_copies)
    placement.add_weight_replicas(NEAR_DISTANCE_RATIO)
    if not snapshot.view.running_count:
        placement.add_distant_weights()
    placement.add_weight_replicas(2 * NEAR_DISTANCE_RATIO)
    return placement.standbys


class _Placement:
    """A node has one stage in a route, so only replicas next to its other layers are of use."""

    def __init__(self, snapshot: Snapshot, routes: Routes, has_weights: bool) -> None:
        self.standbys: Standbys = {node: [] for node in snapshot.usable_nodes}
        self._snapshot = snapshot
        self._routes = routes
        self._nodes = nodes = snapshot.usable_nodes
        self.has_weights = has_weights
        self._has_cache = snapshot.standby_mode == "warm"
        owned = routes.get_layers()
        self._is_held = np.array([snapshot.create_mask(owned.get(node, ())) for node in nodes])
        existing = snapshot.followed_layers if self._has_cache else snapshot.loaded_layers
        self._exists = np.array([snapshot.create_mask(existing[node]) for node in nodes])
        self._is_degraded = np.array([[node in snapshot.model.degraded_nodes] for node in nodes])
        self._weight_bytes = get_layer_bytes(snapshot.manifest, 0)
        self._full_bytes = snapshot.layer_bytes
        memory_bytes = np.array([snapshot.view.nodes[node].memory_bytes for node in nodes], float)
        self._free_bytes = memory_bytes - self._is_held @ self._full_bytes
        domains = [snapshot.domains[node] for node in nodes]
        self._is_same_domain = np.equal.outer(domains, domains)
        self._failover = FailoverModel(snapshot.model, nodes, self._is_held)
        ready_s = np.array([snapshot.ready_s[node] for node in nodes])
        ready_shares = np.minimum(ready_s / max(snapshot.copy_duration_s, 1e-9), 1.0)
        preference = snapshot.model.parameters.existing_replica_preference
        self._preferences = preference ** (1 - ready_shares)

        # Bytes per second: what each node writes of each layer, and what its link has left.
        prediction = snapshot.model.predict_routes(routes)
        offloaded_rate = prediction.offloaded_per_s.item()
        token_rate = prediction.generated_per_s.item() * (1 + snapshot.model.load.prompt_ratio)
        route_rates = (token_rate - offloaded_rate, offloaded_rate)
        self._write_rates = np.zeros(self._is_held.shape)
        share = snapshot.model.parameters.replication_link_share
        self._link_rates = np.array([share * snapshot.get_link_rate(node) for node in nodes])
        for stages, rate in zip(routes, route_rates, strict=True):
            for stage in stages:
                index = nodes.index(stage.node)
                self._write_rates[index, stage.start_layer : stage.end_layer] += rate
                self._link_rates[index] -= rate * snapshot.manifest.activation_bytes
        self._write_rates *= snapshot.manifest.cache_bytes_per_token

    def count_exposed_stages(self) -> int:
        """Count the stages whose loss would need a replay."""
        has_one_copy = self._is_held.sum(axis=0) < 2
        stages = self._routes.decode
        return sum(bool(has_one_copy[s.start_layer : s.end_layer].any()) for s in stages)

    def keep_second_copies(self) -> None:
        """Keep the existing replicas that are a layer's second copy, or lead up to one."""
        is_kept, free_bytes = self._is_held.copy(), self._free_bytes.copy()
        sizes, layer_count = self._get_replica_bytes(), len(self._full_bytes)
        added: list[tuple[int, int, int]] = []  # node index, layer, and the step outwards
        for index in np.argsort(-self._failover.speeds, kind="stable").tolist():
            held = np.flatnonzero(is_kept[index]).tolist()
            held = held or np.flatnonzero(self._exists[index])[:1].tolist()
            frontier = [(held[0] - is_kept[index].any(), -1), (held[-1] + 1, 1)] if held else []
            while frontier:
                layer, step = frontier.pop(0)
                is_present = 0 <= layer < layer_count and self._exists[index, layer]
                if is_present and sizes[layer] <= free_bytes[index]:
                    is_kept[index, layer] = True
                    free_bytes[index] -= sizes[layer]
                    added.append((index, layer, step))
                    frontier.append((layer + step, step))
        for index, layer, step in reversed(added):  # the slowest node's outermost replica first
            is_outermost = not (0 <= layer + step < layer_count and is_kept[index, layer + step])
            is_kept[index, layer] = not is_outermost or is_kept[:, layer].sum() <= 2
        for index, layer, _ in added:
            if is_kept[index, layer]:
                self._add_replica(index, int(layer))

    def sweep_exposed_layers(self) -> None:
        """From the first layer on, use up the memory of earlier nodes before that of later ones.

        The failovers are unbalanced, but no memory is left behind.
        """
        layers, sizes = np.arange(len(self._full_bytes)), self._get_replica_bytes()
        for layer in layers.tolist():
            options = []
            for index, is_held in enumerate(self._is_held):
                if self._is_held[:, layer].sum() < 2 and is_held.any() and not is_held[layer]:
                    nearest = layers[is_held][np.abs(layers[is_held] - layer).argmin()]
                    step = 1 if nearest < layer else -1
                    added = list(range(nearest + step, layer + step, step))
                    if sizes[added].sum() <= self._free_bytes[index]:
                        options.append((-step, len(added), index, added))
            for added_layer in min(options)[3] if options else ():
                self._add_replica(min(options)[2], added_layer)

    def add_replicas(
        self, max_copy_count: int, adds_copies: bool = True
    ) -> Generator[None, None, None]:
        """Add the replica that helps the failovers most, until none is allowed."""
        gains = np.zeros(self._is_held.shape)
        for count in range(self._is_held.size):
            copy_counts = self._is_held.sum(axis=0)
            adds_domain = ~(self._is_same_domain @ self._is_held)
            is_in_one_domain = (self._is_same_domain @ self._is_held.astype(int)).max(axis=0)
            is_in_one_domain = is_in_one_domain == copy_counts
            is_allowed = self._get_candidates()
            if max_copy_count > 2:
                # A throttled node needs its replicas again when its slowdown ends.
                is_needed = copy_counts < max_copy_count + (self._exists & self._is_degraded)
                is_needed &= self._exists | (adds_copies & ~self._is_degraded)
                is_adjacent, is_allowed = is_allowed, is_allowed & is_needed
                is_allowed &= self._has_link_capacity() | is_in_one_domain
                # A copy in another domain goes first, if need be apart from its node's stages.
                is_cross_domain = is_in_one_domain & adds_domain & self._has_memory()
                options = (is_cross_domain & is_adjacent, is_cross_domain & (copy_counts > 1))
                is_allowed = next((option for option in options if option.any()), is_allowed)
            else:
                is_allowed &= copy_counts < max_copy_count
            if not is_allowed.any():
                return
            if count % REPLICAS_PER_GAIN_UPDATE == 0:
                gains = self._failover.compute_gains() + 1e-9
            scores = gains * self._preferences * np.where(is_in_one_domain & adds_domain, 1e3, 1)
            scores *= np.where(copy_counts < max_copy_count, 1, 1e-6)
            index, layer = np.unravel_index((scores * is_allowed).argmax(), scores.shape)
            self._add_replica(int(index), int(layer))
            if count % REPLICAS_PER_STEP == REPLICAS_PER_STEP - 1:
                yield

    def add_missing_weights(self) -> None:
        """Complete the cache-only replicas as far as memory allows."""
        for index, node in enumerate(self._nodes):
            for holding in [h for h in self.standbys[node] if not h.has_weights]:
                if self._weight_bytes[holding.layer] <= self._free_bytes[index]:
                    self._free_bytes[index] -= self._weight_bytes[holding.layer]
                    self.standbys[node].append(Holding(holding.layer))
        self.has_weights = True

    def add_distant_weights(self) -> None:
        """Get each layer onto a disk far from its holders, and adjacent ones onto different nodes.

        A replay after the loss of those holders then waits for many links, not for the origin's.
        """
        layers = np.arange(len(self._weight_bytes))
        is_near = np.abs(layers[:, None] - layers) <= MIN_DISTANCE_RATIO * len(layers)
        is_distant = ~(self._is_held @ is_near) & ~self._is_degraded
        views = self._snapshot.view.nodes
        is_stored = np.array(
            [self._snapshot.create_mask(views[n].disk_layers) for n in self._nodes]
        )
        last_layers = np.full(len(self._nodes), -1)
        for layer in np.flatnonzero(~(is_distant & is_stored).any(axis=0)).tolist():
            is_allowed = is_distant[:, layer] & (self._free_bytes >= self._weight_bytes[layer])
            if is_allowed.any():
                index = int(np.where(is_allowed, last_layers, layer).argmin())
                last_layers[index] = layer
                self._free_bytes[index] -= self._weight_bytes[layer]
                self.standbys[self._nodes[index]].append(Holding(layer, has_cache=False))

    def add_weight_replicas(self, max_distance_ratio: float) -> None:
        """Fill the remaining memory with the nearest layers' weights."""
        view, layers = self._snapshot.view, np.arange(len(self._full_bytes))
        is_idle = not view.running_count or not self._has_cache  # otherwise the disks suffice
        sizes = self._weight_bytes if self._has_cache else self._full_bytes
        for index, node in enumerate(self._nodes):
            held = np.flatnonzero(self._is_held[index])
            if len(held) and node not in self._snapshot.model.degraded_nodes:
                stored_layers = view.nodes[node].disk_layers | view.nodes[node].loaded_layers
                planned_layers = {holding.layer for holding in self.standbys[node]}
                distances = np.abs(layers[:, None] - held).min(axis=1)
                max_distance = max(
                    max_distance_ratio * len(layers), 2 if self._has_cache else len(held)
                )
                is_near = (distances > 0) & (distances <= max_distance)
                # A small shift of the stages then replaces no weights.
                order = np.argsort(
                    distances / np.minimum(self._preferences[index], 4), kind="stable"
                )
                for layer in order[is_near[order]].tolist():
                    is_available = (
                        is_idle or layer in stored_layers
                    ) and layer not in planned_layers
                    if is_available and sizes[layer] <= self._free_bytes[index]:
                        self._free_bytes[index] -= sizes[layer]
                        self.standbys[node].append(Holding(layer, has_cache=False))

    def _get_replica_bytes(self) -> FloatArray:
        return self._full_bytes if self.has_weights else self._full_bytes - self._weight_bytes

    def _get_candidates(self) -> BoolArray:
        is_held = self._is_held
        is_adjacent = np.zeros_like(is_held)
        is_adjacent[:, 1:] |= is_held[:, :-1]
        is_adjacent[:, :-1] |= is_held[:, 1:]
        is_adjacent[~is_held.any(axis=1)] = True
        is_candidate: BoolArray = is_adjacent & ~is_held & self._has_memory()
        return is_candidate

    def _has_memory(self) -> BoolArray:
        has_memory: BoolArray = self._get_replica_bytes() <= self._free_bytes[:, None]
        return has_memory

    def _has_link_capacity(self) -> BoolArray:
        """Return whether a replica fits its node's link and the links of the layer's owners."""
        layer_rates = self._write_rates.sum(axis=0)
        received = (self._is_held * (layer_rates - self._write_rates)).sum(axis=1)
        sent = self._write_rates @ (self._is_held.sum(axis=0) - 1)
        # A replica that exists stays a little longer, so that noise in the load moves none.
        tolerances = np.where(self._exists, 1.12, 1.0)
        link_rates = self._link_rates[:, None] * tolerances
        can_receive = received[:, None] + layer_rates <= link_rates
        excess = (sent[:, None] + self._write_rates) / np.maximum(self._link_rates[:, None], 1e-9)
        excess = np.where(self._write_rates > 0, excess, 0).max(axis=0)
        has_capacity: BoolArray = can_receive & (excess <= tolerances)
        return has_capacity

    def _add_replica(self, index: int, layer: int) -> None:
        is_urgent = bool(self._has_cache and self._is_held[:, layer].sum() < 2)
        is_urgent &= bool(self._snapshot.view.running_count)
        holding = Holding(layer, self._has_cache, is_urgent, self.has_weights)
        self.standbys[self._nodes[index]].append(holding)
        self._free_bytes[index] -= self._get_replica_bytes()[layer]
        self._is_held[index, layer] = True
        self._failover.add_replica(index, layer)
