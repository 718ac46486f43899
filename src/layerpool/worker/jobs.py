"""The computation of one microbatch on one stage."""

from __future__ import annotations

import threading
from collections.abc import Callable
from dataclasses import dataclass, field
from enum import Enum, auto
from itertools import groupby

import numpy as np

from layerpool.models.checksums import CorruptCacheError, CorruptWeightsError, RowChecksumFunction
from layerpool.models.interface import (
    BatchLayout,
    ByteArray,
    IndexArray,
    Layer,
    SamplingParameters,
    TokenLogprobs,
    YieldCallback,
)
from layerpool.models.sampling import sample_rows
from layerpool.protocol.messages import CacheSegment, Microbatch
from layerpool.worker.cache.drafts import DraftTable
from layerpool.worker.cache.paged import LayerCache
from layerpool.worker.cache.updates import select_rows


class Fault(Enum):
    """What has failed its checksum."""

    WEIGHTS = auto()
    CACHE = auto()
    ACTIVATIONS = auto()


@dataclass(eq=False)
class Job:
    """Holds references to all that it needs, so the compute thread shares no mutable tables."""

    microbatch: Microbatch
    layers: list[tuple[Layer, LayerCache]]
    sequence_indexes: IndexArray
    layout: BatchLayout
    activations: ByteArray  # the input; after `run_job`, the output
    present_lengths: list[IndexArray | None]  # by layer; None if no position is recomputed
    is_last_stage: bool
    # By row: the entries that it reads from other sequences. `layout` and `present_lengths` count
    # them; the lengths of a `LayerCache` do not.
    prefix_lengths: IndexArray | int = 0
    draft_table: DraftTable | None = None  # of its cache, if a row has or follows a draft
    draft_counts: IndexArray | int = 0  # by row, as in `Row`
    accepted_counts: IndexArray | int = 0
    is_cancelled: bool = False
    is_outdated: bool = False  # a newer plan has arrived, which may wait for the job's end
    corrupt_layer: int | None = None  # the job ended there, and has no result
    fault: Fault | None = None  # at `corrupt_layer`; None if an earlier job had failed there
    compute_checksums: RowChecksumFunction | None = None
    output_checksums: bytes = b""  # of `activations`, unless this is the last stage
    min_thread_share: float = 1.0  # below 1, later jobs with a share of 1 preempt this one
    token_ids: list[int] = field(default_factory=list)
    logprobs: dict[int, TokenLogprobs] = field(default_factory=dict)  # by index in `token_ids`
    layer_durations_s: list[float] = field(default_factory=list)
    _claim: threading.Lock = field(default_factory=threading.Lock)

    def try_claim(self) -> bool:
        """Claim the job, and return whether that succeeded.

        Only the first caller succeeds: the compute thread, or the node that withdraws it.
        """
        return self._claim.acquire(blocking=False)

    @property
    def is_preemptible(self) -> bool:
        return self.min_thread_share < 1

    @property
    def end_layer(self) -> int:
        return self.microbatch.next_layer + len(self.layers)

    @property
    def known_ends(self) -> IndexArray:
        """By row: the length of its own extent after the job, which excludes a draft."""
        ends: IndexArray = self.layout.start_positions + self.layout.token_counts
        return ends - self.prefix_lengths - self.draft_counts

    def record_drafts(self) -> None:
        """Call this on the event loop, once the job has computed all of its layers."""
        if self.draft_table:
            layer_caches, ends = [layer_cache for _, layer_cache in self.layers], self.known_ends
            for row in np.flatnonzero(self.draft_counts):
                index = int(self.sequence_indexes[row])
                self.draft_table.record_draft(index, int(ends[row]), layer_caches)

    def writes_entries_of(self, microbatch: Microbatch, end_layer: int) -> bool:
        """Return whether this job writes entries that `microbatch` uses before `end_layer`."""
        if end_layer <= self.microbatch.next_layer or self.end_layer <= microbatch.next_layer:
            return False
        starts = {
            row.sequence_id: row.extent_lengths[-1][1] - row.token_count
            for row in self.microbatch.rows
        }
        return any(
            row.sequence_id in starts
            or (row.prefix and any(length > starts.get(key, length) for key, length in row.prefix))
            for row in microbatch.rows
        )


