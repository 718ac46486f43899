"""The grammar of an answer: its reasoning, then its text, its JSON value or its tool calls."""

from __future__ import annotations

import json
from collections.abc import Iterable
from dataclasses import dataclass

import msgspec

from layerpool.models.interface import Tokenizer
from layerpool.models.json_grammar import MAX_SCHEMA_BYTES, GrammarBuilder, OutputSchema
from layerpool.models.reasoning import Reasoning
from layerpool.models.tool_formats import (
    ARGUMENTS,
    CALL_ID,
    CALL_ID_REGEX,
    KEYWORDS,
    NAME,
    SPACE,
    TOOL_CALL_FORMATS,
    WHITESPACE_REGEX,
    CallForm,
    split_call,
    split_pattern,
)

MAX_PYTHON_SCHEMA_BYTES = MAX_SCHEMA_BYTES // 4  # rules for Python's syntax double the compile time

_JSON_PUNCTUATION = {
    "{": "JSON_OBJECT_START",
    "}": "JSON_OBJECT_END",
    "[": "JSON_ARRAY_START",
    ":": "JSON_COLON",
    ",": "JSON_COMMA",
}
_TERMINALS = {"TEXT": "/(?s:.*)/", "SPACE": f"/{WHITESPACE_REGEX}/", "ID": f"/{CALL_ID_REGEX}/"}


@dataclass(frozen=True)
class ToolRules:
    schemas: dict[str, OutputSchema]  # of the arguments, by the name of each callable tool
    is_required: bool
    allows_parallel_calls: bool

    def select_forms(self, tool_format: str) -> list[CallForm]:
        size_bytes = sum(len(msgspec.json.encode(item.schema)) for item in self.schemas.values())
        return [
            form
            for form in TOOL_CALL_FORMATS[tool_format]
            if KEYWORDS not in form.calls[0] or size_bytes <= MAX_PYTHON_SCHEMA_BYTES
        ]


@dataclass(frozen=True)
class AnswerRules:
    """What both the grammar and the parser of an answer are built from."""

    answer_schema: OutputSchema | None  # None also if a call is required
    tools: ToolRules | None
    reasoning: Reasoning | None

    @property
    def allows_text(self) -> bool:
        return self.answer_schema is None and not (self.tools and self.tools.is_required)

    def has_ambiguous_calls(self, forms: Iterable[CallForm]) -> bool:
        """Return whether a call in one of `forms` can also be an instance of `answer_schema`."""
        return self.answer_schema is not None and any(form.opening == "{" for form in forms)


def build_grammar(tokenizer: Tokenizer, rules: AnswerRules) -> str:
    """Requires a schema, tools or both. Raises `SchemaError`."""
    return _AnswerGrammar(tokenizer, rules).format_grammar()


