"""A prompt owner without a replica, on loopback. The tests act as leader and compute thread."""

import numpy as np
import pytest
from msgspec.structs import replace

from layerpool.protocol.epochs import Stamp
from layerpool.protocol.messages import LiveSequences, Microbatch, Row
from layerpool.protocol.plans import Stage
from layerpool.worker.cache.prompt_demand import PromptDemand
from tests.worker import test_replication
from tests.worker.test_replication import NAMES, create_entries, read_entries, wait_until

pipeline = test_replication.pipeline


def send_prompt_lengths(replica, lengths):
    stamp = Stamp(replica.endpoint.pool_id, 0, replica.node.stamp.epoch, "leader", 1)
    replica.node.handle_leader_message(LiveSequences(stamp, [], 0, {}, lengths))
    replica.follower.pull_prompt_entries()


def get_length(replica, sequence_id):
    return replica.node.caches.get_lengths(0, [sequence_id])[0]


@pytest.fixture
async def prompt_only_pipeline(pipeline):
    """Sequence 1 has left the prompt route, and sequence 2 is on it."""
    decode, prompt, replica = pipeline.replicas.values()
    await pipeline.start_replication(NAMES)
    decode.write_entries(1, 0, 2000)
    prompt.write_entries(2, 0, 100)
    for follower in (decode, prompt, replica):
        await follower.wait_for_entries(1, 2000)
        await follower.wait_for_entries(2, 100)
    send_prompt_lengths(prompt, {2: 500})
    pipeline.assign_layer(["prompt"], has_cache=False)
    await wait_until(lambda: len(decode.get_subscriptions()) == 1)
    return pipeline


async def test_prompt_cache_keeps_only_the_listed_entries(prompt_only_pipeline):
    decode, prompt, replica = prompt_only_pipeline.replicas.values()
    caches = prompt.node.caches
    decode.write_entries(3, 0, 1000)
    await replica.wait_for_entries(3, 1000)
    assert (list(caches.replicas.layers), list(caches.prompts.indexes)) == ([], [2])
    assert np.array_equal(read_entries(caches.prompts, 2), create_entries(2, 0, 100))
    assert caches.resident_bytes == 128 * caches.prompts.entry_bytes
    send_prompt_lengths(prompt, {})
    assert caches.prompts.used_block_count == 0


async def test_prompt_cache_pulls_a_prefix_as_far_as_it_is_read(prompt_only_pipeline):
    prompt = prompt_only_pipeline.replicas["prompt"]
    send_prompt_lengths(prompt, {1: 640})
    await wait_until(lambda: get_length(prompt, 1) >= 640)
    assert np.array_equal(read_entries(prompt.node.caches.prompts, 1), create_entries(1, 0, 640))
    send_prompt_lengths(prompt, {1: 64})
    assert prompt.node.caches.prompts.used_block_count == 2


async def test_prompt_cache_becomes_a_replica_with_its_entries(prompt_only_pipeline):
    prompt = prompt_only_pipeline.replicas["prompt"]
    prompt_only_pipeline.assign_layer(["prompt"])
    assert (get_length(prompt, 1), get_length(prompt, 2)) == (0, 100)
    assert not prompt.node.caches.prompts.layers
    await prompt.wait_for_entries(1, 2000)
    await prompt.wait_for_entries(2, 100)


async def test_cutover_that_swaps_the_routes_waits_for_the_whole_cache(prompt_only_pipeline):
    """The former decode owner stays a writer, but may then give up its replica."""
    pipeline, prompt = prompt_only_pipeline, prompt_only_pipeline.replicas["prompt"]
    stages = {"stages": (Stage("prompt", 0, 1),), "prompt_stages": (Stage("decode", 0, 1),)}
    pipeline.assign_layer(NAMES, (pipeline.plan, replace(pipeline.plan, epoch=2, **stages)))
    assert prompt.follower.get_catch_up_serial(pipeline.serial) < pipeline.serial
    await wait_until(lambda: prompt.follower.get_catch_up_serial(0) == pipeline.serial)
    assert get_length(prompt, 1) == 2000


@pytest.mark.parametrize(
    ("next_microbatch_id", "unfinished_ids", "expected"),
    [(8, [], {1: 64, 2: 36}), (10, [8], {1: 64, 2: 36}), (10, [], {})],
)
def test_list_frees_only_the_finished_microbatches_that_it_covers(
    next_microbatch_id, unfinished_ids, expected
):
    stamp, demand = Stamp("pool", 0, 1, "leader", 1), PromptDemand()
    demand.record_microbatch(Microbatch(stamp, 8, 0, [Row(2, 64, 36, 1, None, 0, ((1, 64),))], []))
    demand.apply_list(LiveSequences(stamp, [], 0, {}, {}, next_microbatch_id), unfinished_ids)
    assert demand.lengths == expected
