"""Builds a response object and the events of its stream from the output tokens.

The events follow from the tokens alone, so any gateway can continue after any event. A response
without tools and reasoning has four opening events, one delta for each token, and four closing
events.
"""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass, field

from layerpool.gateway.openai.answer_parser import AnswerParser, CallDelta, ToolCall
from layerpool.gateway.openai.tool_namespaces import map_qualified_names
from layerpool.gateway.requests.generation import Generation
from layerpool.gateway.requests.readers import OutputToken
from layerpool.models.answer_syntax import AnswerSyntax
from layerpool.models.exact_json import decode_exact_json
from layerpool.models.interface import JsonObject

Event = tuple[str, JsonObject]

_STATUS_BY_FINISH_REASON = {"stop": "completed", "length": "incomplete"}


@dataclass
class _TextItem:
    """A message, or with `list_logprobs` None, the reasoning."""

    id: str
    list_logprobs: Callable[[list[int]], object] | None
    logprob_indexes: list[int] = field(default_factory=list)
    texts: list[str] = field(default_factory=list)

    @property
    def part_type(self) -> str:
        return "reasoning_text" if self.list_logprobs is None else "output_text"

    def create_text_fields(self) -> JsonObject:
        fields: JsonObject = {"text": "".join(self.texts)}
        if self.list_logprobs is not None:
            fields["logprobs"] = self.list_logprobs(self.logprob_indexes)
        return fields

    def create_part(self) -> JsonObject:
        part = {"type": self.part_type, "text": ""}
        annotations: JsonObject = {} if self.list_logprobs is None else {"annotations": []}
        return part | annotations | self.create_text_fields()

    def create_object(self, status: str) -> JsonObject:
        fields: JsonObject = {"type": "message", "role": "assistant"}
        if self.list_logprobs is None:
            fields = {"type": "reasoning", "summary": []}
        return {"id": self.id, **fields, "status": status, "content": [self.create_part()]}


