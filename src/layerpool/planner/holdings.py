"""Enforces memory limits and the last-copy rule on what each node holds."""

from __future__ import annotations

from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace

import numpy as np

from layerpool.planner.cost_model import BoolArray, FloatArray, IntArray
from layerpool.planner.interface import Holdings
from layerpool.planner.memory import count_cache_capacity, get_holding_bytes
from layerpool.planner.replicas import Standbys, create_standby_masks, find_standby_nodes
from layerpool.planner.snapshot import READ_RATIO, Snapshot
from layerpool.planner.waits import find_copy_sources
from layerpool.protocol.plans import Holding

LOST_RANGE_DISTANCE = 4  # between layers that are expected to lose their caches together
MAX_STARTED_BACKLOG_RATIO = 0.85  # of the cache in use, which also counts unwritten entries


@dataclass(frozen=True)
class Claim:
    """Replicas that should be held. Both masks are indexed `[node, layer]`."""

    has_weights: BoolArray
    has_cache: BoolArray
    is_urgent: bool = False
    is_required: bool = False  # held even if the cache reserve does not fit beside it
    may_use_headroom: bool = (
        False  # held while it fits beside the entries in use, without the reserve
    )
    ranks: FloatArray | None = None  # the lowest is transferred first
    min_capacity: int | None = None  # held while so many entries per layer fit, without the reserve


def claim_plan(snapshot: Snapshot, plan: IntArray, is_urgent: bool, is_required: bool) -> Claim:
    is_decode, is_prompt = snapshot.get_owner_masks(plan)
    return Claim(is_decode | is_prompt, is_decode, is_urgent, is_required)


def rank_moves(snapshot: Snapshot, target: IntArray) -> FloatArray:
    """Rank the transfers for `target` by the relief of busy and leaving nodes per byte.

    A started transfer has fewer bytes left, so it keeps its lead. A layer between two that stay
    with their owner would add two stages, so the ends of stages go first.
    """
    ranks = np.zeros(snapshot.is_loaded.shape)
    if not (prediction := snapshot.prediction):
        return ranks
    plan = snapshot.plan.copy()
    routes, layers = np.nonzero((target != plan) & (target >= 0))
    sources, nodes = plan[routes, layers], target[routes, layers]
    sizes = (snapshot.missing_weight_bytes + READ_RATIO * snapshot.weight_bytes)[nodes, layers]
    sizes *= ~snapshot.is_loaded[nodes, layers]
    sizes += snapshot.missing_cache_bytes[nodes, layers] * (routes == 0) + 1
    layer_counts = snapshot.get_owner_masks(plan).sum(axis=2)
    shares = prediction.busy_s / prediction.cycle_s
    layer_shares = (shares / np.maximum(layer_counts, 1))[routes, sources]
    loads = np.maximum(shares.sum(axis=0), prediction.link_s.max(axis=0) / prediction.cycle_s)
    loads += ~snapshot.is_usable + snapshot.is_impaired * (layer_counts[0] > 0) / 2
    neighbours = np.clip([layers - 1, layers + 1], 0, plan.shape[1] - 1)
    for rank in range(-len(layers), 0):
        owners = plan[routes, neighbours]
        stage_counts = (owners != nodes).sum(axis=0) - (owners != sources).sum(axis=0)
        gains = np.maximum(loads[sources], 0) ** 4 * layer_shares / sizes / (3 + stage_counts)
        move = np.where(plan[routes, layers] == nodes, -1, gains).argmax()
        plan[routes[move], layers[move]] = nodes[move]
        loads[sources[move]] -= layer_shares[move]
        ranks[nodes[move], layers[move]] = min(ranks[nodes[move], layers[move]], rank)
    return ranks


