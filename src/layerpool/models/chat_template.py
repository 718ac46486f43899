"""Renders conversations with a checkpoint's Jinja template, as transformers does."""

from __future__ import annotations

import contextlib
import time
from collections.abc import Iterator
from contextvars import ContextVar
from datetime import datetime
from functools import cached_property, partial
from typing import Any, NoReturn

import jinja2
from jinja2.ext import Extension, loopcontrols
from jinja2.parser import Parser
from jinja2.sandbox import ImmutableSandboxedEnvironment

from layerpool.environment import get_unix_time_s
from layerpool.models import chat_history
from layerpool.models.chat_history import Messages
from layerpool.models.control_tokens import TokenizationError, create_secret
from layerpool.models.exact_json import format_exact_json
from layerpool.models.interface import JsonObject
from layerpool.models.template_traits import TOOL_DEFAULTS, TemplateTraits, probe_template
from layerpool.models.tool_formats import TOOL_CALL_FORMATS, split_pattern

_fixed_time: ContextVar[datetime | None] = ContextVar("fixed_time", default=None)


@contextlib.contextmanager
def fix_template_time(local_time: datetime) -> Iterator[None]:
    """Make `strftime_now` format `local_time` during the block, in the calling thread."""
    token = _fixed_time.set(local_time)
    try:
        yield
    finally:
        _fixed_time.reset(token)


class ChatTemplate:
    """First rewrites whatever part of a conversation the template would refuse or drop."""

    def __init__(self, source: str, tool_source: str, special_tokens: dict[str, Any]) -> None:
        """`tool_source` is the template for requests with tools."""
        self._sources = {False: source, True: tool_source}
        self._special_tokens = special_tokens
        self._templates: dict[bool, jinja2.Template] = {}

    @cached_property
    def traits(self) -> TemplateTraits:
        return probe_template(partial(self._render_template, variables={}), has_tools=False)

    @cached_property
    def tool_traits(self) -> TemplateTraits:
        """The traits in requests with tools."""
        return probe_template(partial(self._render_template, variables={}), has_tools=True)

    def get_traits(self, has_tools: bool) -> TemplateTraits:
        """Return the traits of the template that renders a request."""
        has_native_tools = has_tools and self.tool_traits.tool_format is not None
        return self.tool_traits if has_native_tools else self.traits

    def mentions_text(self, text: str) -> bool:
        return any(text in source for source in self._sources.values())

    def render_prompt(
        self, messages: Messages, tools: list[JsonObject], variables: JsonObject
    ) -> str:
        traits = self.get_traits(bool(tools))
        messages = [item for item in messages if _accepts_message(item, traits)] or messages
        if not traits.writes_names:
            messages = chat_history.move_names_to_content(messages)
        messages = chat_history.order_tool_results(messages, traits.writes_result_names)
        if traits.tool_format is None or (tools and self.tool_traits.tool_format is None):
            messages = _adapt_roles(chat_history.describe_tools_as_text(messages, tools), traits)
            return self._render_template(messages, [], variables)
        if not traits.accepts_name_only_tools:
            tools = [tool | {"function": TOOL_DEFAULTS | tool["function"]} for tool in tools]
        if not traits.accepts_any_call_id:
            messages = chat_history.shorten_call_ids(messages)
        if not traits.writes_parallel_calls:
            messages = chat_history.split_parallel_calls(messages)
        messages = _adapt_roles(messages, traits)
        if traits.writes_text_with_calls:
            return self._render_template(messages, tools, variables)
        form = TOOL_CALL_FORMATS[traits.tool_format][0]
        if not form.is_reserved and traits.accepts_repeated_roles:
            return self._render_template(
                chat_history.split_text_from_calls(messages), tools, variables
            )
        return self._render_text_before_calls(
            messages, tools, variables, split_pattern(form.opening)[0]
        )

    def _render_text_before_calls(
        self, messages: Messages, tools: list[JsonObject], variables: JsonObject, opening: str
    ) -> str:
        """A secret in the name of a message's first call shows where its `opening` is."""
        secret, contents, marked_messages = create_secret(), [], []
        for message in messages:
            if "tool_calls" in message and message["content"].strip():
                first, *others = message["tool_calls"]
                function = first["function"] | {"name": secret + first["function"]["name"]}
                contents.append(message["content"])
                message = message | {"tool_calls": [first | {"function": function}, *others]}
            marked_messages.append(message)
        parts = self._render_template(marked_messages, tools, variables).split(secret)
        for index, content in enumerate(contents[: len(parts) - 1]):
            before, match, after = parts[index].rpartition(opening)
            parts[index] = before + content + match + after if match else after
        return "".join(parts)

    def _render_template(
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
            environment.filters["tojson"] = format_exact_json  # Jinja's escapes HTML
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


def _accepts_message(message: JsonObject, traits: TemplateTraits) -> bool:
    """A model can end its answer at once, and some templates refuse such a history."""
    if message["role"] != "assistant" or message["content"] or message.get("tool_calls"):
        return True
    has_reasoning = bool(message.get("reasoning_content"))
    return traits.accepts_reasoning_alone if has_reasoning else traits.accepts_empty_answers


def _adapt_roles(messages: Messages, traits: TemplateTraits) -> Messages:
    accepts_systems = traits.writes_every_system and traits.writes_system_after_answer
    if [message["role"] for message in messages[:2]] == ["system"] * 2:
        accepts_systems &= traits.accepts_assistant_first  # or the second would become the user's
    if not traits.writes_system_alone and {message["role"] for message in messages} == {"system"}:
        return chat_history.move_system_to_user(chat_history.merge_system_messages(messages), 0)
    if not accepts_systems:
        messages = chat_history.merge_system_messages(messages)
    if not traits.accepts_assistant_first:
        messages = chat_history.start_with_user(messages)
    if not traits.accepts_repeated_roles:
        messages = chat_history.alternate_roles(messages)
    if not traits.writes_system:
        return chat_history.move_system_to_user(messages, 0)
    if not traits.writes_system_after_answer and messages[-1]["role"] != "user":
        return chat_history.move_system_to_user(messages, -1)
    return messages


def _format_now(time_format: str) -> str:
    """A request stores its prompt as token ids, so a resume keeps the time of its admission."""
    if local_time := _fixed_time.get():
        return local_time.strftime(time_format)
    return time.strftime(time_format, time.localtime(get_unix_time_s()))


def _raise_template_error(message: str) -> NoReturn:
    raise jinja2.TemplateError(message)
