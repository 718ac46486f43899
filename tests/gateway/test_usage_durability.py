"""The usage of a real pool survives the stop and the death of its coordinators."""

import contextlib
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException

import pytest

from layerpool.ledger.ledger import GATEWAY_TIMEOUT_S
from layerpool.protocol.ledger import GRANT_TOKEN_COUNT
from layerpool.security.key_digests import get_key_id
from tests.coordinator.command_pool import TIMEOUT_S, CommandPool, read_events

pytestmark = pytest.mark.multiprocess

COORDINATOR_COUNT, STREAM_COUNT, MAX_TOKENS, ANSWER_TOKENS = 3, 6, 2000, 5
BODY = {"prompt": [300, 301], "ignore_eos": True}


class ReplicatedPool(CommandPool):
    def start_nodes(self):
        sizes = "--layer-count", 4, "--layer-weight-bytes", 4096, "--batch-cost-ms", 1
        self.run_command("model", "create", self.directory / "model", *sizes)
        self.start_coordinator(0, self.directory / "model", "--replicated")
        self.wait_for_log("c0", "Serving at")
        self.access = self.read_access()
        for index in range(1, COORDINATOR_COUNT):
            self.restart_coordinator(index)
            self.wait_for_log(f"c{index}", "Serving at")
        self.start_worker("desk", "--name", "desk", "--join", self.access["worker_token"])

    def restart_coordinator(self, index):
        options = ("--join", self.access["coordinator_token"]) if index else ("--replicated",)
        self.start_coordinator(index, self.directory / "model", *options)

    def is_healthy(self, index):
        with contextlib.suppress(OSError), self.open_request("/health", "", None, index) as x:
            return x.status == 200

    def read_usage(self):
        indexes = [index for index in range(COORDINATOR_COUNT) if f"c{index}" in self.processes]
        self.wait_until(lambda: all(map(self.is_healthy, indexes)))
        rows = self.send_request("/admin/keys", self.access["admin_key"], index=indexes[0])["keys"]
        [row] = [row for row in rows if row["id"] == get_key_id(self.access["api_key"])]
        return row["request_count"], row["prompt_token_count"], row["completion_token_count"]


@pytest.fixture
def executor():
    with ThreadPoolExecutor(STREAM_COUNT) as executor:
        yield executor


@pytest.fixture
def pool(tmp_path, executor):
    """Stops before `executor`, whose threads read its streams."""
    with ReplicatedPool(tmp_path) as pool:
        pool.start_nodes()
        yield pool
    for path in tmp_path.glob("c?/etcd*"):  # each holds 128 MB of preallocated logs
        shutil.rmtree(path, ignore_errors=True)


def test_simultaneous_stop_keeps_usage_exact(pool, executor):
    api_key, indexes = pool.access["api_key"], range(COORDINATOR_COUNT)
    received_counts = {}

    def read_stream(index):
        body = BODY | {"max_tokens": MAX_TOKENS, "stream": True}
        with (
            pool.open_request("/v1/completions", api_key, body, index % 3) as response,
            contextlib.suppress(OSError, HTTPException),
        ):
            for count, _ in enumerate(read_events(response), 1):
                received_counts[response.headers["X-Request-Id"]] = count

    def resume_stream(request_id):
        with pool.open_request(f"/v1/streams/{request_id}", api_key) as response:
            return len(list(read_events(response)))

    assert pool.read_usage() == (0, 0, 0)
    streams = executor.map(read_stream, range(STREAM_COUNT))
    pool.wait_until(lambda: len(received_counts) == STREAM_COUNT)
    for index in indexes:
        body = BODY | {"max_tokens": ANSWER_TOKENS}
        pool.send_request("/v1/completions", api_key, body, index)
    processes = [pool.processes.pop(f"c{index}") for index in indexes]
    for process in processes:
        process.terminate()
    assert [process.wait(TIMEOUT_S) for process in processes] == [0, 0, 0]
    list(streams)
    assert min(received_counts.values()) < MAX_TOKENS

    for index in indexes:
        pool.restart_coordinator(index)
    request_count = STREAM_COUNT + COORDINATOR_COUNT
    answer_token_count = COORDINATOR_COUNT * ANSWER_TOKENS
    received_count = sum(received_counts.values()) + answer_token_count
    pool.wait_until(lambda: pool.read_usage()[2] >= received_count)
    assert set(executor.map(resume_stream, received_counts)) == {MAX_TOKENS}
    token_count = STREAM_COUNT * MAX_TOKENS + answer_token_count
    assert pool.read_usage() == (request_count, 2 * request_count, token_count)


@pytest.mark.parametrize("case", ["follower", "leader", "both"])
def test_unfinished_stream_counts_after_the_loss_of_its_gateway(pool, case):
    """Nobody resumes it before the first check."""
    api_key = pool.access["api_key"]
    assert pool.read_usage() == (0, 0, 0)
    [pipeline] = pool.wait_for_status(pool.access["admin_key"])["pipelines"]
    leader_index = int(pipeline["leader"][1:])
    index = (leader_index + (case != "leader")) % COORDINATOR_COUNT
    killed_indexes = [leader_index, index] if case == "both" else [index]
    body, received_count = BODY | {"max_tokens": MAX_TOKENS, "stream": True}, 0
    with (
        pool.open_request("/v1/completions", api_key, body, index) as response,
        contextlib.suppress(OSError, HTTPException),
    ):
        for received_count, _ in enumerate(read_events(response), 1):
            if received_count == 50:
                pool.kill_nodes(*(f"c{killed_index}" for killed_index in killed_indexes))
    assert 50 <= received_count < MAX_TOKENS
    for killed_index in killed_indexes if case == "both" else ():
        pool.restart_coordinator(killed_index)
    pool.read_usage()  # waits for the failover
    deadline_s = time.monotonic() + GATEWAY_TIMEOUT_S + 7
    pool.wait_until(lambda: pool.read_usage()[2] >= received_count or time.monotonic() > deadline_s)
    request_count, prompt_token_count, token_count = pool.read_usage()
    assert (request_count, prompt_token_count) == (1, 2)
    assert received_count <= token_count <= received_count + GRANT_TOKEN_COUNT
    path = f"/v1/streams/{response.headers['X-Request-Id']}"
    with pool.open_request(path, api_key, index=(index + 1) % COORDINATOR_COUNT) as response:
        assert len(list(read_events(response))) == MAX_TOKENS
    assert pool.read_usage() == (1, 2, MAX_TOKENS)
