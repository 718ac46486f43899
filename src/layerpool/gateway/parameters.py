"""Validation of request bodies. A parameter is applied, known to be harmless, or refused."""

from __future__ import annotations

from typing import Annotated, Any, Literal, TypeVar

import msgspec
from msgspec import Meta

from layerpool.environment import get_random
from layerpool.gateway.http import ApiError, ParameterError, convert_fields
from layerpool.models.interface import ModelManifest, SamplingParameters, Tokenizer

MAX_STOP_STRING_COUNT = 16
MAX_STOP_STRING_LENGTH = 256
MAX_MESSAGE_COUNT = 4096
MAX_CHARACTERS_PER_CONTEXT_TOKEN = 32  # longer text is refused without tokenizing it

_IGNORED_PARAMETERS = frozenset(
    {
        "parallel_tool_calls",
        "prompt_cache_key",
        "prompt_cache_options",
        "prompt_cache_retention",
        "safety_identifier",
        "service_tier",
        "store",
        "user",
    }
)
_NEUTRAL_VALUES: dict[str, tuple[object, ...]] = {
    "best_of": (1,),
    "echo": (False,),
    "frequency_penalty": (0,),
    "function_call": ("none", "auto"),
    "functions": ([],),
    "include": ([],),
    "logit_bias": ({},),
    "logprobs": (False,),
    "min_p": (0,),
    "min_tokens": (0,),
    "modalities": (["text"],),
    "n": (1,),
    "presence_penalty": (0,),
    "reasoning": ({},),
    "repetition_penalty": (1,),
    "response_format": ({"type": "text"},),
    "suffix": ("",),
    "text": ({}, {"format": {"type": "text"}}),
    "tool_choice": ("none", "auto"),
    "tools": ([],),
    "top_logprobs": (0,),
    "truncation": ("disabled",),
}

TokenCount = Annotated[int, Meta(ge=1)]
StopString = Annotated[str, Meta(max_length=MAX_STOP_STRING_LENGTH)]
Stop = StopString | Annotated[list[StopString], Meta(max_length=MAX_STOP_STRING_COUNT)]
Metadata = Annotated[
    dict[Annotated[str, Meta(max_length=64)], Annotated[str, Meta(max_length=512)]],
    Meta(max_length=16),
]


class ContentPart(msgspec.Struct):
    type: Literal["text", "input_text", "output_text"]
    text: str


class Message(msgspec.Struct):
    role: Literal["system", "developer", "user", "assistant"]
    content: str | list[ContentPart]
    tool_calls: Annotated[list[Any], Meta(max_length=0)] | None = None
    function_call: None = None

    def to_template_input(self) -> dict[str, str]:
        text = self.content
        if not isinstance(text, str):
            text = "\n".join(part.text for part in text)
        return {"role": "system" if self.role == "developer" else self.role, "content": text}


Messages = Annotated[list[Message], Meta(min_length=1, max_length=MAX_MESSAGE_COUNT)]


class StreamOptions(msgspec.Struct):
    include_usage: bool | None = False


class GenerationBody(msgspec.Struct, kw_only=True):
    """The parameters that all three APIs share."""

    model: str | None = None
    stream: bool = False
    stream_options: StreamOptions = msgspec.field(default_factory=StreamOptions)
    seed: Annotated[int, Meta(ge=-(2**63), le=2**63 - 1)] | None = None
    temperature: Annotated[float, Meta(ge=0, le=2)] = 1.0
    top_p: Annotated[float, Meta(gt=0, le=1)] = 1.0
    top_k: Annotated[int, Meta(ge=-1, le=2**31 - 1)] = 0
    ignore_eos: bool = False
    return_token_ids: bool = False
    metadata: Metadata = {}

    def get_prompt(self) -> tuple[str, str | list[int] | list[Message]]:
        """Return the name and the value of the parameter that holds the prompt."""
        raise NotImplementedError

    def get_token_limit(self) -> tuple[str, int | None]:
        """Return the name and the value of the parameter that limits the output."""
        raise NotImplementedError

    def get_stop_strings(self) -> list[str]:
        return []

    def create_sampling_parameters(self) -> SamplingParameters:
        seed = get_random().getrandbits(48) if self.seed is None else self.seed
        return SamplingParameters(seed, self.temperature, self.top_p, max(self.top_k, 0))


