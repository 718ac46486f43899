"""Builds a response object and the events of its stream from the output tokens.

The events follow from the tokens alone, so any gateway can continue after any event. A response
without tools has four opening events, one delta for each token, and four closing events.
"""

from __future__ import annotations

import msgspec

from layerpool.gateway.generation import Generation, OutputToken
from layerpool.gateway.tool_calls import AnswerParser, CallDelta
from layerpool.models.interface import JsonObject

Event = tuple[str, JsonObject]

_STATUS_BY_FINISH_REASON = {"stop": "completed", "length": "incomplete"}


class ResponseBuilder:
    def __init__(self, generation: Generation) -> None:
        self.status = "in_progress"  # final once the last token was added
        self.token_ids: list[int] = []
        self._generation = generation
        self._record = record = generation.record
        self.parser = AnswerParser(generation.request_id, record.call_heads)
        self._message_id = generation.request_id.replace("resp_", "msg_")
        self._text_position = {"item_id": self._message_id, "output_index": 0, "content_index": 0}
        self._has_message = False
        self._texts: list[str] = []
        self._logprobs: list[JsonObject] = []

    @property
    def text(self) -> str:
        return "".join(self._texts)

    def create_opening_events(self) -> list[Event]:
        fields = {"response": self.create_response("in_progress")}
        events = [("response.created", fields), ("response.in_progress", fields)]
        return events if self._record.call_heads else events + self._open_message()

    def add_token(self, token: OutputToken) -> list[Event]:
        index, token_id, text, finish_reason = token
        self.token_ids.append(token_id)
        if finish_reason is not None:
            self.status = _STATUS_BY_FINISH_REASON[finish_reason]
        had_call = bool(self.parser.calls)
        content, call_deltas = self.parser.parse_next(text, finish_reason is not None)
        position: JsonObject = {"token_index": index}
        if self._record.returns_token_ids:
            position["token_ids"] = [token_id]
        events: list[Event] = []
        if not self._has_message:
            is_empty_answer = finish_reason is not None and not self.parser.calls
            if content or is_empty_answer or not self._record.call_heads:
                events += self._open_message()
        if self._has_message and not had_call:
            has_logprobs = self._record.request.has_logprobs
            logprobs = [self._generation.describe_logprobs(index)] if has_logprobs else []
            self._texts.append(content)
            self._logprobs += logprobs
            fields = self._text_position | {"delta": content, "logprobs": logprobs} | position
            events.append(("response.output_text.delta", fields))
        for delta in call_deltas:
            events += self._add_call_delta(delta, position)
        return events

    def create_closing_events(self) -> list[Event]:
        response = self.create_response(self.status)
        return [
            *self._close_item(len(self.parser.calls) - 1, self.status),
            (f"response.{self.status}", {"response": response}),
        ]

    def create_response(self, status: str) -> JsonObject:
        record, request = self._record, self._record.request
        prompt_token_count, token_count = len(request.prompt_token_ids), len(self.token_ids)
        cached_token_count = self._generation.cached_token_count
        usage = {
            "input_tokens": prompt_token_count,
            "input_tokens_details": {"cached_tokens": cached_token_count, "cache_write_tokens": 0},
            "output_tokens": token_count,
            "output_tokens_details": {"reasoning_tokens": 0},
            "total_tokens": prompt_token_count + token_count,
        }
        last_index = len(self.parser.calls) - 1
        first_index = -1 if self._has_message and self.token_ids else 0
        output = [
            self._create_item(index, status if index == last_index else "completed")
            for index in range(first_index, last_index + 1)
        ]
        details = record.response_details
        is_incomplete = status == "incomplete"
        return {
            "id": request.request_id,
            "object": "response",
            "created_at": record.created_unix_s,
            "model": record.model_name,
            "status": status,
            "background": record.is_background,
            "error": None,
            "incomplete_details": {"reason": "max_output_tokens"} if is_incomplete else None,
            "output": output,
            "usage": None if status == "in_progress" else usage,
            "max_output_tokens": request.max_tokens,
            "seed": request.sampling.seed,
            "temperature": request.sampling.temperature,
            "top_p": request.sampling.top_p,
            "metadata": record.metadata,
            "parallel_tool_calls": bool(record.call_heads),
            "tool_choice": "auto" if record.call_heads else "none",
            "tools": [],
            **(msgspec.json.decode(details.echoed_fields) if details else {}),
        }

    def _create_item(self, call_index: int, status: str) -> JsonObject:
        """Return a function call, or the message for the index -1."""
        status = "incomplete" if status == "cancelled" else status
        if call_index < 0:
            fields = {"id": self._message_id, "type": "message", "role": "assistant"}
            return fields | {"status": status, "content": [self._create_part()]}
        call = self.parser.calls[call_index]
        return {
            "id": f"fc_{call.id}",
            "type": "function_call",
            "status": status,
            "call_id": call.id,
            "name": call.name,
            "arguments": call.arguments,
        }

    def _create_part(self) -> JsonObject:
        logprobs = list(self._logprobs)
        return {"type": "output_text", "text": self.text, "annotations": [], "logprobs": logprobs}

    def _open_message(self) -> list[Event]:
        self._has_message = True
        item = self._create_item(-1, "in_progress")
        item["content"] = []
        return [
            ("response.output_item.added", {"output_index": 0, "item": item}),
            ("response.content_part.added", self._text_position | {"part": self._create_part()}),
        ]

    def _add_call_delta(self, delta: CallDelta, position: JsonObject) -> list[Event]:
        item = self._create_item(delta.call_index, "in_progress")
        item["arguments"] = ""
        output_index = delta.call_index + self._has_message
        events: list[Event] = []
        if delta.is_first:
            if output_index > 0:
                events += self._close_item(delta.call_index - 1, "completed")
            fields = {"output_index": output_index, "item": item}
            events.append(("response.output_item.added", fields))
        fields = {"item_id": item["id"], "output_index": output_index, "delta": delta.arguments}
        return [*events, ("response.function_call_arguments.delta", fields | position)]

    def _close_item(self, call_index: int, status: str) -> list[Event]:
        item = self._create_item(call_index, status)
        output_index = call_index + self._has_message
        events: list[Event]
        if call_index < 0:
            part = item["content"][0]
            text_fields = {"text": part["text"], "logprobs": part["logprobs"]}
            events = [
                ("response.output_text.done", self._text_position | text_fields),
                ("response.content_part.done", self._text_position | {"part": part}),
            ]
        else:
            fields = {"item_id": item["id"], "output_index": output_index}
            fields |= {"name": item["name"], "arguments": item["arguments"]}
            events = [("response.function_call_arguments.done", fields)]
        return [
            *events,
            ("response.output_item.done", {"output_index": output_index, "item": item}),
        ]
