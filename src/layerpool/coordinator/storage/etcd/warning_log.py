"""Limits the rate of the warnings that retry loops repeat."""

from __future__ import annotations

import logging
import time

WARNING_INTERVAL_S = 60.0

logger = logging.getLogger(__package__)


class WarningLog:
    def __init__(self) -> None:
        self._warning_times_s: dict[str, float] = {}

    def log_warning(self, message: str) -> None:
        """Repeat each message once in `WARNING_INTERVAL_S`."""
        now_s = time.monotonic()
        self._warning_times_s = {
            text: time_s
            for text, time_s in self._warning_times_s.items()
            if now_s - time_s < WARNING_INTERVAL_S
        }
        if message not in self._warning_times_s:
            logger.warning("%s", message)
            self._warning_times_s[message] = now_s

    def reset_intervals(self) -> None:
        self._warning_times_s.clear()
