"""Each cut of one coordinator's port, direction or pair leaves a pool that serves."""

import itertools

import pytest

from layerpool.simulation.store import STORE_HOST
from tests.simulation.coordinator_cuts import start_replicated_pool

RECOVERY_TIME_S = 11  # the longest pause of a failover in docs/guarantees.md
STABLE_TIME_S = 8
CUTS = ["inbound", "outbound", "peers", "workers", "nodes", "store", "all"]
CUTS += [f"{kind} {index}" for kind in ("to", "from", "pair") for index in (1, 2)]
CUTS_WITHOUT_GATEWAY = {"peers", "nodes", "store", "all"}  # the cut coordinator cannot serve


def list_cut_connections(pool, name, cut):
    """Return pairs of a connection's client and its server."""
    peers = [machine.name for machine in pool.coordinators if machine.name != name]
    kind, _, number = cut.partition(" ")
    peers = [peers[int(number) - 1]] if number else peers
    outbound, inbound = [(name, peer) for peer in peers], [(peer, name) for peer in peers]
    workers, store = [(worker.name, name) for worker in pool.workers], [(name, STORE_HOST)]
    return {
        "inbound": inbound + workers,
        "outbound": outbound,
        "peers": inbound + outbound,
        "workers": workers,
        "nodes": inbound + outbound + workers,
        "store": store,
        "all": inbound + outbound + workers + store,
        "to": outbound,
        "from": inbound,
        "pair": inbound + outbound,
    }[kind]


def get_roles(pool):
    return {
        machine.name: (bool(machine.ledger), [leader.revision for leader in machine.leaders])
        for machine in pool.coordinators
    }


def check_service(pool, machines, pipeline_count):
    """Each of `machines` completes a request by itself, and the roles then stay."""
    roles = get_roles(pool)
    for machine in machines:
        router = machine.service._router
        assert [router.get_pipeline_state(key) for key in router.leaders] == (
            ["serving"] * pipeline_count
        )
    coordinators = pool.coordinators
    for machine in machines:
        pool.coordinators = [machine]  # its client may use no other
        client = pool.start_stream(4, 3)
        pool.wait_until(lambda client=client: client.is_done, 5)
    pool.coordinators = coordinators
    pool.run_for(STABLE_TIME_S)
    assert get_roles(pool) == roles


@pytest.mark.parametrize("cut", CUTS)
@pytest.mark.parametrize(
    ("pipeline_count", "role"),
    [(1, "both"), (1, "leader"), (1, "ledger"), (3, "both"), (3, "leader")],
)
def test_pool_serves_after_a_cut(pipeline_count, role, cut):
    with start_replicated_pool([8] * pipeline_count, pipeline_count=pipeline_count) as pool:
        pool.wait_until(lambda: len(pool.leaders) == pipeline_count, 120)
        machine = pool.arrange_roles(role)
        pool.cut_connections(list_cut_connections(pool, machine.name, cut))
        pool.run_for(RECOVERY_TIME_S)
        machines = [
            x for x in pool.coordinators if x is not machine or cut not in CUTS_WITHOUT_GATEWAY
        ]
        check_service(pool, machines, pipeline_count)
        pool.restore_connections()
        pool.run_for(RECOVERY_TIME_S + 10)  # a connection attempt must first time out
        check_service(pool, pool.coordinators, pipeline_count)


def test_two_coordinators_that_lose_each_other_gather_their_roles():
    with start_replicated_pool([8], coordinator_count=2) as pool:
        pool.arrange_roles("leader")
        pool.cut_connections(list(itertools.permutations([x.name for x in pool.coordinators])))
        pool.run_for(RECOVERY_TIME_S)
        check_service(pool, [pool.find_ledger_host()], 1)


def test_leader_that_misses_one_needed_worker_gives_its_pipeline_up():
    with start_replicated_pool([2.1] * 3) as pool:
        machine = pool.arrange_roles("both")
        pool.cut_connections([(pool.workers[0].name, machine.name)])
        pool.run_for(RECOVERY_TIME_S)
        check_service(pool, pool.coordinators, 1)
        pool.run_for(120)  # the layout keeps that worker
        check_service(pool, pool.coordinators, 1)


@pytest.mark.parametrize("slot_count", [2.1, 8])
def test_loss_of_a_worker_moves_no_role(slot_count):
    with start_replicated_pool([slot_count] * 3) as pool:
        roles = get_roles(pool)
        for worker in pool.workers[:2]:
            worker.process.set_frozen(True)
        pool.run_for(STABLE_TIME_S)
        assert get_roles(pool) == roles
