"""Two pipelines merge if only their nodes together can serve."""

from tests.simulation import test_planned_moves
from tests.simulation.model import FULL_LAYER_BYTES
from tests.simulation.test_cut_links import complete_request

start_pool = test_planned_moves.start_pool


def list_owners(pool):
    return [[stage.node for stage in pipeline.stages] for pipeline in pool.get_status().pipelines]


def test_pipelines_merge_if_each_has_enough_memory_only_on_a_drained_worker(start_pool):
    """Each keeps two layers on its drained worker, and has room for two on another one."""
    pool = start_pool([6.1] * 6, pipeline_count=2, standby_mode="off")
    for drained_name, limited_name, lost_name in list_owners(pool):
        pool.drain_worker(drained_name)
        pool.machines[limited_name].memory_bytes = int(2.1 * FULL_LAYER_BYTES)
        pool.machines[limited_name].apply_limits()
        pool.machines[lost_name].process.kill()
    pool.run_for(30)
    assert pool.get_status().is_ready
    complete_request(pool, 30)