def claim_replicas(
    snapshot: Snapshot,
    target: Claim,
    standbys: Standbys,
    may_keep_copies: BoolArray,
    is_moving: bool,
    is_evicting: BoolArray,
    is_guarded: BoolArray,
    is_repair_urgent: bool,
) -> Iterator[Claim]:
    """Yield `target` and the replicas around it, in the order in which they get memory.

    Only the nodes of `may_keep_copies` keep second copies. While `is_moving`, `standbys` may be
    outdated, so other caches stay too. The target's replicas in `is_evicting` take the memory of
    second copies, except of the layers in `is_guarded`; the others wait until those have moved.
    """
    empty_mask = np.zeros_like(snapshot.is_loaded)
    is_partial = ~snapshot.is_cached & (snapshot.backlogs < snapshot.view.demand.used_token_count)
    # Started copies go first, and then the last layers, whose loss makes a replay longest.
    layer_count = empty_mask.shape[1]
    copy_ranks = -1.0 * (np.arange(layer_count) + layer_count * (is_partial | snapshot.is_cached))
    masks = create_standby_masks(snapshot, standbys)
    # If the lost owners return, these copies and theirs end the replay.
    is_surviving = snapshot.create_mask(node.surviving_layers for node in snapshot.nodes)
    surviving = [
        Claim(empty_mask, is_surviving, is_urgent=True),
        Claim(is_surviving & (snapshot.is_loaded | snapshot.is_stored), empty_mask),
    ]
    if snapshot.view.needs_recovery and snapshot.view.stages:
        yield from (target, surviving[0])
        yield Claim(empty_mask, snapshot.select_second_copies(0.5 * ~target.has_cache))
        yield Claim(empty_mask, snapshot.is_cached)
        yield Claim(empty_mask, is_partial, ranks=snapshot.backlogs)
        if snapshot.standby_mode == "warm" and find_copy_sources(snapshot, target.has_cache).any():
            # The other links are idle while the streams wait for those copies.
            is_single = (snapshot.is_cached | is_partial)[snapshot.is_usable].sum(axis=0) < 2
            yield Claim(empty_mask, masks[0] & is_single, ranks=copy_ranks)
        yield Claim(snapshot.is_loaded, empty_mask)
        return
    second, is_standby_node = masks[0], find_standby_nodes(snapshot)[:, None]
    if snapshot.standby_mode != "warm":
        yield from (target, *surviving)
        yield Claim(second, empty_mask)
    else:
        preference = 0.5 * target.has_cache + 0.25 * second + 0.1 * sum(masks, empty_mask)
        preference += 0.15 * (snapshot.is_loaded | snapshot.is_stored)
        existing = snapshot.select_second_copies(preference) & may_keep_copies[:, None]
        yield Claim(empty_mask, existing & is_guarded & is_standby_node, is_urgent=True)
        if not is_moving:  # any other node's copy stays only if another one will replace it
            existing &= is_standby_node | second.any(axis=0)
        # A layer for which no copy is planned leaves its memory to a later layer's first copy.
        layers = np.arange(second.shape[1])
        end_layers = ((second > existing.any(axis=0)) * layers).max(axis=1, keepdims=True)
        existing &= second.any(axis=0) | (layers >= end_layers)
        yield replace(target, has_weights=is_evicting, has_cache=is_evicting & target.has_cache)
        yield surviving[0]
        yield Claim(empty_mask, existing, True, ranks=copy_ranks - 2 * layer_count * second)
        # When the cache reserve grows, a copy stays until its replacement is warm.
        is_replaced = second.any(axis=0) & bool(snapshot.view.demand.running_count)
        is_replaced &= ~(second & snapshot.is_cached & ~existing).any(axis=0)
        yield Claim(empty_mask, existing & is_replaced, is_urgent=True, may_use_headroom=True)
        if snapshot.is_leaving.any():  # each departure changes the planned copies
            started = _select_started_copies(snapshot) & second.any(axis=0)
            yield Claim(empty_mask, started, is_repair_urgent, ranks=snapshot.backlogs)
        yield from (target, surviving[1])
        # The target may wait for the memory of these copies, so they move with its urgency.
        is_missing = target.has_weights > snapshot.is_loaded
        is_receiver = (is_missing | (target.has_cache > snapshot.is_cached)).any(axis=1)
        is_displaced = (existing > second)[is_receiver].any(axis=0)
        yield Claim(empty_mask, second & is_displaced, target.is_urgent, ranks=copy_ranks)
        is_other_domain = snapshot.is_other_domain
        is_fit = is_standby_node & ~snapshot.is_impaired[:, None]  # to take a layer over
        is_protected = (existing & is_other_domain & is_fit).any(axis=0)
        yield Claim(empty_mask, target.has_cache & is_other_domain & ~is_protected, is_urgent=True)
        is_protected |= (target.has_cache & is_other_domain).any(axis=0)
        yield Claim(empty_mask, second & ~is_protected, is_repair_urgent, ranks=copy_ranks)
        # A copy that can take over stays until its replacement has the weights too.
        is_ready = snapshot.is_cached & (snapshot.is_loaded | snapshot.is_stored) & is_standby_node
        is_ready &= ~snapshot.get_owner_masks(snapshot.plan)[0]
        for mask in masks:
            yield Claim(empty_mask, mask, ranks=copy_ranks)
            yield Claim(empty_mask, is_ready & ~(is_ready & (existing | second)).any(axis=0))
            is_due = (
                snapshot.is_loaded | snapshot.is_cached | (not snapshot.view.demand.running_count)
            )
            ranks = _rank_standby_weights(snapshot, mask & ~target.has_weights, target.has_cache)
            yield Claim(mask & is_due, empty_mask, ranks=ranks)
        if is_moving:
            yield Claim(empty_mask, snapshot.is_cached & is_standby_node)
            yield Claim(empty_mask, is_partial & is_standby_node & ~(existing | second).any(axis=0))
    if snapshot.standby_mode != "off":
        if not (snapshot.view.demand.running_count or snapshot.view.needs_recovery):
            yield _claim_distant_weights(snapshot, np.any([target.has_cache, *masks], axis=0))
        is_near = target.has_weights & is_standby_node
        for _ in range(snapshot.model.parameters.spare_weight_distance):
            is_near = is_near | np.pad(is_near[:, 1:], ((0, 0), (0, 1)))
            is_near = is_near | np.pad(is_near[:, :-1], ((0, 0), (1, 0)))
            yield Claim(
                is_near & (snapshot.is_stored | (not snapshot.view.demand.running_count)),
                empty_mask,
            )
        yield Claim(snapshot.is_loaded & snapshot.is_usable[:, None], empty_mask)
    if (
        snapshot.view.demand.running_count
    ):  # a later target is likely to need what an earlier one began
        is_started = snapshot.create_mask(node.received_weight_bytes for node in snapshot.nodes)
        yield Claim(is_started & is_standby_node, empty_mask)


