"""The single-machine run that defines the correct tokens.

It shares the kernels and the sampler with the workers, and no scheduling or cache management.
One layer's weights are in memory at a time.
"""

from __future__ import annotations

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import cache, partial
from pathlib import Path
from typing import Annotated, Any, NamedTuple, TypeVar

import msgspec
import numpy as np

from layerpool.errors import LayerpoolError
from layerpool.models.directory import ModelDirectory, open_model
from layerpool.models.interface import (
    BLOCK_TOKEN_COUNT,
    BatchLayout,
    ByteArray,
    Layer,
    SamplingParameters,
)
from layerpool.models.parallel import get_core_count, run_tasks
from layerpool.models.registry import create_backend
from layerpool.models.synthetic.backend import create_derived_layer
from layerpool.models.synthetic.config import parse_config

_CHUNK_BYTES = 1 << 18  # activations per kernel call: the temporaries fit an L2 cache
_MIN_CHUNK_TOKEN_COUNT = 16
_CHECKPOINT_CHUNK_TOKEN_COUNT = 256  # a real layer reads all of its weights in each call
_VERIFY_GROUP_BYTES = 8 << 20
_MIN_GENERATE_GROUP_BYTES = 64 << 20
_MAX_GENERATE_BYTES = 8 << 30
_TOKEN_LAYERS_PER_PROCESS = 500_000  # less work does not repay the start of a process

Result = TypeVar("Result")


class InvalidRequestError(LayerpoolError):
    """A reference request is malformed or does not fit the model."""


class _RequestFields(msgspec.Struct):
    """Other keys are ignored, so that a line of a benchmark's streams.jsonl is a valid request."""

    prompt: str | list[int]
    max_tokens: Annotated[int, msgspec.Meta(ge=1)]
    seed: int = 0
    temperature: Annotated[float, msgspec.Meta(ge=0)] = 1.0
    top_p: Annotated[float, msgspec.Meta(ge=0, le=1)] = 1.0
    top_k: Annotated[int, msgspec.Meta(ge=-1)] = 0
    ignore_eos: bool = False


class _StreamFields(msgspec.Struct):
    token_ids: list[int]


@dataclass
class _Request:
    prompt_token_ids: list[int]
    max_tokens: int
    sampling: SamplingParameters
    end_token_ids: tuple[int, ...]  # empty with ignore_eos
    output_token_ids: list[int]

    def is_finished_after(self, token_count: int) -> bool:
        return token_count >= self.max_tokens or (
            token_count > 0 and self.output_token_ids[token_count - 1] in self.end_token_ids
        )


class _Span(NamedTuple):
    """Consecutive input tokens of one request."""

    request_index: int
    start_position: int
    token_ids: list[int]


