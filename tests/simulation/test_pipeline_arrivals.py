"""A serving pool adds pipelines while workers keep arriving."""

from layerpool.planner.division import zones
from tests.simulation import test_planned_moves
from tests.simulation.test_pipeline_division import get_layout

start_pool = test_planned_moves.start_pool


def test_serving_pool_splits_twice_within_two_minutes(start_pool, monkeypatch):
    monkeypatch.setattr(zones, "PIPELINE_NODE_COUNT", 2)
    monkeypatch.setattr(zones, "MIN_PIPELINE_NODE_COUNT", 1)
    monkeypatch.setattr(zones, "CACHE_TOKENS_PER_NODE", 0)
    pool = start_pool([12.1] * 4, pipeline_count=None)
    assert len(get_layout(pool).pipelines) == 2
    clients, states = [], []
    for step in range(22):
        if step % 2 == 0:
            clients.append(pool.start_stream(10, 40))
        if step < 4:
            pool.add_worker(12.1).start_process()
        pool.run_for(5)
        assert not clients[-1].is_done  # an idle pool would split without any delay
        if (states := [item.load.state for item in pool.get_status().pipelines]) == ["serving"] * 4:
            break
    assert states == ["serving"] * 4
    pool.wait_until(lambda: all(client.is_done for client in clients), 60)
    assert [client.token_count for client in clients] == [40] * len(clients)
