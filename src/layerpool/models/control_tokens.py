"""Keeps the text of control tokens, such as `<|im_end|>`, literal when a request contains it.

Before the chat template runs, a marker is inserted in front of each occurrence in the request.
The unmarked occurrences in the rendered prompt are then the template's own. A second marker, inside
the occurrence, keeps the template from cutting the text there.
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
from layerpool.models.reasoning import REASONING_TAGS

_BASIC_PIECE_PATTERN = re.compile(r"(?s).|<0x[0-9A-F]{2}>")  # plain text has no other encoding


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


def _rename_pieces(model: dict[str, Any], aliases: dict[str, str]) -> dict[str, Any]:
    """Return a tokenizer's `model` that cannot produce the keys of `aliases` from their text."""
    vocabulary = model["vocab"]
    if isinstance(vocabulary, list):  # of a Unigram model
        return model | {"vocab": [(aliases.get(text, text), score) for text, score in vocabulary]}
    model = model | {"vocab": {aliases.get(text, text): i for text, i in vocabulary.items()}}
    if model.get("unk_token") in aliases:
        model["unk_token"] = aliases[model["unk_token"]]
    if "merges" in model:
        pairs = (merge.split(" ") if isinstance(merge, str) else merge for merge in model["merges"])
        model["merges"] = [p for p in pairs if aliases.keys().isdisjoint((*p, "".join(p)))]
    return model


class ControlTokens:
    def __init__(
        self,
        tokenizer: tokenizers.CompiledTokenizer,
        document: str,
        token_ids: Collection[int],
        splits_special_tokens: bool = False,
    ) -> None:
        """`document` is the tokenizer's JSON, and `token_ids` are its control tokens.

        With `splits_special_tokens`, the template's special tokens are plain text too.
        """
        added_tokens = tokenizer.added_tokens
        if splits_special_tokens:
            token_ids = [token_id for token_id in token_ids if not added_tokens[token_id].special]
        self._options = {
            "add_special_tokens": False,
            "encode_special_tokens": splits_special_tokens,
        }
        self._tokenizer = tokenizer
        self._document = document
        self._ids = {added_tokens[token_id].content: token_id for token_id in token_ids}
        self._id_set = frozenset(token_ids)
        self._marker = create_secret()
        self._alias_prefix = create_secret()
        pattern = _create_trie_pattern(self._ids)
        tag_pattern = _create_trie_pattern([tag for tags in REASONING_TAGS for tag in tags])
        self._start_pattern = re.compile(f"(?s)(?=({tag_pattern}|{pattern})).")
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
        return self._start_pattern.sub(self._mark_occurrence, value)

    def _mark_occurrence(self, match: re.Match[str]) -> str:
        """After a token of one character, a second marker would mark the template's next token."""
        return self._marker + match[0] + (self._marker if len(match[1]) > 1 else "")

    def mark_answer(self, content: str, split_tags: Collection[tuple[str, str]]) -> str:
        """As `mark_value`, but leave a leading block's tags, which the template removes, unmarked.

        Their markers would stay in the parts, where they stop `strip` or mark the template's tag.
        """
        for start_tag, end_tag in split_tags:
            space, _, block = content.partition(start_tag)
            reasoning, found_tag, answer = block.partition(end_tag)
            if found_tag and not space.strip():
                reasoning, answer = self.mark_value([reasoning, answer])
                return f"{space}{start_tag}{reasoning}{end_tag}{answer}"
        return str(self.mark_value(content))

    def encode_prompt(self, text: str) -> list[int]:
        """Encode a rendered template, with control tokens only for the unmarked occurrences."""
        plain_text = text.replace(self._marker, "")
        unmarked_count = sum(not marker for marker, _ in self._token_pattern.findall(text))
        if len(self._token_pattern.findall(plain_text)) == unmarked_count:
            token_ids = encode_text(self._tokenizer, plain_text, **self._options)
            control_count = sum(map(self._id_set.__contains__, token_ids))
            # Otherwise the normalizer has made a token of other characters.
            if control_count <= unmarked_count:
                return token_ids
        text = self._token_pattern.sub(
            lambda match: match[2] if match[1] else self._get_alias(self._ids[match[2]]), text
        )
        tokenizer, original_ids = self._aliased_tokenizer
        token_ids = encode_text(tokenizer, text.replace(self._marker, ""), **self._options)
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
        aliases = {
            content: self._get_alias(token_id)
            for content, token_id in self._ids.items()
            if not _BASIC_PIECE_PATTERN.fullmatch(content)
        }
        model = _rename_pieces(msgspec.json.decode(document["model"]), aliases)
        document["model"] = msgspec.Raw(msgspec.json.encode(model))
        tokenizer = tokenizers.Tokenizer.from_str(msgspec.json.encode(document).decode()).compile()
        ids_by_content = {entry["content"]: entry["id"] for entry in entries}
        return tokenizer, {
            token_id: ids_by_content[token.content]
            for token_id, token in tokenizer.added_tokens.items()
        }
