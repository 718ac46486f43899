r"""Finds the tokens whose escape could only spell a printable ASCII character that needs none.

A model whose first choice is masked often takes the backslash, and then writes each letter of a
key that it did not expect as `\u0061`, until `max_tokens`.
"""

from __future__ import annotations

import re

import llguidance
import numpy as np
from numpy.typing import NDArray

_OPEN_ESCAPE_PATTERN = re.compile(rb"[^\\]*\\(u0{0,2}|)")
# What follows the backslash in the escapes of all other characters.
_ESSENTIAL_ESCAPE_STARTS = [
    *"n\"\\'bfrt",
    *(f"{prefix}{digit}" for prefix in ("u", "u0") for digit in "123456789abcdef"),
    *(f"u00{digit}" for digit in "0189abcdef"),
]


class EscapeIndex:
    def __init__(self, tokens: list[bytes], tokenizer: llguidance.LLTokenizer) -> None:
        self._tokens = tokens
        continuations = {
            prefix.encode(): [
                tokenizer.greedy_tokenize(start.removeprefix(prefix))
                for start in _ESSENTIAL_ESCAPE_STARTS
                if start.startswith(prefix)
            ]
            for prefix in ("", "u", "u0", "u00")
        }
        self._continuations = {  # by the id of a token that ends in an open escape
            token_id: continuations[match[1]]
            for token_id, text in enumerate(tokens)
            if b"\\" in text and (match := _OPEN_ESCAPE_PATTERN.fullmatch(text))
        }
        self._token_ids = np.array(list(self._continuations), np.int64)

    def list_candidates(self, mask: NDArray[np.uint8], output_token_ids: list[int]) -> list[int]:
        """Return the tokens of `mask` that open an escape after `output_token_ids`."""
        backslash_count = 0
        for token_id in reversed(output_token_ids):
            text = self._tokens[token_id]
            backslash_count += len(text) - len(text.rstrip(b"\\"))
            if text.rstrip(b"\\"):
                break
        if backslash_count % 2:  # the next backslash completes an escape
            return []
        is_allowed = mask[self._token_ids // 8] >> self._token_ids % 8 & 1
        candidate_ids: list[int] = self._token_ids[is_allowed == 1].tolist()
        return candidate_ids

    def list_redundant(self, candidate_ids: list[int], matcher: llguidance.LLMatcher) -> list[int]:
        return [
            token_id
            for token_id in candidate_ids
            if not any(
                matcher.validate_tokens([token_id, *continuation]) > len(continuation)
                for continuation in self._continuations[token_id]
            )
        ]
