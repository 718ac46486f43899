"""Incremental decoding whose pieces add up to the tokenizer's decoding of prompt and output."""

from __future__ import annotations

from collections.abc import Callable, Container, Sequence

import tokenizers

REPLACEMENT_CHARACTER = "\ufffd"
CONTEXT_TOKEN_COUNT = 4  # a UTF-8 character spans at most four tokens
MAX_WINDOW_TOKEN_COUNT = 12


class StreamDetokenizer:
    """Implements `Detokenizer`.

    It decodes a window of recent tokens, and holds back the two kinds of text that a later token
    can change. One is a final replacement character. The other is a run of byte-fallback tokens,
    all of which become replacement characters if any part of the run is invalid UTF-8.

    `get_independent_text` returns a token's text if no other token can change it, or else "". The
    window is empty after such a token, and a run of them needs no decoding.
    """

    def __init__(
        self,
        tokenizer: tokenizers.CompiledTokenizer,
        special_token_ids: Container[int],
        fallback_token_ids: Container[int],
        get_independent_text: Callable[[int], str],
        prompt_token_ids: Sequence[int],
    ) -> None:
        self._tokenizer = tokenizer
        self._special_token_ids = special_token_ids
        self._fallback_token_ids = fallback_token_ids
        self._get_independent_text = get_independent_text
        self._window: list[int] = []
        context_count = 0
        for token_id in filter(self._has_text, reversed(prompt_token_ids)):
            self._window.append(token_id)
            context_count += token_id not in fallback_token_ids
            if context_count == CONTEXT_TOKEN_COUNT:
                break
        self._window.reverse()
        self._emitted_text = tokenizer.decode(self._window)  # of the window

    def decode_next(self, token_id: int) -> str:
        if text := self._get_independent_text(token_id):
            if self._window:
                text = self.decode_pending() + text
                self._window, self._emitted_text = [], ""
            return text
        if not self._has_text(token_id):
            return ""
        self._window.append(token_id)
        if token_id in self._fallback_token_ids:
            return ""
        text = self._tokenizer.decode(self._window)
        start = self._find_new_text(text)
        held_count = start < len(text) and text[-1] == REPLACEMENT_CHARACTER
        new_text = text[start : len(text) - held_count]
        if len(self._window) > MAX_WINDOW_TOKEN_COUNT:
            del self._window[:-CONTEXT_TOKEN_COUNT]
            text = self._tokenizer.decode(self._window)
        self._emitted_text = text[: len(text) - held_count]
        return new_text

    def decode_pending(self) -> str:
        text = self._tokenizer.decode(self._window)
        return text[self._find_new_text(text) :]

    def _has_text(self, token_id: int) -> bool:
        """A checkpoint's output head can have more rows than its tokenizer has tokens."""
        is_known = self._tokenizer.id_to_token(token_id) is not None
        return is_known and token_id not in self._special_token_ids

    def _find_new_text(self, text: str) -> int:
        """Return the offset in `text` that follows `_emitted_text`."""
        if self._emitted_text.endswith(REPLACEMENT_CHARACTER):
            # The output can complete a character that the prompt began.
            pairs = enumerate(zip(self._emitted_text, text, strict=False))
            return next((offset for offset, (a, b) in pairs if a != b), len(self._emitted_text))
        return len(self._emitted_text)
