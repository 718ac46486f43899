"""Requests finish although the planner asks for a revoking cutover at every decision."""

import dataclasses

import pytest

from layerpool.leader.placement import PlannerAdapter
from layerpool.scheduler.progress import ProgressTracker
from layerpool.simulation.clock import InvariantError
from tests.simulation import pool as pool_module
from tests.simulation.pool import SimulatedPool


class RevokingPool(SimulatedPool):
    """Has no faults, so that the result does not depend on what a seed draws."""

    def __init__(self, seed):
        super().__init__(seed)
        self.settings = dataclasses.replace(self.settings, pipeline_count=1, cutover_mode="revoke")
        for coordinator in self.coordinators:
            coordinator.settings = dataclasses.replace(coordinator.settings, pool=self.settings)

    def _inject_faults(self):
        self._add_clients()


@pytest.fixture(autouse=True)
def cut_over_at_every_decision(monkeypatch):
    decide_placement = PlannerAdapter.decide_placement

    def repeat_plan(adapter, now_s, healthy, needs_recovery):
        decision, epochs = (
            decide_placement(adapter, now_s, healthy, needs_recovery),
            adapter._epochs,
        )
        if decision.stages or needs_recovery or not adapter._scheduler.sequences:
            return decision
        return dataclasses.replace(
            decision, stages=epochs.stages, prompt_stages=epochs.prompt_stages
        )

    monkeypatch.setattr(PlannerAdapter, "decide_placement", repeat_plan)


def test_every_request_finishes():
    pool = RevokingPool(0)
    pool.run()
    assert pool.counts["revocation"] > 10
    assert all(client.is_done for client in pool.clients)


def test_revocations_that_do_not_wait_for_progress_are_detected(monkeypatch):
    monkeypatch.setattr(ProgressTracker, "has_progressed", True)
    monkeypatch.setattr(pool_module, "LIVENESS_TIMEOUT_S", 30.0)
    with pytest.raises(InvariantError, match=r"^liveness:"):
        RevokingPool(0).run()
