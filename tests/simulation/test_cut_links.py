"""Cut links between workers stop a pool only if no order of stages avoids them."""

import itertools
import math

import pytest

from layerpool.leader.members import Exclusion
from tests.simulation import test_planned_moves

start_pool = test_planned_moves.start_pool


def cut_links(pool, names, other_names):
    pairs = [pair for pair in itertools.product(names, other_names) if pair[0] != pair[1]]
    pairs = sorted({*pairs, *(pair[::-1] for pair in pairs)})
    pool.network.block_pairs(pairs)
    pool.checker.record_fault()
    return pairs


def list_owners(pool):
    return [stage.node for stage in pool.get_status().pipelines[0].stages]


def list_warnings(pool):
    return {warning.cause: warning.message for warning in pool.get_status().warnings}


def complete_request(pool, timeout_s):
    client = pool.start_stream(10, 4)
    pool.wait_until(lambda: client.is_done, timeout_s)


@pytest.mark.parametrize("reach_each_other", [False, True])
@pytest.mark.parametrize(("slot_counts", "joiner_count"), [([8], 1), ([8], 3), ([4.1, 4.1], 4)])
def test_unreachable_joiners_are_excluded_instead_of_the_owners(
    start_pool, slot_counts, joiner_count, reach_each_other
):
    pool = start_pool(slot_counts)
    owners = [worker.name for worker in pool.workers]
    joiners = [pool.add_worker(0.5).name for _ in range(joiner_count)]
    cut_links(pool, joiners, owners if reach_each_other else owners + joiners)
    for name in joiners:
        pool.machines[name].start_process()
    for _ in range(360):
        pool.run_for(0.25)
        assert pool.coordinators[0].service.is_admitting()
    assert [node.name for node in pool.get_status().nodes if node.state == "excluded"] == joiners
    complete_request(pool, 5)


@pytest.mark.parametrize("hop_index", [0, 1])
def test_stages_are_reordered_around_a_link_whose_ends_are_both_needed(start_pool, hop_index):
    pool = start_pool([2.1] * 3)
    client = pool.start_stream(10, 40)
    pool.wait_until(lambda: client.token_count, 10)
    first, second = list_owners(pool)[hop_index : hop_index + 2]
    pairs = cut_links(pool, [first], [second])
    pool.wait_until(lambda: client.is_done, 60)
    pool.run_for(20)
    complete_request(pool, 5)
    assert "avoids that link" in pool.get_node(min(first, second)).explanation
    assert {"link_cut", "worker_error"} & set(list_warnings(pool)) == {"link_cut"}
    pool.network.unblock_pairs(pairs)
    pool.wait_until(lambda: not pool.get_node(min(first, second)).explanation, 10)


def test_worker_between_the_ends_of_a_cut_link_is_needed(start_pool):
    pool = start_pool([2.1] * 3)
    first, second, relay = dict.fromkeys(list_owners(pool))
    pairs = cut_links(pool, [first], [second])
    complete_request(pool, 60)
    for name in (first, second):
        pool.machines[name].memory_bytes *= 2
        pool.machines[name].apply_limits()
    pool.drain_worker(relay)
    pool.run_for(90)
    complete_request(pool, 5)
    assert "cannot reach each other" in list_warnings(pool)["drain_blocked"]
    pool.machines[relay].process.kill()
    pool.run_for(1)
    assert not pool.get_status().is_admitting
    assert pool.get_status().outage.cause == "workers_excluded"
    pool.network.unblock_pairs(pairs)
    pool.wait_until(lambda: pool.get_status().is_ready, 40)


def test_partition_whose_sides_are_both_needed_moves_no_layer(start_pool):
    pool = start_pool([1.1] * 6)
    owners = list_owners(pool)
    client = pool.start_stream(10, 20)
    pool.wait_until(lambda: client.token_count, 10)
    pairs = cut_links(pool, owners[:2], owners[2:])
    pool.run_for(5)
    for _ in range(80):
        pool.run_for(0.25)
        assert not pool.coordinators[0].service.is_admitting()
    pool.network.unblock_pairs(pairs)
    pool.wait_until(lambda: client.is_done, 40)
    assert list_owners(pool) == owners


def test_untested_links_of_an_excluded_worker_do_not_delay_refusals(start_pool):
    pool = start_pool([3.1] * 3)
    name, *peers = (worker.name for worker in pool.workers)
    cut_links(pool, [name], peers)
    members = pool.leaders[0].controller.members
    members.exclude_node(math.inf, name, Exclusion.ISOLATED, "no connection")  # never retested
    complete_request(pool, 30)
    pool.machines[peers[0]].process.set_frozen(True)
    pool.run_for(1)
    assert not pool.coordinators[0].service.is_admitting()


def test_drain_ends_although_the_owner_cannot_reach_the_only_spare(start_pool):
    pool = start_pool([3.1, 2.1, 1.1])
    name, spare = pool.workers[0].name, pool.add_worker(3.1)
    cut_links(pool, [name], [spare.name])
    clients = []
    for time_s in range(130):
        if sum(not client.is_done for client in clients) < 3:
            clients.append(pool.start_stream(8, 20 + len(clients) % 7))
        if time_s == 3:
            spare.start_process()
        if time_s == 10:
            pool.drain_worker(name)
        pool.run_for(1)
    assert pool.get_node(name).state == "drained"
    assert not any(node.explanation for node in pool.get_status().nodes)
    pool.wait_until(lambda: all(client.is_done for client in clients), 60)


def test_one_worker_computes_two_stages_between_workers_that_reach_only_it(start_pool):
    pool = start_pool([2.1, 2.1, 1.1, 1.1])
    names = [worker.name for worker in pool.workers[1:]]
    cut_links(pool, names, names)
    client = pool.start_stream(10, 4)
    pool.run_for(60)
    assert client.token_count


def test_loss_of_the_worker_between_the_ends_of_a_cut_link_is_an_outage(start_pool):
    pool = start_pool([2.1] * 3)
    first, second, relay = dict.fromkeys(list_owners(pool))
    cut_links(pool, [first], [second])
    complete_request(pool, 60)
    for name in (first, second):
        pool.machines[name].memory_bytes *= 2
        pool.machines[name].apply_limits()
    pool.run_for(30)
    assert pool.get_node(relay).loss_effect == "outage"


def test_spare_that_is_excluded_for_its_link_to_a_drained_worker_takes_its_layers(start_pool):
    pool = start_pool([3.1] * 2)
    name, spare = pool.workers[0].name, pool.add_worker(3.1)
    cut_links(pool, [name], [spare.name])
    members = pool.leaders[0].controller.members
    members.exclude_node(pool.clock.now_s, spare.name, Exclusion.ISOLATED, "no connection")
    members.records[spare.name].failed_peers = frozenset([name])
    spare.start_process()
    pool.run_for(10)
    assert pool.get_node(spare.name).state == "excluded"
    pool.drain_worker(name)
    pool.wait_until(lambda: pool.get_node(name).state == "drained", 70)
    complete_request(pool, 5)
