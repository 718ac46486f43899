"""Decides which plan to aim for, and when to cut over to one that is already reachable."""

from __future__ import annotations

import math
from dataclasses import dataclass

from layerpool.planner.cost_model import Stages
from layerpool.planner.node_order import (
    design_order,
    merge_order,
    propose_relocations,
    sort_by_layers,
)
from layerpool.planner.order_search import sort_by_position
from layerpool.planner.partition import FloatArray, Partition
from layerpool.planner.snapshot import TRANSFER_PENALTY, Snapshot, get_layers

MIN_SPARE_CAPACITY = 0.8  # layers within the time of the slowest stage
MIN_STEP_GAIN = 0.01
COVER_TOLERANCE = 1.08  # of the cycle time, for a plan that evicts no copy that a failover needs
NEAR_COPY_COUNTS = (1.0, 2.0)  # per node
NEAR_GAIN_SHARE = 0.4  # of the best plan's gain
WARM_RESTART_TOLERANCE = 1.15  # of the cycle time, for a first plan that transfers no weights
DRAIN_TOLERANCE = 1.15  # of the target's cycle time, for vacating a node before the target is ready
REPLAY_PENALTY = 4.0  # for the whole model, per layer whose cache a recovery loses needlessly


@dataclass(frozen=True)
class Target:
    stages: Stages
    reason: str


def _select_best(partitions: list[Partition | None]) -> Stages:
    feasible = [partition for partition in partitions if partition]
    return min(feasible, key=lambda partition: partition.score).stages if feasible else ()


def design_first_order(snapshot: Snapshot) -> list[str]:
    slot_counts = snapshot.count_slots(snapshot.token_count)
    nodes = sorted(snapshot.usable_nodes)
    partition = snapshot.find_partition(nodes, snapshot.get_move_penalties)
    if partition is None:
        return []
    owned = get_layers(partition.stages)
    bottleneck = max(map(snapshot.model.get_stage_factor, partition.stages))
    capacities = {node: bottleneck / snapshot.model.node_factors[node] for node in nodes}
    # A node that owns nothing yet needs a position too, if it could own a layer after a fault.
    sizes = {
        node: min(max(capacity - 0.5, 0.5), slot_counts[node])
        for node, capacity in capacities.items()
        if node in owned or (capacity >= MIN_SPARE_CAPACITY and slot_counts[node])
    }
    return design_order(sizes, slot_counts)


def find_first_plan(snapshot: Snapshot, designed_order: list[str]) -> Stages:
    """Return the best plan, or a nearly as good one whose weights are already on the nodes."""
    usable = snapshot.usable_nodes
    stored = {
        node: snapshot.view.nodes[node].disk_layers | snapshot.loaded_layers[node]
        for node in usable
    }
    designed = [node for node in designed_order if node in usable]
    best = _select_best([snapshot.find_partition(designed, snapshot.get_move_penalties)])
    best = best or _select_best([snapshot.find_partition(usable, snapshot.get_move_penalties)])
    if not best or not any(stored.values()):
        return best
    orders = [designed, usable, merge_order(usable, sort_by_layers(stored))]
    warm = _select_best([snapshot.find_reachable(stored, order) for order in orders])
    warm = warm or _select_best([snapshot.find_reachable(stored, usable, searches_orders=True)])
    predict_cycle_s = snapshot.model.predict_cycle_s
    if warm and predict_cycle_s(warm) <= WARM_RESTART_TOLERANCE * predict_cycle_s(best):
        return warm
    return _select_best([snapshot.find_target(o, TRANSFER_PENALTY / 4) for o in orders])


def find_rebuild_plan(snapshot: Snapshot, standing_order: list[str]) -> Stages:
    """Return the plan to fetch weights for when no surviving copies cover the model."""
    speeds = {node: 1 / snapshot.model.node_factors[node] for node in snapshot.usable_nodes}
    orders = [standing_order, *propose_relocations(standing_order, snapshot.view.stages, speeds)]
    return _select_best([snapshot.find_target(order, 2 * TRANSFER_PENALTY) for order in orders])


def find_failover(snapshot: Snapshot) -> Stages:
    """Return the best plan that loses no cache, however unbalanced; empty if there is none."""
    if snapshot.best_warm_plan:
        return snapshot.best_warm_plan.stages
    in_use = max(snapshot.view.cache_token_count, snapshot.manifest.max_context_tokens)
    token_count = min(in_use, snapshot.token_count)
    return _select_best(
        [
            snapshot.find_reachable(
                snapshot.warm_layers, snapshot.order, token_count=token_count, searches_orders=True
            )
        ]
    )


def find_cold_failover(snapshot: Snapshot, target: Stages) -> Stages:
    """Return the best plan whose weights are loaded; empty if there is none."""
    layer_count = snapshot.manifest.layer_count
    lost = set(range(layer_count)).difference(*snapshot.warm_layers.values())
    # A replay passes through every layer up to the last lost one, whatever cache they hold.
    replayed = range(max(lost, default=-1) + 1)
    weights = snapshot.create_mask(replayed, TRANSFER_PENALTY, REPLAY_PENALTY) / layer_count

    def get_penalties(node: str) -> FloatArray:
        backlogs = snapshot.view.nodes[node].cache_backlogs
        shares = snapshot.create_mask((), 0.0, 1.0)
        for layer, backlog in backlogs.items():
            shares[layer] = min(backlog / max(snapshot.view.cache_token_count, 1), 1.0)
        return weights * shares

    order = merge_order(snapshot.usable_nodes, [stage.node for stage in target])
    return _select_best(
        [
            snapshot.find_reachable(
                snapshot.loaded_layers, order, get_penalties, searches_orders=True
            )
        ]
    )


