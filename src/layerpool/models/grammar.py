"""Compiles grammars with llguidance, and computes the tokens that they allow."""

from __future__ import annotations

import copy
from collections.abc import Collection, Sequence
from functools import lru_cache, partial
from types import SimpleNamespace

import llguidance
import numpy as np
from numpy.typing import NDArray

from layerpool.errors import LayerpoolError
from layerpool.models.escapes import EscapeIndex
from layerpool.models.json_grammar import (
    ExpandedGrammar,
    create_library_matcher,
    expand_grammar,
    name_tool,
    split_grammar,
)
from layerpool.models.replaying_matcher import ReplayingMatcher
from layerpool.models.schemas.python_syntax import convert_keywords
from layerpool.models.schemas.validation import InvalidSchemaError
from layerpool.models.schemas.validator_process import ValidationAbortedError, find_violation

CACHED_GRAMMAR_COUNT = 32
MAX_ERROR_LENGTH = 2000


class GrammarError(LayerpoolError):
    """A grammar is invalid or exceeds llguidance's limits, or a value violates its schema."""


class GrammarMatcher:
    """The state of a grammar after some tokens. It depends on their bytes alone."""

    def __init__(
        self,
        state: ReplayingMatcher,
        grammar: ExpandedGrammar,
        vocabulary_size: int,
        final_token_ids: Sequence[int],
        unescaped_mask: NDArray[np.uint8],
        escapes: EscapeIndex,
    ) -> None:
        self._version = grammar.version
        self._escapes = escapes
        self._unescaped_mask = unescaped_mask
        self._state = state
        self._validators = validators = grammar.validators
        self._validated_count = 0
        # Only the end of the output finishes a number that is the whole answer.
        self._may_end_in_number = any(item.tool_name is None for item in validators.values())
        self._vocabulary_size = vocabulary_size
        self._final_token_ids = final_token_ids

    def create_copy(self) -> GrammarMatcher:
        matcher = copy.copy(self)
        matcher._state = self._state.create_copy()
        return matcher

    def consume_tokens(self, token_ids: list[int]) -> None:
        self._state.consume_tokens(token_ids)
        _check_matcher(self._state.matcher)

    def compute_mask(self) -> NDArray[np.uint8]:
        """Return one bit for each token id. A final token is allowed where the output may end.

        That includes a final token that closes a complete call, such as `</tool_call>`.
        Raises `GrammarError` once a finished value violates its schema, so no output ends with one.
        """
        captures = self._state.matcher.get_captures()
        if violation := self._find_violation(captures[self._validated_count :]):
            raise GrammarError(violation)
        self._validated_count = len(captures)
        candidate_ids = self._final_token_ids if captures and self._version > 1 else ()
        closing_ids, bitmask = self._state.compute_bitmask(
            partial(self._list_closing_ids, candidate_ids)
        )
        matcher = self._state.matcher
        _check_matcher(matcher)
        mask = np.frombuffer(bytearray(bitmask), np.uint8)
        mask[self._vocabulary_size // 8] &= (1 << self._vocabulary_size % 8) - 1
        is_accepting = matcher.is_accepting()
        if is_accepting and not captures and self._may_end_in_number:
            ended = matcher.deep_copy()
            ended.consume_token(self._vocabulary_size)
            violation = self._find_violation(ended.get_captures())
            is_accepting = violation is None
        for token_id in self._final_token_ids:
            bit, is_allowed = 1 << token_id % 8, is_accepting or token_id in closing_ids
            mask[token_id // 8] = mask[token_id // 8] & (0xFF ^ bit) | bit * is_allowed
        if not mask.any():
            raise GrammarError(violation or "no token of the vocabulary can continue the output")
        return mask

    def compute_fallback_mask(self, mask: NDArray[np.uint8]) -> NDArray[np.uint8] | None:
        """Return `mask` without its redundant escapes, or None for `mask` itself.

        Stored requests keep their tokens: version 0 removes no escape, and version 1 every one.
        """
        if self._version == 0 or np.count_nonzero(mask) > len(mask) // 2:  # as in free text
            return None
        if self._version == 1:
            fallback = mask & self._unescaped_mask
        elif candidate_ids := self._escapes.list_candidates(mask, self._state.token_ids):
            fallback = mask.copy()
            query = partial(self._escapes.list_redundant, candidate_ids)
            for token_id in self._state.compute_bitmask(query)[0]:
                fallback[token_id // 8] ^= 1 << token_id % 8
            _check_matcher(self._state.matcher)
        else:
            return None
        return fallback if fallback.any() and not np.array_equal(fallback, mask) else None

    def _list_closing_ids(
        self, token_ids: Sequence[int], matcher: llguidance.LLMatcher
    ) -> list[int]:
        """Return those of `token_ids` whose text completes the output."""
        return [
            token_id
            for token_id in token_ids
            if matcher.validate_tokens([token_id, self._vocabulary_size]) == 2
        ]

    def _find_violation(self, captures: list[tuple[str, bytes]]) -> str | None:
        for name, text in captures:
            if name in self._validators:
                tool_name, schema_text, is_keywords = self._validators[name]
                value = convert_keywords(text.decode()) if is_keywords else text.decode()
                try:
                    violation = find_violation(schema_text, value)
                except ValidationAbortedError as error:
                    raise GrammarError(name_tool(tool_name, str(error))) from None
                if violation:
                    return name_tool(tool_name, f"invalid answer: {violation}"[:MAX_ERROR_LENGTH])
        return None


class GrammarCompiler:
    """Compilation releases the GIL. Creating this object holds it for 3 µs for each token."""

    def __init__(self, tokens: list[bytes], special_token_ids: Collection[int]) -> None:
        """`tokens` has the text of each id. A special token matches only `<[id]>` in a grammar."""
        self._vocabulary_size = len(tokens)
        # The end token is one past the vocabulary, as each request has its own final tokens.
        excluded_ids = {
            token_id
            for token_id, text in enumerate(tokens)
            if token_id in special_token_ids or not text
        }
        vocabulary = SimpleNamespace(
            tokens=[text or b"<unused>" for text in [*tokens, b""]],
            special_token_ids=[*sorted(excluded_ids), len(tokens)],
            eos_token_id=len(tokens),
            bos_token_id=None,
        )
        self._tokenizer = llguidance.LLTokenizer(llguidance.TokenizerWrapper(vocabulary))
        padding = [True] * (32 - len(tokens) % 32)  # llguidance's masks are 32-bit words
        is_unescaped = [b"\\" not in text for text in tokens]
        self._unescaped_mask = np.packbits(is_unescaped + padding, bitorder="little")
        self._escapes = EscapeIndex(tokens, self._tokenizer)
        self._expand_grammar = lru_cache(CACHED_GRAMMAR_COUNT)(expand_grammar)

    def create_matcher(self, grammar: str, final_token_ids: Sequence[int]) -> GrammarMatcher:
        """Compile anew: copies of a matcher share one lexer, and its limit on states."""
        try:
            expanded = self._expand_grammar(grammar)
        except InvalidSchemaError as error:
            raise GrammarError(str(error)) from None
        state = ReplayingMatcher(self._tokenizer, expanded.source)
        if state.matcher.is_error():
            for tool_name, part in split_grammar(grammar):
                part_source = expand_grammar(part).source
                _check_matcher(create_library_matcher(self._tokenizer, part_source), tool_name)
        _check_matcher(state.matcher)
        return GrammarMatcher(
            state,
            expanded,
            self._vocabulary_size,
            final_token_ids,
            self._unescaped_mask,
            self._escapes,
        )


def _check_matcher(matcher: llguidance.LLMatcher, tool_name: str | None = None) -> None:
    if matcher.is_error():
        message = matcher.get_error().partition("\n")[0]
        raise GrammarError(name_tool(tool_name, message[:MAX_ERROR_LENGTH]))
