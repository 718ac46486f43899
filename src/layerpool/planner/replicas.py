"""Places the standbys of a plan, so that each node's layers can fail over to several others."""

from __future__ import annotations

from collections.abc import Generator
from itertools import compress
from typing import NamedTuple

import numpy as np

from layerpool.planner.cost_model import BoolArray, FloatArray, IntArray
from layerpool.planner.interface import Routes
from layerpool.planner.memory import can_serve
from layerpool.planner.snapshot import Snapshot

UNSUITABLE_COST = 200.0
"""Of a standby in its owner's failure domain, or without memory to take over:
127 s of disk reads."""
NEW_COPY_COST = 2.0  # above that of any suitable copy that exists
MAX_TAKEOVER_SHARE = 1.2  # of the cycle that is left without the owner, for one standby's work
OVERLOAD_COST = (
    12.0  # of a whole cycle beyond that; 0.4 of one outweighs a new copy with its weights
)
REMOTE_COPY_COST = 5.0  # of a standby on another switch than its owner
PROMPT_LOAD_RATIO = 0.5  # of a standby's prompt work, which other nodes cannot take at once
QUEUE_COST_RATIO = 0.4  # of the cost of a copy, for the same time in a queue of other copies
REUSE_GAIN = 4.5
"""Of a copy on the prompt owner, if all prompt tokens are reused: it then pulls no prefix."""
THROTTLED_OWNER_LINK_SHARE = 0.15  # up to which a throttled owner gets new second copies
MAX_FAILOVER_READ_S = 11.0  # on one standby, for which all streams would wait
MIN_DISPLACEMENT_DISTANCE = 8  # in layers; a smaller gain in a replay is not worth a transfer
LAYERS_PER_STEP = 16

Standbys = list[dict[int, str]]
"""The nodes of the second copies by layer, then those of the third copies."""


def find_standby_nodes(snapshot: Snapshot) -> BoolArray:
    """Return the usable nodes, without the bottlenecks that a standby's traffic would slow.

    Those are the owners with a full port, and a throttled one whose memory the model needs.
    Yielding nodes are left out too, if the others can keep two copies of every cache.
    """
    model, is_owner = snapshot.model, snapshot.get_owner_masks(snapshot.plan).any(axis=(0, 2))
    is_allowed = snapshot.is_usable & ~(snapshot.is_port_too_slow & is_owner)
    if snapshot.prediction and snapshot.has_throttled_owner:
        node = snapshot.prediction.busy_s.sum(axis=0).argmax()
        names = set(compress(model.nodes, snapshot.is_usable)) - {model.nodes[node]}
        if model.is_degraded[node]:
            is_allowed[node] &= can_serve(
                model.manifest, snapshot.view, names, snapshot.token_count
            )
    is_free = is_allowed & [not node.is_yielding for node in snapshot.nodes]
    if 2 <= is_free.sum() < is_allowed.sum():
        names = set(compress(model.nodes, is_free))
        if can_serve(model.manifest, snapshot.view, names, 2 * snapshot.token_count):
            is_allowed &= is_free
    return is_allowed


def create_standby_masks(snapshot: Snapshot, standbys: Standbys) -> list[BoolArray]:
    """Return a mask by `[node, layer]` for the second copies, and one for each further rank."""
    indexes = {name: index for index, name in enumerate(snapshot.model.nodes)}
    layers = range(snapshot.plan.shape[1])
    nodes = [
        [indexes.get(names.get(layer, ""), -1) for layer in layers] for names in standbys or [{}]
    ]
    return list(snapshot.get_owner_masks(np.array(nodes)) & find_standby_nodes(snapshot)[:, None])


def place_replicas(
    snapshot: Snapshot, target: Routes, previous: Standbys
) -> Generator[None, None, Standbys]:
    """Give every layer a second copy where memory has space, before any layer gets a third."""
    if snapshot.standby_mode == "off":
        return []
    placer = _Placer(snapshot, target, previous)
    copy_count = snapshot.model.parameters.max_copy_count if snapshot.standby_mode == "warm" else 2
    standbys: Standbys = [{} for _ in range(copy_count - 1)]
    for rank, nodes in enumerate(standbys):
        placer.start_rank(rank)
        for layer in placer.list_layers():
            if (node := placer.place_copy(layer, rank)) is not None:
                nodes[layer] = snapshot.model.nodes[node]
            if layer % LAYERS_PER_STEP == 0:
                yield
    return standbys


