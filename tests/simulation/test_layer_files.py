"""A coordinator whose model directory loses a file, or stops answering."""

from layerpool.environment import sleep
from tests.simulation import test_planned_moves
from tests.simulation.test_cut_links import complete_request

start_pool = test_planned_moves.start_pool


def test_coordinator_supplies_the_layers_whose_files_remain(start_pool):
    pool = start_pool([3.1] * 2, disk_bytes=0)
    survivor, replaced = pool.workers
    deleted_layers = [min(survivor.node.owned_layers), min(replaced.node.owned_layers)]
    pool.model.has_weights, pool.model.list_missing_layers = False, lambda: deleted_layers
    pool.run_for(3)
    replaced.process.kill()
    replaced.start_process()
    pool.run_for(15)
    assert f"layers {deleted_layers.pop()} are missing" in pool.get_status().outage.message
    pool.wait_until(lambda: pool.get_status().is_ready, 60)
    assert "weights_missing" in [warning.cause for warning in pool.get_status().warnings]


def test_hanging_model_directory_delays_no_request(start_pool, monkeypatch):
    pool = start_pool([3.1] * 2)
    monkeypatch.setattr(type(pool.model), "has_weights", property(lambda _: sleep(60) or True))
    pool.run_for(10)
    complete_request(pool, 5)
