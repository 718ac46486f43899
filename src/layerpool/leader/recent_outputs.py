"""Outputs that no sequence holds, and whose usage a gateway may still be saving. No I/O."""

from __future__ import annotations

from collections import deque

from layerpool.protocol.messages import TokenRun

RETENTION_S = 30.0
"""Exceeds a slow save of usage, plus the time until a leader notices a silent gateway."""
MAX_TOKEN_COUNT = 250_000
OUTPUT_OVERHEAD_TOKEN_COUNT = 50  # for its request id, and the store read that it may cause


class RecentOutputs:
    def __init__(self) -> None:
        self.outputs: deque[TokenRun] = deque()  # oldest first
        self.added_count = 0
        self._times_s: deque[float] = deque()
        self._token_count = 0

    def add_output(self, now_s: float, output: TokenRun) -> None:
        if output.token_ids:
            self.outputs.append(output)
            self._times_s.append(now_s)
            self._token_count += len(output.token_ids) + OUTPUT_OVERHEAD_TOKEN_COUNT
            self.added_count += 1

    def expire_outputs(self, now_s: float) -> None:
        while self.outputs and (
            now_s - self._times_s[0] > RETENTION_S or self._token_count > MAX_TOKEN_COUNT
        ):
            self._times_s.popleft()
            self._token_count -= len(self.outputs.popleft().token_ids) + OUTPUT_OVERHEAD_TOKEN_COUNT
