"""A leader's view of its workers, and their failure detection. No I/O."""

from __future__ import annotations

from dataclasses import dataclass

from layerpool.protocol.messages import WorkerReport
from layerpool.protocol.plans import Holding
from layerpool.settings import RUNTIME_ALLOWANCE_BYTES, Address

UNASSIGNED_TIMEOUT_S = 2.0
"""A worker that does not follow this leader yet reports less often."""

QUARANTINE_DURATIONS_S = (1.0, 10.0, 20.0, 40.0, 80.0, 120.0)
STRIKE_MEMORY_S = 300.0


@dataclass(eq=False)
class Member:
    """One control connection of one worker process."""

    name: str
    incarnation: int
    address: Address
    report: WorkerReport
    last_report_s: float
    is_following: bool = False  # it has accepted an assignment of this leader
    is_silent: bool = False
    has_valid_cache: bool = False
    required_freed_count: int = 0
    holdings: tuple[Holding, ...] | None = None  # None until this leader has decided them
    sent_state: object = None
    sent_serial: int = 0
    sent_revocation_epoch: int = 0
    probe_index: int = 0

    @property
    def memory_bytes(self) -> int:
        return max(self.report.memory_limit_bytes - RUNTIME_ALLOWANCE_BYTES, 0)


@dataclass
class Strikes:
    involved_count: int = 0
    blamed_count: int = 0
    last_s: float = 0.0
    quarantine_end_s: float = 0.0


class MemberTable:
    def __init__(self, failure_timeout_s: float) -> None:
        self.connected: dict[str, Member] = {}
        self._failure_timeout_s = failure_timeout_s
        self._strikes: dict[str, Strikes] = {}

    def get_healthy_members(self, now_s: float) -> dict[str, Member]:
        healthy = {}
        for name, member in sorted(self.connected.items()):
            timeout_s = max(
                self._failure_timeout_s, UNASSIGNED_TIMEOUT_S * (not member.is_following)
            )
            if now_s - member.last_report_s > timeout_s:
                member.is_silent, member.has_valid_cache = True, False
            strikes = self._strikes.get(name)
            if not member.is_silent and not (strikes and now_s < strikes.quarantine_end_s):
                healthy[name] = member
        return healthy

    def extend_deadlines(self, duration_s: float) -> None:
        """The leader itself did not run for `duration_s`, which says nothing about workers."""
        for member in self.connected.values():
            member.last_report_s += duration_s

    def has_brief_quarantine(self, now_s: float) -> bool:
        strikes = self._strikes.values()
        return any(s.blamed_count == 1 and now_s < s.quarantine_end_s for s in strikes)

    def quarantine_suspect(self, now_s: float, suspects: list[str]) -> str:
        """Exclude one end of a stalled hop: the one involved more often, or else the last."""
        self._strikes = {
            name: strikes
            for name, strikes in self._strikes.items()
            if now_s - strikes.last_s < STRIKE_MEMORY_S
        }
        for name in suspects:
            strikes = self._strikes.setdefault(name, Strikes())
            strikes.involved_count += 1
            strikes.last_s = now_s
        blamed = max(reversed(suspects), key=lambda name: self._strikes[name].involved_count)
        strikes = self._strikes[blamed]
        index = min(strikes.blamed_count, len(QUARANTINE_DURATIONS_S) - 1)
        strikes.blamed_count += 1
        strikes.quarantine_end_s = now_s + QUARANTINE_DURATIONS_S[index]
        return blamed
