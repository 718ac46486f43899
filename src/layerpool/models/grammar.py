"""Compiles grammars with llguidance, and computes the tokens that they allow."""

from __future__ import annotations

from collections.abc import Collection, Sequence
from functools import lru_cache
from types import SimpleNamespace

import llguidance
import numpy as np
from numpy.typing import NDArray

from layerpool.errors import LayerpoolError

CACHED_GRAMMAR_COUNT = 32
MAX_ERROR_LENGTH = 300


class GrammarError(LayerpoolError):
    """A grammar is invalid, or exceeds llguidance's limits."""


class GrammarMatcher:
    """The state of a grammar after some tokens. It depends on their bytes alone."""

    def __init__(
        self, matcher: llguidance.LLMatcher, vocabulary_size: int, final_token_ids: Sequence[int]
    ) -> None:
        self._matcher = matcher
        self._vocabulary_size = vocabulary_size
        self._final_token_ids = final_token_ids

    def consume_tokens(self, token_ids: list[int]) -> None:
        self._matcher.consume_tokens(token_ids)
        _check_matcher(self._matcher)

    def compute_mask(self) -> NDArray[np.uint8]:
        """Return one bit for each token id. A final token is allowed where the output may end."""
        mask = np.frombuffer(bytearray(self._matcher.compute_bitmask()), np.uint8)
        _check_matcher(self._matcher)
        mask[self._vocabulary_size // 8] &= (1 << self._vocabulary_size % 8) - 1
        is_accepting = self._matcher.is_accepting()
        for token_id in self._final_token_ids:
            bit = 1 << token_id % 8
            mask[token_id // 8] = mask[token_id // 8] & (0xFF ^ bit) | bit * is_accepting
        if not mask.any():
            raise GrammarError("no token of the vocabulary can continue the output")
        return mask


class GrammarCompiler:
    """Compilation releases the GIL. Creating this object holds it for 3 µs for each token."""

    def __init__(self, tokens: list[bytes], special_token_ids: Collection[int]) -> None:
        """`tokens` has the text of each id. A special token matches only `<[id]>` in a grammar."""
        self._vocabulary_size = len(tokens)
        # The end token is one past the vocabulary, as each request has its own final tokens.
        excluded_ids = {i for i, text in enumerate(tokens) if i in special_token_ids or not text}
        vocabulary = SimpleNamespace(
            tokens=[text or b"<unused>" for text in [*tokens, b""]],
            special_token_ids=[*sorted(excluded_ids), len(tokens)],
            eos_token_id=len(tokens),
            bos_token_id=None,
        )
        self._tokenizer = llguidance.LLTokenizer(llguidance.TokenizerWrapper(vocabulary))
        self._compile_grammar = lru_cache(CACHED_GRAMMAR_COUNT)(self._compile_uncached)

    def create_matcher(self, grammar: str, final_token_ids: Sequence[int]) -> GrammarMatcher:
        matcher = self._compile_grammar(grammar).deep_copy()
        return GrammarMatcher(matcher, self._vocabulary_size, final_token_ids)

    def _compile_uncached(self, grammar: str) -> llguidance.LLMatcher:
        limits = llguidance.LLParserLimits(verbose_errors=False)
        matcher = llguidance.LLMatcher(self._tokenizer, grammar, log_level=0, limits=limits)
        _check_matcher(matcher)
        return matcher


def _check_matcher(matcher: llguidance.LLMatcher) -> None:
    if matcher.is_error():
        message = matcher.get_error().partition("\n")[0]
        raise GrammarError(message.rpartition("JSON schema: ")[2][:MAX_ERROR_LENGTH])
