"""The drain of a worker without layers, whose memory the running streams will need."""

import pytest

from tests.simulation import test_planned_moves

start_pool = test_planned_moves.start_pool


class PreemptionError(Exception):
    pass


@pytest.mark.parametrize(
    "is_drained",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=PreemptionError, reason="journal/bugs/spare-drain-preempts.md"
            ),
        ),
    ],
)
def test_streams_grow_into_the_memory_of_a_spare_worker(start_pool, is_drained):
    pool = start_pool([6.9], standby_mode="off")
    spare = pool.add_worker(6.1)
    spare.speed = spare.base_speed = 0.1
    spare.start_process()
    pool.run_for(20)
    clients = [pool.start_stream(4, 116) for _ in range(2)]
    pool.wait_until(lambda: all(client.token_count for client in clients), 20)
    assert pool.get_node(spare.name).state == "spare"
    if is_drained:
        pool.drain_worker(spare.name)
    pool.wait_until(lambda: all(client.is_done for client in clients), 400)
    if preemption_count := pool.get_status().pipelines[0].preemption_count:
        raise PreemptionError(preemption_count)
