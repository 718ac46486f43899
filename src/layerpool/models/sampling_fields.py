"""The request parameters that determine tokens, shared by the HTTP API and the reference run."""

from __future__ import annotations

import re
from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from layerpool.errors import LayerpoolError
from layerpool.models.grammar import GrammarError
from layerpool.models.grammar_probe import describe_timeout
from layerpool.models.interface import JsonObject, Model, SamplingOptions
from layerpool.models.json_grammar import OutputSchema, name_tool
from layerpool.models.output_grammar import AnswerRules, ToolRules, build_grammar
from layerpool.models.reasoning import Reasoning
from layerpool.models.schemas.documents import SchemaError
from layerpool.models.tool_formats import split_pattern

MAX_LOGIT_BIAS_COUNT = 1024
MAX_STOP_TOKEN_COUNT = 64
MAX_TOOL_COUNT = 128
MAX_TOP_LOGPROB_COUNT = 20

_TAG_PATTERN = re.compile(r"<[^<>]+>|\[[A-Z_/]+\]")

Penalty = Annotated[float, Meta(ge=-2, le=2)]
Probability = Annotated[float, Meta(ge=0, le=1)]
TopLogprobCount = Annotated[int, Meta(ge=0, le=MAX_TOP_LOGPROB_COUNT)]
ToolName = Annotated[str, Meta(pattern=r"^[A-Za-z0-9_.-]{1,64}\Z")]


class FieldError(LayerpoolError):
    def __init__(self, parameter: str, problem: str, code: str = "invalid_value") -> None:
        super().__init__(f"{parameter}: {problem}")
        self.parameter = parameter
        self.problem = problem
        self.code = code


class JsonSchemaFormat(msgspec.Struct):
    schema: JsonObject | None = None


class ResponseFormat(JsonSchemaFormat, kw_only=True):
    """Chat nests the schema in `json_schema`; the Responses API does not."""

    type: Literal["text", "json_object", "json_schema"]
    json_schema: JsonSchemaFormat | None = None

    def get_schema(self) -> JsonObject | None:
        schema = self.json_schema.schema if self.json_schema else None
        if schema is None:
            schema = self.schema
        elif self.schema not in (None, schema):
            raise FieldError("response_format", "schema and json_schema.schema differ")
        if self.type == "json_object":
            return _restrict_to_objects(schema or {}, "response_format", "a json_object's schema")
        if self.type == "json_schema" and schema is None:
            raise FieldError("response_format", "the type json_schema requires a schema")
        if self.type == "text" and schema is not None:
            raise FieldError("response_format", "the type text takes no schema")
        return schema


class Function(msgspec.Struct, omit_defaults=True):
    name: ToolName | None = None
    description: str | None = None
    parameters: JsonObject | None = None
    # The names of `parameters` in other protocols. Without it, every call would have no arguments.
    input_schema: object = None
    mcp_input_schema: object = msgspec.field(default=None, name="inputSchema")

    def __post_init__(self) -> None:
        if (self.input_schema or self.mcp_input_schema) and self.parameters is None:
            raise ValueError("the schema of a function must be named `parameters`")
        self.input_schema = self.mcp_input_schema = None


class Tool(Function, kw_only=True):
    """Chat nests the function in `function`; the Responses API does not."""

    type: Literal["function"]
    function: Function | None = None

    def get_function(self) -> Function:
        if self.function and self.parameters not in (None, self.function.parameters):
            raise FieldError("tools", "parameters must be inside function, not beside it")
        return self.function or Function(self.name, self.description, self.parameters)


