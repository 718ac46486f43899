"""A small model that proposes tokens."""

from __future__ import annotations

from dataclasses import dataclass, field
from typing import cast

import numpy as np

from layerpool.coordinator.drafter.prediction import predict_token
from layerpool.models.directory import ModelDirectory
from layerpool.models.interface import BLOCK_TOKEN_COUNT, BatchLayout, LogitLayer
from layerpool.models.registry import create_backend
from layerpool.models.sampling import Logits
from layerpool.protocol.draft_jobs import (
    CONFIDENCE_LEVEL_COUNT,
    MAX_MODEL_CONTEXT_TOKENS,
    MAX_MODEL_STREAM_COUNT,
    DraftJob,
    DraftRequest,
    DraftResult,
    Proposal,
)


@dataclass(eq=False)
class _Slot:
    """One sequence's range of the cache."""

    index: int
    token_ids: list[int] = field(default_factory=list)  # whose entries it has
    max_length: int = 0  # that it has had


@dataclass(eq=False)
class _Task:
    request: DraftRequest
    slot: _Slot
    proposal: Proposal
    input_ids: list[int]
    probability: float = 1.0  # of the acceptance of all of `proposal`


class DraftModel:
    def __init__(self, model: ModelDirectory, thread_count: int) -> None:
        manifest = model.manifest
        backend = create_backend(manifest, thread_count)
        self._layers = [model.load_layer(backend, index) for index in range(manifest.layer_count)]
        self._vocabulary_size = manifest.vocabulary_size
        shape = (MAX_MODEL_STREAM_COUNT * MAX_MODEL_CONTEXT_TOKENS, manifest.cache_bytes_per_token)
        self._caches = [np.zeros(shape, np.uint8) for _ in self._layers]  # resident when written
        blocks = np.arange(shape[0] // BLOCK_TOKEN_COUNT, dtype=np.int32)
        self._block_tables = blocks.reshape(MAX_MODEL_STREAM_COUNT, -1)
        self._slots: dict[int, _Slot] = {}  # by sequence id

    def run_job(self, job: DraftJob) -> DraftResult:
        for sequence_id in self._slots.keys() - job.live_ids:
            self._erase_slot(self._slots.pop(sequence_id))
        tasks = list(map(self._create_task, job.requests))
        result = DraftResult([task.proposal for task in tasks])
        while tasks:
            rows = zip(tasks, self._compute_logits(tasks), strict=True)
            tasks = [task for task, logits in rows if _extend_proposal(task, logits)]
        return result

    def _erase_slot(self, slot: _Slot) -> None:
        start = slot.index * MAX_MODEL_CONTEXT_TOKENS
        for cache in self._caches:
            cache[start : start + slot.max_length] = 0

    def _create_task(self, request: DraftRequest) -> _Task:
        """Keep the entries of the known tokens, except the last one, whose logits are needed."""
        if request.sequence_id not in self._slots:
            used_indexes = {slot.index for slot in self._slots.values()}
            free_index = min(set(range(MAX_MODEL_STREAM_COUNT)) - used_indexes)
            self._slots[request.sequence_id] = _Slot(free_index)
        slot, token_ids = self._slots[request.sequence_id], request.token_ids
        length = min(len(slot.token_ids), len(token_ids) - 1)
        while slot.token_ids[:length] != token_ids[:length]:
            length -= 1
        del slot.token_ids[length:]
        return _Task(request, slot, Proposal(request.token_index, [], []), token_ids[length:])

    def _compute_logits(self, tasks: list[_Task]) -> Logits:
        """Append each task's `input_ids` to its slot, and return the logits after the last one."""
        token_counts = np.array([len(task.input_ids) for task in tasks], np.int64)
        layout = BatchLayout(
            np.array([len(task.slot.token_ids) for task in tasks], np.int64),
            token_counts,
            self._block_tables[[task.slot.index for task in tasks]],
        )
        token_ids = np.array([token_id for task in tasks for token_id in task.input_ids], np.int64)
        # The pool's model may have more added tokens than this one.
        activations = self._layers[0].embed(token_ids % self._vocabulary_size)
        for layer, cache in zip(self._layers, self._caches, strict=True):
            activations = layer.forward(activations, layout, cache)
        for task in tasks:
            task.slot.token_ids += task.input_ids
            task.slot.max_length = max(task.slot.max_length, len(task.slot.token_ids))
        last_layer = cast(LogitLayer, self._layers[-1])
        return last_layer.compute_logits(activations[token_counts.cumsum() - 1])


def _extend_proposal(task: _Task, logits: Logits) -> bool:
    """Add the token that follows from `logits`, and return whether another is worth its time."""
    request, proposal = task.request, task.proposal
    if not request.max_count:
        return False
    token_index = proposal.token_index + len(proposal.token_ids)
    token_id, confidence = predict_token(logits, request.sampling, token_index)
    task.input_ids = [token_id]
    level = min(int(confidence * CONFIDENCE_LEVEL_COUNT), CONFIDENCE_LEVEL_COUNT - 1)
    proposal.token_ids.extend(task.input_ids)
    proposal.levels.append(level)
    task.probability *= request.acceptance_ratios[level]
    is_below_limit = len(proposal.token_ids) < request.max_count
    return is_below_limit and task.probability >= request.min_probability
