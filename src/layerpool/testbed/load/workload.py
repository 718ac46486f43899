"""Seeded requests with a scenario's length distributions and key popularity."""

from __future__ import annotations

import math
import random
from dataclasses import dataclass
from itertools import accumulate

import numpy as np
from numpy.typing import NDArray

from layerpool.testbed.scenario import LengthDistribution, LoadTable

_LENGTH_BIAS_CANDIDATE_COUNT = 256


@dataclass(frozen=True)
class PlannedRequest:
    prompt: NDArray[np.int32]
    seed: int
    max_tokens: int
    key_index: int
    cancel_after_count: int | None = None  # the client closes the stream after this many tokens
    pause_after_count: int | None = None  # the client stops reading after this many tokens


class Workload:
    """Each `label` gives an independent sequence, so that timing does not change the requests."""

    def __init__(
        self, load: LoadTable, max_context_tokens: int, vocabulary_size: int, seed: int
    ) -> None:
        self._load = load
        self._max_context_tokens = max_context_tokens
        self._vocabulary_size = vocabulary_size
        self._seed = seed
        ranks = range(1, load.api_key_count + 1)
        self._key_weights = list(accumulate(rank**-load.api_key_zipf for rank in ranks))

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

        token_generator = np.random.default_rng(generator.getrandbits(64))
        return PlannedRequest(
            token_generator.integers(0, self._vocabulary_size, prompt_length, np.int32),
            generator.getrandbits(48),
            output_length,
            self.draw_key_index(generator) if key_index is None else key_index,
            draw_token_count(self._load.cancel_fraction),
            draw_token_count(self._load.slow_reader_fraction),
        )


def _draw_length(generator: random.Random, distribution: LengthDistribution) -> int:
    length = distribution.median * math.exp(generator.gauss(0, distribution.sigma))
    return max(1, min(int(length), distribution.max))
