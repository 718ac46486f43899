"""The guarantees hold with the long report intervals of a large pool."""

import itertools

import pytest

from layerpool.coordinator.membership import workers
from tests.simulation.pool import SimulatedPool


@pytest.mark.parametrize("index", range(4))
def test_random_faults_with_slow_reports_to_other_coordinators(index, monkeypatch):
    monkeypatch.setattr(workers, "MAX_FOREIGN_REPORTS_PER_S", 0.4)
    pools = (pool for pool in map(SimulatedPool, itertools.count()) if len(pool.coordinators) > 1)
    next(itertools.islice(pools, index, None)).run()
