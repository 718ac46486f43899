"""Brings a pool's requests into each state that a release can store, and then kills the pool."""

import contextlib
import itertools
import time

import psutil

from tests.coordinator.command_pool import read_events, read_token_ids
from tests.upgrade.stored_pool import WORKER_NAMES

LONG_TOKEN_COUNT = 400
CPU_FRACTION = 0.01  # a long request then outlasts the steps that interrupt it

SAMPLING = {"seed": 7, "temperature": 0.9, "top_p": 0.95, "top_k": 40, "ignore_eos": True}
STREAM = SAMPLING | {"stream": True, "return_token_ids": True, "max_tokens": 24}
LONG_COMPLETION = STREAM | {"prompt": "Once upon", "max_tokens": LONG_TOKEN_COUNT}
CHAT = STREAM | {"messages": [{"role": "user", "content": "Hi"}]}
LONG_LOGPROBS = CHAT | {"logprobs": True, "top_logprobs": 2, "max_tokens": LONG_TOKEN_COUNT}
RESPONSE = SAMPLING | {"input": "Hi", "metadata": {"job": "1"}, "max_output_tokens": 24}
BACKGROUND = RESPONSE | {"background": True, "max_output_tokens": LONG_TOKEN_COUNT}
COMPLETIONS_PATH, CHAT_PATH = "/v1/completions", "/v1/chat/completions"


def read_text(events, delta_count):
    deltas = (event["delta"] for event in events if event["type"] == "response.output_text.delta")
    return "".join(itertools.islice(deltas, delta_count))