def generate_reference(model_path: Path, requests: list[dict[str, Any]]) -> list[list[int]]:
    """Return the generated token ids of each request, including a final end token.

    The cache takes at most a quarter of the model's size, but at least 64 MiB and one sequence.
    """
    model = open_model(model_path)
    manifest = model.manifest
    parsed = [_parse_request(model, fields, index) for index, fields in enumerate(requests)]
    token_counts = [len(request.prompt_token_ids) + request.max_tokens for request in parsed]
    token_bytes = manifest.layer_count * manifest.cache_bytes_per_token + manifest.activation_bytes
    model_bytes = sum(layer.size_bytes for layer in manifest.layers)
    memory_bytes = max(min(model_bytes // 4, _MAX_GENERATE_BYTES), _MIN_GENERATE_GROUP_BYTES)
    sequence_bytes = max(token_counts, default=0) * token_bytes
    process_count = _choose_process_count(
        model,
        sum(token_counts),
        min(get_core_count(), memory_bytes // max(sequence_bytes, _MIN_GENERATE_GROUP_BYTES)),
    )
    group_token_count = -(-min(memory_bytes // token_bytes, sum(token_counts)) // process_count)
    # Similar output lengths keep a group's batch full until its last step.
    order = sorted(range(len(parsed)), key=lambda index: -parsed[index].max_tokens)
    groups = list(_group_indexes(order, token_counts, group_token_count))
    run_group = partial(_generate_group, model.path, get_core_count())
    return _run_groups(run_group, parsed, groups, process_count, "Generating")


def verify_streams(
    model_path: Path, streams: list[dict[str, Any]], process_count: int | None = None
) -> list[int | None]:
    """Return the index of each stream's first wrong token, or None if there is none.

    A stream is a request with the `token_ids` that were received. They may stop early. Prompt and
    tokens are prefilled together, which is exact up to the first wrong token.
    """
    model = open_model(model_path)
    manifest = model.manifest
    parsed = [_parse_stream(model, fields, index) for index, fields in enumerate(streams)]
    token_counts = [len(item.prompt_token_ids) + len(item.output_token_ids) for item in parsed]
    token_bytes = manifest.activation_bytes + manifest.cache_bytes_per_token
    order = sorted(range(len(parsed)), key=lambda index: -token_counts[index])
    groups = list(_group_indexes(order, token_counts, _VERIFY_GROUP_BYTES // token_bytes))
    core_count = process_count or get_core_count()
    process_count = _choose_process_count(model, sum(token_counts), core_count)
    run_group = partial(_verify_group, model.path, core_count)
    return _run_groups(run_group, parsed, groups, process_count, "Verifying streams")


def _convert_fields(fields: Any, target_type: type[Result], index: int) -> Result:
    try:
        return msgspec.convert(fields, target_type)
    except msgspec.ValidationError as error:
        raise InvalidRequestError(f"request {index + 1}: {error}") from error


def _parse_request(model: ModelDirectory, raw_fields: Any, index: int) -> _Request:
    manifest = model.manifest
    fields = _convert_fields(raw_fields, _RequestFields, index)
    prompt = fields.prompt
    token_ids = model.tokenizer.encode(prompt) if isinstance(prompt, str) else prompt
    if not token_ids:
        raise InvalidRequestError(f"request {index + 1}: prompt is empty")
    if min(token_ids) < 0 or max(token_ids) >= manifest.vocabulary_size:
        raise InvalidRequestError(
            f"request {index + 1}: prompt has a token id outside 0..{manifest.vocabulary_size - 1}"
        )
    if len(token_ids) + fields.max_tokens > manifest.max_context_tokens:
        raise InvalidRequestError(
            f"request {index + 1}: {len(token_ids)} prompt tokens plus max_tokens "
            f"{fields.max_tokens} exceed max_context_tokens {manifest.max_context_tokens}"
        )
    sampling = SamplingParameters(fields.seed, fields.temperature, fields.top_p, fields.top_k)
    end_token_ids = () if fields.ignore_eos else manifest.end_token_ids
    return _Request(token_ids, fields.max_tokens, sampling, end_token_ids, [])


def _parse_stream(model: ModelDirectory, raw_fields: Any, index: int) -> _Request:
    token_ids = _convert_fields(raw_fields, _StreamFields, index).token_ids
    if not token_ids:  # nothing to verify, and the pool may have refused it as invalid
        return _Request([], 0, SamplingParameters(0), (), [])
    return replace(_parse_request(model, raw_fields, index), output_token_ids=token_ids)


def _choose_process_count(model: ModelDirectory, token_count: int, max_count: int) -> int:
    if not model.is_synthetic:
        return 1  # its kernels use threads
    useful_count = token_count * model.manifest.layer_count // _TOKEN_LAYERS_PER_PROCESS
    return max(1, min(max_count, useful_count))


def _group_indexes(
    order: list[int], token_counts: list[int], max_token_count: int
) -> Iterator[list[int]]:
    """Split `order` into groups of at most `max_token_count` tokens, or of one request."""
    group: list[int] = []
    group_token_count = 0
    for index in order:
        if group and group_token_count + token_counts[index] > max_token_count:
            yield group
            group, group_token_count = [], 0
        group.append(index)
        group_token_count += token_counts[index]
    if group:
        yield group


def _run_groups(
    run_group: Callable[[list[_Request]], list[Result]],
    requests: list[_Request],
    groups: list[list[int]],
    process_count: int,
    description: str,
) -> list[Result]:
    """Return the results in the order of `requests`."""
    tasks = [([requests[index] for index in group],) for group in groups]
    group_results = run_tasks(run_group, tasks, process_count, description)
    results: dict[int, Result] = {}
    for group, values in zip(groups, group_results, strict=True):
        results.update(zip(group, values, strict=True))
    return [results[index] for index in range(len(requests))]


def _generate_group(
    model_path: Path, thread_count: int, requests: list[_Request]
) -> list[list[int]]:
    model = open_model(model_path)
    capacities = [len(request.prompt_token_ids) + request.max_tokens for request in requests]
    runner = _Runner(model, thread_count, requests, capacities, keep_cache=True)
    spans = [_Span(index, 0, request.prompt_token_ids) for index, request in enumerate(requests)]
    while spans:
        samples = runner.run_spans(spans)
        spans = []
        for index, token_ids in samples.items():
            request = requests[index]
            position = len(request.prompt_token_ids) + len(request.output_token_ids)
            request.output_token_ids += token_ids
            if not request.is_finished_after(len(request.output_token_ids)):
                spans.append(_Span(index, position, token_ids))
    return [request.output_token_ids for request in requests]


def _verify_group(
    model_path: Path, thread_count: int, requests: list[_Request]
) -> list[int | None]:
    model = open_model(model_path)
    inputs = [_list_valid_inputs(request, model.manifest.vocabulary_size) for request in requests]
    runner = _Runner(model, thread_count, requests, list(map(len, inputs)), keep_cache=False)
    samples = runner.run_spans([_Span(index, 0, ids) for index, ids in enumerate(inputs)])
    return [
        _find_first_difference(request.output_token_ids, samples.get(index, []))
        for index, request in enumerate(requests)
    ]


def _list_valid_inputs(request: _Request, vocabulary_size: int) -> list[int]:
    """Return the inputs that predict the received tokens, up to the first impossible one."""
    outputs = request.output_token_ids
    for index, token_id in enumerate(outputs):
        is_last = index + 1 == len(outputs) or request.is_finished_after(index + 1)
        if is_last or not 0 <= token_id < vocabulary_size:
            return request.prompt_token_ids + outputs[:index]
    return []


def _find_first_difference(actual: list[int], expected: list[int]) -> int | None:
    for index, token_id in enumerate(actual):
        if index == len(expected) or token_id != expected[index]:
            return index
    return None


class _Runner:
    """Runs a group of requests layer by layer, each in a contiguous range of cache blocks."""

    def __init__(
        self,
        model: ModelDirectory,
        thread_count: int,
        requests: list[_Request],
        token_capacities: list[int],
        keep_cache: bool,
    ) -> None:
        manifest = model.manifest
        self._requests = requests
        self._load_layer: Callable[[int], Layer]
        if model.is_synthetic:
            self._load_layer = cache(partial(create_derived_layer, parse_config(manifest.config)))
            self._chunk_token_count = max(
                _CHUNK_BYTES // manifest.activation_bytes, _MIN_CHUNK_TOKEN_COUNT
            )
        else:
            backend = create_backend(manifest, thread_count)
            self._load_layer = lambda index: backend.load_layer(index, model.map_weights(index))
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

    def run_spans(self, spans: list[_Span]) -> dict[int, list[int]]:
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

    def _split_into_chunks(self, spans: list[_Span]) -> Iterator[list[_Span]]:
        chunk: list[_Span] = []
        free_count = self._chunk_token_count
        for request_index, start_position, token_ids in spans:
            offset = 0
            while offset < len(token_ids):
                part = token_ids[offset : offset + free_count]
                chunk.append(_Span(request_index, start_position + offset, part))
                offset += len(part)
                free_count -= len(part)
                if free_count == 0:
                    yield chunk
                    chunk, free_count = [], self._chunk_token_count
        if chunk:
            yield chunk

    def _build_layout(self, chunk: Sequence[_Span]) -> BatchLayout:
        return BatchLayout(
            np.array([span.start_position for span in chunk], np.int64),
            np.array([len(span.token_ids) for span in chunk], np.int64),
            self._block_tables[[span.request_index for span in chunk]],
        )

    def _sample_chunk(
        self, layer: Layer, chunk: list[_Span], outputs: ByteArray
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
            parameters = [self._requests[index].sampling for index in request_indexes]
            token_ids = layer.sample(outputs[rows], parameters, token_indexes)
            yield from zip(request_indexes, token_ids, strict=True)
