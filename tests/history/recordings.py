"""Records a coordinator's history second by second, on clocks that a test controls."""

import sqlite3

from layerpool.history.query import COPY_DELAY_S, read_range
from layerpool.history.recorder import HistoryRecorder, Observation
from layerpool.history.tables import SCHEMA, apply_changes, read_changes, read_sequences
from layerpool.protocol.history import Measures

START_S = 1_800_000_000  # a multiple of every step


class Recording:
    def __init__(self, name="coordinator-0", connection=None, start_s=START_S):
        self.name, self.unix_time_s, self.boot_time_s = name, start_s, 0
        self.recorder = HistoryRecorder()
        self.connection = connection or sqlite3.connect(":memory:")
        self.connection.executescript(SCHEMA)

    def record_seconds(self, count, conditions=(), occurrences=(), **measures):
        for _ in range(count):
            self.skip_seconds(1)
            observation = Observation(
                self.name, self.unix_time_s, Measures(**measures), conditions, occurrences
            )
            changes = self.recorder.record_observation(self.boot_time_s, observation)
            apply_changes(self.connection, [changes])

    def skip_seconds(self, count):
        self.unix_time_s += count
        self.boot_time_s += count

    def restart_after(self, duration_s):
        self.skip_seconds(duration_s)
        self.recorder = HistoryRecorder()

    def pull_page(self, source):
        reply = read_changes(source.connection, read_sequences(self.connection))
        apply_changes(self.connection, reply.changes)
        return reply.has_more

    def pull_all(self, source):
        while self.pull_page(source):
            pass

    def read_range(self, duration_s, end_s=None):
        return read_range(self.connection, self.unix_time_s + COPY_DELAY_S, duration_s, end_s)

    def list_events(self, duration_s):
        """Times are relative to `START_S`."""
        return [
            (x.kind, x.subject, x.start_unix_time_s - START_S, x.end_unix_time_s - START_S)
            for x in self.read_range(duration_s).events
        ]

    def count_tokens(self, duration_s):
        return sum(point.token_count for point in self.read_range(duration_s).points)
