"""Decides from peer tests which nodes to exclude, and when they may return. No I/O."""

from __future__ import annotations

import math
import random
from collections import deque
from collections.abc import Callable, Collection

from layerpool.leader.fallback_routes import FallbackRoutePolicy, OwnerSearch
from layerpool.leader.members import MAX_PAUSE_S, Exclusion, FailureRecord, Member, MemberTable
from layerpool.leader.peer_tests import ConnectivityFault, PeerTest
from layerpool.leader.stalls import is_in_transit
from layerpool.planner.cut_links import Link
from layerpool.protocol.messages import Message, PeerTestResult

PEER_COUNT = 8
"""Enough for a majority to mean something; each peer costs a subject two TLS handshakes."""

STALL_TEST_TIMEOUT_S = 1.0  # streams pause meanwhile
MAX_DIAGNOSIS_DURATION_S = 6.0  # if congestion or late heartbeats leave each test inconclusive
FULL_LINK_DIAGNOSIS_DURATION_S = 4.0  # a full link explains a stall for this long
BACKGROUND_TEST_TIMEOUT_S = 4.0  # survives two lost SYN packets on a saturated link
BACKGROUND_TEST_INTERVAL_S = 2.0
STALL_RETENTION_S = 15.0
"""Two stalls at one node within this time are not put down to lost frames."""


