"""The plans from which searches start."""

from __future__ import annotations

import heapq
from collections.abc import Iterator
from itertools import compress

import numpy as np

from layerpool.planner.cost_model import BoolArray, FloatArray, IntArray
from layerpool.planner.cut_links import find_connected_owners
from layerpool.planner.memory import find_retained_owners
from layerpool.planner.packing import pack_layers
from layerpool.planner.score import VIOLATION_PENALTY, PlanScorer
from layerpool.planner.snapshot import READ_RATIO, Snapshot

MAX_INSERTED_NODE_COUNT = 6
MAX_SPREAD_LAYER_COUNT = 24
DECODE_NODE_SHARES = np.linspace(0.1, 1.0, 10)


def repair_plan(scorer: PlanScorer, plan: IntArray) -> IntArray:
    """Give each layer of an absent, leaving or overfull node to the first ready one with space."""
    snapshot, plan = scorer.snapshot, plan.copy()
    is_evacuated = (plan < 0) | ~snapshot.is_usable[plan]
    counts = np.zeros(len(snapshot.nodes))
    sizes = snapshot.weight_bytes + snapshot.cache_bytes
    is_evacuated |= _select_excess_layers(scorer, np.where(is_evacuated, -1, plan))
    free_bytes = snapshot.memory_bytes - snapshot.get_owner_masks(plan)[0] @ (
        sizes * ~is_evacuated[0]
    )
    for layer in sorted(np.flatnonzero(is_evacuated[0]), key=lambda layer: -sizes[layer]):
        times_s = (scorer.ready_s[0, :, layer] + 0.01) * (1 + counts)
        penalties = scorer.penalties[0, :, layer] + VIOLATION_PENALTY * (free_bytes < sizes[layer])
        plan[0, layer] = node = (times_s + 100 * penalties).argmin()
        counts[node] += 1
        free_bytes[node] -= sizes[layer]
    plan[1] = np.where(is_evacuated[1], plan[0], plan[1])
    return plan


def _select_excess_layers(scorer: PlanScorer, plan: IntArray) -> BoolArray:
    """Return by `[route, layer]` what each node must release to have space for the cache in use.

    Prompt layers go first, and then the layers for which another node is ready soonest.
    """
    snapshot = scorer.snapshot
    is_decode, is_prompt = snapshot.get_owner_masks(plan)
    used_count = snapshot.view.demand.used_token_count
    used_count = snapshot.required_capacity if snapshot.is_overfull else used_count
    used_ratio = min(used_count / snapshot.token_count, 1.0)
    weight_bytes = (is_decode | is_prompt) * snapshot.weight_bytes
    sizes = snapshot.get_replica_bytes(is_decode | is_prompt, is_decode)
    sizes = weight_bytes + used_ratio * (sizes - weight_bytes)
    excess_bytes, is_excess = sizes.sum(axis=1) - snapshot.memory_bytes, np.zeros(plan.shape, bool)
    ready_s = np.where(is_decode | ~snapshot.is_usable[:, None], np.inf, scorer.ready_s[0]).min(0)
    for node in np.flatnonzero(excess_bytes > 0):
        for layer in sorted(
            np.flatnonzero(sizes[node]), key=lambda layer: (is_decode[node, layer], ready_s[layer])
        ):
            if excess_bytes[node] > 0:
                excess_bytes[node] -= sizes[node, layer]
                is_excess[:, layer] |= plan[:, layer] == node
    return is_excess


def evacuate_slow_nodes(snapshot: Snapshot) -> IntArray:
    """Return the running plan with the layers of slow nodes on the others that are ready.

    A throttled node keeps its prompt layers. One with a slow port loses those too.
    """
    model, plan = snapshot.model, snapshot.plan.copy()
    is_slow = snapshot.is_impaired
    is_ready = snapshot.is_loaded & (snapshot.is_usable > is_slow)[:, None]
    for owners, is_evacuated, is_receiver in (
        (plan[0], is_slow, is_ready & snapshot.is_cached),
        (plan[1], snapshot.is_port_too_slow, is_ready),
    ):
        counts = np.bincount(plan[0], minlength=len(is_slow))
        for layer in np.flatnonzero(is_evacuated[owners] & is_receiver.any(axis=0)):
            loads = np.where(is_receiver[:, layer], (counts + 1) * model.node_factors, np.inf)
            owners[layer] = node = loads.argmin()
            counts[node] += 1
    return plan


def apply_ready_moves(snapshot: Snapshot, target: IntArray) -> IntArray:
    """Return the running plan with those owners of `target` that need no transfer."""
    layers = np.arange(target.shape[1])
    is_ready = (target >= 0) & snapshot.is_loaded[target, layers]
    is_ready[0] &= snapshot.is_cached[target[0], layers]
    return np.where(is_ready, target, snapshot.plan)


