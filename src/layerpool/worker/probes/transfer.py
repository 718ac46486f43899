"""Sustained downloads: for the rate of a port, and for the inference of the switches."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import Callable, Sequence

from layerpool.environment import get_time_s
from layerpool.protocol.messages import (
    LINK_PROBE_LAYER,
    TrafficClass,
    TransferTestRequest,
    TransferTestResult,
    WeightChunk,
    WeightRequest,
)
from layerpool.settings import Address
from layerpool.transport.connection import CONNECTION_ERRORS, Connection
from layerpool.transport.endpoint import Endpoint
from layerpool.transport.tasks import run_concurrently
from layerpool.worker.probes.link import get_download_bytes

WINDOW_S = 0.015  # at the port's rate, beside the round trip; it bounds the queue at a full link
WINDOW_CHUNK_COUNT = 4
RAMP_FRACTION = 0.2  # of the duration; it covers slow start, and downloads that start later
PORT_TEST_STEP_S, PORT_TEST_STEP_COUNT = 0.1, 5
PORT_TEST_WINDOW_S = 0.02  # as WINDOW_S, for all sources together


async def _download_forever(
    connection: Connection, window_bytes: float, on_chunk: Callable[[int], None] = lambda size: None
) -> None:
    size_bytes = get_download_bytes(window_bytes, 1 / WINDOW_CHUNK_COUNT)
    request = WeightRequest(LINK_PROBE_LAYER, 0, size_bytes, TrafficClass.PREFETCH)
    for _ in range(WINDOW_CHUNK_COUNT):
        connection.send(request)
    while True:
        await connection.receive_expected(WeightChunk)
        on_chunk(size_bytes)
        connection.send(request)


async def measure_sustained_rate(
    endpoint: Endpoint, sources: Sequence[Address], estimated_bytes_per_s: float
) -> float:
    """Return the rate of all incoming traffic while downloads from `sources` fill the port.

    The fastest step is omitted, since a large frame counts at once.
    """
    link = endpoint.link
    steps: list[tuple[int, float]] = []  # the size and duration of each

    async def measure_steps() -> None:
        for _ in range(PORT_TEST_STEP_COUNT):
            start_s, start_bytes = get_time_s(), link.received_bytes
            await asyncio.sleep(PORT_TEST_STEP_S)
            steps.append((link.received_bytes - start_bytes, get_time_s() - start_s))

    window_bytes = estimated_bytes_per_s * (PORT_TEST_WINDOW_S / len(sources) + link.round_trip_s)
    async with contextlib.AsyncExitStack() as stack:
        connections = [
            await stack.enter_async_context(endpoint.connect(address, "weights"))
            for address in sources
        ]
        await run_concurrently(
            measure_steps(),
            *(_download_forever(connection, window_bytes) for connection in connections),
            return_when=asyncio.FIRST_COMPLETED,
        )
    steps.remove(max(steps, key=lambda step: step[0] / step[1]))
    return sum(size_bytes for size_bytes, _ in steps) / sum(duration_s for _, duration_s in steps)


async def run_transfer_test(
    endpoint: Endpoint, request: TransferTestRequest, send: Callable[[TransferTestResult], None]
) -> None:
    start_s = get_time_s() + request.delay_s
    window_bytes = request.port_bytes_per_s * (WINDOW_S + endpoint.link.round_trip_s)
    measured_s = (1 - RAMP_FRACTION) * request.duration_s
    end_s = start_s + request.duration_s
    received_bytes: int | None = None
    start_counts = (0, 0)

    def read_counters() -> tuple[int, int]:
        return endpoint.link.received_bytes, endpoint.count_delivered_bytes()

    def record_chunk(size_bytes: int) -> None:
        nonlocal received_bytes
        if end_s - measured_s <= get_time_s() <= end_s:
            received_bytes = (received_bytes or 0) + size_bytes

    with contextlib.suppress(*CONNECTION_ERRORS):
        async with (
            asyncio.timeout(end_s - get_time_s()),
            endpoint.connect(request.source, "weights") as connection,
        ):
            if get_time_s() <= start_s:
                await asyncio.sleep(start_s - get_time_s())
                received_bytes, start_counts = 0, read_counters()
                await _download_forever(connection, window_bytes, record_chunk)
    if received_bytes is None:
        send(TransferTestResult(request.test_id, None, 0.0, 0.0))
        return
    port_rates = (
        (count - start_count) / request.duration_s
        for count, start_count in zip(read_counters(), start_counts, strict=True)
    )
    send(TransferTestResult(request.test_id, received_bytes / measured_s, *port_rates))