def get_written_segments(job: Job) -> list[CacheSegment]:
    """Return the entries that `job` added, without those that it only recomputed."""
    sequence_ids = [row.sequence_id for row in job.microbatch.rows]
    starts = job.layout.start_positions - job.prefix_lengths - job.accepted_counts
    ends = job.known_ends

    def get_starts(layer: int) -> list[int] | None:
        lengths = job.present_lengths[layer - job.microbatch.next_layer]
        if lengths is None:
            return None
        new_starts: list[int] = np.maximum(lengths - job.prefix_lengths, starts).tolist()
        return new_starts

    segments = []
    for new_starts, layers in groupby(range(job.microbatch.next_layer, job.end_layer), get_starts):
        positions = new_starts or starts.tolist()
        counts = ends - positions
        segment = CacheSegment(list(layers), sequence_ids, positions, counts.tolist())
        segments.append(select_rows(segment, counts > 0) if new_starts else segment)
    return [segment for segment in segments if segment.sequence_ids]


def run_job(job: Job, get_time_s: Callable[[], float], yield_thread: YieldCallback | None) -> None:
    try:
        _run_layers(job, get_time_s, yield_thread)
    except CorruptWeightsError:
        _fail_job(job, Fault.WEIGHTS)
    except CorruptCacheError:
        _fail_job(job, Fault.CACHE)


def _fail_job(job: Job, fault: Fault | None) -> None:
    """End `job` at its present layer. Later jobs may need its entries, so they end there too."""
    offset = len(job.layer_durations_s)
    job.corrupt_layer, job.fault = job.microbatch.next_layer + offset, fault
    job.layers[offset][1].is_corrupt = True


def _encode_checksums(job: Job) -> bytes:
    return job.compute_checksums(job.activations).tobytes() if job.compute_checksums else b""


def _run_layers(
    job: Job, get_time_s: Callable[[], float], yield_thread: YieldCallback | None
) -> None:
    layout = job.layout
    start_s = get_time_s()
    if job.microbatch.next_layer == 0:
        job.activations = job.layers[0][0].embed(np.array(job.microbatch.token_ids, np.int64))
    elif _encode_checksums(job) != job.microbatch.checksums:
        _fail_job(job, Fault.ACTIVATIONS)
        return
    for offset, (layer, cache) in enumerate(job.layers):
        if yield_thread:  # a layer shorter than `YIELD_INTERVAL_S` need not call it
            yield_thread()
        if job.is_cancelled:
            return
        if cache.is_corrupt:
            _fail_job(job, None)
            return
        arguments = (layout, cache.entries, yield_thread, cache.checksums)
        if (lengths := job.present_lengths[offset]) is None:
            job.activations = layer.forward(job.activations, *arguments)
        else:
            # A replay is not committed yet, so it must not replace entries that are.
            slots = layout.token_slots[layout.token_positions < lengths[layout.token_rows]]
            tables = [table for table in (cache.entries, cache.checksums) if table is not None]
            present_rows = [table[slots] for table in tables]
            job.activations = layer.forward(job.activations, *arguments)
            for table, rows in zip(tables, present_rows, strict=True):
                table[slots] = rows
        if offset == len(job.layers) - 1 and job.is_last_stage:
            job.token_ids, job.logprobs = _sample_tokens(job, layer)
        elif offset == len(job.layers) - 1:
            job.output_checksums = _encode_checksums(job)
        end_s = get_time_s()
        job.layer_durations_s.append(end_s - start_s)
        start_s = end_s


def _sample_tokens(job: Job, layer: Layer) -> tuple[list[int], dict[int, TokenLogprobs]]:
    """Sample after each row's last known token, and after each of its draft tokens."""
    offsets: list[int] = []
    parameters: list[SamplingParameters] = []
    token_indexes: list[int] = []
    end = 0
    for row in job.microbatch.rows:
        end += row.token_count
        if row.sampling:
            offsets += range(end - row.sample_count, end)
            parameters += [row.sampling, *(row.draft_sampling or [row.sampling] * row.draft_count)]
            token_indexes += range(row.token_index, row.token_index + row.sample_count)
    if not offsets:
        return [], {}
    return sample_rows(layer, job.activations[offsets], parameters, token_indexes)
