"""Microbatches that do not advance, although every worker sends heartbeats."""

import asyncio

import pytest

from layerpool.environment import sleep
from layerpool.leader.exclusions import MAX_DIAGNOSIS_DURATION_S
from layerpool.protocol.measurements import LayerCost
from layerpool.protocol.messages import MAX_COMPUTE_DURATION_S
from layerpool.protocol.routes import Route
from layerpool.transport.connection import MAX_UNANSWERED_SEGMENT_COUNT, TCP_INFO_PREFIX, TcpInfo
from layerpool.worker import executor
from tests.simulation import test_planned_moves
from tests.simulation.test_cut_links import list_owners

start_pool = test_planned_moves.start_pool


def start_stream(pool):
    client = pool.start_stream(8, 40)
    pool.wait_until(lambda: client.token_count > 3, 20)
    return client


def block_jobs(monkeypatch, worker):
    run_job = executor.run_job

    def run_blocking_job(job, *arguments):
        if job in worker.node.jobs:
            sleep(10**5)
        run_job(job, *arguments)

    monkeypatch.setattr(executor, "run_job", run_blocking_job)


def test_layers_leave_a_worker_whose_compute_thread_hangs(start_pool, monkeypatch):
    pool = start_pool([6.1] * 3)
    client, name = start_stream(pool), list_owners(pool)[-1]
    block_jobs(monkeypatch, pool.machines[name])
    pool.wait_until(lambda: client.is_done, MAX_COMPUTE_DURATION_S + 40)
    assert name not in list_owners(pool)
    assert "does not end" in pool.get_node(name).explanation


def test_job_that_queues_behind_a_hung_one_does_not_restart_its_timeout(start_pool, monkeypatch):
    pool = start_pool([3.1] * 2, standby_mode="off")
    pool.layer_cost = LayerCost(0.01, 0.002, 0.0)  # only a short job is queued ahead
    start_stream(pool)
    worker = pool.machines[list_owners(pool)[0]]
    block_jobs(monkeypatch, worker)
    pool.run_for(60)
    pool.start_stream(4, 4)
    pool.run_for(MAX_COMPUTE_DURATION_S - 55)
    assert len(worker.node.jobs) == 2
    assert pool.get_node(worker.name).state == "unreachable"


def test_pipeline_that_needs_a_hung_worker_releases_its_other_members(start_pool, monkeypatch):
    pool = start_pool([3.1] * 4, pipeline_count=2, standby_mode="off")
    client = start_stream(pool)
    pool.run_for(1)
    pipeline = next(item for item in pool.get_status().pipelines if item.load.running_count)
    name, partner = (stage.node for stage in pipeline.stages)
    block_jobs(monkeypatch, pool.machines[name])
    pool.wait_until(lambda: client.is_done, MAX_COMPUTE_DURATION_S + 60)
    pool.run_for(20)
    (remaining,) = pool.get_status().pipelines
    assert pool.get_node(partner).pipeline_id == remaining.pipeline_id
    assert pool.get_node(name).state == "unreachable"


def test_microbatch_that_a_working_connection_delays_is_not_lost(start_pool):
    pool = start_pool([3.1] * 2, standby_mode="off")
    client, (sender, receiver) = start_stream(pool), list_owners(pool)
    transport = (
        pool.machines[sender].node._port._links[receiver, Route.DECODE]._connection._transport
    )
    epoch = pool.get_status().pipelines[0].epoch
    transport.peer.pause_reading()
    pool.run_for(MAX_DIAGNOSIS_DURATION_S - 2)
    transport.peer.resume_reading()
    pool.wait_until(lambda: client.is_done, 60)
    assert pool.get_status().pipelines[0].epoch == epoch


@pytest.mark.parametrize("firewall_side", ["receiver", "sender"])
def test_connection_that_loses_all_packets_is_replaced_at_the_first_revocation(
    start_pool, firewall_side
):
    """New connections work, as after a firewall has lost its state.

    Behind its own firewall, Linux counts window probes, and the peer's packets reset that count.
    """
    pool = start_pool([3.1] * 2, standby_mode="off")
    client, (sender, receiver) = start_stream(pool), list_owners(pool)
    transport = (
        pool.machines[sender].node._port._links[receiver, Route.DECODE]._connection._transport
    )
    epoch = pool.get_status().pipelines[0].epoch
    transport.pipe.is_broken = True
    info = TcpInfo(backoff_count=1, acknowledged_bytes=1000, peer_window_bytes=2**16)
    if firewall_side == "receiver":
        info = info._replace(retransmission_count=MAX_UNANSWERED_SEGMENT_COUNT + 1)
    else:
        info = info._replace(probe_count=1)
    transport.getsockopt = lambda *_: TCP_INFO_PREFIX.pack(*info)
    pool.run_for(1)
    info = info._replace(probe_count=0, backoff_count=0)
    token_count = client.token_count
    pool.wait_until(lambda: client.token_count > token_count, 3)
    pool.wait_until(lambda: client.is_done, 60)
    assert pool.get_status().pipelines[0].epoch == epoch + 1


def test_worker_whose_full_link_delays_handshakes_is_not_excluded(start_pool, monkeypatch):
    pool = start_pool([3.1] * 2, standby_mode="off")
    _, (sender, receiver) = start_stream(pool), list_owners(pool)
    transport = (
        pool.machines[sender].node._port._links[receiver, Route.DECODE]._connection._transport
    )
    connect = pool.network.connect

    async def connect_slowly(*arguments):
        await asyncio.sleep(4)
        return await connect(*arguments)

    monkeypatch.setattr(pool.network, "connect", connect_slowly)
    transport.peer.pause_reading()
    pool.run_for(MAX_DIAGNOSIS_DURATION_S - 1)
    assert [node.name for node in pool.get_status().nodes if node.state == "excluded"] == []
