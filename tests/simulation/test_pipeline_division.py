"""A change of the division into pipelines stops no request that the present one can serve."""

import asyncio

import pytest

from layerpool.coordinator.leadership.division import LayoutManager
from layerpool.leader.takeover import Takeover
from layerpool.planner.division.membership import ABSENCE_TIMEOUT_S, RESTART_TIMEOUT_S
from layerpool.protocol.measurements import LayerCost
from layerpool.simulation.clock import InvariantError
from layerpool.worker.weights.download import WeightClient
from tests.simulation import test_planned_moves
from tests.simulation.clients import Client
from tests.simulation.test_cut_links import complete_request, cut_links
from tests.simulation.test_planned_moves import start_two_streams

start_pool = test_planned_moves.start_pool


def get_layout(pool):
    return pool.coordinators[0].service._router._layout


def add_loading_pipeline(pool, monkeypatch):
    """Add two workers whose downloads take a minute each."""
    download_layer = WeightClient.download_layer

    async def download_layer_slowly(*arguments, **options):
        await asyncio.sleep(60)
        return await download_layer(*arguments, **options)

    monkeypatch.setattr(WeightClient, "download_layer", download_layer_slowly)
    for worker in [pool.add_worker(3.1), pool.add_worker(3.1)]:
        worker.start_process()
    pool.run_for(20)
    assert [item.load.state for item in pool.get_status().pipelines] == ["serving", "loading"]


def freeze_worker(pool, duration_s):
    pool.workers[0].process.set_frozen(True)
    pool.checker.record_fault()
    pool.run_for(duration_s)
    pool.workers[0].process.set_frozen(False)


def test_split_without_room_for_the_streams_blocks_no_request(start_pool):
    pool = start_pool([3.1] * 3, pipeline_count=2, standby_mode="off")
    clients = start_two_streams(pool, 20)
    pool.add_worker(3.1).start_process()
    pool.run_for(8)
    complete_request(pool, 5)
    assert not any(client.is_done for client in clients)


def test_leader_that_has_not_counted_its_streams_gives_up_no_worker(start_pool, monkeypatch):
    pool = start_pool([3.1] * 3, pipeline_count=2, standby_mode="off")
    clients = start_two_streams(pool, 20)
    pool.add_worker(3.1).start_process()
    pool.run_for(4)
    with monkeypatch.context() as patches:  # the layout is updated before the takeover ends
        patches.setattr(Takeover, "request_log", lambda *_: True)
        pool.coordinators[0].process.kill(resets_connections=True)
        pool.checker.record_fault()
        pool.coordinators[0].start_process()
        pool.run_for(8)
    assert not any(members.leaving_nodes for members in get_layout(pool).pipelines.values())
    pool.run_for(5)
    complete_request(pool, 5)
    assert not any(client.is_done for client in clients)
    pool.wait_until(lambda: len(get_layout(pool).pipelines) == 2, 120)


def test_coordinator_restart_keeps_a_dissolving_pipeline_for_its_streams(start_pool, monkeypatch):
    pool = start_pool([3.1] * 4, pipeline_count=2, standby_mode="off")
    client = pool.start_stream(4, 100)
    pool.wait_until(lambda: client.token_count, 10)
    pipeline = next(item for item in pool.get_status().pipelines if item.load.running_count)
    name = pipeline.stages[0].node
    pool.drain_worker(name)
    pool.wait_until(lambda: get_layout(pool).pipelines[pipeline.pipeline_id].is_dissolving, 5)
    with monkeypatch.context() as patches:  # the client resumes 10 s after the restart
        patches.setattr(Client, "_read_stream", lambda *_: asyncio.sleep(0))
        pool.coordinators[0].process.kill(resets_connections=True)
        pool.checker.record_fault()
        pool.coordinators[0].start_process()
        pool.run_for(10)
    assert not client.is_done
    assert pipeline.pipeline_id in get_layout(pool).pipelines
    pool.wait_until(lambda: client.is_done and pool.get_node(name).state == "drained", 60)


def test_drain_does_not_dissolve_the_only_serving_pipeline(start_pool, monkeypatch):
    pool = start_pool([3.1] * 2, pipeline_count=2, standby_mode="off")
    add_loading_pipeline(pool, monkeypatch)
    pool.drain_worker("worker-0")
    pool.run_for(10)
    complete_request(pool, 5)
    pool.wait_until(lambda: pool.get_node("worker-0").state == "drained", 300)
    complete_request(pool, 5)


@pytest.mark.parametrize("duration_s", [7, RESTART_TIMEOUT_S + 7])
def test_freeze_moves_no_stream_to_a_loading_pipeline(start_pool, monkeypatch, duration_s):
    """The longer freeze removes the stream's pipeline, whose workers then form a new one."""
    pool = start_pool([3.1] * 2, pipeline_count=2, standby_mode="off")
    add_loading_pipeline(pool, monkeypatch)
    client = pool.start_stream(10, 20)
    pool.wait_until(lambda: client.token_count, 10)
    freeze_worker(pool, duration_s)
    pool.wait_until(lambda: client.is_done, 20)


