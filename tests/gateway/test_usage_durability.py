"""Usage is exact after all coordinators of a real pool stop at once under load."""

import contextlib
import shutil
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException

from layerpool.security.key_digests import get_key_id
from tests.coordinator.command_pool import TIMEOUT_S, CommandPool, read_events

COORDINATOR_COUNT, STREAM_COUNT, MAX_TOKENS, ANSWER_TOKENS = 3, 6, 2000, 5
BODY = {"prompt": [300, 301], "ignore_eos": True}


def test_simultaneous_stop_keeps_usage_exact(tmp_path):
    with CommandPool(tmp_path) as pool, ThreadPoolExecutor(STREAM_COUNT) as executor:
        model_path, indexes = tmp_path / "model", range(COORDINATOR_COUNT)
        sizes = "--layer-count", 4, "--layer-weight-bytes", 4096, "--batch-cost-ms", 1
        pool.run_command("model", "create", model_path, *sizes)
        pool.start_coordinator(0, model_path, "--replicated")
        pool.wait_for_log("c0", "Serving at")
        access = pool.read_access()
        api_key, admin_key = access["api_key"], access["admin_key"]
        options = [("--replicated",), *[("--join", access["coordinator_token"])] * 2]
        for index in indexes[1:]:
            pool.start_coordinator(index, model_path, *options[index])
            pool.wait_for_log(f"c{index}", "Serving at")
        pool.start_worker("desk", "--name", "desk", "--join", access["worker_token"])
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

        def is_healthy(index):
            with contextlib.suppress(OSError), pool.open_request("/health", "", None, index) as x:
                return x.status == 200

        def read_usage():
            """Each coordinator saves its counts before it answers."""
            pool.wait_until(lambda: all(map(is_healthy, indexes)))
            for index in indexes:
                rows = pool.send_request("/admin/keys", admin_key, index=index)["keys"]
            [row] = [row for row in rows if row["id"] == get_key_id(api_key)]
            return row["request_count"], row["prompt_token_count"], row["completion_token_count"]

        assert read_usage() == (0, 0, 0)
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
            pool.start_coordinator(index, model_path, *options[index])
        request_count = STREAM_COUNT + COORDINATOR_COUNT
        answer_token_count = COORDINATOR_COUNT * ANSWER_TOKENS
        received_count = sum(received_counts.values()) + answer_token_count
        pool.wait_until(lambda: read_usage()[2] >= received_count)
        assert set(executor.map(resume_stream, received_counts)) == {MAX_TOKENS}
        token_count = STREAM_COUNT * MAX_TOKENS + answer_token_count
        assert read_usage() == (request_count, 2 * request_count, token_count)
    for path in tmp_path.glob("c?/etcd*"):  # each holds 128 MB of preallocated logs
        shutil.rmtree(path, ignore_errors=True)
