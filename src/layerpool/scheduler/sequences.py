"""The leader's record of one request."""

from __future__ import annotations

import math
from dataclasses import dataclass, field

from layerpool.models.interface import BLOCK_TOKEN_COUNT, SamplingParameters
from layerpool.protocol.messages import Prefix, RetainedLengths, Row, TrustedCache
from layerpool.protocol.requests import GenerationRequest
from layerpool.scheduler.priority import Priority, ServiceClass
from layerpool.scheduler.states import (
    SEQUENCE_TRANSITIONS,
    ReaderState,
    SequenceState,
    SequenceStateError,
)

MAX_DECODE_ROW_TOKENS = 32
"""A running sequence this close to its end is served as a decode, ahead of all prefill."""

GROWTH_RESERVE_TOKENS = 48


@dataclass(eq=False, slots=True)
class Sequence:
    """Prefill, decode and replay are one operation: compute the tokens past `issued_length`."""

    request_id: str
    request: GenerationRequest | None  # None while `ReaderState.UNCLAIMED`
    output_token_ids: list[int]
    prompt_length: int = 0
    sequence_id: int = 0  # new at each admission; no cache has the id 0
    state: SequenceState = SequenceState.WAITING  # changed only by `enter_state`
    reader: ReaderState = ReaderState.UNCLAIMED
    expiry_s: float = math.inf  # when it ends, unless a reader attaches before
    committed_length: int = 0  # cache entries that an owner of every layer has
    issued_length: int = 0  # including microbatches in flight
    last_microbatch_id: int = 0  # of its newest token; negative if a previous leader committed it
    retained_lengths: RetainedLengths = ()
    fenced_length: int = 0  # the most entries that a worker kept at the last fence
    written_length: float = 0  # the most that was issued since then; infinite after an adoption
    priority: Priority = Priority()  # noqa: RUF009
    # Sampled on the prompt route. It and the entry of its row count once the handover is complete.
    pending_token_id: int | None = None
    arrival_s: float = 0.0
    turn_start_s: float = 0.0  # of its last attachment, admission or loss of cache
    is_short: bool = False  # its chunks bypass those of longer prompts; set at its admission
    first_bypass_id: int | None = None  # the next id when it first lacked memory as queue head
    # Other sequences' blocks. All lengths above include them. Tentative until it is admitted.
    prefix: Prefix = ()
    prefix_length: int = 0
    # The least `prefix_length` before its first token: after a preemption it reuses its own blocks.
    cached_token_count: int | None = None
    adopted_api_key_id: str = ""  # from the previous leader's log
    unpinned_token_count: int = 0  # of a tentative prefix: what no admitted sequence reads yet
    block_hashes: list[bytes] = field(default_factory=list)
    # For a request with sampling options: the parameters of one token index, or of all with None.
    sampling: SamplingParameters | None = None
    sampling_index: int | None = None

    @property
    def is_admitted(self) -> bool:
        return self.state is not SequenceState.WAITING and self.state is not SequenceState.ENDED

    @property
    def needs_handover(self) -> bool:
        return self.state is SequenceState.PROMPT_ROUTE or self.state is SequenceState.INTERRUPTED

    @property
    def is_interrupted(self) -> bool:
        return self.state is SequenceState.INTERRUPTED

    @property
    def length(self) -> int:
        known_count = self.prompt_length + len(self.output_token_ids)
        return known_count if known_count > self.committed_length else self.committed_length

    @property
    def unissued_count(self) -> int:
        return self.length - self.issued_length

    @property
    def is_replay(self) -> bool:
        return self.priority.service_class is ServiceClass.REPLAY

    @property
    def prefill_priority(self) -> Priority:
        """The replays that have memory go shortest first, so that streams resume one by one."""
        return (
            Priority(ServiceClass.REPLAY, self.unissued_count) if self.is_replay else self.priority
        )

    @property
    def api_key_id(self) -> str:
        return self.request.api_key_id if self.request else self.adopted_api_key_id

    @property
    def is_batch(self) -> bool:
        return self.request is not None and self.request.is_batch

    @property
    def lacks_parameters(self) -> bool:
        """Whether a sampler has yet to derive the parameters of its next token."""
        if self.request is None or self.request.sampling_options is None:
            return False
        return self.sampling is None or self.sampling_index not in (
            None,
            len(self.output_token_ids),
        )

    @property
    def is_detached(self) -> bool:
        return self.reader is not ReaderState.ATTACHED

    @property
    def has_started(self) -> bool:
        return bool(self.output_token_ids) or bool(self.request and self.request.is_resumed)

    @property
    def is_decoding(self) -> bool:
        missing_count = self.length - self.committed_length
        if self.needs_handover:
            return False
        if self.output_token_ids:
            return missing_count <= MAX_DECODE_ROW_TOKENS
        return missing_count == 1 and self.committed_length > 0

    @property
    def prompt_route_end(self) -> int:
        """The position from which the decode route computes.

        The prompt route stays out of the layers in `trusted_lengths`, so it samples only for a
        new request.
        """
        if self.is_interrupted or self.pending_token_id is not None:
            return self.committed_length
        if not (self.has_started or self.retained_lengths):
            return self.length
        return min([self.length - 1, *(length for _, length in self.trusted_lengths[1:])])

    @property
    def handover_length(self) -> int:
        return self.committed_length + (self.pending_token_id is not None)

    @property
    def has_early_exit(self) -> bool:
        """Whether the last layers have the entries of its next tokens, so that they skip those."""
        return len(self.trusted_lengths) > 1 and self.issued_length < self.prompt_route_end

    @property
    def trusted_lengths(self) -> RetainedLengths:
        """The part of `retained_lengths` that a fence may keep: the last layers, if complete.

        A replay passes through the layers before them. An owner on the prompt route may lack
        their retained entries, and then fills them with results that are not committed yet.
        """
        if not (steps := self.retained_lengths):
            return ()
        min_length = max(length for _, length in steps) - MAX_DECODE_ROW_TOKENS
        index = max(
            (index for index, (_, length) in enumerate(steps) if length < min_length), default=0
        )
        return ((steps[index][0], 0), *steps[index + 1 :])

    @property
    def cache_token_count(self) -> int:
        """The entries that it adds to those of the other admitted sequences."""
        # Without a request, a rewind lowers `length` below the entries that workers still hold.
        length = self.length if self.request else max(self.length, self.fenced_length)
        block_count = -(-length // BLOCK_TOKEN_COUNT)
        return block_count * BLOCK_TOKEN_COUNT - self.prefix_length + self.unpinned_token_count

    @property
    def remaining_token_count(self) -> int:
        return self.request.max_tokens - len(self.output_token_ids) if self.request else 0

    @property
    def growth_token_count(self) -> int:
        """The entries reserved beyond the known tokens; never the whole of a large `max_tokens`."""
        count = self.remaining_token_count
        return GROWTH_RESERVE_TOKENS if count > GROWTH_RESERVE_TOKENS else max(count, 0)

    @property
    def reserved_token_count(self) -> int:
        return self.cache_token_count + self.growth_token_count

    @property
    def trusted_cache(self) -> TrustedCache:
        offset, lengths = self.prefix_length, self.retained_lengths
        if lengths:
            lengths = tuple((end, max(length - offset, 0)) for end, length in self.trusted_lengths)
        return TrustedCache(self.sequence_id, self.committed_length - offset, lengths)

    def get_fenced_cache(self, layer_count: int) -> TrustedCache:
        """Return what this leader's fence keeps: every entry, if all issued rows are committed."""
        cache, length = self.trusted_cache, self.length - self.prefix_length
        if self.request is None or self.is_decoding:
            return cache
        is_committed = self.written_length <= self.committed_length
        lengths = ((layer_count, length),) if is_committed else cache.retained_lengths
        return TrustedCache(self.sequence_id, cache.committed_length, lengths, length)

    def enter_state(self, state: SequenceState) -> None:
        if state is not self.state and (self.state, state) not in SEQUENCE_TRANSITIONS:
            raise SequenceStateError(
                f"request {self.request_id!r} cannot change from state {self.state.value!r} "
                f"to {state.value!r}"
            )
        self.state = state
        if state is not SequenceState.PROMPT_ROUTE:
            self.pending_token_id = None

    def attach_reader(self, request: GenerationRequest) -> None:
        self.request, self.prompt_length = request, len(request.prompt_token_ids)
        self.reader, self.expiry_s = ReaderState.ATTACHED, math.inf

    def detach_reader(self, expiry_s: float) -> None:
        if self.reader is ReaderState.ATTACHED:
            self.reader = ReaderState.DETACHED
        self.expiry_s = expiry_s

    def set_prefix(self, prefix: Prefix) -> None:
        self.prefix, self.prefix_length = prefix, sum(length for _, length in prefix)

    def get_token_ids(self, start: int, end: int) -> list[int]:
        assert self.request is not None
        offset = self.prompt_length
        if start >= offset:
            return self.output_token_ids[start - offset : end - offset]
        output = self.output_token_ids[: max(end - offset, 0)]
        return self.request.prompt_token_ids[start:end] + output

    def get_exit_layer(self, end: int, layer_count: int) -> int:
        """Return the end of the layers that lack an entry before the position `end`."""
        incomplete_ends = (end_layer for end_layer, length in self.retained_lengths if length < end)
        return max(incomplete_ends, default=layer_count)

    def issue_row(self, token_count: int, layer_count: int, token_ids: list[int]) -> Row:
        """Advance by `token_count` tokens, and append their ids to `token_ids`."""
        assert self.request is not None
        start, end = self.issued_length, self.issued_length + token_count
        self.issued_length, self.written_length = end, max(self.written_length, end)
        token_ids += self.get_token_ids(start, end)
        sampling = (self.sampling or self.request.sampling) if end == self.length else None
        exit_layer = layer_count if sampling else self.get_exit_layer(end, layer_count)
        token_index = len(self.output_token_ids)
        return Row(
            self.sequence_id, start, token_count, exit_layer, sampling, token_index, self.prefix
        )

    def commit_row(self, row: Row) -> None:
        self.committed_length = row.known_end
        if self.retained_lengths and all(
            length <= self.committed_length for _, length in self.retained_lengths
        ):
            self.retained_lengths = ()

    def rewind_cache(self, stage_lengths: list[tuple[int, int]], prompt_route_length: int) -> None:
        """Adopt the `(end_layer, length)` that each decode stage has after a fence.

        The sequence continues on the prompt route if that has `prompt_route_length` entries in
        all layers, and the decode route has no more. The arguments exclude `prefix_length`.
        """
        self.fenced_length = self.prefix_length + self.trusted_cache.max_length
        self.pending_token_id = None
        limit = self.length - 1 if self.request else self.length
        steps: list[tuple[int, int]] = []
        prompt_route_length += self.prefix_length
        for end_layer, own_length in stage_lengths:
            length = self.prefix_length + own_length
            if steps and steps[-1][1] == length:
                steps.pop()
            steps.append((end_layer, length))
        self.committed_length = min(limit, *(length for _, length in steps))
        stays_on_prompt_route = (
            min(limit, prompt_route_length) >= max(self.committed_length, self.prefix_length + 1)
            and self.length - self.committed_length > MAX_DECODE_ROW_TOKENS
        )
        if stays_on_prompt_route:
            self.committed_length = min(limit, prompt_route_length)
        self.enter_state(
            SequenceState.PROMPT_ROUTE if stays_on_prompt_route else SequenceState.DECODE_ROUTE
        )
        self.issued_length = self.written_length = self.committed_length
        has_unequal_lengths = (
            max(length for _, length in steps) > self.committed_length + MAX_DECODE_ROW_TOKENS
        )
        self.retained_lengths = tuple(steps) if has_unequal_lengths else ()
