"""The store's schema version, and the commits of a step that raises it."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from layerpool.errors import LayerpoolError
from layerpool.store.interface import Entry, Store
from layerpool.store.validation import EMPTY_MAPPING, MAX_OPERATION_COUNT

SCHEMA_KEY = "schema-version"  # absent up to release 0.4.0, which counts as version 0
MAX_STEP_OPERATION_COUNT = MAX_OPERATION_COUNT - 1  # one condition is the schema version's


class StepFinishedError(Exception):
    """Another coordinator has finished the step."""


@dataclass(frozen=True)
class StepContext:
    """A step must be repeatable after any commit, also by several coordinators at once."""

    store: Store
    version: int  # before the step
    revision: int  # of `SCHEMA_KEY`
    tokenizer_digest: str  # of the starting coordinator's model, which the pool has accepted

    async def commit(
        self,
        puts: Mapping[str, bytes] = EMPTY_MAPPING,
        deletes: Sequence[str] = (),
        expected_revisions: Mapping[str, int] = EMPTY_MAPPING,
    ) -> bool:
        """Return False if `expected_revisions` are outdated. Raises `StepFinishedError`.

        A suspended coordinator therefore writes nothing once the others serve the new format.
        """
        conditions = {**expected_revisions, SCHEMA_KEY: self.revision}
        if await self.store.commit(puts, deletes, conditions):
            return True
        if (await read_schema_version(self.store))[1] != self.revision:
            raise StepFinishedError
        return False


async def read_schema_version(store: Store) -> tuple[int, int]:
    """Return the version, and the revision of its key."""
    entry = await store.get(SCHEMA_KEY) or Entry(b"0", 0)
    if not entry.value.isdigit():
        raise LayerpoolError(f"the store's key {SCHEMA_KEY} is corrupt: {entry.value[:20]!r}")
    return int(entry.value), entry.revision
