"""Both ends of the activation connections.

Each route has its own, since a prompt chunk takes the link for many times as long as a decode step.
"""

from __future__ import annotations

import asyncio
import logging
import math
from collections import deque

from msgspec.structs import replace

from layerpool.environment import get_time_s
from layerpool.models.interface import ByteArray
from layerpool.protocol.messages import Channel, LateActivations, Microbatch
from layerpool.protocol.routes import Route
from layerpool.settings import Address
from layerpool.transport.connection import CONNECTION_ERRORS, Connection
from layerpool.transport.delay import DelayMeter
from layerpool.transport.endpoint import Endpoint
from layerpool.transport.frames import Buffer
from layerpool.transport.link import Link
from layerpool.transport.tasks import TaskSet
from layerpool.worker.node import MAX_QUEUED_MICROBATCH_COUNT

CHANNELS: dict[Route, Channel] = {Route.DECODE: "activations", Route.PROMPT: "prompts"}
RETRY_DELAY_S = 0.2
LATE_DELAY_S = 0.1  # longer than a CPU quota stops a process
STANDING_DELAY_S, STANDING_MICROBATCH_COUNT = 0.015, 10  # late if that many in a row have it
LATE_TRANSMISSION_RATIO = 3.0  # of a microbatch's transmission time; it adds to both delays

logger = logging.getLogger(__name__)


class ActivationLink:
    """Connects ahead of need. A frame that it loses stalls the pipeline until a revocation."""

    def __init__(self, endpoint: Endpoint, address: Address, route: Route, tasks: TaskSet) -> None:
        self.address = address
        self.sent_count = 0  # of the microbatches on the open connection
        self._connection: Connection | None = None
        self._pending: deque[tuple[Microbatch, ByteArray]] = deque(
            maxlen=MAX_QUEUED_MICROBATCH_COUNT
        )
        self._task = tasks.start_task(self._maintain_connection(endpoint, CHANNELS[route]))

    @property
    def is_losing_packets(self) -> bool:
        """Its microbatches are then not in transit, and a new connection may work sooner."""
        return bool(self._connection and self._connection.is_losing_packets)

    def send_microbatch(self, microbatch: Microbatch, activations: ByteArray) -> None:
        if self._connection and not self._connection.is_closed:
            microbatch = replace(microbatch, sent_s=get_time_s())
            self._connection.send(microbatch, [activations.reshape(-1).data])
            self.sent_count += 1
        else:
            self._pending.append((microbatch, activations))

    def close(self) -> None:
        self._task.cancel()
        del self._task  # its traceback refers to this link, and the cycle would retain its buffers

    async def _maintain_connection(self, endpoint: Endpoint, channel: Channel) -> None:
        while True:
            try:
                async with endpoint.connect(self.address, channel, "worker") as connection:
                    connection.select_reno()
                    self._connection = connection
                    for _ in range(len(self._pending)):
                        self.send_microbatch(*self._pending.popleft())
                    while True:
                        await connection.receive_expected(LateActivations)
                        endpoint.link.record_late_frame()
            except CONNECTION_ERRORS as error:
                logger.debug("activation connection to %s ended: %r", self.address, error)
            self.sent_count = 0
            await asyncio.sleep(RETRY_DELAY_S)


class ActivationReceiver:
    """A late microbatch shows a full link at one of the ends, so both check theirs."""

    def __init__(self, connection: Connection, route: Route, link: Link) -> None:
        self.peer_name = connection.peer.name
        self.route = route
        self.received_count = 0
        self._connection = connection
        self._link = link
        self._delays = DelayMeter()
        self._delayed_count = 0

    async def receive_microbatch(self) -> tuple[Microbatch, Buffer]:
        microbatch, payload = await self._connection.receive_expected(Microbatch)
        self.received_count += 1
        delay_s = self._delays.measure_delay_s(microbatch.sent_s, get_time_s())
        delay_s -= LATE_TRANSMISSION_RATIO * len(payload) / (self._link.bytes_per_s or math.inf)
        self._delayed_count = self._delayed_count + 1 if delay_s > STANDING_DELAY_S else 0
        if delay_s > LATE_DELAY_S or self._delayed_count >= STANDING_MICROBATCH_COUNT:
            self._delayed_count = 0
            self._link.record_late_frame()
            self._connection.send(LateActivations())
        return microbatch, payload
