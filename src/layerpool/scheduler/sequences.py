"""The leader's record of one request."""

from __future__ import annotations

from dataclasses import dataclass, field
from enum import IntEnum
from typing import NamedTuple

from layerpool.models.interface import BLOCK_TOKEN_COUNT, SamplingParameters
from layerpool.protocol.messages import Prefix, RetainedLengths, Row, TrustedCache
from layerpool.protocol.requests import GenerationRequest

MAX_DECODE_ROW_TOKENS = 32
"""A running sequence this close to its end is served as a decode, ahead of all prefill."""

GROWTH_RESERVE_TOKENS = 48


class ServiceClass(IntEnum):
    """Each class is prefilled before the next. A replay has, or may have, sent a token."""

    LOW_USAGE_KEY = (
        -1
    )  # an interactive sequence that a dominant API key's streams have kept waiting
    REPLAY = 0
    INTERACTIVE = 1
    BATCH_REPLAY = 2
    BATCH = 3


class Priority(NamedTuple):
    """Lower values go first."""

    service_class: ServiceClass = ServiceClass.INTERACTIVE
    tag: float = 0.0


@dataclass(eq=False, slots=True)
class Sequence:
    """Prefill, decode and replay are one operation: compute the tokens past `issued_length`."""

    request_id: str
    request: GenerationRequest | None  # None if adopted from a previous leader and not claimed yet
    output_token_ids: list[int]
    prompt_length: int = 0
    sequence_id: int = 0  # 0 until admitted; new after each preemption
    committed_length: int = 0  # cache entries that an owner of every layer has
    issued_length: int = 0  # including microbatches in flight
    last_microbatch_id: int = 0  # of its newest token; negative if a previous leader committed it
    retained_lengths: RetainedLengths = ()
    fenced_length: int = 0  # the most entries that a worker kept at the last fence
    priority: Priority = Priority()  # noqa: RUF009
    needs_handover: bool = False  # only the prompt route is known to have the issued prefix
    # A revoked prompt route may have written past `committed_length`, so it needs a new id.
    is_interrupted: bool = False
    arrival_s: float = 0.0
    last_progress_s: float = 0.0  # the time of its newest token, or of its first attachment
    first_overtaker_id: int = 0  # the next sequence id when it first lacked memory as queue head
    expiry_s: float | None = None  # set while no client reads it
    # Other sequences' blocks. All lengths above include them. Tentative until it is admitted.
    prefix: Prefix = ()
    prefix_length: int = 0
    cached_token_count: int = 0  # `prefix_length` when the first token was generated
    adopted_api_key_id: str = ""  # from the previous leader's log
    unpinned_token_count: int = 0  # of a tentative prefix: what no admitted sequence reads yet
    block_hashes: list[bytes] = field(default_factory=list)
    # For a request with sampling options: the parameters of one token index, or of all with None.
    sampling: SamplingParameters | None = None
    sampling_index: int | None = -1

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
        return self.sampling_index not in (None, len(self.output_token_ids))

    @property
    def is_detached(self) -> bool:
        return self.expiry_s is not None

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
        """The position from which the decode route computes; it samples after the last token.

        The prompt route stays out of the layers in `trusted_lengths`.
        """
        if self.is_interrupted:
            return self.committed_length
        return min([self.length - 1, *(length for _, length in self.trusted_lengths[1:])])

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
        index = max((i for i, (_, length) in enumerate(steps) if length < min_length), default=0)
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
            lengths = tuple((end, max(n - offset, 0)) for end, n in self.trusted_lengths)
        return TrustedCache(self.sequence_id, self.committed_length - offset, lengths)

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
        self.issued_length = end
        token_ids += self.get_token_ids(start, end)
        sampling = (self.sampling or self.request.sampling) if end == self.length else None
        exit_layer = layer_count if sampling else self.get_exit_layer(end, layer_count)
        token_index = len(self.output_token_ids)
        return Row(
            self.sequence_id, start, token_count, exit_layer, sampling, token_index, self.prefix
        )

    def commit_row(self, row: Row) -> None:
        self.committed_length = row.start_position + row.token_count
        if self.retained_lengths and all(
            length <= self.committed_length for _, length in self.retained_lengths
        ):
            self.retained_lengths = ()

    def mark_replay(self) -> None:
        """Replays go before new requests, shortest first, so streams resume one by one."""
        service_class = ServiceClass.BATCH_REPLAY if self.is_batch else ServiceClass.REPLAY
        self.priority = Priority(service_class, self.length - self.committed_length)

    def rewind_cache(self, stage_lengths: list[tuple[int, int]], prompt_route_length: int) -> None:
        """Adopt the `(end_layer, length)` that each decode stage has after a fence.

        The sequence continues on the prompt route if that has `prompt_route_length` entries in
        all layers, and the decode route has no more. The arguments exclude `prefix_length`.
        """
        self.is_interrupted = False
        self.fenced_length = self.prefix_length + self.trusted_cache.max_length
        limit = self.length - 1 if self.request else self.length
        steps: list[tuple[int, int]] = []
        prompt_route_length += self.prefix_length
        for end_layer, own_length in stage_lengths:
            length = self.prefix_length + own_length
            if steps and steps[-1][1] == length:
                steps.pop()
            steps.append((end_layer, length))
        self.committed_length = min(limit, *(length for _, length in steps))
        self.needs_handover = (
            min(limit, prompt_route_length) >= max(self.committed_length, self.prefix_length + 1)
            and self.length - self.committed_length > MAX_DECODE_ROW_TOKENS
        )
        if self.needs_handover:
            self.committed_length = min(limit, prompt_route_length)
        self.issued_length = self.committed_length
        has_unequal_lengths = (
            max(n for _, n in steps) > self.committed_length + MAX_DECODE_ROW_TOKENS
        )
        self.retained_lengths = tuple(steps) if has_unequal_lengths else ()
