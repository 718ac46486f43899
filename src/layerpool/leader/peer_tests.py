"""Has workers connect to each other, and finds the nodes that explain the failures. No I/O."""

from __future__ import annotations

from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass

from layerpool.leader.members import Member
from layerpool.protocol.messages import PeerTestRequest, PeerTestResult

Pair = tuple[str, str]
"""The node that connects, and the node that accepts."""

PENDING = "no answer"


@dataclass(frozen=True)
class Blame:
    name: str
    explanation: str
    failed_peers: frozenset[str]
    failed_share: float  # of the peers that it was tested with


class PeerTest:
    """Each subject connects to each other participant, and each of those to it."""

    def __init__(
        self,
        test_id: int,
        start_s: float,
        timeout_s: float,
        subjects: Collection[Member],
        peers: Collection[Member],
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
            if peer != subject
            for pair in ((subject, peer), (peer, subject))
        }

    def create_requests(self) -> dict[str, PeerTestRequest]:
        requests: dict[str, PeerTestRequest] = {}
        for source, destination in self._errors:
            request = PeerTestRequest(self._test_id, {}, self._timeout_s)
            addresses = requests.setdefault(source, request).addresses
            addresses[destination] = self._members[destination].address
        return requests

    def record_result(self, source: str, result: PeerTestResult) -> None:
        if result.test_id == self._test_id and (source, result.peer) in self._errors:
            self._errors[source, result.peer] = result.error

    def has_expired(self, now_s: float) -> bool:
        return now_s - self._start_s >= self._timeout_s

    def is_finished(self, now_s: float) -> bool:
        return self.has_expired(now_s) or PENDING not in self._errors.values()

    def has_valid_subjects(self, connected: dict[str, Member]) -> bool:
        return all(self._is_valid(name, connected) for name in self.subjects)

    def get_failed_pairs(self, connected: dict[str, Member]) -> list[Pair]:
        return [pair for pair in self._get_valid_pairs(connected) if self._errors[pair]]

    def blame_subject(self, connected: dict[str, Member]) -> Blame | None:
        """Describe the failures of the first subject, if there are any."""
        return self._create_blame(self.subjects[0], self._get_valid_pairs(connected))

    def blame_nodes(self, connected: dict[str, Member]) -> list[Blame]:
        """Return few nodes without which no pair fails: the minority's side of a partition."""
        pairs, blames = self._get_valid_pairs(connected), []
        while failed_pairs := [pair for pair in pairs if self._errors[pair]]:
            inbound_counts = Counter(destination for _, destination in failed_pairs)
            candidates = filter(None, (self._create_blame(n, pairs) for n in self._members))
            blame = max(
                candidates,
                # A subject has the most evidence. If only one link is cut, the cheaper end goes.
                key=lambda blame: (
                    blame.name in self.subjects and blame.failed_share > 0.5,
                    blame.failed_share,
                    len(blame.failed_peers),
                    inbound_counts[blame.name],
                    -len(self._members[blame.name].report.owned_layers),
                ),
            )
            blames.append(blame)
            pairs = [pair for pair in pairs if blame.name not in pair]
        return blames

    def _is_valid(self, name: str, connected: dict[str, Member]) -> bool:
        """A node that froze or disconnected meanwhile says nothing about its peers."""
        member = self._members[name]
        return connected.get(name) is member and member.last_silence_s < self._start_s

    def _get_valid_pairs(self, connected: dict[str, Member]) -> list[Pair]:
        valid_names = {name for name in self._members if self._is_valid(name, connected)}
        return [pair for pair in self._errors if valid_names.issuperset(pair)]

    def _create_blame(self, name: str, pairs: list[Pair]) -> Blame | None:
        own_pairs = [pair for pair in pairs if name in pair]
        failed_pairs = [pair for pair in own_pairs if self._errors[pair]]
        if not failed_pairs:
            return None
        peers = {node for pair in own_pairs for node in pair} - {name}
        failed_peers = frozenset(node for pair in failed_pairs for node in pair) - {name}
        source, destination = min(failed_pairs, key=lambda pair: pair[1] != name)
        explanation = (
            f"{source} cannot connect to {destination} at {self._members[destination].address} "
            f"({self._errors[source, destination]})"
        )
        if len(peers) > 1:
            explanation += f"; {name} fails with {len(failed_peers)} of {len(peers)} tested peers"
        return Blame(name, explanation, failed_peers, len(failed_peers) / len(peers))
