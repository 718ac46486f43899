"""Reads a prefix in which some values may be damaged, so that each one fails only its own item."""

from __future__ import annotations

import asyncio
import functools
import logging

from layerpool.store.interface import DamagedValueError, Entry, Store

logger = logging.getLogger(__name__)


async def read_intact_entries(
    store: Store, prefix: str, limit: int = 0
) -> tuple[dict[str, Entry], list[str]]:
    """Return the intact entries of `Store.get_prefix`, and the keys of the damaged ones.

    With a damaged value, the entries can be from different revisions of the store.
    """
    try:
        return await store.get_prefix(prefix, limit), []
    except DamagedValueError:
        keys = list(await store.list_revisions(prefix, limit))
    results = await asyncio.gather(*map(store.get, keys), return_exceptions=True)
    entries, damaged_keys = {}, []
    for key, result in zip(keys, results, strict=True):
        if isinstance(result, DamagedValueError):
            log_damage(key)
            damaged_keys.append(key)
        elif isinstance(result, BaseException):
            raise result
        elif result is not None:
            entries[key] = result
    return entries, damaged_keys


async def read_intact_entry(store: Store, key: str) -> Entry | None:
    """Return None for a damaged value too."""
    try:
        return await store.get(key)
    except DamagedValueError:
        log_damage(key)
        return None


@functools.cache
def log_damage(store_key: str) -> None:
    """Log each key once."""
    logger.error("the stored value of %r is damaged: it fails its checksum", store_key)
