"""The small part of the store that every coordinator follows."""

from __future__ import annotations

from dataclasses import dataclass, field

import msgspec

from layerpool.protocol.plans import PoolLayout
from layerpool.settings import Address
from layerpool.store.interface import Store

CONTROL_PREFIX = "control/"
LAYOUT_KEY = "control/layout"
REBALANCING_DISABLED_KEY = "control/rebalancing-disabled"
COORDINATOR_PREFIX = "control/coordinators/"
LEADER_PREFIX = "control/leaders/"
DRAINED_PREFIX = "control/drained/"


@dataclass
class ControlState:
    layout: PoolLayout = field(default_factory=PoolLayout)
    layout_revision: int = 0
    is_rebalancing_enabled: bool = True
    coordinators: dict[str, Address] = field(default_factory=dict)  # longest-running first
    leaders: dict[int, tuple[str, int]] = field(default_factory=dict)  # claim and its revision
    drained_nodes: set[str] = field(default_factory=set)


async def read_control_state(store: Store) -> ControlState:
    state = ControlState()
    entries = await store.get_prefix(CONTROL_PREFIX)
    for key, entry in sorted(entries.items(), key=lambda item: item[1].revision):
        if key == LAYOUT_KEY:
            state.layout = msgspec.json.decode(entry.value, type=PoolLayout)
            state.layout_revision = entry.revision
        elif key == REBALANCING_DISABLED_KEY:
            state.is_rebalancing_enabled = False
        elif key.startswith(COORDINATOR_PREFIX):
            address = msgspec.json.decode(entry.value, type=Address)
            state.coordinators[key.removeprefix(COORDINATOR_PREFIX)] = address
        elif key.startswith(LEADER_PREFIX):
            pipeline_id = int(key.removeprefix(LEADER_PREFIX))
            state.leaders[pipeline_id] = (entry.value.decode(), entry.revision)
        elif key.startswith(DRAINED_PREFIX):
            state.drained_nodes.add(key.removeprefix(DRAINED_PREFIX))
    return state
