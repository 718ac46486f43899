"""The contract between model backends and the rest of the system."""

from __future__ import annotations

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import TYPE_CHECKING, Any, Protocol

import msgspec
import numpy as np
from numpy.typing import NDArray

from layerpool.models.checksums import BlobChecksums, RowChecksumFunction, RowChecksums, RowRange
from layerpool.models.reasoning import Reasoning

if TYPE_CHECKING:
    from layerpool.models.grammar import GrammarCompiler

BLOCK_TOKEN_COUNT = 32
"""Cache entries per block."""

MIN_CONTEXT_TOKENS = 2048
"""A pool serves once its memory holds the weights and a cache of this many tokens."""

MIN_PROMPT_CACHE_TOKENS = 32_768

YIELD_INTERVAL_S = 0.003
"""The computation between two calls of a `YieldCallback`. Each call must acquire the GIL."""

ByteArray = NDArray[np.uint8]
IndexArray = NDArray[np.int64]
JsonObject = dict[str, Any]
YieldCallback = Callable[[], None]


class LayerFile(msgspec.Struct, frozen=True):
    """One layer's weight blob. The first includes the embedding, the last the output head."""

    size_bytes: int
    digest: str  # BLAKE3, hexadecimal; the blob's file name is `<digest>.bin`


class ModelManifest(msgspec.Struct, frozen=True, kw_only=True):
    """Everything that a worker needs to run a model, except the weights."""

    format_version: int = 1
    name: str
    backend: str
    digest: str  # of everything that determines the tokens of a tokenized prompt
    layers: tuple[LayerFile, ...]
    activation_bytes: int  # per token
    cache_bytes_per_token: int  # per layer
    max_context_tokens: int
    vocabulary_size: int
    end_token_ids: tuple[int, ...]
    known_answer: str  # expected result of `Backend.compute_known_answer`
    config: dict[str, Any]  # specific to the backend
    revision: str = ""  # the commit of the Hugging Face repository, if the source was one

    @property
    def layer_count(self) -> int:
        return len(self.layers)

    @property
    def min_context_tokens(self) -> int:
        return min(self.max_context_tokens, MIN_CONTEXT_TOKENS)

    @property
    def max_prompt_cache_tokens(self) -> int:
        """The entries per layer that the sequences on the prompt route may need together."""
        return max(2 * self.max_context_tokens, MIN_PROMPT_CACHE_TOKENS)

    @property
    def active_expert_ratio(self) -> float:
        """The share of a layer's experts that one token selects; 0 without experts."""
        expert_count: int = self.config.get("expert_count", 0)
        return self.config["active_expert_count"] / expert_count if expert_count else 0.0

    @property
    def weight_bytes(self) -> int:
        return sum(layer.size_bytes for layer in self.layers)


