"""The forward pass of the reference run, with one layer's weights in memory at a time."""

from __future__ import annotations

from collections.abc import Callable, Iterator, Sequence
from functools import cache, partial
from typing import NamedTuple

import numpy as np

from layerpool.models.directory import ModelDirectory
from layerpool.models.grammar import GrammarError
from layerpool.models.interface import (
    BLOCK_TOKEN_COUNT,
    BatchLayout,
    ByteArray,
    Layer,
    SamplingParameters,
)
from layerpool.models.reference_requests import ReferenceRequest
from layerpool.models.registry import create_backend
from layerpool.models.sampling import sample_rows
from layerpool.models.sequence_sampler import SequenceSampler
from layerpool.models.synthetic.backend import create_derived_layer
from layerpool.models.synthetic.config import parse_config

_CHUNK_BYTES = 1 << 18  # activations per kernel call: the temporaries fit an L2 cache
_NO_TOKEN_ID = -(2**63)  # differs from every token of a stream
_MIN_CHUNK_TOKEN_COUNT = 16
_CHECKPOINT_CHUNK_TOKEN_COUNT = 256  # a real layer reads all of its weights in each call


class Span(NamedTuple):
    """Consecutive input tokens of one request."""

    request_index: int
    start_position: int
    token_ids: list[int]


class ReferenceRunner:
    """Runs a group of requests layer by layer, each in a contiguous range of cache blocks."""

    def __init__(
        self,
        model: ModelDirectory,
        thread_count: int,
        requests: list[ReferenceRequest],
        token_capacities: list[int],
        keep_cache: bool,
    ) -> None:
        manifest = model.manifest
        self._requests = requests
        self._samplers = {
            index: SequenceSampler(
                model, request.sampling, options, request.prompt_token_ids, request.end_token_ids
            )
            for index, request in enumerate(requests)
            if (options := request.sampling_options)
        }
        self._load_layer: Callable[[int], Layer]
        if model.is_synthetic:
            self._load_layer = cache(partial(create_derived_layer, parse_config(manifest.config)))
            self._chunk_token_count = max(
                _CHUNK_BYTES // manifest.activation_bytes, _MIN_CHUNK_TOKEN_COUNT
            )
        else:
            backend = create_backend(manifest, thread_count)
            self._load_layer = partial(model.load_layer, backend)
            self._chunk_token_count = _CHECKPOINT_CHUNK_TOKEN_COUNT

        block_counts = -(-np.array(token_capacities) // BLOCK_TOKEN_COUNT)
        first_blocks = block_counts.cumsum() - block_counts
        block_offsets = np.minimum(np.arange(block_counts.max()), block_counts[:, None] - 1)
        self._block_tables = (first_blocks[:, None] + block_offsets).astype(np.int32)
        shape = (int(block_counts.sum()) * BLOCK_TOKEN_COUNT, manifest.cache_bytes_per_token)
        if keep_cache:
            self._caches = [np.zeros(shape, np.uint8) for _ in manifest.layers]
        else:  # a single pass needs no layer's cache after that layer
            self._caches = [np.zeros(shape, np.uint8)] * manifest.layer_count

    def run_spans(self, spans: list[Span]) -> dict[int, list[int]]:
        """Return, by request index, the samples at the last prompt token and later tokens."""
        chunks = list(self._split_into_chunks(spans))
        layouts = [self._build_layout(chunk) for chunk in chunks]
        activations: list[ByteArray] = []
        for layer_index, layer_cache in enumerate(self._caches):
            layer = self._load_layer(layer_index)
            for index, (chunk, layout) in enumerate(zip(chunks, layouts, strict=True)):
                if layer_index == 0:
                    token_ids = [token_id for span in chunk for token_id in span.token_ids]
                    activations.append(layer.embed(np.array(token_ids, np.int64)))
                activations[index] = layer.forward(activations[index], layout, layer_cache)
        samples: dict[int, list[int]] = {}
        for chunk, outputs in zip(chunks, activations, strict=True):
            for request_index, token_id in self._sample_chunk(layer, chunk, outputs):
                samples.setdefault(request_index, []).append(token_id)
        return samples

    def _split_into_chunks(self, spans: list[Span]) -> Iterator[list[Span]]:
        chunk: list[Span] = []
        free_count = self._chunk_token_count
        for request_index, start_position, token_ids in spans:
            offset = 0
            while offset < len(token_ids):
                part = token_ids[offset : offset + free_count]
                chunk.append(Span(request_index, start_position + offset, part))
                offset += len(part)
                free_count -= len(part)
                if free_count == 0:
                    yield chunk
                    chunk, free_count = [], self._chunk_token_count
        if chunk:
            yield chunk

    def _build_layout(self, chunk: Sequence[Span]) -> BatchLayout:
        return BatchLayout(
            np.array([span.start_position for span in chunk], np.int64),
            np.array([len(span.token_ids) for span in chunk], np.int64),
            self._block_tables[[span.request_index for span in chunk]],
        )

    def _sample_chunk(
        self, layer: Layer, chunk: list[Span], outputs: ByteArray
    ) -> Iterator[tuple[int, int]]:
        """Yield (request index, token id) for each row of `outputs` that predicts an output."""
        rows: list[int] = []
        request_indexes: list[int] = []
        token_indexes: list[int] = []
        first_row = 0
        for span in chunk:
            prompt_length = len(self._requests[span.request_index].prompt_token_ids)
            first_token_index = span.start_position + 1 - prompt_length
            offsets = range(max(-first_token_index, 0), len(span.token_ids))
            rows += [first_row + offset for offset in offsets]
            token_indexes += [first_token_index + offset for offset in offsets]
            request_indexes += [span.request_index] * len(offsets)
            first_row += len(span.token_ids)
        if rows:
            results = list(map(self._create_parameters, request_indexes, token_indexes))
            parameters = [result or SamplingParameters(0) for result in results]
            token_ids, logprobs = sample_rows(layer, outputs[rows], parameters, token_indexes)
            for row, row_logprobs in logprobs.items():
                self._requests[request_indexes[row]].logprobs.append(row_logprobs)
            for index, token_id, result in zip(request_indexes, token_ids, results, strict=True):
                yield index, token_id if result else _NO_TOKEN_ID

    def _create_parameters(self, request_index: int, token_index: int) -> SamplingParameters | None:
        """Return None if a stream under verification had to end with an error by `token_index`."""
        request = self._requests[request_index]
        if (sampler := self._samplers.get(request_index)) is None:
            return request.sampling
        try:
            return sampler.create_parameters(request.output_token_ids[:token_index])
        except GrammarError:
            if token_index == len(request.output_token_ids):
                raise
            return None
