"""Turns a validated body into the records to store: one for each choice."""

from __future__ import annotations

import contextlib
from collections.abc import Iterator
from decimal import Decimal
from typing import Any

import msgspec

from layerpool.gateway.http import ParameterError
from layerpool.gateway.keys.api_keys import ApiKey
from layerpool.gateway.openai.parameters import (
    BATCH_SERVICE_TIERS,
    ChatBody,
    CompletionBody,
    GenerationBody,
    ResponseBody,
    create_template_variables,
)
from layerpool.gateway.requests.records import Api, RequestRecord, ResponseDetails, get_choice_id
from layerpool.models.answer_syntax import AnswerSyntax, create_answer_syntax
from layerpool.models.exact_json import encode_exact_json
from layerpool.models.interface import JsonObject, Model, SamplingOptions, SamplingParameters
from layerpool.models.reasoning import Reasoning
from layerpool.models.sampling_fields import FieldError, check_token_ids
from layerpool.protocol.requests import GenerationRequest, count_values_per_token

MAX_CHARACTERS_PER_CONTEXT_TOKEN = 32  # longer text is refused without tokenizing it
MAX_CHOICE_PROMPT_TOKENS = 1_000_000  # of a request with several choices; each stores its prompt
MAX_OUTPUT_VALUE_COUNT = 4 * 2**20  # tokens and log probabilities in all choices of a request


class Admission(msgspec.Struct, frozen=True, kw_only=True):
    api: Api
    body: GenerationBody
    key: ApiKey
    request_id: str
    default_seed: int
    created_unix_s: int
    history: list[JsonObject]  # the conversation of `previous_response_id`
    echoed_fields: JsonObject  # parameters that a response object repeats as they were sent
    is_batch_line: bool = False


def create_records(admission: Admission, model: Model) -> list[RequestRecord]:
    """Return the records, or raise `ApiError`. Too slow for the event loop."""
    with convert_field_errors():
        return _create_records(admission, model)


@contextlib.contextmanager
def convert_field_errors() -> Iterator[None]:
    try:
        yield
    except FieldError as error:
        raise ParameterError(error.parameter, error.problem, error.code) from None


def _create_records(admission: Admission, model: Model) -> list[RequestRecord]:
    body, key, manifest, tokenizer = admission.body, admission.key, model.manifest, model.tokenizer
    max_choice_tokens = _get_max_choice_tokens(body, model)
    is_background = admission.is_batch_line or (isinstance(body, ResponseBody) and body.background)
    is_batch = key.priority == "batch" or body.service_tier in BATCH_SERVICE_TIERS
    stop_token_ids = body.list_stop_token_ids(model)
    prompts, details = _encode_prompts(admission, model)
    stop_strings = body.get_stop_strings() + ([] if body.ignore_eos else tokenizer.stop_strings)
    special_token_ids = {
        content: token_id
        for stop in stop_strings
        for content, token_id in tokenizer.special_token_ids.items()
        if content in stop
    }
    if body.needs_grammar:  # see `AnswerSyntax.text_stop_strings`
        stop_strings = body.get_stop_strings()
    is_raw_text = admission.api == "completion" and not body.needs_grammar
    reasonings = [None if is_raw_text else tokenizer.detect_reasoning(item) for item in prompts]
    settings = {item: _create_answer_settings(body, model, item) for item in set(reasonings)}
    choices_per_prompt = body.get_choices_per_prompt()
    first_seed = admission.default_seed if body.seed is None else body.seed
    choice_count = len(prompts) * choices_per_prompt
    # The openai SDKs' stream helpers take a choice's first chunk as its initial state. They would
    # count its log probabilities twice, and need the choices in index order.
    has_logprobs = body.get_top_logprob_count() is not None
    has_opening_chunk = admission.api == "chat" and (has_logprobs or choice_count > 1)
    records = []
    for choice_index in range(choice_count):
        prompt_index, sample_index = divmod(choice_index, choices_per_prompt)
        seed = (first_seed + sample_index + 2**63) % 2**64 - 2**63
        options, answer_syntax = settings[reasonings[prompt_index]]
        request = GenerationRequest(
            request_id=get_choice_id(admission.request_id, choice_index),
            api_key_id=key.id,
            prompt_token_ids=prompts[prompt_index],
            max_tokens=min(
                max_choice_tokens, _get_max_tokens(body, model, len(prompts[prompt_index]))
            ),
            ignore_eos=body.ignore_eos,
            sampling=SamplingParameters(seed, body.temperature, body.top_p, max(body.top_k, 0)),
            sampling_options=options,
            stop_token_ids=stop_token_ids,
            cache_group=key.cache_scope,
            is_batch=is_batch or admission.is_batch_line,
        )
        record = RequestRecord(
            api=admission.api,
            request=request,
            model_name=manifest.name,
            model_digest=manifest.digest,
            tokenizer_digest=model.tokenizer_digest,
            created_unix_s=admission.created_unix_s,
            stop_strings=stop_strings,
            includes_usage=bool(body.stream_options.include_usage),
            returns_token_ids=body.return_token_ids,
            is_background=is_background,
            metadata=body.metadata,
            stop_special_token_ids=special_token_ids,
            answer_syntax=answer_syntax,
            choice_index=choice_index,
            choice_count=choice_count,
            choices_per_prompt=choices_per_prompt,
            response_details=details,
            has_opening_chunk=has_opening_chunk,
        )
        records.append(record)
    return records


def _create_answer_settings(
    body: GenerationBody, model: Model, reasoning: Reasoning | None
) -> tuple[SamplingOptions | None, AnswerSyntax | None]:
    name, effort = body.get_reasoning_effort()
    if effort == "none" and reasoning and reasoning.is_open:
        problem = 'is "none", but the prompt of the chat template starts the reasoning'
        raise ParameterError(name, problem, "unsupported_parameter")
    options = body.create_sampling_options(model, reasoning)
    rules = body.create_answer_rules(reasoning)
    is_parsed = rules.tools or rules.reasoning
    return options, create_answer_syntax(model.tokenizer, rules) if is_parsed else None