def _relocate_spare_node(snapshot: Snapshot) -> list[str] | None:
    """Move the fastest node that no stage or failover needs next to the slowest stage."""
    model = snapshot.model
    spare_nodes = [
        node
        for node in snapshot.usable_nodes
        if node not in snapshot.owned_layers
        and node not in model.degraded_nodes
        and not snapshot.cover.get(node)
    ]
    if not spare_nodes:
        return None
    spare = min(spare_nodes, key=model.node_factors.__getitem__)
    order = [node for node in snapshot.order if node != spare]
    order.insert(order.index(max(snapshot.view.stages, key=model.get_stage_factor).node), spare)
    return order


def revise_target(snapshot: Snapshot, min_gain: float, may_copy: bool) -> Stages:
    """Return the next plan to aim for: the running one unless another gains at least `min_gain`.

    A distant optimum pays only when its last copy arrives. So a plan that needs few copies per
    node is preferred if it has a fair part of the gain. The result is empty if nothing fits.
    """
    current, order = snapshot.view.stages, snapshot.order
    is_sustainable = snapshot.is_sustainable(current)
    if is_sustainable and min_gain == math.inf:
        return current
    max_copy_count = None if may_copy else 0
    if warm_plan := snapshot.best_warm_plan:
        order = sort_by_position(order, warm_plan.stages, snapshot.stored_layers)
    best = snapshot.find_target(order, TRANSFER_PENALTY, max_copy_count)
    keeps_cover = False
    if best and best.stages != current and snapshot.cover:
        covered = snapshot.find_target(order, TRANSFER_PENALTY, max_copy_count, keeps_cover=True)
        if covered and covered.score <= COVER_TOLERANCE * best.score:
            best, keeps_cover = covered, True
    if may_copy and (other_order := _relocate_spare_node(snapshot)):
        other = snapshot.find_target(other_order, TRANSFER_PENALTY, keeps_cover=True)
        if other and (best is None or other.score * (1 + MIN_STEP_GAIN) < best.score):
            best, order, keeps_cover = other, other_order, True
    if best is None:
        return current if is_sustainable else ()

    def compute_gain(stages: Stages) -> float:
        return snapshot.model.predict_cycle_s(current) / snapshot.model.predict_cycle_s(stages) - 1

    best_gain = compute_gain(best.stages)
    if is_sustainable and best_gain < min_gain:
        return current
    if is_sustainable:
        required_gain = max(min_gain, NEAR_GAIN_SHARE * best_gain)
    else:
        required_gain = (1 + best_gain) / DRAIN_TOLERANCE - 1
    for copy_count in NEAR_COPY_COUNTS if may_copy else ():
        near = snapshot.find_target(order, TRANSFER_PENALTY, copy_count, keeps_cover)
        if near and compute_gain(near.stages) >= required_gain:
            return near.stages
    return best.stages


def is_reachable(stages: Stages, available_layers: dict[str, frozenset[int]]) -> bool:
    return bool(stages) and all(
        available_layers.get(stage.node, frozenset()).issuperset(stage.layers) for stage in stages
    )


def find_step(snapshot: Snapshot, target: Stages) -> Stages:
    """Return a warm plan that is worth a cutover on the way to `target`; empty if none is."""
    current, warm = snapshot.view.stages, snapshot.warm_layers
    predict_cycle_s = snapshot.model.predict_cycle_s
    if is_reachable(target, warm):
        return target
    step = _select_best([snapshot.best_warm_plan])
    in_use = min(snapshot.view.cache_token_count, snapshot.token_count)
    if snapshot.exceeds_memory(current, in_use):
        return step or find_failover(snapshot)
    if not snapshot.is_sustainable(current):
        is_acceptable = step and predict_cycle_s(step) <= DRAIN_TOLERANCE * predict_cycle_s(target)
        if is_acceptable:
            return step
        if not step:  # a slow node must be relieved even while another one cannot be vacated
            step = _select_best([snapshot.find_reachable(warm, snapshot.order, None, in_use or 1)])
    if step and predict_cycle_s(current) >= (1 + MIN_STEP_GAIN) * predict_cycle_s(step):
        return step
    return ()


def find_unblocking_step(snapshot: Snapshot, target: Stages) -> Stages:
    """Return the warm plan closest to `target`, which frees memory for the next transfers."""
    if is_reachable(target, snapshot.warm_layers):
        return target
    expected = get_layers(target)

    def count_matches(stages: Stages) -> int:
        return sum(layer in expected.get(s.node, ()) for s in stages for layer in s.layers)

    def get_penalties(node: str) -> FloatArray:
        mismatches = snapshot.create_mask(expected.get(node, ()), 0.0, 1.0)
        return mismatches + snapshot.get_move_penalties(node)

    warm = snapshot.warm_layers
    step = _select_best([snapshot.find_reachable(warm, snapshot.order, get_penalties, 1)])
    current = snapshot.view.stages
    if count_matches(step) <= count_matches(current) and not snapshot.is_sustainable(current):
        step = snapshot.find_cheapest_warm_plan(get_penalties)  # a node must be vacated
    return step if count_matches(step) > count_matches(current) else ()
