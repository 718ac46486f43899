"""The stream helpers of the openai package assemble the answer that a request without them gets."""

import asyncio
import json

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from openai.types.chat import ChatCompletion

from layerpool.client import AsyncClient
from tests.gateway.events import read_events
from tests.gateway.fakes import wait_until
from tests.gateway.test_answers import MESSAGES, create_client, post_body
from tests.gateway.test_third_party_clients import run_node_script

OPTIONS = {"model": "fake", "messages": MESSAGES, "seed": 1, "logprobs": True}


def summarize_choices(completion):
    return [
        (c.index, c.message.role, c.message.content, [item.logprob for item in c.logprobs.content])
        for c in completion.choices
    ]


@pytest.mark.parametrize("choice_count", [1, 3])
async def test_chat_helper_equals_the_completion(gateway, api_key, choice_count):
    gateway.backend.script, gateway.backend.token_limit = "abc", 0

    async def read_stream(client):
        async with client.chat.completions.stream(n=choice_count, **OPTIONS) as stream:
            return await stream.get_final_completion()

    async with create_client(gateway, api_key) as client:
        task = asyncio.create_task(read_stream(client))
        await wait_until(lambda: len(gateway.backend.streams) == choice_count)
        gateway.backend.streams[-1].append(ord("a"))  # the last choice has the first token
        await asyncio.sleep(0.1)
        gateway.backend.token_limit = 9
        expected = await client.chat.completions.create(n=choice_count, **OPTIONS)
        assert summarize_choices(await task) == summarize_choices(expected)


@pytest.mark.multiprocess
async def test_chat_helper_for_node_equals_the_completion(gateway, api_key):
    gateway.backend.script = "abc"
    arguments = f"{gateway.url}/v1", api_key, json.dumps(OPTIONS | {"n": 3})
    output = await asyncio.to_thread(run_node_script, "openai_helper.cjs", *arguments)
    streamed, expected = (ChatCompletion.construct(**item) for item in json.loads(output))
    assert summarize_choices(streamed) == summarize_choices(expected)


async def test_opening_chunks_precede_only_the_first_token(gateway, session):
    body = {"messages": MESSAGES, "n": 2, "max_tokens": 2, "stream": True, "return_token_ids": True}
    chunks = await read_events(post_body(session, gateway, **body))
    openings = [chunk["choices"][0] for chunk in chunks[:2]]
    actual = [(item["index"], item["token_index"], item["token_ids"]) for item in openings]
    assert actual == [(0, -1, []), (1, -1, [])]
    assert bytes(chunks[0]["prompt_token_ids"]) == b"user: hi\n"
    url = f"{gateway.url}/v1/streams/{chunks[0]['id']}?starting_after="
    assert (await read_events(session.get(url + "-1")))[:2] == chunks[:2]
    resumed = await read_events(session.get(url + "-1,0"))
    assert sorted(chunk["choices"][0]["token_index"] for chunk in resumed[:-1]) == [0, 1, 1]


async def test_bundled_client_yields_an_opening_chunk_once():
    def encode_chunks(*positions):
        choices = [{"index": index, "token_index": token_index} for index, token_index in positions]
        return "".join(
            f"data: {json.dumps({'choices': [c], 'choice_count': 2})}\n\n" for c in choices
        )

    expected = [(0, -1), (1, -1), (1, 0), (0, 0)]

    async def send_stream(request):
        is_resumed = request.method == "GET"
        text = (
            encode_chunks(*expected) + "data: [DONE]\n\n" if is_resumed else encode_chunks((0, -1))
        )
        return web.Response(text=text, headers={"X-Request-Id": "id"})

    async with (
        RawTestServer(send_stream) as server,
        AsyncClient(str(server.make_url("")), "key") as client,
    ):
        choices = [chunk["choices"][0] async for chunk in client.stream_chat({})]
    assert [(choice["index"], choice["token_index"]) for choice in choices] == expected


async def test_response_repeats_its_parameters(gateway, api_key):
    gateway.backend.script = "abc"
    options = {"model": "fake", "input": "hi", "instructions": "Be brief.", "top_logprobs": 2}
    async with create_client(gateway, api_key) as client:
        async with client.responses.stream(**options) as stream:
            streamed = await stream.get_final_response()
        retrieved = await client.responses.retrieve(streamed.id)
        following = await client.responses.create(input="b", previous_response_id=streamed.id)
    for response in (streamed, retrieved):
        assert (response.instructions, response.top_logprobs) == ("Be brief.", 2)
        assert [item.logprob for item in response.output[0].content[0].logprobs] == [0, -1, -2, -3]
    assert (following.to_dict()["instructions"], following.top_logprobs) == (None, 0)
