"""Decides which coordinators can perform each role (journal/coordinator-roles.md).

The store is the only channel that all holders of a lease share. So each one stores what it
reaches, and all derive the same candidates from that, whichever links between them are cut.
"""

from __future__ import annotations

import asyncio
import contextlib
from collections import Counter
from collections.abc import Callable
from typing import Literal

import msgspec

from layerpool.coordinator.storage.control_state import (
    REACHABILITY_PREFIX,
    ControlState,
    Reachability,
    get_claim_holder,
)
from layerpool.coordinator.storage.lease import Lease
from layerpool.environment import get_time_s
from layerpool.store.interface import Store, StoreUnavailableError

RESIGNATION_DELAY_S = 3.0  # coordinators notice one fault at slightly different times
PUBLICATION_INTERVAL_S = 0.5

Role = int | Literal["ledger", "layout"]
"""An integer is the leader of that pipeline."""


def list_candidates(state: ControlState) -> dict[Role, list[str]]:
    """Return the coordinators that can perform each role, longest-running first."""
    reachabilities = {
        name: state.reachabilities.get(name, Reachability()) for name in state.coordinators
    }
    if not reachabilities:
        return {}
    worker_counts = {name: len(item.workers) for name, item in reachabilities.items()}
    leader_names = _select_half(worker_counts)
    # No gateway gains from a group whose only leader cannot run a pipeline that another may.
    capable_sets = [
        _select_capable(reachabilities, leader_names, pipeline_id, members.nodes)
        for pipeline_id, members in state.layout.pipelines.items()
    ]
    capable_names = [name for name in leader_names if all(name in item for item in capable_sets)]
    connected_names = _select_connected(state, reachabilities, capable_names or leader_names)
    names = [name for name in leader_names if name in connected_names]
    max_worker_count = max(worker_counts[name] for name in names)
    candidates: dict[Role, list[str]] = {
        "ledger": connected_names,
        # Any other would remove a worker from the layout that only it does not reach.
        "layout": [name for name in names if worker_counts[name] == max_worker_count],
    }
    for pipeline_id, members in state.layout.pipelines.items():
        counts = {name: len(reachabilities[name].workers & {*members.nodes}) for name in names}
        candidates[pipeline_id] = _select_capable(
            reachabilities, _select_half(counts), pipeline_id, members.nodes
        )
    return candidates


def _select_capable(
    reachabilities: dict[str, Reachability],
    names: list[str],
    pipeline_id: int,
    members: tuple[str, ...],
) -> list[str]:
    """Omit each of `names` under which the pipeline has lacked memory, if another may do better.

    That one reaches more members, or it reaches other members and has not lacked memory.
    """
    reached = {name: reachabilities[name].workers & {*members} for name in names}
    incomplete_names = {
        name for name in names if pipeline_id in reachabilities[name].incomplete_pipeline_ids
    }

    def is_better(other: str, name: str) -> bool:
        is_untried = other not in incomplete_names and not reached[other] <= reached[name]
        return is_untried or len(reached[other]) > len(reached[name])

    return [
        name
        for name in names
        if name not in incomplete_names or not any(is_better(other, name) for other in names)
    ]


def _select_half(worker_counts: dict[str, int]) -> list[str]:
    """Return those that reach at least half as many workers as any other."""
    max_count = max(worker_counts.values())
    return [name for name, count in worker_counts.items() if 2 * count >= max_count]


def _select_connected(
    state: ControlState, reachabilities: dict[str, Reachability], leader_names: list[str]
) -> list[str]:
    """Return the members of the largest group of gateways that each gateway of the group reaches.

    A request needs both the ledger and a leader, so all roles must be within one group's reach.
    The group is that of one of `leader_names`; a tie goes to the one with more roles.
    """
    gateways = {
        name: {other for other, item in reachabilities.items() if name not in item.silent_peers}
        for name in reachabilities
    }
    claims = filter(None, [state.ledger, *state.leaders.values()])
    role_counts = Counter(get_claim_holder(claim) for claim, _ in claims)
    group = gateways[max(leader_names, key=lambda name: (len(gateways[name]), role_counts[name]))]
    return [name for name in reachabilities if name in group and group <= gateways[name]]


class RoleTracker:
    """Follows the candidates over time, so that a role outlasts a brief loss of candidacy."""

    def __init__(self) -> None:
        self.candidates: dict[Role, list[str]] = {}
        self._names: list[str] = []
        self._excluded_s: dict[tuple[Role, str], float] = {}  # since when it is no candidate
        self._resigned_claims: dict[Role, tuple[str, int]] = {}

    def apply_control_state(self, state: ControlState) -> None:
        self.candidates, self._names = list_candidates(state), list(state.coordinators)
        self._excluded_s = {
            (role, name): self._excluded_s.get((role, name), get_time_s())
            for role, names in self.candidates.items()
            for name in self._names
            if name not in names
        }

    def get_layout_manager(self) -> str | None:
        """This role needs no claim, since compare-and-swap makes an overlap harmless."""
        return next((name for name in self._names if self._can_keep_role("layout", name)), None)

    def decide_resignation(self, role: Role, claim: tuple[str, int]) -> bool:
        """Return whether the holder of `claim`, a value with its revision, must delete it.

        The decision is final, because a deletion without an answer may be applied later.
        """
        if not self._can_keep_role(role, get_claim_holder(claim[0])):
            self._resigned_claims[role] = claim
        return self._resigned_claims.get(role) == claim

    def _can_keep_role(self, role: Role, name: str) -> bool:
        excluded_s = self._excluded_s.get((role, name), get_time_s())
        return role in self.candidates and get_time_s() - excluded_s <= RESIGNATION_DELAY_S


async def publish_reachability_forever(
    store: Store,
    lease: Lease,
    name: str,
    get_state: Callable[[], ControlState],
    describe_reachability: Callable[[], Reachability],
) -> None:
    """Store each change under the lease. The only coordinator has every role, and stores none."""
    while True:
        state, reachability = get_state(), describe_reachability()
        is_changed = reachability != state.reachabilities.get(name, Reachability())
        if is_changed and len(state.coordinators) > 1 and lease.is_held:
            puts = {REACHABILITY_PREFIX + name: msgspec.json.encode(reachability, order="sorted")}
            with contextlib.suppress(StoreUnavailableError):
                await store.commit(puts, lease_id=lease.lease_id)
        await asyncio.sleep(PUBLICATION_INTERVAL_S)
