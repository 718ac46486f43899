"""Sharing, pinning and eviction of cached prefixes."""

from dataclasses import replace

import msgspec
import pytest

from layerpool.leader.sequence_log import _create_entries
from layerpool.protocol.measurements import LayerCost
from layerpool.protocol.messages import LogEntry
from layerpool.scheduler.prefixes import RETENTION_S
from layerpool.scheduler.scheduler import Scheduler
from layerpool.scheduler.table import ADOPTED_GRACE_S
from tests.scheduler.pipeline import (
    LAYER_COUNT,
    MANIFEST,
    Pipeline,
    change_capacity,
    create_request,
)

SYSTEM_PROMPT = list(range(1000, 1100))  # three whole blocks


class SharingPipeline(Pipeline):
    def submit_prompt(self, request_id, prompt, cache_group="group", **fields):
        request = create_request(request_id, cache_group=cache_group, **fields)
        request = msgspec.structs.replace(request, prompt_token_ids=prompt)
        return self.scheduler.attach_request(self.now_s, request, [])

    def count_computed_tokens(self, request_id, prompt, **fields):
        """Run one request with one output token."""
        self.rows.clear()
        sequence = self.submit_prompt(request_id, prompt, max_tokens=1, **fields)
        self.run_until(lambda: sequence.output_token_ids)
        return sum(row.token_count for row in self.rows if row.sequence_id == sequence.sequence_id)

    def start_stream(self, request_id, prompt):
        sequence = self.submit_prompt(request_id, prompt, max_tokens=1000)
        self.run_until(lambda: sequence.output_token_ids)
        return sequence

    def evict_prefixes(self):
        self.scheduler.refresh_budget(self.now_s)
        self.scheduler.evict_prefixes(self.now_s, self.scheduler.capacity.admission_token_count)


@pytest.fixture
def pipeline():
    return SharingPipeline()


def test_next_turn_reuses_the_prompt_and_the_output(pipeline):
    first = pipeline.submit_prompt("first", SYSTEM_PROMPT, max_tokens=40)
    pipeline.run_until_idle()
    prompt = [*SYSTEM_PROMPT, *first.output_token_ids, 7, 8]
    assert pipeline.count_computed_tokens("second", prompt) == len(prompt) - 128


@pytest.mark.parametrize(
    ("prompt", "cache_group", "expected_count"),
    [
        (SYSTEM_PROMPT, "group", 4),
        (SYSTEM_PROMPT[:96], "group", 32),  # the last token is computed for its sample
        ([*SYSTEM_PROMPT[:40], 1, *SYSTEM_PROMPT[41:]], "group", 68),
        ([1, *SYSTEM_PROMPT[1:]], "group", 100),
        (SYSTEM_PROMPT, "other group", 100),
    ],
)
def test_only_equal_blocks_of_one_group_are_reused(pipeline, prompt, cache_group, expected_count):
    pipeline.count_computed_tokens("first", SYSTEM_PROMPT)
    count = pipeline.count_computed_tokens("second", prompt, cache_group=cache_group)
    assert count == expected_count


@pytest.mark.parametrize(("cache_group", "reuses_prefixes"), [("", True), ("group", False)])
def test_nothing_is_retained_without_reuse(pipeline, cache_group, reuses_prefixes):
    timing, pipeline.scheduler = (
        pipeline.scheduler.capacity.timing,
        Scheduler(MANIFEST, reuses_prefixes),
    )
    change_capacity(pipeline.scheduler, timing=timing)
    pipeline.set_capacity(10**6)
    for name in ("first", "second"):
        assert pipeline.count_computed_tokens(name, SYSTEM_PROMPT, cache_group=cache_group) == 100
    assert not pipeline.scheduler.get_live_sequence_ids()


def test_concurrent_requests_compute_and_store_one_prefix_once(pipeline):
    prefix = list(range(1024))
    pipeline.set_capacity(1024 + 41 * 64)
    sequences = [pipeline.submit_prompt(str(i), [*prefix, i], max_tokens=20) for i in range(40)]
    pipeline.run_until(lambda: len(pipeline.scheduler.admitted) == 40)
    pipeline.run_until_idle()
    assert sum(row.token_count for row in pipeline.rows) == 1024 + 40 * 20
    assert [len(sequence.output_token_ids) for sequence in sequences] == [20] * 40
    assert pipeline.scheduler.preemption_count == 0


def test_waiting_request_computes_the_prefix_of_a_cancelled_one(pipeline):
    prompt = list(range(4000))
    pipeline.submit_prompt("first", prompt)
    second = pipeline.submit_prompt("second", prompt)
    pipeline.run_step()
    assert not second.sequence_id
    pipeline.scheduler.detach_request(pipeline.now_s, "first")
    pipeline.run_until(lambda: second.output_token_ids)
    assert second.prefix_length > 0


