"""Tells a second process with a worker's credentials from a restart of that worker."""

from __future__ import annotations

from typing import NamedTuple

from layerpool.environment import get_time_s

CONFIRMATION_DELAY_S = 1.0  # within which the last reports of a dead process have arrived
EXPIRY_S = 10.0  # a refused worker retries within 3 s
CLONE_REMEDY = (
    "On the desktop with the cloned disk, run `layerpool worker --join TOKEN` with a new token, "
    "and with a --name of its own if it has that option."
)


class Claim(NamedTuple):
    host: str
    first_refusal_s: float
    last_refusal_s: float


class NameClaims:
    """The processes that were refused because one session has their name."""

    def __init__(self) -> None:
        self._claims: dict[int, Claim] = {}  # by incarnation

    def record_refusal(self, incarnation: int, host: str) -> None:
        now_s = get_time_s()
        self._claims = self._select_current_claims()
        previous = self._claims.get(incarnation)
        first_refusal_s = previous.first_refusal_s if previous else now_s
        self._claims[incarnation] = Claim(host, first_refusal_s, now_s)

    def find_clones(self, last_report_s: float) -> dict[int, str]:
        """Return the host of each process beside which the session has continued to report."""
        return {
            incarnation: claim.host
            for incarnation, claim in self._select_current_claims().items()
            if last_report_s > claim.first_refusal_s + CONFIRMATION_DELAY_S
        }

    def _select_current_claims(self) -> dict[int, Claim]:
        oldest_s = get_time_s() - EXPIRY_S
        return {
            key: claim for key, claim in self._claims.items() if claim.last_refusal_s > oldest_s
        }
