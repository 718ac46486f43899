"""On an existing etcd, a coordinator's name belongs to the address that has a lease under it."""

from __future__ import annotations

import asyncio
import contextlib
import logging

import msgspec

from layerpool.coordinator.storage.control_state import COORDINATOR_PREFIX
from layerpool.settings import Address
from layerpool.store.interface import Store, StoreUnavailableError

POLL_INTERVAL_S = 1.0

logger = logging.getLogger(__name__)


class NameRegistration:
    def __init__(self, store: Store, name: str, address: Address) -> None:
        self._store = store
        self._name = name
        self._address = address

    async def read_lease_condition(self) -> dict[str, int] | None:
        """Implement `LeaseCondition`: no coordinator at another address has the name."""
        key = COORDINATOR_PREFIX + self._name
        if (entry := await self._store.get(key)) is None:
            return {key: 0}
        is_own = msgspec.json.decode(entry.value, type=Address) == self._address
        return {key: entry.revision} if is_own else None

    async def wait_until_free(self) -> None:
        """Wait until no other address has the name. May raise `StoreUnavailableError`."""
        if await self.read_lease_condition() is None:
            logger.warning(
                "a coordinator at another address has the name %s, so this one serves nothing "
                "while that one runs; stop one of them",
                self._name,
            )
            while await self.read_lease_condition() is None:
                await asyncio.sleep(POLL_INTERVAL_S)

    async def wait_until_taken(self) -> None:
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            with contextlib.suppress(StoreUnavailableError):
                if await self.read_lease_condition() is None:
                    return
