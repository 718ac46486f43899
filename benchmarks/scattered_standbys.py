"""Simulates a fault of the fastest decode owner, with a fixed plan and a fixed failover.

The standbys of each stage hold groups of `--group-size` layers, with the weights on their disks.
After the fault they take the victim's decode layers, and the decode owners take its prompt layers.
No other layer moves. The results are in journal/scattered-standbys.md.
"""

from __future__ import annotations

import argparse
import dataclasses
from collections import Counter
from pathlib import Path
from unittest import mock

from layerpool.planner.interface import Decision, PipelineView
from layerpool.planner.pipeline import PipelinePlanner
from layerpool.protocol.plans import Holding, create_stages, get_owners
from layerpool.simulation.hardware import SEPARATE_MACHINES
from layerpool.simulation.run import simulate_scenario
from layerpool.testbed.load.warm_up import RunOptions
from layerpool.testbed.options import PoolOptions
from layerpool.testbed.scenario import read_scenario

SLOT_COUNT = 15  # in 26.8 GB; a slot holds one layer's weights or one layer's cache
MAX_DECODE_LAYER_COUNT = 6
DECODE_NODE_COUNT = 14
PROMPT_LAYER_COST = 0.6  # relative to a decode layer


class FixedPlacement:
    def __init__(self, speeds: dict[str, float], layer_count: int, group_size: int) -> None:
        self._speeds = speeds
        self._names = sorted(speeds, key=lambda name: -speeds[name])
        self._victim = self._names[0]
        self._loads = dict.fromkeys(speeds, 0.0)
        limits = dict.fromkeys(self._names[:DECODE_NODE_COUNT], MAX_DECODE_LAYER_COUNT)
        self._decode_owners = self._divide_layers(layer_count, limits, 1.0)
        free_slots = {n: SLOT_COUNT - 2 * self._decode_owners.count(n) for n in self._names}
        self._standbys = self._place_standbys(group_size, free_slots)
        self._prompt_owners = self._divide_layers(layer_count, free_slots, PROMPT_LAYER_COST)

    def _divide_layers(self, layer_count: int, limits: dict[str, int], cost: float) -> list[str]:
        counts: Counter[str] = Counter()
        for _ in range(layer_count):
            names = [name for name, limit in limits.items() if counts[name] < limit]
            name = min(names, key=lambda key: (self._loads[key] + cost) / self._speeds[key])
            counts[name] += 1
            self._loads[name] += cost
        return [name for name in self._names for _ in range(counts[name])]

    def _place_standbys(self, group_size: int, free_slots: dict[str, int]) -> list[str]:
        """The victim's standbys are the fastest nodes that also have room for the weights."""
        standbys: list[str] = []
        for stage in create_stages(self._decode_owners):
            for start_layer in stage.layers[::group_size]:
                count = min(group_size, stage.end_layer - start_layer)
                slot_count = 2 * count if stage.node == self._victim else count
                excluded = {stage.node, *standbys[stage.start_layer :]}
                names = [
                    n for n in self._names if n not in excluded and free_slots[n] >= slot_count
                ]
                name = (
                    names[0]
                    if stage.node == self._victim
                    else max(names, key=free_slots.__getitem__)
                )
                free_slots[name] -= slot_count
                standbys += [name] * count
        return standbys

    def replace_decision(
        self,
        decision: Decision,
        view: PipelineView,
        planner: PipelinePlanner,
    ) -> Decision:
        if not view.stages and len(view.nodes) < len(self._names):
            return dataclasses.replace(decision, holdings={}, stages=None)
        owners = list(get_owners(view.stages).values()) or list(self._decode_owners)
        has_failed = (
            self._victim not in view.nodes
            or planner.is_degraded(self._victim)
            or owners != self._decode_owners
        )
        prompt_owners = list(self._prompt_owners)
        for layer, standby in enumerate(self._standbys if has_failed else ()):
            is_loaded = standby in view.nodes and layer in view.nodes[standby].loaded_layers
            if owners[layer] == self._victim and is_loaded:
                owners[layer] = standby
            if prompt_owners[layer] == self._victim:
                prompt_owners[layer] = owners[layer]
        is_ready = all(
            name in view.nodes and layer in view.nodes[name].loaded_layers
            for route in (owners, prompt_owners)
            for layer, name in enumerate(route)
        )
        stages, prompt_stages = create_stages(owners), create_stages(prompt_owners)
        is_new = view.needs_recovery or (stages, prompt_stages) != (view.stages, view.prompt_stages)
        return dataclasses.replace(
            decision,
            fits=True,
            holdings={name: self._get_holdings(name, has_failed) for name in view.nodes},
            stages=stages if is_ready and is_new else None,
            prompt_stages=prompt_stages,
            reason="fixed placement",
            loses_cache=False,
        )

    def _get_holdings(self, name: str, has_failover_weights: bool) -> tuple[Holding, ...]:
        holdings = []
        for layer, owner in enumerate(self._decode_owners):
            is_standby = name == self._standbys[layer]
            is_successor = is_standby and has_failover_weights and owner == self._victim
            has_weights = is_successor or name in (owner, self._prompt_owners[layer])
            if is_standby or has_weights:
                holdings.append(
                    Holding(layer, is_standby or name == owner, is_successor, has_weights)
                )
        return tuple(holdings)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, help="its event must target the first fastest node")
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument(
        "--group-size", type=int, default=2, help="6 pairs each stage with one node"
    )
    arguments = parser.parse_args()
    scenario = read_scenario(arguments.scenario)
    speeds = {node.name: node.speed for node in scenario.nodes}
    placement = FixedPlacement(speeds, scenario.model.layer_count, arguments.group_size)
    compute_decision = PipelinePlanner.compute_decision

    def compute_fixed_decision(
        planner: PipelinePlanner, now_s: float, view: PipelineView
    ) -> Decision:
        """The planner still runs, for its probes and for the scheduler's timings."""
        decision = compute_decision(
            planner, now_s, dataclasses.replace(view, is_rebalancing_enabled=False)
        )
        return placement.replace_decision(decision, view, planner)

    with (
        mock.patch.object(PipelinePlanner, "compute_decision", compute_fixed_decision),
        mock.patch.object(PipelinePlanner, "is_searching", lambda planner: False),
        mock.patch.object(PipelinePlanner, "is_moving", lambda planner: False),
    ):
        simulate_scenario(
            arguments.scenario,
            arguments.output_directory,
            SEPARATE_MACHINES,
            PoolOptions(),
            RunOptions(),
        )


if __name__ == "__main__":
    main()
