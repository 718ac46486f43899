"""A pipeline's state as arrays: what each node has of each layer, and when it is ready."""

from __future__ import annotations

from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property
from itertools import compress

import numpy as np
from numpy.typing import ArrayLike

from layerpool.planner.cost_model import BoolArray, CostModel, FloatArray, IntArray, Prediction
from layerpool.planner.cut_links import Link
from layerpool.planner.interface import NodeView, PipelineView
from layerpool.planner.memory import count_cache_capacity, limit_token_count
from layerpool.protocol.plans import Holding
from layerpool.settings import StandbyMode

WARM_BACKLOG_FRACTION = 0.02
WARM_BACKLOG_PER_SEQUENCE = 4  # about two seconds of entries, of which half may be in transit
MIN_WARM_BACKLOG = 256
DEFAULT_DISK_BYTES_PER_S = 500e6  # until a disk is measured
READ_RATIO = 0.1  # of the cost of a download, for a read from the disk
MAX_STAGE_LINK_SHARE = 0.3  # of a slow port, for the activations of one decode stage
MIN_COPY_SHARE = 0.2  # of a link that its other traffic seems to fill
THROTTLED_LINK_RATIO = 0.3  # a throttled node limits its copies, which use its CPU quota


def get_warm_backlog_limit(cache_token_count: int, running_count: int) -> float:
    """Return how many entries a warm copy of a layer's cache may lack."""
    return max(
        WARM_BACKLOG_FRACTION * cache_token_count,
        WARM_BACKLOG_PER_SEQUENCE * running_count,
        MIN_WARM_BACKLOG,
    )


