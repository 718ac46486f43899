"""The gateway processes of a pool: which of them run, and which day their clocks show."""

from __future__ import annotations

import asyncio
from collections.abc import Callable
from functools import cached_property
from zlib import crc32

import msgspec

from layerpool.environment import get_random
from layerpool.gateway.keys.shared_document import SharedDocument
from layerpool.settings import Address
from layerpool.store.interface import Store

GATEWAY_PREFIX = "gateways/v1/"
CONNECT_TIMEOUT_S = 0.5


class _StoredGateway(msgspec.Struct, frozen=True):
    gateway_id: str = ""
    day_index: int = 0


def _get_address(gateway_id: str) -> str:
    return gateway_id.partition("@")[2]


def _get_name_hash(gateway_id: str) -> str:
    return gateway_id.partition("@")[0].partition("/")[2]


class GatewayDirectory:
    def __init__(self, store: Store, get_local_day_index: Callable[[], int]) -> None:
        self.address: Address | None = None  # of the HTTP listener; set before `local_id` is read
        self.node_name = ""  # of the coordinator; set before `local_id` is read
        self.other_day_indexes: dict[str, int] = {}  # by the id of each gateway with a lease
        self._document = SharedDocument(
            store,
            GATEWAY_PREFIX,
            _StoredGateway(),
            lambda: _StoredGateway(self.local_id, get_local_day_index()),
        )

    @cached_property
    def local_id(self) -> str:
        suffix = f"@{self.address.host}:{self.address.port}" if self.address else ""
        name_hash = f"/{crc32(self.node_name.encode()):x}" if self.node_name else ""
        return get_random().randbytes(4).hex() + name_hash + suffix

    @property
    def lease_expiry_count(self) -> int:
        return self._document.expiry_count

    @property
    def is_lease_overdue(self) -> bool:
        return self._document.is_lease_overdue

    async def publish_gateway(self) -> None:
        await self._document.publish_document()

    async def read_gateways(self) -> None:
        self.other_day_indexes = {
            other.gateway_id: other.day_index
            for other in (await self._document.read_other_documents()).values()
            if _get_address(other.gateway_id) != _get_address(self.local_id)
        }

    async def has_exited(self, gateway_id: str) -> bool:
        """Whether the process has no lease as of the last `read_gateways`, and no open port.

        The kernel accepts connections for a frozen process. A machine that is suspended or cut off
        cannot be told from one without power, so such a process can return.
        """
        live_ids = [self.local_id, *self.other_day_indexes]
        if gateway_id in live_ids:
            return False
        address = _get_address(gateway_id)
        if not address or address in map(_get_address, live_ids):
            return True
        if (name_hash := _get_name_hash(gateway_id)) and name_hash in map(_get_name_hash, live_ids):
            return True  # its coordinator has restarted with another address
        host, _, port = address.rpartition(":")
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                _, writer = await asyncio.open_connection(host, int(port))
        except (OSError, UnicodeError):
            return True
        writer.close()
        return False
