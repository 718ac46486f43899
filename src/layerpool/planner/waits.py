"""Compares a wait for transfers with the recomputation of the cache that the wait would save."""

from __future__ import annotations

import numpy as np

from layerpool.planner.cost_model import BoolArray, IntArray
from layerpool.planner.snapshot import Snapshot
from layerpool.planner.target import Target

REPLAY_OVERHEAD_RATIO = 2.0  # of a replay's duration over that of its rows at the routes' full rate
IDLE_DURATION_RATIO = 2.0  # a stalled copy is expected to stay so for this multiple of its stall


def predict_replay_s(snapshot: Snapshot, token_count: float, layer_count: int) -> float:
    """Return the time in which the pipeline recomputes `token_count` tokens in so many layers."""
    layer_ratio = layer_count / snapshot.model.manifest.layer_count
    tokens_per_s = max(snapshot.view.capacity_tokens_per_s, 1e-9)
    return REPLAY_OVERHEAD_RATIO * token_count * layer_ratio / tokens_per_s


def find_copy_sources(snapshot: Snapshot, is_decode: BoolArray) -> BoolArray:
    """Return the warm caches of the running owners that the nodes of `is_decode` lack.

    An owner without the weights writes no entries, so its copies can become complete.
    """
    is_source = snapshot.get_owner_masks(snapshot.plan)[0] & snapshot.is_cached
    final_backlogs = np.where(is_source & ~snapshot.is_loaded, snapshot.backlogs, np.inf).min(0)
    is_incomplete = ~snapshot.is_cached | (snapshot.backlogs > final_backlogs)
    is_missing = (is_decode & is_incomplete & ~is_source).any(axis=0)
    is_missing[: snapshot.lost_end_layer] = False  # a replay recomputes those layers anyway
    sources: BoolArray = is_source & is_missing
    return sources


def predict_transfer_s(snapshot: Snapshot, plan: IntArray) -> float:
    """Return the time until the owners of `plan` have its weights and cache."""
    is_decode, is_prompt = snapshot.get_owner_masks(plan)
    cache_bytes = snapshot.missing_cache_bytes * is_decode
    weight_bytes = snapshot.missing_weight_bytes * (is_decode | is_prompt)
    sent_bytes = find_copy_sources(snapshot, is_decode) @ cache_bytes.sum(axis=0)
    link_s = np.array([sent_bytes, (cache_bytes + weight_bytes).sum(axis=1)]) / snapshot.copy_rates
    is_read = (is_decode | is_prompt) & snapshot.is_stored & ~snapshot.is_loaded
    return float(max(link_s.max(), (snapshot.read_s * is_read).sum(axis=1).max()))


def awaits_copies(target: Target) -> bool:
    """Return whether a recovery's target gets its cache sooner by copies than by a replay."""
    snapshot, plan = target.snapshot, target.plan
    is_source = find_copy_sources(snapshot, snapshot.get_owner_masks(plan)[0])
    layers = np.flatnonzero(is_source.any(axis=0))
    parameters = snapshot.model.parameters
    if not layers.size or (plan < 0).any() or target.idle_s > parameters.stall_timeout_s:
        return False
    token_count = snapshot.backlogs[plan[0, layers], layers].max()
    layer_count = int(layers[-1]) + 1 - snapshot.lost_end_layer
    wait_s = predict_transfer_s(snapshot, plan) + IDLE_DURATION_RATIO * target.idle_s
    # Below that margin the predictions are too coarse to give a cache up.
    margin_s = IDLE_DURATION_RATIO * parameters.return_timeout_s
    return wait_s < predict_replay_s(snapshot, token_count, layer_count) + margin_s
