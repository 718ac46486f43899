"""Keeps the text of control tokens, such as `<|im_end|>`, literal when a request contains it.

Before the chat template runs, a marker is inserted in front of each occurrence in the request.
The unmarked occurrences in the rendered prompt are then the template's own.
"""

from __future__ import annotations

import itertools
import re
import secrets
from collections.abc import Collection
from decimal import Decimal
from functools import cached_property
from typing import Any

import msgspec
import tokenizers

from layerpool.errors import LayerpoolError
from layerpool.models.exact_json import LiteralDecimal


class TokenizationError(LayerpoolError):
    """The text or the chat messages cannot be encoded for this model."""


def encode_text(tokenizer: tokenizers.CompiledTokenizer, text: str, **options: bool) -> list[int]:
    try:
        text.encode()
    except UnicodeEncodeError as error:
        raise TokenizationError(f"unpaired surrogate at index {error.start}") from None
    return tokenizer.encode(text, padding=None, truncation=None, **options).ids


def create_secret() -> str:
    """Digits pass unchanged through a template's filters. They never reach the model."""
    return f"{secrets.randbits(96):029d}"


def _create_trie_pattern(texts: Collection[str]) -> str:
    """Return a pattern for the longest of `texts`, whose cost does not grow with their number."""
    branches = [
        re.escape(character) + _create_trie_pattern([text[1:] for text in group])
        for character, group in itertools.groupby(sorted(filter(None, texts)), lambda t: t[0])
    ]
    branches += [""] if "" in texts else []
    return branches[0] if len(branches) == 1 else f"(?:{'|'.join(branches or ['(?!)'])})"


class ControlTokens:
    def __init__(
        self, tokenizer: tokenizers.CompiledTokenizer, document: str, token_ids: Collection[int]
    ) -> None:
        """`document` is the tokenizer's JSON, and `token_ids` are its control tokens."""
        added_tokens = tokenizer.added_tokens
        self._tokenizer = tokenizer
        self._document = document
        self._ids = {added_tokens[token_id].content: token_id for token_id in token_ids}
        self._id_set = frozenset(token_ids)
        self._marker = create_secret()
        self._alias_prefix = create_secret()
        pattern = _create_trie_pattern(self._ids)
        self._start_pattern = re.compile(f"(?={pattern})")
        self._token_pattern = re.compile(f"({self._marker})?({pattern})")
        self._prefixes = {
            text[:end] for text in self._ids for end in range(1, len(text)) if not text[0].isalnum()
        }
        self._max_length = max(map(len, self._ids), default=0)

    def mark_value(self, value: Any) -> Any:
        """Return a copy of a JSON value in which every string is marked."""
        if isinstance(value, dict):
            return {self.mark_value(key): self.mark_value(item) for key, item in value.items()}
        if isinstance(value, list):
            return list(map(self.mark_value, value))
        if not isinstance(value, str):
            return LiteralDecimal(value) if isinstance(value, Decimal) else value
        # The text that the template puts next could complete a token that this string begins.
        end = len(value.rstrip())
        for start in range(end - 1, max(end - self._max_length, -1), -1):
            if value[start:end] in self._prefixes:
                value = value[:start] + self._marker + value[start:]
                break
        return self._start_pattern.sub(self._marker, value)

    def encode_prompt(self, text: str) -> list[int]:
        """Encode a rendered template, with control tokens only for the unmarked occurrences."""
        if self._marker not in text:
            token_ids = encode_text(self._tokenizer, text, add_special_tokens=False)
            control_count = sum(map(self._id_set.__contains__, token_ids))
            # Otherwise the normalizer has made a token of other characters.
            if control_count <= len(self._token_pattern.findall(text)):
                return token_ids
        text = self._token_pattern.sub(
            lambda match: match[2] if match[1] else self._get_alias(self._ids[match[2]]), text
        )
        tokenizer, original_ids = self._aliased_tokenizer
        token_ids = encode_text(tokenizer, text.replace(self._marker, ""), add_special_tokens=False)
        return [original_ids.get(token_id, token_id) for token_id in token_ids]

    def _get_alias(self, token_id: int) -> str:
        return f"<{self._alias_prefix}:{token_id}>"

    @cached_property
    def _aliased_tokenizer(self) -> tuple[tokenizers.CompiledTokenizer, dict[int, int]]:
        """A tokenizer whose control tokens have secret names, and the map back from its ids."""
        document = msgspec.json.decode(self._document, type=dict[str, msgspec.Raw])
        entries = msgspec.json.decode(document["added_tokens"])
        for entry in entries:
            if entry["id"] in self._id_set:
                alias = self._get_alias(entry["id"])
                entry.update(content=alias, normalized=False, single_word=False)
        document["added_tokens"] = msgspec.Raw(msgspec.json.encode(entries))
        tokenizer = tokenizers.Tokenizer.from_str(msgspec.json.encode(document).decode()).compile()
        ids_by_content = {entry["content"]: entry["id"] for entry in entries}
        return tokenizer, {
            token_id: ids_by_content[token.content]
            for token_id, token in tokenizer.added_tokens.items()
        }
