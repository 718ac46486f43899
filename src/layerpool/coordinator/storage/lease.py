"""The coordinator's lease in the store, on which all its leaderships depend."""

from __future__ import annotations

import asyncio
import logging
from collections.abc import Awaitable, Callable

import msgspec

from layerpool.environment import get_boot_time_s
from layerpool.settings import Address
from layerpool.store.interface import Store, StoreUnavailableError

LEASE_TTL_S = 3
CLOCK_DRIFT_MARGIN_S = 0.1
RENEWAL_INTERVAL_S = 0.3
LAPSE_MARGIN_S = 2.0
WARNING_INTERVAL_S = 60.0

LeaseCondition = Callable[[], Awaitable[dict[str, int] | None]]
"""Returns the revisions on which a registration depends, or None to refuse the registration."""

logger = logging.getLogger(__name__)


class Lease:
    def __init__(
        self,
        store: Store,
        registration_key: str,
        address: Address,
        read_condition: LeaseCondition | None = None,
    ) -> None:
        self.lease_id = 0  # 0 while there is none
        self._store = store
        self._read_condition = read_condition
        self._registration = {registration_key: msgspec.json.encode(address)}
        self._expiry_s = get_boot_time_s() + LEASE_TTL_S

    @property
    def has_lapsed(self) -> bool:
        """Whether renewals have failed for longer than an election of the store explains."""
        return get_boot_time_s() > self._expiry_s + LAPSE_MARGIN_S

    @property
    def is_held(self) -> bool:
        return self.is_valid(self.lease_id)

    def is_valid(self, lease_id: int) -> bool:
        return lease_id == self.lease_id != 0 and get_boot_time_s() < self._expiry_s

    async def _acquire_lease(self) -> int:
        """Return 0 if the condition does not hold."""
        condition = await self._read_condition() if self._read_condition else {}
        if condition is None:
            return 0
        lease_id = await self._store.grant_lease(LEASE_TTL_S)
        revision = await self._store.commit(self._registration, (), condition, lease_id)
        return lease_id if revision else 0

    async def maintain_forever(self) -> None:
        next_warning_s = 0.0
        while True:
            sent_s = get_boot_time_s()  # the store starts its timer later, so it expires later
            try:
                if not self.lease_id:
                    self.lease_id = await self._acquire_lease()
                elif not await self._store.renew_lease(self.lease_id):
                    logger.warning("the lease has expired")
                    self.lease_id = 0
                    continue
                if self.lease_id:
                    self._expiry_s = sent_s + LEASE_TTL_S - CLOCK_DRIFT_MARGIN_S
            except StoreUnavailableError as error:
                if self.has_lapsed and sent_s >= next_warning_s:
                    logger.warning("cannot renew the lease: %s", error)
                    next_warning_s = sent_s + WARNING_INTERVAL_S
            await asyncio.sleep(max(sent_s + RENEWAL_INTERVAL_S - get_boot_time_s(), 0.02))
