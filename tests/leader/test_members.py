"""Failure detection and exclusion, with scripted heartbeats and a scripted network."""

import itertools
from types import SimpleNamespace

import pytest

from layerpool.leader.exclusions import FULL_LINK_DIAGNOSIS_DURATION_S, ExclusionPolicy
from layerpool.leader.members import Liveness, Member, MemberTable
from layerpool.protocol.messages import PeerTestResult
from layerpool.protocol.plans import Holding
from layerpool.settings import Address

TICK_S = 0.1
NAMES = [f"desk-{index:02}" for index in range(12)]


class ScriptedPipeline:
    def __init__(self, names=NAMES):
        self.now_s = 100.0
        self.frozen_names = set()
        self.blocked_pairs = set()
        self.suspects = []
        self.reasons = []
        self.fields = {
            name: {
                "owned_layers": frozenset(),
                "loaded_layers": frozenset(),
                "usable_memory_bytes": 10**9,
                "is_paused": False,
                "is_stopped": False,
                "has_faulty_memory": False,
                "sleep_s": 0.0,
                "is_link_full": False,
                "sent_microbatch_counts": {},
                "received_microbatch_counts": {},
            }
            for name in names
        }
        self.table = MemberTable(
            0.7, lambda sizes: len(sizes) > 1, lambda member: frozenset(), lambda name: False
        )
        self.table.token_gap_s = 0.7
        self.round_trips_s = {}
        self._requests, self._results = [], []
        self._policy = ExclusionPolicy(
            self.table, lambda *item: self._requests.append(item), lambda *_: ()
        )
        for name in names:
            self.table.connected[name] = Member(
                name, 1, Address(name, 7410), self._create_report(name), self.now_s
            )
            self.table.connected[name].is_following = True

    def _create_report(self, name):
        return SimpleNamespace(sent_s=self.now_s, **self.fields[name])

    def run_for(self, duration_s):
        """Return the nodes that were unhealthy at any tick."""
        unhealthy_names = set()
        for _ in range(round(duration_s / TICK_S)):
            self.now_s += TICK_S
            for name, member in self.table.connected.items():
                if name not in self.frozen_names:
                    self.table.record_report(self.now_s, member, self._create_report(name))
                    member.liveness = Liveness.RESPONSIVE
            self._answer_requests()
            self._policy.update_tests(self.now_s, self.table.update_healthy_members(self.now_s))
            healthy = self.table.update_healthy_members(self.now_s)
            if not healthy.keys() >= set(self.suspects):
                self.suspects = []
            if reason := self._policy.diagnose_stall(self.now_s, self.suspects, healthy):
                self.reasons.append(reason)
                self.suspects = []
            healthy = self.table.update_healthy_members(self.now_s)
            unhealthy_names |= self.fields.keys() - healthy.keys()
        return unhealthy_names

    def _answer_requests(self):
        for source, request in self._requests:
            for peer in (source, *request.addresses):
                if (source, peer) not in self.blocked_pairs and not (
                    self.frozen_names & {source, peer}
                ):
                    round_trip_s = max(self.round_trips_s.get(name, 0) for name in (source, peer))
                    due_s = self.now_s + round_trip_s * (1 if peer == source else 6)
                    self._results.append((due_s, source, PeerTestResult(request.test_id, peer, "")))
        self._requests = []
        for due_s, source, result in self._results:
            if due_s <= self.now_s:
                self._policy.record_result(source, result)
        self._results = [item for item in self._results if item[0] > self.now_s]

    def freeze_nodes(self, names, duration_s):
        self.frozen_names = set(names)
        unhealthy_names = self.run_for(duration_s)
        self.frozen_names = set()
        return unhealthy_names

    def partition_nodes(self, names):
        for pair in itertools.product(names, self.fields.keys() - names):
            self.blocked_pairs |= {pair, pair[::-1]}

    def measure_exclusion_s(self, name):
        start_s = self.now_s
        while name in self.run_for(TICK_S):
            assert self.now_s - start_s < 200
        return self.now_s - start_s


@pytest.fixture
def pipeline():
    return ScriptedPipeline()


