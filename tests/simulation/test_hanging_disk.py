from tests.known_issues import parametrize_trigger
from tests.simulation import test_planned_moves

start_pool = test_planned_moves.start_pool


@parametrize_trigger("is_hanging", False, True, "a read of weights has no timeout")
def test_failover_avoids_a_standby_whose_disk_hangs(start_pool, is_hanging):
    """Any three workers hold the model."""
    pool = start_pool([2.5] * 5)
    client = pool.start_stream(4, 20)
    pool.wait_until(lambda: client.token_count >= 3, 20)
    owner, standby = next(
        (owner, standby)
        for owner in pool.workers
        for layer in owner.node.owned_layers
        if sum(layer in worker.node.layers for worker in pool.workers) == 1
        for standby in pool.workers
        if standby is not owner and layer in standby.node.cache.layers
    )
    if is_hanging:
        standby.disk.wait_for_read = lambda size_bytes: pool.world.sleep(3600)
    owner.process.kill(resets_connections=True)
    pool.checker.record_fault()
    pool.run_for(100 if is_hanging else 20)
    assert client.is_done
