"""Outgoing activation connections."""

from __future__ import annotations

import asyncio
import logging
from collections import deque

from layerpool.models.interface import ByteArray
from layerpool.protocol.messages import Microbatch
from layerpool.settings import Address
from layerpool.transport.connection import CONNECTION_ERRORS, Connection
from layerpool.transport.endpoint import Endpoint
from layerpool.transport.tasks import TaskSet
from layerpool.worker.node import MAX_QUEUED_MICROBATCH_COUNT

RETRY_DELAY_S = 0.2

logger = logging.getLogger(__name__)


class ActivationLink:
    """Connects ahead of need. A frame that it loses stalls the pipeline until a revocation."""

    def __init__(self, endpoint: Endpoint, address: Address, tasks: TaskSet) -> None:
        self.address = address
        self.sent_count = 0  # of the microbatches on the open connection
        self._connection: Connection | None = None
        self._pending: deque[tuple[Microbatch, ByteArray]] = deque(
            maxlen=MAX_QUEUED_MICROBATCH_COUNT
        )
        self._task = tasks.start_task(self._maintain_connection(endpoint))

    @property
    def is_losing_packets(self) -> bool:
        """Its microbatches are then not in transit, and a new connection may work sooner."""
        return bool(self._connection and self._connection.is_losing_packets)

    def send_microbatch(self, microbatch: Microbatch, activations: ByteArray) -> None:
        if self._connection and not self._connection.is_closed:
            self._connection.send(microbatch, [activations.reshape(-1).data])
            self.sent_count += 1
        else:
            self._pending.append((microbatch, activations))

    def close(self) -> None:
        self._task.cancel()
        del self._task  # its traceback refers to this link, and the cycle would retain TLS buffers

    async def _maintain_connection(self, endpoint: Endpoint) -> None:
        while True:
            try:
                async with endpoint.connect(self.address, "activations", "worker") as connection:
                    connection.select_reno()
                    self._connection = connection
                    for _ in range(len(self._pending)):
                        self.send_microbatch(*self._pending.popleft())
                    await connection.receive()
            except CONNECTION_ERRORS as error:
                logger.debug("activation connection to %s ended: %r", self.address, error)
            self.sent_count = 0
            await asyncio.sleep(RETRY_DELAY_S)