@pytest.mark.parametrize("suspects", [["desk-03", "desk-04"], ["desk-02", "desk-03"], ["desk-03"]])
def test_isolated_node_is_excluded_at_either_end_of_the_hop(pipeline, suspects):
    pipeline.partition_nodes({"desk-03"})
    pipeline.suspects = suspects
    assert pipeline.run_for(1.3) == {"desk-03"}
    assert "cannot connect to desk-03 at desk-03:7410" in pipeline.reasons[0]


@pytest.mark.parametrize("direction", [1, -1])
def test_one_way_partition_excludes_its_node(pipeline, direction):
    pipeline.blocked_pairs = {("desk-03", name)[::direction] for name in NAMES[:3] + NAMES[4:]}
    pipeline.suspects = ["desk-03", "desk-04"][::direction]
    assert pipeline.run_for(1.3) == {"desk-03"}


def test_partition_excludes_its_smaller_side():
    pipeline = ScriptedPipeline(NAMES[:10])
    pipeline.partition_nodes({"desk-01", "desk-03", "desk-07"})
    pipeline.suspects = ["desk-03", "desk-04"]
    assert pipeline.run_for(1.3) == {"desk-01", "desk-03", "desk-07"}


def test_cut_link_excludes_the_end_with_fewer_layers_until_it_is_repaired(pipeline):
    pipeline.fields["desk-04"]["owned_layers"] = frozenset({1, 2})
    pipeline.blocked_pairs = {("desk-03", "desk-04"), ("desk-04", "desk-03")}
    pipeline.suspects = ["desk-03", "desk-04"]
    assert pipeline.run_for(1.3) == {"desk-03"}
    assert all(pipeline.run_for(TICK_S) == {"desk-03"} for _ in range(3000))
    assert not pipeline.table.end_avoidable_exclusions(pipeline.now_s)
    pipeline.blocked_pairs = set()
    assert pipeline.measure_exclusion_s("desk-03") < 5


def test_congested_link_is_slow_and_not_cut(pipeline):
    pipeline.round_trips_s = {"desk-03": 0.3}
    pipeline.suspects = ["desk-03", "desk-04"]
    assert pipeline.run_for(2.5) == set()
    assert pipeline.reasons == []


def test_single_failures_off_the_stalled_hop_exclude_no_node(pipeline):
    pipeline.blocked_pairs = {("desk-03", name) for name in NAMES[8:11]}
    pipeline.suspects = ["desk-03", "desk-04"]
    assert pipeline.run_for(4) == set()


def test_isolated_spare_is_found_without_a_stall():
    pipeline = ScriptedPipeline(NAMES[:4])
    pipeline.partition_nodes({"desk-03"})
    assert pipeline.run_for(120) == {"desk-03"}


def test_lost_frame_excludes_no_node_until_it_recurs(pipeline):
    pipeline.suspects = ["desk-03", "desk-04"]
    assert pipeline.run_for(3) == set()
    assert pipeline.reasons == ["a microbatch was lost at desk-04"]
    pipeline.suspects = ["desk-03", "desk-05"]
    assert pipeline.run_for(3) == {"desk-03"}


def test_stall_of_an_earlier_fault_does_not_count_against_a_node(pipeline):
    for receiver in ("desk-04", "desk-05"):
        pipeline.suspects = ["desk-03", receiver]
        assert pipeline.run_for(25) == set()
    assert len(pipeline.reasons) == 2


def test_freeze_of_one_second_is_waited_out(pipeline):
    pipeline.suspects = ["desk-03", "desk-04"]
    assert pipeline.freeze_nodes({"desk-03"}, 1.0) == set()
    pipeline.suspects = []
    assert pipeline.run_for(5) == set()
    assert pipeline.reasons == []


def test_freeze_is_not_waited_out_if_the_pause_would_exceed_its_limit(pipeline):
    pipeline.table.token_gap_s = 1.2
    assert pipeline.freeze_nodes({"desk-03"}, 1.0) == {"desk-03"}


def test_freeze_is_not_waited_out_if_the_others_cannot_hold_the_model():
    assert ScriptedPipeline(NAMES[:2]).freeze_nodes({"desk-01"}, 0.9) == {"desk-01"}


def test_node_that_freezes_every_other_second_stays_excluded(pipeline):
    pipeline.freeze_nodes({"desk-03"}, 1.0)
    pipeline.run_for(1.0)
    for _ in range(20):
        assert pipeline.freeze_nodes({"desk-03"}, 1.0) == {"desk-03"}
        assert all(pipeline.run_for(TICK_S) == {"desk-03"} for _ in range(10))
    health = pipeline.table.describe_health(pipeline.now_s, pipeline.table.connected["desk-03"])
    assert health.is_excluded
    assert health.explanation == "desk-03 stopped sending heartbeats (2 failures in a row)"


