"""Which yielding members a pipeline spares."""

from layerpool.leader.yielding import Contribution, select_spared_names
from tests.planner.pools import create_manifest

MANIFEST = create_manifest(8)
TOKEN_COUNT = 100_000
LARGE_BYTES = 10**12


def create_members(count, yielding_count, memory_bytes=LARGE_BYTES, speed=1.0):
    """The first members yield, and `speed` is what is left of theirs."""
    yielding = Contribution(memory_bytes, speed, 1 / speed, is_yielding=True)
    other = Contribution(memory_bytes, 1.0, 1.0, is_yielding=False)
    return {f"d{i:02}": yielding if i < yielding_count else other for i in range(count)}


def select_names(members, previous_names=()):
    return select_spared_names(MANIFEST, members, previous_names, TOKEN_COUNT)


def test_member_stays_if_its_remaining_speed_is_needed():
    assert select_names(create_members(3, 1, speed=0.3)) == set()
    assert select_names(create_members(2, 1, speed=0.1)) == {"d00"}
    assert select_names(create_members(1, 1, speed=0.1)) == set()


def test_member_that_takes_half_of_its_users_cpu_leaves_more_readily():
    assert select_names(create_members(3, 1, speed=0.5)) == {"d00"}


def test_few_members_leave_if_all_are_busy():
    assert len(select_names(create_members(24, 24, speed=0.1))) == 2
    assert select_names(create_members(4, 4, speed=0.1)) == set()


def test_member_leaves_only_with_room_for_second_copies_and_returns_with_hysteresis():
    def create_pool(copy_count):
        cache_bytes = copy_count * TOKEN_COUNT * MANIFEST.cache_bytes_per_token
        layer_bytes = max(layer.size_bytes for layer in MANIFEST.layers) + cache_bytes
        return create_members(5, 1, memory_bytes=round(2 * layer_bytes))

    assert select_names(create_pool(3)) == {"d00"}
    assert select_names(create_pool(2)) == set()
    assert select_names(create_pool(2), {"d00"}) == {"d00"}
    assert select_names(create_pool(1.5), {"d00"}) == set()


def test_spared_member_is_not_exchanged_for_a_slower_one():
    members = create_members(5, 2, speed=0.3)
    members["d00"] = members["d00"]._replace(speed=0.25)
    assert select_names(members) == {"d00"}
    assert select_names(members, {"d01"}) == {"d01"}
