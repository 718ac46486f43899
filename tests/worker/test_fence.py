from unittest import mock

import pytest
from msgspec.structs import replace

from layerpool.protocol.epochs import Stamp
from layerpool.protocol.messages import Assignment, Fence, Revocation, TrustedCache
from layerpool.protocol.plans import Holding, Plan, Stage
from layerpool.worker.cache.paged import PagedCache
from layerpool.worker.node import WorkerNode

SEQUENCE_ID = 7


def create_assignment(epoch, leader_incarnation, base, layer_count=1):
    plan = Plan(
        pipeline_id=0,
        epoch=epoch,
        revocation_epoch=epoch,
        first_microbatch_id=0,
        leader="leader",
        leader_incarnation=leader_incarnation,
        stages=(Stage("worker", 0, layer_count),),
        incarnations={"worker": 1},
        reason="",
    )
    stamp = Stamp("pool", 0, epoch, "leader", leader_incarnation)
    fence = Fence(base, [TrustedCache(SEQUENCE_ID, 5, ())])
    holdings = tuple(map(Holding, range(layer_count)))
    return Assignment(stamp, 1, 1, (plan,), holdings, {}, frozenset(), fence)


@pytest.mark.parametrize(
    ("base", "expected_entry_count"),
    [(Revocation(4, 100), 5), (Revocation(4, 200), 0), (Revocation(5, 200), 0)],
    ids=["its own revocation", "the same epoch of another leader", "a missed revocation"],
)
def test_cache_survives_only_a_fence_whose_base_the_worker_has_seen(base, expected_entry_count):
    cache = PagedCache(8, 64, 2**20)
    node = WorkerNode("pool", "worker", 1, mock.Mock(), cache, mock.Mock())
    node.handle_leader_message(create_assignment(4, 100, Revocation(0, 0)))
    node.add_layer(0, mock.Mock())
    cache.layers[0].lengths[cache.get_indexes([SEQUENCE_ID])] = 9
    node.handle_leader_message(create_assignment(6, 200, base))
    assert cache.count_entries(0) == expected_entry_count


def test_a_lost_layer_does_not_hide_the_entries_of_the_other_layers_of_its_stage():
    cache, port = PagedCache(8, 64, 2**20), mock.Mock()
    node = WorkerNode("pool", "worker", 1, mock.Mock(), cache, port)
    node.handle_leader_message(create_assignment(4, 100, Revocation(0, 0), layer_count=3))
    for layer, length in enumerate([0, 5, 5]):
        node.add_layer(layer, mock.Mock())
        cache.layers[layer].lengths[cache.get_indexes([SEQUENCE_ID])] = length
    node.handle_leader_message(create_assignment(5, 100, Revocation(4, 100), layer_count=3))
    (report,) = port.send_to_leader.call_args.args
    assert report.lengths == ([(1, {SEQUENCE_ID: 0}), (3, {SEQUENCE_ID: 5})], [])


@pytest.mark.parametrize(("is_stopped", "expected_layers"), [(False, [0]), (True, [])])
def test_owner_releases_weights_only_while_its_pipeline_is_stopped(is_stopped, expected_layers):
    node = WorkerNode("pool", "worker", 1, mock.Mock(), PagedCache(8, 64, 2**20), mock.Mock())
    assignment = create_assignment(4, 100, Revocation(0, 0))
    node.handle_leader_message(assignment)
    node.add_layer(0, mock.Mock())
    holdings = (Holding(0, has_weights=False),)
    node.handle_leader_message(replace(assignment, holdings=holdings, is_stopped=is_stopped))
    assert (list(node.layers), list(node.cache.layers)) == (expected_layers, [0])


@pytest.mark.parametrize(
    ("known_epoch", "expected_entry_count"),
    [(1, 0), (2, 2), (3, 3), (4, 5)],
    ids=["older than all fences", "two missed", "one missed", "none missed"],
)
def test_worker_applies_the_first_fence_that_it_has_missed(known_epoch, expected_entry_count):
    cache = PagedCache(8, 64, 2**20)
    node = WorkerNode("pool", "worker", 1, mock.Mock(), cache, mock.Mock())
    node.handle_leader_message(create_assignment(known_epoch, 100, Revocation(0, 0)))
    node.add_layer(0, mock.Mock())
    cache.layers[0].lengths[cache.get_indexes([SEQUENCE_ID])] = 9
    assignment = create_assignment(5, 100, Revocation(4, 100))
    predecessors = tuple(
        Fence(Revocation(epoch, 100), [TrustedCache(SEQUENCE_ID, length, ())])
        for epoch, length in [(2, 2), (3, 3)]
    )
    fence = replace(assignment.fence, predecessors=predecessors)
    node.handle_leader_message(replace(assignment, fence=fence))
    assert cache.count_entries(0) == expected_entry_count
