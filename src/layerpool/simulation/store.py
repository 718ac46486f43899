"""A linearizable store with leases, outages, lost answers and restoration from a backup."""

from __future__ import annotations

import asyncio
import itertools
from collections.abc import Callable, Collection, Mapping, Sequence
from types import MappingProxyType
from typing import TypeVar

from layerpool.simulation.clock import Clock
from layerpool.simulation.network import Network
from layerpool.simulation.process import Process
from layerpool.store.interface import NO_CLAIMS, Entry, SpaceClaims, SpaceUse, StoreUnavailableError
from layerpool.store.validation import validate_commit
from layerpool.store.watch import Watch, WatchSet

STORE_HOST = "store"
TIMEOUT_S = 1.0

Backup = tuple[dict[str, Entry], int]  # the entries without a lease, and the revision
Result = TypeVar("Result")


class StoreServer:
    def __init__(self, clock: Clock) -> None:
        self.outage_count = 0
        self.lost_answer_probability = 0.0
        self.on_put: Callable[[str, bytes], None] | None = None
        self.watching_clients: dict[str, StoreClient] = {}  # by process name
        self._clock = clock
        self._entries: dict[str, Entry] = {}
        self._revision = 0
        self._leases: dict[int, tuple[float, int]] = {}  # by lease id: expiry_s, ttl_s
        self._key_leases: dict[str, int] = {}
        self._lease_ids = itertools.count(1)

    def create_backup(self) -> Backup:
        entries = {
            key: entry for key, entry in self._entries.items() if key not in self._key_leases
        }
        return entries, self._revision

    def restore_backup(self, backup: Backup) -> None:
        self._entries, self._revision = dict(backup[0]), backup[1]
        self._leases, self._key_leases = {}, {}

    def get(self, key: str) -> Entry | None:
        self._expire_leases()
        return self._entries.get(key)

    def get_prefix(self, prefix: str, limit: int = 0) -> dict[str, Entry]:
        self._expire_leases()
        keys = sorted(key for key in self._entries if key.startswith(prefix))[: limit or None]
        return {key: self._entries[key] for key in keys}

    def commit(
        self,
        puts: Mapping[str, bytes],
        deletes: Sequence[str] = (),
        expected_revisions: Mapping[str, int] = MappingProxyType({}),
        lease_id: int = 0,
    ) -> int | None:
        self._expire_leases()
        for key, revision in expected_revisions.items():
            if self._entries.get(key, Entry(b"", 0)).revision != revision:
                return None
        if lease_id and lease_id not in self._leases:
            return None
        self._revision += 1
        for key in [*deletes, *puts]:
            self._entries.pop(key, None)
            self._key_leases.pop(key, None)
        for key, value in puts.items():
            self._entries[key] = Entry(value, self._revision)
            if lease_id:
                self._key_leases[key] = lease_id
            if self.on_put:
                self.on_put(key, value)
        self._notify_clients([*deletes, *puts])
        return self._revision

    def grant_lease(self, ttl_s: int) -> int:
        lease_id = next(self._lease_ids)
        self._leases[lease_id] = (self._clock.now_s + ttl_s, ttl_s)
        return lease_id

    def renew_lease(self, lease_id: int) -> bool:
        self._expire_leases()
        if lease_id in self._leases:
            ttl_s = self._leases[lease_id][1]
            self._leases[lease_id] = (self._clock.now_s + ttl_s, ttl_s)
        return lease_id in self._leases

    def elect_leader(self, driver: Process, duration_s: float) -> None:
        """Answer nothing for `duration_s`, and then restart every lease's timer, as etcd does."""
        self.outage_count += 1
        driver.call_later(duration_s, self.end_outage)
        start_s = self._clock.now_s + duration_s
        self._leases = {key: (start_s + ttl_s, ttl_s) for key, (_, ttl_s) in self._leases.items()}

    def end_outage(self) -> None:
        self.outage_count -= 1

    def revoke_lease(self, lease_id: int) -> None:
        if self._leases.pop(lease_id, None):
            self._revision += 1
            keys = [key for key, other_id in self._key_leases.items() if other_id == lease_id]
            for key in keys:
                del self._entries[key], self._key_leases[key]
            self._notify_clients(keys)

    def _notify_clients(self, keys: Collection[str]) -> None:
        for client in self.watching_clients.values():
            client.send_notification(keys)

    def _expire_leases(self) -> None:
        for lease_id, (expiry_s, _) in list(self._leases.items()):
            if self._clock.now_s >= expiry_s:
                self.revoke_lease(lease_id)


