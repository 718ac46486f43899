"""Brings a store to the current schema version, one step for each version (journal/migrations.md).

No coordinator takes a lease before the last step. A lease during a step therefore belongs to an
earlier release, and the step waits for its end.
"""

from __future__ import annotations

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable

from layerpool.errors import LayerpoolError
from layerpool.migrations.checksums import rewrite_permanent_values
from layerpool.migrations.policy import convert_policy
from layerpool.migrations.requests import convert_requests, delete_obsolete_keys
from layerpool.migrations.schema import (
    SCHEMA_KEY,
    StepContext,
    StepFinishedError,
    read_schema_version,
)
from layerpool.store.interface import Store

STEPS: tuple[Callable[[StepContext], Awaitable[None]], ...] = (
    convert_policy,
    rewrite_permanent_values,
    convert_requests,
    delete_obsolete_keys,
)
SCHEMA_VERSION = len(STEPS)
LEASE_PREFIX = "control/coordinators/"
LEASE_POLL_INTERVAL_S = 0.2

logger = logging.getLogger(__name__)


async def has_current_schema(store: Store) -> bool:
    return (await read_schema_version(store))[0] == SCHEMA_VERSION


async def migrate_store(store: Store, tokenizer_digest: str) -> None:
    """Convert the store to `SCHEMA_VERSION`.

    May raise `StoreUnavailableError`, after which another call continues.
    """
    previous_names: list[str] = []
    while True:
        version, revision = await read_schema_version(store)
        if version == SCHEMA_VERSION:
            return
        if version > SCHEMA_VERSION:
            raise LayerpoolError(
                f"the store has schema version {version}, and this release reads up to "
                f"{SCHEMA_VERSION}; upgrade this coordinator"
            )
        names = [key.removeprefix(LEASE_PREFIX) for key in await store.get_prefix(LEASE_PREFIX)]
        if not names:
            context = StepContext(store, version, revision, tokenizer_digest)
            with contextlib.suppress(StepFinishedError):
                await STEPS[version](context)
                await context.commit({SCHEMA_KEY: b"%d" % (version + 1)})
            continue
        if names != previous_names:
            logger.warning(
                "the store is converted once no earlier release has a lease; stop and upgrade "
                "coordinator %s",
                ", ".join(names),
            )
        previous_names = names
        await asyncio.sleep(LEASE_POLL_INTERVAL_S)
