"""Shifts: chains of moves, each of which takes the memory that the previous one has freed."""

from __future__ import annotations

import numpy as np

from layerpool.planner.cost_model import BoolArray, FloatArray, IntArray
from layerpool.planner.snapshot import Snapshot

MAX_SHIFT_LENGTH = 4  # of full nodes in a row; each waits for a transfer and a cutover


def find_shifted_nodes(snapshot: Snapshot, plans: IntArray, free_bytes: FloatArray) -> BoolArray:
    """Return by `[node, plan]` the full nodes that have space once their own layers have moved.

    `free_bytes` is what each plan leaves beside the running decode layers. The nodes of a cycle
    wait for each other, so they are not among the result.
    """
    is_full = free_bytes < 0
    is_blocked: BoolArray = is_full
    sizes = snapshot.get_owner_masks(snapshot.plan)[0] * (
        snapshot.weight_bytes + snapshot.cache_bytes
    )
    is_released = (plans != snapshot.plan[0]).all(axis=1)
    plan_indexes = np.arange(len(plans))[:, None]
    for _ in range(MAX_SHIFT_LENGTH if is_full.any() else 0):
        can_move = is_released & ~is_blocked[plans[:, 0], plan_indexes]
        was_blocked, is_blocked = is_blocked, free_bytes + sizes @ can_move.T < 0
        if (is_blocked == was_blocked).all():
            break
    is_shifted: BoolArray = is_full & ~is_blocked
    return is_shifted


def is_shift(snapshot: Snapshot, plan: IntArray) -> bool:
    """Return whether a node lacks memory for its new layers beside its live decode layers."""
    is_decode, is_prompt = snapshot.get_owner_masks(plan)
    pins = (snapshot.view.pinned_holdings.get(node.name, ()) for node in snapshot.nodes)
    is_running = snapshot.create_mask(
        [holding.layer for holding in held if holding.has_cache] for held in pins
    )
    is_running |= snapshot.get_owner_masks(snapshot.plan)[0]
    sizes = snapshot.get_replica_bytes(is_running | is_decode | is_prompt, is_running | is_decode)
    is_receiver = ((is_decode | is_prompt) & ~is_running).any(axis=1)
    return bool((is_receiver & (sizes.sum(axis=1) > snapshot.memory_bytes)).any())
