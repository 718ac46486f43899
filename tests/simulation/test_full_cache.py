"""A crash while the cache fills the survivors' memory."""

import pytest

from tests.simulation.model import FULL_LAYER_BYTES
from tests.simulation.pool import SimulatedPool


class FullCachePool(SimulatedPool):
    def __init__(self, seed):
        super().__init__(seed)
        self._client_count = 40
        slot_count = -(-self.model.manifest.layer_count // (len(self.workers) - 1))
        for machine in self.workers:
            memory_bytes = slot_count * FULL_LAYER_BYTES
            machine.memory_bytes = machine.base_memory_bytes = memory_bytes
            machine.max_memory_bytes = memory_bytes
            machine.apply_limits()

    def _inject_faults(self):
        for _ in range(40):
            self._add_clients()
            self._advance_clock()
        victim = max(self.workers, key=lambda machine: len(machine.node.owned_layers))
        victim.is_removed = True
        victim.process.kill()


@pytest.mark.parametrize("seed", [1, 3, 4])
def test_recovery_preempts_sequences_to_load_the_lost_layers(seed):
    pool = FullCachePool(seed)
    pool.run()
    assert all(client.is_done for client in pool.clients)
