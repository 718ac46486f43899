"""Ends the exclusions for failed connections that would stop a pipeline or a drain. No I/O."""

from __future__ import annotations

import math
from collections.abc import Callable, Collection, Mapping
from itertools import pairwise
from typing import NamedTuple

from layerpool.leader.members import Exclusion, Member, MemberTable
from layerpool.leader.peer_tests import PeerTest
from layerpool.planner.cut_links import Link

FAILURE_RETENTION_S = 10.0
"""While no order of stages avoids the failed links, older failures are tested again."""

OwnerSearch = Callable[[Mapping[str, int], Collection[Link]], tuple[str, ...]]
"""Takes the nodes' memory and the links to avoid. Returns each layer's owner, or nothing."""


class LinkFailure(NamedTuple):
    time_s: float
    explanation: str


class FallbackRoutePolicy:
    """A fallback route is an order of stages with isolated nodes, whose hops pass a test.

    Of a failed link with one end in the route, the other end is excluded instead. One with both
    ends in it enters `MemberTable.cut_links`, which the planner avoids.
    """

    def __init__(
        self,
        members: MemberTable,
        find_owners: OwnerSearch,
        start_link_test: Callable[[float, Collection[Link]], PeerTest],
    ) -> None:
        self.test: PeerTest | None = None  # of the hops of `_owners`
        self._members = members
        self._find_owners = find_owners
        self._start_link_test = start_link_test
        self._failures: dict[Link, LinkFailure] = {}
        self._owners: tuple[str, ...] = ()
        self._candidate_count = 0
        self._shortage_start_s = math.inf

    def record_test(self, now_s: float, test: PeerTest) -> None:
        for link, explanation in test.describe_links(self._members.connected).items():
            if explanation:
                self._failures[link] = LinkFailure(now_s, explanation)
            else:
                self._failures.pop(link, None)
                self._members.cut_links.pop(link, None)

    def update_route(self, now_s: float) -> None:
        """Call this on each tick, and after each exclusion."""
        members = self._members
        if members.cut_links:
            self._validate_cut_links(now_s)
        candidates = members.list_candidate_owners()
        has_lost_node = len(candidates) < self._candidate_count
        self._candidate_count = len(candidates)
        if is_outage := self._needs_isolated_nodes(candidates):
            # After a heartbeat timeout, no time is left by which refusals could be delayed.
            start_s = min(self._shortage_start_s, now_s)
            self._shortage_start_s = -math.inf if has_lost_node else start_s
        else:
            self._shortage_start_s = math.inf
            candidates = [member for member in candidates if not members.is_draining(member)]
            if not self._needs_isolated_nodes(candidates):
                self.test = None
                self._expire_failures(now_s)
                return
        if self.test is None:
            self._owners = self._find_owners(_get_memory_bytes(candidates), self._failures)
            if not self._owners:
                self._expire_failures(now_s)
                return
            self.test = self._start_link_test(now_s, self._list_hops())
            members.fallback_start_s = self._shortage_start_s if is_outage else -math.inf
        if self.test.is_finished(now_s):
            test, self.test = self.test, None
            self.record_test(now_s, test)
            results = test.describe_links(members.connected)
            is_complete = _get_memory_bytes(candidates).keys() >= set(self._owners)
            if is_complete and results == dict.fromkeys(self._list_hops(), ""):
                self._admit_owners(now_s, is_outage)

    def _needs_isolated_nodes(self, candidates: list[Member]) -> bool:
        reachable = [member for member in candidates if not self._members.is_isolated(member.name)]
        return reachable != candidates and not self._members.can_hold_model(reachable)

    def _list_hops(self) -> list[Link]:
        return [Link(hop) for hop in pairwise(self._owners) if hop[0] != hop[1]]

    def _expire_failures(self, now_s: float) -> None:
        self._failures = {
            link: failure
            for link, failure in self._failures.items()
            if now_s - failure.time_s < FAILURE_RETENTION_S or link in self._members.cut_links
        }

    def _admit_owners(self, now_s: float, is_outage: bool) -> None:
        """End the exclusions of the route's isolated owners.

        A route for a drain excludes no node, since the running plan may use it.
        """
        members = self._members
        admitted_names = sorted(filter(members.is_isolated, set(self._owners)))
        for name in admitted_names:
            members.end_exclusion(now_s, name)
        for link, failure in self._failures.items():
            if link.isdisjoint(admitted_names):
                continue
            if is_outage and (other_names := link.difference(self._owners)):
                self._exclude_link_end(now_s, min(other_names), link, failure.explanation)
            else:
                members.cut_links[link] = failure.explanation

    def _validate_cut_links(self, now_s: float) -> None:
        """Exclude one end of each cut link again if no order of stages avoids them any more."""
        members = self._members
        memory_bytes = _get_memory_bytes(
            [
                member
                for member in members.list_candidate_owners()
                if not members.is_isolated(member.name)
            ]
        )
        if self._find_owners(memory_bytes, members.cut_links):
            return
        for link in [link for link in members.cut_links if link <= memory_bytes.keys()]:
            name = min(sorted(link), key=memory_bytes.__getitem__)
            self._exclude_link_end(now_s, name, link, members.cut_links.pop(link))

    def _exclude_link_end(self, now_s: float, name: str, link: Link, explanation: str) -> None:
        if not self._members.is_isolated(name):
            self._members.exclude_node(now_s, name, Exclusion.ISOLATED, explanation)
        self._members.records[name].failed_peers |= link - {name}


def _get_memory_bytes(members: list[Member]) -> dict[str, int]:
    return {member.name: member.report.usable_memory_bytes for member in members}
