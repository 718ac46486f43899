import dataclasses

from tests.known_issues import parametrize_trigger
from tests.simulation import test_planned_moves
from tests.simulation.test_cut_links import list_owners

start_pool = test_planned_moves.start_pool

CAP_BYTES_PER_S = 8000  # the stream's activations are 4 bytes a token


@parametrize_trigger("is_restarted", True, False, "link probes keep their size from before the cap")
def test_stream_continues_under_a_new_network_cap(start_pool, is_restarted):
    pool = start_pool([3.1] * 3, standby_mode="off")
    worker = pool.machines[list_owners(pool)[1]]
    worker.set_limits(dataclasses.replace(worker.limits, network_bytes_per_s=CAP_BYTES_PER_S))
    if is_restarted:  # so that it has the cap from its start
        worker.process.kill(resets_connections=True)
        worker.start_process()
        pool.run_for(30)
    client = pool.start_stream(4, 30)
    pool.run_for(30)
    assert worker.node.owned_layers and client.is_done
