import contextlib

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from layerpool.models.interface import SamplingParameters
from layerpool.protocol.epochs import Stamp
from layerpool.protocol.messages import (
    Assignment,
    CacheSegment,
    CacheUpdate,
    Fence,
    Hello,
    Message,
    Microbatch,
    Revocation,
    Row,
    TrustedCache,
)
from layerpool.protocol.plans import Holding
from layerpool.settings import Address
from layerpool.transport.frames import (
    MAX_HEADER_BYTES,
    MAX_PAYLOAD_BYTES,
    PREFIX,
    ProtocolError,
    decode_header,
    decode_prefix,
    encode_frame,
)

STAMP = Stamp("pool", 1, 2, "désk", 2**62)
FENCE = Fence(Revocation(1, 5), [TrustedCache(1, 2, ((3, 4),))])
MESSAGES = [
    Hello(1, "1.0", "pool", "desk", 5, "control"),
    Microbatch(STAMP, 3, 0, [Row(1, 0, 2, 8, SamplingParameters(-(2**63)), 0)], [5, 6]),
    CacheUpdate(STAMP, [CacheSegment([1], [2], [3], [4])], True),
    Assignment(STAMP, 1, 2, (), (Holding(1),), {"a": Address("h", 1)}, frozenset("a"), FENCE),
]
TAGS = [message_type.__name__ for message_type in Message.__subclasses__()]
VALUES = st.recursive(
    st.none() | st.integers(-(2**63), 2**64 - 1) | st.floats() | st.text() | st.binary(),
    lambda values: st.lists(values) | st.dictionaries(st.text() | st.integers(0, 9), values),
    max_leaves=12,
)
fuzz = settings(max_examples=300, deadline=None, database=None)


def check_header(header):
    """The only permitted outcomes are a message and `ProtocolError`."""
    with contextlib.suppress(ProtocolError):
        assert isinstance(decode_header(header), Message)


@pytest.mark.parametrize("message", MESSAGES)
def test_frame_round_trip(message):
    frame = b"".join(encode_frame(message, [b"abc", memoryview(b"de")]))
    header_bytes, payload_bytes = decode_prefix(frame[: PREFIX.size])
    assert decode_header(frame[PREFIX.size : PREFIX.size + header_bytes]) == message
    assert (payload_bytes, frame[PREFIX.size + header_bytes :]) == (5, b"abcde")


@fuzz
@given(st.binary())
def test_random_bytes(header):
    check_header(header)


@fuzz
@given(st.sampled_from(TAGS), st.lists(VALUES, max_size=8))
def test_known_tag_with_random_fields(tag, fields):
    check_header(msgspec.msgpack.encode([tag, *fields]))


@fuzz
@given(
    st.sampled_from(MESSAGES),
    st.lists(st.tuples(st.integers(0, 200), st.binary(max_size=5)), min_size=1, max_size=4),
)
def test_mutated_header(message, mutations):
    header = bytearray(msgspec.msgpack.encode(message))
    for offset, data in mutations:
        header[offset % len(header) : offset % len(header) + 1] = data
    check_header(bytes(header))


@pytest.mark.parametrize("message", MESSAGES)
def test_every_truncated_header_is_refused(message):
    header = msgspec.msgpack.encode(message)
    for length in range(len(header)):
        with pytest.raises(ProtocolError):
            decode_header(header[:length])


def test_deeply_nested_header_is_refused():
    with pytest.raises(ProtocolError):
        decode_header(b"\x92\xaaLogRequest" + b"\x91" * 1_000_000)


def test_list_length_beyond_the_header_is_refused():
    with pytest.raises(ProtocolError):
        decode_header(b"\x92\xa6Tokens\xdd\xff\xff\xff\xff")


def test_appended_fields_of_a_later_version_are_ignored():
    fields = msgspec.to_builtins(MESSAGES[0])
    assert decode_header(msgspec.msgpack.encode([*fields, "new"])) == MESSAGES[0]


@pytest.mark.parametrize("sizes", [(MAX_HEADER_BYTES + 1, 0), (1, MAX_PAYLOAD_BYTES + 1)])
def test_oversized_frame_is_refused_by_its_prefix(sizes):
    with pytest.raises(ProtocolError, match=str(max(sizes))):
        decode_prefix(PREFIX.pack(*sizes))