def test_exclusion_grows_with_each_failure_and_is_forgotten(pipeline):
    durations_s = []
    for quiet_s in (5, 5, 5, 5, 70):
        pipeline.run_for(quiet_s)
        pipeline.freeze_nodes({"desk-03"}, 1.5)
        durations_s.append(pipeline.measure_exclusion_s("desk-03"))
    assert durations_s == pytest.approx([0, 10, 20, 40, 0], abs=1)


def test_unreliable_node_returns_when_the_pipeline_needs_it(pipeline):
    for _ in range(2):
        pipeline.freeze_nodes({"desk-03"}, 1.5)
        pipeline.run_for(1)
    assert pipeline.run_for(TICK_S) == {"desk-03"}
    assert pipeline.table.end_avoidable_exclusions(pipeline.now_s)
    assert pipeline.run_for(TICK_S) == set()


def test_unreliable_owner_keeps_running_until_its_layers_have_moved(pipeline):
    pipeline.fields["desk-03"]["owned_layers"] = frozenset({1})
    for _ in range(2):
        pipeline.run_for(1)
        pipeline.freeze_nodes({"desk-03"}, 1.5)
    assert pipeline.run_for(2) == set()
    assert pipeline.table.get_unreliable_names() == {"desk-03"}
    pipeline.fields["desk-03"]["owned_layers"] = frozenset()
    assert pipeline.run_for(2) == {"desk-03"}
    assert pipeline.table.get_unreliable_names() == set()


def test_silence_of_all_nodes_counts_against_none(pipeline):
    for _ in range(3):
        assert pipeline.freeze_nodes(NAMES, 2) == set(NAMES)
        assert pipeline.run_for(2) == set()


def test_drained_node_is_out_of_service_once_it_owns_nothing(pipeline):
    pipeline.table.drained_names = {"desk-03", "desk-04"}
    pipeline.fields["desk-04"]["owned_layers"] = frozenset({1})
    assert pipeline.run_for(1) == {"desk-03"}
    assert not pipeline.table.end_avoidable_exclusions(pipeline.now_s)


def test_replica_counts_as_evicted_until_a_report_follows_its_eviction():
    report = SimpleNamespace(assignment_serial=1)
    member = Member("desk-00", 1, Address("127.0.0.1", 7410), report, 0.0)
    assignments = [
        (Holding(0), Holding(1), Holding(2)),
        (Holding(0), Holding(1, has_weights=False)),
        (Holding(0), Holding(1), Holding(2)),
    ]
    for holdings in assignments:
        member.sent_serial += 1
        member.record_sent_holdings(holdings)
    assert member.evicted_layers == {1, 2}
    assert member.evicted_caches == {2}
    report.assignment_serial = 2
    assert member.evicted_layers == set()


def test_full_link_delays_the_exclusion_after_a_stall(pipeline):
    pipeline.partition_nodes({"desk-03"})
    pipeline.fields["desk-03"]["is_link_full"] = True
    pipeline.suspects = ["desk-03", "desk-04"]
    assert pipeline.run_for(FULL_LINK_DIAGNOSIS_DURATION_S) == set()
    assert not pipeline.reasons
    assert pipeline.run_for(1.5) == {"desk-03"}


def test_background_test_excludes_no_node_whose_link_is_full():
    pipeline = ScriptedPipeline(NAMES[:4])
    pipeline.partition_nodes({"desk-03"})
    pipeline.fields["desk-03"]["is_link_full"] = True
    assert pipeline.run_for(60) == set()
    pipeline.fields["desk-03"]["is_link_full"] = False
    assert pipeline.run_for(60) == {"desk-03"}


def test_node_with_late_heartbeats_stays_while_its_microbatches_arrive(pipeline):
    for count in range(1, 30):
        pipeline.fields["desk-04"]["received_microbatch_counts"] = {"desk-03": count}
        assert pipeline.freeze_nodes(["desk-03"], TICK_S) == set()
    assert pipeline.freeze_nodes(["desk-03"], 1.5) == {"desk-03"}
