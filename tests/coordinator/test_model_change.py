"""`layerpool change-model` on running pools of real processes."""

import asyncio
import shutil

import aiohttp
import pytest

from layerpool.coordinator.storage.policy import ModelIdentity, PoolPolicy
from layerpool.errors import LayerpoolError
from layerpool.models.reference import verify_streams
from tests.coordinator.command_pool import CommandPool, read_events, read_token_ids

pytestmark = pytest.mark.multiprocess

REQUEST = {"prompt": [5, 6, 7], "seed": 1, "max_tokens": 20, "temperature": 1.0, "ignore_eos": True}
BODY = REQUEST | {"model": "default", "stream": True, "return_token_ids": True}


def create_model(pool, name, layer_count, *options):
    options = ("--layer-count", layer_count, "--seed", layer_count, "--batch-cost-ms", 2, *options)
    options += ("--name", name, "--layer-weight-bytes", 4096)
    pool.run_command("model", "create", pool.directory / name, *options)
    return pool.directory / name


def check_served_model(pool, access, model_path, index=0):
    pool.wait_for_status(
        access["admin_key"],
        lambda status: status["is_ready"] and status["model"] == model_path.name,
        index,
    )
    with pool.open_request("/v1/completions", access["api_key"], BODY, index) as response:
        token_ids = read_token_ids(response)
    assert len(token_ids) == REQUEST["max_tokens"]
    assert verify_streams(model_path, [REQUEST | {"token_ids": token_ids}], 1) == [None]


@pytest.mark.parametrize("coordinator_count", [1, 3])
def test_model_change_keeps_keys_and_workers(tmp_path, coordinator_count):
    with CommandPool(tmp_path) as pool:
        first, second = create_model(pool, "first", 6), create_model(pool, "second", 4)
        pool.start_coordinator(0, first, *(["--replicated"] if coordinator_count > 1 else []))
        pool.wait_for_log("c0", "Serving at")
        access = pool.read_access()
        for index in range(1, coordinator_count):
            pool.start_coordinator(index, first, "--join", access["coordinator_token"])
        for name in ("desk-0", "desk-1"):
            pool.start_worker(name, "--name", name, "--join", access["worker_token"])
        for index in range(coordinator_count):
            check_served_model(pool, access, first, index)
        pool.wait_for_log("desk-1", "connected to coordinator")
        certificate = (tmp_path / "desk-1/node.pem").read_bytes()

        body = {"input": "a", "max_output_tokens": 9, "ignore_eos": True}
        finished = pool.send_request("/v1/responses", access["api_key"], body)
        long_body = BODY | {"max_tokens": 8000}
        with pool.open_request("/v1/completions", access["api_key"], long_body) as response:
            pool.run_command("change-model", second, "--data-directory", tmp_path / "c0")
            assert [*read_events(response)][-1]["error"]["code"] == "model_changed"
            path = f"/v1/streams/{response.headers['X-Request-Id']}"
        for index in range(coordinator_count):
            check_served_model(pool, access, second, index)
        pool.send_request(path, access["api_key"], expected_status=410)
        assert pool.send_request(f"/v1/responses/{finished['id']}", access["api_key"]) == finished
        pool.wait_for_log("desk-1", "the pool's model is now 'second'")
        assert (tmp_path / "desk-1/node.pem").read_bytes() == certificate

        pool.kill_nodes("c0")
        pool.start_coordinator(0, first)  # as a service does whose definition was not updated
        check_served_model(pool, access, second)
        assert "ignoring --model" in pool.read_log("c0")

        if coordinator_count == 1:
            pool.kill_nodes("c0")
            shutil.rmtree(second)
            pool.start_coordinator(0, first)
            pool.wait_for_log("c0", "serves nothing until it has the pool's model")
            pool.kill_nodes("c0")
            pool.run_command("change-model", first, "--data-directory", tmp_path / "c0")
            pool.start_coordinator(0, first)
            check_served_model(pool, access, first)


async def test_every_request_gets_an_answer_during_a_model_change(tmp_path):
    with CommandPool(tmp_path) as pool:
        first, second = create_model(pool, "first", 6), create_model(pool, "second", 4)
        pool.start_coordinator(0, first)
        pool.wait_for_log("c0", "Serving at")
        access = pool.read_access()
        pool.start_worker("desk-0", "--name", "desk-0", "--join", access["worker_token"])
        check_served_model(pool, access, first)
        url = f"http://127.0.0.1:{access['url'].rpartition(':')[2]}/v1/models"
        headers, statuses = {"Authorization": f"Bearer {access['api_key']}"}, set()

        async def poll_until_changed(force_close):
            connector = aiohttp.TCPConnector(force_close=force_close)
            async with aiohttp.ClientSession(connector=connector, headers=headers) as session:
                while True:
                    async with session.get(url) as response:
                        statuses.add(response.status)
                        if '"second"' in await response.text():
                            return
                    await asyncio.sleep(0.005)

        arguments = ("change-model", second, "--data-directory", tmp_path / "c0")
        change = asyncio.to_thread(pool.run_command, *arguments)
        await asyncio.gather(change, poll_until_changed(True), poll_until_changed(False))
        assert statuses <= {200, 503}


def test_worker_follows_a_raised_context_limit(tmp_path):
    with CommandPool(tmp_path) as pool:
        model_path = create_model(pool, "model", 2)
        pool.start_coordinator(0, model_path, "--max-context-tokens", 32)
        pool.wait_for_log("c0", "Serving at")
        access = pool.read_access()
        pool.start_worker("desk", "--join", access["worker_token"])
        check_served_model(pool, access, model_path)
        pool.kill_nodes("c0")
        pool.start_coordinator(0, model_path)
        check_served_model(pool, access, model_path)
        request = REQUEST | {"max_tokens": 200}
        with pool.open_request("/v1/completions", access["api_key"], BODY | request) as response:
            token_ids = read_token_ids(response)
        assert len(token_ids) == 200
        assert verify_streams(model_path, [request | {"token_ids": token_ids}], 1) == [None]


def test_policy_refuses_another_tokenizer_and_names_the_revision():
    policy = PoolPolicy("model", "digest", [])
    policy.check_model(ModelIdentity("model", "digest", "any"))  # release 0.1.0 recorded none
    policy.set_model(ModelIdentity("model", "digest", "tokenizer", "abc123"))
    with pytest.raises(LayerpoolError, match=r"another tokenizer .* abc123 .* change-model"):
        policy.check_model(ModelIdentity("model", "digest", "other"))


def test_change_model_finds_the_pool_of_a_cluster_file(start_pool, tmp_path, monkeypatch):
    pool, commands = start_pool(workers=1), CommandPool(tmp_path)
    monkeypatch.setenv("LAYERPOOL_CLUSTER", str(pool.cluster_path))
    commands.run_command("change-model", create_model(commands, "second", 4))
    pool.wait_until(lambda: pool.get_status().model == "second", "the new model")
    assert "initial" in commands.run_command("token", "list")
