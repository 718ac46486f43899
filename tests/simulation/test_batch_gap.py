"""Batch requests beside an interactive stream, with the timing that the planner predicts."""

from layerpool.protocol.measurements import LayerCost
from layerpool.simulation.clients import create_api_key
from tests.simulation import test_planned_moves
from tests.simulation.test_planned_moves import start_pool  # noqa: F401


def measure_gap_s(pool):
    client, times_s = pool.start_stream(5, 90), []
    check_event = client._check_event

    def record_event(event):
        check_event(event)
        times_s.append(pool.clock.now_s)

    client._check_event = record_event
    pool.wait_until(lambda: client.is_done, 60)
    return (times_s[-1] - times_s[10]) / (len(times_s) - 11)


def test_batch_streams_at_most_double_a_short_gap(start_pool, monkeypatch):  # noqa: F811
    monkeypatch.setattr(test_planned_moves, "LayerCost", lambda *_: LayerCost(0.002, 0.0005, 0.0))
    pool = start_pool([400] * 4)
    idle_gap_s = measure_gap_s(pool)
    batch_clients = [pool.start_stream(2, 118) for _ in range(100)]
    key = create_api_key(pool.store, "bulk", priority="batch")
    for client in batch_clients:
        client._key = key
    pool.run_for(1)
    token_count = sum(client.token_count for client in batch_clients)
    assert measure_gap_s(pool) <= 2 * idle_gap_s
    assert sum(client.token_count for client in batch_clients) > token_count + 100
    assert not all(client.is_done for client in batch_clients)
