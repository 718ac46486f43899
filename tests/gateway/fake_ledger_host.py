"""Runs the real ledger for the gateways of one store, in place of the coordinators' election."""

import asyncio
import contextlib
import weakref

import msgspec

from layerpool.ledger.committer import LedgerSupersededError
from layerpool.ledger.retention import Retention
from layerpool.ledger.service import open_ledger
from layerpool.store.interface import StoreUnavailableError

_HOSTS = weakref.WeakKeyDictionary()


async def cancel_task(task):
    if task is not None:
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task


class FakeLedgerHost:
    """The ledger runs on the oldest gateway, with that one's `FaultyStore`, keys and settings."""

    @classmethod
    def for_store(cls, store):
        return _HOSTS.setdefault(store, cls())

    def __init__(self):
        self.service = None
        self.is_lease_valid = True
        self.expects_errors = False  # otherwise an unexpected one stops the ledger, and the test
        self._gateways = []
        self._task = None
        self._connections = {}  # by gateway
        self._disconnected_gateways = set()

    def add_gateway(self, gateway):
        self._gateways.append(gateway)
        if len(self._gateways) == 1:
            self.start_ledger()
        self._connect_gateways()

    async def remove_gateway(self, gateway):
        if gateway in self._gateways:
            is_host = gateway is self._gateways[0]
            self._gateways.remove(gateway)
            await (self.stop_ledger() if is_host else self.disconnect_gateway(gateway))
            if is_host and self._gateways:
                self.start_ledger()

    async def disconnect_gateway(self, gateway):
        self._disconnected_gateways.add(gateway)
        await cancel_task(self._connections.pop(gateway, None))

    def reconnect_gateway(self, gateway):
        self._disconnected_gateways.discard(gateway)
        self._connect_gateways()

    async def stop_ledger(self):
        """Lose the ledger's memory. No ledger runs until `start_ledger`."""
        task, self._task = self._task, None
        await cancel_task(task)

    def start_ledger(self, gateway=None):
        if gateway is not None:
            self._gateways.sort(key=lambda other: other is not gateway)
        self._task = asyncio.create_task(self._run_ledger(self._gateways[0]))

    def _connect_gateways(self):
        for gateway in self._gateways if self.service else ():
            if gateway not in self._connections and gateway not in self._disconnected_gateways:
                connection = self.service.serve_local_gateway(gateway.backend.ledger)
                self._connections[gateway] = asyncio.create_task(connection)

    async def _run_ledger(self, gateway):
        model = gateway.model
        model_id = msgspec.json.encode([model.manifest.digest, model.tokenizer_digest]).decode()
        while True:
            try:
                self.service = await open_ledger(
                    gateway.store,
                    {},
                    lambda: self.is_lease_valid,
                    gateway.api_keys,
                    gateway.backend,
                    model_id,
                    Retention.from_settings(gateway.settings),
                )
                gateway.backend.local_ledger = self.service
                self._connect_gateways()
                await self.service.run()
            except StoreUnavailableError:
                pass
            except LedgerSupersededError as error:
                if error.__cause__ and not self.expects_errors:
                    raise
            finally:
                self.service = gateway.backend.local_ledger = None
                connections, self._connections = list(self._connections.values()), {}
                for task in connections:
                    task.cancel()
                await asyncio.gather(*connections, return_exceptions=True)
            await asyncio.sleep(0.05)