class RequestRecorder:
    """`expected` gets the whole answer of each request, also of one that is cut off.

    A request belongs to the key `user`, unless its entry has a `key_name`.
    """

    def __init__(self, pool, keys, coordinator_count):
        self._pool, self._keys, self._coordinator_count = pool, keys, coordinator_count
        self._streams, self._responses, self._absent_paths = {}, {}, {}
        self.expected = {
            "streams": self._streams,
            "responses": self._responses,
            "absent_paths": self._absent_paths,
        }

    def record_requests(self, start_batches):
        self._record_finished_streams()
        self._record_finished_responses()
        for name in WORKER_NAMES:
            options = ("--data-directory", self._pool.directory / name)
            self._pool.run_command("limit", "--cpu-fraction", CPU_FRACTION, *options)
        time.sleep(5)
        self._record_stopped_requests()
        start_batches()
        self._record_killed_requests()

    def _open_request(self, path, body, key_name="user", index=0):
        response = self._pool.open_request(path, self._keys[key_name], body, index)
        assert response.status in (200, 204), response.read()
        return response

    def _send_request(self, path, body=None, key_name="user"):
        return self._pool.send_request(path, self._keys[key_name], body)

    def _record_finished_streams(self):
        for name, path, body in [
            ("sampled", COMPLETIONS_PATH, LONG_COMPLETION),
            ("greedy", COMPLETIONS_PATH, STREAM | {"prompt": [5, 6, 7], "temperature": 0}),
            ("chat", CHAT_PATH, CHAT | {"top_p": 1, "top_k": 0, "stop": ["never"]}),
        ]:
            with self._open_request(path, body) as response:
                request_id = response.headers["X-Request-Id"]
                self._streams[name] = {"id": request_id, "token_ids": read_token_ids(response)}
        for name, path, body in [
            ("choices", CHAT_PATH, CHAT | {"n": 3, "stream_options": {"include_usage": True}}),
            ("prompts", COMPLETIONS_PATH, STREAM | {"prompt": [[5, 6], [7, 8, 9]], "n": 2}),
            ("logprobs", CHAT_PATH, LONG_LOGPROBS),
            ("prefix", COMPLETIONS_PATH, STREAM | {"prompt": [*range(5, 105)]}),
            ("reused-prefix", COMPLETIONS_PATH, STREAM | {"prompt": [*range(5, 106)]}),
        ]:
            with self._open_request(path, body, "night") as response:
                self._streams[name] = {
                    "id": response.headers["X-Request-Id"],
                    "key_name": "night",
                    "choices": [x for event in read_events(response) for x in event["choices"]],
                }

    def _record_finished_responses(self):
        with self._open_request("/v1/responses", BACKGROUND | {"stream": True}) as response:
            self._responses["finished"] = [*read_events(response)][-1]["response"]
        first = self._responses["chain-start"] = self._send_request("/v1/responses", RESPONSE)
        body = RESPONSE | {"previous_response_id": first["id"], "top_logprobs": 2}
        second = self._responses["chain-end"] = self._send_request("/v1/responses", body)
        body = RESPONSE | {"previous_response_id": second["id"]}
        third = self._send_request("/v1/responses", body)
        self.expected["chained_request"] = {"body": body, "response": third}
        self._delete_response("deleted", third["id"])

    def _record_stopped_requests(self):
        for name in ("cancelled", "deleted-unfinished"):
            with self._open_request("/v1/responses", BACKGROUND | {"stream": True}) as response:
                request_id = response.headers["X-Request-Id"]
                read_text(read_events(response), 20)
            if name == "cancelled":
                self._responses[name] = self._send_request(f"/v1/responses/{request_id}/cancel", {})
                assert self._responses[name]["status"] == "cancelled"
            else:
                self._delete_response(name, request_id)
        for name in ("closed", "released"):
            with self._open_request(COMPLETIONS_PATH, LONG_COMPLETION, "limited") as response:
                self._add_unfinished_stream(name, "sampled", response, "limited")
                assert len([*itertools.islice(read_events(response), 30)]) == 30
        path = f"/v1/streams/{self._streams['released']['id']}"
        self._open_request(f"{path}/release", {}, "limited").close()

    def _record_killed_requests(self):
        """The last tokens are sent while the store accepts no writes, so only files count them."""
        pool, last_index = self._pool, self._coordinator_count - 1
        with contextlib.ExitStack() as stack:
            stream_events = []
            for name, finished_name, path, body, key_name, index in [
                ("unfinished", "sampled", COMPLETIONS_PATH, LONG_COMPLETION, "user", 0),
                ("limited", "sampled", COMPLETIONS_PATH, LONG_COMPLETION, "limited", last_index),
                ("unfinished-logprobs", "logprobs", CHAT_PATH, LONG_LOGPROBS, "night", 0),
            ]:
                response = stack.enter_context(self._open_request(path, body, key_name, index))
                self._add_unfinished_stream(name, finished_name, response, key_name)
                stream_events.append(read_events(response))
            body = BACKGROUND | {"stream": True}
            response = stack.enter_context(self._open_request("/v1/responses", body))
            self._add_unfinished_response("unfinished", response)
            for events in stream_events:
                assert len([*itertools.islice(events, 140)]) == 140
            options = ("--data-directory", pool.directory / "c0")
            pool.run_command("backup", pool.directory / "pool.backup", *options)
            with self._block_store_writes() as duration_s:
                time.sleep(duration_s)
                pool.kill_nodes(*pool.processes)
            text = ""
            with contextlib.suppress(Exception):  # the connection ends inside the chunked body
                for event in read_events(response):
                    text += event["delta"] if event["type"] == "response.output_text.delta" else ""
            self._responses["unfinished"]["sent_text"] = text
            whole_text = self._responses["finished"]["output"][0]["content"][0]["text"]
            assert 0 < len(text) < len(whole_text), (len(text), len(whole_text))

    @contextlib.contextmanager
    def _block_store_writes(self):
        """Yield the time for which tokens then flow: with etcd, less than the leader's lease."""
        if self._coordinator_count > 1:
            for index in range(self._coordinator_count):
                for child in psutil.Process(self._pool.processes[f"c{index}"].pid).children():
                    child.suspend()
            yield 1.5
        else:
            path = self._pool.directory / "c0" / "store.sqlite"
            moved_path = path.rename(path.with_name("moved"))
            yield 4.0
            moved_path.rename(path)

    def _add_unfinished_stream(self, name, finished_name, response, key_name):
        fields = {"id": response.headers["X-Request-Id"], "key_name": key_name}
        self._streams[name] = self._streams[finished_name] | fields

    def _add_unfinished_response(self, name, response):
        request_id = response.headers["X-Request-Id"]
        self._responses[name] = self._responses["finished"] | {"id": request_id}

    def _delete_response(self, name, request_id):
        path = f"/v1/responses/{request_id}"
        with self._pool.open_request(path, self._keys["user"], method="DELETE") as response:
            assert response.status == 200
        self._absent_paths[name] = {"path": path}
