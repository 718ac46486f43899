"""Finds the copies that have entries which a running replay has yet to recompute. No I/O."""

from __future__ import annotations

from collections.abc import Iterable

import numpy as np

from layerpool.leader.members import Member
from layerpool.planner.cost_model import IntArray
from layerpool.planner.snapshot import get_warm_backlog_limit
from layerpool.scheduler.scheduler import Scheduler


def _get_skipped_counts(counts: IntArray) -> IntArray:
    """Return, by layer, the minimum of `counts` over that layer and all later ones.

    A replayed row skips a layer only if all later layers have its entry too.
    """
    return np.minimum.accumulate(counts[::-1])[::-1]


class SurvivingCache:
    """The best copy of each layer at one instant. Counts are cache entries, by layer."""

    def __init__(self, scheduler: Scheduler, members: Iterable[Member]) -> None:
        demand = scheduler.demand
        self.holders: dict[int, Member] = {}  # of the layers whose best copy exceeds the owner's
        self._owned_counts = np.array(scheduler.count_trusted_entries(), np.int64)
        self._min_count = get_warm_backlog_limit(demand.used_token_count, demand.running_count)
        best_counts = self._owned_counts.copy()
        copies = [
            (count, layer, member)
            for member in (members if demand.replay_token_count > self._min_count else ())
            for layer, count in member.report.cached_token_counts.items()
            if member.has_valid_cache and count > self._owned_counts[layer] + self._min_count
        ]
        for count, layer, member in sorted(copies, key=lambda copy: -copy[0]):
            holder = self.holders.setdefault(layer, member)
            best_counts[layer] = max(best_counts[layer], count)
            is_ready = layer in member.report.loaded_layers - holder.report.loaded_layers
            if is_ready and count > best_counts[layer] - self._min_count:
                self.holders[layer] = member
        max_count = self._owned_counts.min() + demand.replay_token_count
        self._usable_counts = np.minimum(_get_skipped_counts(best_counts), max_count)

    @property
    def shortens_replay(self) -> bool:
        """Whether a recovery on the best copies is worth its pause."""
        saved_counts = self._usable_counts - _get_skipped_counts(self._owned_counts)
        return bool(np.maximum(saved_counts, 0).mean() > self._min_count)

    def count_expected_entries(self, needs_recovery: bool) -> list[int]:
        """Return the entries of a complete copy. Only a fence can adopt more than the owners'."""
        counts = np.maximum(self._owned_counts, self._usable_counts * needs_recovery)
        return list(counts.tolist())
