"""A worker without a leader frees its cache by itself."""

import pytest

from tests.simulation import test_planned_moves
from tests.simulation.test_cut_links import cut_links

start_pool = test_planned_moves.start_pool


def count_extents(pool):
    return {len(worker.node.cache.indexes) for worker in pool.workers if worker.node}


def start_stream_of_key(pool, key, token_id, max_tokens):
    clients, pool.clients = pool.clients, [None] * token_id  # their count determines the prompt
    client = pool.start_stream(70, max_tokens)
    client._key, pool.clients = key or client._key, [*clients, client]
    return client


def complete_stream(pool, key, token_id):
    client = start_stream_of_key(pool, key, token_id, 2)
    pool.wait_until(lambda: client.is_done, 20)
    pool.run_for(2)
    return client._key


@pytest.mark.parametrize(("outage_s", "extent_count"), [(40, 2), (600, 0)])
def test_unused_blocks_expire_before_those_of_running_streams(start_pool, outage_s, extent_count):
    pool = start_pool([16] * 2, prefix_reuse=True)
    key = complete_stream(pool, None, 1)
    complete_stream(pool, key, 2)
    client = start_stream_of_key(pool, key, 2, 40)
    pool.wait_until(lambda: client.token_count > 2, 20)
    assert count_extents(pool) == {3}
    pool.coordinators[0].process.kill()
    pool.clock.run_until(pool.clock.now_s + outage_s)
    assert count_extents(pool) == {extent_count}
    pool.checker.record_fault()
    pool.coordinators[0].start_process()
    pool.wait_until(lambda: client.is_done, 60)


def test_returning_worker_copies_the_blocks_that_it_has_freed(start_pool):
    pool = start_pool([16] * 2, prefix_reuse=True)
    key = complete_stream(pool, None, 1)
    returning, other = pool.workers
    pairs = cut_links(pool, [returning.name], ["coordinator-0"])
    pool.run_for(40)
    assert not returning.node.cache.indexes
    pool.network.unblock_pairs(pairs)
    pool.run_for(20)
    other.process.kill()
    pool.run_for(5)
    assert count_extents(pool) == {1}
    complete_stream(pool, key, 1)
    assert pool.counts["shared_prefix_decode_row"]
