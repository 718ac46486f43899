"""The interactive requests of one gateway that wait for their first token."""

from __future__ import annotations

from collections import Counter
from collections.abc import Sized
from typing import NamedTuple

from layerpool.environment import get_time_s
from layerpool.protocol.requests import GenerationRequest
from layerpool.protocol.status import FirstTokenWait


class _Wait(NamedTuple):
    start_s: float
    key_id: str
    token_ids: Sized


class FirstTokenWaits:
    """It reads each stream's output when it is asked, so a token costs nothing here."""

    def __init__(self) -> None:
        self._waits: dict[str, _Wait] = {}  # by request id, oldest first

    def add_request(self, request: GenerationRequest, token_ids: Sized) -> None:
        if not (request.is_batch or token_ids):
            self._waits[request.request_id] = _Wait(get_time_s(), request.api_key_id, token_ids)

    def remove_request(self, request_id: str) -> None:
        self._waits.pop(request_id, None)

    def summarize_waits(self) -> FirstTokenWait:
        self._waits = {key: wait for key, wait in self._waits.items() if not wait.token_ids}
        oldest = next(iter(self._waits.values()), None)
        return FirstTokenWait(len(self._waits), get_time_s() - oldest.start_s if oldest else 0.0)

    def count_by_key(self) -> Counter[str]:
        return Counter(wait.key_id for wait in self._waits.values() if not wait.token_ids)
