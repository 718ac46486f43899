"""The forms in which models write tool calls. The grammar and the parser both derive from them.

A pattern is literal text, in which a space stands for optional whitespace. `$name` is a tool's
name, `$arguments` is its JSON object, and `$id` is a call id, which is discarded.
`($keywords)` stands for the arguments in Python's syntax.
"""

from __future__ import annotations

import re
from dataclasses import dataclass

NAME, ARGUMENTS, CALL_ID, SPACE = "$name", "$arguments", "$id", " "
KEYWORDS = "$keywords)"  # only the parenthesis shows where the arguments end

# llguidance and Python read these alike. Unbounded whitespace could last until `max_tokens`.
WHITESPACE_REGEX = r"(?:[ ]{1,2}|[ ]?(?:\r?\n){1,3}(?:[ ]{0,16}|\t{0,4}))"
CALL_ID_REGEX = r"[A-Za-z0-9_-]{1,64}"

_LEXEME_PATTERN = re.compile(r'"[^"]*"|<[^>]*>|\[[A-Z_/]+\]|\$name\S*\(|\$keywords\)|\$[a-z]+|.')


@dataclass(frozen=True)
class CallForm:
    """The calls of one answer are `opening CALL (separator CALL)* ending`."""

    opening: str
    calls: tuple[str, ...]  # the alternatives for CALL
    separators: tuple[str, ...]
    ending: str
    # A reserved opening starts a call anywhere in a text. Any other also occurs in ordinary
    # answers, so it starts a call only at the start of one, and only with a tool's name.
    is_reserved: bool = True


_NAME_FIRST = '"name": "$name", "arguments": $arguments'
_NAME_LAST = '"arguments": $arguments, "name": "$name"'
_HERMES_CALLS = (_NAME_FIRST, _NAME_LAST)
_MISTRAL_CALLS = (
    _NAME_FIRST,
    f'{_NAME_FIRST}, "id": "$id"',
    f'"id": "$id", {_NAME_FIRST}',
    _NAME_LAST,
)
_LLAMA_CALL = '"name": "$name", "parameters": $arguments'
_LLAMA_CALLS = (_LLAMA_CALL, f'"type": "function", {_LLAMA_CALL}')
_LLAMA_SEPARATORS = (" }; {", " } {")
_LLAMA_TAG_CALLS = ("<function=$name> $arguments </function>",)
_PYTHON_CALLS = ("$name($keywords)",)

DEFAULT_TOOL_FORMAT = "hermes"
TOOL_CALL_FORMATS = {
    "hermes": (
        CallForm(
            "<tool_call> {", _HERMES_CALLS, (" } </tool_call> <tool_call> {",), " } </tool_call>"
        ),
        CallForm(
            "<tool_call> [ {",
            _HERMES_CALLS,
            (" }, {", " } ] </tool_call> <tool_call> [ {"),
            " } ] </tool_call>",
        ),
    ),
    "mistral": (
        CallForm("[TOOL_CALLS] [ {", _MISTRAL_CALLS, (" }, {", " } ] [TOOL_CALLS] [ {"), " } ]"),
    ),
    "mistral-args": (
        CallForm(
            "[TOOL_CALLS]",
            ("$name[ARGS] $arguments", "$name[CALL_ID]$id[ARGS] $arguments"),
            (" [TOOL_CALLS]",),
            "",
        ),
    ),
    "llama": (
        CallForm("{", _LLAMA_CALLS, _LLAMA_SEPARATORS, " }", is_reserved=False),
        CallForm(
            "<|python_tag|> {",
            (*_LLAMA_CALLS, _NAME_FIRST),
            (*_LLAMA_SEPARATORS, " }; <|python_tag|> {"),
            " }",
        ),
        CallForm("", _LLAMA_TAG_CALLS, ("",), "", is_reserved=False),
        CallForm("<|python_tag|>", _LLAMA_TAG_CALLS, ("",), ""),
        CallForm("[", _PYTHON_CALLS, (",",), " ]", is_reserved=False),
        CallForm("<|python_tag|> [", _PYTHON_CALLS, (",",), " ]"),
        CallForm("<|python_tag|>", ("$name.call($keywords)",), (";", " <|python_tag|>"), ""),
    ),
}


def split_pattern(*patterns: str) -> list[str]:
    """Return the lexemes of `patterns`, which optional whitespace separates."""
    return _LEXEME_PATTERN.findall(SPACE.join(filter(None, patterns)))


def split_call(*patterns: str) -> tuple[list[str], list[str]]:
    """Return the lexemes before and after the arguments, without the whitespace before them."""
    lexemes = split_pattern(*patterns)
    index = lexemes.index(KEYWORDS if KEYWORDS in lexemes else ARGUMENTS)
    return lexemes[: index - (lexemes[index - 1] == SPACE)], lexemes[index + 1 :]