def test_memory_shortage_evicts_all_but_the_blocks_that_a_stream_reads(pipeline):
    scheduler = pipeline.scheduler
    pipeline.count_computed_tokens("first", [*SYSTEM_PROMPT, *range(900)])
    stream = pipeline.start_stream("second", [*SYSTEM_PROMPT, 5])
    ((parent_id, _),) = stream.prefix
    pipeline.evict_prefixes()
    assert scheduler.get_max_lengths() == {parent_id: 992}
    assert scheduler.demand.used_token_count == 128
    pipeline.set_capacity(192)
    pipeline.evict_prefixes()
    assert scheduler.get_max_lengths() == {parent_id: 96}
    assert scheduler.count_trusted_entries() == [stream.committed_length] * LAYER_COUNT
    assert scheduler.preemption_count == 0


def test_retained_blocks_may_fill_nearly_all_of_a_large_cache(pipeline):
    scheduler = pipeline.scheduler
    pipeline.set_capacity(400_000)
    change_capacity(
        scheduler, timing=replace(scheduler.capacity.timing, cost=LayerCost(0.002, 1e-7, 0.0))
    )
    for index in range(46):
        pipeline.start_stream(f"stream-{index}", [index] * 7900)
    pipeline.count_computed_tokens("finished", SYSTEM_PROMPT)
    pipeline.evict_prefixes()
    assert scheduler.demand.used_token_count > 360_000
    assert scheduler.prefixes.retained_token_count == 96


def test_queue_orders_requests_by_their_uncached_tokens(pipeline):
    history = list(range(4000))
    pipeline.count_computed_tokens("first", history)
    pipeline.submit_prompt("new", [1] * 500, api_key_id="a")
    pipeline.submit_prompt("continuation", [*history, *[1] * 200], api_key_id="b")
    pipeline.run_until_idle()
    assert list(pipeline.outputs) == ["first", "continuation", "new"]


def test_conversation_expires_although_others_keep_using_its_system_prompt(pipeline):
    conversation = [*SYSTEM_PROMPT, *range(100)]
    pipeline.count_computed_tokens("first", conversation)
    pipeline.now_s += RETENTION_S / 2
    pipeline.count_computed_tokens("second", [*SYSTEM_PROMPT, *range(500, 600)])
    pipeline.now_s += RETENTION_S / 2
    pipeline.evict_prefixes()
    assert pipeline.count_computed_tokens("third", conversation) == 200 - 96
    pipeline.now_s += RETENTION_S
    pipeline.evict_prefixes()
    assert not pipeline.scheduler.get_live_sequence_ids()


def test_revocation_evicts_the_blocks_of_that_key_only(pipeline):
    for key in ("kept", "revoked"):
        pipeline.count_computed_tokens(key, SYSTEM_PROMPT, api_key_id=key, cache_group=key)
    pipeline.scheduler.prefixes.expire_revoked_extents(lambda key: key == "revoked")
    pipeline.evict_prefixes()
    assert pipeline.count_computed_tokens("a", SYSTEM_PROMPT, cache_group="kept") == 4
    assert pipeline.count_computed_tokens("b", SYSTEM_PROMPT, cache_group="revoked") == 100


def test_rows_in_flight_keep_the_prefix_of_a_discarded_request(pipeline):
    scheduler = pipeline.scheduler
    pipeline.count_computed_tokens("first", SYSTEM_PROMPT)
    stream = pipeline.start_stream("second", [*SYSTEM_PROMPT, 5])
    (batch,) = pipeline.issue_microbatches()
    scheduler.discard_request(pipeline.now_s, "second")
    scheduler.evict_prefixes(pipeline.now_s, 0)
    assert scheduler.get_live_sequence_ids() == {stream.prefix[0][0], stream.sequence_id}
    pipeline.return_result(batch)
    scheduler.commit_results(pipeline.now_s)
    scheduler.evict_prefixes(pipeline.now_s, 0)
    assert not scheduler.get_live_sequence_ids()


@pytest.mark.parametrize(("surviving_length", "expected_length"), [(96, 96), (70, 64), (0, 0)])
def test_replay_reuses_the_part_of_the_prefix_that_survives(
    pipeline, surviving_length, expected_length
):
    scheduler = pipeline.scheduler
    pipeline.count_computed_tokens("first", SYSTEM_PROMPT)
    stream = pipeline.start_stream("second", [*SYSTEM_PROMPT, 5])
    complete = {c.sequence_id: c.committed_length for c in scheduler.get_trusted_caches()}
    partial = complete | {stream.prefix[0][0]: surviving_length}
    scheduler.discard_microbatches()
    scheduler.resume_sequences(pipeline.now_s, [(3, complete), (LAYER_COUNT, partial)], [])
    pipeline.rows.clear()
    pipeline.run_until(lambda: len(stream.output_token_ids) == 3)
    assert stream.prefix_length == expected_length
    assert pipeline.rows[0].start_position == (101 if surviving_length == 96 else expected_length)


