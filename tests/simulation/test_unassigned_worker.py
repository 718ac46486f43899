"""A paused worker that a restored store assigns to no pipeline has no leader."""

from layerpool.coordinator.service import RELEASE_DELAY_S
from tests.simulation import test_planned_moves

start_pool = test_planned_moves.start_pool


def test_paused_worker_with_a_later_layout_version_is_released_after_a_restore(start_pool):
    pool = start_pool([16] * 2, min_worker_count=1)
    pool.add_worker(16).start_process()
    pool.run_for(10)
    [coordinator] = pool.coordinators
    worker = max(pool.workers, key=lambda machine: len(machine.node.owned_layers))
    assert worker.node.assignment.layout_version > 1
    coordinator.process.kill()
    pool.store.restore_backup(({}, 0))
    pool.checker.record_restoration()
    pool.checker.record_fault()
    worker.is_paused = True
    worker.apply_limits()
    coordinator.start_process()
    pool.run_for(1)
    pool.wait_until(lambda: pool.get_status().is_ready, 15)
    pool.run_for(RELEASE_DELAY_S + 3)
    assert not worker.node.layers
