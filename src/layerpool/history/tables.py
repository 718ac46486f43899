"""The SQLite tables of the history: rows, their replication and their eviction. All calls block."""

from __future__ import annotations

import sqlite3
from collections.abc import Sequence
from typing import Any, get_args

import msgspec
from msgspec.structs import astuple, replace

from layerpool.protocol.history import (
    Event,
    EventKind,
    HistoryReply,
    Measures,
    Run,
    RunChanges,
    Sample,
)

HISTORY_DURATION_S = 7 * 86400
RETENTIONS_S = {1: 7200, 10: HISTORY_DURATION_S, 60: HISTORY_DURATION_S, 600: HISTORY_DURATION_S}
"""By resolution. The coarse samples bound the rows that a query of a long range reads."""
MAX_EVENT_COUNT = 30_000  # of each kind
MAX_REPLY_SAMPLE_COUNT = 500

_MEASURE_TYPES = {
    field.name: "REAL" if field.type is float else "INT"
    for field in msgspec.structs.fields(Measures)
}
SCHEMA = f"""
CREATE TABLE IF NOT EXISTS runs (
    run_id INTEGER PRIMARY KEY, sequence INT, coordinator TEXT, start_reason TEXT,
    start_s INT, end_s INT
);
CREATE TABLE IF NOT EXISTS samples (
    run_id INT, sequence INT, resolution_s INT, start_s INT,
    {", ".join(f"{name} {column_type}" for name, column_type in _MEASURE_TYPES.items())},
    PRIMARY KEY (resolution_s, start_s, run_id)
) WITHOUT ROWID;
CREATE INDEX IF NOT EXISTS samples_by_sequence ON samples (run_id, sequence);
CREATE TABLE IF NOT EXISTS events (
    run_id INT, sequence INT, event_id INT, kind TEXT, subject TEXT, detail TEXT, value INT,
    start_s REAL, end_s REAL, UNIQUE (run_id, event_id)
);
CREATE INDEX IF NOT EXISTS events_by_sequence ON events (run_id, sequence);
CREATE INDEX IF NOT EXISTS events_by_time ON events (kind, end_s, start_s, run_id);
"""


def decode_run(row: Sequence[Any]) -> Run:
    return msgspec.convert(row, Run)


def decode_sample(row: Sequence[Any]) -> Sample:
    return msgspec.convert((*row[1:4], row[4:]), Sample)


def decode_event(row: Sequence[Any]) -> Event:
    return msgspec.convert(row[1:], Event)


def list_runs(connection: sqlite3.Connection) -> list[Run]:
    return [decode_run(row) for row in connection.execute("SELECT * FROM runs ORDER BY start_s")]


def read_sequences(connection: sqlite3.Connection) -> dict[int, int]:
    rows = connection.execute("SELECT run_id, sequence FROM runs")
    return msgspec.convert(dict(rows), dict[int, int])


def apply_changes(connection: sqlite3.Connection, changes: Sequence[RunChanges]) -> None:
    """Ignore rows that are known, and changes that would leave a gap in their run's sequence."""
    for change in changes:
        run_id = change.run.run_id
        row = connection.execute("SELECT sequence FROM runs WHERE run_id = ?", [run_id]).fetchone()
        known_sequence = msgspec.convert(row[0], int) if row else 0
        if not change.after_sequence <= known_sequence < change.run.sequence:
            continue
        samples = [sample for sample in change.samples if sample.sequence > known_sequence]
        events = [event for event in change.events if event.sequence > known_sequence]
        replace_rows(connection, "runs", [astuple(change.run)])
        replace_rows(
            connection,
            "samples",
            [(run_id, *astuple(sample)[:3], *astuple(sample.measures)) for sample in samples],
        )
        replace_rows(connection, "events", [(run_id, *astuple(event)) for event in events])


def replace_rows(connection: sqlite3.Connection, table: str, rows: Sequence[Sequence[Any]]) -> None:
    if rows:
        placeholders = ",".join("?" * len(rows[0]))
        connection.executemany(f"REPLACE INTO {table} VALUES ({placeholders})", rows)


def read_changes(connection: sqlite3.Connection, sequences: dict[int, int]) -> HistoryReply:
    """Return one page of what a copy with `sequences` lacks, beginning with the newest runs."""
    changes: list[RunChanges] = []
    remaining_count = MAX_REPLY_SAMPLE_COUNT
    for run in reversed(list_runs(connection)):
        after_sequence = sequences.get(run.run_id, 0)
        if run.sequence <= after_sequence:
            continue
        if remaining_count <= 0:
            break
        row = connection.execute(
            "SELECT sequence FROM samples WHERE run_id = ? AND sequence > ? "
            "ORDER BY sequence LIMIT 1 OFFSET ?",
            [run.run_id, after_sequence, remaining_count],
        ).fetchone()
        sequence = min(row[0], run.sequence) if row else run.sequence
        condition = "WHERE run_id = ? AND sequence > ? AND sequence <= ?"
        bounds = run.run_id, after_sequence, sequence
        samples = connection.execute(f"SELECT * FROM samples {condition}", bounds).fetchall()
        events = connection.execute(f"SELECT * FROM events {condition}", bounds).fetchall()
        changes.append(
            RunChanges(
                replace(run, sequence=sequence),
                after_sequence,
                list(map(decode_sample, samples)),
                list(map(decode_event, events)),
            )
        )
        remaining_count -= max(len(samples), 1)
    return HistoryReply(changes, has_more=remaining_count <= 0)


def evict_rows(connection: sqlite3.Connection, now_s: float) -> None:
    """Delete a sample only when its resolution is full, so that a wrong clock erases nothing."""
    for resolution_s, retention_s in RETENTIONS_S.items():
        [time_count] = connection.execute(
            "SELECT COUNT(DISTINCT start_s) FROM samples WHERE resolution_s = ?", [resolution_s]
        ).fetchone()
        if (excess_count := time_count - retention_s // resolution_s) > 0:
            connection.execute(
                "DELETE FROM samples WHERE resolution_s = ?1 AND start_s IN ("
                "SELECT DISTINCT start_s FROM samples WHERE resolution_s = ?1 "
                "AND ABS(start_s + ?1 - ?2) >= ?3 ORDER BY start_s LIMIT ?4)",
                [resolution_s, now_s, retention_s, excess_count],
            )
    connection.execute(
        "DELETE FROM runs WHERE end_s < (SELECT MIN(start_s) FROM samples WHERE resolution_s = 10) "
        "AND run_id NOT IN (SELECT DISTINCT run_id FROM samples)"
    )
    connection.execute(
        "DELETE FROM events WHERE run_id NOT IN (SELECT run_id FROM runs) "
        "OR end_s < (SELECT MIN(start_s) FROM samples WHERE resolution_s = 10)"
    )
    for kind in get_args(EventKind):
        connection.execute(
            "DELETE FROM events WHERE rowid IN (SELECT rowid FROM events WHERE kind = ? "
            "ORDER BY end_s DESC LIMIT -1 OFFSET ?)",
            [kind, MAX_EVENT_COUNT],
        )
