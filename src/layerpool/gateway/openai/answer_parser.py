"""Splits the text of an answer into reasoning, content and tool calls, as it arrives."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

import regex
from blake3 import blake3

from layerpool.gateway.http import ApiError
from layerpool.gateway.openai.text import remove_markers
from layerpool.models.answer_syntax import AnswerSyntax
from layerpool.models.exact_json import decode_exact_json, encode_exact_json
from layerpool.models.schemas.documents import normalize_schema
from layerpool.models.schemas.python_syntax import convert_keywords
from layerpool.models.schemas.validator_process import ValidationAbortedError, find_violation
from layerpool.transport.fair_executor import FairExecutor

CALL_ID_LENGTH = 9  # Mistral's templates reject any other length
CLASSIFIER_THREAD_COUNT = 4

_classifier_threads = FairExecutor(CLASSIFIER_THREAD_COUNT, "call-classifier")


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


@dataclass(slots=True)
class AnswerDelta:
    content: str = ""
    reasoning: str = ""
    calls: list[CallDelta] = field(default_factory=list)


class CallClassifier:
    """Decides once, for all parsers of an answer, whether a JSON object is a call or content."""

    def __init__(self, syntax: AnswerSyntax) -> None:
        self._syntax = syntax
        self._verdict: bool | None = None

    @property
    def needs_text(self) -> bool:
        return bool(self._syntax.argument_schemas) and self._verdict is None

    async def classify_answer(self, text: str, key_id: str) -> None:
        """Await this with the whole `text` before a parser gets its end. Raises `ApiError`."""
        parser = AnswerParser("", self._syntax, self)
        try:
            await _classifier_threads.run_call(key_id, partial(parser.parse_next, text, True))
        except ValidationAbortedError as error:
            raise ApiError(503, "generation_failed", str(error)) from None

    def is_call(self, text: str, head: regex.Match[str]) -> bool:
        """Return whether `text` is a tool call. This blocks, unless `classify_answer` has run."""
        if self._verdict is None:
            self._verdict = _is_call(text, head, self._syntax)
        return self._verdict


class AnswerParser:
    """The request's grammar guarantees the syntax of everything after a first call's head.

    Each state is a method that consumes `_text`, and returns whether the next state should run.
    """

    def __init__(
        self, request_id: str, syntax: AnswerSyntax, classifier: CallClassifier | None = None
    ) -> None:
        self.calls: list[ToolCall] = []
        self.has_call_head = False  # `calls` lacks a call until its name is known
        self._classifier = classifier or CallClassifier(syntax)
        self.has_reasoning = syntax.is_reasoning_open
        self.reasoning_token_count = 0
        self._request_id = request_id
        self._syntax = syntax
        self._state: Callable[[], bool] = self._parse_answer_start
        if syntax.reasoning_end:
            self._state = self._parse_reasoning if self.has_reasoning else self._parse_start
        self._text = ""
        self._is_last = False
        self._delta = AnswerDelta()
        self._strips_newlines = self.has_reasoning  # at the start of reasoning and of its answer
        self._scanner = _BracketScanner()
        self._is_first_delta = False
        self._buffered_arguments = ""

    @property
    def ends_with_call(self) -> bool:
        return bool(self.calls) and self.calls[-1].is_complete

    def parse_next(self, text: str, is_last: bool) -> AnswerDelta:
        """Return what the text of one more token adds."""
        self._text += text
        self._is_last, self._delta = is_last, AnswerDelta()
        while self._state():
            pass
        return self._delta

    def _parse_start(self) -> bool:
        match = self._find_match(self._syntax.reasoning_start, is_anchored=True)
        if match is None:
            self._state = self._parse_answer_start
        elif match.partial:
            return False
        else:
            self._take_text(match.end())
            self.has_reasoning = self._strips_newlines = True
            self._state = self._parse_reasoning
        return True

    def _parse_reasoning(self) -> bool:
        self.reasoning_token_count += 1
        match = self._find_match(self._syntax.reasoning_end)
        self._delta.reasoning = self._take_output(match.start() if match else len(self._text))
        if match is None or match.partial:
            return False
        self._take_text(len(match[0]))
        self._strips_newlines, self._state = True, self._parse_answer_start
        return True

    def _parse_answer_start(self) -> bool:
        match = self._find_match(self._syntax.initial_head, is_anchored=True)
        if match is not None and match.partial:
            return False
        if match is None or _get_name(match) not in ("", *self._syntax.tool_names):
            self._state = self._parse_content
        elif self._syntax.argument_schemas and match[0].lstrip().startswith("{"):
            self._state = self._parse_answer_or_call
        else:
            self._start_call(match)
        return True

    def _parse_answer_or_call(self) -> bool:
        """Wait for the whole text, then continue with a call or with content.

        Only the whole text shows whether it is an instance of the response format or a call.
        """
        if not self._is_last:
            return False
        match = self._find_match(self._syntax.initial_head, is_anchored=True)
        assert match is not None
        if self._classifier.is_call(self._text, match):
            self._start_call(match)
        else:
            self._state = self._parse_content
        return True

    def _parse_content(self) -> bool:
        match = self._find_match(self._syntax.head_after_text)
        self._delta.content = self._take_output(match.start() if match else len(self._text))
        if match is None or match.partial:
            return False
        self._start_call(match)
        return True

    def _parse_arguments(self) -> bool:
        if not self.calls[-1].arguments:
            self._text = self._text.lstrip()
        return self._add_arguments(self._take_text(self._scanner.find_end(self._text)))

    def _parse_keywords(self) -> bool:
        """Buffer Python's keyword arguments, and convert them to JSON at their end."""
        self._buffered_arguments += self._take_text(self._scanner.find_end(self._text))
        if not self._scanner.is_complete and not self._is_last:
            return self._add_arguments("")
        text, self._buffered_arguments = self._buffered_arguments, ""
        return self._add_arguments(convert_keywords(text))

    def _add_arguments(self, arguments: str) -> bool:
        """Return whether the call is complete."""
        call = self.calls[-1]
        call.arguments += arguments
        if arguments or self._is_first_delta:
            self._delta.calls.append(
                CallDelta(len(self.calls) - 1, self._is_first_delta, arguments)
            )
        self._is_first_delta, call.is_complete = False, self._scanner.is_complete
        if call.is_complete:
            self._state = self._parse_separator
        return call.is_complete

    def _parse_unnamed_call(self) -> bool:
        """Buffer a call's arguments until its name follows.

        A stream names a call in its first delta, so arguments wait for a name after them.
        """
        if not self._scanner.is_complete:
            self._buffered_arguments += self._take_text(self._scanner.find_end(self._text))
        match = self._find_match(self._syntax.name_after_arguments, is_anchored=True)
        if not self._scanner.is_complete or match is None or match.partial:
            return False
        self._start_call(match)
        self._text, self._buffered_arguments = self._buffered_arguments + self._text, ""
        return True

    def _parse_separator(self) -> bool:
        match = self._find_match(self._syntax.head_after_call)
        if match is None or match.partial:
            return False
        self._take_text(match.start())
        self._start_call(match)
        return True

    def _start_call(self, head: regex.Match[str]) -> None:
        """Consume `head`, with which `_text` starts, and begin a call."""
        self._take_text(len(head[0]))
        self.has_call_head = True
        self._scanner = _BracketScanner()
        if not (name := _get_name(head)):
            self._state = self._parse_unnamed_call
            return
        digest = blake3(f"{self._request_id}/{len(self.calls)}".encode()).hexdigest()
        self.calls.append(ToolCall(digest[:CALL_ID_LENGTH], name))
        self._is_first_delta, self._state = True, self._parse_arguments
        if head[0].endswith("("):
            self._scanner, self._state = _BracketScanner("()"), self._parse_keywords
            self._scanner.find_end("(")

    def _find_match(self, expression: str, is_anchored: bool = False) -> regex.Match[str] | None:
        """Return the first match in `_text`, or a partial one that later text may complete."""
        if not expression:
            return None
        function = regex.match if is_anchored else regex.search
        return function(expression, self._text, partial=not self._is_last)

    def _take_text(self, length: int) -> str:
        text, self._text = self._text[:length], self._text[length:]
        return text

    def _take_output(self, length: int) -> str:
        text = self._take_text(length)
        if self._syntax.marker_token_ids:
            text = remove_markers(text)
        if self._strips_newlines:
            text = text.lstrip("\r\n")
            self._strips_newlines = not text
        return text


