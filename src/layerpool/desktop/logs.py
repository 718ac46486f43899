"""Log output: text on a terminal, JSON lines elsewhere, bounded in size and rate."""

import copy
import json
import logging
import sys
import traceback
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from datetime import UTC, datetime
from enum import StrEnum
from logging.handlers import QueueHandler, QueueListener, RotatingFileHandler
from pathlib import Path
from queue import SimpleQueue

from layerpool.desktop.disk import describe_disk_error
from layerpool.errors import LayerpoolError

MAX_FILE_BYTES = 10_000_000
BACKUP_FILE_COUNT = 4
MAX_FIELD_CHARACTERS = 8000
RATE_WINDOW_S = 10.0
MAX_RECORDS_PER_WINDOW = 500  # for each logging call site
MAX_QUEUED_RECORD_COUNT = 10_000

_QUIET_LOGGERS = ("aiohttp.access", "httpx", "httpx2", "matplotlib", "zeroconf", "filelock")


class LogLevel(StrEnum):
    DEBUG = "debug"
    INFO = "info"
    WARNING = "warning"
    ERROR = "error"


def _get_fields(record: logging.LogRecord) -> dict[str, object]:
    """Return the values that a caller has passed as `extra={"fields": ...}`, unless None."""
    return {key: value for key, value in getattr(record, "fields", {}).items() if value is not None}


class TextFormatter(logging.Formatter):
    def __init__(self) -> None:
        super().__init__("%(asctime)s %(levelname)-7s %(message)s", "%X")

    def formatMessage(self, record: logging.LogRecord) -> str:
        pairs = (f"{key}={json.dumps(value)}" for key, value in _get_fields(record).items())
        return " ".join((super().formatMessage(record), *pairs))


class JsonFormatter(logging.Formatter):
    def format(self, record: logging.LogRecord) -> str:
        fields: dict[str, object] = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "logger": record.name,
            "message": record.getMessage()[:MAX_FIELD_CHARACTERS],
            **_get_fields(record),
        }
        if record.exc_info:
            fields["exception"] = self.formatException(record.exc_info)[-MAX_FIELD_CHARACTERS:]
        if suppressed_count := getattr(record, "suppressed_count", 0):
            fields["suppressed_count"] = suppressed_count
        return json.dumps(fields)


class RateLimitFilter(logging.Filter):
    """Drops a call site's excess records, and sets `suppressed_count` on its next one."""

    def __init__(self) -> None:
        super().__init__()
        self._windows: dict[tuple[str, int], tuple[float, int]] = {}

    def filter(self, record: logging.LogRecord) -> bool:
        if getattr(record, "is_rate_exempt", False):
            return True
        call_site = (record.pathname, record.lineno)
        start_s, record_count = self._windows.get(call_site, (record.created, 0))
        if abs(record.created - start_s) >= RATE_WINDOW_S:
            record.suppressed_count = max(0, record_count - MAX_RECORDS_PER_WINDOW)
            start_s, record_count = record.created, 0
        self._windows[call_site] = (start_s, record_count + 1)
        return record_count < MAX_RECORDS_PER_WINDOW


def _is_reportable(record: logging.LogRecord) -> bool:
    """Return False for a spurious error of the event loop.

    uvloop logs an error if a TLS peer closes just before a write or a cancelled handshake.
    """
    error = record.exc_info[1] if record.exc_info else None
    if isinstance(error, OSError) and record.getMessage().startswith("Future exception was never"):
        frames = traceback.walk_tb(error.__traceback__)
        return not any(frame.f_code.co_name.endswith("_handshake_complete") for frame, _ in frames)
    is_closed_handle = isinstance(error, RuntimeError) and "the handler is closed" in str(error)
    return not (is_closed_handle and record.getMessage().startswith("Fatal error on SSL protocol"))


class _FileHandler(RotatingFileHandler):
    def handleError(self, record: logging.LogRecord) -> None:
        """Write the record to stderr with the cause, instead of a traceback."""
        if isinstance(error := sys.exception(), OSError):
            cause = describe_disk_error(error, Path(self.baseFilename))
            with suppress(OSError):
                print(f"cannot write log file {cause}: {self.format(record)}", file=sys.stderr)
        else:
            super().handleError(record)


def _create_handler(log_file: Path | None) -> logging.Handler:
    if log_file is None:
        return logging.StreamHandler(sys.stderr)
    try:
        log_file.parent.mkdir(parents=True, exist_ok=True)
        return _FileHandler(
            log_file, maxBytes=MAX_FILE_BYTES, backupCount=BACKUP_FILE_COUNT, encoding="utf-8"
        )
    except OSError as error:
        raise LayerpoolError(f"cannot open log file {log_file}: {error.strerror}") from error


def configure_logging(level: LogLevel, log_file: Path | None) -> None:
    handler = _create_handler(log_file)
    if log_file is None and sys.stderr.isatty():
        handler.setFormatter(TextFormatter())
    else:
        handler.setFormatter(JsonFormatter())
    handler.addFilter(RateLimitFilter())
    logging.basicConfig(level=level.upper(), handlers=[handler], force=True)
    logging.getLogger("asyncio").addFilter(_is_reportable)
    for name in _QUIET_LOGGERS:
        logging.getLogger(name).setLevel(logging.WARNING)


class _RecordQueueHandler(QueueHandler):
    def prepare(self, record: logging.LogRecord) -> logging.LogRecord:
        """Format the message like the base class, but keep `exc_info` for `JsonFormatter`."""
        record = copy.copy(record)
        record.msg, record.args = record.getMessage(), None
        return record


@contextmanager
def log_in_background() -> Iterator[None]:
    """Write the log on a thread, so that a hanging disk blocks no caller."""
    root, records = logging.getLogger(), SimpleQueue[logging.LogRecord]()
    queue_handler = _RecordQueueHandler(records)
    queue_handler.addFilter(lambda _: records.qsize() < MAX_QUEUED_RECORD_COUNT)
    handlers, root.handlers = root.handlers, [queue_handler]
    listener = QueueListener(records, *handlers)
    listener.start()
    try:
        yield
    finally:
        root.handlers = handlers
        listener.stop()
