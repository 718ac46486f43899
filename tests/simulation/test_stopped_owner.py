"""An owner whose pause times out still serves the only copy of its cache."""

import dataclasses

import pytest

from layerpool.leader.transitions import PlanTransitions
from tests.simulation import test_planned_moves
from tests.simulation.model import FULL_LAYER_BYTES
from tests.simulation.pool import SimulatedPool

start_pool = test_planned_moves.start_pool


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


def test_worker_stops_and_resumes_without_a_new_plan(start_pool, monkeypatch):
    pool = start_pool([14])
    client, (worker,) = pool.start_stream(10, 60), pool.workers
    pool.wait_until(lambda: client.token_count, 20)
    # A leader does nothing else while the store cannot write its pending plan.
    monkeypatch.setattr(PlanTransitions, "update_plans", lambda transitions, now_s: None)
    worker.set_limits(dataclasses.replace(worker.limits, is_paused=True, pause_timeout_s=1.0))
    pool.run_for(2)
    token_count = client.token_count
    pool.run_for(5)
    assert client.token_count == token_count < 60
    worker.apply_limits()
    pool.wait_until(lambda: client.is_done, 60)
    assert client.token_count == 60
