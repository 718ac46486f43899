"""Makes LiteLLM raise an error for a stream that ends without `[DONE]`.

Its default asynchronous transport turns a lost connection into the end of the body, and it then
reports the answer as complete. So each event is followed by an unfinished line that the client's
parser rejects as the last one, and ignores once the next write has finished it.

That transport reads 16 KiB at a time, and discards its unread bytes at a cut. Each event is
therefore padded to a power of two, so that those reads end at an unfinished line too.
"""

from __future__ import annotations

from typing import NamedTuple

from aiohttp import web

from layerpool.gateway.requests.request_store import RequestRecord

CHUNK_BYTES, VALUE_BYTES = 384, 128  # estimates: a chunk's fields, and a token or log probability


class StreamGuard(NamedTuple):
    line_start: bytes  # precedes the padding
    cut_suffix: bytes  # the last bytes of a body that is cut
    line_end: bytes
    block_bytes: int

    def open_line(self, data: bytes = b"") -> bytes:
        data += self.line_start
        padding = b" " * (-(len(data) + len(self.cut_suffix)) % self.block_bytes)
        return data + padding + self.cut_suffix

    def wrap_events(self, data: bytes) -> bytes:
        """`data` must consist of whole events."""
        events = data.split(b"\n\n")[:-1]
        return b"".join(self.open_line(b"%b%b\n\n" % (self.line_end, event)) for event in events)


def select_guard(request: web.Request, record: RequestRecord) -> StreamGuard | None:
    headers = request.headers
    block_bytes = (
        1 << (CHUNK_BYTES + VALUE_BYTES * record.request.values_per_token - 1).bit_length()
    )
    is_asynchronous = headers.get("X-Stainless-Async", "").startswith("async")
    if is_asynchronous and headers.get("X-Stainless-Raw-Response") == "true":
        # The `openai/` provider: a comment that is split inside a character is invalid UTF-8.
        return StreamGuard(b": ", b"\xc2", b"\xa0\n", block_bytes)
    if record.api == "chat" and headers.get("User-Agent", "").startswith("litellm/"):
        # LiteLLM's own parser, as for `hosted_vllm/`, takes any line of valid JSON for a chunk.
        # It also ignores error events. For an SSE parser, this line is an unknown field.
        return StreamGuard(b"", b'{"choices":null}', b".\n", block_bytes)
    return None