class StoreClient:
    """Implements `Store` for one process.

    A watch's periodic verification is a whole read here, which gives the same bound on its delay.
    """

    def __init__(self, server: StoreServer, network: Network, process: Process) -> None:
        self._server = server
        self._network = network
        self._process = process
        self._generator = network.get_generator((process.name, STORE_HOST))
        self._watches = WatchSet()

    def watch_prefix(self, prefix: str) -> Watch:
        self._server.watching_clients[self._process.name] = self
        return self._watches.add_watch(Watch(prefix, self.get_prefix))

    def send_notification(self, keys: Collection[str]) -> None:
        """Invalidate the watches of `keys` after the network's delay, unless the link is cut."""
        is_reachable = (STORE_HOST, self._process.name) not in self._network.blocked_pairs
        if is_reachable and self._process.is_alive:
            delay_s = self._network.hardware.store_delay_s
            self._process.call_later(delay_s, self._watches.invalidate_keys, keys)

    async def get(self, key: str) -> Entry | None:
        return await self._call_server(lambda: self._server.get(key))

    async def get_prefix(self, prefix: str, limit: int = 0) -> dict[str, Entry]:
        return await self._call_server(lambda: self._server.get_prefix(prefix, limit))

    async def list_revisions(self, prefix: str, limit: int = 0) -> dict[str, int]:
        entries = await self.get_prefix(prefix, limit)
        return {key: entry.revision for key, entry in entries.items()}

    async def commit(
        self,
        puts: Mapping[str, bytes] = MappingProxyType({}),
        deletes: Sequence[str] = (),
        expected_revisions: Mapping[str, int] = MappingProxyType({}),
        lease_id: int = 0,
    ) -> int | None:
        validate_commit(puts, deletes, expected_revisions)
        try:
            return await self._call_server(
                lambda: self._server.commit(puts, deletes, expected_revisions, lease_id)
            )
        finally:
            self._watches.invalidate_keys([*puts, *deletes, *expected_revisions])

    def reserve_space(
        self, size_bytes: int, use: SpaceUse = "request", claims: SpaceClaims = NO_CLAIMS
    ) -> None:
        """Do nothing, since the simulated store has no size limit."""

    async def grant_lease(self, ttl_s: int) -> int:
        return await self._call_server(lambda: self._server.grant_lease(ttl_s))

    async def renew_lease(self, lease_id: int) -> bool:
        return await self._call_server(lambda: self._server.renew_lease(lease_id))

    async def revoke_lease(self, lease_id: int) -> None:
        await self._call_server(lambda: self._server.revoke_lease(lease_id))
        self._watches.invalidate_watches()

    async def close(self) -> None:
        pass

    async def _call_server(self, call: Callable[[], Result]) -> Result:
        name, network = self._process.name, self._network
        if not self._process.is_alive:
            raise StoreUnavailableError(f"{name} was killed")
        await asyncio.sleep(network.hardware.store_delay_s * self._generator.uniform(0.2, 2))
        if not self._server.outage_count and (name, STORE_HOST) not in network.blocked_pairs:
            result = call()
            is_lost = self._generator.random() < self._server.lost_answer_probability
            if not is_lost and (STORE_HOST, name) not in network.blocked_pairs:
                await asyncio.sleep(
                    network.hardware.store_delay_s * self._generator.uniform(0.2, 2)
                )
                return result
        await asyncio.sleep(TIMEOUT_S)
        raise StoreUnavailableError(f"the store did not answer {name} within {TIMEOUT_S} s")