class SamplingOptions(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The optional sampling features of a request. A request without any has no such object."""

    presence_penalty: float = 0.0
    frequency_penalty: float = 0.0
    repetition_penalty: float = 1.0
    min_p: float = 0.0
    logit_bias: dict[int, float] = {}
    grammar: str | None = None  # in llguidance's Lark syntax
    top_logprob_count: int | None = None  # None: the request takes no log probabilities

    @property
    def has_state(self) -> bool:
        """Whether a token's parameters depend on the tokens before it."""
        has_penalty = self.presence_penalty or self.frequency_penalty
        return bool(has_penalty or self.repetition_penalty != 1 or self.grammar is not None)


class RowOptions(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    """What `SamplingOptions` and the preceding tokens prescribe for one token.

    A mask has one bit for each token id, least significant first, and is compressed with zlib.
    """

    allowed_mask: bytes = b""  # empty: every token is allowed
    top_logprob_count: int | None = None
    min_p: float = 0.0
    biased_token_ids: bytes = b""  # little-endian int32
    biases: bytes = b""  # little-endian float32
    repetition_penalty: float = 1.0
    repeated_mask: bytes = b""
    fallback_mask: bytes = b""  # replaces `allowed_mask` if that excludes the most probable token


class TokenLogprobs(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The log probabilities of a sampled token and of the most probable tokens at its index."""

    logprob: float
    top_token_ids: list[int]
    top_logprobs: list[float]


class SamplingParameters(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    """Sampling randomness is a function of `seed` and the token index alone."""

    seed: int  # signed 64-bit
    temperature: float = 1.0
    top_p: float = 1.0
    top_k: int = 0  # 0 disables the limit
    row_options: RowOptions | None = None


@dataclass(frozen=True, eq=False)
class BatchLayout:
    """Maps the tokens of a microbatch to sequences and cache slots.

    Row `r` holds the positions `[start_positions[r], start_positions[r] + token_counts[r])` of one
    sequence. Tokens are ordered by row. A sequence has at most one row. The derived arrays are
    computed once and shared by all layers of a stage.
    """

    start_positions: IndexArray
    token_counts: IndexArray
    block_tables: NDArray[np.int32]  # [row, position // BLOCK_TOKEN_COUNT] -> block index

    @cached_property
    def token_rows(self) -> IndexArray:
        return np.arange(len(self.token_counts)).repeat(self.token_counts)

    @cached_property
    def token_positions(self) -> IndexArray:
        offsets = self.start_positions - self.token_counts.cumsum() + self.token_counts
        token_offsets: IndexArray = offsets.repeat(self.token_counts)
        return np.arange(len(token_offsets)) + token_offsets

    @cached_property
    def token_slots(self) -> IndexArray:
        return self.get_slots(self.token_rows, self.token_positions)

    @cached_property
    def attended_token_count(self) -> int:
        return int(self.token_positions.sum())

    def get_slots(self, rows: IndexArray, positions: IndexArray) -> IndexArray:
        """Return the cache row of each (row, position) pair. The arguments broadcast."""
        blocks = self.block_tables[rows, positions // BLOCK_TOKEN_COUNT].astype(np.int64)
        return blocks * BLOCK_TOKEN_COUNT + positions % BLOCK_TOKEN_COUNT


class Layer(Protocol):
    """Results are bit-identical for any batch, chunking, thread count and processor.

    Methods run on the compute thread and should release the GIL for most of their duration.
    Each checks the weights that it reads, and raises `CorruptWeightsError` before it returns a
    result of changed weights, or writes one to the cache.
    """

    def embed(self, token_ids: IndexArray) -> ByteArray:
        """Return `[token, activation_bytes]`. Only the first layer supports this."""

    def forward(
        self,
        activations: ByteArray,
        layout: BatchLayout,
        cache: ByteArray,
        yield_thread: YieldCallback | None = None,
        checksums: RowChecksums | None = None,
    ) -> ByteArray:
        """Write `cache[layout.token_slots]` and return new `[token, activation_bytes]`.

        `cache` is `[slot, cache_bytes_per_token]`. `activations` may be read-only.
        `yield_thread` is called about every `YIELD_INTERVAL_S`. It may compute other sequences with
        any layer of the backend, this one included.

        `checksums` has the `Backend.row_checksum_function` of each slot. This writes those of the
        new entries, and raises `CorruptCacheError` if an entry that it has read fails its own.
        """

    def sample(
        self, activations: ByteArray, parameters: list[SamplingParameters], token_indexes: list[int]
    ) -> list[int]:
        """Return one token id per row of `activations`. Only the last layer supports this."""


class LogitLayer(Layer, Protocol):
    """The last layer of a model that serves log probabilities. The simulation's models do not."""

    @property
    def vocabulary_size(self) -> int: ...

    def compute_logits(self, activations: ByteArray) -> NDArray[np.float32]:
        """Return `[row, vocabulary]`."""


@dataclass(frozen=True)
class ProbeLayers:
    """Layers without a model's weights that cost as much as its own, if they run in turn."""

    layers: Sequence[Layer]
    attention_layer: Layer  # has their cost for each attended token, and as little other as can be
    attention_activation_bytes: int
    output_layer: Layer | None = None  # supports `sample`; None if that has no cost of its own
    sampling_factor: float = 1.0  # the model's sampling time over that of `output_layer`


class Backend(Protocol):
    @property
    def row_checksum_function(self) -> RowChecksumFunction | None:
        """For cache entries and activations. None only in a simulation, where they are no data."""

    def list_row_ranges(self, layer_index: int) -> list[RowRange]:
        """Return the parts of a layer's blob that the kernels read, in ascending order."""

    def load_layer(self, layer_index: int, weights: ByteArray, checksums: BlobChecksums) -> Layer:
        """Wrap a verified, page-aligned blob without a copy. May raise `CorruptWeightsError`."""

    def create_probe_layer(self) -> Layer:
        """Return a layer whose `forward` costs as much as a typical one and needs no blob.

        It must accept all-zero activations and cache, and use little memory. With experts,
        distinct rows of float32 activations select them at random.
        """

    def compute_known_answer(self) -> str:
        """Return the digest of a fixed computation that exercises every kernel."""

    def set_thread_count(self, thread_count: int) -> None:
        """Set the thread count for the next computations.

        This neither blocks nor changes a result.
        """

    def set_spare_memory(self, size_bytes: int) -> None:
        """Let the workspace exceed its fixed size by `size_bytes`, and free any excess.

        Long contexts are faster with it. This neither blocks nor changes a result.
        """

    def get_statistics(self) -> dict[str, float]:
        """Return cumulative counters for reports. The planner never reads them."""


class Detokenizer(Protocol):
    def decode_next(self, token_id: int) -> str:
        """Return the text that `token_id` completes. Text that can still change is held back."""

    def decode_pending(self) -> str:
        """Return the text that is held back, as it would be if the output ended now."""


class Tokenizer(Protocol):
    @property
    def end_token_ids(self) -> tuple[int, ...]:
        """The end tokens that the tokenizer's files and the chat template declare."""

    @property
    def stop_strings(self) -> list[str]:
        """The stop strings that the checkpoint declares."""

    @property
    def special_token_ids(self) -> Mapping[str, int]:
        """By content, the tokens that produce no text."""

    @property
    def tool_format(self) -> str:
        """A key of `TOOL_CALL_FORMATS`."""

    def detect_reasoning(self, prompt_token_ids: Sequence[int]) -> Reasoning | None:
        """Return None unless the answer to this prompt can start with reasoning."""

    def encode(self, text: str, add_special_tokens: bool = True) -> list[int]:
        """Encode a raw prompt, in which the text of a special token is that token."""

    def decode(self, token_ids: list[int]) -> str:
        """Return the text of a whole prompt, with that of its special tokens."""

    def encode_chat(
        self,
        messages: list[JsonObject],
        tools: list[JsonObject] | None = None,
        variables: JsonObject | None = None,
    ) -> list[int]:
        """Apply the chat template, with the generation prompt. Every argument stays text."""

    def create_detokenizer(self, prompt_token_ids: Sequence[int] = ()) -> Detokenizer: ...

    def decode_bytes(self, token_id: int) -> bytes:
        """Return one token's text, which may be a part of a character."""

    def load_grammar_compiler(self, vocabulary_size: int) -> GrammarCompiler: ...


class Model(Protocol):
    """A model directory, as returned by `layerpool.models.directory.open_model`."""

    @property
    def manifest(self) -> ModelManifest: ...

    @property
    def tokenizer(self) -> Tokenizer: ...

    @property
    def tokenizer_digest(self) -> str:
        """The digest of the tokenizer, its special tokens and the chat template."""

    @property
    def has_weights(self) -> bool:
        """Whether `read_weights` can supply every layer."""

    def list_missing_layers(self) -> list[int]:
        """Return the layers that `read_weights` cannot supply, unless `has_weights`."""

    def read_weights(self, layer_index: int, offset: int, size_bytes: int) -> bytes: ...
