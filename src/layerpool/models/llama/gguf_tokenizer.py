"""Builds Hugging Face tokenizer files from the vocabulary in a GGUF file's metadata."""

from __future__ import annotations

from typing import Any

import msgspec
from gguf import TokenType

from layerpool.models.files import (
    CHAT_TEMPLATE_FILE_NAME,
    TOKENIZER_CONFIG_FILE_NAME,
    TOKENIZER_FILE_NAME,
    ModelError,
)
from layerpool.models.llama.tokenizer_config import create_metaspace_step
from layerpool.models.llama.tokenizer_files import add_tool_template

Document = dict[str, Any]

_SPACE_MARK = "\u2581"
_CONTRACTIONS = r"(?i:'s|'t|'re|'ve|'m|'ll|'d)"
_WHITESPACE = r"\s*[\r\n]+|\s+(?!\S)|\s+"
_PREFIX = r"[^\r\n\p{L}\p{N}]?"
_UPPER, _LOWER = r"[\p{Lu}\p{Lt}\p{Lm}\p{Lo}\p{M}]", r"[\p{Ll}\p{Lm}\p{Lo}\p{M}]"
_WORD_PATTERNS = {  # by tokenizer.ggml.pre
    "llama-bpe": [_CONTRACTIONS, _PREFIX + r"\p{L}+", r"\p{N}{1,3}", r" ?[^\s\p{L}\p{N}]+[\r\n]*"],
    "qwen2": [_CONTRACTIONS, _PREFIX + r"\p{L}+", r"\p{N}", r" ?[^\s\p{L}\p{N}]+[\r\n]*"],
    "tekken": [
        f"{_PREFIX}{_UPPER}*{_LOWER}+",
        f"{_PREFIX}{_UPPER}+{_LOWER}*",
        r"\p{N}",
        r" ?[^\s\p{L}\p{N}]+[\r\n/]*",
    ],
}
_SPECIAL_TOKEN_KEYS = {"bos": "bos", "eos": "eos", "eot": "eot", "unk": "unknown", "pad": "padding"}
_ADDED_TOKEN_TYPES = (TokenType.CONTROL, TokenType.UNKNOWN, TokenType.USER_DEFINED)


def build_tokenizer_files(metadata: Document) -> dict[str, bytes]:
    values = {key.removeprefix("tokenizer.ggml."): value for key, value in metadata.items()}
    try:
        config = {
            f"{name}_token": values["tokens"][values[f"{key}_token_id"]]
            for name, key in _SPECIAL_TOKEN_KEYS.items()
            if f"{key}_token_id" in values
        }
        if tool_template := metadata.get("tokenizer.chat_template.tool_use"):
            add_tool_template(config, tool_template)
        files = {
            TOKENIZER_FILE_NAME: msgspec.json.encode(_build_tokenizer(values)),
            TOKENIZER_CONFIG_FILE_NAME: msgspec.json.encode(config),
        }
        if template := metadata.get("tokenizer.chat_template"):
            files[CHAT_TEMPLATE_FILE_NAME] = str.encode(template)
    except (LookupError, TypeError, ValueError) as error:
        raise ModelError(
            f"cannot build a tokenizer from the GGUF metadata ({error!r}); "
            "pass --tokenizer with the original checkpoint's name or directory"
        ) from error
    return files


