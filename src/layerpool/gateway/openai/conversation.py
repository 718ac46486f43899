"""The messages of the chat API and the input items of the Responses API, in a template's form."""

from __future__ import annotations

import contextlib
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta

from layerpool.gateway.http import ParameterError
from layerpool.gateway.openai.answer_parser import ToolCall
from layerpool.gateway.openai.tool_namespaces import qualify_name
from layerpool.models.exact_json import decode_exact_json
from layerpool.models.interface import JsonObject

MAX_MESSAGE_COUNT = 4096


class ContentPart(msgspec.Struct):
    type: Literal["text", "input_text", "output_text", "reasoning_text", "refusal"]
    text: str | None = None
    refusal: str | None = None

    def __post_init__(self) -> None:
        name = "refusal" if self.type == "refusal" else "text"
        self.text = getattr(self, name)
        if self.text is None:
            raise ValueError(f"Object missing required field `{name}`")


class FunctionCall(msgspec.Struct):
    name: str
    arguments: str


class MessageToolCall(msgspec.Struct):
    id: str
    function: FunctionCall


class Message(msgspec.Struct):
    role: Literal["system", "developer", "user", "assistant", "tool"]
    content: str | list[ContentPart] | None = None
    name: Annotated[str, Meta(max_length=256)] | None = None
    tool_calls: list[MessageToolCall] | None = None
    tool_call_id: str | None = None
    function_call: None = None
    images: tuple[()] | None = None  # Ollama's clients send these beside `content`
    reasoning_content: str | None = None
    reasoning: str | None = None  # the name of `reasoning_content` in some clients
    refusal: str | None = None


class InputItem(msgspec.Struct):
    type: Literal["message", "function_call", "function_call_output", "reasoning"] = "message"
    role: Literal["system", "developer", "user", "assistant"] | None = None
    content: str | list[ContentPart] | None = None
    name: Annotated[str, Meta(max_length=256)] | None = None
    namespace: Annotated[str, Meta(max_length=256)] | None = None
    call_id: str | None = None
    arguments: str | None = None
    output: str | list[ContentPart] | None = None


Messages = Annotated[list[Message], Meta(min_length=1, max_length=MAX_MESSAGE_COUNT)]
InputItems = Annotated[list[InputItem], Meta(min_length=1, max_length=MAX_MESSAGE_COUNT)]


def convert_messages(messages: list[Message]) -> list[JsonObject]:
    return [_convert_message(item, f"messages[{index}]") for index, item in enumerate(messages)]


def convert_input_items(items: list[InputItem]) -> list[JsonObject]:
    messages: list[JsonObject] = []
    for index, item in enumerate(items):
        path = f"input[{index}]"
        if item.type == "message":
            role = _require_field(item, "role", path)
            message = _convert_message(Message(role, item.content, item.name), path)
            if role == "assistant" and index and items[index - 1].type == "reasoning":
                message = messages.pop() | message
            messages.append(message)
        elif item.type == "reasoning":
            messages.append(create_assistant_message("", _join_parts(item.content), []))
        elif item.type == "function_call_output":
            call_id, output = (_require_field(item, key, path) for key in ("call_id", "output"))
            messages.append(_convert_message(Message("tool", output, tool_call_id=call_id), path))
        else:
            if not messages or messages[-1]["role"] != "assistant":
                messages.append({"role": "assistant", "content": ""})
            call_id, name, arguments = (
                _require_field(item, key, path) for key in ("call_id", "name", "arguments")
            )
            call = _create_call(call_id, qualify_name(item.namespace, name), arguments)
            messages[-1].setdefault("tool_calls", []).append(call)
    return messages


def create_assistant_message(content: str, reasoning: str, calls: list[ToolCall]) -> JsonObject:
    message: JsonObject = {"role": "assistant", "content": content}
    if reasoning:
        message["reasoning_content"] = reasoning
    if calls:
        message["tool_calls"] = [_create_call(call.id, call.name, call.arguments) for call in calls]
    return message


def _convert_message(message: Message, path: str) -> JsonObject:
    if message.role != "assistant":
        _require_field(message, "content", path)
    role = "system" if message.role == "developer" else message.role
    fields: JsonObject = {"role": role, "content": _join_parts(message.content)}
    if role == "assistant" and message.refusal:
        fields["content"] = "\n".join(filter(None, (fields["content"], message.refusal)))
    if role == "assistant" and (reasoning := message.reasoning_content or message.reasoning):
        fields["reasoning_content"] = reasoning
    if message.name:
        fields["name"] = message.name
    if message.tool_calls:
        fields["tool_calls"] = [
            _create_call(call.id, call.function.name, call.function.arguments)
            for call in message.tool_calls
        ]
    if role == "tool":
        fields["tool_call_id"] = _require_field(message, "tool_call_id", path)
    return fields


def _join_parts(content: str | list[ContentPart] | None) -> str:
    if isinstance(content, list):
        return "\n".join(part.text or "" for part in content)
    return content or ""


def _create_call(call_id: str, name: str, arguments: Any) -> JsonObject:
    """Return a tool call in the form that chat templates take.

    Templates expect decoded arguments. Those of a call that was cut short stay text.
    """
    with contextlib.suppress(msgspec.DecodeError, RecursionError):
        arguments = decode_exact_json(arguments or "{}")
    return {"id": call_id, "type": "function", "function": {"name": name, "arguments": arguments}}


def _require_field(item: msgspec.Struct, name: str, path: str) -> Any:
    if (value := getattr(item, name)) is None:
        raise ParameterError(f"{path}.{name}", "is required")
    return value