class _BracketScanner:
    """Finds the end of a JSON object, or of Python's arguments, in a text that arrives in parts."""

    def __init__(self, brackets: str = "{}") -> None:
        self.is_complete = False
        self._brackets = brackets
        self._depth = 0
        self._quote = ""  # of the open string
        self._is_escaped = False

    def find_end(self, text: str) -> int:
        """Return the length of the prefix of `text` that is within the brackets."""
        for offset, character in enumerate(text):
            if self._quote:
                if character == self._quote and not self._is_escaped:
                    self._quote = ""
                self._is_escaped = not self._is_escaped and character == "\\"
            elif character in "\"'":
                self._quote = character
            elif character in self._brackets:
                self._depth += 1 if character == self._brackets[0] else -1
                if self._depth == 0:
                    self.is_complete = True
                    return offset + 1
        return len(text)


def contains_call(syntax: AnswerSyntax, text: str) -> bool:
    """Return whether a call's arguments have started in `text`, which is a prefix of an answer."""
    parser = AnswerParser("", syntax)
    parser.parse_next(text, is_last=False)
    return parser.has_call_head


def _get_name(head: regex.Match[str]) -> str:
    """Return "" for a head whose name follows the arguments."""
    return head.groupdict().get("name") or ""


def _is_call(text: str, head: regex.Match[str], syntax: AnswerSyntax) -> bool:
    """Return whether `text` is a tool call rather than an answer.

    `text` starts with `head`, and the grammar has admitted it as an answer or as calls.
    """
    end = head.end() + _BracketScanner().find_end(text[head.end() :])
    ending = "".join(text[end:].split())
    if ending != "}":
        return ending.startswith(("};", "}{"))  # only a call has a separator
    answer_schema = syntax.preferred_answer_schema
    if answer_schema is not None and _is_instance(text, answer_schema):
        return False
    return _is_instance(text[head.end() : end], syntax.argument_schemas[_get_name(head)])


def _is_instance(text: str, schema: str) -> bool:
    document = normalize_schema(decode_exact_json(schema))
    return find_violation(encode_exact_json(document).decode(), text) is None
