"""The regular expressions that find reasoning and tool calls in the text of an answer."""

from __future__ import annotations

import re
from collections.abc import Iterable, Mapping

import msgspec

from layerpool.models.exact_json import encode_exact_json
from layerpool.models.interface import JsonObject, Tokenizer
from layerpool.models.output_grammar import AnswerRules
from layerpool.models.tool_formats import (
    CALL_ID,
    CALL_ID_REGEX,
    NAME,
    SPACE,
    WHITESPACE_REGEX,
    CallForm,
    split_call,
)

_NAME_REGEX = r"(?P<name>[A-Za-z0-9_.-]{1,129})"  # with a namespace


class AnswerSyntax(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """A request stores this, so a later change of a format does not change its answer.

    A head is the text before a call's arguments. An empty expression matches nothing.
    """

    marker_token_ids: list[int] = []  # the special tokens in the expressions; see `get_marker`
    is_reasoning_open: bool = False
    reasoning_start: str = ""
    reasoning_end: str = ""
    tool_names: list[str] = []
    initial_head: str = ""  # at the start of the answer
    head_after_text: str = ""
    head_after_call: str = ""
    name_after_arguments: str = ""
    text_stop_strings: list[str] = []  # the checkpoint's, which end free text but never JSON
    # These are set if a call can look like an instance of the response format. A schema is JSON
    # text, as MessagePack lacks long numbers.
    argument_schemas: dict[str, str] = {}
    preferred_answer_schema: str | None = None  # an instance of it is never a call


def get_marker(index: int) -> str:
    """Return the character for a special token. Decoded text has no surrogates."""
    return chr(0xDFFF - index)


def create_answer_syntax(tokenizer: Tokenizer, rules: AnswerRules) -> AnswerSyntax:
    builder = _RegexBuilder(tokenizer.special_token_ids, rules.allows_text)
    fields: JsonObject = {}
    if reasoning := rules.reasoning:
        fields["is_reasoning_open"] = reasoning.is_open
        fields["reasoning_start"] = builder.format_lexemes([SPACE, reasoning.start_tag])
        fields["reasoning_end"] = r"\n{0,2}" + builder.format_lexemes([reasoning.end_tag])
    if tools := rules.tools:
        forms = tools.select_forms(tokenizer.tool_format)
        calls = [(form, call) for form in forms for call in form.calls]
        fields["tool_names"] = list(tools.schemas)
        fields["initial_head"] = builder.format_lexemes([SPACE]) + builder.format_heads(forms)
        if rules.allows_text:
            fields["head_after_text"] = builder.format_heads(
                form for form in forms if form.is_reserved
            )
            fields["text_stop_strings"] = tokenizer.stop_strings
        fields["head_after_call"] = builder.format_alternatives(
            split_call(separator, call)[0] for form, call in calls for separator in form.separators
        )
        suffixes = (split_call(call)[1] for _, call in calls)
        fields["name_after_arguments"] = builder.format_alternatives(
            suffix for suffix in suffixes if NAME in "".join(suffix)
        )
        if rules.answer_schema and rules.has_ambiguous_calls(forms):
            fields["argument_schemas"] = {
                name: encode_exact_json(item.schema).decode()
                for name, item in tools.schemas.items()
            }
            # A schema that only tolerates the members of a call, as `json_object` does, would
            # otherwise turn every call into an answer.
            schema_text = encode_exact_json(rules.answer_schema.schema).decode()
            if '"parameters"' in schema_text:
                fields["preferred_answer_schema"] = schema_text
    return AnswerSyntax(marker_token_ids=builder.marker_token_ids, **fields)


def create_head_regex(forms: Iterable[CallForm]) -> str:
    """Return the expression for a first head in a text that spells its special tokens."""
    return _RegexBuilder({}, allows_text=False).format_heads(forms)


class _RegexBuilder:
    def __init__(self, special_token_ids: Mapping[str, int], allows_text: bool) -> None:
        """In free text a head must match exactly where the grammar starts to constrain a call."""
        self._allows_text = allows_text
        self.marker_token_ids: list[int] = []
        self._special_token_ids = special_token_ids

    def format_heads(self, forms: Iterable[CallForm]) -> str:
        return self.format_alternatives(
            split_call(form.opening, call)[0] for form in forms for call in form.calls
        )

    def format_alternatives(self, alternatives: Iterable[list[str]]) -> str:
        expression = "|".join(dict.fromkeys(map(self.format_lexemes, alternatives)))
        return expression and f"(?:{expression})"

    def format_lexemes(self, lexemes: list[str]) -> str:
        return "".join(map(self._format_lexeme, lexemes))

    def _format_lexeme(self, lexeme: str) -> str:
        if lexeme == SPACE:
            return f"{WHITESPACE_REGEX}?" if self._allows_text else r"\s*+"
        if lexeme in (":", ",") and not self._allows_text:
            return rf"\s*+{lexeme}"
        if (token_id := self._special_token_ids.get(lexeme)) is not None:
            if token_id not in self.marker_token_ids:
                self.marker_token_ids.append(token_id)
            return f"\\u{ord(get_marker(self.marker_token_ids.index(token_id))):04x}"
        expression = re.escape(lexeme).replace(re.escape(NAME), _NAME_REGEX)
        return expression.replace(re.escape(CALL_ID), CALL_ID_REGEX)
