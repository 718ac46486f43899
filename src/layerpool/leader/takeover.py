"""A new leader's adoption of its predecessor's sequences. No I/O."""

from __future__ import annotations

from layerpool.leader.sequence_state import SequenceStateSender
from layerpool.leader.term import Phase, Term
from layerpool.protocol.messages import LogRequest, SequenceLog

LOG_TIMEOUT_S = 1.5


class Takeover:
    """Members have until `deadline_s` to report. Then the newest sequence log is requested."""

    def __init__(self, term: Term, sequence_state: SequenceStateSender, deadline_s: float) -> None:
        self._term = term
        self._sequence_state = sequence_state
        self._deadline_s = deadline_s
        self._log_requested_s: float | None = None

    def request_log(self, now_s: float, member_count: int) -> bool:
        """Call this on each tick. Return False once no log is to be expected any more."""
        healthy = self._term.members.update_healthy_members(now_s)
        if self._log_requested_s is not None:
            return now_s - self._log_requested_s < LOG_TIMEOUT_S
        if now_s < self._deadline_s and len(healthy) < member_count:
            return True
        holders = [
            member
            for member in healthy.values()
            if member.has_valid_cache and member.report.log_version[0]
        ]
        if holders:
            newest = max(holders, key=lambda member: member.report.log_version)
            self._term.port.send_to_worker(newest.name, LogRequest())
            self._log_requested_s = now_s
        return bool(holders)

    def adopt_log(self, now_s: float, log: SequenceLog) -> bool:
        """Return whether the sequences of `log` were adopted, which needs `Phase.STARTING`."""
        term = self._term
        member = term.members.connected.get(log.stamp.node)
        if term.phase is not Phase.STARTING or not member:
            return False
        term.scheduler.adopt_sequences(now_s, log.entries)
        self._sequence_state.log_writer.adopt_copy(member, log)
        term.base = log.base
        for other in term.members.connected.values():
            other.has_valid_cache &= other.report.revocation_epoch >= log.base.epoch
        return True
