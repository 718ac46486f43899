import asyncio
import math
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from layerpool.protocol.messages import CachePull, Revocation, Subscribe
from layerpool.security.interface import PeerIdentity
from layerpool.transport.tasks import run_in_background
from layerpool.worker.cache import PagedCache
from layerpool.worker.cache_publisher import UPDATES_PER_JOB, CachePublisher
from layerpool.worker.node import WorkerNode
from tests.worker.test_fence import SEQUENCE_ID, create_assignment


class StandbyConnection:
    """Subscribes to layer 0, pulls once, and records the pacing rate of each pushed update."""

    is_closed = False
    unsent_bytes = 0

    def __init__(self, stamp):
        self.peer = PeerIdentity(stamp.node, "worker", "")
        self.pacing_rate = math.inf
        self.update_rates = []
        self.pull_answered = asyncio.Event()
        self._messages = asyncio.Queue()
        self._messages.put_nowait(Subscribe(stamp, [], {0: []}))
        self._messages.put_nowait(CachePull([0], 1000, False))

    async def receive(self):
        return await self._messages.get(), b""

    def set_pacing_rate(self, bytes_per_s):
        self.pacing_rate = bytes_per_s

    def send(self, update, payloads):
        if update.backlogs is None:
            self.update_rates.append(self.pacing_rate)
        else:
            self.pull_answered.set()


def record_decode(cache, publisher):
    indexes = cache.get_indexes([SEQUENCE_ID])
    layout = cache.create_layout(indexes, cache.layers[0].lengths[indexes], np.array([1]))
    cache.layers[0].lengths[indexes] += 1
    job = mock.Mock(end_layer=1, sequence_indexes=indexes, layout=layout)
    job.microbatch.next_layer = 0
    publisher.record_job(job)


@pytest.mark.parametrize("has_new_entries", [False, True])
async def test_cutover_lifts_the_pacing_of_every_standby(has_new_entries):
    """Even without new entries, the kernel may still hold a part of the last paced update."""
    node = WorkerNode("pool", "worker", 1, mock.Mock(), PagedCache(8, 64, 2**20), mock.Mock())
    assignment = replace(
        create_assignment(4, 100, Revocation(0, 0)),
        link_bytes_per_s=1e6,
        member_incarnations=frozenset({1}),
    )
    node.handle_leader_message(assignment)
    node.add_layer(0, mock.Mock())
    publisher = CachePublisher(node)
    standbys = [
        StandbyConnection(replace(node.stamp, node=f"standby-{index}"))
        for index in range(UPDATES_PER_JOB + 1)
    ]
    async with run_in_background(*map(publisher.serve_standby, standbys)):
        for standby in standbys:
            await standby.pull_answered.wait()
        record_decode(node.cache, publisher)
        for _ in standbys:
            publisher.publish_entries()
        assert all(standby.pacing_rate < math.inf for standby in standbys)

        plans = (*node.plans, replace(node.plans[-1], epoch=5))
        stamp = replace(assignment.stamp, epoch=5)
        node.handle_leader_message(
            replace(assignment, stamp=stamp, serial=2, live_plans=plans, fence=None)
        )
        if has_new_entries:
            record_decode(node.cache, publisher)
        publisher.publish_entries()
    for standby in standbys:
        assert standby.pacing_rate == math.inf
        assert standby.update_rates[1:] == ([math.inf] if has_new_entries else [])