class _AnswerGrammar:
    """llguidance's lexer takes the longest match and never backtracks.

    So each lexeme of a pattern is a terminal of its own. Only a lazy lexeme can end `TEXT`, and
    it must start where `TEXT` starts.
    """

    def __init__(self, tokenizer: Tokenizer, rules: AnswerRules) -> None:
        self._rules = rules
        self._special_token_ids = tokenizer.special_token_ids
        self._forms = rules.tools.select_forms(tokenizer.tool_format) if rules.tools else []
        self._schemas = rules.tools.schemas if rules.tools else {}
        # A call that is also the start of a JSON answer must split into the same lexemes as that.
        self._punctuation = _JSON_PUNCTUATION if rules.has_ambiguous_calls(self._forms) else {}
        self._builder = GrammarBuilder()
        self._rule_names: dict[tuple[str, bool], str] = {}  # by expression and laziness

    def format_grammar(self) -> str:
        answers = ["TEXT"] if self._rules.allows_text else []
        if schema := self._rules.answer_schema:
            answers.append(self._builder.add_schema(schema))
        answers += map(self._format_calls, self._forms)
        start = self._add_rule(answers)
        if self._rules.reasoning:
            start = self._format_reasoning(self._rules.reasoning, start)
        rules = {"start": start} | _TERMINALS
        for (expression, is_lazy), name in self._rule_names.items():
            rules[name + "[lazy]" * is_lazy] = expression
        return self._builder.format_grammar(rules)

    def _format_reasoning(self, reasoning: Reasoning, answer: str) -> str:
        lexemes = {
            lexeme
            for form in self._forms
            for lexeme in split_pattern(form.opening, *form.calls, form.ending)
        }
        mentions = [self._format_lexemes([x]) for x in sorted(lexemes & {*self._special_token_ids})]
        block = f"(TEXT {self._add_rule(mentions)})* " if mentions else ""
        endings = [f"{self._format_after_text('TEXT', [reasoning.end_tag])} {answer}"]
        block += self._add_rule(endings + ["TEXT"] * self._rules.allows_text)
        if reasoning.is_open:
            return block
        return f"{answer} | {self._format_start([reasoning.start_tag])} {block}"

    def _format_calls(self, form: CallForm) -> str:
        call = self._add_rule(map(self._format_call, form.calls))
        ending = f"{self._format_lexemes(split_pattern(form.ending))} SPACE?"
        if self._rules.tools and self._rules.tools.allows_parallel_calls:
            separators = ([*split_pattern(separator), SPACE] for separator in form.separators)
            ending = f"({self._add_rule(map(self._format_lexemes, separators))} {call})* {ending}"
        opening = split_pattern(form.opening)
        if not self._rules.allows_text:
            lexemes = [SPACE, *opening, SPACE] if opening else [SPACE]
            return f"{self._format_lexemes(lexemes)} {call} {ending}"
        if form.is_reserved:
            return f"{self._format_reserved_opening(opening)} SPACE? {call} {ending}"
        return self._format_unreserved_calls(form, ending)

    def _format_reserved_opening(self, opening: list[str]) -> str:
        """The shortest opening that starts this one ends the text first, so they share a lexeme."""
        openings = (split_pattern(form.opening) for form in self._forms if form.is_reserved)
        length = min(len(other) for other in openings if other == opening[: len(other)])
        start = self._format_after_text("TEXT", opening[:length])
        return f"{start} {self._format_lexemes(opening[length:])}".rstrip()

    def _format_call(self, pattern: str) -> str:
        """Only the part between the name and the arguments is repeated for each tool."""
        lexemes = split_pattern(pattern)
        start, end = (
            i for i, item in enumerate(lexemes) if NAME in item or item in (ARGUMENTS, KEYWORDS)
        )
        middle = self._format_lexemes(lexemes[start + 1 : end])
        middle = middle and self._add_rule([middle])
        tools = self._add_rule(
            f"{self._format_lexeme(lexemes[start], name)} {middle} "
            f"{self._format_lexeme(lexemes[end], name)}"
            for name in self._schemas
        )
        prefix, suffix = map(self._format_lexemes, (lexemes[:start], lexemes[end + 1 :]))
        return f"{prefix} {tools} {suffix}"

    def _format_unreserved_calls(self, form: CallForm, ending: str) -> str:
        """The answer can continue as text until a first call's head is complete.

        The tools share the part before the name, or 128 of them would exceed the lexer's limits.
        The alternatives of an unreserved form differ only in that part.
        """
        prefixes, first_calls = [], []
        for pattern in form.calls:
            head, suffix = split_call(form.opening, pattern)
            index = next(index for index, lexeme in enumerate(head) if NAME in lexeme)
            before_name, _, after_name = head[index].partition(NAME)
            # A lazy lexeme cannot end with optional whitespace.
            prefix_lexemes = [*head[:index], before_name] if before_name else head[: index - 1]
            prefixes.append(self._format_lexemes([SPACE, *prefix_lexemes]))
        space = [] if before_name else [SPACE]
        argument_lexemes = [KEYWORDS] if KEYWORDS in pattern else [SPACE, ARGUMENTS]
        for name in self._schemas:
            remainder = self._format_lexemes([*space, name + after_name, *head[index + 1 :]])
            arguments = self._format_lexemes([*argument_lexemes, *suffix], name)
            first_calls.append(f"{self._add_rule([remainder], is_lazy=True)} {arguments}")
        prefix = self._add_rule(prefixes, is_lazy=True)
        return f"{prefix} ({self._add_text_answers()} | {self._add_rule(first_calls)} {ending})"

    def _add_text_answers(self) -> str:
        """Match text, and the calls that may follow it."""
        reserved_forms = (form for form in self._forms if form.is_reserved)
        return self._add_rule(["TEXT", *map(self._format_calls, reserved_forms)])

    def _format_start(self, lexemes: list[str]) -> str:
        if self._rules.allows_text:
            return self._format_after_text("SPACE?", lexemes)
        return self._format_lexemes([SPACE, *lexemes])

    def _format_after_text(self, text: str, lexemes: list[str]) -> str:
        """Match the terminal `text` up to the first occurrence of `lexemes`, and those."""
        expression = f"{text} {self._format_lexemes(lexemes)}"
        if lexemes[0] in self._special_token_ids:
            return expression
        return self._add_rule([expression], is_lazy=True)

    def _format_lexemes(self, lexemes: list[str], tool_name: str = "") -> str:
        return " ".join(self._format_lexeme(lexeme, tool_name) for lexeme in lexemes)

    def _format_lexeme(self, lexeme: str, tool_name: str) -> str:
        if lexeme == SPACE:
            return "SPACE?"
        if lexeme in self._punctuation:
            return self._punctuation[lexeme]
        if lexeme == ARGUMENTS:
            return self._builder.add_schema(self._schemas[tool_name])
        if lexeme == KEYWORDS:
            return self._builder.add_keywords(self._schemas[tool_name])
        if (token_id := self._special_token_ids.get(lexeme)) is not None:
            return f"<[{token_id}]>"  # it has no bytes
        if CALL_ID in lexeme:
            return " ID ".join(part and json.dumps(part) for part in lexeme.split(CALL_ID))
        return json.dumps(lexeme.replace(NAME, tool_name))

    def _add_rule(self, alternatives: Iterable[str], is_lazy: bool = False) -> str:
        key = " | ".join(alternatives), is_lazy
        return self._rule_names.setdefault(key, f"rule_{len(self._rule_names)}")
