"""Makes LiteLLM raise an error for a stream that ends without its last event.

Its default asynchronous transport turns a lost connection into the end of the body, and it then
reports the answer as complete. So each event is followed by an unfinished line that the client's
parser rejects as the last one, and ignores once the next write has finished it.

That transport reads 16 KiB at a time, and discards its unread bytes at a cut. Each event is
therefore padded to a power of two, so that those reads end at an unfinished line too.
"""

from __future__ import annotations

import re

from aiohttp import web

from layerpool.gateway.requests.records import RequestRecord

CHUNK_BYTES, VALUE_BYTES = 384, 128  # estimates: a chunk's fields, and a token or log probability

_EVENT_END = b"\n\n"
_EVENT_BOUNDARY = re.compile(rb"(?<=\n\n)")
_DONE_EVENT = b"data: [DONE]\n\n"
_LAST_EVENT_STARTS = (
    _DONE_EVENT,
    *(b"event: response.%b\n" % name for name in (b"completed", b"incomplete", b"cancelled")),
)
_CLOSING_CHUNK = re.compile(rb'"finish_reason":"|"choices":\[\]')  # strings have escaped quotes


class StreamGuard:
    """Rewrites the body of one stream."""

    def __init__(
        self, line_start: bytes, cut_suffix: bytes, line_end: bytes, block_bytes: int
    ) -> None:
        self._line_start = line_start  # precedes the padding
        self._cut_suffix = cut_suffix  # the last bytes of a body that is cut
        self._line_end = line_end
        self._block_bytes = block_bytes
        self._event_bytes = 0  # since the last unfinished line
        self._is_last_event = False

    def open_line(self) -> bytes:
        size = self._event_bytes + len(self._line_start) + len(self._cut_suffix)
        self._event_bytes = 0
        return self._line_start + b" " * (-size % self._block_bytes) + self._cut_suffix

    def wrap_events(self, data: bytes) -> bytes:
        """`data` may start and end inside an event."""
        return b"".join(self._wrap_event(part) for part in _EVENT_BOUNDARY.split(data) if part)

    def _wrap_event(self, part: bytes) -> bytes:
        self._is_last_event |= part.startswith(_LAST_EVENT_STARTS)
        if self._event_bytes == 0:
            part = self._line_end + part
        self._event_bytes += len(part)
        is_followed = part.endswith(_EVENT_END) and not self._is_last_event
        return part + self.open_line() if is_followed else part


class _DeferringGuard(StreamGuard):
    """Defers the chunks with a `finish_reason` or the usage until `[DONE]`.

    After a `finish_reason`, LiteLLM's own chat parser ends the stream at the first line that is
    not a chunk, such as a finished guard line or a keep-alive.
    """

    def __init__(self, block_bytes: int) -> None:
        super().__init__(b"", b'{"choices":null}', b".\n", block_bytes)
        self._deferred_chunks: list[bytes] = []

    def _wrap_event(self, part: bytes) -> bytes:
        if _CLOSING_CHUNK.search(part):
            self._deferred_chunks.append(part)
            return b""
        if part == _DONE_EVENT:
            return b"".join([self._line_end, *self._deferred_chunks, part])
        return super()._wrap_event(part)


def select_guard(request: web.Request, record: RequestRecord) -> StreamGuard | None:
    headers = request.headers
    block_bytes = (
        1 << (CHUNK_BYTES + VALUE_BYTES * record.request.values_per_token - 1).bit_length()
    )
    # LiteLLM's own parsers take any line of valid JSON for an event, and ignore error events. For
    # an SSE parser, their guard lines are unknown fields.
    has_own_parser = headers.get("User-Agent", "").startswith("litellm/")
    if record.api == "response":
        suffix = rb'{"response":{"id":"\ud800"}}'  # LiteLLM fails to encode this id as UTF-8
        return StreamGuard(b"", suffix, b".\n", block_bytes) if has_own_parser else None
    is_asynchronous = headers.get("X-Stainless-Async", "").startswith("async")
    if is_asynchronous and headers.get("X-Stainless-Raw-Response") == "true":
        # The `openai/` provider: a comment that is split inside a character is invalid UTF-8.
        return StreamGuard(b": ", b"\xc2", b"\xa0\n", block_bytes)
    return _DeferringGuard(block_bytes) if record.api == "chat" and has_own_parser else None
