"""The exclusion of a worker after its second memory fault: real leaders and workers, simulated."""

import pytest

from layerpool.worker import faults
from layerpool.worker.weights import scrubber
from tests.simulation import test_planned_moves
from tests.simulation.test_cut_links import complete_request
from tests.simulation.test_memory_faults import flip_bit

pytestmark = pytest.mark.simulated
start_pool = test_planned_moves.start_pool


def exclude_only_worker(start_pool):
    pool = start_pool([14])
    [worker] = pool.workers
    for _ in range(2):
        flip_bit(worker, 2)
        pool.run_for(scrubber.BACKGROUND_INTERVAL_S + 10)
    assert pool.get_node(worker.name).state == "excluded"
    return pool, worker


def test_exclusion_ends_once_the_first_fault_has_expired(start_pool, monkeypatch):
    monkeypatch.setattr(faults, "FAULT_RETENTION_S", 200)
    pool, worker = exclude_only_worker(start_pool)
    pool.wait_until(lambda: pool.get_node(worker.name).memory_fault_count == 1, 200)
    pool.run_for(15)
    assert pool.get_node(worker.name).state == "serving"
    complete_request(pool, 10)


def test_outage_remedy_for_faulty_memory_is_a_restart(start_pool):
    pool, _ = exclude_only_worker(start_pool)
    assert "restart" in pool.get_status().outage.remedy
