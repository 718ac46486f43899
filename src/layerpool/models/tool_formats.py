"""The forms in which models write tool calls, and a prompt for templates that have none."""

from __future__ import annotations

import json
from dataclasses import dataclass

from layerpool.models.interface import JsonObject


@dataclass(frozen=True)
class ToolCallFormat:
    """Calls are `trigger opening CALL (separator CALL)* ending`.

    A `CALL` is the tool's name, `arguments_prefix` and a JSON object.
    """

    trigger: str  # ends the text of an answer; it may be a special token
    opening: str
    arguments_prefix: str
    separator: str | None  # None if a turn has at most one call
    ending: str
    is_trigger_reserved: bool = True  # False if `trigger` also occurs in ordinary answers


DEFAULT_TOOL_FORMAT = "hermes"
TOOL_CALL_FORMATS = {
    "hermes": ToolCallFormat(
        "<tool_call>",
        '\n{"name": "',
        '", "arguments": ',
        '}\n</tool_call>\n<tool_call>\n{"name": "',
        "}\n</tool_call>",
    ),
    "mistral": ToolCallFormat(
        "[TOOL_CALLS]", ' [{"name": "', '", "arguments": ', '}, {"name": "', "}]"
    ),
    "llama": ToolCallFormat('{"name":', ' "', '", "parameters": ', None, "}", False),
}

_INSTRUCTIONS = """\
Answer the user in plain text. When a question needs one of these functions, call it first:
{functions}

A call has this form:
<tool_call>
{{"name": "function name", "arguments": {{"parameter name": "value"}}}}
</tool_call>"""


def describe_tools_as_text(
    messages: list[JsonObject], tools: list[JsonObject]
) -> tuple[list[JsonObject], str]:
    """Return messages with calls and results in their content, and instructions for `tools`."""
    converted: list[JsonObject] = []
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
    functions = "\n".join(map(_format_function, tools))
    return converted, _INSTRUCTIONS.format(functions=functions) if tools else ""


def prepend_instructions(
    messages: list[JsonObject], instructions: str, allows_system_role: bool
) -> list[JsonObject]:
    first, *others = messages
    if first["role"] == "system":
        return [first | {"content": f"{first['content']}\n\n{instructions}"}, *others]
    if allows_system_role:
        return [{"role": "system", "content": instructions}, *messages]
    return [first | {"content": f"{instructions}\n\n{first['content']}"}, *others]


def _format_function(tool_or_call: JsonObject) -> str:
    return json.dumps(tool_or_call["function"], ensure_ascii=False)
