"""The synthetic vocabulary: 256 bytes, 160 syllables and two chat delimiters."""

from __future__ import annotations

import json

import numpy as np
from numpy.typing import NDArray

from layerpool.models.byte_symbols import list_byte_symbols
from layerpool.models.files import (
    CHAT_TEMPLATE_FILE_NAME,
    TOKENIZER_CONFIG_FILE_NAME,
    TOKENIZER_FILE_NAME,
)

_SYLLABLES = [consonant + vowel for consonant in "bdfghjklmnprstvz" for vowel in "aeiou"]
_BYTE_COUNT = 256
_START_TOKEN, _END_TOKEN = "<|start|>", "<|end|>"
START_TOKEN_ID = _BYTE_COUNT + 2 * len(_SYLLABLES)
END_TOKEN_ID = START_TOKEN_ID + 1
VOCABULARY_SIZE = END_TOKEN_ID + 1

_CHAT_TEMPLATE = """\
{% for message in messages %}
{{ bos_token }}{{ message.role }}
{{ message.content }}{{ eos_token }}
{% endfor %}
{% if add_generation_prompt %}
{{ bos_token }}assistant
{% endif %}
"""


def build_logit_biases() -> NDArray[np.float32]:
    """Favor syllables, so that the output is mostly legible and rarely invalid UTF-8."""
    biases = np.zeros(VOCABULARY_SIZE, np.float32)
    biases[:_BYTE_COUNT] = -8
    biases[ord(" ") : ord("~") + 1] = -4
    biases[START_TOKEN_ID:] = -64
    return biases


def build_tokenizer_files() -> dict[str, str]:
    """Return the content of each tokenizer file, by file name."""
    symbols = list_byte_symbols()
    merges = [[syllable[0], syllable[1]] for syllable in _SYLLABLES]
    merges += [[symbols[ord(" ")], syllable] for syllable in _SYLLABLES]
    tokens = symbols + ["".join(merge) for merge in merges]
    byte_level = {"type": "ByteLevel", "add_prefix_space": False, "trim_offsets": False}
    flags = dict.fromkeys(("single_word", "lstrip", "rstrip", "normalized"), False)
    tokenizer = {
        "version": "1.0",
        "added_tokens": [
            {"id": START_TOKEN_ID, "content": _START_TOKEN, "special": True, **flags},
            {"id": END_TOKEN_ID, "content": _END_TOKEN, "special": True, **flags},
        ],
        "pre_tokenizer": byte_level,
        "decoder": byte_level,
        "model": {
            "type": "BPE",
            "vocab": {token: token_id for token_id, token in enumerate(tokens)},
            "merges": merges,
        },
    }
    special_tokens = {"bos_token": _START_TOKEN, "eos_token": _END_TOKEN}
    return {
        TOKENIZER_FILE_NAME: json.dumps(tokenizer),
        TOKENIZER_CONFIG_FILE_NAME: json.dumps(special_tokens),
        CHAT_TEMPLATE_FILE_NAME: _CHAT_TEMPLATE,
    }
