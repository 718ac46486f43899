"""Validation of request bodies. A parameter is applied, known to be harmless, or refused."""

from __future__ import annotations

from typing import Annotated, Any, Literal, TypeVar

import msgspec
from msgspec import Meta

from layerpool.gateway.http import ApiError, ParameterError, convert_fields
from layerpool.gateway.openai.conversation import (
    InputItem,
    InputItems,
    Messages,
    convert_input_items,
    convert_messages,
)
from layerpool.gateway.openai.tool_namespaces import NamespacedTool, flatten_tools
from layerpool.models.interface import JsonObject
from layerpool.models.sampling_fields import ResponseFormat, SamplingFields, TopLogprobCount

MAX_STOP_STRING_COUNT = 16
MAX_STOP_STRING_LENGTH = 256
MAX_CHOICE_COUNT = 128  # `n` times the number of prompts
MODEL_ALIAS = "default"  # stays valid after `layerpool change-model`
BATCH_SERVICE_TIERS = ("flex", "batch")

_IGNORED_PARAMETERS = frozenset(
    {
        "client_metadata",
        "max_tool_calls",  # limits built-in tools, which are refused
        "prediction",  # affects only the speed
        "prompt_cache_key",
        "prompt_cache_options",
        "prompt_cache_retention",
        "safety_identifier",
        "user",
    }
)
_NEUTRAL_VALUES: dict[str, tuple[object, ...]] = {
    "best_of": (1,),
    "context_management": ([],),
    "continue_final_message": (False,),
    "echo": (False,),
    "function_call": ("none", "auto"),
    "functions": ([],),
    "include": ([],),
    "logprobs": (False,),
    "min_tokens": (0,),
    "modalities": (["text"],),
    "n": (1,),
    "reasoning": ({},),
    "return_token_strs": (False,),
    "suffix": ("",),
    "text": ({}, {"format": {"type": "text"}}),
    "top_logprobs": (0,),
    "truncation": ("disabled", "auto"),  # a prompt beyond the context is refused with both
    "verbosity": ("medium",),
}

TokenCount = Annotated[int, Meta(ge=1)]
StopString = Annotated[str, Meta(max_length=MAX_STOP_STRING_LENGTH)]
Stop = StopString | Annotated[list[StopString], Meta(max_length=MAX_STOP_STRING_COUNT)]
ReasoningEffort = Literal["none", "minimal", "low", "medium", "high", "xhigh", "max"]
IncludedField = Literal["message.output_text.logprobs", "reasoning.encrypted_content"]
Metadata = Annotated[
    dict[Annotated[str, Meta(max_length=64)], Annotated[str, Meta(max_length=512)]],
    Meta(max_length=16),
]


class StreamOptions(msgspec.Struct):
    include_usage: bool | None = False


class GenerationBody(SamplingFields, kw_only=True):
    """The parameters that all three APIs share."""

    model: str | None = None
    stream: bool = False
    stream_options: StreamOptions = msgspec.field(default_factory=StreamOptions)
    seed: Annotated[int, Meta(ge=-(2**63), le=2**63 - 1)] | None = None
    temperature: Annotated[float, Meta(ge=0, le=2)] = 1.0
    return_token_ids: bool = False
    metadata: Metadata = msgspec.field(default_factory=dict)
    service_tier: str = "auto"
    store: bool = True

    def get_token_limit(self) -> tuple[str, int | None]:
        """Return the name and the value of the parameter that limits the output."""
        raise NotImplementedError

    def get_reasoning_effort(self) -> tuple[str, ReasoningEffort | None]:
        """Return the name and the value of the parameter."""
        return "reasoning_effort", None

    def get_stop_strings(self) -> list[str]:
        return []

    def get_choices_per_prompt(self) -> int:
        return 1

    def count_choices(self) -> int:
        return self.get_choices_per_prompt()


class _ChoicesBody(GenerationBody, kw_only=True):
    max_tokens: TokenCount | None = None
    max_completion_tokens: TokenCount | None = None
    stop: Stop = ""
    n: Annotated[int, Meta(ge=1, le=MAX_CHOICE_COUNT)] = 1

    def get_token_limit(self) -> tuple[str, int | None]:
        if self.max_completion_tokens is not None:
            return "max_completion_tokens", self.max_completion_tokens
        return "max_tokens", self.max_tokens

    def get_stop_strings(self) -> list[str]:
        return list(filter(None, [self.stop] if isinstance(self.stop, str) else self.stop))

    def get_choices_per_prompt(self) -> int:
        return self.n


class CompletionBody(_ChoicesBody, kw_only=True):
    prompt: str | list[Any]
    logprobs: TopLogprobCount | bool | None = None

    def get_top_logprob_count(self) -> int | None:
        return None if self.logprobs is None or self.logprobs is False else int(self.logprobs)

    def count_choices(self) -> int:
        return len(self.list_prompts()) * self.n

    def list_prompts(self) -> list[Any]:
        prompt = self.prompt
        if not (isinstance(prompt, list) and prompt and isinstance(prompt[0], str | list)):
            return [prompt]
        if len(prompt) * self.n > MAX_CHOICE_COUNT:
            problem = f"{len(prompt)} prompts with n={self.n} exceed {MAX_CHOICE_COUNT} choices"
            raise ParameterError("prompt", problem)
        return prompt


