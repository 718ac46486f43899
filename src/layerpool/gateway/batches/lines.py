"""Splits an input file into lines, and validates everything but their request bodies. No I/O."""

from __future__ import annotations

import codecs
import contextlib
import hashlib
import io
import json
import re
from typing import Annotated, Literal, NamedTuple

import msgspec

from layerpool.gateway.batches.layout import API_BY_ENDPOINT
from layerpool.gateway.bodies import MAX_BODY_BYTES
from layerpool.gateway.http import ParameterError

MAX_LINE_COUNT = 50_000
MAX_FILE_BYTES = 200 * 2**20
MAX_CUSTOM_ID_LENGTH = 512

_STRING_OR_BRACKET_PATTERN = re.compile(r'"(?:[^"\\]++|\\.)*+"|[][{}]')
_ARCHIVE_SIGNATURES = b"PK\x03\x04", b"\xd0\xcf\x11\xe0", b"\x1f\x8b"  # zip and xlsx, xls, gzip


class Line(NamedTuple):
    line_index: int  # among the lines that are not blank
    number: int  # as an editor shows it; 0 if the stored line is damaged
    text: str
    custom_id: str = ""  # only a running batch sets these two, for an intact line
    prompt_digest: str | None = None


class Envelope(msgspec.Struct):
    custom_id: Annotated[str, msgspec.Meta(min_length=1, max_length=MAX_CUSTOM_ID_LENGTH)]
    url: str
    body: msgspec.Raw
    method: Literal["POST"] = "POST"


class _NewEnvelope(Envelope, forbid_unknown_fields=True):
    """That of an upload. A file from an earlier release can have further fields."""


class _StreamField(msgspec.Struct):
    stream: object = None


class _PromptFields(msgspec.Struct):
    """Without the other parameters, which a user may correct on every line before a retry."""

    prompt: object = None
    messages: object = None
    instructions: object = None
    input: object = None


class LineError(ParameterError):
    def __init__(self, number: int, problem: str, code: str = "invalid_line") -> None:
        super().__init__("file", f"line {number}: {problem}", code)


class LineSplitter:
    """Reads UTF-8, UTF-16 or UTF-32, with any line ending."""

    def __init__(self, max_line_bytes: float = MAX_BODY_BYTES) -> None:
        self.line_count = 0
        self._max_line_bytes = max_line_bytes
        self._number = 1  # of the incomplete line
        self._decoder: io.IncrementalNewlineDecoder | None = None
        self._pieces: list[str] = []
        self._length = 0  # of `_pieces`

    def split_data(self, data: bytes) -> list[Line]:
        """Return the lines that `data` completes.

        Empty `data` ends the file. The first call needs 4 bytes, unless the file has fewer.
        """
        if self._decoder is None:
            if data.startswith(_ARCHIVE_SIGNATURES):
                problem = "is a workbook or an archive; save it as text, or extract it"
                raise ParameterError("file", problem, "invalid_file_format")
            decoder = codecs.getincrementaldecoder(json.detect_encoding(data))("surrogateescape")
            self._decoder = io.IncrementalNewlineDecoder(decoder, translate=True)
        try:
            text = self._decoder.decode(data, final=not data)
        except UnicodeDecodeError as error:
            problem = f"this line or a later one is not valid {error.encoding}: {error.reason}"
            raise LineError(self._number, problem) from None
        *texts, rest = (text if data else text + "\n").split("\n")
        if texts:
            texts[0], self._pieces, self._length = "".join([*self._pieces, texts[0]]), [], 0
        lines = [line for line in map(self._create_line, texts) if line]
        self._pieces.append(rest)
        self._length += len(rest)
        _check_line_size(self._number, self._length, self._max_line_bytes)
        return lines

    def _create_line(self, text: str) -> Line | None:
        self._number += 1
        # Concatenated files have several byte order marks, and Windows' `copy` appends Ctrl-Z.
        # A spreadsheet writes a separator for each empty column.
        text = text.strip().lstrip("\ufeff").rstrip("\x1a,;")
        if text.startswith('"') and text.endswith('"'):  # a spreadsheet quotes the cell
            text = text[1:-1].replace('""', '"')
        if not text:
            return None
        self.line_count += 1
        return Line(self.line_count - 1, self._number - 1, text)