def _select_started_copies(snapshot: Snapshot) -> BoolArray:
    """Select the most advanced copy of each layer that lacks a second one on a usable node.

    It ends the layer's exposure soonest, whichever node the newest plans prefer.
    """
    is_other = ~snapshot.get_owner_masks(snapshot.plan)[0]
    is_exposed = ~(snapshot.is_cached & is_other)[snapshot.is_usable].any(axis=0)
    is_candidate = is_other & (find_standby_nodes(snapshot) & ~snapshot.is_impaired)[:, None]
    backlogs = np.where(is_candidate & is_exposed, snapshot.backlogs, np.inf)
    is_started = backlogs < MAX_STARTED_BACKLOG_RATIO * snapshot.view.demand.used_token_count
    is_selected: BoolArray = snapshot.get_owner_masks(backlogs.argmin(axis=0)[None])[0] & is_started
    return is_selected


def _rank_standby_weights(snapshot: Snapshot, mask: BoolArray, is_decode: BoolArray) -> FloatArray:
    """Return, for each standby, the rank of each layer in `mask`.

    A failover waits for the standby with the most disk reads, so large groups come first.
    """
    owners = is_decode.argmax(axis=0)
    positions = np.arange(len(owners)) + len(owners) * snapshot.is_loaded
    is_before = (positions[:, :, None] > positions[:, None]) & (owners == owners[:, None])
    ranks: FloatArray = -(is_before & mask[:, None]).sum(axis=2) - 0.5 * snapshot.is_loaded
    return ranks


