"""The cache entries that the prompt route needs, as far as one worker knows. No I/O."""

from __future__ import annotations

from collections.abc import Collection

from layerpool.protocol.messages import LiveSequences, Microbatch


class PromptDemand:
    """The leader's last list, and the rows of the microbatches that the list may not cover.

    A microbatch takes another connection than the list, so either may overtake the other.
    """

    def __init__(self) -> None:
        self.lengths: dict[int, int] = {}  # by sequence id: the entries needed of that extent
        self.is_known = False  # False from a fence until the leader's next list
        self._microbatches: dict[int, Microbatch] = {}

    def record_microbatch(self, microbatch: Microbatch) -> None:
        if microbatch.microbatch_id not in self._microbatches:
            self._microbatches[microbatch.microbatch_id] = microbatch
            self._add_rows(microbatch)

    def apply_list(self, message: LiveSequences, unfinished_ids: Collection[int]) -> None:
        """`unfinished_ids` are the microbatches that this worker has queued or is computing."""
        self.lengths, self.is_known = dict(message.prompt_lengths), True
        self._microbatches = {
            key: microbatch
            for key, microbatch in self._microbatches.items()
            if key >= message.next_microbatch_id or key in unfinished_ids
        }
        for microbatch in self._microbatches.values():
            self._add_rows(microbatch)

    def _add_rows(self, microbatch: Microbatch) -> None:
        for row in microbatch.rows:
            for sequence_id, length in row.extent_lengths:
                self.lengths[sequence_id] = max(self.lengths.get(sequence_id, 0), length)
