"""Collects a Hugging Face checkpoint's tokenizer, special tokens and chat template."""

from __future__ import annotations

from typing import Any

import msgspec

from layerpool.models.files import (
    CHAT_TEMPLATE_FILE_NAME,
    TOKENIZER_CONFIG_FILE_NAME,
    TOKENIZER_FILE_NAME,
    ModelError,
)
from layerpool.models.llama.repository import Repository
from layerpool.models.llama.tokenizer_config import apply_tokenizer_config

ADDED_TOKENS_FILE_NAME = "added_tokens.json"
GENERATION_FILE_NAME = "generation_config.json"
SPECIAL_TOKENS_FILE_NAME = "special_tokens_map.json"
TOOL_TEMPLATE_FILE_NAME = "additional_chat_templates/tool_use.jinja"


def read_tokenizer_files(repository: Repository, applies_config: bool = True) -> dict[str, bytes]:
    """Return the content of the tokenizer's files, by name.

    Without `applies_config`, this is the original tokenizer: tokenizer.json is unchanged.
    """
    files = {TOKENIZER_FILE_NAME: repository.read_file(TOKENIZER_FILE_NAME)}
    original_config = repository.read_document(TOKENIZER_CONFIG_FILE_NAME)
    special_tokens = repository.read_document(SPECIAL_TOKENS_FILE_NAME)
    config = dict(original_config)
    # As in transformers, the legacy file has priority, but `added_tokens_decoder` supersedes it.
    if "added_tokens_decoder" not in config:
        config |= {key: value for key, value in special_tokens.items() if key.endswith("_token")}
    # A key that adds nothing is omitted, so that it does not change the digest.
    end_tokens = _find_end_tokens(original_config) | _find_end_tokens(special_tokens)
    if end_tokens - _find_end_tokens(config):
        config["end_tokens"] = sorted(end_tokens)
    if stop_strings := _read_stop_strings(repository):
        config["stop_strings"] = stop_strings
    if applies_config:
        document = repository.read_document(TOKENIZER_FILE_NAME)
        config |= _configure_tokenizer(repository, document, config)
        if document != repository.read_document(TOKENIZER_FILE_NAME):
            files[TOKENIZER_FILE_NAME] = msgspec.json.encode(document)

    if repository.has_file(CHAT_TEMPLATE_FILE_NAME):
        files[CHAT_TEMPLATE_FILE_NAME] = repository.read_file(CHAT_TEMPLATE_FILE_NAME)
    elif template := config.get("chat_template"):
        try:
            if isinstance(template, list):
                template = {item["name"]: item["template"] for item in template}["default"]
            files[CHAT_TEMPLATE_FILE_NAME] = str.encode(template)
        except (KeyError, TypeError) as error:
            raise ModelError(
                f"chat_template in {TOKENIZER_CONFIG_FILE_NAME} is neither a string nor a list "
                "with a template named 'default'"
            ) from error
    if repository.has_file(TOOL_TEMPLATE_FILE_NAME):
        try:
            content = repository.read_file(TOOL_TEMPLATE_FILE_NAME).decode("utf-8-sig")
        except UnicodeDecodeError as error:
            raise ModelError(f"invalid {TOOL_TEMPLATE_FILE_NAME}: {error}") from error
        add_tool_template(config, content.replace("\r\n", "\n"))
    files[TOKENIZER_CONFIG_FILE_NAME] = msgspec.json.encode(config)
    return files


def _configure_tokenizer(
    repository: Repository, document: dict[str, Any], config: dict[str, Any]
) -> dict[str, Any]:
    model_type = str(repository.read_document("config.json").get("model_type"))
    legacy_token_ids = {}
    if "added_tokens_decoder" not in config:
        config = repository.read_document(SPECIAL_TOKENS_FILE_NAME) | config
        legacy_token_ids = repository.read_document(ADDED_TOKENS_FILE_NAME)
    try:
        return apply_tokenizer_config(document, config, model_type, legacy_token_ids)
    except (AttributeError, LookupError, TypeError, ValueError, msgspec.ValidationError) as error:
        raise ModelError(
            f"cannot apply {TOKENIZER_CONFIG_FILE_NAME} to {TOKENIZER_FILE_NAME}: {error!r}"
        ) from error


def add_tool_template(config: dict[str, Any], template: str) -> None:
    """Set the template for requests with tools. The default template has a file of its own."""
    config["chat_template"] = [{"name": "tool_use", "template": template}]


def _find_end_tokens(document: dict[str, Any]) -> set[str]:
    values = (document.get(key) for key in ("eos_token", "eot_token"))
    tokens = (value.get("content") if isinstance(value, dict) else value for value in values)
    return {token for token in tokens if isinstance(token, str)}


def _read_stop_strings(repository: Repository) -> list[str]:
    value = repository.read_document(GENERATION_FILE_NAME).get("stop_strings") or []
    try:
        return msgspec.convert([value] if isinstance(value, str) else value, list[str])
    except msgspec.ValidationError as error:
        raise ModelError(f"invalid stop_strings in {GENERATION_FILE_NAME}: {error}") from error
