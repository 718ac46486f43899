"""One log line for each request, with its timings. No line has text of a prompt or an answer."""

from __future__ import annotations

import logging
from dataclasses import dataclass

from layerpool.environment import get_time_s
from layerpool.gateway.keys.api_keys import ApiKey, ApiKeys
from layerpool.protocol.requests import GenerationRequest

logger = logging.getLogger("layerpool.requests")


@dataclass(slots=True)
class Attempt:
    """One uninterrupted computation of a request on this gateway. Each resume is another."""

    start_s: float
    start_index: int  # of its first token
    first_token_s: float | None = None
    last_token_s: float = 0.0
    token_count: int = 0
    max_gap_s: float = 0.0

    def record_tokens(self, now_s: float, token_count: int) -> None:
        if self.first_token_s is None:
            self.first_token_s = now_s
        elif now_s - self.last_token_s > self.max_gap_s:
            self.max_gap_s = now_s - self.last_token_s
        self.last_token_s = now_s
        self.token_count += token_count


class RequestLog:
    def __init__(self, api_keys: ApiKeys) -> None:
        self._api_keys = api_keys

    def log_attempt(
        self,
        request: GenerationRequest,
        attempt: Attempt,
        outcome: str,
        cached_token_count: int,
        pipeline_id: int | None,
    ) -> None:
        fields: dict[str, object] = {
            "id": request.request_id,
            "outcome": outcome,
            "key_id": request.api_key_id,
            "key_name": self._api_keys.get_name(request.api_key_id),
            "priority": "batch" if request.is_batch else "interactive",
            "pipeline": pipeline_id,
            "prompt_tokens": len(request.prompt_token_ids),
            "cached_tokens": cached_token_count,
            "resumed_at_token": attempt.start_index or None,
            "generated_tokens": attempt.token_count,
        }
        if (first_token_s := attempt.first_token_s) is not None:
            fields["first_token_s"] = round(first_token_s - attempt.start_s, 3)
            if gap_count := attempt.token_count - 1:
                fields["mean_gap_s"] = round((attempt.last_token_s - first_token_s) / gap_count, 3)
                fields["max_gap_s"] = round(attempt.max_gap_s, 3)
        fields["duration_s"] = round(get_time_s() - attempt.start_s, 3)
        # Admission bounds the rate of these lines, unlike that of refusals.
        logger.info("request", extra={"fields": fields, "is_rate_exempt": True})


def log_refusal(path: str, key: ApiKey | None, status: int, code: str, duration_s: float) -> None:
    fields = {
        "outcome": code,
        "status": status,
        "path": path,
        "key_id": key and key.id,
        "key_name": key and key.name,
        "duration_s": round(duration_s, 3),
    }
    logger.info("request refused", extra={"fields": fields})
