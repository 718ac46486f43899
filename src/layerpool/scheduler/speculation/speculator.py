"""Adds drafts to the rows of running streams. See docs/speculation.md."""

from __future__ import annotations

from collections.abc import Callable, Mapping
from dataclasses import replace

import msgspec

from layerpool.models.interface import BLOCK_TOKEN_COUNT, SamplingParameters
from layerpool.planner.interface import CacheDemand
from layerpool.protocol.draft_jobs import Proposal
from layerpool.protocol.messages import Row
from layerpool.scheduler.capacity import Capacity
from layerpool.scheduler.microbatches import IssuedMicrobatch
from layerpool.scheduler.sequences import Sequence
from layerpool.scheduler.speculation.acceptance import AcceptanceTable
from layerpool.scheduler.speculation.lookup import INITIAL_RATIOS
from layerpool.scheduler.speculation.policy import DraftPolicy
from layerpool.scheduler.speculation.streams import Draft, Stream


class Speculator:
    """No token depends on a draft: a row's samples count only up to its first wrong draft token.

    A sequence's lengths count only the entries of tokens that were known when their row was issued.
    The next row of an accepted draft makes its entries count, or computes them again.
    """

    def __init__(self, admitted: Mapping[int, Sequence], vocabulary_size: int) -> None:
        self.policy = DraftPolicy()
        self.streams: dict[int, Stream] = {}  # by sequence id; only while the pool is not busy
        self.drafted_token_count = self.accepted_token_count = 0
        self._admitted = admitted
        self._vocabulary_size = vocabulary_size
        self._get_granted_count: Callable[[str], int] | None = None
        self._lookup_acceptance = AcceptanceTable(INITIAL_RATIOS)
        self._has_spare_blocks = False
        self._first_microbatch_id = 0  # of the newest plan

    def enable_drafts(self, get_granted_count: Callable[[str], int]) -> None:
        """Enable speculation.

        No draft extends an output beyond `get_granted_count` of its request id.
        """
        self._get_granted_count = get_granted_count

    def update_load(self, capacity: Capacity, demand: CacheDemand, microbatch_count: int) -> None:
        if self._get_granted_count is None:
            return
        self.policy.update_costs(capacity.timing, demand, microbatch_count)
        spare_count = capacity.admission_token_count - demand.used_token_count
        self._has_spare_blocks = spare_count >= 2 * BLOCK_TOKEN_COUNT * demand.running_count
        for sequence_id in self.streams.keys() - self._admitted.keys():
            del self.streams[sequence_id]

    def start_epoch(self, next_microbatch_id: int) -> None:
        """Forget the accepted positions of all earlier drafts.

        The next rows may pass other owners than the earlier drafts, or follow a fence.
        """
        self._first_microbatch_id = next_microbatch_id
        for stream in self.streams.values():
            stream.accepted_positions = range(0)

    def get_stream(self, sequence: Sequence) -> Stream:
        if sequence.sequence_id not in self.streams:
            self.streams[sequence.sequence_id] = Stream(sequence)
        return self.streams[sequence.sequence_id]

    def count_allowed_tokens(self, sequence: Sequence) -> int:
        """Return the length of the longest draft that `sequence` may have now."""
        if sequence.is_batch or not sequence.is_decoding:
            return 0
        count = min(self.policy.max_count, self._count_granted_tokens(sequence) - 1)
        if not self._has_spare_blocks:
            count = min(count, -sequence.length % BLOCK_TOKEN_COUNT)
        return max(count, 0)

    # Drafts.

    def record_tokens(self, sequence: Sequence) -> None:
        """Evaluate the last proposals for `sequence`, and look up a new one.

        `sequence` has new tokens, and continues.
        """
        max_count = self.count_allowed_tokens(sequence) if self.policy.max_count else 0
        if not max_count and sequence.sequence_id not in self.streams:
            return
        stream = self.get_stream(sequence)
        for acceptance, proposal in stream.open_proposals:
            acceptance.record_outcome(proposal, sequence.output_token_ids)
        stream.open_proposals = []
        if max_count:
            draft = stream.draft
            if draft.token_index >= 0:
                token_count = min(stream.token_index - draft.token_index, len(draft.token_ids) + 1)
                self.policy.record_cycle(token_count, len(draft.token_ids), draft.wait_s)
            stream.draft = Draft(stream.token_index)
            proposal = stream.lookup.propose_tokens(sequence, max_count)
            self.offer_proposal(stream, self._lookup_acceptance, proposal)

    def offer_proposal(
        self, stream: Stream, acceptance: AcceptanceTable, proposal: Proposal, wait_s: float = 0.0
    ) -> float:
        """Return the gain of `proposal`. It replaces a worse draft of a row that is not issued."""
        stream.open_proposals.append((acceptance, proposal))
        probabilities = acceptance.predict_probabilities(proposal)
        count, gain = self.policy.select_tokens(
            probabilities, acceptance is self._lookup_acceptance
        )
        token_ids, sequence = proposal.token_ids[:count], stream.sequence
        if stream.draft.token_index == proposal.token_index and sequence.unissued_count:
            is_valid = all(0 <= token_id < self._vocabulary_size for token_id in token_ids)
            if is_valid and gain > stream.draft.gain:
                stream.draft = Draft(proposal.token_index, token_ids, gain)
            stream.draft = replace(stream.draft, wait_s=wait_s)
        return gain

    def get_draft_tokens(self, sequence: Sequence) -> list[int]:
        stream = self.streams.get(sequence.sequence_id)
        is_current = stream and stream.draft.token_index == stream.token_index
        return stream.draft.token_ids if stream and is_current else []

    def set_draft_sampling(
        self,
        sequence: Sequence,
        token_index: int,
        token_ids: list[int],
        sampling: list[SamplingParameters],
    ) -> None:
        """Attach `sampling` to the sequence's draft, if that is still the current one.

        `sampling` has the parameters after each of the first `token_ids` at `token_index`.
        """
        stream = self.streams.get(sequence.sequence_id) if sampling else None
        if stream and (stream.draft.token_index, stream.draft.token_ids) == (
            token_index,
            token_ids,
        ):
            stream.draft = replace(stream.draft, sampling=sampling)

    # Rows.

    def extend_row(self, batch: IssuedMicrobatch, sequence: Sequence, row: Row) -> Row:
        """Return `row` with the sequence's draft tokens appended.

        `row` is a decode row, whose tokens are the last ones of `batch`.
        """
        if (stream := self.streams.get(row.sequence_id)) is None:
            return row
        positions, stream.accepted_positions = stream.accepted_positions, range(0)
        accepted_count = len(positions) * (positions.start == row.start_position)
        token_ids = self.get_draft_tokens(sequence)[: self.count_allowed_tokens(sequence)]
        sampling = []
        if sequence.sampling_index is not None:
            sampling = stream.draft.sampling[: len(token_ids)]
            token_ids = token_ids[: len(sampling)]
        stream.draft = replace(stream.draft, token_ids=token_ids)
        if not (token_ids or accepted_count):
            return row
        start = len(batch.token_ids) - row.token_count
        del batch.token_ids[start : start + accepted_count]
        batch.token_ids += token_ids
        batch.drafts[row.sequence_id] = token_ids
        self.drafted_token_count += len(token_ids)
        return msgspec.structs.replace(
            row,
            start_position=row.start_position + accepted_count,
            token_count=row.token_count - accepted_count + len(token_ids),
            draft_count=len(token_ids),
            accepted_count=accepted_count,
            draft_sampling=tuple(sampling),
        )

    def accept_tokens(
        self, microbatch_id: int, sequence: Sequence, row: Row, verified_ids: list[int]
    ) -> list[int]:
        """Return those of a draft row's `verified_ids` that are within the request's grant."""
        token_ids = verified_ids[: max(self._count_granted_tokens(sequence), 1)]
        self.accepted_token_count += len(token_ids) - 1
        if microbatch_id >= self._first_microbatch_id:
            positions = range(row.known_end, row.known_end + len(token_ids) - 1)
            self.get_stream(sequence).accepted_positions = positions
        return token_ids

    def _count_granted_tokens(self, sequence: Sequence) -> int:
        granted_count = (
            self._get_granted_count(sequence.request_id) if self._get_granted_count else 0
        )
        return min(granted_count - len(sequence.output_token_ids), sequence.remaining_token_count)
