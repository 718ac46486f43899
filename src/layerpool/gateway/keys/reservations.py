"""The stored format of the tokens that a key's unfinished requests may still use."""

from __future__ import annotations

import msgspec

from layerpool.store.interface import Entry

RESERVATION_PREFIX = "token-reservations/v2/"  # followed by the key id


class Reservation(msgspec.Struct, frozen=True, array_like=True):
    token_count: int  # the prompt and `max_tokens`, less the request's stored usage
    gateway_id: str | None  # of the process that runs the request; None if it is interrupted
    model_hash: int = 0  # the request runs and resumes only while the pool serves that model
    is_released: bool = False  # by another gateway, to which the process seemed to have died

    @property
    def is_running(self) -> bool:
        return self.gateway_id is not None and not self.is_released


def decode_reservations(entry: Entry | None) -> dict[str, Reservation]:
    """Return the reservations by request id."""
    return msgspec.json.decode(entry.value, type=dict[str, Reservation]) if entry else {}
