"""A coordinator whose model directory loses a file, or stops answering."""

import pytest

from layerpool.environment import sleep
from tests.simulation import test_planned_moves
from tests.simulation.model import LAYER_BYTES
from tests.simulation.test_cut_links import complete_request, cut_links, list_owners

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


@pytest.mark.parametrize("file_count", [2, 6])
def test_exchange_keeps_the_only_file_of_a_layer(start_pool, file_count):
    """The cut link makes full workers exchange layers. A disk of two files must evict some."""
    pool = start_pool([2.1] * 3, disk_bytes=file_count * LAYER_BYTES)
    pool.model.has_weights, pool.model.list_missing_layers = False, lambda: [0, 2, 4]
    pool.run_for(3)
    first, second, _ = list_owners(pool)
    cut_links(pool, [first], [second])
    complete_request(pool, 60)
