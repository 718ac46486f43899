"""Collects the generations' reports, and sends them to the ledger in batches."""

from __future__ import annotations

import asyncio
import itertools
from collections.abc import Iterable

from layerpool.gateway.backend import PoolBackend
from layerpool.gateway.requests.generation import Generation, Urgency
from layerpool.ledger.client import LedgerClient
from layerpool.protocol.ledger import Report, Reports

WATCHED_INTERVAL_S = 0.1
WATCHED_INTERVALS_PER_PERIOD = 5
MAX_PERIODIC_REPORT_COUNT = 100
"""In one period; the others follow in the next ones. The ledger saves half as many."""
MAX_MESSAGE_REPORT_COUNT = 128


class ReportSender:
    def __init__(self, ledger: LedgerClient, backend: PoolBackend) -> None:
        self._ledger = ledger
        self._backend = backend
        self._queues: dict[Urgency, dict[Generation, None]] = {urgency: {} for urgency in Urgency}

    def schedule_report(self, generation: Generation, urgency: Urgency) -> None:
        queue = self._queues[urgency]
        if urgency is Urgency.IMMEDIATE and not queue:
            asyncio.get_running_loop().call_soon(self.send_reports)
        queue[generation] = None

    def send_reports(self, includes_tokens: bool = False) -> None:
        for urgency in Urgency if includes_tokens else [Urgency.IMMEDIATE]:
            self._send_batch(self._queues[urgency])

    def send_message(self, reports: list[Report]) -> None:
        """Each message is also a heartbeat."""
        self._ledger.send_message(Reports(reports, not self._backend.is_leader_unreachable()))

    async def send_forever(self) -> None:
        for interval_index in itertools.count(1):
            await asyncio.sleep(WATCHED_INTERVAL_S)
            self._send_batch(self._queues[Urgency.WATCHED])
            if interval_index % WATCHED_INTERVALS_PER_PERIOD == 0:
                self.send_message([])
                queue = self._queues[Urgency.PERIODIC]
                self._send_batch(itertools.islice(queue, MAX_PERIODIC_REPORT_COUNT))

    def _send_batch(self, generations: Iterable[Generation]) -> None:
        """Send the reports of `generations` to the ledger.

        Without a connection the reports are dropped, since the next one repeats them all.
        """
        if not (generations := list(generations)):
            return
        for generation in generations:
            for queue in self._queues.values():
                queue.pop(generation, None)
        if self._ledger.is_connected:
            reports = [report for item in generations for report in item.create_reports()]
            for start in range(0, len(reports), MAX_MESSAGE_REPORT_COUNT):
                self.send_message(reports[start : start + MAX_MESSAGE_REPORT_COUNT])