def spread_prompt_layers(snapshot: Snapshot, plan: IntArray) -> Iterator[IntArray]:
    """Yield `plan` with ever more prompt layers moved from the busiest nodes to the least busy.

    Such a move needs only weights. Where several nodes are equally busy, none gains by itself.
    """
    model, plan = snapshot.model, plan.copy()
    busy_s = model.predict_routes(model.decode_plan(plan, True)).busy_s.sum(axis=0)
    layer_s = model.load.stream_count * model.load.prompt_ratio * model.prompt_token_s
    layer_s = layer_s * model.node_factors[:, None] * model.layer_factors[1]
    is_receiver = snapshot.is_usable & ~model.has_slow_port
    for count in range(1, MAX_SPREAD_LAYER_COUNT + 1):
        is_decode, is_prompt = snapshot.get_owner_masks(plan)
        sizes = snapshot.get_replica_bytes(is_decode | is_prompt, is_decode).sum(axis=1)
        has_memory = snapshot.memory_bytes - sizes > snapshot.weight_bytes.max()
        source = np.where(is_prompt.any(axis=1), busy_s, 0).argmax()
        node = np.where(is_receiver & has_memory, busy_s + layer_s.max(axis=1), np.inf).argmin()
        # The layer that adds the fewest stages, and then needs the fewest bytes.
        neighbours = np.array([np.roll(plan[1], 1), np.roll(plan[1], -1)])
        costs = (neighbours == source).sum(axis=0) - (neighbours == node).sum(axis=0)
        costs = costs + 2 * snapshot.missing_weight_bytes[node] / snapshot.weight_bytes
        layer = np.where(
            is_prompt[source], costs - 4 * model.layer_factors[1].clip(max=1), np.inf
        ).argmin()
        if busy_s[node] + layer_s[node, layer] >= busy_s[source]:
            break
        plan[1, layer] = node
        busy_s[[node, source]] += layer_s[[node, source], layer] * [1, -1]
        if count % 2 == 0:
            yield plan.copy()
    yield plan


def create_balanced_plans(snapshot: Snapshot) -> list[IntArray]:
    """Return plans with one stage for each node and route, with and without the slow ports.

    The last plan only fills memory, and fits whenever the nodes can hold the model.
    """
    plans = list(_balance_nodes(snapshot, snapshot.is_usable))
    if snapshot.model.has_slow_port.any():
        plans += _balance_nodes(snapshot, snapshot.is_usable & ~snapshot.model.has_slow_port)
    return [*plans, *_avoid_cut_links(snapshot), _fill_memory(snapshot)]


def _balance_nodes(snapshot: Snapshot, is_used: BoolArray) -> Iterator[IntArray]:
    """Yield plans in which each switch has one range of layers, and ever more nodes decode."""
    model, members = snapshot.model, snapshot.model.topology.members
    memory_bytes, orders = snapshot.memory_bytes * is_used, _order_nodes(snapshot)
    weight_bytes, layer_count = np.median(snapshot.weight_bytes), snapshot.plan.shape[1]
    layer_bytes = weight_bytes + snapshot.cache_bytes
    ranks = np.where(members & is_used, model.node_factors, np.inf).argsort().argsort()
    node_counts = np.maximum(np.round(DECODE_NODE_SHARES[:, None] * members.sum(axis=1)), 1)
    for counts in np.unique(node_counts, axis=0):
        capacities = memory_bytes // layer_bytes * (members & (ranks < counts[:, None])).any(axis=0)
        decode_counts = _divide_layers(snapshot, capacities, np.zeros(len(is_used)), layer_count)
        if not decode_counts.any():
            continue
        decode_owners = _arrange_stages(snapshot, 0, orders[0], decode_counts)
        yield np.array([decode_owners] * 2)
        decode_s = counts.sum() * model.cost.batch_s + model.load.stream_count * model.token_s
        prompt_s = model.load.stream_count * model.load.prompt_ratio * model.prompt_token_s
        capacities = memory_bytes - decode_counts * layer_bytes
        capacities //= weight_bytes + snapshot.prompt_cache_bytes
        loads = decode_counts * decode_s / max(prompt_s, 1e-9)
        prompt_counts = np.sum(
            [
                _divide_layers(snapshot, capacities * mask, loads, mask @ decode_counts)
                for mask in members
            ],
            axis=0,
        )
        if prompt_counts.sum() == layer_count:
            yield np.array([decode_owners, _arrange_stages(snapshot, 1, orders[1], prompt_counts)])


def _order_nodes(snapshot: Snapshot) -> IntArray:
    """Return the order of the nodes along each route.

    Switches, and the nodes of each, keep the order of their layers, or else of their disks.
    """
    topology, layers = snapshot.model.topology, np.arange(snapshot.plan.shape[1])
    weights = snapshot.get_owner_masks(snapshot.plan) + 0.01 * snapshot.is_stored + 1e-9
    # The median ignores the single layers that a failover has scattered.
    medians = (weights.cumsum(axis=2) < weights.sum(axis=2, keepdims=True) / 2.001).sum(axis=2)
    positions = medians + (weights @ layers / weights.sum(axis=2) / len(layers)).round(4)
    switch_weights = topology.members @ weights[0]
    switch_positions = (switch_weights @ layers / switch_weights.sum(axis=1)).round(3)
    switch_ranks = switch_positions.argsort(kind="stable").argsort()
    orders: IntArray = (positions + len(layers) * switch_ranks[topology.switches]).argsort(
        kind="stable"
    )
    return orders


