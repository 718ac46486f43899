"""Pools that earlier releases stored open whole, and their requests resume with the same tokens."""

import pytest

from tests.coordinator.command_pool import CommandPool, read_events
from tests.upgrade.stored_pool import (
    RELEASES,
    check_responses,
    check_streams,
    extract_fixture,
    start_stored_coordinators,
    start_stored_workers,
    wait_for_key_listing,
)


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
