"""A cap on the network rate. The tests bound durations from below, which load cannot break."""

import asyncio
import time

import pytest

from layerpool.protocol.messages import Echo, LocateWeights
from tests.transport.test_endpoint import server  # noqa: F401

FRAME_BYTES, FRAME_COUNT, CONNECTION_COUNT = 50_000, 6, 2
CAP_BYTES_PER_S = 1e6


@pytest.mark.parametrize("direction", ["egress", "ingress"])
async def test_connections_share_the_cap_and_keep_their_order(server, direction):  # noqa: F811
    link = server.client.link
    link.set_rate_cap(CAP_BYTES_PER_S)
    (link.ingress_cap if direction == "egress" else link.egress_cap).bytes_per_s = float("inf")

    async def exchange_frames():
        async with server.client.connect(server.address, "control") as connection:
            for index in range(FRAME_COUNT):
                connection.send(Echo(), [bytes([index]) * FRAME_BYTES])
                connection.send(LocateWeights(index))
            for index in range(FRAME_COUNT):
                assert (await connection.receive_expected(Echo))[1][0] == index
                assert (await connection.receive())[0] == LocateWeights(index)

    start_s = time.monotonic()
    await asyncio.gather(*(exchange_frames() for _ in range(CONNECTION_COUNT)))
    min_bytes = FRAME_BYTES * (FRAME_COUNT - 1) * CONNECTION_COUNT
    assert time.monotonic() - start_s >= min_bytes / CAP_BYTES_PER_S


async def test_frames_without_a_payload_pass_the_backlog_of_another_connection(server):  # noqa: F811
    server.client.link.set_rate_cap(100)
    async with (
        server.client.connect(server.address, "control") as bulk,
        server.client.connect(server.address, "control") as control,
    ):
        for _ in range(2):
            bulk.send(Echo(), [bytes(FRAME_BYTES)])
        control.send(LocateWeights(1))
        assert (await control.receive())[0] == LocateWeights(1)
        assert bulk.unsent_bytes > FRAME_BYTES