def _arrange_stages(snapshot: Snapshot, route: int, order: IntArray, counts: IntArray) -> IntArray:
    """Return the owners of one stage of `counts` layers for each node, in `order`.

    A node that is new on the route goes where the fewest bytes must be transferred.
    """
    order, switches = order[counts[order] > 0], snapshot.model.topology.switches
    sizes = snapshot.missing_weight_bytes + snapshot.missing_cache_bytes * (route == 0)
    sizes += READ_RATIO * snapshot.weight_bytes * ~snapshot.is_loaded
    totals = np.pad(sizes.cumsum(axis=1), ((0, 0), (1, 0)))
    new_nodes = np.setdiff1d(order, snapshot.plan[route]) if snapshot.view.stages else order[:0]
    for node in new_nodes[np.argsort(-counts[new_nodes])][:MAX_INSERTED_NODE_COUNT]:
        others, count = order[order != node], counts[node]
        starts = np.concatenate([[0], counts[others].cumsum()])
        before, after = (
            totals[others, starts[1:] + shift] - totals[others, starts[:-1] + shift]
            for shift in (0, count)
        )
        costs = totals[node, starts + count] - totals[node, starts]
        costs[1:] += (before - after).cumsum()
        is_peer = switches[others] == switches[node]
        if is_peer.any():
            costs[~(np.append(is_peer, False) | np.append(False, is_peer))] = np.inf
            order = np.insert(others, costs.argmin(), node)
    return np.repeat(order, counts[order])


def _divide_layers(
    snapshot: Snapshot, capacities: FloatArray, loads: FloatArray, layer_count: int
) -> IntArray:
    """Return the most even layer counts on top of `loads`; all 0 if `capacities` are too small."""
    factors = snapshot.model.node_factors
    slots = (
        ((load + count) * factor, node)
        for node, (load, factor) in enumerate(zip(loads.tolist(), factors.tolist(), strict=True))
        for count in range(1, int(min(capacities[node], layer_count)) + 1)
    )
    nodes = [node for _, node in heapq.nsmallest(layer_count, slots)]
    counts = np.bincount(np.array(nodes, int), minlength=len(factors))
    return counts if len(nodes) == layer_count else 0 * counts


def _avoid_cut_links(snapshot: Snapshot) -> list[IntArray]:
    manifest, cut_links = snapshot.model.manifest, snapshot.cut_links
    memory_bytes = {
        node.name: node.memory_bytes for node in compress(snapshot.nodes, snapshot.is_usable)
    }
    layers = snapshot.view.drained_layers
    return [
        np.array([[snapshot.model.nodes.index(name) for name in owners]] * 2)
        for count in (snapshot.token_count, manifest.min_context_tokens)
        if cut_links
        if (owners := find_connected_owners(manifest, memory_bytes, cut_links, count, layers))
    ]


def _fill_memory(snapshot: Snapshot) -> IntArray:
    """Return an initial plan that fills the nodes' memory.

    A node that cannot leave yet keeps exactly its layers, if the others hold the rest.
    """
    manifest, running_owners = snapshot.model.manifest, snapshot.plan[0]
    is_retained = (snapshot.is_usable & snapshot.is_leaving)[running_owners] & (running_owners >= 0)
    min_count = max(snapshot.min_capacity, min(snapshot.token_count, manifest.max_context_tokens))
    token_count = max(snapshot.token_count, min_count)
    usable_bytes = {
        node.name: node.memory_bytes for node in compress(snapshot.nodes, snapshot.is_usable)
    }
    layers = find_retained_owners(manifest, usable_bytes, snapshot.view.drained_layers, token_count)
    is_drained = np.array([node.is_drained for node in snapshot.nodes])
    for is_receiver, is_kept, count in (
        (~snapshot.is_leaving, is_retained, token_count),
        (~snapshot.is_leaving, is_retained, min_count),
        (
            snapshot.is_usable & ~is_drained,
            np.isin(range(len(is_retained)), [*layers]),
            token_count,
        ),
    ):
        nodes = np.flatnonzero(is_receiver)
        memory_bytes = [snapshot.nodes[node].memory_bytes for node in nodes]
        indexes = pack_layers(manifest, memory_bytes, count, set(np.flatnonzero(is_kept).tolist()))
        if indexes is not None:
            owners = running_owners.copy()
            owners[~is_kept] = nodes[indexes]
            plan = np.array([owners, owners])
            if snapshot.count_capacity(plan) >= count:  # the kept layers may exceed a lowered limit
                return plan
    return np.maximum(snapshot.plan, 0)