def test_new_requests_avoid_a_pipeline_whose_worker_keeps_freezing(start_pool):
    pool = start_pool([3.1] * 4, pipeline_count=2, standby_mode="off")
    for _ in range(2):
        freeze_worker(pool, 3)
        pool.run_for(8)

    def count_requests():
        return sum(
            item.load.running_count + item.load.waiting_count
            for item in pool.get_status().pipelines
            if any(stage.node == "worker-0" for stage in item.stages)
        )

    for duration_s, is_avoided in ((0, True), (90, False)):
        pool.run_for(duration_s)
        assert [item.load.state for item in pool.get_status().pipelines] == ["serving"] * 2
        clients = [pool.start_stream(4, 20) for _ in range(4)]
        pool.run_for(3)
        assert (count_requests() == 0) == is_avoided
        pool.wait_until(lambda clients=clients: all(client.is_done for client in clients), 60)


@pytest.mark.parametrize("interval_s", [0, 3])
def test_avoided_pipeline_takes_a_request_that_lacks_cache_elsewhere(start_pool, interval_s):
    pool = start_pool([3.1] * 4, pipeline_count=2, standby_mode="off")
    for _ in range(2):
        freeze_worker(pool, 3)
        pool.run_for(8)
    clients = [pool.start_stream(70, 50)]
    pool.run_for(interval_s)
    clients.append(pool.start_stream(70, 50))
    pool.wait_until(lambda: all(client.token_count for client in clients), 60)
    assert not any(client.is_done for client in clients)


def test_pipeline_with_a_cut_link_is_not_recreated_at_once(start_pool):
    pool = start_pool([3.1] * 3, pipeline_count=2, standby_mode="off")
    pool.add_worker(3.1).start_process()
    pool.run_for(30)
    first, second = (stage.node for stage in pool.get_status().pipelines[1].stages)
    pairs = cut_links(pool, [first], [second])
    for _ in range(100):
        pool.start_stream(10, 2)
        pool.run_for(1)
    assert get_layout(pool).next_pipeline_id == 2
    pool.network.unblock_pairs(pairs)
    pool.wait_until(lambda: len(pool.leaders) == 2, 120)
    complete_request(pool, 10)


def test_needed_worker_keeps_its_cache_over_a_long_sleep(start_pool, monkeypatch):
    """The layout stays as it is for 5 s after the return, as if its next update were slow."""
    pool = start_pool([3.1] * 2)
    client = pool.start_stream(60, 40)
    pool.wait_until(lambda: client.token_count > 10, 20)
    freeze_worker(pool, ABSENCE_TIMEOUT_S + 10)
    [leader] = pool.leaders
    scheduler = leader.controller.scheduler
    expected_count = scheduler.committed_token_count + 40 - client.token_count
    with monkeypatch.context() as patch:
        patch.setattr(LayoutManager, "update_layout", lambda *_: asyncio.sleep(0))
        pool.run_for(5)
        owned_layers = pool.workers[0].node.owned_layers
    pool.wait_until(lambda: client.is_done, 30)
    assert scheduler.committed_token_count == expected_count  # a replay computes tokens again
    assert owned_layers


@pytest.mark.xfail(strict=True, raises=InvariantError, reason="no stream changes pipeline by plan")
def test_drain_does_not_wait_for_the_streams_of_a_dissolved_pipeline(start_pool):
    pool = start_pool([3.1] * 4, pipeline_count=2, standby_mode="off")
    pool.layer_cost = LayerCost(0.2, 0.002, 0.0)
    client = pool.start_stream(4, 120)
    pool.wait_until(lambda: client.token_count, 10)
    pipeline = next(item for item in pool.get_status().pipelines if item.load.running_count)
    name = pipeline.stages[0].node
    pool.drain_worker(name)
    pool.wait_until(lambda: pool.get_node(name).state == "drained", 80)


@pytest.mark.xfail(strict=True, raises=InvariantError, reason="no stream changes pipeline by plan")
def test_running_streams_leave_a_pipeline_whose_worker_keeps_freezing(start_pool):
    pool = start_pool([3.1] * 4, pipeline_count=2, standby_mode="off")
    pool.layer_cost = LayerCost(0.1, 0.001, 0.0)
    clients = [pool.start_stream(4, 120) for _ in range(2)]
    for _ in range(2):
        pool.run_for(8)
        freeze_worker(pool, 3)
    pool.run_for(8)
    assert not any(client.is_done for client in clients)
    pool.workers[0].process.set_frozen(True)
    pool.run_for(1)
    counts = {client: client.token_count for client in clients}
    pool.wait_until(lambda: all(c.token_count > count for c, count in counts.items()), 2)
