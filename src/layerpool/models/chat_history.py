"""Rewrites a conversation into equivalent ones, for templates that would refuse or drop a part."""

from __future__ import annotations

import itertools
import re

from layerpool.models.exact_json import format_exact_json
from layerpool.models.interface import JsonObject

Messages = list[JsonObject]

_SHORT_CALL_ID_PATTERN = re.compile("[A-Za-z0-9]{9}")
_INSTRUCTIONS = """\
Answer the user in plain text. When a question needs one of these functions, call it first:
{functions}

A call has this form:
<tool_call>
{{"name": "function name", "arguments": {{"parameter name": "value"}}}}
</tool_call>"""


def order_tool_results(messages: Messages, adds_names: bool) -> Messages:
    """Put results right after their calls, in their order: most templates write no call ids."""
    positions: dict[str, list[tuple[int, int]]] = {}  # message index and call index, by call id
    entries = []
    for index, message in enumerate(messages):
        for call_index, call in reversed(list(enumerate(message.get("tool_calls", ())))):
            positions.setdefault(call["id"], []).append((index, call_index))
        position = index, -1
        if message["role"] == "tool" and (candidates := positions.get(message["tool_call_id"])):
            position = candidates.pop()
            if adds_names:
                call = messages[position[0]]["tool_calls"][position[1]]
                message = {"name": call["function"]["name"]} | message
        entries.append((position, message))
    return [message for _, message in sorted(entries, key=lambda entry: entry[0])]


def shorten_call_ids(messages: Messages) -> Messages:
    """Give every call an id of nine letters and digits. A longer history keeps the earlier ids."""
    short_ids: dict[str, str] = {}
    used_ids: set[str] = set()
    new_ids = (f"call{index:05}" for index in itertools.count())

    def shorten_id(call_id: str) -> str:
        if call_id not in short_ids:
            candidates = itertools.chain(
                filter(_SHORT_CALL_ID_PATTERN.fullmatch, [call_id]), new_ids
            )
            short_ids[call_id] = next(item for item in candidates if item not in used_ids)
            used_ids.add(short_ids[call_id])
        return short_ids[call_id]

    def convert_message(message: JsonObject) -> JsonObject:
        if message["role"] == "tool":
            return message | {"tool_call_id": shorten_id(message["tool_call_id"])}
        calls = [call | {"id": shorten_id(call["id"])} for call in message.get("tool_calls", ())]
        return message | {"tool_calls": calls} if calls else message

    return list(map(convert_message, messages))


def split_parallel_calls(messages: Messages) -> Messages:
    """Give each call a turn of its own, followed by its result. The results must be in order."""
    converted: Messages = []
    remaining = messages[::-1]
    while remaining:
        message = remaining.pop()
        if "tool_calls" not in message:
            converted.append(message)
        for call in message.get("tool_calls", ()):
            converted.append(message | {"tool_calls": [call]})
            message = {"role": "assistant", "content": ""}
            if remaining and remaining[-1].get("tool_call_id") == call["id"]:
                converted.append(remaining.pop())
    return converted


def split_text_from_calls(messages: Messages) -> Messages:
    converted: Messages = []
    for message in messages:
        if "tool_calls" in message and message["content"].strip():
            converted.append({"role": "assistant", "content": message["content"]})
            message = message | {"content": ""}
        converted.append(message)
    return converted


def describe_tools_as_text(messages: Messages, tools: list[JsonObject]) -> Messages:
    """Move calls and results into the content, and describe `tools` in the system message."""
    converted: Messages = []
    previous_role = None
    for message in messages:
        role, parts = message["role"], [message["content"]]
        if role == "tool":
            role, parts = "user", ["<tool_response>", *parts, "</tool_response>"]
            if previous_role == "tool":
                parts.insert(0, converted.pop()["content"])
        for call in message.get("tool_calls", ()):
            parts += ["<tool_call>", _format_function(call), "</tool_call>"]
        previous_role = message["role"]
        fields = {key: value for key, value in message.items() if key != "tool_calls"}
        converted.append(fields | {"role": role, "content": "\n".join(filter(None, parts))})
    if not tools:
        return converted
    instructions = _INSTRUCTIONS.format(functions="\n".join(map(_format_function, tools)))
    system = {"role": "system", "content": instructions}
    if converted[0]["role"] == "system":
        system = _join_messages(converted.pop(0), system)
    return [system, *converted]


def merge_system_messages(messages: Messages) -> Messages:
    """Return a conversation with at most one system message, which is its first."""
    texts = [message["content"] for message in messages if message["role"] == "system"]
    if not texts or (len(texts) == 1 and messages[0]["role"] == "system"):
        return messages
    others = [message for message in messages if message["role"] != "system"]
    return [{"role": "system", "content": "\n\n".join(texts)}, *others]


def move_system_to_user(messages: Messages, user_index: int) -> Messages:
    """Prepend the only system message to the first (0) or the last (-1) user message."""
    system, *others = messages
    if system["role"] != "system":
        return messages
    indexes = [index for index, message in enumerate(others) if message["role"] == "user"]
    if not indexes:
        return [system | {"role": "user"}, *others]
    index = indexes[user_index]
    others[index] = _join_messages(system, others[index])
    return others


def start_with_user(messages: Messages) -> Messages:
    index = next((i for i, message in enumerate(messages) if message["role"] != "system"), None)
    if index is None or messages[index]["role"] == "user":
        return messages
    return [*messages[:index], {"role": "user", "content": ""}, *messages[index:]]


def alternate_roles(messages: Messages) -> Messages:
    """Join consecutive messages of one role, and end each turn of calls with an assistant's."""
    converted: Messages = []
    for message in messages:
        role, previous = message["role"], converted[-1] if converted else {"role": None}
        is_in_calls = previous["role"] == "tool" or "tool_calls" in previous
        if role == previous["role"] and not is_in_calls:
            message = _join_messages(converted.pop(), message)
        elif role == "user" and is_in_calls:
            converted.append({"role": "assistant", "content": ""})
        converted.append(message)
    return converted


def move_names_to_content(messages: Messages) -> Messages:
    return [
        message | {"content": f"{message['name']}: {message['content']}"}
        if "name" in message and message["role"] != "tool" and message["content"]
        else message
        for message in messages
    ]


def _join_messages(first: JsonObject, second: JsonObject) -> JsonObject:
    content = "\n\n".join(filter(None, (first["content"], second["content"])))
    return first | second | {"content": content}


def _format_function(tool_or_call: JsonObject) -> str:
    return format_exact_json(tool_or_call["function"])
