"""Tells the workers which sequences' cache to keep, and logs the sequences' progress. No I/O."""

from __future__ import annotations

from layerpool.leader.sequence_log import SequenceLogWriter
from layerpool.leader.term import Phase, Term
from layerpool.protocol.messages import Fence, LiveSequences

NEW_LOG_COPY_DELAY_S = 1.0


class SequenceStateSender:
    def __init__(self, term: Term) -> None:
        self.log_writer = SequenceLogWriter(term.scheduler)
        self.freed_count = 0  # of sequence ids, as last sent to the workers
        self.needs_update = True  # `LiveSequences` is sent even if it has not changed
        self._term = term
        self._sent_state: object = None

    def create_fence(self) -> Fence:
        self.needs_update = True  # a worker forgets the live sequences at its fence
        return Fence(self._term.base, self._term.scheduler.get_trusted_caches())

    def send_updates(self, now_s: float) -> None:
        term = self._term
        if term.phase is Phase.FENCING or not term.epochs.live_plans:
            return
        if term.phase is Phase.RUNNING:
            self._send_log_updates(now_s)
        capacity = term.scheduler.admission_capacity
        if term.phase is Phase.RECOVERING:  # the lost layers may need the memory at once
            healthy = term.members.update_healthy_members(now_s)
            capacity = term.placement.count_capacity(healthy, is_pinned=False)
        term.scheduler.evict_prefixes(now_s, capacity)
        self._send_live_sequences(now_s)

    def _send_log_updates(self, now_s: float) -> None:
        term, members = self._term, self._term.members.connected.values()
        holders = [m for m in members if 0 in m.report.loaded_layers and not m.has_timed_out]
        allows_new_copy = now_s - term.phase_start_s > NEW_LOG_COPY_DELAY_S
        for member, update in self.log_writer.create_updates(
            term.create_stamp(), term.base, holders, allows_new_copy
        ):
            term.port.send_to_worker(member.name, update)

    def _send_live_sequences(self, now_s: float) -> None:
        term, scheduler = self._term, self._term.scheduler
        live_ids, max_lengths = scheduler.get_live_sequence_ids(), scheduler.get_max_lengths()
        freed_count = scheduler.next_sequence_id - len(live_ids)
        prompt_lengths = scheduler.update_prompt_lengths(now_s)
        state = (freed_count, max_lengths, prompt_lengths)
        if self.needs_update or state != self._sent_state:
            self.needs_update, self.freed_count, self._sent_state = False, freed_count, state
            message = LiveSequences(
                term.create_stamp(),
                sorted(live_ids),
                scheduler.next_sequence_id,
                max_lengths,
                prompt_lengths,
                scheduler.next_microbatch_id,
            )
            for name in term.members.connected:
                term.port.send_to_worker(name, message)
