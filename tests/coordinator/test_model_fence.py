"""Pools of real processes whose coordinators disagree about the model or its context."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from layerpool.models.reference import verify_streams
from tests.coordinator import delayed_coordinator
from tests.coordinator.command_pool import COMMAND, CommandPool, read_events, read_token_ids
from tests.coordinator.test_model_change import BODY, REQUEST, check_served_model, create_model

pytestmark = pytest.mark.multiprocess

STALE_DURATION_S = 4  # a lease, a peer connection and a resubmission take under 1 s together


def start_first_nodes(pool, model_path, *options):
    pool.start_coordinator(0, model_path, *options)
    pool.wait_for_log("c0", "Serving at")
    access = pool.read_access()
    pool.start_worker("desk", "--name", "desk", "--join", access["worker_token"])
    check_served_model(pool, access, model_path)
    return access


def check_token_ids(model_path, token_ids):
    stream = REQUEST | {"max_tokens": len(token_ids), "token_ids": token_ids}
    assert verify_streams(model_path, [stream], 1) == [None]


def test_coordinator_with_the_previous_model_neither_blocks_nor_joins_the_pool(tmp_path):
    with ThreadPoolExecutor() as executor, CommandPool(tmp_path) as pool:
        first, second = create_model(pool, "first", 6), create_model(pool, "second", 4)
        access = start_first_nodes(pool, first, "--replicated")
        pool.command = (sys.executable, delayed_coordinator.__file__, str(tmp_path))
        pool.start_coordinator(1, first, "--join", access["coordinator_token"])
        pool.command = COMMAND
        check_served_model(pool, access, first, 1)
        pool.wait_for_log("desk", "connected to coordinator 'c1'")
        long_body = BODY | {"max_tokens": 8000}
        events = read_events(pool.open_request("/v1/completions", access["api_key"], long_body, 1))
        first_event, later_events = next(events), executor.submit(list, events)

        (tmp_path / "policy-blocked").touch()
        (tmp_path / "store-blocked").touch()
        pool.run_command("change-model", second, "--data-directory", tmp_path / "c0")
        check_served_model(pool, access, second)  # although the worker still reaches c1

        (tmp_path / "store-blocked").unlink()
        deadline_s = time.monotonic() + STALE_DURATION_S
        while time.monotonic() < deadline_s:
            check_served_model(pool, access, second)
        assert pool.wait_for_status(access["admin_key"])["coordinators"] == ["c0"]

        (tmp_path / "policy-blocked").unlink()
        *chunks, last_event = first_event, *later_events.result()
        assert last_event["error"]["code"] == "model_changed"
        check_token_ids(first, [chunk["choices"][0]["token_ids"][0] for chunk in chunks])
        check_served_model(pool, access, second, 1)

        pool.run_command("change-model", first, "--data-directory", tmp_path / "c1")
        for index in range(2):
            check_served_model(pool, access, first, index)


def test_coordinator_that_missed_a_model_change_gives_no_final_error(tmp_path):
    with CommandPool(tmp_path) as pool:
        first = create_model(pool, "first", 2, "--max-context-tokens", 32)
        second = create_model(pool, "second", 3)
        access = start_first_nodes(pool, first, "--replicated")
        pool.command = (sys.executable, delayed_coordinator.__file__, str(tmp_path))
        pool.start_coordinator(1, first, "--join", access["coordinator_token"])
        pool.command = COMMAND
        check_served_model(pool, access, first, 1)
        (tmp_path / "policy-blocked").touch()
        (tmp_path / "store-blocked").touch()
        pool.run_command("change-model", second, "--data-directory", tmp_path / "c0")
        check_served_model(pool, access, second)
        key = access["api_key"]
        path = f"/v1/streams/{pool.send_request('/v1/completions', key, REQUEST)['id']}"

        (tmp_path / "store-blocked").unlink()
        for body in (REQUEST | {"model": "second"}, REQUEST | {"prompt": [5] * 100}):
            pool.send_request("/v1/completions", key, body, index=1, expected_status=503)
        pool.send_request(path, key, index=1, expected_status=503)
        (tmp_path / "policy-blocked").unlink()
        error = pool.send_request(path, key, index=1, expected_status=503)["error"]
        assert error["code"] in ("pool_unavailable", "store_unavailable")  # as its ledger stops

        check_served_model(pool, access, second, 1)
        with pool.open_request(path, key, index=1) as response:
            assert response.status == 200
        pool.send_request("/v1/models/first", key, index=1, expected_status=404)


@pytest.mark.parametrize("context_token_count", [512, 16384])
def test_change_model_applies_the_name_and_context_of_equal_weights(tmp_path, context_token_count):
    with CommandPool(tmp_path) as pool:
        first = create_model(pool, "first", 2)
        second = create_model(pool, "second", 2, "--max-context-tokens", context_token_count)
        access = start_first_nodes(pool, first)
        pool.run_command("change-model", second, "--data-directory", tmp_path / "c0")
        for _ in range(2):
            check_served_model(pool, access, second)
            [model] = pool.send_request("/v1/models", access["api_key"])["data"]
            assert (model["id"], model["max_model_len"]) == ("second", context_token_count)
            pool.kill_nodes("c0")
            pool.start_coordinator(0, first)


def test_change_model_applies_the_costs_of_equal_weights(tmp_path):
    with CommandPool(tmp_path) as pool:
        first = create_model(pool, "first", 2)
        second = create_model(pool, "second", 2, "--batch-cost-ms", 100)
        access = start_first_nodes(pool, first)
        pool.run_command("change-model", second, "--data-directory", tmp_path / "c0")
        check_served_model(pool, access, second)
        start_s = time.monotonic()
        body = BODY | {"max_tokens": 20}
        assert (
            len(read_token_ids(pool.open_request("/v1/completions", access["api_key"], body))) == 20
        )
        assert time.monotonic() - start_s > 2  # half of the cost of 20 tokens on 2 layers


def test_stream_resumes_beyond_a_lowered_context(tmp_path):
    with CommandPool(tmp_path) as pool:
        model_path = create_model(pool, "model", 4)
        access = start_first_nodes(pool, model_path)
        body = BODY | {"max_tokens": 400}
        with pool.open_request("/v1/completions", access["api_key"], body) as response:
            pool.kill_nodes("desk", "c0")
        start_first_nodes(pool, model_path, "--max-context-tokens", 32)
        path = f"/v1/streams/{response.headers['X-Request-Id']}"
        with ThreadPoolExecutor() as executor, pool:
            result = executor.submit(read_token_ids, pool.open_request(path, access["api_key"]))
            pool.wait_until(result.done)  # which fails if the worker exits
        assert len(result.result()) == 400
        check_token_ids(model_path, result.result())


def test_leader_with_a_lower_context_serves_what_another_coordinator_admitted(tmp_path):
    with ThreadPoolExecutor() as executor, CommandPool(tmp_path) as pool:
        model_path = create_model(pool, "model", 2)
        access = start_first_nodes(pool, model_path, "--replicated", "--max-context-tokens", 32)
        pool.start_coordinator(1, model_path, "--join", access["coordinator_token"])
        check_served_model(pool, access, model_path, 1)
        body = BODY | {"max_tokens": 400}
        response = pool.open_request("/v1/completions", access["api_key"], body, 1)
        result = executor.submit(read_token_ids, response)
        pool.wait_until(result.done)
        assert len(result.result()) == 400
        check_token_ids(model_path, result.result())


def test_worker_keeps_the_address_of_a_coordinator_that_misses_a_model_change(tmp_path):
    with CommandPool(tmp_path) as pool:
        first, second = create_model(pool, "first", 2), create_model(pool, "second", 3)
        access = start_first_nodes(pool, first, "--replicated")
        pool.command = (sys.executable, delayed_coordinator.__file__, str(tmp_path))
        pool.start_coordinator(1, first, "--join", access["coordinator_token"])
        pool.command = COMMAND
        check_served_model(pool, access, first, 1)
        (tmp_path / "store-blocked").touch()
        pool.run_command("change-model", second, "--data-directory", tmp_path / "c0")
        check_served_model(pool, access, second)
        assert str(pool.get_port(1)) in (tmp_path / "desk/coordinators.v1.json").read_text()


def test_starting_worker_deletes_no_layer_for_a_coordinator_without_a_lease(tmp_path):
    with CommandPool(tmp_path) as pool:
        first, second = create_model(pool, "first", 2), create_model(pool, "second", 3)
        access = start_first_nodes(pool, first, "--replicated")
        pool.command = (sys.executable, delayed_coordinator.__file__, str(tmp_path))
        pool.start_coordinator(1, first, "--join", access["coordinator_token"])
        pool.command = COMMAND
        check_served_model(pool, access, first, 1)
        (tmp_path / "policy-blocked").touch()
        (tmp_path / "store-blocked").touch()
        pool.run_command("change-model", second, "--data-directory", tmp_path / "c0")
        check_served_model(pool, access, second)
        pool.wait_until(lambda: len([*tmp_path.glob("desk/layers/*.bin")]) == 3)
        paths = {*tmp_path.glob("desk/layers/*.bin")}
        pool.kill_nodes("c0", "desk")
        pool.start_worker("desk")
        pool.wait_until(lambda: "'c1'" in pool.read_log("desk"))
        assert {*tmp_path.glob("desk/layers/*.bin")} == paths
        assert "but no lease" in pool.read_log("desk")
