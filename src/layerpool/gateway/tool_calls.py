"""Splits the text of an answer into content and tool calls, as it arrives."""

from __future__ import annotations

from dataclasses import dataclass
from typing import NamedTuple

from blake3 import blake3

from layerpool.gateway.text import find_partial_match
from layerpool.models.interface import Tokenizer
from layerpool.models.tool_formats import TOOL_CALL_FORMATS

CALL_ID_LENGTH = 9  # Mistral's templates reject any other length


@dataclass
class ToolCall:
    id: str
    name: str
    arguments: str = ""
    is_complete: bool = False


class CallDelta(NamedTuple):
    call_index: int
    is_first: bool
    arguments: str


def list_call_heads(tokenizer: Tokenizer, names: list[str]) -> dict[str, str]:
    """Map the text that precedes the arguments of a first call to the tool's name."""
    call_format = TOOL_CALL_FORMATS[tokenizer.tool_format]
    is_special = call_format.trigger in tokenizer.special_token_ids
    start = ("" if is_special else call_format.trigger) + call_format.opening
    return {start + name + call_format.arguments_prefix: name for name in names}


class AnswerParser:
    """The request's grammar guarantees the syntax of everything after a first call's head."""

    def __init__(self, request_id: str, call_heads: dict[str, str]) -> None:
        self.calls: list[ToolCall] = []
        self._request_id = request_id
        self._call_heads = call_heads
        self._held_text = ""
        self._open_brace_count = 0
        self._is_in_string = self._is_escaped = False

    @property
    def ends_with_call(self) -> bool:
        return bool(self.calls) and self.calls[-1].is_complete

    def parse_next(self, text: str, is_last: bool) -> tuple[str, list[CallDelta]]:
        """Return the content and the parts of calls that `text` adds."""
        if not self._call_heads:
            return text, []
        text, self._held_text = self._held_text + text, ""
        content, deltas = "", []
        while text:
            is_first = not self.calls or self.calls[-1].is_complete
            if is_first:
                start, end, name = self._find_head(text)
                if name is None:
                    if not self.calls:
                        offset = len(text)
                        if not is_last:
                            offset = find_partial_match(text, self._call_heads)
                        content, text = text[:offset], text[offset:]
                    self._held_text = text
                    break
                content += "" if self.calls else text[:start]
                text = text[end:]
                digest = blake3(f"{self._request_id}/{len(self.calls)}".encode()).hexdigest()
                self.calls.append(ToolCall(digest[:CALL_ID_LENGTH], name))
            arguments = self._read_arguments(text)
            deltas.append(CallDelta(len(self.calls) - 1, is_first, arguments))
            text = text[len(arguments) :]
        return content, deltas

    def _find_head(self, text: str) -> tuple[int, int, str | None]:
        """Return the start and the end of the first head in `text`, and its tool's name."""
        matches: list[tuple[int, int, str | None]] = []
        for head, name in self._call_heads.items():
            if self.calls:  # a later head follows the separator, and ends like a first one
                head = head[head.rindex('"name": "') :]
            if (offset := text.find(head)) >= 0:
                matches.append((offset, offset + len(head), name))
        return min(matches, default=(0, 0, None))

    def _read_arguments(self, text: str) -> str:
        """Add `text` to the last call, up to the end of its JSON object, and return that part."""
        call = self.calls[-1]
        for offset, character in enumerate(text):
            if self._is_in_string:
                self._is_in_string = self._is_escaped or character != '"'
                self._is_escaped = not self._is_escaped and character == "\\"
            elif character == '"':
                self._is_in_string = True
            elif character in "{}":
                self._open_brace_count += 1 if character == "{" else -1
                if self._open_brace_count == 0:
                    call.is_complete, text = True, text[: offset + 1]
                    break
        call.arguments += text
        return text