class _Candidates(NamedTuple):
    """By node, for one more copy of a layer. Shares are those of a link's time with that copy."""

    is_allowed: BoolArray
    free_bytes: FloatArray
    incoming_shares: FloatArray
    prompt_shares: FloatArray  # that the copy adds to the link of the prompt owner
    uplink_shares: FloatArray


class _Placer:
    """Each copy goes to the node for which taking over the layer costs least."""

    def __init__(self, snapshot: Snapshot, target: Routes, previous: Standbys) -> None:
        self._snapshot, model = snapshot, snapshot.model
        plan, prediction = model.encode_routes(target), model.predict_routes(target)
        self._owners, self._prompt_owners = plan
        is_decode, is_prompt = snapshot.get_owner_masks(plan)
        was_decode, was_prompt = snapshot.get_owner_masks(snapshot.plan)
        self._is_prompt, self._is_copy = is_prompt, is_decode.copy()
        self._is_standby_node = find_standby_nodes(snapshot)

        # Running layers keep their memory until the cutover. Prompt layers can leave before it,
        # which frees space for existing copies, but not for new ones.
        self._has_weights = is_decode | is_prompt | was_decode
        has_cache = is_decode | was_decode
        sizes = snapshot.get_replica_bytes(self._has_weights, has_cache)
        self._copy_bytes = snapshot.get_replica_bytes(self._has_weights, np.ones_like(has_cache))
        self._is_existing = snapshot.is_cached
        missing_bytes = snapshot.missing_cache_bytes + snapshot.missing_weight_bytes
        if snapshot.standby_mode != "warm":
            self._copy_bytes = snapshot.get_replica_bytes(np.ones_like(has_cache), has_cache)
            self._is_existing, missing_bytes = snapshot.is_loaded, snapshot.missing_weight_bytes
        self._copy_bytes -= sizes
        self._free_bytes = snapshot.memory_bytes - sizes.sum(axis=1)
        self._leaving_bytes = (was_prompt & ~self._has_weights) @ snapshot.weight_bytes
        # A second copy that has started keeps its memory and its share of the link.
        is_second = create_standby_masks(snapshot, previous)[0]
        is_started = snapshot.backlogs < snapshot.view.demand.used_token_count
        is_started &= ~snapshot.is_impaired[:, None]
        is_reserved = snapshot.select_second_copies(0.5 * has_cache)
        self._is_kept = self._is_existing | (is_second & is_started & ~is_reserved.any(axis=0))
        self._reserved_bytes = self._copy_bytes * (
            is_reserved | (self._is_kept > self._is_existing)
        )
        # A recovery needs no space for the cache's reserve.
        used_count = snapshot.view.demand.imminent_token_count or snapshot.token_count
        decode_bytes = snapshot.weight_bytes + used_count * model.manifest.cache_bytes_per_token
        self._takeover_counts = (snapshot.memory_bytes - is_decode @ decode_bytes) // np.median(
            decode_bytes
        )
        spare_bytes = self._free_bytes @ snapshot.is_usable - snapshot.cache_bytes * len(plan[0])
        self._unloaded_ratio = np.clip(1 - spare_bytes / snapshot.weight_bytes.sum(), 0.3, 1)

        copy_s = missing_bytes / snapshot.copy_rates[1, :, None]
        self._copy_s = copy_s * bool(snapshot.view.demand.running_count)
        # Each node's earlier transfers: first those for its own layers.
        owned_bytes = missing_bytes * is_decode + snapshot.missing_weight_bytes * (
            is_prompt > is_decode
        )
        self._queue_s = owned_bytes.sum(axis=1) / snapshot.copy_rates[1]
        self._copy_costs = copy_s * model.parameters.standby_copy_cost_per_s
        was_planned = np.any(create_standby_masks(snapshot, previous), axis=0)
        self._copy_costs += model.parameters.standby_change_cost * ~was_planned
        if not snapshot.view.demand.running_count:
            self._copy_costs *= 0.2
        # Optional copies wait while the links have more urgent work.
        self._is_settled = target == snapshot.view.routes or not snapshot.view.demand.running_count
        is_exposed = ~(self._is_existing & ~was_decode).any(axis=0)
        self._is_settled &= not (
            snapshot.view.demand.running_count and (is_second & is_exposed).any()
        )
        self._is_new = ~(self._is_existing | is_started)

        # Shares of one cycle: of each node's time for decodes, and of its link.
        self._shares = prediction.busy_s[0] / prediction.cycle_s
        layer_share = self._shares.sum() / model.node_factors[self._owners].sum()
        self._layer_shares = layer_share * model.node_factors
        self._prompt_shares = PROMPT_LOAD_RATIO * prediction.busy_s[1] / prediction.cycle_s
        self._link_shares = prediction.link_s / prediction.cycle_s
        self._entry_shares = model.entry_s / prediction.cycle_s
        self._uplink_shares = prediction.uplink_s / prediction.cycle_s
        self._push_shares = model.push_bytes / model.topology.uplink_rates / prediction.cycle_s
        self._max_link_shares = np.where(
            model.is_degraded & self._has_weights.any(axis=1),
            THROTTLED_OWNER_LINK_SHARE,
            model.parameters.link_share,
        )
        self._is_throttled_decode_owner = model.is_degraded & has_cache.any(axis=1)
        self._group_sizes = np.zeros((len(model.nodes),) * 2)  # by `[owner, standby]`
        self._read_s = np.zeros_like(self._group_sizes)
        self._read_counts = np.zeros_like(self._group_sizes)
        self.layers = self._order_layers()

    def _order_layers(self) -> IntArray:
        """Return the layers by rising priority. A replay recomputes all up to the last lost one.

        The layers of a node with most of the free memory rank highest, since they cannot use it.
        """
        free_bytes = np.maximum(self._free_bytes, 0) * self._is_standby_node
        is_largest: BoolArray = free_bytes > free_bytes.sum() / 2
        return np.argsort(is_largest[self._owners], kind="stable")

    def list_layers(self) -> list[int]:
        """Return the layers in the order in which they get memory.

        A throttled node's copy is made again only in memory that no other layer needs. Otherwise
        that layer would be copied to the throttled node, which protects it no better.
        """
        is_standby = self._is_existing & ~self._snapshot.get_owner_masks(self._owners[None])[0]
        is_standby &= self._is_standby_node[:, None]
        is_degraded = self._snapshot.model.is_degraded
        is_duplicate = is_standby[is_degraded].any(axis=0) > is_standby[~is_degraded].any(axis=0)
        return sorted(self.layers[::-1].tolist(), key=is_duplicate.__getitem__)

    def start_rank(self, rank: int) -> None:
        self._read_s[:] = 0.0
        if rank == 1:  # the weights of the second copies come first
            is_unloaded = self._is_copy & ~self._has_weights
            self._free_bytes -= is_unloaded @ self._snapshot.weight_bytes

    def place_copy(self, layer: int, rank: int) -> int | None:
        """Return the node of a further copy of `layer`, or None if no node has space."""
        snapshot, model = self._snapshot, self._snapshot.model
        owner, prompt_owner = self._owners[layer], self._prompt_owners[layer]
        self._reserved_bytes[:, layer] = 0.0
        candidates = self._find_candidates(layer, rank, self._reserved_bytes)
        if not rank:
            candidates = self._extend_candidates(layer, candidates)
        is_allowed, free_bytes, incoming_shares, prompt_shares, uplink_shares = candidates
        if not is_allowed.any():
            return None
        is_new = self._is_new[:, layer]
        is_remote = model.topology.switches != model.topology.switches[owner]
        costs = self._compute_failover_costs(layer) + self._copy_costs[:, layer]
        costs += REMOTE_COPY_COST * is_remote
        costs += UNSUITABLE_COST * (uplink_shares > model.parameters.replication_link_share)
        costs += (incoming_shares / model.parameters.link_share) ** 4 + prompt_shares
        costs[prompt_owner] -= REUSE_GAIN * snapshot.view.demand.reused_ratio**2
        costs += NEW_COPY_COST * is_new * (rank > 0 or not self._is_settled)
        # Pushes use a throttled node's CPU quota, but its old copies let it take its layers back.
        costs += NEW_COPY_COST * model.is_degraded * np.where(is_new, 2.2, 1.6 - 2.6 * rank)
        # Memory that is nearly full cannot take the weights in a failover, nor a moved layer.
        size = self._copy_bytes[:, layer]
        costs += size / (np.maximum(free_bytes, 0) + size + snapshot.weight_bytes[layer]) / 2
        queue_s = QUEUE_COST_RATIO * self._queue_s * (self._copy_s[:, layer] > 0)
        costs += model.parameters.standby_copy_cost_per_s * queue_s
        if not rank:
            read_counts = self._read_counts.copy()
            read_counts[owner] += ~self._has_weights[:, layer]
            excess_counts = read_counts.max(axis=0) - free_bytes // snapshot.weight_bytes[layer]
            costs += np.clip(model.parameters.standby_shortage_cost * excess_counts, 0, 1.2)
        node = int(np.where(is_allowed, costs, np.inf).argmin())

        self._is_copy[node, layer] = True
        self._queue_s[node] += self._copy_s[node, layer]
        self._read_counts[owner, node] += not self._has_weights[node, layer]
        self._free_bytes[node] -= self._copy_bytes[node, layer]
        self._group_sizes[owner, node] += 1
        self._read_s[owner, node] += snapshot.read_s[node, layer] * ~self._has_weights[node, layer]
        self._link_shares[1, node] = incoming_shares[node]
        if rank:
            self._link_shares[0, owner] += self._entry_shares[owner]
            self._link_shares[0, prompt_owner] += prompt_shares[node]
        if is_remote[node]:
            switches = model.topology.switches[[owner, node]]
            self._uplink_shares[[0, 1], switches] += self._push_shares[switches]
        return node

    def _find_candidates(self, layer: int, rank: int, reserved_bytes: FloatArray) -> _Candidates:
        """Return which nodes can take a copy of `layer`, with their memory and link use.

        `reserved_bytes` are those of the copies that earlier layers have already.
        """
        snapshot, model = self._snapshot, self._snapshot.model
        owner, prompt_owner = self._owners[layer], self._prompt_owners[layer]
        is_new, has_load = self._is_new[:, layer], bool(snapshot.view.demand.running_count)
        taken_bytes = (reserved_bytes.sum(axis=1) + self._leaving_bytes) * ~self._is_kept[:, layer]
        free_bytes = self._free_bytes - self._copy_bytes[:, layer] - taken_bytes
        is_allowed = (free_bytes >= 0) & self._is_standby_node & ~self._is_copy[:, layer]

        # A prompt owner has the entries of the prompts already.
        prompt_ratios = model.load.prompt_ratio * ~self._is_prompt[:, layer]
        incoming_shares = self._link_shares[1] + self._entry_shares * (1 + prompt_ratios)
        prompt_shares = self._entry_shares[prompt_owner] * prompt_ratios
        is_allowed &= (incoming_shares <= 1) | ~model.has_slow_port
        is_remote = model.topology.switches != model.topology.switches[owner]
        uplink_shares = is_remote * self._predict_uplink_shares(owner)
        is_allowed &= uplink_shares <= (model.parameters.replication_link_share if rank else 1)
        if rank:
            decode_share = self._link_shares[0, owner] + self._entry_shares[owner]
            outgoing_shares = self._link_shares[0, prompt_owner] + prompt_shares
            shares = np.maximum(np.maximum(incoming_shares, outgoing_shares), decode_share)
            is_kept = model.is_degraded & self._is_existing[:, layer]  # to take its layers back
            is_allowed &= (shares <= model.parameters.replication_link_share) | is_kept
            is_allowed &= ~(is_new & has_load)  # it would slow the streams
            is_allowed &= ~snapshot.is_port_too_slow
        elif has_load:
            reserved_counts = np.count_nonzero(reserved_bytes, axis=1)
            shares = reserved_counts * self._entry_shares * (1 + model.load.prompt_ratio)
            is_allowed &= ~is_new | (incoming_shares + shares <= self._max_link_shares)
            is_allowed = self._exclude_throttled_decode_owners(layer, is_allowed)
        return _Candidates(is_allowed, free_bytes, incoming_shares, prompt_shares, uplink_shares)

    def _extend_candidates(self, layer: int, candidates: _Candidates) -> _Candidates:
        """Displace early copies if no node has space, or none could read the weights in time."""
        is_timely = self._predict_read_s(layer) <= MAX_FAILOVER_READ_S
        if not (candidates.is_allowed.any() and self._is_settled):
            is_timely[:] = True
        if (candidates.is_allowed & is_timely).any():
            return candidates
        priorities, nodes = self.layers.argsort(), np.arange(len(is_timely))
        freed_bytes = self._reserved_bytes[:, self.layers].cumsum(axis=1)
        # By node: the highest priority among the copies that it would have to drop.
        costs = (freed_bytes < np.maximum(-candidates.free_bytes, 1)[:, None]).sum(axis=1)
        reserved_bytes = self._reserved_bytes * (priorities > costs[:, None])
        extended = self._find_candidates(layer, 0, reserved_bytes)
        is_candidate = extended.is_allowed & (
            costs <= priorities[layer] - MIN_DISPLACEMENT_DISTANCE
        )
        is_allowed = is_candidate & is_timely & self._can_take_over(layer)
        if not (is_allowed.any() or candidates.is_allowed.any()):
            is_allowed = is_candidate
        if not is_allowed.any():
            return candidates
        node = np.where(is_allowed, costs, len(priorities)).argmin()
        self._reserved_bytes[node] = reserved_bytes[node]
        return extended._replace(is_allowed=nodes == node)

    def _predict_read_s(self, layer: int) -> FloatArray:
        """Return each node's disk reads after the loss of the owner, if it were the standby."""
        read_s = self._read_s[self._owners[layer]] + self._snapshot.read_s[:, layer]
        times_s: FloatArray = self._unloaded_ratio * read_s * ~self._has_weights[:, layer]
        return times_s

    def _can_take_over(self, layer: int) -> BoolArray:
        has_memory: BoolArray = self._group_sizes[self._owners[layer]] < self._takeover_counts
        return has_memory & ~self._snapshot.is_port_too_slow

    def _predict_uplink_shares(self, owner: int) -> FloatArray:
        """Return by node the load of the busier uplink, with one more copy pushed to it."""
        switches = self._snapshot.model.topology.switches
        outgoing, incoming = (self._uplink_shares + self._push_shares)[:, switches]
        shares: FloatArray = np.maximum(outgoing[owner], incoming)
        return shares

    def _exclude_throttled_decode_owners(self, layer: int, is_allowed: BoolArray) -> BoolArray:
        """Return `is_allowed` without the throttled decode owners that need a new copy.

        The transfer of a new copy would use the CPU quota that every decode step waits for.

        They stay allowed if the second copy would otherwise be in its owner's failure domain.
        """
        domains = self._snapshot.domains
        is_other_domain = domains != domains[self._owners[layer]]
        is_excluded = self._is_throttled_decode_owner & self._is_new[:, layer]
        is_preferred: BoolArray = is_allowed & ~is_excluded
        if is_preferred.any() and not (is_preferred & is_other_domain).any():
            is_preferred |= is_allowed & is_other_domain
        return is_preferred

    def _compute_failover_costs(self, layer: int) -> FloatArray:
        snapshot, parameters = self._snapshot, self._snapshot.model.parameters
        owner = self._owners[layer]
        counts = self._group_sizes[owner]
        shares = self._shares + self._prompt_shares + counts * self._layer_shares
        costs: FloatArray = np.minimum(
            (shares + self._layer_shares) ** 3 - shares**3, NEW_COPY_COST
        )
        # All streams would wait for that node until further copies have spread its layers.
        speeds = self._is_standby_node / snapshot.model.node_factors
        max_share = MAX_TAKEOVER_SHARE * speeds.sum() / max(speeds.sum() - speeds[owner], 1e-9)
        costs += (
            OVERLOAD_COST * np.maximum(shares + self._layer_shares - max_share, 0) * (counts > 0)
        )
        costs += parameters.standby_latency_cost * self._layer_shares / self._shares.sum()
        is_adjacent: BoolArray = np.zeros(len(counts), np.bool_)
        for other in {layer - 1, layer + 1} - {-1, len(self._owners)}:
            if self._owners[other] == owner:
                is_adjacent |= self._is_copy[:, other]
            else:
                is_adjacent[self._owners[other]] = True
        costs += parameters.standby_hop_cost * ~is_adjacent
        costs += (self._predict_read_s(layer) / parameters.standby_read_s) ** 2
        is_same_domain = snapshot.domains == snapshot.domains[owner]
        costs += UNSUITABLE_COST * (is_same_domain | ~self._can_take_over(layer))
        return costs
