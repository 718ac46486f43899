"""An llguidance matcher whose success does not depend on the state of its lexer's cache.

The lexer builds its states on demand and never frees one. Only a mask renews its fuel, and the
errors of both limits are permanent. So this class rebuilds the matcher from its tokens.
"""

from __future__ import annotations

from collections.abc import Sequence

import llguidance

from layerpool.models.json_grammar import create_library_matcher


class ReplayingMatcher:
    """After each call, `matcher` has the error that a rebuild did not remove, if any."""

    def __init__(self, tokenizer: llguidance.LLTokenizer, source: str) -> None:
        self.matcher = create_library_matcher(tokenizer, source)
        self._tokenizer = tokenizer
        self._source = source
        self._token_ids: list[int] = []
        self._mask_count = 0

    def consume_tokens(self, token_ids: list[int]) -> None:
        if not self.matcher.is_error():
            self._token_ids += token_ids
            if not self.matcher.consume_tokens(token_ids):
                self._rebuild_matcher()

    def compute_bitmask(self, candidate_ids: Sequence[int]) -> tuple[bytes, list[int]]:
        """Return the mask, and those of `candidate_ids` after which the output may end."""
        if self.matcher.is_error():
            return b"", []
        result = self._compute_with_rebuild(candidate_ids)
        if self.matcher.is_error() and self._mask_count < len(self._token_ids):
            # Each mask of an uninterrupted sequence builds states for later ones, on its own fuel.
            token_ids, self._token_ids = self._token_ids, []
            self._rebuild_matcher()
            for token_id in token_ids:
                self._compute_with_rebuild(())
                self.consume_tokens([token_id])
                if self.matcher.is_error():
                    return b"", []
            self._mask_count = len(token_ids)
            result = self._compute_with_rebuild(candidate_ids)
        self._mask_count += 1
        return result

    def _compute_with_rebuild(self, candidate_ids: Sequence[int]) -> tuple[bytes, list[int]]:
        result = self._query_matcher(candidate_ids)
        if self.matcher.is_error() and self._token_ids:
            self._rebuild_matcher()
            result = self._query_matcher(candidate_ids)
        return result

    def _query_matcher(self, candidate_ids: Sequence[int]) -> tuple[bytes, list[int]]:
        """The mask comes last, as it also reports a limit that `validate_tokens` has reached."""
        matcher, end_token_id = self.matcher, self._tokenizer.eos_token
        closing_ids = [i for i in candidate_ids if matcher.validate_tokens([i, end_token_id]) == 2]
        return matcher.compute_bitmask(), closing_ids

    def _rebuild_matcher(self) -> None:
        self.matcher = create_library_matcher(self._tokenizer, self._source, self._token_ids)
