"""Runs every unfinished batch while this coordinator runs the ledger."""

from __future__ import annotations

import asyncio
import contextlib
import logging

import msgspec

from layerpool.gateway.batches import layout
from layerpool.gateway.batches.collector import Collector
from layerpool.gateway.batches.feeder import Feeder
from layerpool.gateway.batches.layout import BatchRecord, Ticket
from layerpool.gateway.batches.run import BatchRun
from layerpool.gateway.keys.api_keys import ApiKeys
from layerpool.gateway.requests.admission import Admissions
from layerpool.gateway.requests.registry import GenerationRegistry
from layerpool.ledger.service import LedgerService
from layerpool.settings import PoolSettings
from layerpool.store.damage import log_damage
from layerpool.store.interface import DamagedValueError, StoreUnavailableError
from layerpool.transport.tasks import TaskSet, restart_on_error, run_concurrently

LEDGER_INTERVAL_S = 0.25
TICKET_INTERVAL_S = 1.0
STORE_RETRY_DELAY_S = 0.5
ERROR_RETRY_DELAY_S = 60.0

logger = logging.getLogger(__name__)


class BatchSupervisor:
    def __init__(
        self,
        registry: GenerationRegistry,
        admissions: Admissions,
        api_keys: ApiKeys,
        settings: PoolSettings,
    ) -> None:
        self._registry = registry
        self._admissions = admissions
        self._api_keys = api_keys
        self._settings = settings
        self._store = registry.context.store

    async def supervise_forever(self) -> None:
        while True:
            await asyncio.sleep(LEDGER_INTERVAL_S)
            service = self._registry.context.backend.get_local_ledger()
            if service is not None and not service.stopped.is_set():
                await run_concurrently(
                    self._run_batches(service),
                    _wait_for_stop(service),
                    return_when=asyncio.FIRST_COMPLETED,
                )

    async def _run_batches(self, service: LedgerService) -> None:
        tasks, collector = TaskSet(), Collector(self._store, service.ledger.clock)
        tasks.start_task(restart_on_error("file expiry", collector.expire_forever))
        tasks.start_task(restart_on_error("file deletion", collector.delete_garbage_forever))
        tasks.start_task(self._follow_tickets(service, tasks))
        await tasks.supervise_tasks()

    async def _follow_tickets(self, service: LedgerService, tasks: TaskSet) -> None:
        feeder = Feeder(service, self._registry, self._admissions, self._api_keys, self._settings)
        watch = self._store.watch_prefix(layout.TICKET_PREFIX)
        tickets: dict[str, Ticket] = {}  # of the batches that have a task
        while True:
            with contextlib.suppress(StoreUnavailableError):
                for store_key, entry in (await watch.get_entries()).items():
                    batch_id = store_key.removeprefix(layout.TICKET_PREFIX)
                    if batch_id not in tickets:
                        tasks.start_task(self._finish_batch(service, feeder, tickets, batch_id))
                    tickets[batch_id] = msgspec.msgpack.decode(entry.value, type=Ticket)
            service.ledger.space.error_file_bytes = sum(x.error_bytes for x in tickets.values())
            await watch.wait_for_change(TICKET_INTERVAL_S)

    async def _finish_batch(
        self, service: LedgerService, feeder: Feeder, tickets: dict[str, Ticket], batch_id: str
    ) -> None:
        """Run a batch until it has ended, and restart it after an error.

        An unexpected error would stop each ledger's coordinator in turn, so it is only logged.
        """

        def get_ticket() -> Ticket:
            return tickets[batch_id]

        while True:
            try:
                await service.wait_for_commit()  # the store then has the last run's record
                batch = await self._read_intact_batch(get_ticket().key_id, batch_id)
                if batch and not batch.has_ended:
                    registry, api_keys = self._registry, self._api_keys
                    await BatchRun(
                        batch, get_ticket, service, feeder, registry, api_keys
                    ).run_batch()
                del tickets[batch_id]
                return
            except StoreUnavailableError:
                await asyncio.sleep(STORE_RETRY_DELAY_S)
            except Exception:
                logger.exception("%s has stopped for %g s", batch_id, ERROR_RETRY_DELAY_S)
                await asyncio.sleep(ERROR_RETRY_DELAY_S)

    async def _read_intact_batch(self, key_id: str, batch_id: str) -> BatchRecord | None:
        """A batch with a damaged record cannot continue, so it loses its ticket."""
        try:
            return await layout.read_batch(self._store, key_id, batch_id)
        except DamagedValueError:
            log_damage(layout.get_batch_key(key_id, batch_id))
        await self._store.commit({}, [layout.TICKET_PREFIX + batch_id])
        return None


async def _wait_for_stop(service: LedgerService) -> None:
    await service.stopped.wait()
