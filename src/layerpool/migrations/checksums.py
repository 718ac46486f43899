"""Writes long-lived values again, because releases before 0.4.0 gave them no checksum in etcd."""

from __future__ import annotations

from layerpool.migrations.schema import MAX_STEP_OPERATION_COUNT, StepContext
from layerpool.store.damage import read_intact_entries

# None of these has a lease. All other values expire, or are rewritten in use.
PERMANENT_PREFIXES = (
    "control/drained/",
    "control/layout",
    "control/rebalancing-disabled",
    "daily-usage/",
    "keys/",
    "security/",
    "usage/",
)


async def rewrite_permanent_values(context: StepContext) -> None:
    for prefix in PERMANENT_PREFIXES:
        while not await _try_rewrite_values(context, prefix):
            pass


async def _try_rewrite_values(context: StepContext, prefix: str) -> bool:
    """Return False after a conflict. A value that is newer than the schema version is done."""
    entries, _ = await read_intact_entries(context.store, prefix)
    keys = [key for key, entry in entries.items() if entry.revision < context.revision]
    for start in range(0, len(keys), MAX_STEP_OPERATION_COUNT):
        batch = keys[start : start + MAX_STEP_OPERATION_COUNT]
        puts = {key: entries[key].value for key in batch}
        if not await context.commit(puts, (), {key: entries[key].revision for key in batch}):
            return False
    return True
