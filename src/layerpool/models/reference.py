"""The single-machine run that defines the correct tokens.

It shares the kernels and the sampler with the workers, and no scheduling or cache management.
"""

from __future__ import annotations

from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from layerpool.models.directory import ModelDirectory, open_model
from layerpool.models.parallel import get_core_count, run_tasks
from layerpool.models.reference_requests import ReferenceRequest, parse_request, parse_stream
from layerpool.models.reference_runner import ReferenceRunner, Span

_VERIFY_GROUP_BYTES = 8 << 20
_MIN_GENERATE_GROUP_BYTES = 64 << 20
_MIN_CHECKPOINT_GENERATE_BYTES = 512 << 20  # each group reads all weights at each step
_MAX_GENERATE_BYTES = 8 << 30
_TOKEN_LAYERS_PER_PROCESS = 500_000  # less work does not repay the start of a process
# With less, a decode step waits at each kernel for the threads that a busy machine has preempted.
_LAYER_BYTES_PER_THREAD = 1 << 20

Result = TypeVar("Result")


def generate_reference(model_path: Path, requests: list[dict[str, Any]]) -> list[list[int]]:
    """Return the generated token ids of each request, including a final end token."""
    return [result["token_ids"] for result in generate_results(model_path, requests)]


def generate_results(model_path: Path, requests: list[dict[str, Any]]) -> list[dict[str, Any]]:
    """Return the `token_ids` of each request and, if it asks for them, its `logprobs`.

    The cache takes at most a quarter of the model's size, but at least 64 MiB and one sequence.
    """
    model = open_model(model_path)
    manifest = model.manifest
    parsed = [parse_request(model, fields, index) for index, fields in enumerate(requests)]
    token_counts = [len(request.prompt_token_ids) + request.max_tokens for request in parsed]
    token_bytes = manifest.layer_count * manifest.cache_bytes_per_token + manifest.activation_bytes
    min_bytes = _MIN_GENERATE_GROUP_BYTES if model.is_synthetic else _MIN_CHECKPOINT_GENERATE_BYTES
    memory_bytes = max(min(manifest.weight_bytes // 4, _MAX_GENERATE_BYTES), min_bytes)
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
    layer_bytes = min(layer.size_bytes for layer in manifest.layers)
    thread_count = min(get_core_count(), -(-layer_bytes // _LAYER_BYTES_PER_THREAD))
    run_group = partial(_generate_group, model.path, thread_count)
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
    parsed = [parse_stream(model, fields, index) for index, fields in enumerate(streams)]
    token_counts = [len(item.prompt_token_ids) + len(item.output_token_ids) for item in parsed]
    token_bytes = manifest.activation_bytes + manifest.cache_bytes_per_token
    order = sorted(range(len(parsed)), key=lambda index: -token_counts[index])
    groups = list(_group_indexes(order, token_counts, _VERIFY_GROUP_BYTES // token_bytes))
    core_count = process_count or get_core_count()
    process_count = _choose_process_count(model, sum(token_counts), core_count)
    run_group = partial(_verify_group, model.path, core_count)
    return _run_groups(run_group, parsed, groups, process_count, "Verifying streams")


def _choose_process_count(model: ModelDirectory, token_count: int, max_count: int) -> int:
    if not model.is_synthetic:
        return 1  # its kernels use threads
    work_limited_count = token_count * model.manifest.layer_count // _TOKEN_LAYERS_PER_PROCESS
    return max(1, min(max_count, work_limited_count))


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
    run_group: Callable[[list[ReferenceRequest]], list[Result]],
    requests: list[ReferenceRequest],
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
    model_path: Path, thread_count: int, requests: list[ReferenceRequest]
) -> list[dict[str, Any]]:
    model = open_model(model_path)
    capacities = [len(request.prompt_token_ids) + request.max_tokens for request in requests]
    runner = ReferenceRunner(model, thread_count, requests, capacities, keep_cache=True)
    spans = [Span(index, 0, request.prompt_token_ids) for index, request in enumerate(requests)]
    while spans:
        samples = runner.run_spans(spans)
        spans = []
        for index, token_ids in samples.items():
            request = requests[index]
            position = len(request.prompt_token_ids) + len(request.output_token_ids)
            request.output_token_ids += token_ids
            if not request.is_finished_after(len(request.output_token_ids)):
                spans.append(Span(index, position, token_ids))
    return list(map(_create_result, requests))


def _create_result(request: ReferenceRequest) -> dict[str, Any]:
    result: dict[str, Any] = {"token_ids": request.output_token_ids}
    if request.logprobs:
        result["logprobs"] = list(map(msgspec.structs.asdict, request.logprobs))
    return result


def _verify_group(
    model_path: Path, thread_count: int, requests: list[ReferenceRequest]
) -> list[int | None]:
    model = open_model(model_path)
    inputs = [_list_valid_inputs(request, model.manifest.vocabulary_size) for request in requests]
    runner = ReferenceRunner(
        model, thread_count, requests, list(map(len, inputs)), keep_cache=False
    )
    samples = runner.run_spans([Span(index, 0, ids) for index, ids in enumerate(inputs)])
    return [
        _find_first_difference(request.output_token_ids, samples.get(index, []))
        for index, request in enumerate(requests)
    ]


def _list_valid_inputs(request: ReferenceRequest, vocabulary_size: int) -> list[int]:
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
