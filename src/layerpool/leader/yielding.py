"""Selects the yielding members that a pipeline can spare (journal/yielding.md). No I/O."""

from __future__ import annotations

from collections.abc import Collection, Mapping
from typing import NamedTuple

from layerpool.models.interface import ModelManifest
from layerpool.planner.packing import can_hold_model

MAX_YIELDING_SPEED_RATIO = 0.4
"""Of a yielding member's healthy speed. A faster one competes with its user's programs as an equal.

It then counts with `NOMINAL_SPEED_RATIO`, since the rest of its speed is taken from those programs.
"""
NOMINAL_SPEED_RATIO = 0.2


class Margins(NamedTuple):
    speed_share: float  # of the pipeline's speed, that all spared members together may have
    cache_ratio: float  # copies of the desired cache that the other members must have space for


LEAVING_MARGINS = Margins(speed_share=0.1, cache_ratio=2.5)  # P5 allows a loss of 20% in all
RETURNING_MARGINS = Margins(speed_share=0.13, cache_ratio=1.75)


class Contribution(NamedTuple):
    memory_bytes: int
    speed: float  # as measured now
    slowdown: float  # its healthy speed over `speed`
    is_yielding: bool

    @property
    def available_speed(self) -> float:
        if self.is_yielding and self.slowdown * MAX_YIELDING_SPEED_RATIO < 1:
            return self.speed * self.slowdown * NOMINAL_SPEED_RATIO
        return self.speed


def select_spared_names(
    manifest: ModelManifest,
    members: Mapping[str, Contribution],
    previous_names: Collection[str],
    desired_token_count: int,
) -> set[str]:
    """Return the yielding members that the pipeline can spare.

    `members` are the healthy ones that do not leave for another reason.

    The members of `previous_names` go first, and then the slowest, so that most users gain.
    """
    total_speed = sum(member.available_speed for member in members.values())
    token_count = max(desired_token_count, manifest.min_context_tokens)
    spared_names: set[str] = set()
    for name in sorted(
        (name for name, member in members.items() if member.is_yielding),
        key=lambda name: (name not in previous_names, members[name].available_speed, name),
    ):
        margins = RETURNING_MARGINS if name in previous_names else LEAVING_MARGINS
        names = spared_names | {name}
        speed = sum(members[key].available_speed for key in names)
        memory_bytes = [member.memory_bytes for key, member in members.items() if key not in names]
        if speed <= margins.speed_share * total_speed and can_hold_model(
            manifest, memory_bytes, round(margins.cache_ratio * token_count)
        ):
            spared_names = names
    return spared_names
