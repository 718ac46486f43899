"""The state that all parts of a pipeline's leader share. No I/O."""

from __future__ import annotations

from dataclasses import dataclass
from enum import Enum
from typing import Protocol

from layerpool.leader.capacity import CapacityTracker
from layerpool.leader.epochs import EpochManager
from layerpool.leader.members import MemberTable
from layerpool.leader.placement import PlannerAdapter
from layerpool.leader.reconciler import Reconciler
from layerpool.leader.views import ViewTable
from layerpool.protocol.draft_jobs import DraftJob
from layerpool.protocol.epochs import Stamp
from layerpool.protocol.messages import Message, RequestFailure, Revocation, TokenRun
from layerpool.protocol.plans import Plan
from layerpool.protocol.sampler_jobs import SamplerCommand
from layerpool.scheduler.scheduler import Scheduler


class Phase(Enum):
    """Microbatches are issued only in `RUNNING`, and committed in `RUNNING` and `RECOVERING`."""

    STARTING = "starting"  # waits for the workers and the previous leader's sequence log
    FENCING = "fencing"  # a revocation is being stored, or its owners have not all answered
    RUNNING = "running"
    RECOVERING = "recovering"  # waits for a plan that can run


class PipelinePort(Protocol):
    """The effects of a `PipelineController`. No method may call back into it synchronously."""

    def send_to_worker(self, node: str, message: Message) -> None: ...

    def retain_connection(self, node: str) -> bool:
        """Return whether the host of `node` acknowledges packets; if so, keep it connected."""

    def write_plan(self, plan: Plan) -> None:
        """Store the plan on condition of leadership, then call `handle_plan_written`."""

    def publish_tokens(self, runs: list[TokenRun]) -> None: ...

    def publish_failure(self, failure: RequestFailure) -> None: ...

    def submit_sampler_commands(self, commands: list[SamplerCommand]) -> None:
        """Call `handle_sampler_results` as the jobs among `commands` finish."""

    def set_sampler_timeout(self, timeout_s: float) -> None:
        """Call `handle_sampler_timeout` after `timeout_s`, instead of at any earlier timeout."""

    def submit_draft_job(self, job: DraftJob) -> None:
        """Call `handle_draft_result` when it has finished or failed. Needs a `draft_model`."""

    def is_lease_valid(self) -> bool: ...


@dataclass(eq=False)
class Term:
    """One coordinator's leadership of one pipeline."""

    identity: Stamp
    port: PipelinePort
    scheduler: Scheduler
    epochs: EpochManager
    members: MemberTable
    views: ViewTable
    placement: PlannerAdapter
    reconciler: Reconciler
    capacity: CapacityTracker
    phase: Phase = Phase.STARTING
    phase_start_s: float = 0.0
    # The last revocation under which microbatches were issued.
    base: Revocation = Revocation(0, 0)  # noqa: RUF009

    def enter_phase(self, now_s: float, phase: Phase) -> None:
        self.phase, self.phase_start_s = phase, now_s

    def create_stamp(self) -> Stamp:
        """Return the stamp of the newest live plan, which must exist."""
        identity, epoch = self.identity, self.epochs.live_plans[-1].epoch
        return Stamp(
            identity.pool_id, identity.pipeline_id, epoch, identity.node, identity.incarnation
        )
