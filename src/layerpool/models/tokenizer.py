"""Text to token ids and back, from the Hugging Face tokenizer files of a model directory."""

from __future__ import annotations

import json
import re
import threading
from collections.abc import Sequence
from functools import cache, cached_property
from pathlib import Path
from typing import Any

import tokenizers

from layerpool.models.byte_symbols import list_byte_symbols
from layerpool.models.chat_template import ChatTemplate
from layerpool.models.control_tokens import ControlTokens, TokenizationError, encode_text
from layerpool.models.detokenizer import REPLACEMENT_CHARACTER, StreamDetokenizer
from layerpool.models.files import (
    CHAT_TEMPLATE_FILE_NAME,
    SPLIT_KEY,
    TEMPLATE_TOKENS_KEY,
    TOKENIZER_CONFIG_FILE_NAME,
    TOKENIZER_FILE_NAME,
    ModelError,
    decode_file,
    load_tokenizer_files,
)
from layerpool.models.grammar import GrammarCompiler
from layerpool.models.interface import JsonObject
from layerpool.models.reasoning import (
    PROMPT_SUFFIX_TOKEN_COUNT,
    REASONING_TAGS,
    Reasoning,
    detect_reasoning,
)
from layerpool.models.tool_formats import DEFAULT_TOOL_FORMAT

__all__ = ["ModelTokenizer", "TokenizationError"]

_PLAIN_TEXT_PATTERN = re.compile(r"[\w\s▁]+")
# The generation_config.json of Llama 3 and Qwen lists these, but their GGUF files name only one.
_COMMON_END_TOKENS = ("<|end_of_text|>", "<|endoftext|>", "<|eom_id|>", "<|eot_id|>")
_BYTES_BY_SYMBOL = {symbol: value for value, symbol in enumerate(list_byte_symbols())}


