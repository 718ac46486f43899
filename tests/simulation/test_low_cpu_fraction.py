"""A very low `cpu_fraction` on one owner costs the streams no more than its freeze would."""

import dataclasses

import pytest

from tests.simulation import test_planned_moves
from tests.simulation.test_memory_faults import find_owner

start_pool = test_planned_moves.start_pool


@pytest.mark.parametrize("cutover_mode", ["reroute", "revoke"])
@pytest.mark.parametrize("delay_s", [0.25, 0.5, 1.0])
def test_streams_leave_an_owner_that_sleeps_for_minutes(start_pool, cutover_mode, delay_s):
    pool = start_pool([20, 20, 20], cutover_mode=cutover_mode)
    clients = [pool.start_stream(20, 80) for _ in range(6)]
    pool.wait_until(lambda: all(client.token_count > 3 for client in clients), 20)
    pool.run_for(delay_s)
    owner = find_owner(pool)
    owner.set_limits(dataclasses.replace(owner.limits, cpu_fraction=0.001))
    while running := {client: client.token_count for client in clients if not client.is_done}:
        pool.wait_until(lambda: all(c.is_done or c.token_count > running[c] for c in running), 5)
        pool.run_for(0.25)
    assert [client.token_count for client in clients] == [80] * 6
