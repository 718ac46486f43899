"""An llguidance matcher whose success does not depend on the state of its lexer's cache.

The lexer builds its states on demand and never frees one. Only a mask renews its fuel, and the
errors of both limits are permanent. So this class rebuilds the matcher from its tokens.
"""

from __future__ import annotations

import copy
from collections.abc import Callable
from typing import TypeVar

import llguidance

from layerpool.models.json_grammar import create_library_matcher

Result = TypeVar("Result")


class ReplayingMatcher:
    """After each call, `matcher` has the error that a rebuild did not remove, if any."""

    def __init__(self, tokenizer: llguidance.LLTokenizer, source: str) -> None:
        self.matcher = create_library_matcher(tokenizer, source)
        self._tokenizer = tokenizer
        self._source = source
        self.token_ids: list[int] = []
        self._mask_count = 0  # of consecutive indexes from 0

    def create_copy(self) -> ReplayingMatcher:
        """Return a copy of this matcher.

        The copy shares the lexer's cache, whose limits a rebuild of either one lifts.
        """
        state = copy.copy(self)
        state.matcher, state.token_ids = self.matcher.deep_copy(), self.token_ids[:]
        return state

    def consume_tokens(self, token_ids: list[int]) -> None:
        if not self.matcher.is_error():
            self.token_ids += token_ids
            if not self.matcher.consume_tokens(token_ids):
                self._rebuild_matcher()

    def compute_bitmask(
        self, query: Callable[[llguidance.LLMatcher], Result]
    ) -> tuple[Result, bytes]:
        """Return the result of `query`, which must consume no token, and the mask."""
        was_error = self.matcher.is_error()
        result = self._compute_with_rebuild(query)
        if self.matcher.is_error() and not was_error and self._mask_count < len(self.token_ids):
            self._replay_masks()
            result = self._compute_with_rebuild(query)
        self._mask_count += self._mask_count == len(self.token_ids)
        return result

    def _compute_with_rebuild(
        self, query: Callable[[llguidance.LLMatcher], Result]
    ) -> tuple[Result, bytes]:
        """Return the result of `query` and the mask, with a rebuild if a limit is reached.

        The mask comes last, as it also reports a limit that `query` has reached.
        """
        was_error = self.matcher.is_error()
        result = query(self.matcher), self.matcher.compute_bitmask()
        if self.matcher.is_error() and not was_error and self.token_ids:
            self._rebuild_matcher()
            result = query(self.matcher), self.matcher.compute_bitmask()
        return result

    def _replay_masks(self) -> None:
        """Repeat an uninterrupted sequence, in which each mask builds states for later ones."""
        token_ids, self.token_ids = self.token_ids, []
        self._rebuild_matcher()
        for token_id in token_ids:
            self._compute_with_rebuild(lambda matcher: None)
            self.consume_tokens([token_id])
        self._mask_count = len(token_ids)

    def _rebuild_matcher(self) -> None:
        self.matcher = create_library_matcher(self._tokenizer, self._source, self.token_ids)
