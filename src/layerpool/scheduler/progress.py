"""Tells whether the work since a revocation has produced anything that the next one keeps."""

from __future__ import annotations

from collections.abc import Collection

from layerpool.scheduler.sequences import Sequence


class ProgressTracker:
    """Waits for a token of the oldest running stream, and of the first sequence to prefill.

    A revocation discards the microbatches in flight and may rewind a prefill, so only a token is
    lasting progress. No fixed interval between revocations ensures one.
    """

    def __init__(self) -> None:
        # The output lengths at which they wait; None until the first update after a revocation.
        self._awaited_lengths: dict[Sequence, int] | None = {}

    @property
    def has_progressed(self) -> bool:
        return self._awaited_lengths == {}

    def record_revocation(self) -> None:
        self._awaited_lengths = None

    def update_sequences(
        self, admitted: dict[int, Sequence], pending: Collection[Sequence]
    ) -> None:
        """Update the sequences whose next tokens show progress.

        `pending` are the sequences that need prefill, and have or can get memory.
        """
        if self._awaited_lengths is None:
            running = (
                sequence
                for sequence in admitted.values()
                if sequence.is_decoding and not sequence.is_detached
            )
            heads = (
                next(running, None),
                min(pending, key=lambda sequence: sequence.prefill_priority, default=None),
            )
            self._awaited_lengths = {
                sequence: len(sequence.output_token_ids) for sequence in heads if sequence
            }
        self._awaited_lengths = {
            sequence: length
            for sequence, length in self._awaited_lengths.items()
            if len(sequence.output_token_ids) == length and not sequence.is_detached
            if admitted.get(sequence.sequence_id) is sequence or sequence in pending
        }
