"""Finds the hop at which a microbatch was lost, although all workers send heartbeats. No I/O."""

from __future__ import annotations

from layerpool.leader.members import Member
from layerpool.protocol.plans import Stage
from layerpool.protocol.routes import Lane

STALL_TIMEOUT_S = 0.5
"""After this time the suspects test their links; nothing is revoked before that test ends."""
BLOCKED_CATCH_UP_TIMEOUT_S = 2.0
"""For a new owner that waits for its cache. A revocation would replay what it still lacks."""
BLOCKED_PROMPT_TIMEOUT_S = 10.0
"""No running stream waits for the prompt route, so its new owners get longer to catch up."""
TRANSIT_TIMEOUT_S = 30.0
"""For a microbatch in a connection whose packets are acknowledged."""


def is_in_transit(suspects: list[str], members: dict[str, Member]) -> bool:
    """Return whether `suspects` are the ends of a hop that has undelivered microbatches."""
    sender, receiver = suspects[0], suspects[-1]
    sent_count = members[sender].report.sent_microbatch_counts.get(receiver, 0)
    return sent_count > members[receiver].report.received_microbatch_counts.get(sender, sent_count)


class StallDetector:
    def __init__(self, lane: Lane = Lane.DECODE) -> None:
        self._lane = lane
        self._position: tuple[int | None, int, int] = (None, 0, 0)
        self._progress_s = 0.0

    def reset_deadline(self, now_s: float) -> None:
        self._progress_s = now_s

    def find_suspects(
        self,
        now_s: float,
        microbatch_id: int | None,
        stages: tuple[Stage, ...],
        members: dict[str, Member],
        is_settling: bool = False,
    ) -> list[str]:
        """Return the ends of the hop at which the oldest microbatch stalls, or nothing.

        A slow link is no stall: neither while it delivers the microbatch, nor the cache for it.
        """
        if microbatch_id is None:
            self._progress_s = now_s
            return []
        reports = {name: member.report.progress[self._lane] for name, member in members.items()}
        holders = [
            name for name, report in reports.items() if report.oldest_microbatch_id == microbatch_id
        ]
        pending = [
            stage for stage in stages if not reports[stage.node].has_forwarded(microbatch_id, stage)
        ]
        is_computing = any(
            members[name].report.compute_duration_s > 0
            for name in holders
            if not reports[name].is_blocked
        )
        entry_count = sum(
            members[stage.node].report.cached_token_counts.get(layer, 0)
            for stage in pending
            if stage.node in holders and is_settling and self._lane is Lane.DECODE
            for layer in stage.layers
        )
        position = (microbatch_id, len(pending), entry_count)
        if is_computing or self._position != position:
            self._position, self._progress_s = position, now_s
        timeout_s = STALL_TIMEOUT_S
        if holders and self._lane is not Lane.DECODE:
            timeout_s = BLOCKED_PROMPT_TIMEOUT_S
        elif holders and is_settling:
            timeout_s = BLOCKED_CATCH_UP_TIMEOUT_S
        if now_s - self._progress_s < timeout_s:
            return []
        if holders or not pending:
            return holders or [stages[-1].node]
        index = stages.index(pending[0])
        names = [stage.node for stage in stages[max(index - 1, 0) : index + 1]]
        is_acknowledged = members[names[0]].report.reads_tcp_state and is_in_transit(names, members)
        return [] if is_acknowledged and now_s - self._progress_s < TRANSIT_TIMEOUT_S else names
