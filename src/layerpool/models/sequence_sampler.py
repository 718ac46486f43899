"""Derives each token's sampling parameters from a request's options and its earlier tokens."""

from __future__ import annotations

import contextlib
import copy
import zlib
from collections import Counter
from collections.abc import Sequence

import msgspec
import numpy as np

from layerpool.models.grammar import GrammarError
from layerpool.models.interface import (
    ByteArray,
    Model,
    RowOptions,
    SamplingOptions,
    SamplingParameters,
)

MASK_COMPRESSION_LEVEL = 1


class SequenceSampler:
    """Its state is a function of the tokens, so any process can rebuild it."""

    def __init__(
        self,
        model: Model,
        parameters: SamplingParameters,
        options: SamplingOptions,
        prompt_token_ids: list[int],
        final_token_ids: Sequence[int],
    ) -> None:
        """Raises `GrammarError`. With a grammar, this is too slow for an event loop."""
        vocabulary_size = model.manifest.vocabulary_size
        self.consumed_count = 0
        self._parameters = parameters
        self._options = options
        self._output_counts: Counter[int] = Counter()
        self._is_repeated = None
        self._repeated_mask = b""
        if options.repetition_penalty != 1:
            self._is_repeated = np.zeros(vocabulary_size, bool)
            self._is_repeated[prompt_token_ids] = True
        self._matcher = None
        self._mask: ByteArray | None = None  # the last one of `_matcher`
        if options.grammar is not None:
            compiler = model.tokenizer.load_grammar_compiler(vocabulary_size)
            self._matcher = compiler.create_matcher(options.grammar, final_token_ids)

    def create_parameters(self, output_token_ids: list[int]) -> SamplingParameters:
        """Return the parameters of the next token, or raise `GrammarError`.

        `output_token_ids` must start with those of the previous call.
        """
        self._consume_tokens(output_token_ids[self.consumed_count :])
        return self._compute_parameters()

    def create_draft_parameters(self, draft_token_ids: list[int]) -> list[SamplingParameters]:
        """Return the parameters after each token of a draft that continues the last output.

        They end before the first token after which a grammar fails. The state does not change.
        """
        if not draft_token_ids:
            return []
        sampler, results = copy.copy(self), []
        sampler._output_counts = self._output_counts.copy()
        sampler._is_repeated = copy.copy(self._is_repeated)
        sampler._matcher = self._matcher and self._matcher.create_copy()
        with contextlib.suppress(GrammarError):
            for token_id in draft_token_ids:
                if (
                    sampler._mask is not None
                    and not sampler._mask[token_id // 8] >> token_id % 8 & 1
                ):
                    break
                sampler._consume_tokens([token_id])
                results.append(sampler._compute_parameters())
        return results

    def _compute_parameters(self) -> SamplingParameters:
        options = self._options
        allowed_mask = fallback_mask = b""
        if self._matcher is not None:
            mask = self._mask = self._matcher.compute_mask()
            allowed_mask = zlib.compress(mask.data, MASK_COMPRESSION_LEVEL)
            if (fallback := self._matcher.compute_fallback_mask(mask)) is not None:
                fallback_mask = zlib.compress(fallback.data, MASK_COMPRESSION_LEVEL)
        biased_token_ids, biases = self._compute_biases()
        row_options = RowOptions(
            allowed_mask=allowed_mask,
            top_logprob_count=options.top_logprob_count,
            min_p=options.min_p,
            biased_token_ids=biased_token_ids,
            biases=biases,
            repetition_penalty=options.repetition_penalty,
            repeated_mask=self._repeated_mask,
            fallback_mask=fallback_mask,
        )
        return msgspec.structs.replace(self._parameters, row_options=row_options)

    def _consume_tokens(self, token_ids: list[int]) -> None:
        self.consumed_count += len(token_ids)
        if self._options.presence_penalty or self._options.frequency_penalty:
            self._output_counts.update(token_ids)
        if self._matcher is not None and token_ids:
            self._matcher.consume_tokens(token_ids)
        is_repeated = self._is_repeated
        if is_repeated is not None and not (self._repeated_mask and is_repeated[token_ids].all()):
            is_repeated[token_ids] = True
            bits = np.packbits(is_repeated, bitorder="little")
            self._repeated_mask = zlib.compress(bits.data, MASK_COMPRESSION_LEVEL)

    def _compute_biases(self) -> tuple[bytes, bytes]:
        """Return the encoded token ids and their logit biases.

        A token id can occur twice: once for its penalties, and once for `logit_bias`.
        """
        options, counts = self._options, self._output_counts
        if not counts and not options.logit_bias:
            return b"", b""
        penalties = np.fromiter(counts.values(), np.float64, len(counts))
        penalties = penalties * options.frequency_penalty + options.presence_penalty
        biases = np.concatenate([-penalties, list(options.logit_bias.values())])
        token_ids = np.array([*counts, *options.logit_bias], "<i4")
        return token_ids.tobytes(), biases.astype("<f4").tobytes()
