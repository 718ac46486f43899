"""Upgrades a loaded pool of an installed release by the changelog's steps, and checks what it kept.

Usage: python -m tests.promises.upgrade OUTPUT_DIRECTORY --release PATH/bin/layerpool
"""

import argparse
import contextlib
import itertools
import json
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException
from pathlib import Path

from layerpool import __version__
from tests.coordinator.command_pool import COMMAND, TIMEOUT_S, CommandPool, read_events

WORKER_NAMES = ["desk-0", "desk-1", "desk-2", "desk-3"]
DRAINED_NAME, PAUSED_NAME = WORKER_NAMES[2:]
STREAM_COUNT = 12
USAGE_SAVE_TIME_S = 12.0
COMPLETION = {"temperature": 0.9, "ignore_eos": True, "stream": True, "return_token_ids": True}


class UpgradeCheck:
    def __init__(self, pool, options):
        self.pool, self.options = pool, options
        self.coordinator_names = [f"c{index}" for index in range(options.coordinators)]
        self.streams = []  # body, id and the (token ids, text) of each chunk before the upgrade
        self.violation_count = 0

    def compare_values(self, description, actual, expected):
        self.violation_count += actual != expected
        details = f"BROKEN: {actual!r}; expected {expected!r}" if actual != expected else "ok"
        print(f"{description}: {details[:1000]}", flush=True)

    def start_coordinator(self, index):
        """The command line is the same before and after the upgrade."""
        options = ["--replicated"] if self.options.coordinators > 1 else []
        options = ["--join", self.access["coordinator_token"]] if index else options
        self.pool.start_coordinator(index, self.options.model, *options)

    def stop_nodes(self, names):
        """Each log is renamed, because the next start overwrites it."""
        processes = {name: self.pool.processes.pop(name) for name in names}
        for process in processes.values():
            process.terminate()
        for name, process in processes.items():
            self.compare_values(f"exit code of {name}", process.wait(TIMEOUT_S), 0)
            self.compare_values(
                f"{name} has a traceback", "Traceback" in self.pool.read_log(name), False
            )
            path = self.pool.directory / f"{name}.log"
            path.rename(path.with_suffix(f".{time.time():.0f}.log"))

    def wait_for_pool(self, coordinator_count):
        def is_complete(status):
            states = [node["state"] for node in status["nodes"] if node["name"] in WORKER_NAMES]
            is_connected = len(states) == len(WORKER_NAMES) and "unreachable" not in states
            return (
                status["is_ready"]
                and is_connected
                and len(status["coordinators"]) == coordinator_count
            )

        for index in range(coordinator_count):
            status = self.pool.wait_for_status(self.access["admin_key"], is_complete, index)
        return status

    def create_pool(self):
        pool = self.pool
        for index, name in enumerate(self.coordinator_names):
            self.start_coordinator(index)
            pool.wait_for_log(name, "Serving at")
            self.access = pool.read_access()
        for name in WORKER_NAMES:
            pool.start_worker(name, "--name", name, "--join", self.access["worker_token"])
        self.wait_for_pool(len(self.coordinator_names))
        cluster = "--cluster", pool.directory / "c0"
        self.key, self.revoked_key = (pool.run_command("key", "create", x, *cluster) for x in "ab")
        (key_id,) = (key_id for key_id, key in self.get_keys().items() if key["name"] == "b")
        pool.run_command("key", "revoke", key_id, *cluster)
        pool.run_command("drain", DRAINED_NAME, *cluster)
        pool.run_command("pause", "--data-directory", pool.directory / PAUSED_NAME)

    def get_keys(self):
        keys = self.pool.send_request("/admin/keys", self.access["admin_key"])["keys"]
        return {key["id"]: key for key in keys}

    def record_stream(self, seed, max_tokens, chunk_count=None):
        body = COMPLETION | {"prompt": f"Café {seed}:", "seed": seed, "max_tokens": max_tokens}
        index = seed % len(self.coordinator_names)
        with self.pool.open_request("/v1/completions", self.key, body, index) as response:
            assert response.status == 200, response.read()
            self.streams.append((body, response.headers["X-Request-Id"], chunks := []))
            with contextlib.suppress(OSError, HTTPException):
                for chunk in itertools.islice(read_chunks(response), chunk_count):
                    chunks.append(chunk)

    def load_and_stop_pool(self):
        """Store finished and abandoned requests and a backup; then stop the pool under load."""
        pool = self.pool
        with ThreadPoolExecutor(STREAM_COUNT) as executor:
            list(executor.map(self.record_stream, range(4), [30] * 4, [None, None, 0, 9]))
            body = {"input": "Hi", "max_output_tokens": 30, "metadata": {"job": "é"}}
            self.response = pool.send_request("/v1/responses", self.key, body)
            time.sleep(USAGE_SAVE_TIME_S)
            self.epoch = self.wait_for_pool(len(self.coordinator_names))["pipelines"][0]["epoch"]
            self.keys, self.backup_stream_count = self.get_keys(), len(self.streams)
            pool.run_command(
                "backup", pool.directory / "backup", "--data-directory", pool.directory / "c0"
            )
            seeds = range(4, 4 + STREAM_COUNT)
            futures = [
                executor.submit(self.record_stream, x, self.options.max_tokens) for x in seeds
            ]
            pool.wait_until(lambda: sum(len(x[2]) > 40 for x in self.streams) == STREAM_COUNT)
            if self.options.stop_workers_first:
                self.stop_nodes(WORKER_NAMES)
                time.sleep(USAGE_SAVE_TIME_S)
            open_count = sum(not future.done() for future in futures)
            self.compare_values("open streams at the stop", open_count, STREAM_COUNT)
            worker_names = [] if self.options.stop_workers_first else WORKER_NAMES
            self.stop_nodes([*self.coordinator_names, *worker_names])
            for future in futures:
                future.result()
        print("tokens before the upgrade:", [len(chunks) for _, _, chunks in self.streams])
        lines = "\n".join(json.dumps(body) for body, _, _ in self.streams)
        command = [*pool.command, "reference", str(self.options.reference_model)]
        output = subprocess.run(command, input=lines, capture_output=True, text=True, check=True)
        self.references = [json.loads(line)["token_ids"] for line in output.stdout.splitlines()]

    def check_stored_state(self, coordinator_count, stream_count):
        pool = self.pool
        status = self.wait_for_pool(coordinator_count)
        self.compare_values(
            "the epoch has grown", status["pipelines"][0]["epoch"] > self.epoch, True
        )
        logs = "".join(map(pool.read_log, self.coordinator_names[:coordinator_count]))
        self.compare_values(
            "a first plan replaced the stored one", "first plan" in logs.lower(), False
        )
        states = {x["name"]: x["state"] for x in status["nodes"]}
        for name in (DRAINED_NAME, PAUSED_NAME):
            self.compare_values(f"{name} is drained", states[name] in ("draining", "drained"), True)
        keys = self.get_keys()
        for key_id, key in self.keys.items():
            lost = {x: y for x, y in key.items() if not is_kept(keys[key_id].get(x), y)}
            self.compare_values(f"lost fields of key {key['name']}", lost, {})
        with pool.open_request("/v1/models", self.revoked_key) as response:
            self.compare_values("status of the revoked key", response.status, 401)
        response = pool.send_request(f"/v1/responses/{self.response['id']}", self.key)
        for field in ("status", "metadata", "seed"):
            self.compare_values(f"response {field}", response[field], self.response[field])
        texts = [x["output"][0]["content"][0]["text"] for x in (response, self.response)]
        self.compare_values("response text", *texts)

        def check_stream(stream_index):
            _, request_id, old_chunks = self.streams[stream_index]
            path = f"/v1/streams/{request_id}?starting_after="
            index, cursor = (stream_index + 1) % coordinator_count, len(old_chunks) // 2
            with pool.open_request(f"{path}{cursor - 1}", self.key, index=index) as response:
                chunks = old_chunks[:cursor] + list(read_chunks(response))
            token_ids = [token_id for token_id, _ in chunks]
            actual = chunks[: len(old_chunks)], token_ids
            self.compare_values(request_id, actual, (old_chunks, self.references[stream_index]))

        with ThreadPoolExecutor(stream_count) as executor:
            list(executor.map(check_stream, range(stream_count)))
        with pool.open_request("/v1/completions", self.key, self.streams[0][0]) as response:
            token_ids = [token_id for token_id, _ in read_chunks(response)]
        self.compare_values("a new request with an old seed", token_ids, self.references[0])

    def check_usage(self):
        """The key has the stored streams, the response and one repetition of the first stream."""
        (key,) = (key for key in self.get_keys().values() if key["name"] == "a")
        token_count = sum(map(len, [*self.references, self.references[0]]))
        token_count += self.response["usage"]["output_tokens"]
        self.compare_values("requests in the usage", key["request_count"], len(self.streams) + 2)
        excess_count = key["completion_token_count"] - token_count
        print(f"output tokens in the usage: {token_count} {excess_count:+}")
        self.compare_values("the usage has every output token", excess_count >= 0, True)
        # Up to 0.2.0, requests have no stored usage: tokens after a checkpoint count again.
        if self.release_version not in ("0.1.0", "0.2.0"):
            self.compare_values("output tokens that count twice", max(excess_count, 0), 0)

    def check_old_worker(self):
        """A worker of the release is refused, and both sides say why."""
        pool, name = self.pool, "desk-old"
        pool.command = (self.options.release,)
        version = self.release_version
        pool.start_worker(name, "--name", name, "--join", self.access["worker_token"])
        pool.command = COMMAND
        time.sleep(USAGE_SAVE_TIME_S)
        for log_name in ("c0", name):
            lines = pool.read_log(log_name).splitlines()
            is_named = any(all(x in line for x in (name, version, __version__)) for line in lines)
            self.compare_values(f"{log_name} logs the worker and both versions", is_named, True)
        pool.kill_nodes(name)

    def run_upgrade(self):
        pool, coordinator_count = self.pool, len(self.coordinator_names)
        self.release_version = pool.run_command("--version").split()[-1]
        self.create_pool()
        self.load_and_stop_pool()
        pool.command = COMMAND
        for index in range(coordinator_count):
            self.start_coordinator(index)
        for name in WORKER_NAMES:
            pool.start_worker(name, "--name", name)
        self.check_stored_state(coordinator_count, len(self.streams))
        self.check_old_worker()  # waits for `USAGE_SAVE_TIME_S`
        self.check_usage()
        self.stop_nodes(self.coordinator_names)
        print("restoring the release's backup")
        (pool.directory / "c0").rename(pool.directory / "c0-upgraded")
        pool.run_command(
            "restore",
            "--replace",
            pool.directory / "backup",
            "--data-directory",
            pool.directory / "c0",
        )
        self.start_coordinator(0)
        self.check_stored_state(1, self.backup_stream_count)
        self.stop_nodes([*WORKER_NAMES, "c0"])


