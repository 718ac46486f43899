"""Small tokenizers of each family, with the same special and added tokens."""

import json
import string

from layerpool.models.byte_symbols import list_byte_symbols
from layerpool.models.tokenizer import ModelTokenizer

FAMILIES = ["byte_level", "metaspace", "byte_fallback"]
SPECIAL_TOKENS = ["<unk>", "<s>", "</s>", "<|im_start|>", "<|im_end|>", "[TOOL_CALLS]"]
ADDED_TOKENS = ["<tool_call>", "</tool_call>", "<|turn|>"]
CHATML = (
    "{% for message in messages %}<|im_start|>{{ message.role }}\n{{ message.content }}"
    "<|im_end|>\n{% endfor %}<|im_start|>assistant\n"
)


def _describe_family(family):
    """Return the vocabulary, the merges and the pipeline's components."""
    if family == "byte_level":
        symbols = list_byte_symbols()
        pairs = [(b" ", b"a"), (b"a", b"\xe2"), (b"\x82", b"\xac"), (b"\x82\xac", b"\xf0")]
        merges = [["".join(symbols[value] for value in part) for part in pair] for pair in pairs]
        component = {"type": "ByteLevel", "add_prefix_space": False, "trim_offsets": False}
        return symbols, merges, {"pre_tokenizer": component, "decoder": component}
    characters = ["▁", "é", *string.ascii_letters, *string.digits, *string.punctuation]
    merges = [["▁", "a"], ["▁", "▁"], ["▁", "{"]]
    if family == "metaspace":
        component = {"type": "Metaspace", "replacement": "▁", "prepend_scheme": "first"}
        return [*characters, "\n"], merges, {"pre_tokenizer": component, "decoder": component}
    normalizers = [
        {"type": "Prepend", "prepend": "▁"},
        {"type": "Replace", "pattern": {"String": " "}, "content": "▁"},
    ]
    decoders = [
        {"type": "Replace", "pattern": {"String": "▁"}, "content": " "},
        {"type": "ByteFallback"},
        {"type": "Fuse"},
        {"type": "Strip", "content": " ", "start": 1, "stop": 0},
    ]
    components = {
        "normalizer": {"type": "Sequence", "normalizers": normalizers},
        "decoder": {"type": "Sequence", "decoders": decoders},
    }
    return characters + [f"<0x{value:02X}>" for value in range(256)], merges, components


def create_document(family):
    tokens, merges, components = _describe_family(family)
    tokens = SPECIAL_TOKENS + tokens + ["".join(merge) for merge in merges]
    flags = dict.fromkeys(("single_word", "lstrip", "rstrip", "normalized"), False)
    added = [*enumerate(SPECIAL_TOKENS), *enumerate(ADDED_TOKENS, len(tokens))]
    return {
        "version": "1.0",
        "added_tokens": [
            {"id": token_id, "content": token, "special": token in SPECIAL_TOKENS, **flags}
            for token_id, token in added
        ],
        **components,
        "model": {
            "type": "BPE",
            "unk_token": "<unk>",
            "byte_fallback": family == "byte_fallback",
            "vocab": {token: token_id for token_id, token in enumerate(tokens)},
            "merges": merges,
        },
    }


def write_tokenizer(directory, document, **config):
    (directory / "tokenizer.json").write_text(json.dumps(document))
    (directory / "tokenizer_config.json").write_text(json.dumps({"chat_template": CHATML} | config))
    return ModelTokenizer(directory)
