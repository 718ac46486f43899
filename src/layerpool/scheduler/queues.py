"""The queues from which microbatches take their rows."""

from __future__ import annotations

from layerpool.scheduler.handover import HandoverTable
from layerpool.scheduler.prompt_route import PromptRoutePolicy
from layerpool.scheduler.sequences import Sequence
from layerpool.scheduler.waiting import WaitingQueue


class SequenceQueues:
    """A sequence is in at most one queue; in none if it is detached or awaits a result."""

    def __init__(self, prompt_policy: PromptRoutePolicy) -> None:
        self.waiting = WaitingQueue()
        self.handovers = HandoverTable()
        # The values are the times of arrival, in order.
        self.prefilling: dict[Sequence, float] = {}
        self.ready: dict[Sequence, float] = {}  # decodes of interactive requests
        self.ready_batch: dict[Sequence, float] = {}
        self.unprepared: dict[Sequence, None] = {}  # they lack parameters, and no job is out yet
        self._prompt_policy = prompt_policy

    def enqueue_sequence(self, now_s: float, sequence: Sequence) -> None:
        """Put `sequence` where its next row comes from."""
        if sequence.is_detached or sequence in self.handovers.entries:
            return
        if sequence.lacks_parameters:
            self.unprepared[sequence] = None
        elif not sequence.is_admitted:
            self.waiting.add_sequence(sequence)
        elif (
            sequence.needs_handover
            and sequence.issued_length == sequence.committed_length
            and not self._prompt_policy.accepts_sequence(sequence)
        ):
            self.prefilling.pop(sequence, None)
            self.handovers.start_handover(now_s, sequence)
        elif sequence.issued_length < sequence.length:
            ready = self.ready_batch if sequence.is_batch else self.ready
            self.prefilling.pop(sequence, None)
            (ready if sequence.is_decoding else self.prefilling)[sequence] = now_s

    def dequeue_sequence(self, sequence: Sequence) -> None:
        self.waiting.remove_sequence(sequence)
        self.unprepared.pop(sequence, None)
        self.dequeue_admitted(sequence)

    def dequeue_admitted(self, sequence: Sequence) -> None:
        self.ready.pop(sequence, None)
        self.ready_batch.pop(sequence, None)
        self.prefilling.pop(sequence, None)
        self.handovers.entries.pop(sequence, None)