def _claim_distant_weights(snapshot: Snapshot, has_cache: BoolArray) -> Claim:
    """Download each layer to a node that survives the loss of all nearby caches, for a replay."""
    nodes, layers = np.arange(len(has_cache))[:, None], np.arange(has_cache.shape[1])
    is_near = abs(layers - layers[:, None]) <= LOST_RANGE_DISTANCE
    is_distant = ~((has_cache | snapshot.is_cached) @ is_near) & snapshot.is_usable[:, None]
    is_distant &= ~(is_distant & snapshot.is_stored).any(axis=0)
    ranks = is_distant * (1 + (nodes + layers) % len(nodes))
    return Claim(is_distant & (ranks == ranks.max(axis=0)), np.zeros_like(has_cache))


def fit_claims(snapshot: Snapshot, claims: Iterable[Claim]) -> Holdings:
    """Return each node's holdings in transfer order: those of the `claims` that fit.

    A later claim on a layer adds its weights or its cache to an earlier one.
    """
    manifest, token_count = snapshot.model.manifest, snapshot.token_count
    holdings: list[dict[int, Holding]] = [{} for _ in snapshot.nodes]
    free_bytes = snapshot.memory_bytes.tolist()
    used_count = snapshot.view.demand.used_token_count * (
        1 + snapshot.model.parameters.cache_headroom
    )
    used_count = max(
        used_count, snapshot.view.demand.imminent_token_count, manifest.min_context_tokens
    )
    headroom_bytes = max(token_count - used_count, 0) * manifest.cache_bytes_per_token
    # Until a preemption, the cache in use may exceed what any plan has space for.
    excess_count = max(snapshot.view.demand.used_token_count - token_count, 0)
    token_count += excess_count * (not snapshot.view.needs_recovery)
    held_masks = np.zeros((3, *snapshot.is_loaded.shape), np.bool_)  # weights, cache, urgency
    for claim in claims:
        is_new = (claim.has_weights > held_masks[0]) | (claim.has_cache > held_masks[1])
        is_new |= (claim.has_weights | claim.has_cache) & (claim.is_urgent > held_masks[2])
        cells = np.argwhere(is_new)
        if claim.ranks is not None:
            cells = cells[claim.ranks[*cells.T].argsort(kind="stable")]
        for node, layer in cells.tolist():
            previous = holdings[node].get(layer)
            # Weights beside a warm cache are transferred with the rank and urgency of their claim.
            adds_weights = bool(
                previous
                and previous.has_weights < claim.has_weights.item(node, layer)
                and snapshot.is_cached[node, layer] > snapshot.is_loaded[node, layer]
            )
            holding = Holding(
                layer,
                claim.has_cache.item(node, layer) or bool(previous and previous.has_cache),
                claim.is_urgent or bool(previous and previous.is_urgent and not adds_weights),
                claim.has_weights.item(node, layer) or bool(previous and previous.has_weights),
            )
            size_bytes = get_holding_bytes(manifest, holding, token_count)
            if previous:
                size_bytes -= get_holding_bytes(manifest, previous, token_count)
            available_bytes = free_bytes[node]
            if claim.may_use_headroom:
                cache_count = 1 + sum(held.has_cache for held in holdings[node].values())
                available_bytes += cache_count * headroom_bytes
            fits = size_bytes <= max(available_bytes, 0)
            if not fits and claim.min_capacity is not None:
                extended = (holdings[node] | {layer: holding}).values()
                memory_bytes = snapshot.nodes[node].memory_bytes
                fits = count_cache_capacity(manifest, memory_bytes, extended) >= claim.min_capacity
            if claim.is_required or fits:
                free_bytes[node] -= size_bytes
                if adds_weights:
                    del holdings[node][layer]
                holdings[node][layer] = holding
                held_masks[:, node, layer] = (
                    holding.has_weights,
                    holding.has_cache,
                    holding.is_urgent,
                )
    return {
        name: tuple(held.values())
        for name, held in zip(snapshot.model.nodes, holdings, strict=True)
    }
