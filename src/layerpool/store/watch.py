"""A cached copy of the entries under a prefix, which is read again only after a change.

A notification carries no data: it only invalidates the copy. Every value therefore comes from a
linearizable read, and a lost notification costs at most `MAX_WATCH_DELAY_S`.
"""

from __future__ import annotations

import asyncio
import contextlib
import math
import weakref
from collections.abc import Awaitable, Callable, Collection, Mapping
from typing import NoReturn

from layerpool.environment import get_boot_time_s
from layerpool.store.interface import DamagedValueError, Entry, StoreUnavailableError

MAX_WATCH_DELAY_S = 0.75
MAX_AUTHORITY_AGE_S = 2.0
"""A copy of the keys or the policy grants access for this long after the store has confirmed it."""
RETRY_INTERVAL_S = 1.0
MIN_WAIT_S = 0.05  # bounds the rate of a reader whose own failing commits invalidate its watch


class Watch:
    """Belongs to one reader, and ends when that drops it."""

    def __init__(
        self,
        prefix: str,
        read_prefix: Callable[[str], Awaitable[dict[str, Entry]]],
        max_age_s: float = MAX_WATCH_DELAY_S,
    ) -> None:
        """`max_age_s` is infinite for a store that cannot lose a notification."""
        self.prefix = prefix
        self._read_prefix = read_prefix
        self._max_age_s = max_age_s
        self._entries: Mapping[str, Entry] | None = None
        self._confirmed_s = -math.inf  # `_entries` were current at some time since then
        self._handled_entries: Mapping[str, Entry] | None = None  # by `follow_changes`
        self._handled_s = -math.inf  # `_confirmed_s` of those, once `_entries` has replaced them
        self._invalidation_count = 0
        self._read_invalidation_count = 0  # at the start of the read that gave `_entries`
        self._changed = asyncio.Event()

    @property
    def cached_entries(self) -> Mapping[str, Entry] | None:
        """None if no read has started and succeeded since the last invalidation."""
        is_valid = self._read_invalidation_count == self._invalidation_count
        return self._entries if is_valid else None

    @property
    def handled_s(self) -> float:
        """The boot time before which `follow_changes` has handled all changes."""
        if self._entries is not self._handled_entries:
            return self._handled_s
        return get_boot_time_s() if self._is_known_current() else self._confirmed_s

    def _is_known_current(self) -> bool:
        return self._max_age_s == math.inf and self.cached_entries is not None

    async def get_entries(self) -> Mapping[str, Entry]:
        """Return the entries in key order, or raise `StoreUnavailableError`.

        They include each earlier commit through this store object, and each other change that is
        older than `MAX_WATCH_DELAY_S`. Equal entries are returned as the same object.
        """
        start_s, invalidation_count = get_boot_time_s(), self._invalidation_count
        entries = self.cached_entries
        if entries is not None and start_s - self._confirmed_s <= self._max_age_s:
            return entries
        self._changed.clear()
        entries = await self._read_prefix(self.prefix)
        if entries != self._entries:
            self._handled_s, self._entries = self.handled_s, entries
        self._confirmed_s, self._read_invalidation_count = start_s, invalidation_count
        assert self._entries is not None
        return self._entries

    async def wait_for_change(self, timeout_s: float) -> None:
        """Return once the entries may have changed since `get_entries`, or after `timeout_s`."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                await asyncio.sleep(MIN_WAIT_S)
                await self._changed.wait()

    async def follow_changes(self, handle_change: Callable[[], Awaitable[object]]) -> NoReturn:
        """Await `handle_change` at the start and after each change, until it has succeeded.

        A damaged value hides the changes of the others, so each retry then counts as a change.
        """
        while True:
            with contextlib.suppress(StoreUnavailableError):
                try:
                    entries = await self.get_entries()
                except DamagedValueError:
                    await handle_change()
                else:
                    if entries is not self._handled_entries:
                        await handle_change()
                        self._handled_entries = entries
            await self.wait_for_change(RETRY_INTERVAL_S)

    def invalidate_entries(self) -> None:
        if self._is_known_current():
            self.confirm_entries(get_boot_time_s())
        self._invalidation_count += 1
        self._changed.set()

    def confirm_entries(self, boot_time_s: float) -> None:
        """Record that `cached_entries` were current at some time since `boot_time_s`."""
        self._confirmed_s = max(self._confirmed_s, boot_time_s)


class WatchSet:
    """The watches of one store object."""

    def __init__(self) -> None:
        self._watches: weakref.WeakKeyDictionary[Watch, None] = weakref.WeakKeyDictionary()

    def add_watch(self, watch: Watch) -> Watch:
        self._watches[watch] = None
        return watch

    def list_watches(self) -> list[Watch]:
        return list(self._watches)

    def invalidate_keys(self, keys: Collection[str]) -> None:
        for watch in self.list_watches():
            if any(key.startswith(watch.prefix) for key in keys):
                watch.invalidate_entries()

    def invalidate_watches(self) -> None:
        for watch in self.list_watches():
            watch.invalidate_entries()
