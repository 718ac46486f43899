"""Opens a pool from fixtures/, and compares its answers with those of the release that wrote it."""

import json
import shutil
import tarfile
import time
from hashlib import sha256
from pathlib import Path

from tests.coordinator.command_pool import read_events, read_token_ids

BATCH_KEY_NAME = "batches"
FIXTURE_DIRECTORY = Path(__file__).with_name("fixtures")
LISTING_TIMEOUT_S = 60
RELEASES = ("0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0")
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


def summarize_response(response):
    parts = [part for item in response["output"] for part in item["content"]]
    content = [(part["text"], part.get("logprobs") or []) for part in parts]
    token_count = response["usage"] and response["usage"]["total_tokens"]
    return response["status"], response["metadata"], content, token_count


def group_choices(choices):
    """The order among a request's choices depends on the timing."""
    return sorted(choices, key=lambda choice: choice["index"])


def start_stored_coordinators(pool, expected, is_restored):
    has_generation = "confirm" in pool.run_command("--help")  # `write_fixtures` runs a release
    if is_restored:
        shutil.rmtree(pool.directory / "c0")
        options = ["--data-directory", pool.directory / "c0", *["--replace"] * has_generation]
        pool.run_command("restore", pool.directory / "pool.backup", *options)
    for index in range(1 if is_restored else len(expected["ports"])):
        pool.start_coordinator(index, pool.directory / "model")
    if has_generation and (is_restored or len(expected["ports"]) == 1):  # no worker runs yet
        pool.wait_for_log("c0", "layerpool confirm")
        pool.run_command("confirm", "--data-directory", pool.directory / "c0")
    pool.wait_for_status(expected["access"]["admin_key"], lambda status: True)


def start_stored_workers(pool, expected):
    for name in WORKER_NAMES:
        pool.start_worker(name, "--name", name)
    pool.wait_for_status(
        expected["access"]["admin_key"],
        lambda status: (
            status["is_ready"] and {node["name"] for node in status["nodes"]} >= {*WORKER_NAMES}
        ),
    )


def list_keys(pool, expected):
    return pool.send_request("/admin/keys", expected["access"]["admin_key"])


def wait_for_key_listing(pool, expected, listing, ignored_names=()):
    """Each coordinator adds the usage from its local files after its start."""
    ignored_names = {"today_token_count", *ignored_names}  # it is 0 after the day of the recording
    expected_keys = [
        {name: value for name, value in item.items() if name not in ignored_names}
        for item in listing["keys"]
    ]
    deadline_s = time.monotonic() + LISTING_TIMEOUT_S
    while True:
        keys = {item["id"]: item for item in list_keys(pool, expected)["keys"]}
        actual_keys = [{name: keys[x["id"]][name] for name in x} for x in expected_keys]
        if actual_keys == expected_keys:
            return
        assert time.monotonic() < deadline_s, (actual_keys, expected_keys)
        time.sleep(0.2)


def check_streams(pool, expected):
    for name, stream in expected["streams"].items():
        key = expected["keys"][stream.get("key_name", "user")]
        with pool.open_request(f"/v1/streams/{stream['id']}", key) as response:
            assert response.status == 200, (name, response.read())
            if "token_ids" in stream:
                assert read_token_ids(response) == stream["token_ids"], name
            else:
                choices = [item for event in read_events(response) for item in event["choices"]]
                assert group_choices(choices) == group_choices(stream["choices"]), name


def read_file_content(pool, key, file_id):
    with pool.open_request(f"/v1/files/{file_id}/content", key) as response:
        assert response.status == 200, response.read()
        return response.read().decode()


def read_batch(pool, key, batch_id):
    """Wait for the batch's end, and return it with the lines of its two result files."""

    def get_ended_batch():
        batch = pool.send_request(f"/v1/batches/{batch_id}", key)
        return batch["status"] not in ("validating", "in_progress", "cancelling") and batch

    result = {"batch": pool.wait_until(get_ended_batch)}
    for name in "output", "error":
        file_id = result["batch"][f"{name}_file_id"]
        content = read_file_content(pool, key, file_id) if file_id else ""
        result[name] = list(map(json.loads, content.splitlines()))
    return result


def summarize_batch(result):
    """Omit what depends on the timing: the order of the lines, and their reused prefixes."""
    lines = sorted(
        (x["line"], x["id"], x["response"]["status_code"], x["response"]["body"].get("choices"))
        for x in result["output"] + result["error"]
    )
    batch = result["batch"]
    return batch["status"], batch["request_counts"], batch["usage"]["total_tokens"], lines


def check_batches(pool, expected):
    key = expected["keys"].get(BATCH_KEY_NAME)
    for name, file in expected.get("files", {}).items():
        assert pool.send_request(f"/v1/files/{file['record']['id']}", key) == file["record"], name
        assert read_file_content(pool, key, file["record"]["id"]) == file["content"], name
    for name, result in expected.get("batches", {}).items():
        assert read_batch(pool, key, result["batch"]["id"]) == result, name
    for name, result in expected.get("unfinished_batches", {}).items():
        actual = read_batch(pool, key, result["batch"]["id"])
        assert summarize_batch(actual) == summarize_batch(result), name


def check_responses(pool, expected):
    key = expected["keys"]["user"]
    for name, expected_response in expected["responses"].items():
        path = f"/v1/responses/{expected_response['id']}"
        if name in ("unfinished", "failed"):  # in 0.4.0, a failure lasts only until the next GET
            with pool.open_request(f"{path}?stream=true", key) as response:
                assert [*read_events(response)][-1]["type"] == "response.incomplete"
        actual_response = pool.send_request(path, key)
        assert actual_response["id"] == expected_response["id"]
        assert summarize_response(actual_response) == summarize_response(expected_response), name
    for item in expected.get("absent_paths", {}).values():
        item_key = expected["keys"][item.get("key_name", "user")]
        pool.send_request(item["path"], item_key, expected_status=404)
    if chained := expected.get("chained_request"):
        actual_response = pool.send_request("/v1/responses", key, chained["body"])
        assert summarize_response(actual_response) == summarize_response(chained["response"])
