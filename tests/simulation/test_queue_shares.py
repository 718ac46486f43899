"""The ledger's queue has only requests without a token, although the leader's has replays too."""

from tests.simulation.test_planned_moves import start_pool  # noqa: F401

QUEUE_LIMIT = 8


def test_replays_of_one_key_cause_no_refusal_of_another_key(start_pool):  # noqa: F811
    pool = start_pool([32, 32], standby_mode="off")
    clients = [pool.start_stream(60, 68) for _ in range(QUEUE_LIMIT + 2)]
    for client in clients:
        client._key = pool.api_keys["key-0"]
    pool.wait_until(lambda: all(client.token_count for client in clients), 60)
    [coordinator] = pool.coordinators
    router = coordinator.service._router
    router._max_waiting_count = QUEUE_LIMIT
    pool.machines[pool.get_status().pipelines[0].stages[0].node].process.kill()
    token_counts, max_waiting_count = [client.token_count for client in clients], 0
    checks = []
    while any(x.token_count < count + 5 for x, count in zip(clients, token_counts, strict=True)):
        admission = coordinator.admissions.check_admission(pool.api_keys["key-1"])
        checks.append(coordinator.process.create_task(admission))
        pool.run_for(0.25)
        max_waiting_count = max(max_waiting_count, router.leaders[0].load.waiting_count)
        assert pool.clock.now_s < 200
    assert max_waiting_count > QUEUE_LIMIT
    pool.wait_until(lambda: all(check.done() for check in checks), 5)
    assert [check.exception() for check in checks] == [None] * len(checks)
