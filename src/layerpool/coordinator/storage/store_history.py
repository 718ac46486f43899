"""The generations that a store has had (journal/store-generation.md).

Two copies of a store can count to the same number, so generations are not compared by number. A
store is current only while its history contains each generation that a node has witnessed.
"""

from __future__ import annotations

import hmac
from collections.abc import Iterable

import msgspec

from layerpool.security.files import Document, decode_document
from layerpool.store.interface import Store

HISTORY_KEY = "security/history"
MAX_TIMELINE_COUNT = 4096
SIGNATURE_BYTES = 32


class Generation(msgspec.Struct, frozen=True, order=True, array_like=True):
    era: int
    number: int
    timeline_id: str
    last_change: tuple[int, str] = (0, "")  # as in `StoreHistory`
    revoked_token_ids: tuple[str, ...] = ()


class StoreHistory(Document):
    """An era contains all generations of all earlier eras. Only an operator starts one."""

    era: int = 0  # the Unix time of its start in ms, or more if an earlier era has a later time
    # The last generation number of each coordinator process in this era, in ascending order.
    timelines: dict[str, int] = msgspec.field(default_factory=dict)
    missing_generation: Generation | None = None  # witnessed, but not in this history
    # The number and timeline of the last generation that followed a request or a change of access.
    last_change: tuple[int, str] = (0, "")
    revoked_token_ids: tuple[str, ...] = ()  # of coordinators, for one that has no quorum

    @property
    def generation(self) -> Generation:
        timeline_id, number = next(reversed(self.timelines.items()), ("", 0))
        return Generation(self.era, number, timeline_id, self.last_change, self.revoked_token_ids)

    def has_generation(self, generation: Generation) -> bool:
        """Return whether this history contains `generation`.

        That includes a copy that was only started, if this store has changes that it lacks.
        """
        if generation.era != self.era:
            return generation.era < self.era
        number, timeline_id = generation.number, generation.timeline_id
        if generation.last_change != self.last_change:
            number, timeline_id = generation.last_change
        return number <= self.timelines.get(timeline_id, 0)

    def raise_generation(
        self, timeline_id: str, has_changes: bool = True, revoked_token_ids: Iterable[str] = ()
    ) -> StoreHistory:
        """Return this history with one more generation.

        `timeline_id` must be unique to the calling process.
        """
        number = self.generation.number + 1
        others = [item for item in self.timelines.items() if item[0] != timeline_id]
        return StoreHistory(
            self.era,
            dict([*others, (timeline_id, number)][-MAX_TIMELINE_COUNT:]),
            last_change=(number, timeline_id) if has_changes else self.last_change,
            revoked_token_ids=tuple(sorted({*self.revoked_token_ids, *revoked_token_ids})),
        )

    def start_era(self, unix_time_s: float) -> StoreHistory:
        """Return the empty history of a later era.

        The time orders two restores of one backup, which know nothing of each other.
        """
        known_era = (self.missing_generation or self.generation).era
        return StoreHistory(max(int(1000 * unix_time_s), known_era + 1))


async def read_history(store: Store) -> tuple[StoreHistory, int]:
    """Return the history and the revision of its key, which is 0 before the first generation."""
    if (entry := await store.get(HISTORY_KEY)) is None:
        return StoreHistory(), 0
    return decode_document(entry.value, StoreHistory, HISTORY_KEY), entry.revision


def sign_generation(generation: Generation, key: bytes) -> bytes:
    """Return `generation`, encoded and preceded by its HMAC.

    A generation can stop a pool, so a worker must not be able to forge one.
    """
    content = msgspec.json.encode(generation)
    return hmac.digest(key, b"generation/" + content, "sha256") + content


def verify_generation(signed_generation: bytes, key: bytes) -> Generation | None:
    """Return None if `signed_generation` is empty, damaged or of another pool."""
    content = signed_generation[SIGNATURE_BYTES:]
    signature = hmac.digest(key, b"generation/" + content, "sha256")
    if not hmac.compare_digest(signed_generation[:SIGNATURE_BYTES], signature):
        return None
    return msgspec.json.decode(content, type=Generation)