def is_kept(new_value, old_value):
    """Usage counts and times may have grown."""
    if isinstance(old_value, dict):
        return all(is_kept(new_value.get(key), value) for key, value in old_value.items())
    return new_value >= old_value if type(old_value) in (int, float) else new_value == old_value


def read_chunks(response):
    """Yield the token id and the text of each chunk, up to an error event."""
    for event in itertools.takewhile(lambda event: "error" not in event, read_events(response)):
        (choice,) = event["choices"]
        yield choice["token_ids"][0], choice["text"]


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.promises.upgrade")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--release", required=True, help="the release's layerpool command")
    parser.add_argument("--coordinators", type=int, choices=(1, 3), default=3)
    parser.add_argument("--model", help="a checkpoint; default: a synthetic model")
    parser.add_argument(
        "--max-tokens", type=int, default=4000, help="must outlast the workers' stop"
    )
    parser.add_argument(
        "--stop-workers-first",
        action="store_true",
        help="releases up to 0.2.0 lose usage if all nodes stop at once",
    )
    options = parser.parse_args()
    options.output_directory.mkdir(parents=True)
    with CommandPool(options.output_directory, (options.release,)) as pool:
        options.reference_model = options.output_directory / "model"
        if options.model:
            pool.run_command("model", "import", options.model, options.reference_model)
        else:
            pool.run_command("model", "create", options.reference_model, "--batch-cost-ms", 1)
            options.model = options.reference_model
        (check := UpgradeCheck(pool, options)).run_upgrade()
    print(f"{check.violation_count} violations")
    return 1 if check.violation_count else 0


if __name__ == "__main__":
    sys.exit(main())
