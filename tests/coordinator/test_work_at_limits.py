"""The work of one event-loop turn, or of one read, must not grow with the load or the store."""

import base64
from bisect import bisect_left
from types import SimpleNamespace
from unittest import mock

import msgspec

from layerpool.gateway.requests.table import GenerationTable
from layerpool.gateway.router import Router
from layerpool.leader.pipeline import PipelineController
from layerpool.protocol.epochs import Stamp
from layerpool.scheduler.prefixes import PrefixCache
from layerpool.settings import PoolSettings
from layerpool.store.etcd import EtcdStore
from layerpool.transport.connection import MAX_SEND_BUFFER_BYTES
from tests.gateway import test_prefix_affinity
from tests.known_issues import parametrize_trigger
from tests.scheduler.pipeline import MANIFEST, create_request

PROMPT_LENGTH = 130_000
LONG_MANIFEST = msgspec.structs.replace(MANIFEST, max_context_tokens=2**17)


def create_long_requests(request_count):
    request = create_request("", prompt_length=PROMPT_LENGTH)
    return [msgspec.structs.replace(request, request_id=str(i)) for i in range(request_count)]


@parametrize_trigger("request_count", 10, 600, "a new leader hashes all prompts in one turn")
def test_new_leader_attaches_long_prompts_in_several_turns(request_count):
    """600 such prompts take longer than the lease, so each term ends before its first token."""
    identity = Stamp("pool", 0, 0, "leader", 1)
    leader = PipelineController(identity, LONG_MANIFEST, PoolSettings(), None, mock.Mock(), 0.0)
    with mock.patch.object(PrefixCache, "match_prefix") as match_prefix:
        for request in create_long_requests(request_count):
            leader.attach_request(0.0, request, [])
        match_prefix.reset_mock()
        leader.handle_tick(1.0)
    assert 0 < match_prefix.call_count <= 100


@parametrize_trigger("request_count", 10, 420, "a gateway resubmits all requests in one turn")
def test_resubmission_to_a_new_leader_fits_the_send_buffer(monkeypatch, request_count):
    router, sizes_bytes = Router(LONG_MANIFEST, 1000), []
    for request in create_long_requests(request_count):
        router.open_stream(request, [], 0, True, 5, mock.Mock())

    def record_size(message):
        sizes_bytes.append(len(msgspec.msgpack.encode(message)))

    monkeypatch.setattr(test_prefix_affinity, "ignore_message", record_size)
    test_prefix_affinity.report_loads(router, [0])
    assert 0 < sum(sizes_bytes) <= MAX_SEND_BUFFER_BYTES


@parametrize_trigger("value_count", 100, 5, "the idle cache counts tokens, not objects")
def test_short_requests_leave_few_objects_for_the_garbage_collector(monkeypatch, value_count):
    """A full collection with 70,000 idle generations takes longer than the lease."""
    monkeypatch.setattr("layerpool.gateway.requests.table.get_boot_time_s", lambda: 0.0)
    table = GenerationTable(retention_s=3600)
    for index in range(70_000):
        table.deactivate_generation(SimpleNamespace(request_id=str(index), value_count=value_count))
    table.evict_idle_generations()
    assert len(table.list_generations()) <= 20_000


@parametrize_trigger("key_count", 100, 100_000, "each page requests the whole remaining range")
async def test_listing_makes_etcd_visit_each_key_a_few_times(key_count):
    """etcd counts all keys of a range, whatever the `limit`. A backup begins with a listing."""
    store, visited_counts = EtcdStore(mock.Mock(), "test"), []
    keys = [f"{store._data_prefix}{index:06}".encode() for index in range(key_count)]

    async def read_range(path, request):
        start, end = (
            bisect_left(keys, base64.b64decode(request[name])) for name in ("key", "range_end")
        )
        visited_counts.append(end - start)
        page = keys[start:end][: request["limit"]]
        items = [
            {"key": base64.b64encode(key), "name": key.decode(), "value": b"", "mod_revision": 1}
            for key in page
        ]
        has_more = len(page) < end - start
        return {"header": {"revision": 1}, "kvs": items, "count": end - start, "more": has_more}

    store._call_read = read_range
    assert len(await store.list_revisions("")) == key_count
    assert sum(visited_counts) <= 10 * key_count
