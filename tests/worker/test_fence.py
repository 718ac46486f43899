from unittest import mock

import pytest

from layerpool.protocol.epochs import Stamp
from layerpool.protocol.messages import Assignment, Fence, Revocation, TrustedCache
from layerpool.protocol.plans import Holding, Plan, Stage
from layerpool.worker.cache import PagedCache
from layerpool.worker.node import WorkerNode

SEQUENCE_ID = 7


def create_assignment(epoch, leader_incarnation, base):
    plan = Plan(
        pipeline_id=0,
        epoch=epoch,
        revocation_epoch=epoch,
        first_microbatch_id=0,
        leader="leader",
        leader_incarnation=leader_incarnation,
        stages=(Stage("worker", 0, 1),),
        incarnations={"worker": 1},
        reason="",
    )
    stamp = Stamp("pool", 0, epoch, "leader", leader_incarnation)
    fence = Fence(base, [TrustedCache(SEQUENCE_ID, 5, ())])
    return Assignment(stamp, 1, 1, (plan,), (Holding(0),), {}, frozenset(), fence)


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
