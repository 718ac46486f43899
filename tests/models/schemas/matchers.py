"""Grammars over a vocabulary of single bytes, so that any text is a sequence of tokens."""

import json
import random
from functools import cache

import numpy as np

from layerpool.models.grammar import GrammarCompiler, GrammarError
from layerpool.models.json_grammar import GrammarBuilder, OutputSchema

END_TOKEN_ID = 256
_CLOSING_BYTES = b'"}],:'


@cache
def get_compiler():
    return GrammarCompiler([bytes([value]) for value in range(256)] + [b"</s>"], [END_TOKEN_ID])


def create_matcher(schema):
    builder = GrammarBuilder()
    grammar = builder.format_grammar({"start": builder.add_schema(OutputSchema(schema))})
    return get_compiler().create_matcher(grammar, [END_TOKEN_ID])


def list_allowed_ids(matcher):
    return np.flatnonzero(np.unpackbits(matcher.compute_mask(), bitorder="little")).tolist()


def classify_answer(schema, text):
    """Return "stop" if a greedy model can write `text` and end, otherwise "masked" or "error"."""
    matcher = create_matcher(schema)
    for token_id in [*text.encode(), END_TOKEN_ID]:
        try:
            if not matcher.compute_mask()[token_id // 8] >> token_id % 8 & 1:
                return "masked"
        except GrammarError:
            return "error"
        if token_id != END_TOKEN_ID:
            matcher.consume_tokens([token_id])
    return "stop"


def generate_answer(schema, seed, max_tokens=3000):
    """Return a random answer, or None at `max_tokens`. Raises `GrammarError`."""
    matcher, generator, output = create_matcher(schema), random.Random(seed), []
    for _ in range(max_tokens):
        allowed_ids = list_allowed_ids(matcher)
        weights = [
            30 if item in _CLOSING_BYTES else 0.1 if item > 127 or item <= 32 else 1
            for item in (min(item, 255) for item in allowed_ids)
        ]
        [token_id] = generator.choices(allowed_ids, weights)
        if token_id == END_TOKEN_ID:
            return bytes(output).decode()
        matcher.consume_tokens([token_id])
        output.append(token_id)
    return None


def parse_without_duplicates(text, **options):
    def create_object(members):
        assert len(dict(members)) == len(members), f"a key repeats in {text}"
        return dict(members)

    return json.loads(text, object_pairs_hook=create_object, **options)
