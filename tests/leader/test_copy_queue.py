"""Each node sends one copy of cache and receives one at a time."""

from msgspec.structs import replace

from layerpool.leader.copy_queue import RATE_WINDOW_S
from layerpool.leader.members import Member
from layerpool.planner.interface import Decision, Routes
from layerpool.protocol.plans import Holding, Stage
from tests.leader.test_reconciler import ALL_LAYERS, ENTRY_BYTES, RUNNING, TwoMembers

TARGET = Routes((Stage("owner", 0, 2), Stage("other", 2, 3), Stage("owner", 3, len(ALL_LAYERS))))


class ThreeMembers(TwoMembers):
    """A link carries a layer's cache in 10 s."""

    def __init__(self):
        super().__init__()
        self.third = Member("third", 1, None, self.other.report, 0.0, has_valid_cache=True)
        self.members.connected["third"] = self.third
        for member in self.members.connected.values():
            link_rate = self.entry_count * ENTRY_BYTES / 10
            member.report = replace(member.report, link_bytes_per_s=link_rate)

    def list_running_copies(self, other, third=(), target=RUNNING, is_recovering=False):
        healthy = self.members.update_healthy_members(self.now_s)
        self.views.update_views(self.now_s, healthy, is_recovering)
        layers = {"owner": sorted(ALL_LAYERS), "other": other, "third": third}
        holdings = {name: tuple(map(Holding, values)) for name, values in layers.items()}
        decision = Decision(True, holdings, target=target)
        self.reconciler.reconcile_holdings(self.now_s, decision, healthy, is_recovering)
        return [
            (member.name, holding.layer)
            for member in (self.other, self.third)
            for holding in self.reconciler.get_assigned_holdings(member, is_pinned=True)
            if not holding.is_deferred
        ]


def test_started_copy_finishes_before_the_next_one_of_its_source():
    pool = ThreeMembers()
    assert pool.list_running_copies([1], [0]) == [("other", 1)]
    assert pool.list_running_copies([3, 1], [4, 0]) == [("other", 1)]
    pool.report(cached_token_counts={1: pool.entry_count})
    assert pool.list_running_copies([3, 1], [4, 0]) == [("other", 1), ("third", 4)]


def test_copy_for_the_target_goes_before_a_started_standby():
    pool = ThreeMembers()
    assert pool.list_running_copies([], [0]) == [("third", 0)]
    assert pool.list_running_copies([2], [0], TARGET) == [("other", 2)]


def test_stalled_copy_continues_and_holds_no_other_back():
    pool = ThreeMembers()
    assert pool.list_running_copies([1], [0]) == [("other", 1)]
    pool.now_s += RATE_WINDOW_S
    assert pool.list_running_copies([1], [0]) == [("other", 1), ("third", 0)]


def test_owner_behind_a_slow_port_defers_its_standbys_but_not_the_layers_of_the_target():
    pool = ThreeMembers()
    pool.report(cached_token_counts=dict.fromkeys([0, 2], pool.entry_count))
    pool.report(link_bytes_per_s=pool.third.report.link_bytes_per_s / 10)
    assert pool.list_running_copies([0, 2], [], TARGET) == [("other", 0), ("other", 2)]
    pool.epochs.get_pinned_layers = lambda member, route=None: {3} if member is pool.other else ()
    assert pool.list_running_copies([0, 2, 3], [], TARGET) == [("other", 2), ("other", 3)]
    assert pool.reconciler.is_shedding(pool.other)
    target = Routes((Stage("owner", 0, 3), Stage("other", 3, len(ALL_LAYERS))))
    assert ("other", 0) in pool.list_running_copies([0, 3], [], target)
    assert not pool.reconciler.is_shedding(pool.other)


def test_other_copies_leave_the_links_of_a_recovery_alone():
    pool = ThreeMembers()
    assert pool.list_running_copies([1, 2], [0], TARGET, is_recovering=True) == [("other", 2)]


def test_warm_standby_sends_a_copy_while_the_owner_sends_another():
    pool = ThreeMembers()
    pool.report(cached_token_counts={1: pool.entry_count})
    assert pool.list_running_copies([1, 3], [1]) == [("other", 1), ("other", 3), ("third", 1)]
    assert pool.reconciler.get_standby_sources(pool.third) == {1: "other"}
    assert not pool.reconciler.get_standby_sources(pool.other)


def test_copy_keeps_its_standby_source_until_it_is_complete():
    pool = ThreeMembers()
    pool.third.report = replace(pool.third.report, cached_token_counts={1: pool.entry_count})
    for member in pool.members.connected.values():
        member.report = replace(member.report, link_bytes_per_s=pool.entry_count * ENTRY_BYTES / 2)
    for ratio, expected_sources in [(0, {1: "third"}), (0.7, {1: "third"}), (1, {})]:
        pool.report(cached_token_counts={1: int(ratio * pool.entry_count)})
        pool.list_running_copies([1], [1])
        assert pool.reconciler.get_standby_sources(pool.other) == expected_sources


def list_urgent_downloads(pool, other, third=()):
    pool.list_running_copies(other, third)
    return [
        (member.name, holding.layer)
        for member in (pool.other, pool.third)
        for holding in pool.reconciler.get_assigned_holdings(member, is_pinned=True)
        if holding.is_download_urgent
    ]


def test_only_standby_of_a_layer_downloads_its_weights_urgently_and_one_at_a_time():
    pool = ThreeMembers()
    assert list_urgent_downloads(pool, [0, 1]) == []  # a cold copy could not take over anyway
    pool.report(cached_token_counts=dict.fromkeys([0, 1], pool.entry_count))
    pool.report_download(1)
    assert list_urgent_downloads(pool, [1, 0]) == [("other", 0)]
    pool.report(disk_layers=frozenset([0]), transfers=[])
    assert list_urgent_downloads(pool, [1, 0]) == [("other", 1)]
    pool.third.report = replace(pool.other.report, disk_layers=frozenset([1]))
    assert list_urgent_downloads(pool, [1, 0], [1]) == []


def test_most_advanced_copy_goes_before_the_copies_of_the_target_while_a_node_leaves():
    pool = ThreeMembers()
    pool.third.report = replace(pool.third.report, cached_token_counts={0: pool.entry_count // 2})
    assert pool.list_running_copies([2], [0], TARGET) == [("other", 2)]
    pool.views.leaving_nodes = {"owner"}
    assert pool.list_running_copies([2], [0], TARGET) == [("third", 0)]


def test_first_standby_of_a_layer_goes_before_the_move_of_a_protected_one():
    pool = ThreeMembers()
    pool.third.report = replace(pool.third.report, cached_token_counts={2: pool.entry_count})
    assert pool.list_running_copies([2, 0], [2], TARGET) == [("other", 0), ("third", 2)]