class FileValidator:
    """Raises `ParameterError` at the first fault of an upload."""

    def __init__(self) -> None:
        self.endpoint = ""
        self.custom_id_bytes = 0
        self.content_hash = hashlib.blake2b(digest_size=16)
        self._splitter = LineSplitter()
        self._numbers: dict[bytes, int] = {}  # of the lines, by the digest of their `custom_id`

    @property
    def line_count(self) -> int:
        return self._splitter.line_count

    def validate_data(self, data: bytes) -> None:
        """Validate the lines that `data` completes. `data` is as for `LineSplitter.split_data`."""
        self.content_hash.update(data)
        for line in self._splitter.split_data(data):
            self._validate_line(line)
        if not (data or self.line_count):
            raise ParameterError("file", "has no request", "empty_file")

    def _validate_line(self, line: Line) -> None:
        if line.line_index >= MAX_LINE_COUNT:
            problem = f"the file has more than {MAX_LINE_COUNT} requests; split it"
            raise LineError(line.number, problem, "too_many_lines")
        envelope = parse_envelope(line, _NewEnvelope)
        self.endpoint = self.endpoint or envelope.url
        if envelope.url not in API_BY_ENDPOINT:
            problem = f"url is {envelope.url[:100]!r}; expected one of {', '.join(API_BY_ENDPOINT)}"
            raise LineError(line.number, problem, "invalid_url")
        if envelope.url != self.endpoint:
            problem = f"url is {envelope.url!r}, but the earlier lines have {self.endpoint!r}"
            raise LineError(line.number, problem, "invalid_url")
        try:
            is_streamed = msgspec.json.decode(envelope.body, type=_StreamField).stream
        except (msgspec.DecodeError, RecursionError) as error:
            raise LineError(line.number, f"body: {error}") from None
        if is_streamed:
            raise LineError(line.number, "body.stream must be false or absent in a batch")
        self.custom_id_bytes += len(custom_id := envelope.custom_id.encode())
        digest = hashlib.blake2b(custom_id, digest_size=16).digest()
        if (number := self._numbers.setdefault(digest, line.number)) != line.number:
            problem = f"custom_id {envelope.custom_id[:100]!r} is also that of line {number}"
            raise LineError(line.number, problem, "duplicate_custom_id")


def parse_envelope(line: Line, envelope_type: type[Envelope] = Envelope) -> Envelope:
    try:
        data = line.text.encode()
    except UnicodeEncodeError as error:
        problem = f"character {error.start + 1} is not valid UTF-8; save the file as UTF-8"
        raise LineError(line.number, problem) from None
    _check_line_size(line.number, len(data))
    try:
        return msgspec.json.decode(data, type=envelope_type)
    except (msgspec.DecodeError, RecursionError) as error:
        expected = (
            "each line must be one JSON object with custom_id, url and body, "
            "and the request's parameters belong in body"
        )
        raise LineError(line.number, f"{str(error)[:200]}; {expected}") from None


def label_line(line: Line, envelope: Envelope) -> Line:
    """Add `custom_id`, and `prompt_digest` unless the body is invalid."""
    digest = None
    with contextlib.suppress(msgspec.DecodeError, RecursionError):
        fields = msgspec.json.decode(envelope.body, type=_PromptFields)
        digest = hashlib.blake2b(
            msgspec.json.encode(fields, order="sorted"), digest_size=8
        ).hexdigest()
    return line._replace(custom_id=envelope.custom_id, prompt_digest=digest)


def read_custom_id(line: Line) -> str:
    """Return the id of a line that an upload has accepted, also near the recursion limit."""
    with contextlib.suppress(LineError):
        return parse_envelope(line).custom_id
    pieces, start, depth = [], 0, 0
    for match in _STRING_OR_BRACKET_PATTERN.finditer(line.text):
        if match[0] in "[{" and (depth := depth + 1) == 2:
            pieces.append(line.text[start : match.end()])
        elif match[0] in "]}" and (depth := depth - 1) == 1:
            start = match.start()
    return parse_envelope(line._replace(text="".join([*pieces, line.text[start:]]))).custom_id


def _check_line_size(number: int, size_bytes: int, max_bytes: float = MAX_BODY_BYTES) -> None:
    if size_bytes > max_bytes:
        raise LineError(number, f"larger than {max_bytes} bytes", "request_too_large")