class ModelTokenizer:
    """Implements `Tokenizer`."""

    def __init__(self, directory: Path, files: dict[str, bytes] | None = None) -> None:
        """`files` is an earlier result of `load_tokenizer_files(directory)`."""
        self._files = files = load_tokenizer_files(directory) if files is None else files
        path = directory / TOKENIZER_FILE_NAME
        if path.name not in files:
            raise ModelError(f"cannot load tokenizer {path}: the file does not exist")
        try:
            self._document = decode_file(files[path.name])
            editable = tokenizers.Tokenizer.from_str(self._document)
            self._tokenizer = editable.compile()
            path = directory / TOKENIZER_CONFIG_FILE_NAME
            self._config: JsonObject = json.loads(files.get(path.name, b"{}"))
        except (OSError, ValueError) as error:
            raise ModelError(f"cannot load tokenizer {path}: {error}") from error
        self._splits_special_tokens = bool(self._config.get(SPLIT_KEY))
        self._added_tokens = self._tokenizer.added_tokens
        self.special_token_ids = {
            token.content: token_id
            for token_id, token in self._added_tokens.items()
            if token.special
        }
        self._special_id_set = frozenset(self.special_token_ids.values())
        self._fallback_bytes: dict[int, bytes] = {}
        for value in range(256) if _has_byte_fallback(editable.decoder) else ():
            if (token_id := self._tokenizer.token_to_id(f"<0x{value:02X}>")) is not None:
                self._fallback_bytes[token_id] = bytes([value])
        self._is_byte_level = isinstance(editable.decoder, tokenizers.decoders.ByteLevel)
        self._get_independent_text = cache(self._decode_independent_text)
        self._anchor_token_ids = encode_text(self._tokenizer, "a", add_special_tokens=False)
        self._anchor_length = len(self._tokenizer.decode(self._anchor_token_ids))
        self._grammar_compiler: GrammarCompiler | None = None
        self._grammar_lock = threading.Lock()

    @cached_property
    def end_token_ids(self) -> tuple[int, ...]:
        named_tokens = _get_named_tokens(self._config)
        contents = [named_tokens.get("eos_token"), named_tokens.get("eot_token")]
        contents += self._config.get("end_tokens", [])
        contents += [token for token in _COMMON_END_TOKENS if token in self.special_token_ids]
        if self._chat_template is not None:
            ending = self._chat_template.traits.turn_ending
            texts = [self._added_tokens[token_id].content for token_id in self._control_token_ids]
            matches = [text for text in texts if ending.lstrip().startswith(text)]
            contents.append(max(matches, key=len, default=None))
        token_ids = {self._tokenizer.token_to_id(content) for content in contents if content}
        return tuple(sorted(token_id for token_id in token_ids if token_id is not None))

    @property
    def stop_strings(self) -> list[str]:
        return list(filter(None, self._config.get("stop_strings", [])))

    @property
    def tool_format(self) -> str:
        template = self._chat_template
        return (template and template.tool_traits.tool_format) or DEFAULT_TOOL_FORMAT

    def detect_reasoning(self, prompt_token_ids: Sequence[int]) -> Reasoning | None:
        if self._reasoning_tags is None:
            return None
        suffix = self._tokenizer.decode(list(prompt_token_ids[-PROMPT_SUFFIX_TOKEN_COUNT:]), False)
        return detect_reasoning(self._reasoning_tags, suffix)

    def check_template(self) -> None:
        """Raise `TokenizationError` if there is a chat template that renders no plain message."""
        if self._chat_template is not None:
            self.encode_chat([{"role": "user", "content": "a"}])

    def encode(self, text: str, add_special_tokens: bool = True) -> list[int]:
        return encode_text(
            self._tokenizer,
            text,
            add_special_tokens=add_special_tokens,
            encode_special_tokens=self._splits_special_tokens,
        )

    def decode(self, token_ids: list[int]) -> str:
        return self._tokenizer.decode(token_ids, False)

    def encode_chat(
        self,
        messages: list[JsonObject],
        tools: list[JsonObject] | None = None,
        variables: JsonObject | None = None,
    ) -> list[int]:
        if self._chat_template is None:
            raise TokenizationError("the model has no chat template, so it cannot take messages")
        try:
            inputs = self._control_tokens.mark_value([messages, tools or [], variables or {}])
        except RecursionError:
            raise TokenizationError("a value in the messages is nested too deeply") from None
        traits = self._chat_template.get_traits(bool(tools))
        split_tags = traits.split_tags_in_last_turn
        for message, marked in zip(messages[::-1], inputs[0][::-1], strict=True):
            if message["role"] == "user":
                split_tags = traits.split_tags
            elif message["role"] == "assistant" and "reasoning_content" not in message:
                marked["content"] = self._control_tokens.mark_answer(message["content"], split_tags)
        return self._control_tokens.encode_prompt(self._chat_template.render_prompt(*inputs))

    def create_detokenizer(self, prompt_token_ids: Sequence[int] = ()) -> StreamDetokenizer:
        return StreamDetokenizer(
            self._tokenizer,
            self._special_id_set,
            self._fallback_bytes,
            self._get_independent_text,
            prompt_token_ids,
        )

    def decode_bytes(self, token_id: int) -> bytes:
        if token_id in self._fallback_bytes:
            return self._fallback_bytes[token_id]
        # Some decoders drop the space of a text's first token.
        text = self._tokenizer.decode([*self._anchor_token_ids, token_id], False)
        text = text[self._anchor_length :]
        if REPLACEMENT_CHARACTER in text:
            symbols = self._tokenizer.id_to_token(token_id) or ""
            if all(symbol in _BYTES_BY_SYMBOL for symbol in symbols):
                return bytes(_BYTES_BY_SYMBOL[symbol] for symbol in symbols)
        return text.encode()

    def load_grammar_compiler(self, vocabulary_size: int) -> GrammarCompiler:
        with self._grammar_lock:
            if self._grammar_compiler is None:
                tokens = list(map(self.decode_bytes, range(vocabulary_size)))
                self._grammar_compiler = GrammarCompiler(tokens, self._special_id_set)
            return self._grammar_compiler

    def _decode_independent_text(self, token_id: int) -> str:
        """Return a token's text if no neighbor can change it, or else an empty string.

        A byte-level decoder only concatenates, so a token of whole characters is independent.
        """
        if not self._is_byte_level or self._tokenizer.id_to_token(token_id) is None:
            return ""
        text = self._tokenizer.decode([token_id])
        return "" if REPLACEMENT_CHARACTER in text else text

    @cached_property
    def _reasoning_tags(self) -> tuple[str, str] | None:
        template = self._chat_template
        for tags in REASONING_TAGS:
            is_in_template = template is not None and any(map(template.mentions_text, tags))
            if is_in_template or self._tokenizer.token_to_id(tags[1]) is not None:
                return tags
        return None

    @cached_property
    def _control_token_ids(self) -> list[int]:
        """The added tokens, except those that only shorten words or whitespace."""
        return [
            token_id
            for token_id, token in self._added_tokens.items()
            if token.special or not _PLAIN_TEXT_PATTERN.fullmatch(token.content)
        ]

    @cached_property
    def _control_tokens(self) -> ControlTokens:
        return ControlTokens(
            self._tokenizer, self._document, self._control_token_ids, self._splits_special_tokens
        )

    @cached_property
    def _chat_template(self) -> ChatTemplate | None:
        configured = self._config.get("chat_template")
        sources = {"default": configured}
        if isinstance(configured, list):
            sources = {item["name"]: item["template"] for item in configured}
        if CHAT_TEMPLATE_FILE_NAME in self._files:
            sources["default"] = decode_file(self._files[CHAT_TEMPLATE_FILE_NAME])
        if not (source := sources.get("default")):
            return None
        tool_source = sources.get("tool_use") or source
        return ChatTemplate(source, tool_source, _get_named_tokens(self._config))


def _has_byte_fallback(decoder: tokenizers.decoders.Decoder | None) -> bool:
    return decoder is not None and b'"ByteFallback"' in decoder.__getstate__()


def _get_named_tokens(config: JsonObject) -> dict[str, Any]:
    """Return the entries such as `bos_token`, which are variables of a template."""

    def get_content(value: str | JsonObject) -> Any:
        return value["content"] if isinstance(value, dict) else value

    tokens = {
        key: get_content(value)
        for key, value in config.items()
        if key.endswith("_token") and isinstance(value, str | dict)
    }
    for key, value in config.get(TEMPLATE_TOKENS_KEY, {}).items():
        tokens[key] = get_content(value)
    additional_tokens = config.get("additional_special_tokens") or []
    return tokens | {"additional_special_tokens": list(map(get_content, additional_tokens))}
