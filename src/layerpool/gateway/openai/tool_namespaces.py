"""The Responses API groups functions in namespaces. The model sees `namespace.function`."""

from __future__ import annotations

from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta

from layerpool.gateway.http import ParameterError, convert_fields
from layerpool.models.interface import JsonObject
from layerpool.models.sampling_fields import MAX_TOOL_COUNT, Function, Tool, ToolName


class _Entry(Function, kw_only=True):
    type: Literal["function", "namespace", "web_search"]
    function: Function | None = None
    tools: Annotated[list[Tool], Meta(max_length=MAX_TOOL_COUNT)] = msgspec.field(
        default_factory=list
    )
    external_web_access: bool = True


class _Entries(msgspec.Struct):
    tools: Annotated[list[_Entry], Meta(max_length=MAX_TOOL_COUNT)]


class NamespacedTool(Tool, kw_only=True):
    """The function that `tool_choice` selects."""

    namespace: ToolName | None = None

    def get_function(self) -> Function:
        function = super().get_function()
        name = function.name and qualify_name(self.namespace, function.name)
        return msgspec.structs.replace(function, name=name)


def qualify_name(namespace: str | None, name: str) -> str:
    return f"{namespace}.{name}" if namespace else name


def flatten_tools(value: Any) -> list[Tool]:
    """Validate the parameter `tools`, and return its functions."""
    tools = []
    for index, entry in enumerate(convert_fields({"tools": value}, _Entries).tools):
        if entry.type == "function":
            fields = (entry.name, entry.description, entry.parameters)
            tools.append(Tool(*fields, type="function", function=entry.function))
        elif entry.type == "namespace":
            tools += _flatten_namespace(entry, f"tools[{index}]")
        elif entry.external_web_access:  # without it, a search has no index to read
            problem = "web_search is not supported, except with external_web_access: false"
            raise ParameterError(f"tools[{index}].type", problem, "unsupported_parameter")
    if len(tools) > MAX_TOOL_COUNT:
        raise ParameterError("tools", f"has {len(tools)} functions; the limit is {MAX_TOOL_COUNT}")
    return tools


def _flatten_namespace(namespace: _Entry, path: str) -> list[Tool]:
    """Return the functions of `namespace`, with qualified names.

    The namespace's description precedes that of its first function.
    """
    if namespace.name is None:
        raise ParameterError(f"{path}.name", "is required")
    tools = []
    for index, tool in enumerate(namespace.tools):
        if tool.name is None:
            raise ParameterError(f"{path}.tools[{index}].name", "is required")
        texts = (None if index else namespace.description, tool.description)
        name, description = qualify_name(namespace.name, tool.name), "\n".join(filter(None, texts))
        tools.append(Tool(name, description or None, tool.parameters, type="function"))
    return tools


def map_qualified_names(entries: list[JsonObject]) -> dict[str, JsonObject]:
    """Return a call's `namespace` and `name` by qualified name. `entries` passed validation."""
    return {
        qualify_name(entry["name"], tool["name"]): {
            "namespace": entry["name"],
            "name": tool["name"],
        }
        for entry in entries
        if entry["type"] == "namespace"
        for tool in entry.get("tools", ())
    }