def _build_tokenizer(values: Document) -> Document:
    tokens = values["tokens"]
    vocabulary = {token: index for index, token in reversed(list(enumerate(tokens)))}
    if values["model"] == "gpt2":
        document = _build_byte_level_parts(values)
    elif values["model"] == "llama":
        document = _build_sentencepiece_parts(values, vocabulary)
    else:
        raise ValueError(f"unsupported tokenizer.ggml.model {values['model']}")
    document["model"] |= {"type": "BPE", "vocab": dict(reversed(vocabulary.items()))}
    flags = {"single_word": False, "lstrip": False, "rstrip": False, "normalized": False}
    document["added_tokens"] = [
        {"id": index, "content": token, "special": kind != TokenType.USER_DEFINED, **flags}
        for index, (token, kind) in enumerate(zip(tokens, values["token_type"], strict=True))
        if kind in _ADDED_TOKEN_TYPES
    ]
    has_start_token = values["model"] == "llama" or values["pre"] in ("llama-bpe", "tekken")
    prefix_ids = [values["bos_token_id"]] if values.get("add_bos_token", has_start_token) else []
    suffix_ids = [values["eos_token_id"]] if values.get("add_eos_token") else []
    if prefix_ids or suffix_ids:
        document["post_processor"] = _build_post_processor(tokens, prefix_ids, suffix_ids)
    return {"version": "1.0", **document}


def _build_byte_level_parts(values: Document) -> Document:
    name = values["pre"]
    byte_level = {"type": "ByteLevel", "add_prefix_space": False, "trim_offsets": False}
    steps: list[Document] = [byte_level | {"use_regex": name not in _WORD_PATTERNS}]
    if name in _WORD_PATTERNS:
        pattern = {"Regex": "|".join([*_WORD_PATTERNS[name], _WHITESPACE])}
        split = {"type": "Split", "pattern": pattern, "behavior": "Isolated", "invert": False}
        steps.insert(0, split)
    elif name == "smollm":
        steps.insert(0, {"type": "Digits", "individual_digits": True})
    elif name != "gpt-2":
        raise ValueError(f"unsupported tokenizer.ggml.pre {name}")
    return {
        "normalizer": {"type": "NFC"} if name == "qwen2" else None,
        "pre_tokenizer": {"type": "Sequence", "pretokenizers": steps},
        "decoder": byte_level | {"use_regex": True},
        "model": {
            "merges": [merge.split(" ") for merge in values["merges"]],
            "ignore_merges": name in ("llama-bpe", "tekken"),
        },
    }


def _build_sentencepiece_parts(values: Document, vocabulary: dict[str, int]) -> Document:
    """SentencePiece merges the adjacent pair whose concatenation has the highest score."""
    kinds = values["token_type"]
    pieces = {token: i for token, i in vocabulary.items() if kinds[i] == TokenType.NORMAL}
    ranked_merges = sorted(
        (-values["scores"][index], index, [token[:split], token[split:]])
        for token, index in pieces.items()
        for split in range(1, len(token))
        if token[:split] in pieces and token[split:] in pieces
    )
    has_space_prefix = values.get("add_space_prefix", True)
    decoders: list[Document] = [
        {"type": "Replace", "pattern": {"String": _SPACE_MARK}, "content": " "},
        {"type": "ByteFallback"},
        {"type": "Fuse"},
    ]
    if has_space_prefix:
        decoders.append({"type": "Strip", "content": " ", "start": 1, "stop": 0})
    return {
        "pre_tokenizer": create_metaspace_step("first" if has_space_prefix else "never"),
        "decoder": {"type": "Sequence", "decoders": decoders},
        "model": {"merges": [pair for _, _, pair in ranked_merges], "byte_fallback": True},
    }


def _build_post_processor(
    tokens: list[str], prefix_ids: list[int], suffix_ids: list[int]
) -> Document:
    prefix, suffix = (
        [{"SpecialToken": {"id": tokens[token_id], "type_id": 0}} for token_id in token_ids]
        for token_ids in (prefix_ids, suffix_ids)
    )
    first, second = ([*prefix, {"Sequence": {"id": name, "type_id": 0}}, *suffix] for name in "AB")
    return {
        "type": "TemplateProcessing",
        "single": first,
        "pair": first + second,
        "special_tokens": {
            tokens[index]: {"id": tokens[index], "ids": [index], "tokens": [tokens[index]]}
            for index in prefix_ids + suffix_ids
        },
    }
