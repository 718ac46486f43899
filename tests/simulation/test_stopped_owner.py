"""An owner whose pause times out still serves the only copy of its cache."""

import dataclasses

import pytest

from layerpool.leader.transitions import PlanTransitions
from tests.simulation.model import FULL_LAYER_BYTES
from tests.simulation.pool import SimulatedPool


class StoppedOwnerPool(SimulatedPool):
    def __init__(self, seed):
        super().__init__(seed)
        self.change_settings(pipeline_count=1, standby_mode="off")
        for machine in self.workers:
            memory_bytes = 2 * self.model.manifest.layer_count * FULL_LAYER_BYTES
            machine.memory_bytes = machine.base_memory_bytes = memory_bytes
            machine.apply_limits()

    def _inject_faults(self):
        for _ in range(20):
            self._add_clients()
            self._advance_clock()
        owner = max(self.workers, key=lambda machine: len(machine.node.owned_layers))
        owner.limits = dataclasses.replace(owner.limits, pause_timeout_s=0.0)
        owner.is_always_paused = True
        owner.apply_limits()
        self._allow_first_plan()


@pytest.mark.parametrize("seed", [1, 3, 4])
def test_failover_from_a_stopped_owner_replays_nothing(seed, monkeypatch):
    cache_losses, apply_decision = [], PlanTransitions._apply_decision

    def record_decision(transitions, now_s, decision, healthy):
        apply_decision(transitions, now_s, decision, healthy)
        plan = transitions._term.epochs.pending_plan
        if plan and "has stopped for its pause" in plan.reason:
            cache_losses.append(decision.loses_cache)

    monkeypatch.setattr(PlanTransitions, "_apply_decision", record_decision)
    StoppedOwnerPool(seed).run()
    assert cache_losses == [False]
