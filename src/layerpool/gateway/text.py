"""Turns output tokens into text. The result is a function of the token prefix alone."""

from __future__ import annotations

from typing import Literal

from layerpool.models.interface import Detokenizer

FinishReason = Literal["stop", "length"]


class OutputDecoder:
    """Applies end tokens, stop strings and the token limit.

    A resumed stream feeds a new decoder from index 0, so text that was held back at the time of
    the interruption is held back again.
    """

    def __init__(
        self,
        detokenizer: Detokenizer,
        max_tokens: int,
        end_token_ids: tuple[int, ...],
        stop_strings: list[str],
    ) -> None:
        self._detokenizer = detokenizer
        self._max_tokens = max_tokens
        self._end_token_ids = end_token_ids
        self._stop_strings = stop_strings
        self._held_text = ""
        self.token_count = 0
        self.finish_reason: FinishReason | None = None

    def decode_next(self, token_id: int) -> str:
        self.token_count += 1
        if token_id in self._end_token_ids:
            self.finish_reason = "stop"
            return self._held_text
        text = self._detokenizer.decode_next(token_id)
        if self.token_count >= self._max_tokens:
            self.finish_reason = "length"
        return self._apply_stop_strings(self._held_text + text) if self._stop_strings else text

    def _apply_stop_strings(self, text: str) -> str:
        matches = [offset for stop in self._stop_strings if (offset := text.find(stop)) >= 0]
        if matches:
            self.finish_reason = "stop"
            return text[: min(matches)]
        if self.finish_reason is not None:
            return text
        held_offset = min(_find_partial_match(text, stop) for stop in self._stop_strings)
        self._held_text = text[held_offset:]
        return text[:held_offset]


def _find_partial_match(text: str, stop: str) -> int:
    """Return the offset of the longest suffix of `text` that is a prefix of `stop`."""
    offset = text.find(stop[0], max(len(text) - len(stop), 0))
    while offset >= 0 and not stop.startswith(text[offset:]):
        offset = text.find(stop[0], offset + 1)
    return len(text) if offset < 0 else offset
