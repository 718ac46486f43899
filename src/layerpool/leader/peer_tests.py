"""Has workers connect to each other, and finds the nodes that explain the failures. No I/O."""

from __future__ import annotations

from collections import Counter
from collections.abc import Callable, Collection
from dataclasses import dataclass

from layerpool.leader.members import Member
from layerpool.planner.cut_links import Link
from layerpool.protocol.messages import PeerTestRequest, PeerTestResult

Pair = tuple[str, str]
"""The node that connects, and the node that accepts."""

PENDING = "no answer"
MAX_TEST_DURATION_S = 5.0
ROUND_TRIP_COUNT = 10
"""A test takes five round trips, and twice as many if a congested link drops a packet."""


@dataclass(frozen=True)
class ConnectivityFault:
    name: str
    explanation: str
    failed_peers: frozenset[str]
    failed_share: float  # of the peers that it was tested with


class PeerTest:
    """Each subject connects to each other participant, and each of those to it.

    Links for which `is_link_tested` is false are left out.
    """

    def __init__(
        self,
        test_id: int,
        start_s: float,
        timeout_s: float,
        subjects: Collection[Member],
        peers: Collection[Member],
        is_link_tested: Callable[[Link], bool],
    ) -> None:
        self.subjects = [member.name for member in subjects]
        self._test_id = test_id
        self._start_s = start_s
        self._timeout_s = timeout_s
        self._members = {member.name: member for member in (*subjects, *peers)}
        self._errors: dict[Pair, str] = {  # empty after a success
            pair: PENDING
            for subject in self.subjects
            for peer in self._members
            if peer != subject and is_link_tested(Link((subject, peer)))
            for pair in ((subject, peer), (peer, subject))
        }
        self._unacknowledged_names = {name for name, _ in self._errors if name in self.subjects}

    def create_requests(self) -> dict[str, PeerTestRequest]:
        requests: dict[str, PeerTestRequest] = {}
        for source, destination in self._errors:
            request = PeerTestRequest(self._test_id, {}, MAX_TEST_DURATION_S)
            addresses = requests.setdefault(source, request).addresses
            addresses[destination] = self._members[destination].address
        return requests

    def record_result(self, source: str, result: PeerTestResult) -> None:
        if result.test_id == self._test_id:
            self._unacknowledged_names.discard(source)
            if (source, result.peer) in self._errors:
                self._errors[source, result.peer] = result.error

    def has_expired(self, now_s: float) -> bool:
        """Call this on each tick. A subject's slow acknowledgement shows a congested link."""
        age_s = now_s - self._start_s
        if self._unacknowledged_names:
            self._timeout_s = max(self._timeout_s, ROUND_TRIP_COUNT * age_s)
        return age_s >= min(self._timeout_s, MAX_TEST_DURATION_S)

    def is_finished(self, now_s: float) -> bool:
        return self.has_expired(now_s) or PENDING not in self._errors.values()

    def has_valid_subjects(self, connected: dict[str, Member]) -> bool:
        return all(self._is_valid(name, connected) for name in self.subjects)

    def has_full_link(self) -> bool:
        """Return whether a subject's link was full meanwhile, so a late answer proves no fault."""
        return any(self._members[name].last_full_link_s >= self._start_s for name in self.subjects)

    def get_failed_pairs(self, connected: dict[str, Member]) -> list[Pair]:
        return [pair for pair in self._get_valid_pairs(connected) if self._errors[pair]]

    def describe_links(self, connected: dict[str, Member]) -> dict[Link, str]:
        """Explain the failure of each tested link; with an empty string if both directions work."""
        links = dict.fromkeys(map(Link, self._get_valid_pairs(connected)), "")
        return links | {
            Link(pair): self._explain_failure(*pair) for pair in self.get_failed_pairs(connected)
        }

    def find_subject_fault(self, connected: dict[str, Member]) -> ConnectivityFault | None:
        """Describe the failures of the first subject, if there are any."""
        return self._describe_fault(self.subjects[0], self._get_valid_pairs(connected))

    def find_faults(self, connected: dict[str, Member]) -> list[ConnectivityFault]:
        """Return the nodes that explain a stall at the subjects: a partition's smaller side.

        Single failures occur on congested links, so they count only on the stalled hop itself.
        """
        pairs = self._get_valid_pairs(connected)
        faults = list(filter(None, (self._describe_fault(name, pairs) for name in self._members)))
        inbound_counts = Counter(pair[1] for pair in pairs if self._errors[pair])
        # If only one link is cut, its end with fewer layers goes.
        faults.sort(
            key=lambda fault: (
                -fault.failed_share,
                -inbound_counts[fault.name],
                len(self._members[fault.name].report.owned_layers),
            )
        )
        subjects = [fault for fault in faults if fault.name in self.subjects]
        peers = [fault for fault in faults if fault.name not in self.subjects]
        if subjects and (subject := subjects[0]).failed_share > 0.5:
            return [subject, *(peer for peer in peers if subject.name not in peer.failed_peers)]
        if hop_ends := [fault for fault in subjects if fault.failed_peers & set(self.subjects)]:
            return hop_ends[:1]
        return [
            peer
            for peer in peers
            if peer.failed_share == 1
            and sum(peer.name in pair and self._errors[pair] != "" for pair in pairs) > 1
        ]

    def _is_valid(self, name: str, connected: dict[str, Member]) -> bool:
        """Return whether the test result of the node `name` counts.

        A node that froze or disconnected meanwhile says nothing about its peers.
        """
        member = self._members[name]
        return connected.get(name) is member and member.last_overdue_s < self._start_s

    def _get_valid_pairs(self, connected: dict[str, Member]) -> list[Pair]:
        valid_names = {name for name in self._members if self._is_valid(name, connected)}
        return [pair for pair in self._errors if valid_names.issuperset(pair)]

    def _explain_failure(self, source: str, destination: str) -> str:
        return (
            f"{source} cannot connect to {destination} at {self._members[destination].address} "
            f"({self._errors[source, destination]})"
        )

    def _describe_fault(self, name: str, pairs: list[Pair]) -> ConnectivityFault | None:
        own_pairs = [pair for pair in pairs if name in pair]
        failed_pairs = [pair for pair in own_pairs if self._errors[pair]]
        if not failed_pairs:
            return None
        peers = {node for pair in own_pairs for node in pair} - {name}
        failed_peers = frozenset(node for pair in failed_pairs for node in pair) - {name}
        explanation = self._explain_failure(*min(failed_pairs, key=lambda pair: pair[1] != name))
        if len(peers) > 1:
            explanation += f"; {name} fails with {len(failed_peers)} of {len(peers)} tested peers"
        return ConnectivityFault(name, explanation, failed_peers, len(failed_peers) / len(peers))
