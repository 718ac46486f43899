"""What a chat template accepts and writes, found by rendering small conversations."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass

import regex

from layerpool.models.answer_syntax import create_head_regex
from layerpool.models.chat_history import Messages
from layerpool.models.control_tokens import TokenizationError
from layerpool.models.interface import JsonObject
from layerpool.models.reasoning import REASONING_TAGS
from layerpool.models.tool_formats import TOOL_CALL_FORMATS

TOOL_DEFAULTS = {"description": "", "parameters": {"type": "object", "properties": {}}}

_TEXT, _OTHER_TEXT, _TOOL_NAME = "probe7301", "probe7302", "probe7303"
_CALL_ID = "call73040"
_TOOL = {"type": "function", "function": {"name": _TOOL_NAME, **TOOL_DEFAULTS, "description": "a"}}
_QUESTION = {"role": "user", "content": "question"}
_ANSWER = {"role": "assistant", "content": "answer"}
_SYSTEM = {"role": "system", "content": _TEXT}


@dataclass(frozen=True, kw_only=True)
class TemplateTraits:
    turn_ending: str  # the text after an assistant's content, or "" if that is unknown
    tool_format: str | None  # the key in `TOOL_CALL_FORMATS` of the calls that it writes
    writes_names: bool
    writes_system: bool
    writes_system_after_answer: bool  # also if the last message is not a user's
    writes_every_system: bool
    writes_system_alone: bool  # with the tools, in a conversation without another message
    accepts_repeated_roles: bool
    accepts_assistant_first: bool
    accepts_empty_answers: bool
    accepts_reasoning_alone: bool  # in an answer without content
    accepts_any_call_id: bool
    accepts_name_only_tools: bool  # without a description and parameters
    writes_parallel_calls: bool
    writes_text_with_calls: bool
    writes_result_names: bool
    split_tags: list[tuple[str, str]]  # the `REASONING_TAGS` at which it splits an answer
    split_tags_in_last_turn: list[tuple[str, str]]  # after the last user message


def probe_template(
    render: Callable[[Messages, list[JsonObject]], str], has_tools: bool
) -> TemplateTraits:
    tools = [_TOOL] if has_tools else []

    def try_render(*messages: JsonObject, tools: list[JsonObject] = tools) -> str:
        try:
            return render(list(messages), tools)
        except TokenizationError:
            return ""

    def writes_texts(*messages: JsonObject) -> bool:
        text = try_render(*messages)
        return _TEXT in text and _OTHER_TEXT in text

    def list_split_tags(*later_messages: JsonObject) -> list[tuple[str, str]]:
        contents = {tags: "{0}a{1}b{1}c".format(*tags) for tags in REASONING_TAGS}
        return [
            tags
            for tags, content in contents.items()
            if (text := try_render(_QUESTION, _ANSWER | {"content": content}, *later_messages))
            and content not in text
        ]

    call_text = try_render(_QUESTION, _create_calls(_TEXT))
    tool_format = _find_tool_format(call_text) if not tools or _TOOL_NAME in call_text else None
    result = {"role": "tool", "content": "result", "tool_call_id": _CALL_ID, "name": "name"}
    endings: list[Messages] = [[_ANSWER]]
    endings += [[_create_calls("name"), result]] if tool_format else []
    other_system = _SYSTEM | {"content": _OTHER_TEXT}
    system_text = try_render(_SYSTEM)
    writes_names = _TEXT in try_render(_QUESTION | {"name": _TEXT})
    named_result_text = try_render(_QUESTION, _create_calls("name"), result | {"name": _TEXT})
    assistant_first_text = try_render(_ANSWER, _QUESTION)
    user_answer = _ANSWER | {"role": "user"}
    empty_answer = _ANSWER | {"content": ""}
    user_first_text = try_render(user_answer, _QUESTION)
    writes_roles = try_render(_QUESTION, _ANSWER) != try_render(_QUESTION, user_answer)
    return TemplateTraits(
        turn_ending=try_render(_QUESTION, _ANSWER | {"content": _TEXT}, _QUESTION).partition(_TEXT)[
            2
        ],
        tool_format=tool_format,
        writes_names=writes_names,
        writes_system=_TEXT in try_render(_SYSTEM, _QUESTION),
        writes_system_after_answer=all(
            _TEXT in try_render(_SYSTEM, _QUESTION, *e) for e in endings
        ),
        writes_every_system=writes_texts(_SYSTEM, other_system, _QUESTION)
        and writes_texts(_SYSTEM, _QUESTION, _ANSWER, other_system, _QUESTION),
        writes_system_alone=_TEXT in system_text and (not tools or _TOOL_NAME in system_text),
        accepts_repeated_roles=bool(user_first_text and try_render(_QUESTION, _ANSWER, _ANSWER)),
        accepts_assistant_first=bool(assistant_first_text)
        and not (writes_roles and assistant_first_text == user_first_text),
        accepts_empty_answers=bool(try_render(_QUESTION, empty_answer, _QUESTION)),
        accepts_reasoning_alone=bool(
            try_render(_QUESTION, empty_answer | {"reasoning_content": _TEXT}, _QUESTION)
        ),
        accepts_any_call_id=bool(try_render(_QUESTION, _create_calls(_TEXT, call_id="call_" * 6))),
        accepts_name_only_tools=bool(
            try_render(_QUESTION, tools=[_TOOL | {"function": {"name": "a"}}])
        ),
        writes_parallel_calls=writes_texts(_QUESTION, _create_calls(_TEXT, _OTHER_TEXT)),
        writes_text_with_calls=writes_texts(
            _QUESTION, _create_calls(_TEXT) | {"content": _OTHER_TEXT}
        ),
        writes_result_names=not writes_names and _TEXT in named_result_text,
        split_tags=list_split_tags(_QUESTION),
        split_tags_in_last_turn=list_split_tags(),
    )


def _create_calls(*names: str, call_id: str = _CALL_ID) -> JsonObject:
    calls = [
        {"id": call_id, "type": "function", "function": {"name": name, "arguments": {}}}
        for name in names
    ]
    return {"role": "assistant", "content": "", "tool_calls": calls}


def _find_tool_format(text: str) -> str | None:
    """A template's indentation can put any whitespace into a call."""
    compact_text = "".join(text.split())
    for name, forms in TOOL_CALL_FORMATS.items():
        for head in regex.finditer(create_head_regex(forms), compact_text):
            has_later_name = head["name"] is None and _TEXT in compact_text[head.end() :][:32]
            # Qwen3-Coder's `<function=name>` is followed by XML elements instead.
            has_arguments = compact_text.startswith(("{", ")"), head.end())
            if has_arguments and (head["name"] == _TEXT or has_later_name):
                return name
    return None
