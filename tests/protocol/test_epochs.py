import pytest
from msgspec.structs import replace

from layerpool.protocol.epochs import (
    LEADER_LAYER,
    Stamp,
    Verdict,
    find_stage,
    get_owned_layers,
    validate_stamp,
)
from layerpool.protocol.messages import TrustedCache
from layerpool.protocol.plans import Plan, Stage

FIRST_PLAN = Plan(
    pipeline_id=3,
    epoch=5,
    revocation_epoch=5,
    first_microbatch_id=0,
    leader="leader",
    leader_incarnation=10,
    stages=(Stage("a", 0, 2), Stage("b", 2, 4)),
    incarnations={"a": 11, "b": 12},
    reason="",
)
# Layer 1 moves from a to b.
SECOND_PLAN = replace(
    FIRST_PLAN, epoch=6, first_microbatch_id=100, stages=(Stage("a", 0, 1), Stage("b", 1, 4))
)
LIVE_PLANS = (FIRST_PLAN, SECOND_PLAN)
STAMP = Stamp("pool", 3, 5, "a", 11)


@pytest.mark.parametrize(
    ("changes", "layers", "expected"),
    [
        ({}, [0, 1], Verdict.ACCEPT),
        ({}, [1, 2], Verdict.REJECT),
        ({}, [4], Verdict.REJECT),
        ({}, [LEADER_LAYER], Verdict.REJECT),
        ({"pool_id": "other"}, [], Verdict.REJECT),
        ({"pipeline_id": 4}, [], Verdict.REJECT),
        ({"epoch": 4}, [], Verdict.REJECT),
        ({"epoch": 6}, [0], Verdict.WAIT),
        ({"epoch": 6, "pipeline_id": 4}, [0], Verdict.REJECT),
        ({"incarnation": 99}, [0], Verdict.REJECT),
        ({"node": "standby"}, [], Verdict.ACCEPT),
        ({"node": "standby"}, [0], Verdict.REJECT),
        ({"node": "leader", "incarnation": 10}, [LEADER_LAYER], Verdict.ACCEPT),
        ({"node": "leader", "incarnation": 99}, [LEADER_LAYER], Verdict.REJECT),
    ],
)
def test_stamp_is_validated_against_one_plan(changes, layers, expected):
    assert validate_stamp(replace(STAMP, **changes), "pool", [FIRST_PLAN], layers) is expected


def test_receiver_without_a_plan_waits_only_for_its_own_pool():
    assert validate_stamp(STAMP, "pool", []) is Verdict.WAIT
    assert validate_stamp(STAMP, "other", []) is Verdict.REJECT


def test_previous_owner_is_accepted_until_its_plan_is_retired():
    stamp = replace(STAMP, epoch=6)
    assert validate_stamp(stamp, "pool", LIVE_PLANS, [1]) is Verdict.ACCEPT
    assert validate_stamp(stamp, "pool", [SECOND_PLAN], [1]) is Verdict.REJECT


def test_new_owner_is_accepted_only_with_the_new_epoch():
    stamp = Stamp("pool", 3, 5, "b", 12)
    assert validate_stamp(stamp, "pool", LIVE_PLANS, [1]) is Verdict.REJECT
    assert validate_stamp(replace(stamp, epoch=6), "pool", LIVE_PLANS, [1]) is Verdict.ACCEPT


def test_revocation_rejects_earlier_epochs_of_an_unchanged_owner():
    plans = [replace(FIRST_PLAN, epoch=7, revocation_epoch=7)]
    assert validate_stamp(replace(STAMP, epoch=6), "pool", plans, [0]) is Verdict.REJECT
    assert validate_stamp(replace(STAMP, epoch=7), "pool", plans, [0]) is Verdict.ACCEPT


def test_barrier_divides_microbatches_between_plans():
    assert find_stage(LIVE_PLANS, 99, 1).node == "a"
    assert find_stage(LIVE_PLANS, 100, 1).node == "b"
    assert find_stage([SECOND_PLAN], 99, 1) is None


def test_reroute_applies_to_all_microbatches():
    assert find_stage([FIRST_PLAN, replace(SECOND_PLAN, first_microbatch_id=0)], 0, 1).node == "b"


def test_owned_layers_span_live_plans_of_one_incarnation():
    assert get_owned_layers(LIVE_PLANS, "a", 11) == {0, 1}
    assert get_owned_layers(LIVE_PLANS, "b", 12) == {1, 2, 3}
    assert get_owned_layers(LIVE_PLANS, "a", 99) == set()


def test_trusted_length_is_the_larger_of_committed_and_retained():
    cache = TrustedCache(1, committed_length=10, retained_lengths=((2, 50), (3, 0), (4, 30)))
    assert [cache.get_length(layer) for layer in range(5)] == [50, 50, 10, 30, 10]
