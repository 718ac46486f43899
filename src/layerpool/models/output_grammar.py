"""The grammar of an answer, from a request's response format and tools."""

from __future__ import annotations

import json
from dataclasses import dataclass

from layerpool.models.interface import Tokenizer
from layerpool.models.json_grammar import GrammarBuilder, OutputSchema
from layerpool.models.tool_formats import TOOL_CALL_FORMATS


@dataclass(frozen=True)
class ToolRules:
    schemas: dict[str, OutputSchema]  # of the arguments, by the name of each callable tool
    is_required: bool
    allows_parallel_calls: bool


def build_grammar(
    tokenizer: Tokenizer, answer_schema: OutputSchema | None, tools: ToolRules | None
) -> str:
    """Requires `answer_schema`, `tools` or both. Raises `SchemaError`."""
    builder = GrammarBuilder()
    rules = {}
    if answer_schema is not None and not (tools and tools.is_required):
        # The optional space admits the first token of a SentencePiece vocabulary.
        rules["answer"] = f'" "? {builder.add_schema(answer_schema)}'
    if tools is None:
        rules["start"] = "answer"
    else:
        rules |= _build_tool_rules(builder, tokenizer, tools, has_answer_rule=bool(rules))
    return builder.format_grammar(rules)


def _build_tool_rules(
    builder: GrammarBuilder, tokenizer: Tokenizer, tools: ToolRules, has_answer_rule: bool
) -> dict[str, str]:
    call_format = TOOL_CALL_FORMATS[tokenizer.tool_format]

    def format_literal(text: str) -> str:
        """A special token in `text` has no bytes, and is named by its id."""
        for content, token_id in tokenizer.special_token_ids.items():
            if content in text:
                parts = [format_literal(part) for part in text.split(content)]
                return f" <[{token_id}]> ".join(parts)
        return json.dumps(text) if text else ""

    calls = [
        f"{format_literal(name + call_format.arguments_prefix)} {builder.add_schema(schema)}"
        for name, schema in tools.schemas.items()
    ]
    more_calls = ""
    if tools.allows_parallel_calls and call_format.separator is not None:
        more_calls = f"({format_literal(call_format.separator)} call)*"
    opening, ending = format_literal(call_format.opening), format_literal(call_format.ending)
    rules = {"call": " | ".join(calls), "calls": f"{opening} call {more_calls} {ending}"}
    trigger = format_literal(call_format.trigger)
    if tools.is_required:
        return rules | {"start": f"{trigger} calls"}
    if has_answer_rule:
        return rules | {"start": f"answer | {trigger} calls"}
    rules["TEXT"] = "/(?s:.*)/"
    if not call_format.is_trigger_reserved:  # text becomes a call only with a tool's name
        rules, alternatives = {"TEXT": rules["TEXT"]}, ["TEXT"]
        for index, (name, schema) in enumerate(tools.schemas.items()):
            head = call_format.trigger + call_format.opening + name + call_format.arguments_prefix
            rules[f"preamble_{index}[lazy]"] = f"TEXT {format_literal(head)}"
            alternatives.append(f"preamble_{index} {builder.add_schema(schema)} {ending}")
        return rules | {"start": " | ".join(alternatives)}
    if call_format.trigger in tokenizer.special_token_ids:
        return rules | {"start": f"TEXT ({trigger} calls)?"}
    return rules | {"start": "TEXT | preamble calls", "preamble[lazy]": f"TEXT {trigger}"}
