"""Applies the settings of tokenizer_config.json that transformers puts above tokenizer.json."""

from __future__ import annotations

from typing import Any

import msgspec

from layerpool.models.files import SPLIT_KEY, TEMPLATE_TOKENS_KEY, ModelError

Document = dict[str, Any]

_DEFAULT_CLASSES = dict.fromkeys(("qwen3", "qwen3_moe"), "Qwen2Tokenizer")
_FORCED_CLASSES = {
    "qwen2": "Qwen2Tokenizer",
    "mistral": "PreTrainedTokenizer",
    "mixtral": "PreTrainedTokenizer",
}
_DEFAULT_TOKENS = {
    "GPT2Tokenizer": dict.fromkeys(("bos_token", "eos_token", "unk_token"), "<|endoftext|>"),
    "LlamaTokenizer": {"bos_token": "<s>", "eos_token": "</s>", "unk_token": "<unk>"},
    "Qwen2Tokenizer": dict.fromkeys(("eos_token", "unk_token", "pad_token"), "<|endoftext|>"),
}
_STANDARD_KEYS = [f"{name}_token" for name in ("bos", "eos", "unk", "sep", "pad", "cls", "mask")]


class _AddedToken(msgspec.Struct):
    content: str
    special: bool = False
    single_word: bool = False
    lstrip: bool = False
    rstrip: bool = False
    normalized: bool | None = None  # None: unless it is special


def apply_tokenizer_config(
    document: Document, config: Document, model_type: str, legacy_token_ids: dict[str, int]
) -> Document:
    """Modify `document`, the content of tokenizer.json, only where `config` differs from it.

    `legacy_token_ids` is the content of added_tokens.json. Return the entries that the imported
    tokenizer_config.json needs in addition.
    """
    class_name = config.get("tokenizer_class") or _DEFAULT_CLASSES.get(model_type, "")
    class_name = _FORCED_CLASSES.get(model_type, class_name).removesuffix("Fast")
    adds_space = config.get("add_prefix_space")
    if class_name == "LlamaTokenizer" and not document["model"].get("byte_fallback"):
        class_name = "PreTrainedTokenizer"
    if class_name == "LlamaTokenizer":
        scheme = "never" if adds_space is False else "always" if config.get("legacy") else "first"
        if document.get("normalizer"):
            document["normalizer"] = None
        document["pre_tokenizer"] = create_metaspace_step(scheme)
    elif class_name in ("GPT2Tokenizer", "Qwen2Tokenizer"):
        pre_tokenizer = document.get("pre_tokenizer") or {}
        for step in pre_tokenizer.get("pretokenizers", [pre_tokenizer]):
            if step.get("type") == "ByteLevel":
                step["add_prefix_space"] = bool(adds_space)
    defaults = _DEFAULT_TOKENS.get(class_name, {})
    entries: Document = {key: token for key, token in defaults.items() if key not in config}
    _add_tokens(document, config | entries, legacy_token_ids)
    if extra_tokens := _get_extra_tokens(config):
        entries[TEMPLATE_TOKENS_KEY] = extra_tokens
    if config.get("split_special_tokens"):
        entries[SPLIT_KEY] = True
    return entries


def create_metaspace_step(prepend_scheme: str) -> Document:
    """Return a tokenizer's Metaspace step.

    The scheme "first" leaves the text after a special token without a space of its own.
    """
    return {
        "type": "Metaspace",
        "replacement": "\u2581",
        "prepend_scheme": prepend_scheme,
        "split": False,
    }


def _get_extra_tokens(config: Document) -> Document:
    """Return the special tokens that have a name within one of two objects."""
    objects = map(config.get, ("model_specific_special_tokens", "extra_special_tokens"))
    return {key: value for item in objects if isinstance(item, dict) for key, value in item.items()}


def _list_named_tokens(config: Document) -> list[_AddedToken]:
    """Return them in the order in which transformers gives ids to the new ones."""
    keys = dict.fromkeys([*_STANDARD_KEYS, *config])
    named_values = {key: config.get(key) for key in keys if key.endswith("_token")}
    values = list((named_values | _get_extra_tokens(config)).values())
    if isinstance(extra_values := config.get("extra_special_tokens"), dict):
        extra_values = None
    values += extra_values or config.get("additional_special_tokens") or []
    entries = [{"content": value} if isinstance(value, str) else value for value in values if value]
    return [
        msgspec.convert(entry | {"special": True}, _AddedToken)
        for entry in entries
        if isinstance(entry, dict)
    ]


def _add_tokens(document: Document, config: Document, legacy_token_ids: dict[str, int]) -> None:
    vocabulary = document["model"]["vocab"]
    if isinstance(vocabulary, list):  # of a Unigram model
        vocabulary = {content: index for index, (content, _) in enumerate(vocabulary)}
    entries = {entry["content"]: entry for entry in document.get("added_tokens", [])}
    token_ids = vocabulary | {content: entry["id"] for content, entry in entries.items()}
    next_id = max(token_ids.values(), default=-1) + 1

    def add_token(token: _AddedToken) -> None:
        nonlocal next_id
        if token.content not in token_ids:
            token_ids[token.content], next_id = next_id, next_id + 1
        if token.content not in entries:
            entries[token.content] = {"id": token_ids[token.content]}
            document.setdefault("added_tokens", []).append(entries[token.content])
        if token.normalized is None:
            token.normalized = not token.special
        entries[token.content] |= msgspec.structs.asdict(token)

    named_tokens = {token.content: token for token in _list_named_tokens(config)}
    tokens = msgspec.convert(
        config.get("added_tokens_decoder") or {}, dict[int, _AddedToken], str_keys=True
    )
    for token_id, token in sorted(tokens.items()):
        token.special |= token.content in named_tokens and token.content not in entries
        add_token(token)
        if token_ids[token.content] != token_id:
            raise ModelError(
                f"added_tokens_decoder gives {token.content!r} the id {token_id}, but with "
                f"tokenizer.json it gets {token_ids[token.content]}"
            )
    added_ids = {entry["id"] for entry in entries.values()}
    for content, token_id in sorted(legacy_token_ids.items(), key=lambda item: item[1]):
        if content not in entries and token_id not in added_ids:
            add_token(_AddedToken(content, special=content in named_tokens))
    for token in named_tokens.values():
        is_word = token.content.isalnum() and token.content in vocabulary
        if token.content not in entries and not is_word:
            add_token(token)