class SamplingFields(msgspec.Struct, kw_only=True):
    top_p: Probability = 1.0
    top_k: Annotated[int, Meta(ge=-1, le=2**31 - 1)] = 0
    min_p: Probability = 0.0
    presence_penalty: Penalty = 0.0
    frequency_penalty: Penalty = 0.0
    repetition_penalty: Annotated[float, Meta(ge=0.01, le=100)] = 1.0
    logit_bias: Annotated[
        dict[str, Annotated[float, Meta(ge=-100, le=100)]], Meta(max_length=MAX_LOGIT_BIAS_COUNT)
    ] = {}
    ignore_eos: bool = False
    stop_token_ids: Annotated[list[int], Meta(max_length=MAX_STOP_TOKEN_COUNT)] = []
    response_format: ResponseFormat | None = None
    tools: Annotated[list[Tool], Meta(max_length=MAX_TOOL_COUNT)] = []
    tool_choice: Literal["none", "auto", "required"] | Tool = "auto"
    parallel_tool_calls: bool = True

    @property
    def allows_tool_calls(self) -> bool:
        return bool(self.tools) and self.tool_choice != "none"

    @property
    def needs_grammar(self) -> bool:
        response_format = self.get_response_format()[1]
        return self.allows_tool_calls or bool(response_format and response_format.type != "text")

    def get_top_logprob_count(self) -> int | None:
        """Return None if the request takes no log probabilities."""
        return None

    def get_response_format(self) -> tuple[str, ResponseFormat | None]:
        """Return the name and the value of the parameter."""
        return "response_format", self.response_format

    def list_stop_token_ids(self, model: Model) -> tuple[int, ...]:
        """Return the tokens that end the output in addition to the manifest's end tokens."""
        manifest = model.manifest
        check_token_ids("stop_token_ids", self.stop_token_ids, manifest.vocabulary_size)
        token_ids = set(self.stop_token_ids)
        if not self.ignore_eos:
            token_ids |= set(model.tokenizer.end_token_ids) - set(manifest.end_token_ids)
        return tuple(sorted(item for item in token_ids if item < manifest.vocabulary_size))

    def create_sampling_options(
        self, model: Model, reasoning: Reasoning | None = None
    ) -> SamplingOptions | None:
        """Raises `FieldError`. With a grammar, this is too slow for an event loop."""
        if not all(re.fullmatch("[0-9]{1,10}", key) for key in self.logit_bias):
            raise FieldError("logit_bias", "the keys must be token ids")
        logit_bias = {int(key): bias for key, bias in self.logit_bias.items()}
        check_token_ids("logit_bias", list(logit_bias), model.manifest.vocabulary_size)
        options = SamplingOptions(
            presence_penalty=self.presence_penalty,
            frequency_penalty=self.frequency_penalty,
            repetition_penalty=self.repetition_penalty,
            min_p=self.min_p,
            logit_bias=logit_bias,
            grammar=self._create_grammar(model, self.create_answer_rules(reasoning)),
            top_logprob_count=self.get_top_logprob_count(),
        )
        return None if options == SamplingOptions() else options

    def create_answer_rules(self, reasoning: Reasoning | None) -> AnswerRules:
        response_format = self.get_response_format()[1]
        schema = response_format.get_schema() if response_format else None
        tools = self._create_tool_rules()
        if schema is None or (tools and tools.is_required):
            return AnswerRules(None, tools, reasoning)
        return AnswerRules(OutputSchema(schema), tools, reasoning)

    def _create_grammar(self, model: Model, rules: AnswerRules) -> str | None:
        if rules.answer_schema is None and rules.tools is None:
            return None
        name = "tools" if rules.answer_schema is None else self.get_response_format()[0]
        manifest, tokenizer = model.manifest, model.tokenizer
        final_token_ids = manifest.end_token_ids + self.list_stop_token_ids(model)
        if self.ignore_eos or not final_token_ids:
            raise FieldError(name, "needs an end token, so it cannot be used with ignore_eos")
        self._check_stop_tokens(model, rules, name)
        try:
            grammar = build_grammar(tokenizer, rules)
            if (problem := describe_timeout(grammar)) is not None:
                raise GrammarError(problem)
            compiler = tokenizer.load_grammar_compiler(manifest.vocabulary_size)
            compiler.create_matcher(grammar, final_token_ids).compute_mask()
        except SchemaError as error:
            raise FieldError(name, str(error), "schema_too_large") from None
        except GrammarError as error:
            raise FieldError(name, f"unsupported schema: {error}", "unsupported_schema") from None
        return grammar

    def _check_stop_tokens(self, model: Model, rules: AnswerRules, parameter: str) -> None:
        """Refuse a stop token that the grammar would have to mask to keep the answer valid."""
        tokenizer = model.tokenizer
        leading_tags: list[str] = []  # precede a value that the answer must have
        if rules.reasoning and not rules.allows_text:
            leading_tags += rules.reasoning.start_tag, rules.reasoning.end_tag
        for form in rules.tools.select_forms(tokenizer.tool_format) if rules.tools else ():
            leading_tags += split_pattern("" if rules.allows_text else form.opening, *form.calls)
        contents = {token_id: text for text, token_id in tokenizer.special_token_ids.items()}
        end_token_ids = {*model.manifest.end_token_ids, *tokenizer.end_token_ids}
        for token_id in sorted({*self.stop_token_ids} - end_token_ids):
            text = contents.get(token_id, tokenizer.decode_bytes(token_id).decode(errors="replace"))
            is_plain_text = text and token_id not in contents and not _TAG_PATTERN.fullmatch(text)
            if is_plain_text or text in leading_tags:
                problem = (
                    f"token {token_id} ({text!r}) can end the answer before its JSON is complete, "
                    f"so it cannot be used with {parameter}"
                )
                raise FieldError("stop_token_ids", problem)

    def _create_tool_rules(self) -> ToolRules | None:
        schemas = {}
        for function in map(Tool.get_function, self.tools):
            if function.name is None or function.name in schemas:
                raise FieldError("tools", "each function needs a name of its own")
            schema = function.parameters or {"additionalProperties": False}
            if self.allows_tool_calls:
                subject = name_tool(function.name, "parameters")
                schema = _restrict_to_objects(schema, "tools", subject)
            schemas[function.name] = OutputSchema(schema, function.name)
        choice = self.tool_choice
        if isinstance(choice, Tool):
            if (name := choice.get_function().name) is None or name not in schemas:
                raise FieldError("tool_choice", f"tools has no function named {name!r}")
            return ToolRules({name: schemas[name]}, is_required=True, allows_parallel_calls=False)
        if choice == "required" and not schemas:
            raise FieldError("tool_choice", "is 'required', but tools is empty")
        if not self.allows_tool_calls:
            return None
        return ToolRules(schemas, choice == "required", self.parallel_tool_calls)


def _restrict_to_objects(schema: JsonObject, parameter: str, subject: str) -> JsonObject:
    types = schema.get("type")
    if types is not None and "object" not in (types if isinstance(types, list) else [types]):
        problem = f"unsupported schema: {subject} must have the type 'object', not {types!r:.100}"
        raise FieldError(parameter, problem, "unsupported_schema")
    return schema | {"type": "object"}


def check_token_ids(parameter: str, token_ids: list[int], vocabulary_size: int) -> None:
    if token_ids and (min(token_ids) < 0 or max(token_ids) >= vocabulary_size):
        raise FieldError(parameter, f"token ids must be from 0 to {vocabulary_size - 1}")
