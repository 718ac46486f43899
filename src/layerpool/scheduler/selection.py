"""Selects the sequence whose prefill a microbatch takes next."""

from __future__ import annotations

from collections.abc import Callable
from typing import NamedTuple

from layerpool.protocol.routes import Route
from layerpool.scheduler.microbatches import IssuedMicrobatch
from layerpool.scheduler.prompt_cache import PromptCacheLedger
from layerpool.scheduler.prompt_route import PromptRoutePolicy
from layerpool.scheduler.queues import SequenceQueues
from layerpool.scheduler.sequences import Sequence

MAX_OVERTAKING_TOKEN_COUNT = 4096  # in a row
OVERTAKING_LENGTH_RATIO = 4
"""A prompt this many times shorter than the one in progress gets up to half of the prefill."""


class Selection(NamedTuple):
    sequence: Sequence
    is_overtaking: bool = False  # a longer prompt is first in the order


class PrefillSelector:
    def __init__(
        self,
        queues: SequenceQueues,
        prompt_policy: PromptRoutePolicy,
        prompt_cache: PromptCacheLedger,
        get_admissible_sequences: Callable[[], list[Sequence]],
    ) -> None:
        self._queues = queues
        self._prompt_policy = prompt_policy
        self._prompt_cache = prompt_cache
        self._get_admissible_sequences = get_admissible_sequences
        self._overtaking_token_count = 0  # that short prompts may take ahead of a long one

    def select_sequence(self, batch: IssuedMicrobatch, is_batch: bool | None) -> Selection | None:
        """`is_batch` restricts the selection to one service tier."""
        included = set(batch.sequences)
        is_prompt_route = batch.route is Route.PROMPT
        accepts = (
            self._accepts_on_prompt_route if is_prompt_route else self._accepts_on_decode_route
        )
        candidates = [
            s
            for s in (*self._queues.prefilling, *self._get_admissible_sequences())
            if is_batch in (None, s.is_batch) and accepts(s, batch) and s not in included
        ]
        if not is_prompt_route:
            return self._select_on_decode_route(batch, candidates) if candidates else None
        selection = self._select_in_lane(batch.is_short, candidates)
        if selection and not self._prompt_cache.has_capacity_for(selection.sequence):
            # No other sequence starts meanwhile, so that short ones cannot starve a long one.
            return self._select_in_lane(batch.is_short, [s for s in candidates if s.needs_handover])
        return selection

    def record_tokens(self, selection: Selection, token_count: int) -> None:
        credit = self._overtaking_token_count
        credit += -token_count if selection.is_overtaking else token_count
        self._overtaking_token_count = min(credit, MAX_OVERTAKING_TOKEN_COUNT)

    def _accepts_on_prompt_route(self, sequence: Sequence, batch: IssuedMicrobatch) -> bool:
        """A sequence leaves the decode route once its rows there are committed.

        A replay shares no chunk with a prompt, whose way through the last layers it would await.
        """
        return (
            (sequence.needs_handover or sequence.issued_length == sequence.committed_length)
            and all(other.is_replay == sequence.is_replay for other in batch.sequences[:1])
            and self._prompt_policy.accepts_sequence(sequence)
        )

    def _accepts_on_decode_route(self, sequence: Sequence, batch: IssuedMicrobatch) -> bool:
        return not sequence.needs_handover and (
            batch.budget.has_overflow or not self._prompt_policy.accepts_sequence(sequence)
        )

    def _select_on_decode_route(
        self, batch: IssuedMicrobatch, candidates: list[Sequence]
    ) -> Selection:
        first = min(candidates, key=lambda s: s.prefill_priority)
        shortest = min(candidates, key=lambda s: (s.priority.service_class, s.unissued_count))
        if batch.budget.has_overflow and self._prompt_policy.accepts_sequence(first):
            return Selection(shortest)  # a long prompt would be slow here
        if (
            shortest.unissued_count * OVERTAKING_LENGTH_RATIO <= first.unissued_count
            and self._overtaking_token_count > 0
        ):
            return Selection(shortest, is_overtaking=True)
        return Selection(first)

    def _select_in_lane(self, is_short: bool, candidates: list[Sequence]) -> Selection | None:
        """A prompt that has started continues, since the first one may wait for its cache."""
        if not candidates:
            return None
        first = min(candidates, key=lambda s: s.prefill_priority)
        has_credit = self._overtaking_token_count > 0 or not is_short
        sequences = [
            s
            for s in candidates
            if self._prompt_policy.is_short_prompt(s) == is_short
            and (
                s is first
                or s.needs_handover
                or (has_credit and s.priority.service_class is first.priority.service_class)
            )
        ]
        if not sequences:
            return None
        is_overtaking = is_short and not self._prompt_policy.is_short_prompt(first)
        return Selection(min(sequences, key=lambda s: s.prefill_priority), is_overtaking)
