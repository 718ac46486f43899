"""Times one of the concurrent downloads from which the pool infers its switches."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import Callable

from layerpool.environment import get_time_s
from layerpool.protocol.messages import (
    LINK_PROBE_LAYER,
    TrafficClass,
    TransferTestRequest,
    TransferTestResult,
    WeightChunk,
    WeightRequest,
)
from layerpool.transport.connection import CONNECTION_ERRORS
from layerpool.transport.endpoint import Endpoint
from layerpool.worker.probes.link import get_download_bytes

WINDOW_S = 0.015  # at the port's rate, beside the round trip; it bounds the queue at a full link
WINDOW_CHUNK_COUNT = 4
RAMP_FRACTION = 0.2  # of the duration; it covers slow start, and downloads that start later


async def run_transfer_test(
    endpoint: Endpoint, request: TransferTestRequest, send: Callable[[TransferTestResult], None]
) -> None:
    start_s = get_time_s() + request.delay_s
    chunk_s = (WINDOW_S + endpoint.link.round_trip_s) / WINDOW_CHUNK_COUNT
    size_bytes = get_download_bytes(request.port_bytes_per_s, chunk_s)
    chunk_request = WeightRequest(LINK_PROBE_LAYER, 0, size_bytes, TrafficClass.PREFETCH)
    measured_s = (1 - RAMP_FRACTION) * request.duration_s
    end_s, received_bytes = start_s + request.duration_s, None
    start_counts = (0, 0)

    def read_counters() -> tuple[int, int]:
        return endpoint.link.received_bytes, endpoint.count_delivered_bytes()

    with contextlib.suppress(*CONNECTION_ERRORS):
        async with (
            asyncio.timeout(end_s - get_time_s()),
            endpoint.connect(request.source, "weights") as connection,
        ):
            if get_time_s() <= start_s:
                await asyncio.sleep(start_s - get_time_s())
                received_bytes, start_counts = 0, read_counters()
                for _ in range(WINDOW_CHUNK_COUNT):
                    connection.send(chunk_request)
                while True:
                    await connection.receive_expected(WeightChunk)
                    received_bytes += size_bytes * (end_s - measured_s <= get_time_s() <= end_s)
                    connection.send(chunk_request)
    if received_bytes is None:
        send(TransferTestResult(request.test_id, None, 0.0, 0.0))
        return
    port_rates = (
        (count - start_count) / request.duration_s
        for count, start_count in zip(read_counters(), start_counts, strict=True)
    )
    send(TransferTestResult(request.test_id, received_bytes / measured_s, *port_rates))