class _StoppableBody(GenerationBody, kw_only=True):
    max_tokens: TokenCount | None = None
    max_completion_tokens: TokenCount | None = None
    stop: Stop = ""

    def get_token_limit(self) -> tuple[str, int | None]:
        if self.max_completion_tokens is not None:
            return "max_completion_tokens", self.max_completion_tokens
        return "max_tokens", self.max_tokens

    def get_stop_strings(self) -> list[str]:
        return list(filter(None, [self.stop] if isinstance(self.stop, str) else self.stop))


class CompletionBody(_StoppableBody, kw_only=True):
    prompt: str | list[Any]

    def get_prompt(self) -> tuple[str, str | list[int]]:
        prompt = self.prompt
        if isinstance(prompt, list) and prompt and isinstance(prompt[0], str | list):
            if len(prompt) > 1:
                raise ParameterError("prompt", f"expected 1 prompt, got {len(prompt)}")
            prompt = prompt[0]
        try:
            return "prompt", prompt if isinstance(prompt, str) else msgspec.convert(
                prompt, list[int]
            )
        except msgspec.ValidationError as error:
            raise ParameterError("prompt", str(error)) from None


class ChatBody(_StoppableBody, kw_only=True):
    messages: Messages

    def get_prompt(self) -> tuple[str, list[Message]]:
        return "messages", self.messages


class ResponseBody(GenerationBody, kw_only=True):
    input: str | Messages
    instructions: str | None = None
    max_output_tokens: TokenCount | None = None
    background: bool = False

    def get_prompt(self) -> tuple[str, list[Message]]:
        system = [Message("system", self.instructions)] if self.instructions else []
        messages = [Message("user", self.input)] if isinstance(self.input, str) else self.input
        return "input", system + messages

    def get_token_limit(self) -> tuple[str, int | None]:
        return "max_output_tokens", self.max_output_tokens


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
    body = convert_fields(supported, body_type)
    if body.model is not None:
        check_model_name(body.model, model_name)
    return body


def _is_neutral(name: str, value: object) -> bool:
    # `logprobs: 0` asks for log probabilities, although 0 == False.
    return any(
        value == neutral and isinstance(value, bool) == isinstance(neutral, bool)
        for neutral in _NEUTRAL_VALUES.get(name, ())
    )


def check_model_name(requested_name: str, model_name: str) -> None:
    if requested_name != model_name:
        message = f"model: this pool serves {model_name!r}, not {requested_name[:200]!r}"
        raise ApiError(404, "model_not_found", message, "model")


def encode_prompt(
    body: GenerationBody, tokenizer: Tokenizer, manifest: ModelManifest
) -> tuple[list[int], int]:
    """Return the prompt's token ids and the output limit. Too slow for the event loop."""
    name, prompt = body.get_prompt()
    context = f"the context holds {manifest.max_context_tokens} tokens"

    def check_length(character_count: int) -> None:
        if character_count > MAX_CHARACTERS_PER_CONTEXT_TOKEN * manifest.max_context_tokens:
            problem = f"has {character_count} characters, but {context}"
            raise ParameterError(name, problem, "context_length_exceeded")

    if isinstance(prompt, str):
        check_length(len(prompt))
        token_ids = tokenizer.encode(prompt)
    elif prompt and isinstance(prompt[0], Message):
        messages = [item.to_template_input() for item in prompt if isinstance(item, Message)]
        check_length(sum(len(message["content"]) for message in messages))
        token_ids = tokenizer.encode_chat(messages)
    else:
        token_ids = [item for item in prompt if isinstance(item, int)]

    if not token_ids:
        raise ParameterError(name, "must not be empty")
    free_count = manifest.max_context_tokens - len(token_ids)
    if free_count < 1:
        problem = f"has {len(token_ids)} tokens, but {context} including the output"
        raise ParameterError(name, problem, "context_length_exceeded")
    if min(token_ids) < 0 or max(token_ids) >= manifest.vocabulary_size:
        raise ParameterError(name, f"token ids must be from 0 to {manifest.vocabulary_size - 1}")
    limit_name, max_tokens = body.get_token_limit()
    if max_tokens is not None and max_tokens > free_count:
        problem = f"is {max_tokens}, but {context} and the prompt has {len(token_ids)}"
        raise ParameterError(limit_name, problem, "context_length_exceeded")
    return token_ids, max_tokens or free_count


def parse_cursor(text: str | None) -> int:
    """Parse the query parameter `starting_after`."""
    try:
        return msgspec.convert(text or "-1", Annotated[int, Meta(ge=-1)], strict=False)  # type: ignore[no-any-return]
    except msgspec.ValidationError:
        raise ParameterError("starting_after", "must be an integer of at least -1") from None
