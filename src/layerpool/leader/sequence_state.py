"""Tells the workers which sequences' cache to keep, and logs the sequences' progress. No I/O."""

from __future__ import annotations

from collections import deque

from msgspec.structs import replace

from layerpool.leader.members import Member
from layerpool.leader.sequence_log import LOG_COPY_COUNT, SequenceLogWriter
from layerpool.leader.term import Phase, Term
from layerpool.protocol.messages import Fence, LiveSequences, Revocation

NEW_LOG_COPY_DELAY_S = 1.0
MAX_UPDATE_INTERVAL_S = 10.0
"""A worker that gets no message from its leader frees cache by itself."""
MAX_PAST_FENCE_COUNT = 8
"""A worker that has missed more revocations discards its cache."""


class SequenceStateSender:
    def __init__(self, term: Term) -> None:
        self.log_writer = SequenceLogWriter(term.scheduler)
        self.freed_count = 0  # of sequence ids, as last sent to the workers
        self.needs_update = True  # `LiveSequences` is sent even if it has not changed
        self._term = term
        self._sent_state: object = None
        self._sent_s = 0.0
        self._lagging_members: list[Member] = []  # lacked the epoch of the last `LiveSequences`
        self._past_fences: deque[Fence] = deque(maxlen=MAX_PAST_FENCE_COUNT)

    def create_fence(self, member: Member) -> Fence:
        self.needs_update = True  # a worker forgets the live sequences at its fence
        term = self._term
        has_missed_base = 0 < member.report.revocation_epoch < term.base.epoch
        predecessors = tuple(self._past_fences) if has_missed_base else ()
        return Fence(term.base, term.scheduler.get_trusted_caches(), predecessors)

    def replace_base(self, base: Revocation) -> None:
        """Call this before any sequence resumes under `base`."""
        term = self._term
        self._past_fences.append(Fence(term.base, term.scheduler.get_trusted_caches()))
        term.base, self.needs_update = base, True

    def send_updates(self, now_s: float) -> None:
        term = self._term
        if term.phase is Phase.FENCING or not term.epochs.live_plans:
            return
        self.send_log_updates(now_s)
        capacity = term.scheduler.capacity.admission_token_count
        if term.phase is Phase.RECOVERING:  # the lost layers may need the memory at once
            healthy = term.members.update_healthy_members(now_s)
            capacity = term.capacity.count_capacity(healthy, is_pinned=False)
        term.scheduler.evict_prefixes(now_s, capacity)
        self._send_live_sequences(now_s)

    def send_log_updates(self, now_s: float) -> None:
        """Send the changes of the sequence log to its holders.

        Each update continues the previous one, so a holder must be able to accept all.
        """
        term, plans = self._term, self._term.epochs.live_plans
        if not plans or plans[-1].revocation_epoch != term.base.epoch:
            return  # no token is committed before the fence has completed
        holders = self._select_log_holders()
        is_refilled = now_s - term.phase_start_s > NEW_LOG_COPY_DELAY_S
        for member, update in self.log_writer.create_updates(
            term.create_stamp(), term.base, holders, term.phase is Phase.RUNNING and is_refilled
        ):
            # It may not have been sent the newest plan, and drops the messages of unknown epochs.
            stamp = replace(update.stamp, epoch=member.sent_epoch)
            term.port.send_to_worker(member.name, replace(update, stamp=stamp))

    def _select_log_holders(self) -> list[Member]:
        """Return the holders of layer 0, or other members in place of a throttled one.

        Each commit sends an update, whose frame would use a throttled node's CPU quota.
        """
        term = self._term
        members = [
            member
            for member in term.members.connected.values()
            if not member.has_timed_out and member.sent_revocation_epoch == term.base.epoch
        ]
        holders = [member for member in members if 0 in member.report.loaded_layers]
        is_degraded = term.placement.planner.is_degraded
        if any(is_degraded(member.name) for member in holders):
            healthy = [member for member in members if not is_degraded(member.name)]
            if len(healthy) >= min(len(holders), LOG_COPY_COUNT):
                return sorted(healthy, key=lambda member: member not in holders)
        return holders

    def _send_live_sequences(self, now_s: float) -> None:
        term, scheduler = self._term, self._term.scheduler
        live_ids, max_lengths = scheduler.get_live_sequence_ids(), scheduler.get_max_lengths()
        freed_count = scheduler.next_sequence_id - len(live_ids)
        prompt_lengths = scheduler.update_prompt_lengths(now_s)
        pinned_ids = frozenset(
            key for key, extent in scheduler.prefixes.finished.items() if extent.reader_lengths
        )
        state = (freed_count, max_lengths, prompt_lengths, pinned_ids)
        self.needs_update |= now_s - self._sent_s > MAX_UPDATE_INTERVAL_S
        epoch, members = term.epochs.live_plans[-1].epoch, term.members.connected.values()
        self.needs_update |= any(member.sent_epoch == epoch for member in self._lagging_members)
        if self.needs_update or state != self._sent_state:
            self._lagging_members = [member for member in members if member.sent_epoch != epoch]
            self.needs_update, self.freed_count, self._sent_state = False, freed_count, state
            self._sent_s = now_s
            message = LiveSequences(
                term.create_stamp(),
                sorted(live_ids),
                scheduler.next_sequence_id,
                max_lengths,
                prompt_lengths,
                scheduler.next_microbatch_id,
                pinned_ids,
            )
            for name in term.members.connected:
                term.port.send_to_worker(name, message)
