"""The store keys that the ledger writes, and the encodings of their values."""

from __future__ import annotations

import functools
import math
import operator
from collections.abc import Collection
from datetime import UTC, datetime

import msgspec
from msgspec.structs import astuple, replace

from layerpool.protocol.ledger import STARTED_PHASES, Chunk, RequestPhase, RequestState, Usage
from layerpool.store.interface import SpaceClaims

STATE_FORMAT_VERSION = 1
RECORD_PART_BYTES = 2**16
DAY_S = 86400

HEAD_KEY = "ledger/head"
ACTIVE_PREFIX = "ledger/active/"  # the states that a new ledger loads
INACTIVE_PREFIX = "ledger/inactive/"
CONTENT_PREFIX = "ledger/content/"
EXPIRY_PREFIX = "ledger/expiry/"  # an index without values, in the order of `activity_s`
SPACE_PREFIX = "ledger/space/"  # followed by the id of each key that has requests
TOTAL_USAGE_PREFIX = "usage/"
DAILY_USAGE_PREFIX = "daily-usage/"  # followed by the day, so that the oldest entries sort first

_STATE_DECODER = msgspec.msgpack.Decoder(RequestState)
_CHUNK_DECODER = msgspec.msgpack.Decoder(Chunk)


class Head(msgspec.Struct, frozen=True, kw_only=True):
    """Each commit replaces this value, on condition of its revision. That orders all commits."""

    format_version: int = 1
    commit_id: str = ""
    model_id: str = ""  # empty if unknown
    uptime_s: float = 0.0  # in which a ledger has run
    serving_s: float = 0.0  # in which the pool could also generate tokens
    is_restored: bool = False  # from a backup, and its streams may still have reservations
    day_index: int = 0  # to which usage is charged
    clock_day_index: int = 0  # of the pool's wall clock, when it was last read

    def follow_clock(self, clock_day_index: int) -> Head:
        """Return the head at that day of the wall clock. Only an advance of it begins a day.

        So a clock that is set back reopens no day, and one that was ahead delays no later day.
        """
        day_index = clock_day_index if clock_day_index > self.clock_day_index else self.day_index
        return replace(self, day_index=day_index, clock_day_index=clock_day_index)


class _StoredSpace(msgspec.Struct, kw_only=True):
    format_version: int = 1
    claims: SpaceClaims


class _StoredUsage(msgspec.Struct, kw_only=True):
    format_version: int = 1
    counters: dict[str, int] = {}


def is_active(state: RequestState) -> bool:
    """Return whether the request holds a slot or tokens, or has keys that must be deleted."""
    return state.phase in (*STARTED_PHASES, RequestPhase.INTERRUPTED, RequestPhase.DELETED)


def get_state_key(request_id: str, state: RequestState) -> str:
    return (ACTIVE_PREFIX if is_active(state) else INACTIVE_PREFIX) + request_id


def get_expiry_prefix(is_background: bool) -> str:
    return EXPIRY_PREFIX + ("background/" if is_background else "interactive/")


def list_expiry_keys(request_id: str, state: RequestState) -> list[str]:
    """Return the request's key in the expiry index, or no key while it cannot expire."""
    if state.is_batch_line or state.phase in (*STARTED_PHASES, RequestPhase.DELETED):
        return []
    return [f"{get_expiry_prefix(state.is_background)}{int(state.activity_s):012d}/{request_id}"]


def get_expiry_range_prefix(store_key: str) -> str:
    """Return the prefix of the index keys within the same 1,000 s as `store_key`."""
    return store_key.rpartition("/")[0][:-3]


def parse_expiry_key(store_key: str) -> tuple[int, str]:
    """Return the time of the last activity and the request id."""
    activity_s, request_id = store_key.split("/")[-2:]
    return int(activity_s), request_id


def get_content_prefix(request_id: str) -> str:
    return f"{CONTENT_PREFIX}{request_id}/"


def count_content_keys(store_keys: Collection[str]) -> tuple[int, int]:
    """Return the number of record parts and of chunks among one request's content keys."""
    record_count = sum(store_key.split("/")[-2] == "record" for store_key in store_keys)
    return record_count, len(store_keys) - record_count


def get_record_key(request_id: str, part_index: int) -> str:
    return f"{get_content_prefix(request_id)}record/{part_index}"


def get_chunk_key(request_id: str, chunk_index: int) -> str:
    return f"{get_content_prefix(request_id)}output/{chunk_index}"


def list_content_keys(request_id: str, state: RequestState) -> list[str]:
    record_keys = [get_record_key(request_id, index) for index in range(state.record_part_count)]
    return record_keys + [get_chunk_key(request_id, index) for index in range(state.chunk_count)]


def count_record_parts(record: bytes) -> int:
    return math.ceil(len(record) / RECORD_PART_BYTES)


def split_record(request_id: str, record: bytes) -> dict[str, bytes]:
    """Return the parts of an encoded record by store key."""
    return {
        get_record_key(request_id, index): record[start : start + RECORD_PART_BYTES]
        for index, start in enumerate(range(0, len(record), RECORD_PART_BYTES))
    }


def decode_head(value: bytes) -> Head:
    return msgspec.msgpack.decode(value, type=Head)


def decode_state(value: bytes) -> RequestState:
    state = _STATE_DECODER.decode(value)
    if not state.charged_day_index:
        return state
    charge = Usage(*map(operator.sub, astuple(state.charged_usage), astuple(state.settled_usage)))
    charges = {state.charged_day_index: charge}
    return replace(state, daily_charges=charges, charged_day_index=0, settled_usage=Usage())


def decode_chunk(value: bytes) -> Chunk:
    return _CHUNK_DECODER.decode(value)


def format_day(day_index: int) -> str:
    return datetime.fromtimestamp(day_index * DAY_S, UTC).date().isoformat()


@functools.lru_cache
def get_daily_usage_prefix(day_index: int) -> str:
    return f"{DAILY_USAGE_PREFIX}{format_day(day_index)}/"


def encode_space_claims(claims: SpaceClaims) -> bytes:
    return msgspec.msgpack.encode(_StoredSpace(claims=claims))


def decode_space_claims(value: bytes) -> SpaceClaims:
    return msgspec.msgpack.decode(value, type=_StoredSpace).claims


def encode_usage(usage: Usage) -> bytes:
    return msgspec.json.encode(_StoredUsage(counters=msgspec.structs.asdict(usage)))


def decode_usage(value: bytes) -> Usage:
    return Usage(**msgspec.json.decode(value, type=_StoredUsage).counters)
