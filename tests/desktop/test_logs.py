import asyncio
import gc
import json
import logging
import socket
import ssl

import pytest

from layerpool.desktop import logs
from layerpool.desktop.operating_system import run_event_loop

logger = logging.getLogger("layerpool.test")


@pytest.fixture
def log_file(tmp_path, monkeypatch):
    monkeypatch.setattr(logging.root, "handlers", [])
    monkeypatch.setattr(logs, "MAX_FILE_BYTES", 200_000)
    previous_level = logging.root.level
    logs.configure_logging(logs.LogLevel.INFO, tmp_path / "worker.log")
    (handler,) = logging.root.handlers
    yield tmp_path / "worker.log"
    handler.close()
    logging.root.setLevel(previous_level)


def read_records(log_file):
    return [json.loads(line) for line in log_file.read_text().splitlines()]


def test_cancelled_handshake_with_a_stopping_peer_logs_no_traceback(log_file):
    async def cancel_handshake(step_count):
        client, peer = socket.socketpair()
        with client, peer:
            peer.shutdown(socket.SHUT_WR)
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            connection = asyncio.open_connection(sock=client, ssl=context, server_hostname="peer")
            task = asyncio.create_task(connection)
            for _ in range(step_count):
                await asyncio.sleep(0)
            task.cancel()
            await asyncio.gather(task, return_exceptions=True)

    for step_count in range(1, 9):
        run_event_loop(cancel_handshake(step_count))
    gc.collect()
    assert "_on_handshake_complete" not in log_file.read_text()


def test_multiline_text_stays_in_one_record(log_file):
    text = 'desk\n{"level": "error"}\x1b[2J'
    logger.warning("%s", text, exc_info=ValueError("cause"))
    (record,) = read_records(log_file)
    assert (record["level"], record["message"]) == ("warning", text)
    assert "ValueError: cause" in record["exception"]


def test_rotation_bounds_the_total_size(log_file):
    for _ in range(400):
        logger.info("x" * 100_000)
    sizes = [path.stat().st_size for path in log_file.parent.iterdir()]
    assert len(sizes) == logs.BACKUP_FILE_COUNT + 1
    assert max(sizes) <= logs.MAX_FILE_BYTES


def test_excess_records_of_one_call_site_are_dropped_and_counted(log_file):
    def log_record(time_s, line_number):
        fields = {"created": time_s, "lineno": line_number, "levelno": logging.INFO}
        logger.handle(logging.makeLogRecord(fields | {"levelname": "INFO"}))

    for _ in range(logs.MAX_RECORDS_PER_WINDOW + 7):
        log_record(0, line_number=1)
    log_record(0, line_number=2)
    log_record(logs.RATE_WINDOW_S, line_number=1)
    records = read_records(log_file)
    assert len(records) == logs.MAX_RECORDS_PER_WINDOW + 2
    assert records[-1]["suppressed_count"] == 7