def _encode_prompts(
    admission: Admission, model: Model
) -> tuple[list[list[int]], ResponseDetails | None]:
    body, details = admission.body, None
    if isinstance(body, CompletionBody):
        name, prompts = "prompt", [_encode_raw_prompt(item, model) for item in body.list_prompts()]
    elif isinstance(body, ChatBody):
        name, prompts = "messages", [encode_messages(body, [], model)]
    else:
        assert isinstance(body, ResponseBody)
        name, prompts = "input", [encode_messages(body, admission.history, model)]
        messages = admission.history + body.list_messages()
        details = ResponseDetails(
            echoed_fields=encode_exact_json(admission.echoed_fields),
            messages=encode_exact_json(messages) if body.store else None,
        )
    for token_ids in prompts:
        _check_token_count(name, len(token_ids), model)
        check_token_ids(name, token_ids, model.manifest.vocabulary_size)
    choices_per_prompt = body.get_choices_per_prompt()
    total_count = choices_per_prompt * sum(map(len, prompts))
    if len(prompts) * choices_per_prompt > 1 and total_count > MAX_CHOICE_PROMPT_TOKENS:
        problem = (
            f"has {total_count} tokens in all choices; the limit is {MAX_CHOICE_PROMPT_TOKENS}"
        )
        raise ParameterError(name, problem, "request_too_large")
    return prompts, details


def _encode_raw_prompt(prompt: Any, model: Model) -> list[int]:
    if isinstance(prompt, str):
        token_ids = encode_prompt_text(prompt, model)
        _check_token_count("prompt", len(token_ids), model)
        return token_ids
    if isinstance(prompt, list):
        _check_token_count("prompt", len(prompt), model)
    try:
        return msgspec.convert(prompt, list[int])
    except msgspec.ValidationError as error:
        raise ParameterError("prompt", str(error)) from None


def encode_prompt_text(text: str, model: Model, add_special_tokens: bool = True) -> list[int]:
    _check_character_count("prompt", len(text), model)
    return model.tokenizer.encode(text, add_special_tokens)


def encode_messages(
    body: ChatBody | ResponseBody, history: list[JsonObject], model: Model
) -> list[int]:
    """Return the prompt, which may exceed the context. Too slow for the event loop."""
    name, messages = "messages", history + body.list_messages()
    if isinstance(body, ResponseBody):
        system = [{"role": "system", "content": body.instructions}] if body.instructions else []
        name, messages = "input", system + messages
    functions = [tool.get_function() for tool in body.tools if body.allows_tool_calls]
    tools = [
        {"type": "function", "function": function}
        for function in msgspec.to_builtins(functions, builtin_types=[Decimal])
    ]
    others = [*tools, *body.chat_template_kwargs.items()]
    for field_name in ("tool_calls", "reasoning_content"):
        others += [message[field_name] for message in messages if field_name in message]
    character_count = sum(len(message["content"]) for message in messages)
    character_count += sum(len(msgspec.json.encode(value)) for value in others)
    _check_character_count(name, character_count, model)
    tokenizer, variables = model.tokenizer, create_template_variables(body)
    token_ids = tokenizer.encode_chat(messages, tools, variables)
    is_disabled = body.get_reasoning_effort()[1] == "none" and not variables["enable_thinking"]
    if (
        is_disabled
        and (reasoning := tokenizer.detect_reasoning(token_ids))
        and not reasoning.is_open
    ):
        # The template has no switch, so the model could begin the block itself.
        return token_ids + tokenizer.encode(reasoning.empty_block, add_special_tokens=False)
    return token_ids


def _get_max_choice_tokens(body: GenerationBody, model: Model) -> int:
    values_per_token = count_values_per_token(body.get_top_logprob_count())
    max_count = MAX_OUTPUT_VALUE_COUNT // (body.count_choices() * values_per_token)
    name, max_tokens = body.get_token_limit()
    if max_tokens is not None and max_count < max_tokens <= model.manifest.max_context_tokens:
        problem = (
            f"is {max_tokens}, but the limit is {max_count} for {body.count_choices()} choices "
            f"with {values_per_token - 1} log probabilities for each token"
        )
        raise ParameterError(name, problem, "request_too_large")
    return max_count


def _get_max_tokens(body: GenerationBody, model: Model, prompt_token_count: int) -> int:
    name, max_tokens = body.get_token_limit()
    free_count = model.manifest.max_context_tokens - prompt_token_count
    if max_tokens is not None and max_tokens > free_count:
        suffix = f" and the prompt has {prompt_token_count}"
        raise _create_context_error(name, f"is {max_tokens}", model, suffix)
    return max_tokens or free_count


def _check_character_count(name: str, character_count: int, model: Model) -> None:
    if character_count > MAX_CHARACTERS_PER_CONTEXT_TOKEN * model.manifest.max_context_tokens:
        raise _create_context_error(name, f"has {character_count} characters", model)


def _check_token_count(name: str, token_count: int, model: Model) -> None:
    if token_count == 0:
        raise ParameterError(name, "must not be empty")
    if token_count >= model.manifest.max_context_tokens:
        suffix = " including the output"
        raise _create_context_error(name, f"has {token_count} tokens", model, suffix)


def _create_context_error(name: str, fact: str, model: Model, suffix: str = "") -> ParameterError:
    problem = f"{fact}, but the context holds {model.manifest.max_context_tokens} tokens{suffix}"
    return ParameterError(name, problem, "context_length_exceeded")