class ExclusionPolicy:
    def __init__(
        self,
        members: MemberTable,
        send_to_worker: Callable[[str, Message], None],
        find_owners: OwnerSearch,
    ) -> None:
        self._fallback_routes = FallbackRoutePolicy(members, find_owners, self._start_link_test)
        self._members = members
        self._send_to_worker = send_to_worker
        self._generator = random.Random(0)  # spreads the tests; it need not be unpredictable
        self._test_count = 0
        self._stall_test: PeerTest | None = None
        self._stall_start_s = math.inf
        self._stall_times_s: dict[str, float] = {}
        self._return_tests: dict[str, PeerTest] = {}
        self._background_test: PeerTest | None = None
        self._is_sampling = True  # the background test is of one random pair
        self._next_sample_s = -math.inf
        self._suspects: deque[str] = deque()  # the ends of a sampled pair that failed
        self._deferred_names: set[str] = set()  # owners in `_suspects` that were tested before
        self._repair_test: PeerTest | None = None  # of `MemberTable.cut_links`
        self._next_repair_test_s = -math.inf
        self._copy_test: PeerTest | None = None
        self._next_copy_test_s = -math.inf

    def record_result(self, source: str, result: PeerTestResult) -> None:
        tests = (self._stall_test, self._background_test, *self._return_tests.values())
        for test in filter(
            None, (*tests, self._repair_test, self._copy_test, self._fallback_routes.test)
        ):
            test.record_result(source, result)

    def update_tests(self, now_s: float, healthy: dict[str, Member]) -> None:
        self._update_return_tests(now_s, healthy)
        self._update_background_test(now_s, healthy)
        self._update_repair_test(now_s, healthy)
        self._fallback_routes.update_route(now_s)

    def update_copy_test(self, now_s: float, links: Collection[Link]) -> None:
        """Test the `links` of copies that do not advance. No stall reveals that those are cut."""
        members = self._members
        links = set(links).difference(members.cut_links)
        if (test := self._copy_test) and test.is_finished(now_s):
            self._copy_test, self._next_copy_test_s = None, now_s + BACKGROUND_TEST_INTERVAL_S
            if test.has_full_link():
                return
            self._fallback_routes.record_test(now_s, test)
            results = test.describe_links(members.connected)
            members.cut_links.update((link, error) for link, error in results.items() if error)
        elif test is None and links and now_s >= self._next_copy_test_s:
            self._copy_test = self._start_link_test(now_s, links, BACKGROUND_TEST_TIMEOUT_S)

    def diagnose_stall(
        self, now_s: float, suspects: list[str], healthy: dict[str, Member]
    ) -> str | None:
        """Call this on each tick. Return the reason for a recovery once a stall has lasted."""
        test, connected = self._stall_test, self._members.connected
        self._stall_start_s = min(self._stall_start_s, now_s)
        if not suspects:
            self._stall_test, self._stall_start_s = None, math.inf
        elif now_s - self._stall_start_s > MAX_DIAGNOSIS_DURATION_S:
            self._stall_test, self._stall_start_s = None, math.inf
            return self._handle_unexplained_stall(now_s, suspects)
        elif not (test and test.subjects == suspects and test.has_valid_subjects(connected)):
            self._stall_test = None  # a silent suspect is left to the heartbeat timeout
            if all(healthy[name].last_overdue_s < now_s for name in suspects):
                subjects = [healthy[name] for name in suspects]
                self._stall_test = self._start_test(now_s, STALL_TEST_TIMEOUT_S, subjects, healthy)
        elif test.has_expired(now_s):
            self._stall_test = None
            is_last_test = now_s - self._stall_start_s > FULL_LINK_DIAGNOSIS_DURATION_S
            if test.has_full_link() and not is_last_test:
                return None
            if faults := test.find_faults(connected):
                for fault in faults:
                    self._exclude_isolated_node(now_s, fault)
                self._fallback_routes.record_test(now_s, test)
                self._fallback_routes.update_route(now_s)
                return faults[0].explanation
            is_congested = test.get_failed_pairs(connected) or is_in_transit(suspects, healthy)
            if not is_congested:  # otherwise the next tick tests again
                return self._handle_unexplained_stall(now_s, suspects)
        return None

    def _handle_unexplained_stall(self, now_s: float, suspects: list[str]) -> str:
        """Exclude a suspect that has stalled before, and return the stall's explanation.

        A revocation replaces a lost frame; only a repetition counts against a node.
        """
        times_s = self._stall_times_s
        repeated = [
            name for name in suspects if now_s - times_s.get(name, -math.inf) < STALL_RETENTION_S
        ]
        times_s.update(dict.fromkeys(suspects, now_s))
        if not repeated:
            return f"a microbatch was lost at {suspects[-1]}"
        explanation = f"microbatches keep stalling at {repeated[-1]}"
        self._members.exclude_node(now_s, repeated[-1], Exclusion.STALLED, explanation, min_count=2)
        return explanation

    def _update_return_tests(self, now_s: float, healthy: dict[str, Member]) -> None:
        """Test each node whose exclusion has lasted long enough, until it passes."""
        previous_tests, self._return_tests = self._return_tests, {}
        for member, record in self._members.list_excluded_members():
            is_absent = member.last_overdue_s >= now_s or member.sleep_s > MAX_PAUSE_S
            if now_s < record.exclusion_end_s or is_absent:
                continue
            test = previous_tests.get(member.name)
            if test is None or not test.has_valid_subjects(self._members.connected):
                test = self._start_test(
                    now_s, BACKGROUND_TEST_INTERVAL_S, [member], healthy, record.failed_peers
                )
            if not test.is_finished(now_s):
                self._return_tests[member.name] = test
                continue
            self._fallback_routes.record_test(now_s, test)
            if fault := self._find_remaining_fault(test, record):
                self._exclude_isolated_node(now_s, fault, is_new_failure=False)
            else:
                self._members.end_exclusion(now_s, member.name)

    def _find_remaining_fault(
        self, test: PeerTest, record: FailureRecord
    ) -> ConnectivityFault | None:
        fault = test.find_subject_fault(self._members.connected)
        if fault and (fault.failed_share > 0.5 or fault.failed_peers & record.failed_peers):
            return fault
        return None

    def _update_background_test(self, now_s: float, healthy: dict[str, Member]) -> None:
        """Find an isolated node that no microbatch passes, before a plan waits for it."""
        test, connected = self._background_test, self._members.connected
        if test and test.is_finished(now_s):
            self._background_test = None
            if self._is_sampling:
                self._suspects.extend(next(iter(test.get_failed_pairs(connected)), ())[::-1])
            elif test.has_full_link():
                return  # a later sample finds it again if it is isolated
            elif (fault := test.find_subject_fault(healthy)) and fault.failed_share > 0.5:
                self._fallback_routes.record_test(now_s, test)
                self._handle_background_fault(now_s, fault, healthy)
        elif test is None and self._suspects:
            if suspect := healthy.get(self._suspects.popleft()):
                self._is_sampling = False
                self._background_test = self._start_test(
                    now_s, BACKGROUND_TEST_TIMEOUT_S, [suspect], healthy
                )
        elif test is None and len(healthy) > 1 and now_s >= self._next_sample_s:
            self._is_sampling, self._next_sample_s = True, now_s + BACKGROUND_TEST_INTERVAL_S
            self._deferred_names.clear()
            subject, peer = self._generator.sample(list(healthy.values()), 2)
            self._background_test = self._start_test(
                now_s, BACKGROUND_TEST_TIMEOUT_S, [subject], {peer.name: peer}
            )

    def _handle_background_fault(
        self, now_s: float, fault: ConnectivityFault, healthy: dict[str, Member]
    ) -> None:
        """Exclude the node of `fault`, or first test its failed peers.

        An owner is judged after its failed peers without layers, which may be the cause.
        """
        spares = [name for name in fault.failed_peers if not healthy[name].report.owned_layers]
        is_owner = bool(healthy[fault.name].report.owned_layers)
        if spares and is_owner and fault.name not in self._deferred_names:
            self._deferred_names.add(fault.name)
            self._suspects = deque([*sorted(spares), fault.name])
        else:
            self._exclude_isolated_node(now_s, fault)
            self._deferred_names.clear()  # an owner's next test may have further such peers

    def _update_repair_test(self, now_s: float, healthy: dict[str, Member]) -> None:
        links = [link for link in self._members.cut_links if link <= healthy.keys()]
        if self._repair_test and self._repair_test.is_finished(now_s):
            self._fallback_routes.record_test(now_s, self._repair_test)
            self._repair_test = None
        elif self._repair_test is None and links and now_s >= self._next_repair_test_s:
            self._next_repair_test_s = now_s + BACKGROUND_TEST_INTERVAL_S
            self._repair_test = self._start_link_test(now_s, links)

    def _exclude_isolated_node(
        self, now_s: float, fault: ConnectivityFault, is_new_failure: bool = True
    ) -> None:
        self._members.exclude_node(now_s, fault.name, Exclusion.ISOLATED, fault.explanation)
        record = self._members.records[fault.name]
        record.failed_peers = fault.failed_peers
        if not is_new_failure:
            record.exclusion_end_s = now_s + BACKGROUND_TEST_INTERVAL_S

    def _start_test(
        self,
        now_s: float,
        timeout_s: float,
        subjects: list[Member],
        healthy: dict[str, Member],
        preferred_names: Collection[str] = (),
    ) -> PeerTest:
        peers = [member for member in healthy.values() if member not in subjects]
        self._generator.shuffle(peers)
        peers.sort(key=lambda member: member.name not in preferred_names)
        cut_links = self._members.cut_links
        return self._request_test(
            now_s, timeout_s, subjects, peers[:PEER_COUNT], lambda link: link not in cut_links
        )

    def _start_link_test(
        self, now_s: float, links: Collection[Link], timeout_s: float = STALL_TEST_TIMEOUT_S
    ) -> PeerTest:
        subjects = [self._members.connected[name] for name in sorted(Link().union(*links))]
        return self._request_test(now_s, timeout_s, subjects, [], links.__contains__)

    def _request_test(
        self,
        now_s: float,
        timeout_s: float,
        subjects: list[Member],
        peers: list[Member],
        is_link_tested: Callable[[Link], bool],
    ) -> PeerTest:
        self._test_count += 1
        test = PeerTest(self._test_count, now_s, timeout_s, subjects, peers, is_link_tested)
        for name, request in test.create_requests().items():
            self._send_to_worker(name, request)
        return test
