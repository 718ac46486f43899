import tracemalloc
from unittest import mock

import numpy as np

from layerpool.leader.sequence_log import SequenceLogWriter
from layerpool.protocol.epochs import Stamp
from layerpool.protocol.messages import MAX_SEQUENCE_COUNT, LogEntry, Revocation, SequenceLog
from layerpool.transport.frames import MAX_HEADER_BYTES, encode_frame
from layerpool.worker.cache.paged import PagedCache
from layerpool.worker.sequence_log import SequenceLogReplica
from tests.scheduler.pipeline import Pipeline, start_streams


def test_cache_accepts_new_sequences_before_the_finished_ones_are_freed():
    cache = PagedCache(8, 16, 2**26)
    cache.add_layer(0)

    def get_slots(sequence_ids, token_count=1):
        indexes = cache.get_indexes(sequence_ids)
        cache.layers[0].lengths[indexes] += 1
        counts = np.full_like(indexes, token_count)
        return cache.create_layout(indexes, np.zeros_like(indexes), counts).token_slots.tolist()

    count = MAX_SEQUENCE_COUNT + 100
    slots = get_slots(range(MAX_SEQUENCE_COUNT)) + get_slots(range(MAX_SEQUENCE_COUNT, count))
    assert cache.count_entries(0) == count
    assert len({*slots, *get_slots([count], 100)}) == count + 100
    assert get_slots(range(count)) == slots
    cache.add_layer(1)
    cache.release_sequences(list(range(count + 1)))
    assert cache.used_block_count == cache.count_entries(0) == 0


def test_sequence_log_fits_in_a_frame_and_catches_up():
    pipeline, replica, stamp = Pipeline(), SequenceLogReplica(), Stamp("pool", 0, 1, "c0", 1)
    sequences = start_streams(pipeline, 8, max_tokens=1000)
    writer = SequenceLogWriter(pipeline.scheduler)

    def update_replica():
        for _, update in writer.create_updates(stamp, Revocation(1, 1), ["holder"], True):
            replica.apply_update(update)
        replica.prune_entries(pipeline.scheduler.admitted.__contains__)
        return replica.export_log(stamp)

    for sequence in sequences:
        sequence.output_token_ids += [100_000] * 900_000
        pipeline.scheduler._table.changed_sequences.add(sequence)
        size_bytes = len(encode_frame(update_replica())[0])
        assert size_bytes < MAX_HEADER_BYTES
    for sequence in sequences[:-1]:
        pipeline.scheduler.discard_request(pipeline.now_s, sequence.request_id)
    (entry,) = update_replica().entries
    assert entry.token_ids == sequences[-1].output_token_ids


def test_sequence_log_keeps_a_token_in_a_few_bytes():
    replica, stamp, token_count = SequenceLogReplica(), Stamp("pool", 0, 1, "c0", 1), 100_000
    tracemalloc.start()
    try:
        entry = LogEntry(mock.Mock(sequence_id=1), "request", 0, list(range(token_count)))
        replica.apply_update(SequenceLog(stamp, Revocation(1, 1), 1, [entry]))
        del entry
        assert tracemalloc.get_traced_memory()[0] < 8 * token_count
    finally:
        tracemalloc.stop()
    assert replica.export_log(stamp).entries[0].token_ids == list(range(token_count))