@dataclass(frozen=True)
class Snapshot:
    """Arrays are indexed by `[node, layer]`, or by one of the two, in the order of the model."""

    view: PipelineView
    model: CostModel
    standby_mode: StandbyMode
    is_usable: BoolArray  # all but the leaving nodes, unless the model needs their memory
    token_count: int  # cache entries per layer to leave space for
    cut_links: frozenset[Link] = frozenset()
    capacity_floor: int = 0  # entries per layer that recurring peaks of the cache need

    @cached_property
    def nodes(self) -> list[NodeView]:
        return [self.view.nodes[name] for name in self.model.nodes]

    @cached_property
    def plan(self) -> IntArray:
        """The running plan, with -1 for the layers of absent nodes."""
        return self.model.encode_routes(self.view.routes)

    @cached_property
    def prediction(self) -> Prediction | None:
        """Of the running plan; None if it cannot run."""
        return None if self.view.needs_recovery else self.model.predict_routes(self.view.routes)

    @cached_property
    def has_throttled_owner(self) -> bool:
        """Whether a throttled node computes decode steps."""
        return not self.view.needs_recovery and bool(self.model.is_degraded[self.plan[0]].any())

    @cached_property
    def is_port_too_slow(self) -> BoolArray:
        """Whether a decode stage would leave the node's port too little space for its pushes."""
        model = self.model
        if not (self.prediction and model.has_slow_port.any()):
            return model.has_slow_port
        stage_s = model.load.stream_count * model.manifest.activation_bytes / model.link_rates
        return model.has_slow_port & (stage_s > MAX_STAGE_LINK_SHARE * self.prediction.compute_s)

    @cached_property
    def is_impaired(self) -> BoolArray:
        """Whether the node would slow every stream if it took a decode layer over."""
        return self.model.is_degraded | self.is_port_too_slow

    @cached_property
    def has_impaired_owner(self) -> bool:
        return not self.view.needs_recovery and bool(self.is_impaired[self.plan[0]].any())

    @cached_property
    def is_leaving(self) -> BoolArray:
        return np.array([node.is_leaving for node in self.nodes])

    @cached_property
    def is_forbidden(self) -> BoolArray:
        """By `[route, node, layer]`: the layers that a drained node must not get.

        A recovery may use its cache if no other node has one, since all streams would replay.
        """
        layers = self.view.drained_layers
        is_drained = np.array([node.is_drained for node in self.nodes])
        is_allowed = self.create_mask(layers.get(node.name, ()) for node in self.nodes)
        if self.view.needs_recovery and self.view.demand.used_token_count:
            is_allowed |= self.is_cached & ~self.is_cached[~is_drained].any(axis=0)
        is_forbidden: BoolArray = is_drained[:, None] & ~is_allowed
        return np.array([is_forbidden, is_forbidden & ~self.get_owner_masks(self.plan)[1]])

    def create_mask(self, layers_by_node: Iterable[Iterable[int]]) -> BoolArray:
        mask = np.zeros((len(self.nodes), self.plan.shape[1]), np.bool_)
        for row, layers in zip(mask, layers_by_node, strict=True):
            row[list(layers)] = True
        return mask

    def get_owner_masks(self, plan: IntArray) -> BoolArray:
        """Return a mask by `[route, node, layer]`."""
        masks: BoolArray = plan[:, None] == np.arange(len(self.nodes))[:, None]
        return masks

    # Memory.

    @cached_property
    def memory_bytes(self) -> FloatArray:
        return np.array([float(node.memory_bytes) for node in self.nodes])

    @cached_property
    def weight_bytes(self) -> FloatArray:
        return np.array([float(layer.size_bytes) for layer in self.model.manifest.layers])

    @cached_property
    def cache_bytes(self) -> float:
        return max(self.token_count * self.model.manifest.cache_bytes_per_token, 1)

    @cached_property
    def prompt_cache_bytes(self) -> float:
        manifest = self.model.manifest
        max_bytes = manifest.max_prompt_cache_tokens * manifest.cache_bytes_per_token
        return min(self.cache_bytes, max_bytes)

    def get_replica_bytes(self, has_weights: BoolArray, has_cache: BoolArray) -> FloatArray:
        cache_bytes = np.where(has_cache, self.cache_bytes, has_weights * self.prompt_cache_bytes)
        sizes: FloatArray = has_weights * self.weight_bytes + cache_bytes
        return sizes

    def count_capacity(self, plan: IntArray) -> int:
        """Return the cache entries per layer that the owners of `plan` have space for."""
        is_decode, is_prompt = self.get_owner_masks(plan)
        return min(
            count_cache_capacity(
                self.model.manifest,
                node.memory_bytes,
                [
                    Holding(int(index), decodes[index])
                    for index in np.flatnonzero(decodes | prompts)
                ],
            )
            for node, decodes, prompts in zip(self.nodes, is_decode, is_prompt, strict=True)
            if decodes.any()
        )

    @cached_property
    def running_capacity(self) -> int:
        return self.count_capacity(self.plan)

    @cached_property
    def is_overfull(self) -> bool:
        """Whether the running plan lacks memory for the cache in use.

        A worker then evicts its layers within seconds, which stops all streams.
        """
        return not self.view.needs_recovery and not self.can_hold_cache(self.plan)

    def can_hold_cache(self, plan: IntArray) -> bool:
        """Return whether `plan` has an owner for each layer, with space for the cache in use."""
        used_count = self.view.demand.used_token_count
        return bool((plan >= 0).all()) and max(self.count_capacity(plan), 0) >= used_count

    @cached_property
    def min_capacity(self) -> int:
        """The entries per layer that a planned move must leave, so that it preempts no stream."""
        if not self.is_usable[self.plan].all():
            return self.evacuation_capacity
        view = self.view
        count = view.demand.used_token_count + view.demand.expected_growth_token_count
        if not self.is_plan_undersized:  # the moves that repair such a plan need any free memory
            count = max(count, self.capacity_floor)
        return self._limit_capacity(count)

    @cached_property
    def evacuation_capacity(self) -> int:
        """The same for a move off a leaving node, which no later move can undo."""
        return self._limit_capacity(self.view.demand.required_token_count)

    def _limit_capacity(self, count: int) -> int:
        if self.view.needs_recovery:
            return 0
        manifest, names = self.model.manifest, list(compress(self.model.nodes, self.is_usable))
        return min(limit_token_count(manifest, self.view, names, count), self.running_capacity)

    def is_evacuating(self, plans: IntArray) -> BoolArray:
        """Return whether each plan takes a decode layer from a leaving node."""
        is_moved = (plans[..., 0, :] != self.plan[0]) & self.is_leaving[self.plan[0]]
        return np.asarray(is_moved.any(axis=-1))

    @cached_property
    def required_capacity(self) -> int:
        """The entries per layer of a valid plan, which the running one may lack.

        While requests wait for memory, they would fill any capacity beyond the cache in use.
        """
        view = self.view
        if view.needs_recovery or (view.demand.max_waiting_token_count and not self.is_overfull):
            return self.min_capacity
        return max(self.min_capacity, min(view.demand.imminent_token_count, self.token_count))

    @cached_property
    def move_capacity(self) -> int:
        """The entries per layer that the receiver of a move must keep space for.

        A move off an impaired node gains more than the reserve for an earlier peak is worth.
        """
        if not self.has_impaired_owner:
            return self.token_count
        count = max(self.required_capacity, self.view.demand.desired_token_count)
        return min(max(count, self.model.manifest.min_context_tokens), self.token_count)

    @cached_property
    def is_plan_undersized(self) -> bool:
        """Whether only another plan has space for the minimum context, or for a waiting request."""
        count = self.model.manifest.min_context_tokens
        is_drain_blocked = (self.is_usable & self.is_leaving).any()
        if self.view.demand.max_waiting_token_count <= self.token_count and not is_drain_blocked:
            count = max(count, self.view.demand.max_waiting_token_count)
        return not self.view.needs_recovery and self.running_capacity < count

    # Replicas.

    @cached_property
    def is_loaded(self) -> BoolArray:
        return self.create_mask(node.loaded_layers for node in self.nodes)

    @cached_property
    def is_stored(self) -> BoolArray:
        return self.create_mask(node.disk_layers for node in self.nodes)

    @cached_property
    def backlogs(self) -> FloatArray:
        """The cache entries that each node lacks."""
        backlogs = np.full(self.is_loaded.shape, float(self.view.demand.used_token_count))
        for row, node in zip(backlogs, self.nodes, strict=True):
            row[list(node.cache_backlogs)] = list(node.cache_backlogs.values())
        if not self.view.needs_recovery:
            backlogs[self.get_owner_masks(self.plan)[0]] = 0.0
        return backlogs

    @cached_property
    def is_cached(self) -> BoolArray:
        """Whether the node follows the layer's cache, and has nearly all of it."""
        limit = get_warm_backlog_limit(
            self.view.demand.used_token_count, self.view.demand.running_count
        )
        is_followed = self.create_mask(node.cache_backlogs for node in self.nodes)
        if not self.view.needs_recovery:
            is_followed |= self.get_owner_masks(self.plan)[0]
        return is_followed & (self.backlogs <= limit)

    @cached_property
    def is_only_copy(self) -> BoolArray:
        """Whether the node has the layer's only warm cache."""
        is_only_copy: BoolArray = self.is_cached & (self.is_cached.sum(axis=0) == 1)
        return is_only_copy

    @cached_property
    def is_last_copy(self) -> BoolArray:
        """The only copies, and in a replay each layer's warm cache on the largest node too."""
        if not self.lost_end_layer:
            return self.is_only_copy
        nodes = (self.is_cached * (1 + self.memory_bytes[:, None])).argmax(axis=0)
        is_last_copy: BoolArray = self.get_owner_masks(nodes[None])[0] & self.is_cached
        return is_last_copy

    @cached_property
    def domains(self) -> IntArray:
        """Each node's failure domain; its own if it has no label, or if all have the same."""
        has_domains = len({node.failure_domain for node in self.nodes}) > 1
        labels = [(has_domains and node.failure_domain) or f" {node.name}" for node in self.nodes]
        return np.array([labels.index(label) for label in labels])

    @cached_property
    def is_other_domain(self) -> BoolArray:
        """Whether the node is outside the failure domain of the layer's running decode owner."""
        is_other_domain: BoolArray = self.domains[:, None] != self.domains[self.plan[0]]
        return is_other_domain

    def select_second_copies(self, preference: ArrayLike = 0.0) -> BoolArray:
        """Select for each layer one warm cache besides that of its running decode owner.

        It is in another failure domain and on a usable, healthy node if possible; `preference`,
        from 0 to 1, decides the rest.
        """
        is_candidate = self.is_cached & ~self.get_owner_masks(self.plan)[0]
        node_ranks = 2 * self.is_usable + 1.1 * ~self.is_impaired
        ranks = np.add(1, preference) + node_ranks[:, None] + 5 * self.is_other_domain
        ranks = ranks * is_candidate
        is_selected: BoolArray = self.get_owner_masks(ranks.argmax(axis=0)[None])[0] & is_candidate
        return is_selected

    @cached_property
    def lost_end_layer(self) -> int:
        """The end of the layers that a recovery must recompute; 0 if it needs no replay."""
        if not (self.view.needs_recovery and self.view.stages):
            return 0
        limit = get_warm_backlog_limit(
            self.view.demand.used_token_count, self.view.demand.running_count
        )
        is_lost = self.backlogs.min(axis=0) > max(limit, self.view.demand.used_token_count / 2)
        return int(np.flatnonzero(is_lost).max(initial=-1)) + 1

    # Transfers.

    @cached_property
    def is_link_cut(self) -> BoolArray:
        """By `[node, node]`."""
        names = self.model.nodes
        return np.array(
            [[Link((first, second)) in self.cut_links for second in names] for first in names]
        )

    @cached_property
    def is_copy_cut(self) -> BoolArray:
        """Whether a cut link separates the node from the layer's decode owner."""
        is_copy_cut: BoolArray = self.is_link_cut[:, self.plan[0]]
        return is_copy_cut

    @cached_property
    def is_download_cut(self) -> BoolArray:
        """Whether only nodes behind cut links have the layer's weights."""
        has_source = ~self.is_link_cut @ (self.is_loaded | self.is_stored)
        is_cut: BoolArray = ~has_source & self.create_mask(
            self.view.missing_layers for _ in self.nodes
        )
        return is_cut

    def count_cut_hops(self, plans: IntArray) -> IntArray:
        """Count each plan's hops and handovers of cache that cross a cut link."""
        counts: IntArray = self.is_link_cut[plans[..., :-1], plans[..., 1:]].sum(axis=(-2, -1))
        counts += self.is_link_cut[plans[..., 0, :], plans[..., 1, :]].sum(axis=-1)
        return counts

    @cached_property
    def copy_rates(self) -> FloatArray:
        """The bytes per second that are left for copies, by `[outgoing or incoming, node]`."""
        model, shares = self.model, np.ones((2, len(self.nodes)))
        if self.prediction and self.view.demand.running_count:
            is_decode, is_prompt = self.get_owner_masks(self.plan)
            is_follower = self.is_cached & ~is_decode
            writes = is_decode + model.load.prompt_ratio * is_prompt
            entry_counts = (  # the prediction includes what each owner sends to one standby
                writes @ np.maximum(is_follower.sum(axis=0) - model.standby_count, 0),
                (is_follower * (writes.sum(axis=0) - writes)).sum(axis=1),
            )
            link_s = self.prediction.link_s + np.array(entry_counts) * model.entry_s
            shares -= link_s / self.prediction.cycle_s
        rates = model.link_rates * np.maximum(shares, MIN_COPY_SHARE)
        throttled_rates = np.minimum(rates, THROTTLED_LINK_RATIO * model.link_rates.max())
        return np.where(model.is_degraded, throttled_rates, rates * model.parameters.link_share)

    @cached_property
    def uplink_copy_shares(self) -> FloatArray:
        """The share of each uplink that is left for copies, by `[outgoing or incoming, switch]`."""
        shares = np.ones((2, len(self.model.topology.uplink_rates)))
        if self.prediction and self.view.demand.running_count:
            shares -= self.prediction.uplink_s / self.prediction.cycle_s
        return np.maximum(shares, MIN_COPY_SHARE)

    @cached_property
    def is_started(self) -> BoolArray:
        """Whether a transfer for a future owner has begun, and has had no cutover yet."""
        moves = self.view.started_moves
        return self.create_mask(
            [move.layer for move in moves if move.node == node.name] for node in self.nodes
        )

    @cached_property
    def missing_weight_bytes(self) -> FloatArray:
        """What each node must still download."""
        sizes: FloatArray = self.weight_bytes * ~(self.is_loaded | self.is_stored)
        for row, node in zip(sizes, self.nodes, strict=True):
            row[list(node.received_weight_bytes)] -= list(node.received_weight_bytes.values())
        return np.maximum(sizes, 0.0)

    @cached_property
    def missing_cache_bytes(self) -> FloatArray:
        sizes = self.backlogs * ~self.is_cached * self.model.manifest.cache_bytes_per_token
        return sizes

    @cached_property
    def read_s(self) -> FloatArray:
        """The time of a read from the node's disk, whether or not the file is there."""
        rates = np.array([node.disk_bytes_per_s or DEFAULT_DISK_BYTES_PER_S for node in self.nodes])
        rates = np.where(self.model.is_degraded, np.minimum(rates, self.model.link_rates), rates)
        times_s: FloatArray = self.weight_bytes / rates[:, None]
        return times_s

    def is_ready(self, plan: IntArray, needs_cache: bool = True) -> bool:
        """Return whether a cutover to `plan` needs neither a transfer nor a forbidden part."""
        layers = np.arange(plan.shape[1])
        return bool(
            (plan >= 0).all()
            and not (self.cut_links and self.count_cut_hops(plan))
            and not self.is_forbidden[[[0], [1]], plan, layers].any()
            and self.is_loaded[plan, layers].all()
            and (not needs_cache or self.is_cached[plan[0], layers].all())
        )
