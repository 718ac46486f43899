"""The stored format of the tokens that a key's unfinished requests may still use."""

from __future__ import annotations

from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from layerpool.environment import get_random
from layerpool.store.interface import Entry

RESERVATION_PREFIX = "token-reservations/v2/"  # followed by the key id
MERGED_ID_PREFIX = "merged-"  # of a reservation for many interrupted requests; it expires like one


class Reservation(msgspec.Struct, frozen=True, array_like=True):
    token_count: int  # the prompt and `max_tokens`, less the request's stored usage
    gateway_id: str | None  # of the process that runs the request; None if it is interrupted
    model_hash: int = 0  # the request runs and resumes only while the pool serves that model
    is_released: bool = False  # by another gateway, to which the process seemed to have died
    other_gateway_ids: tuple[str, ...] = ()  # of further processes that run it
    is_resumed: bool = False  # on a further gateway; a frozen process then does not keep it

    @property
    def is_running(self) -> bool:
        return self.gateway_id is not None and not self.is_released

    @property
    def running_gateway_ids(self) -> tuple[str, ...]:
        if self.gateway_id is None or self.is_released:
            return ()
        return (self.gateway_id, *self.other_gateway_ids)

    def assign_gateways(self, gateway_ids: Sequence[str]) -> Reservation:
        """Return a copy that `gateway_ids` run. It is interrupted if they are empty."""
        owner_id = gateway_ids[0] if gateway_ids else None
        other_ids = tuple(gateway_ids[1:])
        return replace(self, gateway_id=owner_id, is_released=False, other_gateway_ids=other_ids)

    def release_gateways(self, gateway_ids: set[str]) -> Reservation:
        if remaining_ids := [x for x in self.running_gateway_ids if x not in gateway_ids]:
            return self.assign_gateways(remaining_ids)
        if self.is_running:
            return replace(self, is_released=True, other_gateway_ids=())
        return self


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