class ResponseBuilder:
    def __init__(self, generation: Generation) -> None:
        self.status = "in_progress"  # final once the last token was added
        self.token_ids: list[int] = []
        self._generation = generation
        self._record = record = generation.record
        self._syntax = record.answer_syntax or AnswerSyntax()
        self.parser = AnswerParser(generation.request_id, self._syntax, generation.call_classifier)
        self._message = _TextItem(
            generation.request_id.replace("resp_", "msg_"), generation.output.list_logprobs
        )
        self._reasoning = _TextItem(generation.request_id.replace("resp_", "rs_"), None)
        self._items: list[_TextItem | ToolCall] = []  # only the last one is open
        self._held_indexes: list[int] = []  # of tokens whose log probabilities await a delta
        details = record.response_details
        echoed_fields = decode_exact_json(details.echoed_fields) if details else {}
        self._qualified_names = map_qualified_names(echoed_fields.get("tools", []))

    @property
    def text(self) -> str:
        return "".join(self._message.texts)

    @property
    def reasoning(self) -> str:
        return "".join(self._reasoning.texts)

    def create_opening_events(self) -> list[Event]:
        fields = {"response": self.create_response("in_progress")}
        events = [("response.created", fields), ("response.in_progress", fields)]
        return events if self._record.answer_syntax else events + self._open_item(self._message)

    def add_token(self, token: OutputToken) -> list[Event]:
        index, token_id, text, finish_reason, _ = token
        self.token_ids.append(token_id)
        if finish_reason is not None:
            self.status = _STATUS_BY_FINISH_REASON[finish_reason]
        reasoning_token_count = self.parser.reasoning_token_count
        parts = self.parser.parse_next(text, finish_reason is not None)
        if self._record.request.has_logprobs:
            is_reasoning = self.parser.reasoning_token_count > reasoning_token_count
            self._hold_logprobs(index, text, is_reasoning, has_content=bool(parts.content))
        position: JsonObject = {"token_index": index}
        if self._record.returns_token_ids:
            position["token_ids"] = [token_id]
        events: list[Event] = []
        if self.parser.has_reasoning and not self._items:
            events += self._open_item(self._reasoning)
        if self._is_open(self._reasoning) and (parts.reasoning or not parts.content):
            events.append(self._add_text(self._reasoning, parts.reasoning, position))
        if not self._is_open(self._message):
            is_empty_answer = finish_reason is not None and not self.parser.calls
            if finish_reason == "length" and self._items:
                is_empty_answer = False  # the reasoning is the incomplete item
            if parts.content or is_empty_answer or not self._record.answer_syntax:
                events += self._open_item(self._message)
        if self._is_open(self._message):
            indexes, self._held_indexes = self._held_indexes, []
            logprobs = self._generation.output.list_logprobs(indexes) if indexes else []
            self._message.logprob_indexes += indexes
            fields = {"logprobs": logprobs} | position
            events.append(self._add_text(self._message, parts.content, fields))
        for delta in parts.calls:
            events += self._add_call_delta(delta, position)
        return events

    def create_closing_events(self) -> list[Event]:
        response = self.create_response(self.status)
        return [*self._close_item(self.status), (f"response.{self.status}", {"response": response})]

    def create_response(self, status: str) -> JsonObject:
        record, request = self._record, self._record.request
        prompt_token_count, token_count = len(request.prompt_token_ids), len(self.token_ids)
        cached_token_count = self._generation.cached_token_count
        usage = {
            "input_tokens": prompt_token_count,
            "input_tokens_details": {"cached_tokens": cached_token_count, "cache_write_tokens": 0},
            "output_tokens": token_count,
            "output_tokens_details": {"reasoning_tokens": self.parser.reasoning_token_count},
            "total_tokens": prompt_token_count + token_count,
        }
        output = [
            self._create_item(item, status if item is self._items[-1] else "completed")
            for item in (self._items if self.token_ids else ())
        ]
        details = record.response_details
        state = self._generation.state
        failure = state.failure if state and status == "failed" else None
        is_incomplete = status == "incomplete"
        return {
            "id": request.request_id,
            "object": "response",
            "created_at": record.created_unix_s,
            "model": record.model_name,
            "status": status,
            "background": record.is_background,
            "error": {"code": "server_error", "message": failure.message} if failure else None,
            "incomplete_details": {"reason": "max_output_tokens"} if is_incomplete else None,
            "output": output,
            "usage": None if status in ("queued", "in_progress") else usage,
            "max_output_tokens": request.max_tokens,
            "seed": request.sampling.seed,
            "temperature": request.sampling.temperature,
            "top_p": request.sampling.top_p,
            "metadata": record.metadata,
            "parallel_tool_calls": bool(self._syntax.tool_names),
            "tool_choice": "auto" if self._syntax.tool_names else "none",
            "tools": [],
            **(decode_exact_json(details.echoed_fields) if details else {}),
        }

    def _hold_logprobs(self, index: int, text: str, is_reasoning: bool, has_content: bool) -> None:
        """Hold the index of a token whose log probabilities belong to the message.

        The message has all tokens but those of the reasoning and of the newlines after it.
        """
        if is_reasoning:
            self._held_indexes = []
        is_first = not (self._held_indexes or self._is_open(self._message))
        is_separator = is_first and self.parser.has_reasoning and text and not text.strip("\r\n")
        if has_content or not (is_reasoning or is_separator):
            self._held_indexes.append(index)

    def _is_open(self, item: _TextItem) -> bool:
        return bool(self._items) and self._items[-1] is item

    def _get_text_position(self, item: _TextItem) -> JsonObject:
        return {"item_id": item.id, "output_index": len(self._items) - 1, "content_index": 0}

    def _add_text(self, item: _TextItem, text: str, fields: JsonObject) -> Event:
        item.texts.append(text)
        fields = self._get_text_position(item) | {"delta": text} | fields
        return f"response.{item.part_type}.delta", fields

    def _add_call_delta(self, delta: CallDelta, position: JsonObject) -> list[Event]:
        call = self.parser.calls[delta.call_index]
        events = self._open_item(call) if delta.is_first else []
        fields = {"item_id": _get_item_id(call), "output_index": len(self._items) - 1}
        fields |= {"delta": delta.arguments} | position
        return [*events, ("response.function_call_arguments.delta", fields)]

    def _open_item(self, item: _TextItem | ToolCall) -> list[Event]:
        events = self._close_item("completed") if self._items else []
        self._items.append(item)
        body = self._create_item(item, "in_progress")
        if isinstance(item, ToolCall):
            body["arguments"] = ""
        else:
            body["content"] = []
        fields = {"output_index": len(self._items) - 1, "item": body}
        events.append(("response.output_item.added", fields))
        if isinstance(item, _TextItem):
            fields = self._get_text_position(item) | {"part": item.create_part()}
            events.append(("response.content_part.added", fields))
        return events

    def _close_item(self, status: str) -> list[Event]:
        item, output_index = self._items[-1], len(self._items) - 1
        events: list[Event]
        if isinstance(item, _TextItem):
            position = self._get_text_position(item)
            events = [
                (f"response.{item.part_type}.done", position | item.create_text_fields()),
                ("response.content_part.done", position | {"part": item.create_part()}),
            ]
        else:
            fields = {"item_id": _get_item_id(item), "output_index": output_index}
            fields |= {"name": self._split_name(item)["name"], "arguments": item.arguments}
            events = [("response.function_call_arguments.done", fields)]
        fields = {"output_index": output_index, "item": self._create_item(item, status)}
        return [*events, ("response.output_item.done", fields)]

    def _create_item(self, item: _TextItem | ToolCall, status: str) -> JsonObject:
        status = "incomplete" if status in ("cancelled", "failed") else status
        status = "in_progress" if status == "queued" else status
        if isinstance(item, _TextItem):
            return item.create_object(status)
        return {
            "id": _get_item_id(item),
            "type": "function_call",
            "status": status,
            "call_id": item.id,
            **self._split_name(item),
            "arguments": item.arguments,
        }

    def _split_name(self, call: ToolCall) -> JsonObject:
        return self._qualified_names.get(call.name) or {"name": call.name}


def _get_item_id(call: ToolCall) -> str:
    return f"fc_{call.id}"
