"""The switch groups that a pool has inferred, as the store keeps them."""

from __future__ import annotations

from functools import cached_property
from typing import Literal

import msgspec


class SwitchGroup(msgspec.Struct, frozen=True):
    nodes: tuple[str, ...]
    uplink_bytes_per_s: float = 0.0  # each way; 0: as fast as a typical port


class SwitchMap(msgspec.Struct, frozen=True, dict=True):
    """It has no groups while all nodes appear to be on one switch."""

    groups: dict[str, SwitchGroup] = {}
    surveyed_nodes: frozenset[str] = frozenset()  # took part in a survey, with or without a result
    port_bytes_per_s: float = 0.0  # typical, at the last survey
    survey_unix_time_s: float = 0.0
    is_inconclusive: bool = False  # that survey has changed no group
    format_version: Literal[1] = 1

    @cached_property
    def _switches(self) -> dict[str, str]:
        return {node: name for name, group in self.groups.items() for node in group.nodes}

    def get_switch(self, node: str, label: str) -> str:
        """Return the worker's `label` if it has one, else its group's name, else an empty name."""
        return label or self._switches.get(node, "")

    def get_uplink_rate(self, switch: str) -> float:
        return self.groups[switch].uplink_bytes_per_s if switch in self.groups else 0.0
