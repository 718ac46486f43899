"""A worker's part of the pipeline protocol: fencing, routing and execution order. No I/O."""

from __future__ import annotations

import sys
from collections import deque
from collections.abc import Callable
from itertools import groupby
from typing import Protocol

import msgspec
import numpy as np

from layerpool.models.interface import ByteArray, IndexArray, Layer, ModelManifest
from layerpool.protocol import epochs
from layerpool.protocol.epochs import LEADER_LAYER, Stamp, Verdict
from layerpool.protocol.measurements import StageSample
from layerpool.protocol.messages import (
    Assignment,
    CacheSegment,
    CacheUpdate,
    Fence,
    FenceReport,
    LiveSequences,
    Message,
    Microbatch,
    MicrobatchResult,
    PrefixQuery,
    PrefixReport,
    Revocation,
    RouteProgress,
    SequenceLog,
    StageLengths,
)
from layerpool.protocol.plans import Holding, Plan
from layerpool.protocol.routes import Lane, Route, get_route_stages, is_microbatch_void
from layerpool.transport.frames import Buffer
from layerpool.worker.cache.cache_set import CacheSet
from layerpool.worker.cache.paged import CacheInUseError, PagedCache
from layerpool.worker.cache.updates import find_corrupt_layers, read_segments
from layerpool.worker.deferral import SlowdownDetector, defer_prompt_rows
from layerpool.worker.jobs import Fault, Job
from layerpool.worker.route_sharing import RouteSharing
from layerpool.worker.sequence_log import SequenceLogReplica

MAX_QUEUED_MICROBATCH_COUNT = 1024
MAX_SAMPLE_COUNT = 64
MAX_REVOCATION_COUNT = 64

LeaderMessage = Assignment | LiveSequences | PrefixQuery | SequenceLog | Microbatch


class NodePort(Protocol):
    """The effects of a `WorkerNode`. No method may call back into it synchronously."""

    def send_to_leader(self, message: Message) -> None: ...

    def send_microbatch(
        self, node: str, microbatch: Microbatch, activations: ByteArray
    ) -> None: ...

    def start_job(self, job: Job) -> None:
        """Call `run_job` and then `WorkerNode.finish_job`."""

    def publish_entries(self, job: Job) -> None:
        """Send the cache entries that `job` added to the subscribed standbys."""

    def pull_prompt_entries(self) -> None:
        """Pull the cache entries that the prompt route lacks.

        This is called when the route's demand has changed, or its oldest microbatch is blocked.
        """

    def populate_pages(self) -> None:
        """Have the pages of the layers that accept no copies made resident."""

    def handle_assignment(self, is_new_revocation: bool) -> None:
        """Adjust transfers. After a revocation, all cache connections must be opened anew."""

    def handle_memory_fault(self, layer_index: int, fault: Fault) -> None:
        """Record and report `fault`, and load the layer again if it has been discarded."""


