"""Publishers and followers on loopback. The tests act as leader and compute thread."""

import asyncio
import contextlib
import math
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from layerpool.protocol.epochs import Stamp, Verdict
from layerpool.protocol.messages import (
    Assignment,
    CacheSegment,
    CacheUpdate,
    Microbatch,
    Row,
    TrustedCache,
)
from layerpool.protocol.plans import Holding, Plan, Stage
from layerpool.security.authority import create_pool_authority
from layerpool.settings import Address
from layerpool.transport.endpoint import Endpoint
from layerpool.transport.link import MAX_CHUNK_BYTES
from layerpool.transport.tasks import TaskSet
from layerpool.worker.cache.paged import PagedCache
from layerpool.worker.cache.updates import apply_segments, split_segment
from layerpool.worker.jobs import Job
from layerpool.worker.node import WorkerNode
from layerpool.worker.replication import follower as cache_follower
from layerpool.worker.replication.follower import CacheFollower
from layerpool.worker.replication.publisher import CachePublisher
from tests.transport.test_endpoint import TIMEOUT_S, create_credentials

pytestmark = pytest.mark.simulated

ENTRY_BYTES = 1024
NAMES = ("decode", "prompt", "replica")


def create_entries(sequence_id, start, end):
    values = np.arange(start, end, dtype=np.int64) + 10_000 * sequence_id
    return np.repeat(values, ENTRY_BYTES // 8).view(np.uint8).reshape(-1, ENTRY_BYTES)


def read_entries(cache, sequence_id):
    indexes = cache.get_indexes([sequence_id])
    layout = cache.create_layout(indexes, np.array([0]), cache.layers[0].lengths[indexes])
    return cache.layers[0].entries[layout.token_slots]


async def wait_until(condition):
    async with asyncio.timeout(TIMEOUT_S):
        while not condition():
            await asyncio.sleep(0.005)


class Replica:
    def __init__(self, endpoint, tasks):
        self.endpoint, self.address = endpoint, None
        endpoint.link.set_conditions(1e8)
        self.cache = PagedCache(ENTRY_BYTES, 4096, 2**26)
        port = mock.Mock(handle_assignment=self._handle_assignment)
        self.node = WorkerNode(
            endpoint.pool_id, endpoint.name, endpoint.incarnation, mock.Mock(), self.cache, port
        )
        self.publisher = CachePublisher(self.node, endpoint.link)
        self.follower = CacheFollower(self.node, endpoint, tasks)

    def _handle_assignment(self, is_new_revocation):
        if is_new_revocation:
            self.publisher.close_connections()
        self.publisher.handle_assignment()
        self.follower.update_sources(is_new_revocation)

    def write_entries(self, sequence_id, start, end, is_published=True):
        indexes, layer_cache = self.cache.get_indexes([sequence_id]), self.cache.layers[0]
        layout = self.cache.create_layout(indexes, np.array([start]), np.array([end - start]))
        lengths = layer_cache.lengths[indexes]
        layer_cache.entries[layout.token_slots] = create_entries(sequence_id, start, end)
        layer_cache.lengths[indexes] = np.maximum(lengths, end)
        rows = [Row(sequence_id, start, end - start, 1, None, 0)]
        microbatch = Microbatch(self.node.stamp, 0, 0, rows, [])
        present_lengths = [lengths if lengths[0] > start else None]
        if is_published:
            self.publisher.publish_entries(
                Job(
                    microbatch, [(None, layer_cache)], indexes, layout, None, present_lengths, False
                )
            )

    async def wait_for_entries(self, sequence_id, length):
        await wait_until(lambda: len(read_entries(self.cache, sequence_id)) >= length)
        expected = create_entries(sequence_id, 0, length)
        assert np.array_equal(read_entries(self.cache, sequence_id), expected)

    def get_subscriptions(self):
        return [s for s in self.publisher._subscriptions.values() if s.request.live_layers]


class Pipeline:
    def __init__(self, replicas):
        self.replicas = replicas
        self.serial = 0
        self.plan = Plan(
            pipeline_id=0,
            epoch=1,
            revocation_epoch=1,
            first_microbatch_id=0,
            leader="leader",
            leader_incarnation=1,
            stages=(Stage("decode", 0, 1),),
            prompt_stages=(Stage("prompt", 0, 1),),
            incarnations={name: r.endpoint.incarnation for name, r in replicas.items()},
            reason="",
        )

    def assign_layer(self, names, plans=None, has_cache=True, standby_sources=None):
        plans = plans or (self.plan,)
        self.serial += 1
        for replica in map(self.replicas.get, names):
            replica.node.handle_leader_message(
                Assignment(
                    Stamp(replica.endpoint.pool_id, 0, plans[-1].epoch, "leader", 1),
                    1,
                    self.serial,
                    plans,
                    (Holding(0, has_cache),),
                    {name: other.address for name, other in self.replicas.items()},
                    frozenset(),
                    None,
                    member_incarnations=frozenset(self.plan.incarnations.values()),
                    standby_sources=standby_sources or {},
                )
            )
            replica.node.add_layer(0, mock.Mock())
            replica.follower.update_sources()

    async def start_replication(self, names):
        self.assign_layer(names)
        for name in ("decode", "prompt"):
            get_subscriptions = self.replicas[name].get_subscriptions
            await wait_until(lambda get=get_subscriptions: len(get()) == len(names) - 1)
        await self.wait_for_lengths()

    async def wait_for_lengths(self):
        sources = [s for r in self.replicas.values() for s in r.follower._sources.values()]
        await wait_until(lambda: not any(s.requests or s.interrupted_layers for s in sources))

    def count_sent_entries(self):
        return [self.replicas[name].publisher.sent_bytes // ENTRY_BYTES for name in NAMES]


@pytest.fixture
async def pipeline(tmp_path):
    authority, tasks, replicas = create_pool_authority(), TaskSet(), {}
    async with contextlib.AsyncExitStack() as stack:
        for name in NAMES:
            endpoint = Endpoint(name, create_credentials(tmp_path, authority, name, "worker"))
            replica = replicas[name] = Replica(endpoint, tasks)
            handlers = {"cache": replica.publisher.serve_follower}
            listener = endpoint.listen(Address("127.0.0.1", 0), handlers)
            replica.address = Address("127.0.0.1", await stack.enter_async_context(listener))
        supervisor = asyncio.create_task(tasks.supervise_tasks())
        yield Pipeline(replicas)
        supervisor.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await supervisor


async def test_two_writers_send_each_entry_once_to_each_follower(pipeline):
    decode, prompt, replica = pipeline.replicas.values()
    await pipeline.start_replication(NAMES)
    for sequence_id in range(3):
        prompt.write_entries(sequence_id, 0, 100)
        await decode.wait_for_entries(sequence_id, 100)
        for position in range(100, 110):
            decode.write_entries(sequence_id, position, position + 1)
        await prompt.wait_for_entries(sequence_id, 110)
        await replica.wait_for_entries(sequence_id, 110)
    await asyncio.sleep(2.5 * cache_follower.POLL_INTERVAL_S)
    assert pipeline.count_sent_entries() == [2 * 30, 2 * 300, 0]


async def test_recomputed_entries_are_not_pushed(pipeline):
    decode, prompt, _ = pipeline.replicas.values()
    await pipeline.start_replication(NAMES[:2])
    decode.write_entries(1, 0, 50)
    await prompt.wait_for_entries(1, 50)
    prompt.write_entries(1, 0, 60)
    await decode.wait_for_entries(1, 60)
    assert pipeline.count_sent_entries() == [50, 10, 0]


async def test_a_new_replica_pulls_each_entry_from_one_writer(pipeline):
    decode, prompt, replica = pipeline.replicas.values()
    pipeline.assign_layer(NAMES[:2])
    for sequence_id in range(10):
        decode.write_entries(sequence_id, 0, 1000, is_published=False)
        prompt.write_entries(sequence_id, 0, 1000, is_published=False)
    pipeline.assign_layer(NAMES)
    for sequence_id in range(10):
        await replica.wait_for_entries(sequence_id, 1000)
    assert sum(pipeline.count_sent_entries()) == 10_000


@pytest.mark.parametrize("is_named", [True, False])
async def test_a_new_replica_pulls_from_a_standby_only_if_the_leader_names_it(pipeline, is_named):
    decode, standby, replica = pipeline.replicas.values()
    pipeline.plan = replace(pipeline.plan, prompt_stages=())
    pipeline.assign_layer(NAMES[:2])
    decode.write_entries(1, 0, 1000, is_published=False)
    await standby.wait_for_entries(1, 1000)
    decode.address = None  # so that the new replica reaches only the standby
    pipeline.assign_layer(["replica"], standby_sources={0: "prompt"} if is_named else {})
    if is_named:
        await replica.wait_for_entries(1, 1000)
    else:
        update = CacheUpdate(standby.node.stamp, [CacheSegment([0], [1], [0], [1])])
        assert replica.node.handle_cache_update(update, bytes(ENTRY_BYTES)) is Verdict.REJECT


async def test_an_idle_pull_connection_is_closed_and_opened_again(pipeline, monkeypatch):
    monkeypatch.setattr(cache_follower, "IDLE_CHECK_INTERVAL_S", 0.05)
    decode, prompt, _ = pipeline.replicas.values()
    await pipeline.start_replication(NAMES[:2])
    for sequence_id in range(2):
        decode.write_entries(sequence_id, 0, 100, is_published=False)
        await prompt.wait_for_entries(sequence_id, 100)
        await wait_until(lambda: len(decode.publisher._connections) == 1)


async def test_late_answers_suspend_only_a_third_copy_which_then_catches_up(pipeline, monkeypatch):
    decode, prompt, replica = pipeline.replicas.values()
    await pipeline.start_replication(NAMES)
    monkeypatch.setattr(cache_follower, "SUSPENSION_DURATION_S", 3.0)
    with monkeypatch.context() as context:
        context.setattr(cache_follower, "LATE_ANSWER_S", 0)
        await wait_until(lambda: len(prompt.get_subscriptions()) == 1)
    assert [s.connection.peer.name for s in prompt.get_subscriptions()] == ["decode"]
    prompt.write_entries(1, 0, 100)
    await decode.wait_for_entries(1, 100)
    await replica.wait_for_entries(1, 100)


async def test_cold_copy_on_a_full_link_gets_pushes_only_near_its_end(pipeline):
    decode, _, replica = pipeline.replicas.values()
    await pipeline.start_replication(NAMES[:2])
    decode.write_entries(1, 0, 4000)
    follower, entry_counts = replica.follower, []
    follower._push_limiter = mock.Mock(max_bytes_per_s=1e6, suspended_at_s={})
    follower._push_limiter.is_due.return_value = False
    subscribe_layer = follower._subscribe_layer

    def record_subscription(layer):
        entry_counts.append(replica.cache.count_entries(layer))
        subscribe_layer(layer)

    follower._subscribe_layer = record_subscription
    await pipeline.replicas["prompt"].wait_for_entries(1, 4000)
    pipeline.assign_layer(NAMES)
    await wait_until(lambda: len(decode.get_subscriptions()) == 2)
    assert min(entry_counts) >= 3600


async def test_a_lost_push_is_pulled_without_the_entries_after_it(pipeline):
    decode, prompt, replica = pipeline.replicas.values()
    await pipeline.start_replication(NAMES)
    prompt.write_entries(1, 0, 100, is_published=False)
    decode.write_entries(1, 0, 100, is_published=False)
    decode.write_entries(1, 100, 105)
    await replica.wait_for_entries(1, 105)
    await prompt.wait_for_entries(1, 105)
    assert sum(pipeline.count_sent_entries()) == 100 + 2 * 5


async def test_catch_up_waits_for_the_former_owner_and_is_not_paced(pipeline):
    decode, prompt, _ = pipeline.replicas.values()
    await pipeline.start_replication(NAMES[:2])
    (subscription,) = prompt.get_subscriptions()
    subscription.connection.set_pacing_rate = set_pacing_rate = mock.Mock()
    prompt.write_entries(1, 0, 100)
    await decode.wait_for_entries(1, 100)
    assert set_pacing_rate.call_args.args[0] < math.inf

    prompt.write_entries(1, 100, 2000, is_published=False)
    plans = (pipeline.plan, replace(pipeline.plan, epoch=2, prompt_stages=()))
    pipeline.assign_layer(NAMES[:2], plans)
    assert set_pacing_rate.call_args.args == (math.inf,)
    assert decode.follower.get_catch_up_serial(pipeline.serial) < pipeline.serial
    await wait_until(lambda: decode.follower.get_catch_up_serial(0) == pipeline.serial)
    assert np.array_equal(read_entries(decode.cache, 1), create_entries(1, 0, 2000))


async def test_another_worker_at_the_former_owners_address_ends_no_catch_up(pipeline):
    decode, prompt, replica = pipeline.replicas.values()
    prompt.address, connect = replica.address, mock.Mock(wraps=decode.endpoint.connect)
    decode.endpoint.connect = connect
    plans = (pipeline.plan, replace(pipeline.plan, epoch=2, prompt_stages=()))
    pipeline.assign_layer(["replica"], plans[-1:], has_cache=False)
    pipeline.assign_layer(["decode"], plans)
    await wait_until(lambda: connect.call_count > 2 or decode.follower.get_catch_up_serial(0))
    assert not decode.follower.get_catch_up_serial(0)


async def test_a_new_prompt_owner_pulls_only_the_prompts_in_progress_at_once(pipeline):
    decode, prompt, replica = pipeline.replicas.values()
    await pipeline.start_replication(NAMES[:2])
    decode.write_entries(1, 0, 2000)
    prompt.write_entries(2, 0, 100)
    await decode.wait_for_entries(2, 100)

    replica.endpoint.link.ingress.delay_copies(10 * TIMEOUT_S)
    moved = replace(pipeline.plan, epoch=2, prompt_stages=(Stage("replica", 0, 1),))
    pipeline.assign_layer(NAMES, (pipeline.plan, moved))
    replica.node.caches.demand.lengths = {2: 100}
    assert replica.follower.get_catch_up_serial(pipeline.serial) < pipeline.serial
    await replica.wait_for_entries(2, 100)
    await wait_until(lambda: replica.follower.get_catch_up_serial(0) == pipeline.serial)
    assert len(read_entries(replica.cache, 1)) == 0


def apply_entries(cache, start, end, entries=None):
    entries = create_entries(1, start, end) if entries is None else entries
    segment = CacheSegment([0], [1], [start], [end - start])
    apply_segments(cache, [segment], entries.tobytes(), lambda sequence_id: True)


@pytest.fixture
def cache():
    cache = PagedCache(ENTRY_BYTES, 4096, 2**26)
    cache.add_layer(0)
    return cache


def test_entries_count_only_when_all_earlier_ones_have_arrived(cache):
    entry_counts = []
    for start, end in [(100, 101), (0, 40), (101, 102), (70, 100), (40, 70)]:
        apply_entries(cache, start, end)
        entry_counts.append(cache.count_entries(0))
    assert entry_counts == [0, 40, 40, 40, 102]
    assert np.array_equal(read_entries(cache, 1), create_entries(1, 0, 102))


def test_an_update_does_not_replace_present_entries(cache):
    apply_entries(cache, 0, 40)
    entries = create_entries(1, 30, 50)
    entries[:10] = 0
    apply_entries(cache, 30, 50, entries)
    assert np.array_equal(read_entries(cache, 1), create_entries(1, 0, 50))


@pytest.mark.parametrize(
    ("committed_length", "retained_lengths", "expected_block_count"),
    [(0, (), 0), (20, (), 1), (0, ((1, 40),), 2)],
)
def test_fence_frees_the_blocks_beyond_the_trusted_length(
    cache, committed_length, retained_lengths, expected_block_count
):
    apply_entries(cache, 0, 70)
    cache.truncate_sequences([TrustedCache(1, committed_length, retained_lengths)])
    assert cache.used_block_count == expected_block_count


@pytest.mark.parametrize("is_released", [False, True])
def test_fences_and_releases_discard_entries_ahead_of_the_prefix(cache, is_released):
    apply_entries(cache, 40, 50)
    cache.truncate_sequences([] if is_released else [TrustedCache(1, 45, ())])
    apply_entries(cache, 0, 40)
    assert cache.count_entries(0) == 40


async def test_large_job_is_pushed_in_chunks(pipeline):
    decode, _, replica = pipeline.replicas.values()
    await pipeline.start_replication(NAMES)
    token_count = 5 * MAX_CHUNK_BYTES // 2 // ENTRY_BYTES
    node = replica.node
    with mock.patch.object(node, "handle_cache_update", wraps=node.handle_cache_update) as handler:
        decode.write_entries(1, 0, token_count)
        await replica.wait_for_entries(1, token_count)
    assert max(len(call.args[1]) for call in handler.call_args_list) <= MAX_CHUNK_BYTES


def test_split_segment_keeps_every_token_in_order():
    parts = split_segment(CacheSegment([3, 4], [7, 8], [10, 0], [5, 3]), MAX_CHUNK_BYTES // 8)
    assert list(parts) == [
        CacheSegment([3, 4], [7], [10], [4]),
        CacheSegment([3, 4], [7, 8], [14, 0], [1, 3]),
    ]
