"""Live migration and crash recovery on pools of real processes."""

import openai
import pytest

from layerpool.models.reference import generate_reference
from layerpool.testbed.hosts.spec import WorkerSpec
from layerpool.testbed.options import PoolOptions
from tests.desktop.pool_helpers import BackgroundLoad, get_node, list_owners

MEMORY_BYTES = 400_000_000


def vacate_node(pool, node):
    pool.drain_host(node)
    pool.wait_until(lambda: get_node(pool.get_status(), node).state == "drained", "the drain")


def test_openai_sdk_streams_through_a_migration_and_a_crash(start_pool, tiny_model_path):
    pool = start_pool(workers=4)
    request = {"prompt": "Hello", "seed": 5, "temperature": 1.0, "max_tokens": 2500}
    expected_token_ids = generate_reference(tiny_model_path, [request | {"ignore_eos": True}])[0]
    pool.set_cost_scale(5.0)  # the stream must outlast both faults
    choices = []
    with openai.OpenAI(base_url=f"{pool.urls[0]}/v1", api_key=pool.api_key) as client:
        stream = client.completions.create(
            model=client.models.list().data[0].id,
            stream=True,
            extra_body={"ignore_eos": True, "return_token_ids": True},
            **request,
        )
        for chunk in stream:
            choices.append(chunk.choices[0])
            if len(choices) == 10:
                vacate_node(pool, list_owners(pool.get_status())[0])
                victim = list_owners(pool.get_status())[-1]
                pool.kill_host(victim)
                pool.wait_until(lambda: victim not in list_owners(pool.get_status()), "failover")  # noqa: B023
                pipeline = pool.get_status().pipelines[0]
                assert pipeline.generated_token_count < request["max_tokens"]
                assert {c.is_revocation for c in pipeline.cutovers if c.moved_layer_count} == {
                    False,
                    True,
                }
                pool.set_cost_scale(0.0)
    assert [choice.token_index for choice in choices] == list(range(request["max_tokens"]))
    assert [choice.token_ids[0] for choice in choices] == expected_token_ids


@pytest.mark.parametrize(
    ("standby_mode", "cutover_mode"),
    [("off", "reroute"), ("weights", "barrier"), ("warm", "revoke")],
)
def test_tokens_are_exact_in_every_mode(start_pool, standby_mode, cutover_mode):
    options = PoolOptions(pipeline_count=1, standby_mode=standby_mode, cutover_mode=cutover_mode)
    pool = start_pool(options=options)
    with BackgroundLoad(pool.urls, pool.api_key, pool.model.path) as load:
        drained = list_owners(pool.get_status())[0]
        vacate_node(pool, drained)
        load.wait_for_tokens()
        pool.drain_host(drained, False)
        victim = list_owners(pool.get_status())[0]
        pool.kill_host(victim)
        load.wait_for_new_request()
        assert victim not in list_owners(pool.get_status())


def test_corrupt_weight_files_are_fetched_again(start_pool):
    pool = start_pool(workers=1)
    directory = pool.get_data_directory("desk-0") / "layers"
    pool.wait_until(lambda: len(list(directory.glob("*.bin"))) == 8, "the weight files")
    pool.kill_host("desk-0")
    truncated, altered, *_ = sorted(directory.glob("*.bin"))
    truncated.write_bytes(truncated.read_bytes()[:1000])
    altered.write_bytes(b"error 500" + altered.read_bytes()[9:])
    pool.start_host("desk-0")
    with BackgroundLoad(pool.urls, pool.api_key, pool.model.path, retry_refusals=True) as load:
        load.wait_for_new_request()
    statistics = get_node(pool.get_status(), "desk-0").statistics
    assert statistics["weight_bytes_received"] == 2 * pool.model.manifest.layers[0].size_bytes


def test_origin_sends_each_layer_once_to_several_pipelines(start_pool):
    pool = start_pool(workers=4, options=PoolOptions(pipeline_count=2))

    def is_settled():
        pipelines = pool.get_status().pipelines
        return len(pipelines) == 2 and all(
            p.stages and not p.pending_layer_count for p in pipelines
        )

    def get_sent_bytes():
        return get_node(pool.get_status(), "origin").statistics["weight_bytes_sent"]

    model_bytes = sum(file.size_bytes for file in pool.model.manifest.layers)
    pool.wait_until(lambda: is_settled() and get_sent_bytes() >= model_bytes, "both pipelines")
    with BackgroundLoad(pool.urls, pool.api_key, pool.model.path) as load:
        load.wait_for_new_request()
    assert get_sent_bytes() <= 1.5 * model_bytes


def test_worker_without_a_usable_disk_serves_from_memory(start_pool, tmp_path):
    workers = [WorkerSpec("desk-0", MEMORY_BYTES), WorkerSpec("desk-1", MEMORY_BYTES)]
    pool = start_pool(workers=workers, options=PoolOptions(pipeline_count=1, standby_mode="off"))
    source = list_owners(pool.get_status())[0]
    (destination,) = {"desk-0", "desk-1"} - {source}
    directory = pool.get_data_directory(destination)
    directory.rename(tmp_path / "removed-data")  # atomic: the worker may be writing a file
    with BackgroundLoad(pool.urls, pool.api_key, pool.model.path) as load:
        vacate_node(pool, source)
        load.wait_for_new_request()
    assert list_owners(pool.get_status()) == [destination]
    log_path = pool.get_log_path(destination)
    pool.wait_until(lambda: "layers: No such file or directory" in log_path.read_text(), "the log")
    assert not directory.exists()
