"""A leader's view of its workers, and their failure detection. No I/O."""

from __future__ import annotations

from dataclasses import dataclass

from layerpool.protocol.messages import WorkerReport
from layerpool.protocol.plans import Holding
from layerpool.settings import Address

UNASSIGNED_TIMEOUT_S = 2.0
"""A worker that does not follow this leader yet reports less often."""

QUARANTINE_DURATIONS_S = (1.0, 10.0, 20.0, 40.0, 80.0, 120.0)
STALL_RETENTION_S = 300.0
STALL_SERIES_GAP_S = 15.0
"""A node's earlier stalls count against it until it has been in service for this long."""


@dataclass(eq=False)
class Member:
    """One control connection of one worker process."""

    name: str
    incarnation: int
    address: Address
    report: WorkerReport
    last_report_s: float
    is_following: bool = False  # it has accepted an assignment of this leader
    has_timed_out: bool = False
    has_valid_cache: bool = False
    required_freed_count: int = 0
    holdings: tuple[Holding, ...] | None = None  # None until this leader has decided them
    sent_state: object = None
    sent_serial: int = 0
    sent_revocation_epoch: int = 0
    probe_index: int = 0


@dataclass
class StallRecord:
    involved_count: int = 0
    quarantine_count: int = 0
    last_s: float = 0.0
    quarantine_end_s: float = 0.0


class MemberTable:
    def __init__(self, failure_timeout_s: float) -> None:
        self.connected: dict[str, Member] = {}
        self._failure_timeout_s = failure_timeout_s
        self._stall_records: dict[str, StallRecord] = {}

    def update_healthy_members(self, now_s: float) -> dict[str, Member]:
        healthy = {}
        for name, member in sorted(self.connected.items()):
            timeout_s = max(
                self._failure_timeout_s, UNASSIGNED_TIMEOUT_S * (not member.is_following)
            )
            if now_s - member.last_report_s > timeout_s:
                member.has_timed_out, member.has_valid_cache = True, False
            record = self._stall_records.get(name)
            if not member.has_timed_out and not (record and now_s < record.quarantine_end_s):
                healthy[name] = member
        return healthy

    def extend_deadlines(self, duration_s: float) -> None:
        """The leader itself did not run for `duration_s`, which says nothing about workers."""
        for member in self.connected.values():
            member.last_report_s += duration_s

    def has_brief_quarantine(self, now_s: float) -> bool:
        records = self._stall_records.values()
        return any(r.quarantine_count == 1 and now_s < r.quarantine_end_s for r in records)

    def quarantine_suspect(self, now_s: float, suspects: list[str]) -> str:
        """Exclude one end of a stalled hop: the one involved more often, or else the last."""
        self._stall_records = {
            name: record
            for name, record in self._stall_records.items()
            if now_s - record.last_s < STALL_RETENTION_S
        }
        for name in suspects:
            record = self._stall_records.setdefault(name, StallRecord())
            if now_s - max(record.last_s, record.quarantine_end_s) > STALL_SERIES_GAP_S:
                record.involved_count = 0
            record.involved_count += 1
            record.last_s = now_s
        excluded = max(
            reversed(suspects), key=lambda name: self._stall_records[name].involved_count
        )
        record = self._stall_records[excluded]
        # The brief first quarantine is for a single lost frame, not for a series of stalls.
        record.quarantine_count = max(record.quarantine_count + 1, min(record.involved_count, 2))
        index = min(record.quarantine_count, len(QUARANTINE_DURATIONS_S)) - 1
        record.quarantine_end_s = now_s + QUARANTINE_DURATIONS_S[index]
        return excluded
