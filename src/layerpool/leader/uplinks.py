"""Divides each switch's uplink among the copies that cross it. No I/O."""

from __future__ import annotations

from collections import Counter
from collections.abc import Mapping

from layerpool.leader.members import Member
from layerpool.planner.interface import NodeView

MAX_UPLINK_SHARE = 0.75  # of payload, so that the office keeps a fifth
SERVING_UPLINK_SHARE = 0.25  # for the activations and pushes of a pipeline that runs
MIN_COPY_COUNT = 3  # assumed for a member whose first chunk the leader has not seen


def divide_uplinks(
    members: Mapping[str, Member], nodes: Mapping[str, NodeView], is_stopped: bool
) -> dict[str, float]:
    """Return the rate at which each member may copy from other switches; none without switches."""
    switches = {name: view.switch for name, view in nodes.items() if view.switch}
    port_rate = max((view.link_bytes_per_s for view in nodes.values()), default=0.0)
    uplink_rates = {view.switch: view.uplink_bytes_per_s or port_rate for view in nodes.values()}
    share = MAX_UPLINK_SHARE - SERVING_UPLINK_SHARE * (not is_stopped)
    paths: dict[str, set[tuple[str, bool]]] = {}  # each uplink's switch, and whether it receives
    for name, member in members.items() if switches else ():
        own = switches.get(name, "")
        sources = {switches.get(transfer.source, "") for transfer in member.report.transfers} - {
            own
        }
        ends = {(source, False) for source in sources} | {(own, True) for _ in sources}
        paths[name] = {end for end in ends if end[0]}
    counts = Counter(end for path in paths.values() for end in path)
    return {
        name: share
        * min(
            (uplink_rates[end[0]] / counts[end] for end in path), default=port_rate / MIN_COPY_COUNT
        )
        for name, path in paths.items()
    }
