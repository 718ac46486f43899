"""The stored format of the tokens that a key's unfinished requests may still use."""

from __future__ import annotations

import msgspec

from layerpool.environment import get_random
from layerpool.store.interface import Entry

RESERVATION_PREFIX = "token-reservations/v2/"  # followed by the key id
MERGED_ID_PREFIX = "merged-"  # of a reservation for many interrupted requests; it expires like one


class Reservation(msgspec.Struct, frozen=True, array_like=True):
    token_count: int  # the prompt and `max_tokens`, less the request's stored usage
    gateway_id: str | None  # of the process that runs the request; None if it is interrupted
    model_hash: int = 0  # the request runs and resumes only while the pool serves that model
    is_released: bool = False  # by another gateway, to which the process seemed to have died
    is_shared: bool = False  # two gateways have run it at once, so it may run without an owner

    @property
    def is_running(self) -> bool:
        return self.gateway_id is not None and not self.is_released


def merge_reservations(
    reservations: dict[str, Reservation], model_hash: int, retained_count: int
) -> dict[str, Reservation]:
    """Replace the interrupted ones of `model_hash`, except the newest `retained_count`, by one.

    A merged request that resumes or is released still counts there, which only lowers later limits.
    """
    request_ids = [
        name
        for name, item in reservations.items()
        if (item.gateway_id, item.model_hash) == (None, model_hash)
        and not name.startswith(MERGED_ID_PREFIX)
    ]
    if len(request_ids) < 2 * retained_count:
        return reservations
    merged = dict(reservations)
    token_count = sum(merged.pop(name).token_count for name in request_ids[:-retained_count])
    merged_id = MERGED_ID_PREFIX + get_random().randbytes(16).hex()
    return merged | {merged_id: Reservation(token_count, None, model_hash)}


def decode_reservations(entry: Entry | None) -> dict[str, Reservation]:
    """Return the reservations by request id."""
    return msgspec.json.decode(entry.value, type=dict[str, Reservation]) if entry else {}
