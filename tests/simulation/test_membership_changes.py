"""Workers change their pipeline, or return to a pool that still lacks memory."""

from collections import defaultdict

from layerpool.leader.pipeline import PipelineController
from layerpool.worker.node import WorkerNode
from tests.simulation.faults import FaultInjector
from tests.simulation.model import FULL_LAYER_BYTES
from tests.simulation.pool import START_TIMEOUT_S, STEP_S, SimulatedPool

THREE_PIPELINES_SEED = 201382  # nine workers and seven layers
ONE_PIPELINE_SEED = 202435  # five workers, each with memory for one of five layers


class ScriptedPool(SimulatedPool):
    def __init__(self, seed, run_script):
        super().__init__(seed)
        self._run_script = run_script

    def run_for(self, duration_s):
        for _ in range(round(duration_s / STEP_S)):
            self.checker.record_fault()
            self._advance_clock()

    def _inject_faults(self):
        self._wait_until("liveness", START_TIMEOUT_S, self._find_start_delay)
        self.faults = FaultInjector(self, self._random)
        self._run_script(self)
        self.faults.heal_faults()


def test_assignment_has_a_layout_version_that_includes_its_worker(monkeypatch):
    """A later version would outrank the worker's new pipeline, and erase its cache there."""
    member_names, assignments = {}, []
    set_members, handle_assignment = PipelineController.set_members, WorkerNode._handle_assignment

    def record_members(controller, now_s, layout_version, names):
        member_names[controller.term.identity.pipeline_id, layout_version] = set(names)
        set_members(controller, now_s, layout_version, names)

    def record_assignment(node, assignment):
        assignments.append((node.name, assignment.stamp.pipeline_id, assignment.layout_version))
        handle_assignment(node, assignment)

    def merge_pipelines(pool):
        pool.run_for(3.0)
        for machine in pool.workers:
            machine.memory_bytes = 2 * FULL_LAYER_BYTES
            machine.apply_limits()
        pool.run_for(8.0)
        for machine in pool.workers:
            machine.memory_bytes = machine.base_memory_bytes
            machine.apply_limits()

    monkeypatch.setattr(PipelineController, "set_members", record_members)
    monkeypatch.setattr(WorkerNode, "_handle_assignment", record_assignment)
    ScriptedPool(THREE_PIPELINES_SEED, merge_pipelines).run()
    pipeline_ids = defaultdict(set)
    for name, pipeline_id, layout_version in assignments:
        assert name in member_names[pipeline_id, layout_version]
        pipeline_ids[name].add(pipeline_id)
    assert max(map(len, pipeline_ids.values())) > 1


def test_returning_worker_admits_nothing_if_the_model_still_does_not_fit():
    states = set()

    def return_one_of_two_workers(pool):
        pool.run_for(3.0)
        first, second = pool.workers[:2]
        first.process.set_frozen(True)
        second.process.set_frozen(True)
        pool.run_for(5.0)
        controller = pool.leaders[0].controller
        pool.clock.after_step = lambda: states.add(controller.get_load().state)
        first.process.set_frozen(False)
        pool.run_for(3.0)
        pool.clock.after_step = None
        second.process.set_frozen(False)

    ScriptedPool(ONE_PIPELINE_SEED, return_one_of_two_workers).run()
    assert states == {"insufficient_memory"}