class WorkerNode:
    def __init__(
        self,
        pool_id: str,
        name: str,
        incarnation: int,
        manifest: ModelManifest,
        cache: PagedCache,
        port: NodePort,
    ) -> None:
        self.name = name
        self.cache = cache  # of the replicas
        self.caches = CacheSet(cache, self.is_sequence_live)
        self.assignment: Assignment | None = None
        self.plans: tuple[Plan, ...] = ()
        self.holdings: dict[int, Holding] = {}
        self.owned_layers: frozenset[int] = frozenset()
        self.decode_layers: frozenset[int] = frozenset()  # owned on that route, in any live plan
        self.layers: dict[int, Layer] = {}
        self.sequence_log = SequenceLogReplica()
        self.samples: deque[StageSample] = deque(maxlen=MAX_SAMPLE_COUNT)
        self.jobs: list[Job] = []  # handed to the compute thread
        cache.is_in_use = self.caches.prompts.is_in_use = lambda: bool(self.jobs)
        cache.get_accessed_length = self._get_accessed_length
        self.may_compute: Callable[[], bool] = lambda: True  # False after a pause's timeout
        self.rejected_frame_count = 0
        self.needs_fence = False  # as in `WorkerReport`
        self._pool_id = pool_id
        self._incarnation = incarnation
        self._manifest = manifest
        self._port = port
        self._queue: dict[int, tuple[Microbatch, ByteArray]] = {}
        self._blocked_ids: set[int] = set()  # of queued microbatches
        self._forwarded_ids: dict[Lane, dict[int, int]] = {lane: {} for lane in Lane}
        self._sharing = RouteSharing()
        self._slowdown = SlowdownDetector()
        self._deferred_messages: deque[LeaderMessage] = deque()
        # The bases under which this worker's cache may be trusted.
        self._revocations: deque[Revocation] = deque(maxlen=MAX_REVOCATION_COUNT)
        self._live_sequence_ids: set[int] = set()
        self._next_sequence_id = 0
        self._live_sequences: LiveSequences | None = None  # the last since the fence

    @property
    def stamp(self) -> Stamp:
        """Requires an assignment."""
        plan = self.plans[-1]
        return Stamp(self._pool_id, plan.pipeline_id, plan.epoch, self.name, self._incarnation)

    @property
    def oldest_microbatch_id(self) -> int | None:
        running_ids = [job.microbatch.microbatch_id for job in self.jobs]
        return min([*self._queue, *running_ids], default=None)

    @property
    def freed_sequence_count(self) -> int:
        return self._next_sequence_id - len(self._live_sequence_ids)

    @property
    def activation_bytes(self) -> int:
        """Of the microbatches that are queued or running."""
        arrays = [entry[1] for entry in self._queue.values()]
        return sum(array.nbytes for array in arrays + [job.activations for job in self.jobs])

    def list_microbatches(self) -> list[Microbatch]:
        return [entry[0] for entry in self._queue.values()] + [job.microbatch for job in self.jobs]

    def get_progress(self, lane: Lane) -> RouteProgress:
        microbatches = self.list_microbatches()
        oldest_id = min(
            (microbatch.microbatch_id for microbatch in microbatches if microbatch.lane is lane),
            default=None,
        )
        forwarded_ids = dict(self._forwarded_ids[lane])
        return RouteProgress(oldest_id, forwarded_ids, oldest_id in self._blocked_ids)

    @property
    def is_prompt_route_blocked(self) -> bool:
        lanes = (Lane.PROMPT, Lane.SHORT_PROMPT) if self._blocked_ids else ()
        return any(self.get_progress(lane).is_blocked for lane in lanes)

    def list_blocked_layers(self) -> set[int]:
        """Return the layers of the stages at which a microbatch is blocked."""
        microbatches = (self._queue[key][0] for key in self._blocked_ids & self._queue.keys())
        stages = (
            epochs.find_stage(
                self.plans, microbatch.microbatch_id, microbatch.next_layer, microbatch.route
            )
            for microbatch in microbatches
        )
        return {layer for stage in stages if stage for layer in stage.layers}

    def validate_stamp(
        self, stamp: Stamp, layers: list[int], route: Route | None = None
    ) -> Verdict:
        verdict = epochs.validate_stamp(stamp, self._pool_id, self.plans, layers, route)
        self.rejected_frame_count += verdict is Verdict.REJECT
        return verdict

    def is_sequence_live(self, sequence_id: int) -> bool:
        return sequence_id >= self._next_sequence_id or sequence_id in self._live_sequence_ids

    # Messages from coordinators.

    def handle_leader_message(self, message: LeaderMessage) -> None:
        if self.jobs and self.jobs[0].is_cancelled:
            self._deferred_messages.append(message)
        elif isinstance(message, Assignment):
            self._handle_assignment(message)
        elif isinstance(message, Microbatch):
            self.handle_microbatch(message, b"")
        elif self.validate_stamp(message.stamp, [LEADER_LAYER]) is Verdict.ACCEPT:
            if isinstance(message, LiveSequences):
                self._release_sequences(message)
            elif isinstance(message, PrefixQuery):
                self._answer_prefix_query(message)
            else:
                self.sequence_log.apply_update(message)

    def _handle_assignment(self, assignment: Assignment) -> None:
        plan = assignment.live_plans[-1]
        previous = self.plans[-1] if self.plans else None
        if not self._is_newest_assignment(assignment):
            self.rejected_frame_count += 1
            return
        if previous and previous.pipeline_id != plan.pipeline_id:
            previous = None
        is_revocation = previous is None or previous.revocation_epoch != plan.revocation_epoch
        for job in self.jobs:
            job.is_outdated |= previous is None or previous.epoch != plan.epoch
        if is_revocation and self.jobs:
            # A job still writes to the cache, so truncation must wait for its end.
            for job in reversed(self.jobs):  # a job may need the entries of those before it
                job.is_cancelled = True
            self._deferred_messages.append(assignment)
            return
        self.assignment, self.plans = assignment, assignment.live_plans
        self.owned_layers = epochs.get_owned_layers(self.plans, self.name, self._incarnation)
        self.decode_layers = epochs.get_owned_layers(
            self.plans, self.name, self._incarnation, Route.DECODE
        )
        self._sharing.is_decode_owner = bool(self.decode_layers)
        self._sharing.is_throttled = self.name in assignment.degraded_nodes
        self.holdings = {holding.layer: holding for holding in assignment.holdings}
        self._align_layers()
        if not self.jobs:
            self.caches.move_layers()
        if is_revocation:
            self._apply_fence(assignment, previous)
        self.cache.drafts.accept_drafts(assignment.accepted_drafts)
        self._port.handle_assignment(is_revocation)
        if assignment.fence:
            lengths = tuple(map(self._get_stage_lengths, Route))
            self._port.send_to_leader(FenceReport(self.stamp, lengths))
        self._process_queue()
        if previous and plan.min_prompt_microbatch_id > previous.min_prompt_microbatch_id:
            self._free_void_entries()

    def _is_newest_assignment(self, assignment: Assignment) -> bool:
        stamp, plans = assignment.stamp, assignment.live_plans
        if epochs.validate_stamp(stamp, self._pool_id, plans, [LEADER_LAYER]) is not Verdict.ACCEPT:
            return False
        if self.assignment is None:
            return True
        if stamp.pipeline_id != self.assignment.stamp.pipeline_id:
            return assignment.layout_version > self.assignment.layout_version
        if stamp.incarnation == self.assignment.stamp.incarnation:
            current = (self.assignment.stamp.epoch, self.assignment.serial)
            return (stamp.epoch, assignment.serial) >= current
        return plans[-1].revocation_epoch > self.assignment.stamp.epoch

    def _apply_fence(self, assignment: Assignment, previous: Plan | None) -> None:
        fence, self.needs_fence = assignment.fence, False
        if previous is None:
            self._revocations.clear()
            self.sequence_log = SequenceLogReplica()
        if pending_fence := self._select_pending_fence(fence):
            self.caches.truncate_sequences(pending_fence.sequences)
        else:
            self.caches.truncate_sequences([])
            self._revocations.clear()
        plan = assignment.live_plans[-1]
        self._revocations += [fence.base] if fence else []
        self._revocations.append(Revocation(plan.revocation_epoch, plan.leader_incarnation))
        self._live_sequence_ids, self._next_sequence_id, self._live_sequences = set(), 0, None
        self._forwarded_ids = {lane: {} for lane in Lane}

    def _select_pending_fence(self, fence: Fence | None) -> Fence | None:
        """Return the fence that ends the last base that this worker knows, if it knows any.

        The worker wrote nothing under later bases, so their fences would remove committed entries.
        """
        fences = [fence, *reversed(fence.predecessors)] if fence else []
        return next((entry for entry in fences if entry.base in self._revocations), None)

    def _get_stage_lengths(self, route: Route) -> StageLengths:
        """Report by layer: the leader compares each standby with its own layer's entry count."""
        sequence_ids = list(self.cache.indexes | self.caches.prompts.indexes)

        def get_lengths(layer: int) -> list[int]:
            return self.caches.get_lengths(layer, sequence_ids)

        return [
            (max(layers) + 1, dict(zip(sequence_ids, lengths, strict=True)))
            for stage in get_route_stages(self.plans[-1], route)
            if stage.node == self.name
            for lengths, layers in groupby(stage.layers, get_lengths)
        ]

    def _answer_prefix_query(self, query: PrefixQuery) -> None:
        lengths = dict.fromkeys(query.sequence_ids, 0)
        if all(layer in self.cache.layers for layer in query.stage.layers):
            tables = [self.cache.layers[layer].lengths for layer in query.stage.layers]
            for sequence_id in query.sequence_ids:
                if (index := self.cache.indexes.get(sequence_id)) is not None:
                    lengths[sequence_id] = int(min(table[index] for table in tables))
        self._port.send_to_leader(PrefixReport(self.stamp, query.stage, lengths))

    def _get_written_ids(self) -> set[int]:
        return {row.sequence_id for job in self.jobs for row in job.microbatch.rows}

    def _list_read_prefixes(self) -> list[tuple[int, int]]:
        return [part for job in self.jobs for row in job.microbatch.rows for part in row.prefix]

    def _get_accessed_length(self, sequence_id: int) -> int:
        if sequence_id in self._get_written_ids():
            return sys.maxsize
        prefixes = self._list_read_prefixes()
        return max((length for key, length in prefixes if key == sequence_id), default=0)

    def _release_sequences(self, message: LiveSequences) -> None:
        self._live_sequences, self._live_sequence_ids = message, set(message.sequence_ids)
        self._next_sequence_id = message.next_sequence_id
        finished_ids = {key for key in self.cache.indexes if not self.is_sequence_live(key)}
        # A job of a discarded microbatch still writes and checks blocks, so they are freed later.
        busy_ids = self._get_written_ids()
        read_ids = (key for key, _ in self._list_read_prefixes())
        self.cache.release_sequences(sorted(finished_ids.difference(busy_ids, read_ids)))
        max_lengths = message.max_lengths
        self.cache.set_max_lengths(
            {key: length for key, length in max_lengths.items() if key not in busy_ids}
        )
        self.sequence_log.prune_entries(
            lambda key: self.is_sequence_live(key) and key not in max_lengths
        )
        running_ids = (job.microbatch.microbatch_id for job in self.jobs)
        self.caches.release_prompts(message, {*self._queue, *running_ids})
        self._port.pull_prompt_entries()
        if self.caches.movable_layers:
            self._process_queue()

    def _free_void_entries(self) -> None:
        """Void microbatches may have written to sequences that had been freed or truncated."""
        if self._live_sequences:
            self._release_sequences(self._live_sequences)
            self.cache.enforce_max_lengths(self.cache.max_lengths)

    def release_holdings(self, layout_version: int) -> None:
        is_removed = self.assignment and self.assignment.layout_version <= layout_version
        has_entries = any(cache.indexes for cache in self.caches)
        if is_removed and not self.jobs and (self.holdings or has_entries or self._queue):
            self.holdings = {}
            self._align_layers()
            self._queue.clear()
            self._blocked_ids.clear()
            self.caches.truncate_sequences([])
            self.sequence_log = SequenceLogReplica()
            self._port.handle_assignment(is_new_revocation=True)

    def expire_entries(self, keeps_running: bool) -> bool:
        """Free entries without the leader's consent, and return whether there were any.

        With `keeps_running`, the replicas of running sequences and of their prefixes stay.
        """
        message = self._live_sequences
        expired_ids = set(self.cache.indexes)
        if keeps_running:
            expired_ids &= message.max_lengths.keys() - message.pinned_ids if message else set()
        if self.jobs or not (expired_ids or self.caches.prompts.indexes):
            return False
        self._live_sequence_ids -= expired_ids
        self.cache.release_sequences(sorted(expired_ids))
        self._queue.clear()
        self._blocked_ids.clear()
        self.caches.clear_prompts()
        if not keeps_running:
            self.sequence_log = SequenceLogReplica()
        self._port.handle_assignment(is_new_revocation=True)
        return True

    # Weights.

    @property
    def is_stopped(self) -> bool:
        """Whether the pipeline waits for a recovery."""
        return self.assignment is not None and self.assignment.is_stopped

    def needs_weights(self, layer_index: int) -> bool:
        """Return whether the layer's weights belong in memory.

        A stopped pipeline may need the memory of an owned layer's weights for another layer.
        """
        holding = self.holdings.get(layer_index)
        is_computed = layer_index in self.owned_layers and not self.is_stopped
        return holding is not None and (holding.has_weights or is_computed)

    def add_layer(self, layer_index: int, layer: Layer) -> None:
        self.layers[layer_index] = layer
        self._align_layers()
        self._process_queue()

    def evict_layer(self, layer_index: int, keeps_cache: bool = False) -> None:
        """Give up a layer without the leader's consent; it learns of that from the next report."""
        self.layers.pop(layer_index, None)
        if not (keeps_cache and layer_index in self.cache.layers):
            self.caches.remove_layer(layer_index)

    def discard_corrupt_layer(self, layer_index: int, fault: Fault = Fault.WEIGHTS) -> None:
        """Evict a layer whose weights or cache have changed, and report the fault.

        Both go, since the fault may extend to the other.
        """
        self.evict_layer(layer_index)
        self.needs_fence |= layer_index in self.owned_layers
        self._port.handle_memory_fault(layer_index, fault)

    def _align_layers(self) -> None:
        """Drop the weights that are not needed, and assign the layers to the caches.

        The cache of a layer without weights is added by `MemoryGuard`, when it fits.
        """
        self.layers = {key: layer for key, layer in self.layers.items() if self.needs_weights(key)}
        replica_layers = {key for key, holding in self.holdings.items() if holding.has_cache}
        prompt_layers = self.layers.keys() & self.owned_layers - self.decode_layers - replica_layers
        self.caches.assign_layers(replica_layers, prompt_layers, self.layers)

    # Microbatches.

    def handle_microbatch(self, microbatch: Microbatch, payload: Buffer) -> None:
        if self.assignment is None:
            return  # it was sent to this worker's previous process
        verdict = self._validate_microbatch(microbatch)
        if verdict is not Verdict.REJECT and len(self._queue) < MAX_QUEUED_MICROBATCH_COUNT:
            activations = np.frombuffer(payload, np.uint8)
            activations = activations.reshape(-1, self._manifest.activation_bytes)
            self._queue[microbatch.microbatch_id] = (microbatch, activations)
            self._process_queue()

    def finish_job(self, job: Job) -> None:
        self.jobs.remove(job)
        if (layer := job.corrupt_layer) is not None:
            self.needs_fence = True
            cache = self.caches.find_cache(layer)  # a scrubber may have discarded it already
            if job.fault is Fault.ACTIVATIONS:
                self._port.handle_memory_fault(layer, job.fault)
            elif job.fault and cache and cache.layers[layer].is_corrupt:
                self.discard_corrupt_layer(layer, job.fault)
        if job.is_cancelled:
            self._handle_deferred_messages()
        elif is_microbatch_void(self.plans[-1], job.microbatch.microbatch_id, job.microbatch.route):
            self._free_void_entries()
        elif job.corrupt_layer is None:
            self._forward_output(job)
            layout, indexes, ends = job.layout, job.sequence_indexes, job.known_ends
            for _, layer_cache in job.layers:
                layer_cache.lengths[indexes] = np.maximum(layer_cache.lengths[indexes], ends)
            job.record_drafts()
            self.samples.append(
                StageSample(
                    job.microbatch.next_layer,
                    len(layout.token_rows),
                    layout.attended_token_count,
                    job.layer_durations_s,
                )
            )
            self._port.publish_entries(job)
            self.cache.enforce_max_lengths(
                key for row in job.microbatch.rows for key, _ in row.extent_lengths
            )
            queued = [microbatch for microbatch, _ in self._queue.values()]
            self._slowdown.record_job(job)
            self._sharing.record_job(job, queued, self._slowdown.estimate_backlog_s(queued))
        self._process_queue()

    def resume_jobs(self) -> None:
        """Call this when `may_compute` has become True."""
        self._process_queue()

    def withdraw_outdated_jobs(self) -> None:
        """Take back the jobs that have not started, so that the newest plan routes them.

        The last goes first, because a job may need the entries of those before it.
        """
        if not any(job.is_outdated for job in self.jobs):
            return
        while self.jobs and self.jobs[-1].try_claim():
            job = self.jobs.pop()
            job.layers = []  # the compute thread's queue would keep their memory resident
            if not job.is_cancelled:
                self._queue[job.microbatch.microbatch_id] = (job.microbatch, job.activations)
        self._handle_deferred_messages()
        self._process_queue()

    def _handle_deferred_messages(self) -> None:
        messages, self._deferred_messages = self._deferred_messages, deque()
        for message in messages:
            self.handle_leader_message(message)

    def _validate_microbatch(self, microbatch: Microbatch) -> Verdict:
        sender_layer = microbatch.next_layer - (0 if microbatch.is_relayed else 1)
        return self.validate_stamp(microbatch.stamp, [sender_layer], microbatch.route)

    def _get_rank(self, microbatch: Microbatch) -> tuple[bool, int, int, int]:
        """Return the sort key of `microbatch` in the execution order.

        Decodes go first: those of the oldest plan, and then those at the shortest stage.

        Microbatches of one plan pass the same stages, so a short stage cannot starve a long one.
        """
        microbatch_id, layer = microbatch.microbatch_id, microbatch.next_layer
        if microbatch.is_background:
            return True, 0, not microbatch.is_short, microbatch_id
        stage = epochs.find_stage(self.plans, microbatch_id, layer, microbatch.route)
        plan_count = sum(plan.first_microbatch_id <= microbatch_id for plan in self.plans)
        return False, plan_count, stage.end_layer - layer if stage else 0, microbatch_id

    def _process_queue(self) -> None:
        """Relay microbatches whose next layer has moved, and start the first runnable ones."""
        if not self.jobs and self.caches.movable_layers:
            self.caches.move_layers()
            self._port.handle_assignment(is_new_revocation=False)
        if not self._queue:
            return
        microbatches = [microbatch for microbatch, _ in self._queue.values()]
        if self._slowdown.requires_deferral(microbatches + [job.microbatch for job in self.jobs]):
            parts = [part for entry in self._queue.values() for part in defer_prompt_rows(*entry)]
            self._queue = {part[0].microbatch_id: part for part in parts}
            microbatches = [microbatch for microbatch, _ in parts]
        for microbatch in sorted(microbatches, key=self._get_rank):
            microbatch_id, layer = microbatch.microbatch_id, microbatch.next_layer
            verdict = self._validate_microbatch(microbatch)
            if verdict is Verdict.WAIT:
                self._blocked_ids.add(microbatch_id)
                continue
            stage = epochs.find_stage(self.plans, microbatch_id, layer, microbatch.route)
            if verdict is Verdict.ACCEPT and stage and stage.node != self.name:
                relayed = msgspec.structs.replace(microbatch, stamp=self.stamp, is_relayed=True)
                self._port.send_microbatch(stage.node, relayed, self._queue[microbatch_id][1])
            elif verdict is Verdict.ACCEPT and stage:
                if not self.may_compute():
                    continue
                if microbatch.route is Route.PROMPT:
                    self.caches.demand.record_microbatch(microbatch)
                # A job ends where a row exits or the cache changes; the next job continues there.
                exit_layer = min(stage.end_layer, *(row.exit_layer for row in microbatch.rows))
                exit_layer = self.caches.find_run_end(layer, exit_layer)
                end_layer = self._sharing.select_end_layer(microbatch, exit_layer, self.jobs)
                if end_layer is None or self._must_wait_for_jobs(microbatch, end_layer):
                    continue
                if not (job := self._create_job(microbatch_id, end_layer)):
                    self._blocked_ids.add(microbatch_id)
                    continue
                self.jobs.append(job)
                self._port.start_job(job)
            del self._queue[microbatch_id]
            self._blocked_ids.discard(microbatch_id)
        if self.is_prompt_route_blocked:
            self._port.pull_prompt_entries()

    def _must_wait_for_jobs(self, microbatch: Microbatch, end_layer: int) -> bool:
        if self.caches.movable_layers or any(job.is_cancelled for job in self.jobs):
            return True
        if preemptible := next((job for job in self.jobs if job.is_preemptible), None):
            # A resize must wait for that job anyway, so decodes use the spare blocks meanwhile.
            return preemptible.writes_entries_of(microbatch, end_layer)
        return bool(self.jobs) and any(cache.needs_resize for cache in self.caches)

    def _create_job(self, microbatch_id: int, end_layer: int) -> Job | None:
        """Return None while a layer lacks its weights or a row's contiguous prefix."""
        microbatch, activations = self._queue[microbatch_id]
        layer_range = range(microbatch.next_layer, end_layer)
        cache = self.caches.find_cache(microbatch.next_layer) or self.cache
        ready_layers = self.owned_layers.intersection(self.layers, cache.layers)
        if not ready_layers.issuperset(layer_range):
            return None
        rows = microbatch.rows
        draft_counts: IndexArray | int = 0
        accepted_counts: IndexArray | int = 0
        if has_drafts := any(row.draft_count or row.accepted_count for row in rows):
            cache.drafts.accept_drafts(row.accepted_draft for row in rows if row.accepted_count)
            draft_counts = np.array([row.draft_count for row in rows], np.int64)
            accepted_counts = np.array([row.accepted_count for row in rows], np.int64)
        indexes = cache.get_indexes(row.sequence_id for row in rows)
        starts = np.array([row.start_position for row in rows], np.int64)
        layers = [(self.layers[key], cache.layers[key]) for key in layer_range]
        lengths = np.array([layer_cache.lengths[indexes] for _, layer_cache in layers])
        prefixes = [row.prefix for row in rows]
        prefix_lengths: IndexArray | int = 0
        if any(prefixes):
            if not cache.has_prefixes(prefixes, layer_range):
                return None
            prefix_lengths = np.array(
                [sum(length for _, length in prefix) for prefix in prefixes], np.int64
            )
            lengths += prefix_lengths
        for running in self.jobs:
            if running.layers == layers and not running.is_preemptible:  # it ends before this one
                ends = {row.sequence_id: row.known_end for row in running.microbatch.rows}
                lengths = np.maximum(lengths, [ends.get(row.sequence_id, 0) for row in rows])
        if (lengths < starts).any():
            return None
        counts = np.array([row.token_count for row in rows], np.int64)
        if has_drafts and ((lengths > starts + counts - draft_counts) * draft_counts).any():
            return None  # a draft never overwrites an entry that counts
        for resizable_cache in self.caches:
            resizable_cache.resize_memory()
        try:
            layout = cache.create_layout(indexes, starts - prefix_lengths, counts)
        except CacheInUseError:
            return None
        if any(prefixes):
            layout = cache.prepend_prefixes(layout, starts, prefixes)
        has_overlap = (lengths - starts).max(axis=1) > 0
        return Job(
            microbatch,
            layers,
            indexes,
            layout,
            activations,
            [lengths[offset] if flag else None for offset, flag in enumerate(has_overlap)],
            is_last_stage=end_layer == self._manifest.layer_count,
            prefix_lengths=prefix_lengths,
            draft_table=cache.drafts if has_drafts else None,
            draft_counts=draft_counts,
            accepted_counts=accepted_counts,
            min_thread_share=self._sharing.get_min_thread_share(microbatch),
            compute_checksums=cache.compute_checksums,
        )

    def _forward_output(self, job: Job) -> None:
        microbatch_id, route = job.microbatch.microbatch_id, job.microbatch.route
        end_layer = job.end_layer
        rows = [row for row in job.microbatch.rows if row.exit_layer > end_layer]
        stage = epochs.find_stage(self.plans, microbatch_id, end_layer, route) if rows else None
        if stage is None or stage.node != self.name:
            forwarded_ids = self._forwarded_ids[job.microbatch.lane]
            forwarded_ids[end_layer] = max(forwarded_ids.get(end_layer, -1), microbatch_id)
        if not rows:
            logprobs = list(job.logprobs.values())
            result = MicrobatchResult(
                self.stamp,
                microbatch_id,
                end_layer,
                job.token_ids,
                route,
                logprobs,
                job.microbatch.is_split,
                job.microbatch.residence_s,
            )
            self._port.send_to_leader(result)
            return
        activations, checksums = job.activations, np.frombuffer(job.output_checksums, np.uint32)
        if len(rows) < len(job.microbatch.rows):
            continues = [row.exit_layer > end_layer for row in job.microbatch.rows]
            is_forwarded = np.repeat(continues, job.layout.token_counts)
            activations = activations[is_forwarded]
            checksums = checksums[is_forwarded[: len(checksums)]]
        microbatch = msgspec.structs.replace(
            job.microbatch,
            stamp=self.stamp,
            next_layer=end_layer,
            rows=rows,
            token_ids=[],
            is_relayed=False,
            checksums=checksums.tobytes(),
        )
        if stage and stage.node == self.name:  # the job was a slice, or the stage grew meanwhile
            self._queue[microbatch_id] = (microbatch, activations)
        elif stage:
            self._port.send_microbatch(stage.node, microbatch, activations)

    # Replication.

    def validate_follower(self, stamp: Stamp) -> Verdict:
        """Return the verdict on the stamp of a node that follows this worker's cache.

        A node that the leader does not list, such as a revoked one, gets no cache.
        """
        verdict = self.validate_stamp(stamp, [])
        members = self.assignment.member_incarnations if self.assignment else frozenset()
        if verdict is Verdict.ACCEPT and stamp.incarnation not in members:
            return Verdict.WAIT
        return verdict

    def accepts_copies(self, layer: int) -> bool:
        """Return whether the cache of `layer` can store copied entries now.

        A replica waits for its pages to be populated, unless running streams need it.
        """
        if (layer_cache := self.cache.layers.get(layer)) is None:
            return False
        return layer in self.decode_layers or self.cache.is_populated(layer_cache)

    def read_checked_entries(
        self, segments: list[CacheSegment]
    ) -> tuple[list[CacheSegment], list[ByteArray]]:
        """Copy entries as `read_segments` does. A layer with a changed one is discarded first."""
        parts = [read_segments(cache, segments) for cache in self.caches if cache.layers]
        present_segments = [segment for part, _ in parts for segment in part]
        arrays = [array for _, part in parts for array in part]
        function = self.cache.compute_checksums
        if not function or not (layers := find_corrupt_layers(function, present_segments, arrays)):
            return present_segments, arrays
        for layer in sorted(layers):
            self.discard_corrupt_layer(layer, Fault.CACHE)
        return self.read_checked_entries(segments)

    def handle_cache_update(self, update: CacheUpdate, payload: Buffer) -> Verdict:
        """Validate the stamp of `update`, and store its entries if it is accepted.

        A standby that the leader has named needs only a stamp of an unrevoked epoch.
        """
        sources = self.assignment.standby_sources if self.assignment else {}
        layers = {layer for segment in update.segments for layer in segment.layers}
        layers = {layer for layer in layers if sources.get(layer) != update.stamp.node}
        verdict = self.validate_stamp(update.stamp, list(layers))
        if verdict is Verdict.ACCEPT:
            self.caches.apply_update(
                update.segments, payload, self.accepts_copies, self.owned_layers
            )
            self._port.populate_pages()
            if self._blocked_ids and all(job.is_preemptible for job in self.jobs):
                self._process_queue()
        return verdict
