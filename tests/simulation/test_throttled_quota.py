"""The sequence log avoids a throttled worker, whose CPU quota its frames would use."""

from tests.simulation.test_usage_after_failures import (
    find_leader,
    start_pool_with_three_coordinators,
    start_stream,
)


def find_log_recipients(pool):
    """Return the workers whose log changes within 3 s."""
    versions = {worker: worker.node.sequence_log.version for worker in pool.workers}
    pool.run_for(3)
    return {w for w, version in versions.items() if w.node.sequence_log.version != version}


def test_healthy_worker_replaces_a_throttled_holder_of_the_log():
    """No worker has memory for a third layer's weights, so the throttled one keeps layer 0."""
    with start_pool_with_three_coordinators([2.2, 2.2, 2.2]) as pool:
        leader = find_leader(pool)
        client = start_stream(pool, leader)
        [holder] = find_log_recipients(pool)
        holder.set_throttle(0.3)
        planner = leader.leaders[0].controller.term.placement.planner
        pool.wait_until(lambda: planner.is_degraded(holder.name), 20)
        pool.run_for(1)
        assert 0 in holder.node.layers
        assert find_log_recipients(pool) == set(pool.workers) - {holder}
        leader.process.kill(resets_connections=True)
        client.cancel_request()
        pool.run_for(0.25)
        for node in (worker.node for worker in pool.workers if worker is not holder):
            [entry] = node.sequence_log.export_log(node.stamp).entries
            token_count = client.token_count
            assert entry.token_ids[:token_count] == client.expected_token_ids[:token_count]


def test_throttled_holder_keeps_the_log_if_no_worker_can_replace_it():
    with start_pool_with_three_coordinators([14, 14]) as pool:
        leader = find_leader(pool)
        start_stream(pool, leader)
        planner = leader.leaders[0].controller.term.placement.planner
        [owner] = [worker for worker in pool.workers if 0 in worker.node.owned_layers]
        owner.set_throttle(0.3)
        pool.wait_until(lambda: planner.is_degraded(owner.name), 20)
        assert find_log_recipients(pool) == set(pool.workers)
