"""Applies a worker's heartbeat to its `Member` and to the planner's measurements. No I/O."""

from __future__ import annotations

from layerpool.leader.members import Liveness, Member
from layerpool.leader.term import Phase, Term
from layerpool.protocol.measurements import ProbeResult


def update_member_state(now_s: float, term: Term, member: Member, freed_count: int) -> None:
    """Judge `member` by its last report. The workers were last told of `freed_count` sequences."""
    report, identity = member.report, term.identity
    is_in_pipeline = report.stamp is not None and report.stamp.pipeline_id == identity.pipeline_id
    member.is_following = is_in_pipeline and report.leader_incarnation == identity.incarnation
    has_reconnected = not member.probe_index and term.phase is not Phase.STARTING
    if is_in_pipeline and (member.has_timed_out or has_reconnected):
        term.reconciler.record_return(now_s, member)
    if not member.is_following or report.assignment_serial >= member.sent_serial:
        member.liveness = Liveness.RESPONSIVE  # its reports are no longer from before its silence
    # Until it has freed finished sequences, its entry counts make an outdated cache look full.
    if member.has_timed_out or not member.probe_index:
        member.required_freed_count = freed_count
    if is_in_pipeline and not member.has_timed_out and report.revocation_epoch >= term.base.epoch:
        member.has_valid_cache |= report.freed_sequence_count >= member.required_freed_count


def record_measurements(now_s: float, term: Term, member: Member, probe: ProbeResult) -> None:
    """Record a member's probe and its samples of layer durations.

    Without rebalancing, the planner gets only each member's first probe.
    """
    planner, is_measuring = term.placement.planner, term.placement.is_rebalancing_enabled
    if probe.probe_index != member.probe_index:
        if is_measuring or not member.probe_index:
            planner.record_probe(now_s, member.name, probe)
        member.probe_index = probe.probe_index
    if is_measuring:
        term.placement.slowdowns.remove_samples(member.name)
    if not member.report.samples or member.has_frozen_recently:
        return
    if is_measuring:
        planner.record_samples(now_s, member.name, member.report.samples)
    else:
        term.placement.slowdowns.record_samples(member.name, member.report.samples)
