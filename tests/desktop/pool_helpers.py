"""Load and checks shared by the end-to-end tests of the desktop."""

import asyncio
import itertools
import math
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from layerpool.client import AsyncClient, RefusedError
from layerpool.models.reference import verify_streams

MAX_TOKENS = 200


class BackgroundLoad:
    """Keeps `stream_count` streams running. On exit it finishes them and verifies every token.

    A failed or lost request raises its error. So does a refused one, unless `retry_refusals`.
    """

    def __init__(
        self, urls, api_key, model_path, stream_count=3, retry_refusals=False, prompt_length=3
    ):
        self.token_count = 0
        self._max_gap_s = 0.0
        self._retry_refusals = retry_refusals
        self._client_arguments = (urls, api_key)
        self._model_path = model_path
        self._stream_count = stream_count
        self._prompt_length = prompt_length
        self._streams = []
        self._seeds = itertools.count()
        self._stopping = threading.Event()
        self._executor = ThreadPoolExecutor(1)

    def __enter__(self):
        self._future = self._executor.submit(asyncio.run, self._run_streams())
        self.wait_for_tokens()
        return self

    def __exit__(self, exception_type, *_):
        self._stopping.set()
        self._executor.shutdown(wait=False)
        if exception_type is None:
            self._future.result(timeout=120)
            mismatch_indexes = verify_streams(self._model_path, self._streams, 1)
            assert mismatch_indexes == [None] * len(self._streams)

    def pop_max_gap_s(self):
        """Return the longest time between two tokens of a stream since the last call."""
        max_gap_s, self._max_gap_s = self._max_gap_s, 0.0
        return max_gap_s

    def wait_for_tokens(self):
        expected_count = self.token_count + 10 * self._stream_count
        self._wait_until(lambda: self.token_count >= expected_count)

    def wait_for_new_request(self):
        """Wait until a request that was sent after this call has completed."""
        first_seed = next(self._seeds)
        self._wait_until(lambda: any(stream["seed"] > first_seed for stream in self._streams))

    def _wait_until(self, condition):
        deadline_s = time.monotonic() + 120
        while not condition():
            if self._future.done():
                self._future.result()
            assert time.monotonic() < deadline_s, "the streams made no progress in 120 s"
            time.sleep(0.01)

    async def _run_streams(self):
        async with AsyncClient(*self._client_arguments, resume_timeout_s=60) as client:
            await asyncio.gather(*(self._run_requests(client) for _ in range(self._stream_count)))

    async def _run_requests(self, client):
        while not self._stopping.is_set():
            try:
                await self._run_request(client, next(self._seeds))
            except RefusedError as error:
                if not (self._retry_refusals and error.status >= 500):
                    raise
                await asyncio.sleep(0.2)

    async def _run_request(self, client, seed):
        request = {
            "prompt": [10 + seed % 100, 20] + [30] * (self._prompt_length - 2),
            "seed": seed,
            "max_tokens": MAX_TOKENS,
            "temperature": 1.0,
            "ignore_eos": True,
        }
        token_ids, token_s = [], math.inf
        async for chunk in client.stream_completion(request | {"return_token_ids": True}):
            (choice,) = chunk["choices"]
            if choice.get("token_ids"):
                assert choice["token_index"] == len(token_ids)
                token_ids += choice["token_ids"]
                self.token_count += 1
                previous_s, token_s = token_s, time.monotonic()
                self._max_gap_s = max(self._max_gap_s, token_s - previous_s)
        assert len(token_ids) == MAX_TOKENS
        self._streams.append(request | {"token_ids": token_ids})


def get_node(status, name):
    return next((node for node in status.nodes if node.name == name), None)


def list_owners(status):
    return [
        stage.node
        for pipeline in status.pipelines
        for stage in pipeline.stages
        if stage.end_layer > stage.start_layer
    ]
