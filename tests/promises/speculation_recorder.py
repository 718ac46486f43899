"""Adds streams whose prompts repeat, and whose log probabilities are compared with the reference.

They end at an end token, at one of `stop_token_ids` or at their limit, which a draft may pass.
"""

import asyncio
import contextlib
import json
import random

from layerpool.models.reference import generate_results
from tests.promises.feature_recorder import SAMPLING_PARAMETERS, FeatureRecorder
from tests.promises.history import Violation, get_time_s
from tests.promises.recorder import ANSWER_TIMEOUT_S, CONNECTION_ERRORS, WORDS

MAX_CHECKED_STREAM_COUNT = 100  # the reference generates their tokens one by one


class SpeculationRecorder(FeatureRecorder):
    def __init__(self, *arguments, logprob_concurrency, **rest):
        super().__init__(*arguments, **rest)
        self.logprob_streams = []  # each request's body, and the choices of its chunks
        self._logprob_concurrency = logprob_concurrency

    async def _start(self):
        await super()._start()
        for index in range(self._logprob_concurrency):
            generator = random.Random(f"{self._seed}/logprobs/{index}")
            self._start_request_task(self._repeat_call(self._send_logprob_request, generator))

    async def _send_logprob_request(self, generator):
        sentence = " ".join(generator.choices(WORDS, k=generator.randint(3, 9)))
        body = generator.choice(SAMPLING_PARAMETERS) | {
            "prompt": f"{sentence}. " * generator.randint(2, 6),
            "max_tokens": generator.randint(1, self._max_output_tokens),
            "seed": generator.getrandbits(62),
            "temperature": generator.choice([0.0, 0.7]),
            "stop_token_ids": generator.sample(range(10, 250), generator.choice([0, 2])),
            "logprobs": generator.choice([0, 3]),
            "return_token_ids": True,
            "stream": True,
        }
        choices, request_id, is_done = [], None, False
        headers = {"Authorization": f"Bearer {self._cluster.api_key}"}
        while not is_done:
            url = generator.choice(self._cluster.urls)
            if request_id:
                url += f"/v1/streams/{request_id}?starting_after={len(choices) - 1}"
                pending = self._session.get(url, headers=headers)
            else:
                pending = self._session.post(f"{url}/v1/completions", json=body, headers=headers)
            with contextlib.suppress(*CONNECTION_ERRORS):
                async with await asyncio.wait_for(pending, ANSWER_TIMEOUT_S) as response:
                    assert response.status in (200, 503), await response.text()
                    if response.status == 200:
                        request_id = response.headers["X-Request-Id"]
                        max_count = generator.choice([None, None, len(choices) + 20])
                        is_done = await read_choices(response, choices, max_count)
            await asyncio.sleep(0.1)
        self.logprob_streams.append((body, choices))


async def read_choices(response, choices, max_count):
    """Return whether the stream is complete."""
    while len(choices) != max_count:
        line = await asyncio.wait_for(response.content.readline(), ANSWER_TIMEOUT_S)
        if line.startswith(b"data: [DONE]") or not line.endswith(b"\n"):
            return line.startswith(b"data: [DONE]")
        if line.startswith(b"data: "):
            event = json.loads(line[6:])
            assert "error" not in event, event
            choices += event["choices"]
    return False


def check_logprob_streams(streams, model_path):
    streams = random.Random(0).sample(streams, min(len(streams), MAX_CHECKED_STREAM_COUNT))
    results = generate_results(model_path, [body for body, _ in streams])
    for (body, choices), result in zip(streams, results, strict=True):
        actual = [
            (x["token_index"], x["token_ids"], x["logprobs"] and x["logprobs"]["token_logprobs"])
            for x in choices
        ]
        expected = [
            (index, [token_id], [result["logprobs"][index]["logprob"]])
            for index, token_id in enumerate(result["token_ids"])
        ]
        if choices[-1]["finish_reason"] == "stop" and not (actual[-1][2]):
            expected[-1] = (*expected[-1][:2], actual[-1][2])  # an end token has no entry
        if actual != expected:
            pairs = [x for x in zip(actual, expected, strict=False) if x[0] != x[1]]
            message = f"{len(actual)} of {len(expected)} tokens of {body} differ at {pairs[:1]}"
            yield Violation("speculation", get_time_s(), message)