def test_new_leader_keeps_and_shares_the_prefix_of_a_running_stream(pipeline):
    pipeline.count_computed_tokens("first", SYSTEM_PROMPT)
    stream = pipeline.start_stream("second", [*SYSTEM_PROMPT, 5])
    entry = LogEntry(stream.trusted_cache, "second", 0, stream.output_token_ids, stream.prefix)
    successor = SharingPipeline()
    scheduler = successor.scheduler
    scheduler.adopt_sequences(0.0, [entry])
    scheduler.start_epoch(1, 0, has_prompt_route=False)
    successor.outputs = pipeline.outputs
    assert scheduler.get_trusted_caches() == pipeline.scheduler.get_trusted_caches()
    assert scheduler.attach_request(0.0, stream.request, []).committed_length == 101
    assert successor.count_computed_tokens("third", SYSTEM_PROMPT) == 4


def test_prefix_of_an_unclaimed_adopted_sequence_goes_with_it(pipeline):
    """Its tokens are unknown, so no request could reuse it."""
    pipeline.count_computed_tokens("first", SYSTEM_PROMPT)
    stream = pipeline.start_stream("second", [*SYSTEM_PROMPT, 5])
    entry = LogEntry(stream.trusted_cache, "second", 0, stream.output_token_ids, stream.prefix)
    successor = SharingPipeline()
    scheduler = successor.scheduler
    scheduler.adopt_sequences(0.0, [entry])
    for now_s, expected_count in [(0.0, 96), (ADOPTED_GRACE_S, 0)]:
        scheduler.expire_sequences(now_s, True)
        scheduler.prefixes.expire_revoked_extents(lambda key: False)
        successor.evict_prefixes()
        assert scheduler.prefixes.finished_token_count == expected_count


def adopt_streams(pipeline):
    """Return a new leader's pipeline, which has read the log of `pipeline`."""
    successor = SharingPipeline()
    entries = _create_entries(pipeline.scheduler.admitted.values(), {})
    successor.scheduler.adopt_sequences(0.0, entries)
    successor.scheduler.start_epoch(1, 0, has_prompt_route=False)
    successor.outputs = pipeline.outputs
    return successor


def revoke_key(pipeline, key_id):
    for _ in range(2):  # the coordinator polls the store, and the leader ticks
        pipeline.scheduler.expire_revoked_keys(key_id.__eq__)
        pipeline.scheduler.expire_sequences(pipeline.now_s, True)
        pipeline.evict_prefixes()


@pytest.mark.parametrize("failed_part", ["leader", "gateway"])
def test_revocation_frees_the_blocks_that_wait_for_a_client_after_a_failure(pipeline, failed_part):
    pipeline.count_computed_tokens("first", SYSTEM_PROMPT)
    pipeline.start_stream("second", [*SYSTEM_PROMPT, 5])
    if failed_part == "leader":
        pipeline = adopt_streams(pipeline)
    else:
        pipeline.scheduler.detach_request(pipeline.now_s, "second", is_gateway_lost=True)
    revoke_key(pipeline, "other")
    assert pipeline.scheduler.admitted
    revoke_key(pipeline, "key")
    assert not pipeline.scheduler.get_live_sequence_ids()


def test_adopted_blocks_belong_to_the_key_that_reads_the_most_of_them(pipeline):
    private_prompt = [*SYSTEM_PROMPT, *range(300)]
    pipeline.count_computed_tokens("first", private_prompt, api_key_id="alice")
    streams = [
        pipeline.submit_prompt(key_id, [*prompt, 7], api_key_id=key_id, max_tokens=1000)
        for key_id, prompt in (("bob", SYSTEM_PROMPT), ("alice", private_prompt))
    ]
    pipeline.run_until(lambda: all(stream.output_token_ids for stream in streams))
    successor = adopt_streams(pipeline)
    for stream in streams:
        successor.scheduler.attach_request(0.0, stream.request, [])
    successor.scheduler.discard_request(0.0, "alice")
    revoke_key(successor, "alice")
    computed_count = successor.count_computed_tokens("probe", private_prompt, api_key_id="bob")
    assert computed_count == len(private_prompt) - 96


def test_small_shortage_evicts_only_the_end_of_a_conversation(pipeline):
    prompt = list(range(3200))
    pipeline.count_computed_tokens("first", prompt)
    pipeline.set_capacity(3200)
    pipeline.evict_prefixes()
    assert pipeline.count_computed_tokens("second", prompt) == 320  # the reserve for evictions


def test_reuse_raises_the_cache_that_the_planner_is_asked_for(pipeline):
    prompt, demands = list(range(6400)), []
    for index in range(30):
        pipeline.start_stream(str(index), [*prompt, index])
        pipeline.scheduler.refresh_budget(pipeline.now_s)
        demands.append(pipeline.scheduler.demand)
        pipeline.scheduler.discard_request(pipeline.now_s, str(index))
    assert demands[0].reused_ratio == 0 and demands[-1].reused_ratio > 0.9
    assert demands[-1].desired_token_count > 1.3 * demands[-1].used_token_count
