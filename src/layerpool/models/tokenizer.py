"""Text to token ids and back, from the Hugging Face tokenizer files of a model directory."""

from __future__ import annotations

import json
from functools import cached_property
from pathlib import Path
from typing import Any, NoReturn

import jinja2
import tokenizers
from jinja2.ext import Extension, loopcontrols
from jinja2.parser import Parser
from jinja2.sandbox import ImmutableSandboxedEnvironment

from layerpool.errors import LayerpoolError
from layerpool.models.directory import (
    CHAT_TEMPLATE_FILE_NAME,
    TOKENIZER_CONFIG_FILE_NAME,
    TOKENIZER_FILE_NAME,
    ModelError,
)


class TokenizationError(LayerpoolError):
    """The text or the chat messages cannot be encoded for this model."""


class StreamDetokenizer:
    """Implements `Detokenizer`. Special tokens produce no text."""

    def __init__(self, tokenizer: tokenizers.CompiledTokenizer) -> None:
        self._stream = tokenizer.decode_stream(skip_special_tokens=True)

    def decode_next(self, token_id: int) -> str:
        return self._stream.step(token_id) or ""


class ModelTokenizer:
    """Implements `Tokenizer`."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        path = directory / TOKENIZER_FILE_NAME
        try:
            self._tokenizer = tokenizers.Tokenizer.from_str(path.read_text("utf-8-sig")).compile()
        except (OSError, ValueError) as error:
            raise ModelError(f"cannot load tokenizer {path}: {error}") from error

    def encode(self, text: str) -> list[int]:
        return self._encode(text, add_special_tokens=True)

    def encode_chat(self, messages: list[dict[str, str]]) -> list[int]:
        try:
            text = self._chat_template.render(
                messages=messages, add_generation_prompt=True, tools=None, documents=None
            )
        except jinja2.TemplateError as error:
            raise TokenizationError(f"the chat template failed on messages: {error}") from error
        return self._encode(text, add_special_tokens=False)  # the template emits them

    def create_detokenizer(self) -> StreamDetokenizer:
        return StreamDetokenizer(self._tokenizer)

    def _encode(self, text: str, add_special_tokens: bool) -> list[int]:
        try:
            text.encode()
        except UnicodeEncodeError as error:
            raise TokenizationError(f"unpaired surrogate at index {error.start}") from None
        return self._tokenizer.encode(
            text, add_special_tokens=add_special_tokens, padding=None, truncation=None
        ).ids

    @cached_property
    def _chat_template(self) -> jinja2.Template:
        config_path = self._directory / TOKENIZER_CONFIG_FILE_NAME
        config = json.loads(config_path.read_bytes()) if config_path.is_file() else {}
        path = self._directory / CHAT_TEMPLATE_FILE_NAME
        source = path.read_text("utf-8-sig") if path.is_file() else config.get("chat_template")
        if isinstance(source, list):
            source = {item["name"]: item["template"] for item in source}.get("default")
        if not source:
            raise TokenizationError("the model has no chat template, so it cannot take messages")
        # No `strftime_now`: a prompt must not depend on the clock.
        environment = ImmutableSandboxedEnvironment(
            trim_blocks=True, lstrip_blocks=True, extensions=[loopcontrols, _GenerationExtension]
        )
        environment.filters["tojson"] = _format_json
        variables = {**_get_special_tokens(config), "raise_exception": _raise_template_error}
        return environment.from_string(source, variables)


class _GenerationExtension(Extension):
    """Renders the body of `{% generation %}`, which marks the assistant's tokens for training."""

    tags = {"generation"}  # noqa: RUF012

    def parse(self, parser: Parser) -> jinja2.nodes.Node:
        line_number = next(parser.stream).lineno
        body = parser.parse_statements(("name:endgeneration",), drop_needle=True)
        return jinja2.nodes.Scope(body, lineno=line_number)  # `set` is local, as in transformers


def _get_special_tokens(config: dict[str, Any]) -> dict[str, str]:
    return {
        key: value["content"] if isinstance(value, dict) else value
        for key, value in config.items()
        if key.endswith("_token") and isinstance(value, str | dict)
    }


def _format_json(value: Any, **options: Any) -> str:
    """Replace Jinja's `tojson`, which escapes HTML characters."""
    return json.dumps(value, **{"ensure_ascii": False, **options})


def _raise_template_error(message: str) -> NoReturn:
    raise jinja2.TemplateError(message)
