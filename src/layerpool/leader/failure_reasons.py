"""Words the reason of a recovery as of its cutover, when a failed owner may have returned."""

from __future__ import annotations

from collections.abc import Iterable

from layerpool.leader.members import Member
from layerpool.protocol.plans import Plan


def describe_unreachable(name: str) -> str:
    return f"{name} is unreachable"


def restate_failure(reason: str, plans: Iterable[Plan], healthy: dict[str, Member]) -> str:
    """`reason` is from the time of the failure, and `plans` are those that the cutover revokes."""
    incarnations = {name: value for plan in plans for name, value in plan.incarnations.items()}
    name = next((name for name in incarnations if reason == describe_unreachable(name)), "")
    if name not in healthy:
        return reason
    if absent_names := sorted(incarnations.keys() - healthy.keys()):
        return describe_unreachable(absent_names[0])
    restarted_names = [x for x in sorted(incarnations) if healthy[x].incarnation != incarnations[x]]
    if len(restarted_names) > 1:
        return f"{len(restarted_names)} workers have restarted"
    return f"{restarted_names[0]} has restarted" if restarted_names else f"{name} has reconnected"
