"""A linearizable store with leases, outages, lost answers and restoration from a backup."""

import asyncio
import functools
import itertools

from layerpool.store.interface import Entry, StoreUnavailableError

STORE_HOST = "store"
TIMEOUT_S = 1.0


class StoreServer:
    def __init__(self, simulator, on_put):
        self.outage_count = 0
        self.lost_answer_probability = 0.0
        self._simulator = simulator
        self._on_put = on_put
        self._entries = {}
        self._revision = 0
        self._leases = {}  # lease id -> (expiry_s, ttl_s)
        self._key_leases = {}
        self._lease_ids = itertools.count(1)

    def create_backup(self):
        entries = {k: v for k, v in self._entries.items() if k not in self._key_leases}
        return entries, self._revision

    def restore_backup(self, backup):
        self._entries, self._revision = dict(backup[0]), backup[1]
        self._leases, self._key_leases = {}, {}

    def get(self, key):
        self._expire_leases()
        return self._entries.get(key)

    def get_prefix(self, prefix, limit=0):
        self._expire_leases()
        keys = sorted(key for key in self._entries if key.startswith(prefix))[: limit or None]
        return {key: self._entries[key] for key in keys}

    def commit(self, puts=(), deletes=(), expected_revisions=(), lease_id=0):
        self._expire_leases()
        for key, revision in dict(expected_revisions).items():
            if self._entries.get(key, Entry(b"", 0)).revision != revision:
                return None
        if lease_id and lease_id not in self._leases:
            return None
        self._revision += 1
        for key in [*deletes, *puts]:
            self._entries.pop(key, None)
            self._key_leases.pop(key, None)
        for key, value in dict(puts).items():
            self._entries[key] = Entry(value, self._revision)
            if lease_id:
                self._key_leases[key] = lease_id
            self._on_put(key, value)
        return self._revision

    def grant_lease(self, ttl_s):
        lease_id = next(self._lease_ids)
        self._leases[lease_id] = (self._simulator.now_s + ttl_s, ttl_s)
        return lease_id

    def renew_lease(self, lease_id):
        self._expire_leases()
        if lease_id in self._leases:
            ttl_s = self._leases[lease_id][1]
            self._leases[lease_id] = (self._simulator.now_s + ttl_s, ttl_s)
        return lease_id in self._leases

    def revoke_lease(self, lease_id):
        if self._leases.pop(lease_id, None):
            self._revision += 1
            for key in [key for key, other_id in self._key_leases.items() if other_id == lease_id]:
                del self._entries[key], self._key_leases[key]

    def _expire_leases(self):
        for lease_id, (expiry_s, _) in list(self._leases.items()):
            if self._simulator.now_s >= expiry_s:
                self.revoke_lease(lease_id)


class StoreClient:
    """Implements `Store` for one process: each method of `StoreServer`, after a delay."""

    def __init__(self, server, network, process, latency_s):
        self._server = server
        self._network = network
        self._process = process
        self._latency_s = latency_s
        self._random = network.get_link_random((process.name, STORE_HOST))

    def __getattr__(self, name):
        return functools.partial(self._call_server, getattr(self._server, name))

    async def _call_server(self, method, *arguments, **options):
        name, blocked_links = self._process.name, self._network.blocked_links
        if not self._process.is_alive:
            raise StoreUnavailableError(f"{name} was killed")
        await asyncio.sleep(self._latency_s * self._random.uniform(0.2, 2))
        if not self._server.outage_count and not blocked_links[name, STORE_HOST]:
            result = method(*arguments, **options)
            is_lost = self._random.random() < self._server.lost_answer_probability
            if not is_lost and not blocked_links[STORE_HOST, name]:
                await asyncio.sleep(self._latency_s * self._random.uniform(0.2, 2))
                return result
        await asyncio.sleep(TIMEOUT_S)
        raise StoreUnavailableError(f"the store did not answer {name} within {TIMEOUT_S} s")
