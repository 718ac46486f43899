"""Turns output tokens into text. The result is a function of the token prefix alone."""

from __future__ import annotations

from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from typing import Literal

from layerpool.models.answer_syntax import get_marker
from layerpool.models.interface import Detokenizer

FinishReason = Literal["stop", "length"]

# Decoded text has no surrogates, so they can stand for special tokens.
_SURROGATES = range(0xD800, 0xE000)
_STOP_PLACEHOLDERS = _SURROGATES[:-16]  # the others are markers
_SURROGATE_REMOVAL = dict.fromkeys(_SURROGATES)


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
        stop_special_token_ids: Mapping[str, int] = {},
        marker_token_ids: Sequence[int] = (),
        text_stop_strings: Sequence[str] = (),
        contains_call: Callable[[str], bool] = lambda text: False,
    ) -> None:
        """`stop_special_token_ids` has, by content, the special tokens inside `stop_strings`.

        Each special token of `marker_token_ids` appears in the text as its marker.
        `text_stop_strings` apply unless `contains_call` is true for the text before their match.
        """
        self._detokenizer = detokenizer
        self._max_tokens = max_tokens
        self._end_token_ids = end_token_ids
        self._placeholders = {item: get_marker(i) for i, item in enumerate(marker_token_ids)}
        self._removals: dict[int, None] = {}
        token_stops = [*stop_strings, *text_stop_strings]
        contents = sorted(stop_special_token_ids, key=len, reverse=True)
        for content, placeholder in zip(contents, map(chr, _STOP_PLACEHOLDERS), strict=False):
            self._removals[ord(placeholder)] = None
            placeholder = self._placeholders.setdefault(
                stop_special_token_ids[content], placeholder
            )
            token_stops = [stop.replace(content, placeholder) for stop in token_stops]
        self._stop_strings = {*stop_strings, *text_stop_strings, *token_stops}
        request_stops = {*stop_strings, *token_stops[: len(stop_strings)]}
        self._text_stop_strings = self._stop_strings - request_stops
        self._contains_call = contains_call
        self._released_texts: list[str] = []  # while `_text_stop_strings` apply
        self._held_text = ""
        self._pending_placeholders: list[tuple[int, str]] = []  # by offset in the pending text
        self._decoded_length = self._text_offset = 0
        self.token_count = 0
        self.finish_reason: FinishReason | None = None

    def measure_text_offset(self) -> int:
        """Return the offset of the next token's first character, which follows any held text."""
        pending_text = self._detokenizer.decode_pending().rstrip("\N{REPLACEMENT CHARACTER}")
        self._text_offset = max(self._text_offset, self._decoded_length + len(pending_text))
        return self._text_offset

    def decode_next(self, token_id: int) -> str:
        self.token_count += 1
        text = ""
        if token_id in self._end_token_ids:
            self.finish_reason = "stop"
        else:
            text = self._detokenizer.decode_next(token_id)
            self._decoded_length += len(text)
            if self.token_count >= self._max_tokens:
                self.finish_reason = "length"
        if not self._stop_strings and not self._placeholders:
            return text + self._detokenizer.decode_pending() if self.finish_reason else text
        pending_text = self._detokenizer.decode_pending()
        if not self._placeholders:
            return self._apply_stop_strings(text, pending_text)
        text, pending_text = self._insert_placeholders(token_id, text, pending_text)
        return self._apply_stop_strings(text, pending_text).translate(self._removals)

    def _insert_placeholders(self, token_id: int, text: str, pending_text: str) -> tuple[str, str]:
        if token_id in self._placeholders:
            self._pending_placeholders.append((len(pending_text), self._placeholders[token_id]))
        for offset, placeholder in reversed(self._pending_placeholders):
            if text:
                text = text[:offset] + placeholder + text[offset:]
            else:
                pending_text = pending_text[:offset] + placeholder + pending_text[offset:]
        if text:
            self._pending_placeholders.clear()
        return text, pending_text

    def _apply_stop_strings(self, new_text: str, pending_text: str) -> str:
        text = self._held_text + new_text
        final_text = text + pending_text  # if the output ends at this token
        if self._text_stop_strings and (offsets := _find_matches(final_text, self._stop_strings)):
            answer = "".join(self._released_texts) + final_text[: min(offsets)]
            if self._contains_call(answer.translate(self._removals)):
                self._stop_strings -= self._text_stop_strings
                self._text_stop_strings = set()
        if offsets := _find_matches(final_text, self._stop_strings):
            self.finish_reason = "stop"
            return final_text[: min(offsets)]
        if self.finish_reason is not None:
            return final_text
        held_offset = _find_partial_match(text, self._stop_strings)
        self._held_text = text[held_offset:]
        if self._text_stop_strings:
            self._released_texts.append(text[:held_offset])
        return text[:held_offset]


def remove_markers(text: str) -> str:
    return text.translate(_SURROGATE_REMOVAL)


def _find_matches(text: str, patterns: Iterable[str]) -> list[int]:
    """Return the offset of the first match of each pattern that occurs in `text`."""
    return [offset for pattern in patterns if (offset := text.find(pattern)) >= 0]


def _find_partial_match(text: str, patterns: Collection[str]) -> int:
    """Return the offset of the longest suffix of `text` that is a prefix of a pattern.

    The caller releases the text before it, so each character is rejected only once.
    """
    for offset in range(len(text)):
        suffix = text[offset:]
        for pattern in patterns:
            if pattern.startswith(suffix):
                return offset
    return len(text)
