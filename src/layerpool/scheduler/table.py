"""The life of a pipeline's sequences: attachment, admission, loss of cache and removal."""

from __future__ import annotations

import math
from collections.abc import Callable

import numpy as np

from layerpool.models.interface import ModelManifest
from layerpool.protocol.messages import LogEntry, StageLengths
from layerpool.protocol.requests import GenerationRequest
from layerpool.scheduler.growth import GrowthPredictor
from layerpool.scheduler.prefixes import PrefixCache
from layerpool.scheduler.queues import SequenceQueues
from layerpool.scheduler.sequences import Sequence
from layerpool.scheduler.states import ReaderState, SequenceState

DETACHED_GRACE_S = 5.0
ADOPTED_GRACE_S = 20.0


class SequenceTable:
    """Keeps the queues and the prefix cache consistent with each sequence's state."""

    def __init__(
        self, manifest: ModelManifest, queues: SequenceQueues, reuses_prefixes: bool
    ) -> None:
        self.sequences: dict[str, Sequence] = {}  # by request id
        self.admitted: dict[int, Sequence] = {}  # by sequence id, oldest first
        self.changed_sequences: set[Sequence] = set()  # drained by the sequence log
        self.next_sequence_id = 1
        self.awaits_fence = False  # rows were discarded, and `rewind_sequences` will requeue them
        self.queues = queues
        self.prefixes = PrefixCache(manifest.max_context_tokens, reuses_prefixes)
        self.growth = GrowthPredictor(self.admitted, self.prefixes, manifest.max_context_tokens)
        self._layer_count = manifest.layer_count

    # Readers.

    def attach_request(
        self, now_s: float, request: GenerationRequest, known_token_ids: list[int]
    ) -> Sequence:
        sequence = self.sequences.get(request.request_id)
        if sequence is None:
            sequence = Sequence(request.request_id, None, [])
            self.sequences[request.request_id] = sequence
        is_unclaimed = sequence.reader is ReaderState.UNCLAIMED
        self.queues.dequeue_sequence(sequence)
        sequence.attach_reader(request)
        sequence.turn_start_s = now_s
        if new_token_ids := known_token_ids[len(sequence.output_token_ids) :]:
            sequence.output_token_ids += new_token_ids
            sequence.pending_token_id = None
        if is_unclaimed and not sequence.has_started:
            sequence.arrival_s = now_s
        if not sequence.is_admitted:
            self.prefixes.match_prefix(sequence)
        elif is_unclaimed:
            self.prefixes.index_adopted_sequence(sequence)
        if sequence.has_started or is_unclaimed:
            self.queues.waiting.assign_priority(sequence)
        self.queues.enqueue_sequence(now_s, sequence)
        return sequence

    def detach_request(self, now_s: float, request_id: str, is_gateway_lost: bool) -> None:
        if sequence := self.sequences.get(request_id):
            grace_s = ADOPTED_GRACE_S if is_gateway_lost else DETACHED_GRACE_S
            sequence.detach_reader(now_s + grace_s)
            self.queues.dequeue_sequence(sequence)

    def adopt_sequences(self, now_s: float, entries: list[LogEntry]) -> None:
        ranked_entries = enumerate(entries, -len(entries))
        for rank, entry in sorted(ranked_entries, key=lambda item: item[1].cache.sequence_id):
            if previous := self.sequences.get(entry.request_id):
                self.remove_sequence(now_s, previous)
            sequence = Sequence(
                entry.request_id,
                None,
                list(entry.token_ids),
                sequence_id=entry.cache.sequence_id,
                last_microbatch_id=rank,
                written_length=math.inf,
                expiry_s=now_s + ADOPTED_GRACE_S,
                cached_token_count=entry.cached_token_count,
                adopted_api_key_id=entry.api_key_id,
            )
            sequence.enter_state(SequenceState.DECODE_ROUTE)
            sequence.set_prefix(entry.prefix)
            offset, cache = sequence.prefix_length, entry.cache
            sequence.committed_length = sequence.issued_length = offset + cache.committed_length
            sequence.retained_lengths = tuple(
                (end_layer, offset + length) for end_layer, length in cache.retained_lengths
            )
            self.prefixes.add_sequence(now_s, sequence)
            self.sequences[entry.request_id] = self.admitted[sequence.sequence_id] = sequence

    def remove_expired_sequences(self, now_s: float) -> None:
        for sequence in list(self.sequences.values()):
            if now_s >= sequence.expiry_s:
                self.remove_sequence(now_s, sequence)

    def expire_revoked_keys(self, is_key_revoked: Callable[[str], bool]) -> None:
        for sequence in self.sequences.values():
            if sequence.is_detached and is_key_revoked(sequence.api_key_id):
                sequence.detach_reader(expiry_s=-math.inf)
        self.prefixes.expire_revoked_extents(is_key_revoked)

    # Cache.

    def admit_sequence(self, now_s: float, sequence: Sequence) -> None:
        self.queues.waiting.record_admission(sequence)
        sequence.enter_state(SequenceState.DECODE_ROUTE)
        sequence.sequence_id, sequence.turn_start_s = self.next_sequence_id, now_s
        self.next_sequence_id += 1
        if sequence.cached_token_count is None:
            sequence.cached_token_count = 0 if sequence.output_token_ids else sequence.prefix_length
        elif not sequence.output_token_ids:
            sequence.cached_token_count = min(sequence.cached_token_count, sequence.prefix_length)
        self.admitted[sequence.sequence_id] = sequence
        self.queues.prefilling[sequence] = now_s
        self.prefixes.add_sequence(now_s, sequence)

    def readmit_sequence(self, now_s: float, sequence: Sequence) -> None:
        """Take the cache of `sequence`, and make it wait for admission again."""
        self.queues.dequeue_sequence(sequence)
        del self.admitted[sequence.sequence_id]
        self.changed_sequences.add(sequence)
        self.prefixes.release_sequence(now_s, sequence)
        sequence.set_prefix(())
        sequence.unpinned_token_count = sequence.fenced_length = sequence.written_length = 0
        sequence.sequence_id = sequence.committed_length = sequence.issued_length = 0
        sequence.retained_lengths, sequence.turn_start_s = (), now_s
        sequence.enter_state(SequenceState.WAITING)
        if sequence.has_started:
            self.queues.waiting.assign_priority(sequence)
        self.queues.enqueue_sequence(now_s, sequence)

    def remove_sequence(self, now_s: float, sequence: Sequence) -> None:
        self.queues.dequeue_sequence(sequence)
        if sequence.is_admitted:
            del self.admitted[sequence.sequence_id]
            self.prefixes.release_sequence(now_s, sequence)
            self.growth.record_end(sequence)
        del self.sequences[sequence.request_id]
        sequence.enter_state(SequenceState.ENDED)

    def complete_handover(self, now_s: float, sequence: Sequence, length: int) -> None:
        """Give the decode route a sequence of which all its stages have `length` entries."""
        if length != sequence.committed_length:
            sequence.committed_length = sequence.issued_length = length
            self.changed_sequences.add(sequence)
        self.prefixes.publish_blocks(sequence)
        if sequence.is_interrupted:
            self.readmit_sequence(now_s, sequence)
        else:
            sequence.enter_state(SequenceState.DECODE_ROUTE)
            self.queues.enqueue_sequence(now_s, sequence)

    def count_trusted_entries(self) -> list[int]:
        differences = np.zeros(self._layer_count + 1, np.int64)
        committed_count = self.prefixes.finished_token_count
        for sequence in self.admitted.values():
            committed_count += sequence.committed_length - sequence.prefix_length
            start_layer = 0
            for end_layer, length in sequence.retained_lengths:
                if (extra_count := length - sequence.committed_length) > 0:
                    differences[start_layer] += extra_count
                    differences[end_layer] -= extra_count
                start_layer = end_layer
        counts: list[int] = (np.cumsum(differences)[:-1] + committed_count).tolist()
        return counts

    # Revocation.

    def discard_issued_rows(self) -> None:
        self.awaits_fence = True
        for sequence in self.admitted.values():
            sequence.issued_length = sequence.committed_length

    def interrupt_prompts(self, now_s: float) -> None:
        """Start the handover of each sequence on the prompt route, which has been revoked."""
        handovers = self.queues.handovers
        handovers.shorten_timeouts(now_s)
        for sequence in self.admitted.values():
            if sequence.needs_handover and sequence not in handovers.entries:
                sequence.enter_state(SequenceState.INTERRUPTED)
                sequence.issued_length = sequence.committed_length
                self.queues.enqueue_sequence(now_s, sequence)

    def rewind_sequences(
        self, now_s: float, decode_lengths: StageLengths, prompt_lengths: StageLengths
    ) -> None:
        self.awaits_fence = False
        self.prefixes.truncate_lost_blocks(
            lambda key: min((lengths.get(key, 0) for _, lengths in decode_lengths), default=0)
        )
        # The stream that has waited longest goes first, which shortens the longest pause.
        for sequence in sorted(
            self.admitted.values(), key=lambda sequence: sequence.last_microbatch_id
        ):
            sequence_id = sequence.sequence_id
            if not self.prefixes.is_prefix_complete(sequence.prefix):
                self.readmit_sequence(now_s, sequence)
                continue
            self.queues.dequeue_sequence(sequence)
            sequence.rewind_cache(
                [(end_layer, lengths.get(sequence_id, 0)) for end_layer, lengths in decode_lengths],
                min((lengths.get(sequence_id, 0) for _, lengths in prompt_lengths), default=0),
            )
            if sequence.request and sequence.has_started:
                self.queues.waiting.assign_priority(sequence)
            self.queues.enqueue_sequence(now_s, sequence)
        self.changed_sequences.update(self.admitted.values())
