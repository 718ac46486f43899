import asyncio
import itertools
from unittest import mock

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from layerpool.transport.frame_reader import (
    MAX_QUEUED_BYTES,
    PAYLOAD_ALIGNMENT_BYTES,
    STAGING_BUFFER_BYTES,
    FrameReader,
)
from layerpool.transport.frames import MAX_PAYLOAD_BYTES, PREFIX, ProtocolError

SIZES = st.integers(1, 20) | st.integers(STAGING_BUFFER_BYTES - 30, 3 * STAGING_BUFFER_BYTES)


def create_reader(transport=None):
    reader = FrameReader()
    reader.connection_made(transport or mock.Mock())
    return reader


def encode_frames(frames):
    return b"".join(PREFIX.pack(*map(len, frame)) + b"".join(frame) for frame in frames)


def feed_bytes(reader, data, part_sizes=(2**20,)):
    offset, sizes = 0, itertools.cycle(part_sizes)
    while offset < len(data):
        buffer = reader.get_buffer(-1)
        part = data[offset : offset + min(len(buffer), next(sizes))]
        buffer[: len(part)] = part
        reader.buffer_updated(len(part))
        offset += len(part)


async def read_all_frames(reader):
    frames = []
    while frame := await reader.read_frame():
        frames.append(tuple(map(bytes, frame)))
    return frames


@settings(deadline=None, max_examples=60)
@given(
    st.lists(st.just((0, 0)) | st.tuples(SIZES, st.just(0) | SIZES), max_size=6),
    st.lists(SIZES, min_size=1, max_size=5),
)
def test_frames_do_not_depend_on_how_the_bytes_are_split(frame_sizes, part_sizes):
    generator = np.random.default_rng(0)
    frames = [tuple(map(generator.bytes, sizes)) for sizes in frame_sizes]
    reader = create_reader()
    feed_bytes(reader, encode_frames(frames), part_sizes)
    reader.eof_received()
    assert asyncio.run(read_all_frames(reader)) == [frame for frame in frames if frame[0]]


async def test_truncated_frame_is_not_delivered():
    reader = create_reader()
    feed_bytes(reader, encode_frames([(b"a", b"b"), (b"c", bytes(100))])[:-1])
    reader.connection_lost(None)
    assert await read_all_frames(reader) == [(b"a", b"b")]


async def test_no_frame_is_delivered_after_an_invalid_prefix():
    reader, data = create_reader(), encode_frames([(b"a", b"")])
    feed_bytes(reader, data + PREFIX.pack(1, MAX_PAYLOAD_BYTES + 1))
    feed_bytes(reader, data)
    assert await reader.read_frame() == (b"a", b"")
    with pytest.raises(ProtocolError):
        await reader.read_frame()


async def test_large_payload_is_aligned():
    reader = create_reader()
    feed_bytes(reader, encode_frames([(b"odd", bytes(2**20))]))
    _, payload = await reader.read_frame()
    assert np.frombuffer(payload, np.uint8).ctypes.data % PAYLOAD_ALIGNMENT_BYTES == 0


@pytest.mark.parametrize("payload_bytes", [0, 2**20])
async def test_reading_pauses_until_the_queue_is_consumed(payload_bytes):
    transport = mock.Mock(is_closing=lambda: False)
    reader = create_reader(transport)
    data, frame_count = encode_frames([(b"a", bytes(payload_bytes))]), 0
    while not transport.pause_reading.called:
        assert frame_count * len(data) <= MAX_QUEUED_BYTES + len(data)
        feed_bytes(reader, data)
        frame_count += 1
    for _ in range(frame_count):
        await reader.read_frame()
    transport.resume_reading.assert_called_once()
