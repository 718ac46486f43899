"""Seeded requests with a scenario's length distributions and key popularity."""

from __future__ import annotations

import math
import random
from collections.abc import Sequence
from dataclasses import dataclass, replace
from itertools import accumulate

import numpy as np
from numpy.typing import NDArray

from layerpool.testbed.scenario import DurationDistribution, LengthDistribution, LoadTable

_LENGTH_BIAS_CANDIDATE_COUNT = 256


@dataclass(frozen=True)
class PlannedRequest:
    prompt: NDArray[np.int32]
    seed: int
    max_tokens: int
    key_index: int
    cancel_after_count: int | None = None  # the client closes the stream after this many tokens
    pause_after_count: int | None = None  # the client stops reading after this many tokens


@dataclass
class Conversation:
    key_index: int
    remaining_turn_count: int
    history: NDArray[np.int32]  # the shared prefix, and all earlier prompts and outputs

    def record_turn(self, request: PlannedRequest, output_token_ids: Sequence[int]) -> None:
        self.history = np.concatenate([request.prompt, np.array(output_token_ids, np.int32)])
        self.remaining_turn_count -= 1


class Workload:
    """Each `label` gives an independent sequence, so that timing does not change the requests."""

    def __init__(
        self, load: LoadTable, max_context_tokens: int, vocabulary_size: int, seed: int
    ) -> None:
        self.has_conversations = load.turn_count is not None
        self._load = load
        self._max_context_tokens = max_context_tokens
        self._vocabulary_size = vocabulary_size
        self._seed = seed
        ranks = range(1, load.api_key_count + 1)
        self._key_weights = list(accumulate(rank**-load.api_key_zipf for rank in ranks))
        prefix_generator = self.create_generator("shared prefix")
        self._shared_prefix = self._draw_tokens(prefix_generator, load.shared_prefix_tokens)

    def create_generator(self, label: str) -> random.Random:
        return random.Random(f"{self._seed}/{label}")

    def draw_lengths(
        self,
        generator: random.Random,
        prompt_tokens: LengthDistribution | None = None,
        output_tokens: LengthDistribution | None = None,
    ) -> tuple[int, int]:
        """Return prompt and output lengths whose sum fits the context."""
        prompt_length = _draw_length(generator, prompt_tokens or self._load.prompt_tokens)
        output_length = _draw_length(generator, output_tokens or self._load.output_tokens)
        prompt_length = min(prompt_length, self._max_context_tokens - 1)
        return prompt_length, min(output_length, self._max_context_tokens - prompt_length)

    def draw_scaled_lengths(self, generator: random.Random, output_median: int) -> tuple[int, int]:
        """Return lengths of at most `output_median` at the median, in the scenario's proportion."""
        scale = min(output_median / self._load.output_tokens.median, 1.0)
        prompt_length, output_length = self.draw_lengths(generator)
        return math.ceil(scale * prompt_length), math.ceil(scale * output_length)

    def draw_steady_state_lengths(self, generator: random.Random) -> tuple[int, int]:
        """Return the context and the remaining output of a stream observed at a random time."""
        pairs = [self.draw_lengths(generator) for _ in range(_LENGTH_BIAS_CANDIDATE_COUNT)]
        prompt_length, output_length = generator.choices(pairs, [pair[1] for pair in pairs])[0]
        moved_count = generator.randrange(output_length)
        return prompt_length + moved_count, output_length - moved_count

    def draw_key_index(self, generator: random.Random) -> int:
        return generator.choices(range(len(self._key_weights)), cum_weights=self._key_weights)[0]

    def draw_request(
        self,
        generator: random.Random,
        lengths: tuple[int, int],
        key_index: int | None = None,
        has_interruptions: bool = True,
    ) -> PlannedRequest:
        """`has_interruptions=False` excludes cancellation and slow reading."""
        prompt_length, output_length = lengths

        def draw_token_count(fraction: float) -> int | None:
            if generator.random() >= fraction or not has_interruptions or output_length < 2:
                return None
            return generator.randrange(1, output_length)

        return PlannedRequest(
            self._draw_tokens(generator, prompt_length),
            generator.getrandbits(48),
            output_length,
            self.draw_key_index(generator) if key_index is None else key_index,
            draw_token_count(self._load.cancel_fraction),
            draw_token_count(self._load.slow_reader_fraction),
        )

    def draw_conversation(self, generator: random.Random) -> Conversation:
        assert self._load.turn_count is not None
        turn_count = _draw_length(generator, self._load.turn_count)
        return Conversation(self.draw_key_index(generator), turn_count, self._shared_prefix)

    def draw_steady_state_conversation(self, generator: random.Random) -> Conversation:
        """Return a conversation at a uniformly drawn turn. Its history is random tokens."""
        conversation = self.draw_conversation(generator)
        for _ in range(generator.randrange(conversation.remaining_turn_count)):
            if request := self.draw_turn(generator, conversation, self.draw_lengths(generator)):
                conversation.record_turn(
                    request, self._draw_tokens(generator, request.max_tokens).tolist()
                )
        return conversation

    def draw_turn(
        self, generator: random.Random, conversation: Conversation, lengths: tuple[int, int]
    ) -> PlannedRequest | None:
        """Return None if the conversation has ended, or if `lengths` would overflow the context.

        A first turn is shortened instead.
        """
        free_count = self._max_context_tokens - len(conversation.history)
        if conversation.history is self._shared_prefix:
            prompt_length = min(lengths[0], free_count - 1)
            lengths = prompt_length, min(lengths[1], free_count - prompt_length)
        if not conversation.remaining_turn_count or sum(lengths) > free_count:
            return None
        request = self.draw_request(generator, lengths, conversation.key_index)
        return replace(request, prompt=np.concatenate([conversation.history, request.prompt]))

    def draw_think_time_s(self, generator: random.Random) -> float:
        distribution = self._load.think_time_s
        return _draw_log_normal(generator, distribution) if distribution else 0.0

    def _draw_tokens(self, generator: random.Random, token_count: int) -> NDArray[np.int32]:
        token_generator = np.random.default_rng(generator.getrandbits(64))
        return token_generator.integers(0, self._vocabulary_size, token_count, np.int32)


def _draw_log_normal(
    generator: random.Random, distribution: LengthDistribution | DurationDistribution
) -> float:
    value = distribution.median * math.exp(generator.gauss(0, distribution.sigma))
    return min(value, distribution.max)


def _draw_length(generator: random.Random, distribution: LengthDistribution) -> int:
    return max(1, int(_draw_log_normal(generator, distribution)))
