"""Renders conversations with a checkpoint's Jinja template, as transformers does."""

from __future__ import annotations

import json
import time
from functools import cached_property
from typing import Any, NoReturn

import jinja2
from jinja2.ext import Extension, loopcontrols
from jinja2.parser import Parser
from jinja2.sandbox import ImmutableSandboxedEnvironment

from layerpool.environment import get_unix_time_s
from layerpool.models.control_tokens import TokenizationError
from layerpool.models.interface import JsonObject
from layerpool.models.tool_formats import (
    TOOL_CALL_FORMATS,
    describe_tools_as_text,
    prepend_instructions,
)

_PROBE_TEXT = "probe7301"
_PROBE_QUESTION = {"role": "user", "content": "question"}
_PROBE_TOOL = {
    "type": "function",
    "function": {
        "name": "probe7302",
        "description": "description",
        "parameters": {"type": "object", "properties": {}},
    },
}
_PROBE_CALL = {
    "role": "assistant",
    "content": "",
    "tool_calls": [
        {"id": "call73030", "type": "function", "function": {"name": _PROBE_TEXT, "arguments": {}}}
    ],
}


class ChatTemplate:
    """Supplies as text what the template would drop: names, tools, tool calls and their results."""

    def __init__(self, source: str, tool_source: str, special_tokens: dict[str, Any]) -> None:
        """`tool_source` is the template for requests with tools."""
        self._sources = {False: source, True: tool_source}
        self._special_tokens = special_tokens
        self._templates: dict[bool, jinja2.Template] = {}

    def render_prompt(
        self, messages: list[JsonObject], tools: list[JsonObject], variables: JsonObject
    ) -> str:
        if any("name" in message for message in messages) and not self._renders_names:
            messages = list(map(_move_name_to_content, messages))
        has_calls = any("tool_calls" in item or item["role"] == "tool" for item in messages)
        if (tools or has_calls) and self.native_tool_format is None:
            messages, instructions = describe_tools_as_text(messages, tools)
            if instructions:
                messages = prepend_instructions(messages, instructions, self._renders_system_role)
            tools = []
        return self._render(messages, tools, variables)

    def render_turn_ending(self) -> str:
        """Return the text that follows an assistant's content, or "" if that is unknown."""
        answer = {"role": "assistant", "content": _PROBE_TEXT}
        return self._probe([_PROBE_QUESTION, answer, _PROBE_QUESTION]).partition(_PROBE_TEXT)[2]

    @cached_property
    def native_tool_format(self) -> str | None:
        """The key in `TOOL_CALL_FORMATS` of the form in which the template writes a tool call."""
        text = self._probe([_PROBE_QUESTION, _PROBE_CALL], [_PROBE_TOOL])
        compact_text = "".join(text.split())
        for name, call_format in TOOL_CALL_FORMATS.items():
            call_start = call_format.trigger + call_format.opening
            call_start += _PROBE_TEXT + call_format.arguments_prefix
            if "probe7302" in text and "".join(call_start.split()) in compact_text:
                return name
        return None

    @cached_property
    def _renders_names(self) -> bool:
        return _PROBE_TEXT in self._probe([_PROBE_QUESTION | {"name": _PROBE_TEXT}])

    @cached_property
    def _renders_system_role(self) -> bool:
        system_message = {"role": "system", "content": _PROBE_TEXT}
        return _PROBE_TEXT in self._probe([system_message, _PROBE_QUESTION])

    def _probe(self, messages: list[JsonObject], tools: list[JsonObject] | None = None) -> str:
        try:
            return self._render(messages, tools or [], {})
        except TokenizationError:
            return ""

    def _render(
        self, messages: list[JsonObject], tools: list[JsonObject], variables: JsonObject
    ) -> str:
        inputs = {"messages": messages, "tools": tools or None, "add_generation_prompt": True}
        try:
            template = self._get_template(has_tools=bool(tools))
            return template.render({"documents": None, **variables, **template.globals, **inputs})
        # A template is a program, and fails on an unexpected message with any of these.
        except (jinja2.TemplateError, TypeError, ValueError, LookupError, RecursionError) as error:
            raise TokenizationError(f"the chat template failed on messages: {error}") from error

    def _get_template(self, has_tools: bool) -> jinja2.Template:
        if has_tools not in self._templates:
            environment = ImmutableSandboxedEnvironment(
                trim_blocks=True, lstrip_blocks=True, extensions=[loopcontrols, _GenerationTag]
            )
            environment.filters["tojson"] = _format_json
            functions = {"raise_exception": _raise_template_error, "strftime_now": _format_now}
            self._templates[has_tools] = environment.from_string(
                self._sources[has_tools], self._special_tokens | functions
            )
        return self._templates[has_tools]


class _GenerationTag(Extension):
    """Renders the body of `{% generation %}`, which marks the assistant's tokens for training."""

    tags = {"generation"}  # noqa: RUF012

    def parse(self, parser: Parser) -> jinja2.nodes.Node:
        line_number = next(parser.stream).lineno
        body = parser.parse_statements(("name:endgeneration",), drop_needle=True)
        return jinja2.nodes.Scope(body, lineno=line_number)  # `set` is local, as in transformers


def _move_name_to_content(message: JsonObject) -> JsonObject:
    if "name" not in message or message["role"] == "tool" or not message["content"]:
        return message
    return message | {"content": f"{message['name']}: {message['content']}"}


def _format_json(value: Any, ensure_ascii: bool = False, **options: Any) -> str:
    """Replace Jinja's `tojson`, which escapes HTML characters."""
    return json.dumps(value, ensure_ascii=ensure_ascii, **options)


def _format_now(time_format: str) -> str:
    """A request stores its prompt as token ids, so a resume keeps the time of its admission."""
    return time.strftime(time_format, time.localtime(get_unix_time_s()))


def _raise_template_error(message: str) -> NoReturn:
    raise jinja2.TemplateError(message)
