"""The maximum of a value over a sliding window of time."""

from __future__ import annotations

from collections import deque


class WindowMaximum:
    def __init__(self, duration_s: float) -> None:
        self._duration_s = duration_s
        self._entries: deque[tuple[float, float]] = deque()  # times, and descending values

    @property
    def value(self) -> float:
        """0 before the first value."""
        return self._entries[0][1] if self._entries else 0.0

    def record_value(self, now_s: float, value: float) -> float:
        """Return the new maximum."""
        while self._entries and self._entries[-1][1] <= value:
            self._entries.pop()
        self._entries.append((now_s, value))
        while self._entries[0][0] < now_s - self._duration_s:
            self._entries.popleft()
        return self.value
