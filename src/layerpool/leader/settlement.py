"""Decides when the former owners of a cutover may give their layers up. No I/O."""

from __future__ import annotations

from collections.abc import Collection
from enum import Enum

from layerpool.leader.members import Member
from layerpool.scheduler.scheduler import Scheduler


class SettlementStep(Enum):
    # Until all owners know the plan. Later microbatches then use no earlier one.
    ANNOUNCING = "announcing"
    # Until all earlier microbatches are committed. Former owners then write no more cache.
    DRAINING = "draining"
    # Until the new owners confirm that they have the cache of their route's sequences.
    CATCHING_UP = "catching up"


class Settlement:
    """Retires the plans before `epoch`. Later cutovers do not delay it, and wait for the next."""

    def __init__(self, epoch: int, start_s: float) -> None:
        self.epoch = epoch
        self.progress_s = start_s  # when it began, or last waited for fewer microbatches
        self.step = SettlementStep.ANNOUNCING
        self._drain_microbatch_id = 0
        self._undrained_count = 0
        self._catch_up_serial = 0

    def advance_step(
        self, now_s: float, scheduler: Scheduler, owners: Collection[Member], serial: int
    ) -> bool:
        """Return whether it is complete. `serial` is that of the last assignment to any worker.

        When the catch-up begins, all `owners` need a new assignment.
        """
        if self.step is SettlementStep.ANNOUNCING:
            if not all(member.has_acknowledged(self.epoch) for member in owners):
                return False
            self.step = SettlementStep.DRAINING
            self._drain_microbatch_id = scheduler.next_microbatch_id
        if self.step is SettlementStep.DRAINING:
            count = sum(key < self._drain_microbatch_id for key in scheduler.in_flight)
            if count != self._undrained_count:
                self._undrained_count, self.progress_s = count, now_s
            if count:
                return False
            self.step, self._catch_up_serial = SettlementStep.CATCHING_UP, serial + 1
        return all(member.report.catch_up_serial >= self._catch_up_serial for member in owners)
