"""A new leader that never had one of the owners preempts streams to load that owner's layers."""

import random

from tests.scheduler.pipeline import Pipeline, change_capacity, start_streams
from tests.simulation.clients import Client
from tests.simulation.model import FULL_LAYER_BYTES, MAX_CONTEXT_TOKENS
from tests.simulation.pool import SimulatedPool


class LostOwnerPool(SimulatedPool):
    """Without any one worker, the others have room for the model and little more than a context."""

    def __init__(self, seed):
        super().__init__(seed)
        self.change_settings(pipeline_count=1, standby_mode="off")
        layer_count = -(-self.model.manifest.layer_count // (len(self.workers) - 1))
        for machine in self.workers:
            machine.memory_bytes = machine.base_memory_bytes = layer_count * FULL_LAYER_BYTES
            machine.apply_limits()

    def _inject_faults(self):
        self.clients += [Client(self, random.Random(index), 40) for index in range(12)]
        self._wait_until("full cache", 60, self._find_small_cache)
        owner = max(self.workers, key=lambda machine: len(machine.node.owned_layers))
        self.checker.record_fault()
        owner.is_removed = True
        for machine in (owner, *self.coordinators):
            machine.process.kill()
        for machine in self.coordinators:
            machine.start_process()

    def _find_small_cache(self):
        counts = [leader.controller.scheduler.demand.used_token_count for leader in self.leaders]
        if max(counts, default=0) < 2 * MAX_CONTEXT_TOKENS:
            return f"the cache has only {counts} entries"
        return None


def test_recovery_after_a_takeover_preempts_streams_for_the_lost_layers():
    LostOwnerPool(seed=7).run()


def test_scheduler_without_a_timing_preempts_streams_beyond_its_capacity():
    pipeline = Pipeline()
    start_streams(pipeline, 4, prompt_length=1000, max_tokens=2000)
    pipeline.run_until(lambda: len(pipeline.outputs) == 4)
    scheduler = pipeline.scheduler
    change_capacity(scheduler, timing=None)
    pipeline.set_capacity(2500)
    scheduler.refresh_budget(pipeline.now_s)
    assert len(scheduler.admitted) == 2
