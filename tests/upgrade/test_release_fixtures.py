"""Pools that earlier releases stored open whole, and their requests resume with the same tokens."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.coordinator.command_pool import CommandPool, read_events
from tests.coordinator.test_model_change import create_model
from tests.upgrade.stored_pool import (
    RELEASES,
    check_batches,
    check_responses,
    check_streams,
    extract_fixture,
    list_keys,
    start_stored_coordinators,
    start_stored_workers,
    wait_for_key_listing,
)

pytestmark = pytest.mark.multiprocess


@pytest.mark.parametrize("is_restored", [False, True], ids=["data-directory", "backup"])
@pytest.mark.parametrize("store_name", ["sqlite", "etcd"])
@pytest.mark.parametrize("release", RELEASES)
def test_stored_pool_opens_whole(tmp_path, release, store_name, is_restored):
    with CommandPool(tmp_path) as pool:
        expected = extract_fixture(pool, store_name, release)
        start_stored_coordinators(pool, expected, is_restored)
        listing = expected["key_listing"]
        if is_restored and "backup_key_listing" in expected:
            key_ids = {item["id"] for item in listing["keys"]}  # each restore creates two more
            listing = {
                "keys": [x for x in expected["backup_key_listing"]["keys"] if x["id"] in key_ids]
            }
        wait_for_key_listing(pool, expected, listing)
        pool.send_request("/v1/models", expected["keys"]["revoked"], expected_status=401)
        start_stored_workers(pool, expected)
        nodes = pool.run_command("token", "list", "--data-directory", tmp_path / "c0").splitlines()
        states = {line.split()[0]: line.split()[-1] for line in nodes if "desk-" in line}
        assert states == {"desk-0": "valid", "desk-1": "valid", "desk-revoked": "revoked"}
        overrides = pool.run_command("limit", "--data-directory", tmp_path / "desk-1")
        assert "memory_gb: 0.45" in overrides
        check_streams(pool, expected)
        check_responses(pool, expected)
        check_batches(pool, expected)
        if listing := expected.get("final_key_listing"):  # a new request's reused prefix can vary
            wait_for_key_listing(pool, expected, listing, ["cached_token_count"])

        token = expected["access"]["worker_token"]
        pool.start_worker("desk-new", "--name", "desk-new", "--join", token)
        pool.wait_for_log("desk-new", "connected to coordinator")


@pytest.mark.parametrize("release", RELEASES)
def test_stored_workers_confirm_their_stored_pool(tmp_path, release):
    with CommandPool(tmp_path) as pool:
        expected = extract_fixture(pool, "sqlite", release)
        pool.start_coordinator(0, tmp_path / "model")
        pool.wait_for_log("c0", "layerpool confirm")
        pool.send_request("/v1/models", expected["keys"]["user"], expected_status=503)
        start_stored_workers(pool, expected)


def test_coordinator_that_starts_late_adds_its_usage_beside_a_busy_ledger(tmp_path):
    """Only the files of c2 have the last tokens of the key `limited`."""
    with CommandPool(tmp_path) as pool, ThreadPoolExecutor() as executor:
        expected = extract_fixture(pool, "etcd", "0.4.0")
        usage_files = {path: path.read_bytes() for path in tmp_path.glob("c2/*usage*")}
        for path in usage_files:
            path.unlink()
        start_stored_coordinators(pool, expected, is_restored=False)
        start_stored_workers(pool, expected)
        pool.wait_for_status(expected["access"]["admin_key"], index=2)
        pool.kill_nodes("c2")
        for path, content in usage_files.items():
            path.write_bytes(content)
        pool.wait_for_status(expected["access"]["admin_key"])
        keys = {item["name"]: item for item in list_keys(pool, expected)["keys"]}
        [limited] = [x for x in expected["key_listing"]["keys"] if x["name"] == "limited"]
        assert keys["limited"]["completion_token_count"] < limited["completion_token_count"]
        is_imported = threading.Event()

        def send_requests():
            request_count, body = 0, {"prompt": [5, 6], "max_tokens": 3, "ignore_eos": True}
            while not is_imported.is_set():
                with pool.open_request("/v1/completions", key, body) as response:
                    request_count += response.status == 200
            return request_count

        key = expected["access"]["api_key"]
        clients = [executor.submit(send_requests) for _ in range(8)]
        try:
            pool.start_coordinator(2, tmp_path / "model")
            pool.wait_until(lambda: not any(path.exists() for path in usage_files))
        finally:
            is_imported.set()
        request_count = sum(client.result() for client in clients)
        assert request_count > 0
        counts = {"request_count": request_count, "completion_token_count": 3 * request_count}
        listing = {"keys": [limited, {"id": keys["default"]["id"], **counts}]}
        wait_for_key_listing(pool, expected, listing)


@pytest.mark.parametrize("has_import", [True, False])
def test_model_change_during_an_upgrade_keeps_finished_responses(tmp_path, has_import):
    """Without its import, the earlier model's tokenizer comes from a later start's --model."""
    with CommandPool(tmp_path) as pool:
        expected = extract_fixture(pool, "sqlite", "0.5.0")
        if not has_import:
            [path] = tmp_path.glob("c0/models/*/")
            path.rename(tmp_path / "earlier")
        model_path = create_model(pool, "second", 2)
        pool.run_command("change-model", model_path, "--data-directory", tmp_path / "c0")
        pool.start_coordinator(0, model_path)
        pool.wait_for_log("c0", "layerpool confirm")
        pool.run_command("confirm", "--data-directory", tmp_path / "c0")
        pool.wait_for_status(expected["access"]["admin_key"], lambda status: True)
        if not has_import:
            pool.kill_nodes("c0")
            pool.start_coordinator(0, tmp_path / "earlier")
            pool.start_worker("desk-0", "--name", "desk-0")
            pool.wait_for_status(expected["access"]["admin_key"])
        response = expected["responses"]["finished"]
        actual = pool.send_request(f"/v1/responses/{response['id']}", expected["keys"]["user"])
        assert actual["output"] == response["output"]


def test_stored_schema_bound_answers_are_unchanged(tmp_path):
    with CommandPool(tmp_path) as pool:
        expected = extract_fixture(pool, "schemas", release="0.2.0")
        pool.start_coordinator(0, tmp_path / "model")
        pool.start_worker("desk-0", "--name", "desk-0")
        pool.wait_for_status(expected["access"]["admin_key"])
        for name, stream in expected["streams"].items():
            path = f"/v1/streams/{stream['id']}"
            with pool.open_request(path, expected["access"]["api_key"]) as response:
                assert response.status == 200, response.read()
                choices = [item for event in read_events(response) for item in event["choices"]]
            assert choices == stream["choices"], name
