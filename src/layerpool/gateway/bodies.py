"""Reads JSON request bodies within bounded memory and event-loop time (journal/request-bodies.md).

Bodies above `SMALL_BODY_BYTES` wait for a share of a byte budget before they are read, and are
decoded one at a time. Smaller ones cost about as much as the HTTP request itself, and never wait.
"""

from __future__ import annotations

import asyncio
import codecs
import contextlib
from collections import Counter
from collections.abc import AsyncIterator
from decimal import Decimal
from typing import Any, TypeVar

import msgspec
import numpy as np
from aiohttp import hdrs, web

from layerpool.environment import get_time_s
from layerpool.gateway.http import ApiError, ParameterError, convert_fields
from layerpool.gateway.keys.authentication import API_KEY, renew_authentication
from layerpool.models.exact_json import parse_number

MAX_BODY_BYTES = 4 * 2**20
MAX_STRUCTURE_COUNT = 131_072  # arrays, objects and object members; each decodes to about 100 bytes
MAX_FLOAT_COUNT = 32_768  # numbers with a fraction or an exponent; each takes up to 2 µs
MAX_NESTING_DEPTH = 200  # the code that walks a body takes up to three of 1,000 frames for a level
SMALL_BODY_BYTES = 16 * 2**10
KEY_BUDGET_BYTES = 2 * MAX_BODY_BYTES  # so that the slow uploads of one key delay no other key
TOTAL_BUDGET_BYTES = 8 * MAX_BODY_BYTES
BODY_TIMEOUT_S = 60.0

_STRUCTURE_CHARACTERS = b"[{:"
_DEPTH_STEPS = bytes.maketrans(b"[{]}", b"\x01\x01\xff\xff")  # as signed bytes
_OTHER_BYTES = bytes(set(range(256)) - set(b"[{]}"))

T = TypeVar("T")


class BodyBudget:
    """The large bodies that one gateway holds."""

    def __init__(self) -> None:
        self._reserved_bytes: Counter[str] = Counter()
        self._key_queues: dict[str, asyncio.Lock] = {}
        self._total_queue = asyncio.Lock()
        self._released = asyncio.Event()
        self._decoder_lock = asyncio.Lock()

    @contextlib.asynccontextmanager
    async def reserve_bytes(self, key_id: str, size_bytes: int) -> AsyncIterator[None]:
        """Serve each key's requests in arrival order, and the keys in turn."""
        async with self._key_queues.setdefault(key_id, asyncio.Lock()):
            while self._reserved_bytes[key_id] + size_bytes > KEY_BUDGET_BYTES:
                await self._released.wait()
            async with self._total_queue:
                while self._reserved_bytes.total() + size_bytes > TOTAL_BUDGET_BYTES:
                    await self._released.wait()
                self._reserved_bytes[key_id] += size_bytes
        try:
            yield
        finally:
            self._reserved_bytes[key_id] -= size_bytes
            self._released.set()
            self._released.clear()

    async def decode_body(self, body: bytes) -> dict[str, Any]:
        """Decode `body`, then idle for as long, which leaves half of the loop's time to others."""
        async with self._decoder_lock:
            start_s = get_time_s()
            try:
                return decode_object(body)
            finally:
                await asyncio.sleep(get_time_s() - start_s)


BODY_BUDGET = web.AppKey("body_budget", BodyBudget)


@contextlib.asynccontextmanager
async def reserve_body(request: web.Request) -> AsyncIterator[None]:
    """Enclose `read_json_object` and everything that keeps the decoded body in memory."""
    size_bytes = request.content_length
    if size_bytes is None or hdrs.CONTENT_ENCODING in request.headers:
        size_bytes = MAX_BODY_BYTES
    _check_size(size_bytes)
    if size_bytes <= SMALL_BODY_BYTES:
        yield
    else:
        async with request.app[BODY_BUDGET].reserve_bytes(request[API_KEY].id, size_bytes):
            yield


async def read_json_object(request: web.Request) -> dict[str, Any]:
    # `request.read` would keep the bytes until the response ends.
    chunks, size_bytes = [], 0
    try:
        async with asyncio.timeout(BODY_TIMEOUT_S):
            while chunk := await request.content.readany():
                size_bytes += len(chunk)
                _check_size(size_bytes)
                chunks.append(chunk)
    except TimeoutError:
        raise ApiError(408, "timeout", f"body: incomplete after {BODY_TIMEOUT_S:g} s") from None
    except web.RequestPayloadError as error:
        raise ParameterError("body", f"not a JSON object: {error}", "invalid_json") from None
    await renew_authentication(request)
    body = b"".join(chunks).removeprefix(codecs.BOM_UTF8)
    if size_bytes <= SMALL_BODY_BYTES:
        return decode_object(body)
    return await request.app[BODY_BUDGET].decode_body(body)


async def read_struct(request: web.Request, body_type: type[T]) -> T:
    """Read a body whose validated form is small."""
    async with reserve_body(request):
        return convert_fields(await read_json_object(request), body_type)


def _check_size(size_bytes: int) -> None:
    if size_bytes > MAX_BODY_BYTES:
        raise ParameterError("body", f"larger than {MAX_BODY_BYTES} bytes", "request_too_large")


def decode_object(body: bytes) -> dict[str, Any]:
    if len(body) > MAX_STRUCTURE_COUNT and count_structures(body) > MAX_STRUCTURE_COUNT:
        problem = f"has more than {MAX_STRUCTURE_COUNT} arrays, objects and object members"
        raise ParameterError("body", problem, "request_too_large")
    if body.count(b"[") + body.count(b"{") > MAX_NESTING_DEPTH < _measure_depth(body):
        problem = f"has more than {MAX_NESTING_DEPTH} levels of arrays and objects"
        raise ParameterError("body", problem, "request_too_large")
    float_count = 0

    def parse_float(text: str) -> float | Decimal:
        nonlocal float_count
        float_count += 1
        if float_count > MAX_FLOAT_COUNT:
            problem = f"has more than {MAX_FLOAT_COUNT} numbers with a fraction or an exponent"
            raise ParameterError("body", problem, "request_too_large")
        return parse_number(text)

    try:
        return msgspec.json.Decoder(dict[str, Any], float_hook=parse_float).decode(body)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise ParameterError("body", f"not a JSON object: {error}", "invalid_json") from None


def count_structures(document: bytes) -> int:
    """Count the arrays, objects and object members of a JSON document without decoding it."""
    return sum(map(_remove_strings(document).count, _STRUCTURE_CHARACTERS))


def _measure_depth(document: bytes) -> int:
    """Return the deepest nesting of a JSON document without decoding it."""
    brackets = np.frombuffer(
        _remove_strings(document).translate(_DEPTH_STEPS, _OTHER_BYTES), np.int8
    )
    return int(brackets.cumsum(dtype=np.int32).max(initial=0))


def _remove_strings(document: bytes) -> bytes:
    without_escapes = document.replace(b"\\\\", b"  ").replace(b'\\"', b"  ")
    characters = np.frombuffer(without_escapes, np.uint8)
    return characters[~np.logical_xor.accumulate(characters == ord('"'))].tobytes()
