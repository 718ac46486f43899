"""Pools that earlier releases stored open whole, and their requests resume with the same tokens."""

import json
import shutil
import tarfile
from hashlib import sha256
from pathlib import Path

import pytest

from tests.coordinator.command_pool import CommandPool, read_events, read_token_ids

FIXTURE_DIRECTORY = Path(__file__).with_name("fixtures")
WORKER_NAMES = ("desk-0", "desk-1")


def extract_fixture(pool, name, release):
    """Adapt what depends on the machine: addresses, and the name of an imported checkpoint."""
    with tarfile.open(FIXTURE_DIRECTORY / f"{release}-{name}.tar.xz") as archive:
        archive.extractall(
            pool.directory, filter="data" if hasattr(tarfile, "data_filter") else None
        )
    expected = json.loads((pool.directory / "expected.json").read_text())
    addresses = [[expected["host"], port] for port in expected["ports"]]

    def replace_addresses(value):
        if value in addresses:
            return [pool.host, pool.get_port(addresses.index(value))]
        if isinstance(value, dict):
            return {key: replace_addresses(item) for key, item in value.items()}
        return list(map(replace_addresses, value)) if isinstance(value, list) else value

    for path in [*pool.directory.glob("c?/*.json"), *pool.directory.glob("desk-*/*.json")]:
        path.write_text(json.dumps(replace_addresses(json.loads(path.read_text()))))
    for path in [*pool.directory.glob("c0/models/*/")]:
        source = bytes((pool.directory / "model").resolve())
        path.rename(path.with_name(sha256(source).hexdigest()[:16]))
    return expected


def check_subset(actual, expected):
    """A later release may add fields to a document."""
    if isinstance(expected, dict):
        for key, value in expected.items():
            check_subset(actual[key], value)
    elif isinstance(expected, list):
        for pair in zip(actual, expected, strict=True):
            check_subset(*pair)
    else:
        assert actual == expected


def summarize_response(response):
    texts = [part["text"] for item in response["output"] for part in item["content"]]
    token_count = response["usage"] and response["usage"]["total_tokens"]
    return response["id"], response["status"], response["metadata"], texts, token_count


@pytest.mark.parametrize("is_restored", [False, True], ids=["data-directory", "backup"])
@pytest.mark.parametrize("store_name", ["sqlite", "etcd"])
@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0"])
def test_stored_pool_opens_whole(tmp_path, release, store_name, is_restored):
    with CommandPool(tmp_path) as pool:
        expected = extract_fixture(pool, store_name, release)
        admin_key, key = expected["access"]["admin_key"], expected["keys"]["user"]
        if is_restored:
            shutil.rmtree(tmp_path / "c0")
            backup_path = tmp_path / "pool.backup"
            pool.run_command("restore", backup_path, "--data-directory", tmp_path / "c0")
        for index in range(1 if is_restored else len(expected["ports"])):
            pool.start_coordinator(index, tmp_path / "model")
        for name in WORKER_NAMES:
            pool.start_worker(name, "--name", name)
        pool.wait_for_status(
            admin_key,
            lambda status: (
                status["is_ready"] and {node["name"] for node in status["nodes"]} >= {*WORKER_NAMES}
            ),
        )

        listing = {item["id"]: item for item in pool.send_request("/admin/keys", admin_key)["keys"]}
        for item in expected["key_listing"]["keys"]:
            item.pop("today_token_count", None)  # it is 0 after the day of the recording
            check_subset(listing[item["id"]], item)
        pool.send_request("/v1/models", expected["keys"]["revoked"], expected_status=401)
        nodes = pool.run_command("token", "list", "--data-directory", tmp_path / "c0").splitlines()
        states = {line.split()[0]: line.split()[-1] for line in nodes if "desk-" in line}
        assert states == {"desk-0": "valid", "desk-1": "valid", "desk-revoked": "revoked"}
        overrides = pool.run_command("limit", "--data-directory", tmp_path / "desk-1")
        assert "memory_gb: 0.45" in overrides

        for name, stream in expected["streams"].items():
            with pool.open_request(f"/v1/streams/{stream['id']}", key) as response:
                assert response.status == 200, response.read()
                assert read_token_ids(response) == stream["token_ids"], name
        for name, expected_response in expected["responses"].items():
            path = f"/v1/responses/{expected_response['id']}"
            if name == "unfinished":
                with pool.open_request(f"{path}?stream=true", key) as response:
                    assert [*read_events(response)][-1]["type"] == "response.incomplete"
            actual_response = pool.send_request(path, key)
            assert summarize_response(actual_response) == summarize_response(expected_response)

        token = expected["access"]["worker_token"]
        pool.start_worker("desk-new", "--name", "desk-new", "--join", token)
        pool.wait_for_log("desk-new", "connected to coordinator")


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
