"""The small part of the store that every coordinator follows."""

from __future__ import annotations

from collections import Counter
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field

import msgspec

from layerpool.protocol.messages import StoredPoolLimits
from layerpool.protocol.plans import PoolLayout
from layerpool.protocol.switches import SwitchMap
from layerpool.settings import Address
from layerpool.store.interface import Entry, Store

CONTROL_PREFIX = "control/"
LAYOUT_KEY = "control/layout"
SWITCH_MAP_KEY = "control/switches"
REBALANCING_DISABLED_KEY = "control/rebalancing-disabled"
POOL_LIMITS_KEY = "control/limits"
COORDINATOR_PREFIX = "control/coordinators/"
LEADER_PREFIX = "control/leaders/"
REACHABILITY_PREFIX = "control/reachability/"
LEDGER_KEY = "control/ledger"
DRAINED_PREFIX = "control/drained/"
PLAN_PREFIX = "plans/"
PIPELINES_PER_LEDGER_LOAD = 7  # their requests cost the ledger as much as leading one pipeline


def get_leader_key(pipeline_id: int) -> str:
    return f"{LEADER_PREFIX}{pipeline_id}"


def get_plan_prefix(pipeline_id: int) -> str:
    return f"{PLAN_PREFIX}{pipeline_id}/"


def get_plan_key(pipeline_id: int) -> str:
    return get_plan_prefix(pipeline_id) + "plan"


def get_planner_key(pipeline_id: int) -> str:
    return get_plan_prefix(pipeline_id) + "planner"


def get_history_key(pipeline_id: int) -> str:
    return get_plan_prefix(pipeline_id) + "history"


def format_claim(coordinator: str, lease_id: int) -> str:
    """Return the value of a leader's key."""
    return f"{coordinator} {lease_id}"


def get_claim_holder(claim: str) -> str:
    return claim.rpartition(" ")[0]


class Reachability(msgspec.Struct, frozen=True):
    """What one coordinator reaches. The key ends with its lease."""

    workers: frozenset[str] = frozenset()
    silent_peers: frozenset[str] = frozenset()  # the coordinators to which it cannot connect
    # It has led these with too little memory for the model, and still misses some of their workers.
    incomplete_pipeline_ids: frozenset[int] = frozenset()


@dataclass
class ControlState:
    layout: PoolLayout = field(default_factory=PoolLayout)
    layout_revision: int = 0
    switch_map: SwitchMap = field(default_factory=SwitchMap)
    is_rebalancing_enabled: bool = True
    coordinators: dict[str, Address] = field(default_factory=dict)  # longest-running first
    registration_revisions: dict[str, int] = field(default_factory=dict)  # by coordinator
    reachabilities: dict[str, Reachability] = field(default_factory=dict)  # by coordinator
    leaders: dict[int, tuple[str, int]] = field(default_factory=dict)  # claim and its revision
    ledger: tuple[str, int] | None = None  # the claim of the request ledger, and its revision
    drained_nodes: set[str] = field(default_factory=set)
    pool_limits: StoredPoolLimits = field(default_factory=StoredPoolLimits)

    def assign_leaders(self, get_candidates: Callable[[int], list[str]]) -> dict[int, str]:
        """Give each leaderless pipeline to its candidate with the least work."""
        counts = Counter(get_claim_holder(claim) for claim, _ in self.leaders.values())
        ledger_name = get_claim_holder(self.ledger[0]) if self.ledger else None
        counts[ledger_name or next(iter(self.coordinators), "")] += (
            len(self.layout.pipelines) // PIPELINES_PER_LEDGER_LOAD
        )
        leaders = {}
        for pipeline_id in sorted(self.layout.pipelines.keys() - self.leaders.keys()):
            if name := min(get_candidates(pipeline_id), key=counts.__getitem__, default=None):
                leaders[pipeline_id] = name
                counts[name] += 1
        return leaders


async def read_control_state(store: Store) -> ControlState:
    return decode_control_state(await store.get_prefix(CONTROL_PREFIX))


def decode_control_state(entries: Mapping[str, Entry]) -> ControlState:
    state = ControlState()
    for key, entry in sorted(entries.items(), key=lambda item: item[1].revision):
        if key == LAYOUT_KEY:
            state.layout = msgspec.json.decode(entry.value, type=PoolLayout)
            state.layout_revision = entry.revision
        elif key == SWITCH_MAP_KEY:
            state.switch_map = msgspec.json.decode(entry.value, type=SwitchMap)
        elif key == POOL_LIMITS_KEY:
            state.pool_limits = StoredPoolLimits(entry.revision, entry.value)
        elif key == LEDGER_KEY:
            state.ledger = entry.value.decode(), entry.revision
        elif key == REBALANCING_DISABLED_KEY:
            state.is_rebalancing_enabled = False
        elif key.startswith(COORDINATOR_PREFIX):
            name = key.removeprefix(COORDINATOR_PREFIX)
            state.coordinators[name] = msgspec.json.decode(entry.value, type=Address)
            state.registration_revisions[name] = entry.revision
        elif key.startswith(REACHABILITY_PREFIX):
            reachability = msgspec.json.decode(entry.value, type=Reachability)
            state.reachabilities[key.removeprefix(REACHABILITY_PREFIX)] = reachability
        elif key.startswith(LEADER_PREFIX):
            pipeline_id = int(key.removeprefix(LEADER_PREFIX))
            state.leaders[pipeline_id] = (entry.value.decode(), entry.revision)
        elif key.startswith(DRAINED_PREFIX):
            state.drained_nodes.add(key.removeprefix(DRAINED_PREFIX))
    return state