class ChatBody(_ChoicesBody, kw_only=True):
    messages: Messages
    logprobs: bool = False
    top_logprobs: TopLogprobCount = 0
    chat_template_kwargs: JsonObject = msgspec.field(default_factory=dict)
    reasoning_effort: ReasoningEffort | None = None

    def get_reasoning_effort(self) -> tuple[str, ReasoningEffort | None]:
        return "reasoning_effort", self.reasoning_effort

    def get_top_logprob_count(self) -> int | None:
        if self.top_logprobs and not self.logprobs:
            raise ParameterError("top_logprobs", "requires logprobs to be true")
        return self.top_logprobs if self.logprobs else None

    def list_messages(self) -> list[JsonObject]:
        return convert_messages(self.messages)


class TextOptions(msgspec.Struct, forbid_unknown_fields=True):
    format: ResponseFormat | None = None
    verbosity: Literal["medium"] | None = None


class ReasoningOptions(msgspec.Struct, forbid_unknown_fields=True):
    effort: ReasoningEffort | None = None
    context: Literal["auto"] | None = None
    mode: Literal["standard"] | None = None
    summary: Literal["auto"] | None = None  # the most detailed that is supported, which is none
    generate_summary: Literal["auto"] | None = None


class ResponseBody(GenerationBody, kw_only=True):
    input: str | InputItems
    instructions: str | None = None
    max_output_tokens: TokenCount | None = None
    background: bool = False
    tool_choice: Literal["none", "auto", "required"] | NamespacedTool = "auto"
    previous_response_id: str | None = None
    text: TextOptions = msgspec.field(default_factory=TextOptions)
    include: list[IncludedField] = msgspec.field(default_factory=list)
    reasoning: ReasoningOptions = msgspec.field(default_factory=ReasoningOptions)
    top_logprobs: TopLogprobCount = 0
    chat_template_kwargs: JsonObject = msgspec.field(default_factory=dict)

    def get_token_limit(self) -> tuple[str, int | None]:
        return "max_output_tokens", self.max_output_tokens

    def get_reasoning_effort(self) -> tuple[str, ReasoningEffort | None]:
        return "reasoning.effort", self.reasoning.effort

    def get_top_logprob_count(self) -> int | None:
        is_included = "message.output_text.logprobs" in self.include
        return self.top_logprobs if is_included or self.top_logprobs else None

    def get_response_format(self) -> tuple[str, ResponseFormat | None]:
        if self.text.format is None:
            return super().get_response_format()
        if self.response_format not in (None, self.text.format):
            raise ParameterError("response_format", "cannot be combined with text.format")
        return "text.format", self.text.format

    def list_messages(self) -> list[JsonObject]:
        """Return `input`, without `instructions`."""
        if isinstance(self.input, str):
            return convert_input_items([InputItem(role="user", content=self.input)])
        return convert_input_items(self.input)


Body = TypeVar("Body", bound=GenerationBody)


def parse_body(fields: dict[str, Any], body_type: type[Body], model_name: str) -> Body:
    supported = {}
    for name, value in fields.items():
        if value is None or name in _IGNORED_PARAMETERS:
            continue
        if name in body_type.__struct_fields__:
            supported[name] = value
        elif not _is_neutral(name, value):
            problem = "not supported"
            if name in _NEUTRAL_VALUES:
                neutral_value = msgspec.json.encode(_NEUTRAL_VALUES[name][0]).decode()
                problem = f"only the value {neutral_value} is supported"
            raise ParameterError(name[:100], problem, "unsupported_parameter")
    has_namespaces = issubclass(body_type, ResponseBody) and "tools" in supported
    tools = flatten_tools(supported.pop("tools")) if has_namespaces else []
    body = convert_fields(supported, body_type)
    body.tools = body.tools or tools
    if body.model is not None:
        check_model_name(body.model, model_name)
    if body.tools and isinstance(body, CompletionBody):
        raise ParameterError("tools", "not supported in completions", "unsupported_parameter")
    return body


def create_template_variables(body: ChatBody | ResponseBody) -> JsonObject:
    """Return the chat template's variables for the request's reasoning options.

    A template ignores the variables that it does not use. `chat_template_kwargs` overrides.
    """
    _, effort = body.get_reasoning_effort()
    variables = {"reasoning_effort": effort, "enable_thinking": effort != "none"} if effort else {}
    return variables | body.chat_template_kwargs


def _is_neutral(name: str, value: object) -> bool:
    # `logprobs: 0` asks for log probabilities, although 0 == False.
    return any(
        value == neutral and isinstance(value, bool) == isinstance(neutral, bool)
        for neutral in _NEUTRAL_VALUES.get(name, ())
    )


def check_model_name(requested_name: str, model_name: str) -> None:
    if requested_name not in (model_name, MODEL_ALIAS):
        message = f"model: this pool serves {model_name!r}, not {requested_name[:200]!r}"
        message += f"; {MODEL_ALIAS!r} selects whichever model it serves"
        raise ApiError(404, "model_not_found", message, "model")


def parse_cursors(text: str | None, choice_count: int = 1) -> list[int]:
    """Parse the query parameter `starting_after`: one index for all choices, or one for each."""
    try:
        parts = (text or "-1").split(",")
        cursors = msgspec.convert(parts, list[Annotated[int, Meta(ge=-1)]], strict=False)
    except msgspec.ValidationError:
        raise ParameterError("starting_after", "must be an integer of at least -1") from None
    if len(cursors) not in (1, choice_count):
        problem = f"has {len(cursors)} indexes, but the request has {choice_count} choices"
        raise ParameterError("starting_after", problem)
    return cursors * (choice_count // len(cursors))
