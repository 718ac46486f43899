"""Selects the sequence whose prefill a microbatch takes next."""

from __future__ import annotations

from collections.abc import Callable
from typing import NamedTuple

from layerpool.protocol.routes import Route
from layerpool.scheduler.microbatches import IssuedMicrobatch
from layerpool.scheduler.priority import ServiceClass
from layerpool.scheduler.prompt_cache import PromptCacheLedger
from layerpool.scheduler.prompt_route import PromptRoutePolicy
from layerpool.scheduler.queues import SequenceQueues
from layerpool.scheduler.sequences import Sequence

MAX_BYPASS_TOKEN_COUNT = 4096  # in a row
BYPASS_LENGTH_RATIO = 4
"""A prompt this many times shorter than the one in progress gets up to half of the prefill."""
OVERFLOW_RETURN_RATIO = 3
"""An overflowed sequence returns when the prompt route reaches it, if that is this much faster."""


class Selection(NamedTuple):
    sequence: Sequence
    is_bypassing: bool = False  # a longer prompt is first in the order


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
        self._bypass_token_count = 0  # that short prompts may take ahead of a long one

    def select_sequence(self, batch: IssuedMicrobatch, is_batch: bool | None) -> Selection | None:
        """Return the next sequence to prefill in `batch`, if any.

        `is_batch` restricts the selection to one service tier.
        """
        included = set(batch.sequences)
        sequences = [
            sequence
            for sequence in (*self._queues.prefilling, *self._get_admissible_sequences())
            if is_batch in (None, sequence.is_batch) and sequence not in included
        ]
        if batch.route is Route.DECODE:
            return self._select_on_decode_route(sequences, batch.budget.overflow_rate)
        candidates = [sequence for sequence in sequences if self._accepts_on_prompt_route(sequence)]
        if batch.bypasses_replay:
            candidates = [
                sequence
                for sequence in candidates
                if sequence.priority.service_class < ServiceClass.REPLAY
            ]
        selection = self._select_in_lane(batch.is_short, candidates)
        if selection and not self._prompt_cache.has_capacity_for(selection.sequence):
            # No other sequence starts meanwhile, so that short ones cannot starve a long one.
            started = [sequence for sequence in candidates if sequence.needs_handover]
            selection = self._select_in_lane(batch.is_short, started)
        # A replay shares no chunk with a prompt, whose way through the last layers it would await.
        if selection and any(
            sequence.is_replay != selection.sequence.is_replay for sequence in included
        ):
            return None
        return selection

    def record_tokens(self, selection: Selection, token_count: int) -> None:
        credit = self._bypass_token_count
        credit += -token_count if selection.is_bypassing else token_count
        self._bypass_token_count = min(credit, MAX_BYPASS_TOKEN_COUNT)

    def _accepts_on_prompt_route(self, sequence: Sequence) -> bool:
        """Return whether the next chunk of `sequence` may take the prompt route.

        A sequence leaves the decode route once its rows there are committed.
        """
        is_committed = sequence.issued_length == sequence.committed_length
        return (sequence.needs_handover or is_committed) and self._prompt_policy.accepts_sequence(
            sequence
        )

    def _select_on_decode_route(
        self, sequences: list[Sequence], overflow_rate: float
    ) -> Selection | None:
        candidates, backlog = [], []
        for sequence in sequences:
            if self._prompt_policy.accepts_sequence(sequence):
                backlog.append(sequence)
            elif not sequence.needs_handover:
                candidates.append(sequence)
        if overflow_rate and (overflow := self._select_overflow(backlog, overflow_rate)):
            candidates.append(overflow)
        if not candidates:
            return None
        first = min(candidates, key=lambda sequence: sequence.prefill_priority)
        shortest = min(
            candidates,
            key=lambda sequence: (sequence.priority.service_class, sequence.unissued_count),
        )
        if (
            shortest.unissued_count * BYPASS_LENGTH_RATIO <= first.unissued_count
            and self._bypass_token_count > 0
        ):
            return Selection(shortest, is_bypassing=True)
        return Selection(first)

    def _select_overflow(self, backlog: list[Sequence], rate: float) -> Sequence | None:
        """Return the sequence of the prompt route's `backlog` to compute at `rate` instead.

        That is the one in progress, or else the shortest that ends earlier so, or else the last.
        """
        policy = self._prompt_policy
        lanes = {sequence: policy.is_short_prompt(sequence) for sequence in backlog}
        backlog.sort(
            key=lambda sequence: (
                sequence.priority.service_class,
                not lanes[sequence],
                sequence.prefill_priority,
            )
        )
        ranks: dict[Sequence, tuple[ServiceClass, bool, bool, int]] = {}
        token_count, is_next = 0, True  # on the prompt route
        for index, sequence in enumerate(backlog):
            if sequence.priority.service_class is not backlog[0].priority.service_class:
                break
            token_count += sequence.unissued_count
            if sequence.needs_handover:
                continue
            is_started = sequence.issued_length > sequence.prefix_length
            max_count = rate * policy.predict_delay_s(token_count, lanes[sequence])
            max_count *= OVERFLOW_RETURN_RATIO if is_started else 1
            is_slower = sequence.unissued_count > max_count
            if not (is_slower and is_next):
                order = -index if is_slower else sequence.unissued_count
                ranks[sequence] = (
                    sequence.priority.service_class,
                    not is_started,
                    is_slower,
                    order,
                )
            is_next = False
        return min(ranks, key=ranks.__getitem__, default=None)

    def _select_in_lane(self, is_short: bool, candidates: list[Sequence]) -> Selection | None:
        """Select the next prompt among the short or among the long `candidates`.

        A prompt that has started continues, since the first one may wait for its cache.
        """
        if not candidates:
            return None
        first = min(candidates, key=lambda sequence: sequence.prefill_priority)
        has_credit = self._bypass_token_count > 0 or not is_short
        sequences = [
            sequence
            for sequence in candidates
            if self._prompt_policy.is_short_prompt(sequence) == is_short
            and (
                sequence is first
                or sequence.needs_handover
                or (has_credit and sequence.priority.service_class is first.priority.service_class)
            )
        ]
        if not sequences:
            return None
        is_bypassing = is_short and not self._prompt_policy.is_short_prompt(first)
        return Selection(
            min(sequences, key=lambda sequence: sequence.prefill_priority), is_bypassing
        )
