"""No process fails in these network outages, so the streams can continue from their cache."""

from unittest import mock

import msgspec

from layerpool.simulation.store import STORE_HOST
from tests.known_issues import parametrize_trigger
from tests.simulation import test_planned_moves
from tests.simulation.model import generate_reference
from tests.simulation.test_cut_links import cut_links, list_owners
from tests.simulation.test_planned_moves import LAYER_COUNT
from tests.simulation.test_usage_after_failures import (
    find_leader,
    start_pool_with_three_coordinators,
    start_stream,
)

start_pool = test_planned_moves.start_pool


def isolate_hosts(pool, names, duration_s):
    pairs = cut_links(pool, names, [*pool.machines, STORE_HOST])
    pool.run_for(duration_s)
    pool.network.unblock_pairs(pairs)


def record_start_positions(pool):
    """Return a list that receives the start position of each later row of the last layer."""
    positions, record_layer = [], pool.checker.record_layer

    def record_positions(machine, plan, job, layer):
        record_layer(machine, plan, job, layer)
        if layer == LAYER_COUNT - 1:
            positions.extend(job.layout.start_positions.tolist())

    pool.checker.record_layer = record_positions
    return positions


def complete_streams(pool):
    pool.wait_until(lambda: all(client.is_done for client in pool.clients), 200)


@parametrize_trigger("is_reconnecting", False, True, "the grace period runs during the outage")
def test_client_that_reconnects_during_a_network_outage_keeps_its_cache(is_reconnecting):
    with start_pool_with_three_coordinators([3.1] * 2) as pool:
        client = start_stream(pool, find_leader(pool), max_tokens=40)
        positions = record_start_positions(pool)
        if is_reconnecting:
            pool.world.driver.call_later(2.5, client.disconnect)
        pool.store.elect_leader(pool.world.driver, 20)  # without a majority, no lease expires
        with mock.patch.object(client, "_read_stream", mock.AsyncMock()):  # it cannot resume
            isolate_hosts(pool, list(pool.machines), 20)
        complete_streams(pool)
        assert min(positions) > 0


@parametrize_trigger("stage_index", -1, 0, "only holders of layer 0 have the sequence log")
def test_outage_of_the_leader_and_an_owner_keeps_the_cache(stage_index):
    with start_pool_with_three_coordinators([3.1] * 2) as pool:
        leader, owner_name = find_leader(pool), list_owners(pool)[stage_index]
        gateway = next(machine for machine in pool.coordinators if machine is not leader)
        start_stream(pool, gateway, max_tokens=40)
        positions = record_start_positions(pool)
        isolate_hosts(pool, [leader.name, owner_name], 12)
        complete_streams(pool)
        assert min(positions) > 0


@parametrize_trigger("pipeline_count", 1, 2, "the first pipeline that returns gets all streams")
def test_streams_stay_on_their_pipelines_after_an_outage_of_all_workers(start_pool, pipeline_count):
    pool = start_pool([16] * pipeline_count, pipeline_count=pipeline_count)
    clients = [pool.start_stream(4, 40) for _ in range(4)]
    pool.wait_until(lambda: all(client.token_count >= 3 for client in clients), 20)
    positions = record_start_positions(pool)
    pairs = cut_links(pool, ["worker-0"], pool.machines)
    pool.world.driver.call_later(16, pool.network.unblock_pairs, pairs)  # it reconnects last
    isolate_hosts(pool, [worker.name for worker in pool.workers], 15)
    complete_streams(pool)
    assert min(positions) > 0


def start_stream_with_prompt(pool, prompt, max_tokens):
    client = pool.start_stream(len(prompt), max_tokens)
    client._key, client._body = (
        pool.api_keys["key-0"],
        msgspec.structs.replace(client._body, prompt=prompt),
    )
    client.expected_token_ids = generate_reference(
        LAYER_COUNT, prompt, client._body.seed, max_tokens
    )
    pool.wait_until(lambda: client.token_count, 20)


@parametrize_trigger("shared_count", 0, 32, "a stream whose prefix lost a layer starts again")
def test_streams_keep_the_cache_of_the_surviving_layers(start_pool, shared_count):
    pool = start_pool([12] * 3, standby_mode="off", prefix_reuse=True)
    for index in range(1, 4):
        start_stream_with_prompt(pool, [0] * shared_count + [index] * (80 - shared_count), 40)
    positions = record_start_positions(pool)
    isolate_hosts(pool, list_owners(pool)[:1], 12)
    complete_streams(pool)
    assert min(positions) > 0
