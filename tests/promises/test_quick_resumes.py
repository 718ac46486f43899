"""Streams with drafts, schemas and penalties stay exact if their clients reconnect at once."""

import asyncio
import random

import aiohttp
import pytest

from layerpool.models.reference import generate_results
from tests.pool.test_speculation import count_drafts, drafting_pool  # noqa: F401
from tests.promises.speculation_recorder import read_choices

pytestmark = pytest.mark.timeout(900)

CLIENT_COUNT, REQUESTS_PER_CLIENT = 4, 4
PENALTIES = [{"frequency_penalty": 1.5}, {"presence_penalty": 2, "repetition_penalty": 1.3}]


def create_body(index):
    """The small alphabet makes the output repeat, so the lookup and the model both have drafts."""
    schema = {"type": "string", "pattern": "^(a[bc]|d[ef]){30}$"}
    return PENALTIES[index % len(PENALTIES)] | {
        "prompt": "abdeacdf" * 4,
        "response_format": {"type": "json_schema", "json_schema": {"name": "a", "schema": schema}},
        "max_tokens": 60,
        "seed": index,
        "logprobs": 0,
    }


async def read_with_resumes(session, body):
    generator, choices, is_done = random.Random(body["seed"]), [], False
    pending = session.post(
        "/v1/completions", json=body | {"stream": True, "return_token_ids": True}
    )
    while not is_done:
        async with await pending as response:
            assert response.status == 200, await response.text()
            path = f"/v1/streams/{response.headers['X-Request-Id']}"
            is_done = await read_choices(response, choices, len(choices) + generator.randint(1, 2))
            response.close()
        if not is_done:
            pending = session.get(path, params={"starting_after": len(choices) - 1})
    return choices


async def run_clients(pool, bodies):
    semaphore, headers = (
        asyncio.Semaphore(CLIENT_COUNT),
        {"Authorization": f"Bearer {pool.api_key}"},
    )

    async def read_answer(session, body):
        async with semaphore:
            return await read_with_resumes(session, body)

    async with aiohttp.ClientSession(pool.urls[0], headers=headers) as session:
        return await asyncio.gather(*(read_answer(session, body) for body in bodies))


def test_quick_resumes_change_no_token(request, monkeypatch, tiny_model_path):
    monkeypatch.setenv("LAYERPOOL_TEST_SAMPLER_DELAY_S", "0.05")
    pool = request.getfixturevalue("drafting_pool")
    bodies = list(map(create_body, range(CLIENT_COUNT * REQUESTS_PER_CLIENT)))
    answers = asyncio.run(run_clients(pool, bodies))
    for choices, result in zip(answers, generate_results(tiny_model_path, bodies), strict=True):
        assert [choice["token_ids"][0] for choice in choices] == result["token_ids"]
        logprobs = [
            value for x in choices if x["logprobs"] for value in x["logprobs"]["token_logprobs"]
        ]
        assert logprobs == [entry["logprob"] for entry in result["logprobs"]][: len(logprobs)]
    assert count_drafts(pool)[0] > 0
