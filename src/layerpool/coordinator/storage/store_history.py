"""The generations that a store has had (journal/store-generation.md).

Two copies of a store can count to the same number, so generations are not compared by number. A
store is current only while its history contains each generation that a node has witnessed.
"""

from __future__ import annotations

import hmac
from collections.abc import Iterable

import msgspec

from layerpool.coordinator.storage.revocations import Revocations
from layerpool.security.files import Document, decode_document
from layerpool.store.damage import read_intact_entry
from layerpool.store.interface import Store

HISTORY_KEY = "security/history"
ARCHIVE_PREFIX = "security/timelines/"  # the last number of each timeline that left the history
MAX_TIMELINE_COUNT = 256
MAX_ARCHIVED_COUNT = 64  # in one commit
SIGNATURE_BYTES = 32


class Generation(msgspec.Struct, frozen=True, order=True, array_like=True):
    era: int
    number: int
    timeline_id: str
    last_change: tuple[int, str] = (0, "")  # as in `StoreHistory`
    # The fields of `Revocations`.
    revoked_token_ids: tuple[str, ...] = ()
    revoked_nodes: tuple[tuple[str, str], ...] = ()
    revoked_key_ids: tuple[str, ...] = ()
    all_token_ids: tuple[str, ...] = ()

    @property
    def revocations(self) -> Revocations:
        return Revocations(
            self.revoked_token_ids, self.revoked_nodes, self.revoked_key_ids, self.all_token_ids
        )

    @property
    def timeline_ids(self) -> set[str]:
        return {self.timeline_id, self.last_change[1]}


class StoreHistory(Document):
    """An era contains all generations of all earlier eras. Only an operator starts one."""

    # The Unix time of its start in ms, or more if an earlier era has a later time. A store's first
    # era is 0 or negative (migrations/policy.py).
    era: int = 0
    # The last generation number of each recent coordinator process in this era, the latest last.
    timelines: dict[str, int] = msgspec.field(default_factory=dict)
    missing_generation: Generation | None = None  # witnessed, but not in this history
    # The number and timeline of the last generation that followed a request or a change of access.
    last_change: tuple[int, str] = (0, "")
    revocations: Revocations = Revocations()  # of this store, and of others that nodes have shown

    @property
    def generation(self) -> Generation:
        timeline_id, number = next(reversed(self.timelines.items()), ("", 0))
        return Generation(self.era, number, timeline_id, self.last_change, *self.revocations)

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

    def has_issued(self, generation: Generation) -> bool:
        """Return whether this store had `generation`, and so has all of its revocations."""
        number = self.timelines.get(generation.timeline_id, 0)
        return generation.era == self.era and 0 < generation.number <= number

    def raise_generation(self, timeline_id: str, has_changes: bool = True) -> StoreHistory:
        """Return this history with one more generation.

        `timeline_id` must be unique to the calling process.
        """
        number = self.generation.number + 1
        others = [item for item in self.timelines.items() if item[0] != timeline_id]
        archived_count = min(max(len(others) + 1 - MAX_TIMELINE_COUNT, 0), MAX_ARCHIVED_COUNT)
        return StoreHistory(
            self.era,
            dict([*others[archived_count:], (timeline_id, number)]),
            last_change=(number, timeline_id) if has_changes else self.last_change,
            revocations=self.revocations,
        )

    def start_era(self, unix_time_s: float) -> StoreHistory:
        """Return the empty history of a later era.

        The time orders two restores of one backup, which know nothing of each other.
        """
        known_era = (self.missing_generation or self.generation).era
        return StoreHistory(
            max(int(1000 * unix_time_s), known_era + 1), revocations=self.revocations
        )


async def read_history(store: Store) -> tuple[StoreHistory, int]:
    """Return the history and the revision of its key, which is 0 before the first generation."""
    if (entry := await store.get(HISTORY_KEY)) is None:
        return StoreHistory(), 0
    return decode_document(entry.value, StoreHistory, HISTORY_KEY), entry.revision


async def write_history(
    store: Store, history: StoreHistory, previous: StoreHistory, revision: int
) -> bool:
    """Replace `previous`, which has `revision`, and archive the timelines that `history` drops."""
    puts = {HISTORY_KEY: msgspec.json.encode(history)}
    if history.era == previous.era:
        for timeline_id in previous.timelines.keys() - history.timelines.keys():
            puts[ARCHIVE_PREFIX + timeline_id] = b"%d" % previous.timelines[timeline_id]
    return await store.commit(puts, (), {HISTORY_KEY: revision}) is not None


async def add_archived_timelines(
    store: Store, history: StoreHistory, generations: Iterable[Generation]
) -> StoreHistory:
    """Return `history` with the timelines that decide whether it contains `generations`."""
    undecided = (item for item in generations if not history.has_generation(item))
    timeline_ids = {key for item in undecided for key in item.timeline_ids}
    archived = {
        timeline_id: int(entry.value)
        for timeline_id in sorted(timeline_ids - history.timelines.keys())
        if (entry := await read_intact_entry(store, ARCHIVE_PREFIX + timeline_id))
    }
    items = [*history.timelines.items()]
    if not (items and archived):
        return history
    timelines = dict([*items[:-1], *archived.items(), items[-1]])
    return msgspec.structs.replace(history, timelines=timelines)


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
