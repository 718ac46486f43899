"""Decides up to which size of the cache no stream is preempted (journal/lowered-limits.md)."""

from __future__ import annotations

from layerpool.planner.snapshot import Snapshot
from layerpool.planner.target import Target
from layerpool.planner.waits import predict_replay_s, predict_transfer_s

MIN_MEMORY_RATIO = 0.9
"""While each node keeps this share of its memory, a few preemptions may replace a longer pause."""
MAX_WAIT_S = 20.0
"""For a small excess. The recovery that follows the eviction would abandon longer transfers."""


class CacheProtection:
    """The protected count falls only after a plan for the present facts has failed to keep it."""

    def __init__(self) -> None:
        self._token_count: int | None = None  # the last result
        self._memory_bytes: dict[str, int] = {}  # when the cache last fitted into the running plan

    def update_token_count(self, target: Target) -> int:
        """Return the entries per layer up to which no stream is preempted, whatever is held.

        Copies give way to them. So do the owners' weights, which pauses all streams.
        """
        snapshot = target.snapshot
        if self._token_count is None:  # the previous leader's count is unknown
            self._token_count = snapshot.view.demand.imminent_token_count
        if snapshot.view.needs_recovery:  # then the holdings have space for what the target keeps
            self._token_count = self._token_count if target.is_outdated else 0
        elif snapshot.is_overfull:
            count = self._count_movable_entries(target, self._token_count)
            self._token_count = max(
                snapshot.running_capacity, _limit_to_only_copies(snapshot, count)
            )
        else:
            self._token_count = snapshot.running_capacity
            self._memory_bytes = {node.name: node.memory_bytes for node in snapshot.nodes}
        return self._token_count

    def _count_movable_entries(self, target: Target, previous_count: int) -> int:
        """Return the entries that are worth the wait for the target's transfers."""
        snapshot, plan = target.snapshot, target.plan
        if target.is_outdated:
            return previous_count
        if (plan < 0).any():
            return 0
        capacity = snapshot.count_capacity(plan)
        used_count, layer_count = snapshot.view.demand.used_token_count, plan.shape[1]
        excess_count = used_count - max(snapshot.running_capacity, 0)
        transfer_s = predict_transfer_s(snapshot, plan)
        if transfer_s < predict_replay_s(snapshot, excess_count, layer_count):
            return capacity
        has_lost_memory = any(
            node.memory_bytes < MIN_MEMORY_RATIO * self._memory_bytes.get(node.name, 0)
            for node in snapshot.nodes
        )
        max_wait_s = min(predict_replay_s(snapshot, used_count, layer_count), MAX_WAIT_S)
        return min(previous_count, capacity) if has_lost_memory and transfer_s < max_wait_s else 0


def _limit_to_only_copies(snapshot: Snapshot, token_count: int) -> int:
    """Return at most the entries with which each node holds its only copies, without weights.

    Beyond them the worker evicts a layer's last cache, and all streams need a replay.
    """
    cache_counts = snapshot.is_only_copy.sum(axis=1)
    entry_counts = snapshot.memory_bytes // max(snapshot.model.manifest.cache_bytes_per_token, 1)
    limits = entry_counts[cache_counts > 0] // cache_counts[cache_counts > 0]
    return int(limits.min(initial=token_count))
