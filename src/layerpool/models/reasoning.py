"""The block of reasoning with which some models start an answer."""

from __future__ import annotations

from dataclasses import dataclass

REASONING_TAGS = (("<think>", "</think>"), ("[THINK]", "[/THINK]"))
PROMPT_SUFFIX_TOKEN_COUNT = 24  # holds a tag and the whitespace after it, at one byte for a token


@dataclass(frozen=True)
class Reasoning:
    start_tag: str
    end_tag: str
    is_open: bool  # the prompt ends with `start_tag`; otherwise the answer may start with it

    @property
    def empty_block(self) -> str:
        """After a prompt that ends with this text, the model answers without reasoning."""
        return f"{self.start_tag}\n\n{self.end_tag}\n\n"


def detect_reasoning(tags: tuple[str, str], prompt_suffix: str) -> Reasoning | None:
    """Return None if the prompt has ended the block, which is how templates disable reasoning."""
    text = prompt_suffix.rstrip()
    return None if text.endswith(tags[1]) else Reasoning(*tags, is_open=text.endswith(tags[0]))
