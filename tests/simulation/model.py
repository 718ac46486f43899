"""A cheap exact model: each token depends on every weight and on every earlier cache entry."""

import functools
import random
from types import SimpleNamespace
from zlib import crc32

import numpy as np
from blake3 import blake3

from layerpool.models.interface import BLOCK_TOKEN_COUNT, LayerFile, ModelManifest, RowOptions

LAYER_BYTES = 24_000  # more than one transfer chunk
ENTRY_BYTES = 64
MAX_CONTEXT_TOKENS = 128
FULL_LAYER_BYTES = LAYER_BYTES + MAX_CONTEXT_TOKENS * ENTRY_BYTES
VOCABULARY_SIZE = 2**20
KNOWN_ANSWER = "simulated"


def mix_values(first, second):
    return ((first * 0x9E3779B97F4A7C15 + second + 1) * 0xBF58476D1CE4E5B9 >> 40) & 0xFFFFFFFF


def compute_token(activation, state):
    """Return the cache entry, the checksum of weights and cache with it, and the output."""
    entry = mix_values(state, activation).to_bytes(4, "little") * (ENTRY_BYTES // 4)
    state = crc32(entry, state)
    return entry, state, mix_values(activation, state)


def sample_token(activation, seed, token_index, penalized_ids=b""):
    """`penalized_ids` is `RowOptions.biased_token_ids`."""
    value = mix_values(activation, seed ^ crc32(penalized_ids))
    return mix_values(value, token_index) % VOCABULARY_SIZE


@functools.cache
def create_weights(layer):
    return random.Random(layer).randbytes(LAYER_BYTES)


def generate_reference(layer_count, prompt, seed, token_count, has_penalty=False):
    states = [crc32(create_weights(layer)) for layer in range(layer_count)]
    token_ids = list(prompt)
    for position in range(len(prompt) + token_count - 1):
        activation = token_ids[position]
        for layer in range(layer_count):
            _, states[layer], activation = compute_token(activation, states[layer])
        if position >= len(prompt) - 1:
            output = token_ids[len(prompt) :]
            penalized_ids = np.array([*dict.fromkeys(output)], "<i4").tobytes() * has_penalty
            token_ids.append(sample_token(activation, seed, len(output), penalized_ids))
    return token_ids[len(prompt) :]


class Layer:
    def __init__(self, weights):
        self.checksum = crc32(weights)

    def embed(self, token_ids):
        return token_ids.astype("<u4").view(np.uint8).reshape(-1, 4)

    def forward(self, activations, layout, cache):
        inputs, outputs = iter(activations.data.cast("B").cast("I")), []
        memory, block_bytes = cache.data.cast("B"), BLOCK_TOKEN_COUNT * ENTRY_BYTES
        starts, counts = layout.start_positions.tolist(), layout.token_counts.tolist()
        for start, count, blocks in zip(starts, counts, layout.block_tables.tolist(), strict=True):
            state = self.checksum
            for index, position in enumerate(range(0, start, BLOCK_TOKEN_COUNT)):
                offset = blocks[index] * block_bytes
                size_bytes = min(start - position, BLOCK_TOKEN_COUNT) * ENTRY_BYTES
                state = crc32(memory[offset : offset + size_bytes], state)
            for position in range(start, start + count):
                entry, state, output = compute_token(next(inputs), state)
                index, slot = divmod(position, BLOCK_TOKEN_COUNT)
                offset = blocks[index] * block_bytes + slot * ENTRY_BYTES
                memory[offset : offset + ENTRY_BYTES] = entry
                outputs.append(output)
        return np.array(outputs, "<u4").view(np.uint8).reshape(-1, 4)

    def sample(self, activations, parameters, token_indexes):
        rows = zip(activations.data.cast("B").cast("I"), parameters, token_indexes, strict=True)
        return [
            sample_token(value, p.seed, index, (p.row_options or RowOptions()).biased_token_ids)
            for value, p, index in rows
        ]


class Model:
    has_weights = True
    tokenizer_digest = "simulated"
    tokenizer = SimpleNamespace(
        end_token_ids=(),
        stop_strings=[],
        special_token_ids={},
        encode_chat=lambda messages, *options: list(map(int, messages[-1]["content"].split())),
        detect_reasoning=lambda prompt_token_ids: None,
        create_detokenizer=lambda prompt_token_ids=(): SimpleNamespace(
            decode_next=lambda token_id: "", decode_pending=lambda: ""
        ),
    )

    def __init__(self, layer_count):
        digests = [blake3(create_weights(layer)).hexdigest() for layer in range(layer_count)]
        self.manifest = ModelManifest(
            name="simulated",
            backend="simulated",
            digest="simulated",
            layers=tuple(LayerFile(LAYER_BYTES, digest) for digest in digests),
            activation_bytes=4,
            cache_bytes_per_token=ENTRY_BYTES,
            max_context_tokens=MAX_CONTEXT_TOKENS,
            vocabulary_size=VOCABULARY_SIZE,
            end_token_ids=(),
            known_answer=KNOWN_ANSWER,
            config={},
        )

    def list_missing_layers(self):
        return list(range(self.manifest.layer_count))

    def read_weights(self, layer_index, offset, size_bytes):
        return create_weights(layer_index)[offset : offset + size_bytes]
