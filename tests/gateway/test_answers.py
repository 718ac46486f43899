"""Answers on real tokenizers, with scripted tokens: text, endings, tool calls and conversations."""

import asyncio
import json

import aiohttp
import msgspec
import openai
import pydantic
import pytest
from openai.types.responses import ResponseStreamEvent

from layerpool.cli.chat import run_chat
from layerpool.gateway.keys.api_keys import ApiKeys
from tests.gateway.conftest import create_session
from tests.gateway.events import join_text, read_event, read_events, read_json
from tests.gateway.fakes import END_TOKEN_ID, FakeModel, get_expected_text, wait_until
from tests.gateway.stored_requests import wait_for_stored_tokens
from tests.models.tokenizer_files import CHATML, create_document, write_tokenizer

pytestmark = pytest.mark.multiprocess

MESSAGES = [{"role": "user", "content": "hi"}]
PATHS = {"prompt": "completions", "messages": "chat/completions", "input": "responses"}
FUNCTION = {"name": "add", "parameters": {"type": "object"}}
CALL_TEXT = '<tool_call>\n{"name": "add", "arguments": {"a": "}\\""}}\n</tool_call>'
REASONING_TEMPLATE = CHATML.replace(
    "{{ message.content }}",
    "{% if message.reasoning_content %}<think>{{ message.reasoning_content }}</think>{% endif %}"
    "{{ message.content }}",
)


@pytest.fixture
def start_scripted(start_gateway, tmp_path):
    """Start a gateway on a real tokenizer, whose pool answers with the tokens of `text`."""

    async def start(text, family="byte_fallback", **config):
        model = FakeModel()
        model.tokenizer = write_tokenizer(tmp_path, create_document(family), **config)
        model.manifest = msgspec.structs.replace(model.manifest, vocabulary_size=400)
        gateway = await start_gateway(model=model)
        gateway.backend.script = model.tokenizer.encode(text)
        return gateway

    return start


def post_body(session, gateway, **body):
    path = next(path for name, path in PATHS.items() if name in body)
    return session.post(f"{gateway.url}/v1/{path}", json=body)


def decode_prompt(gateway):
    token_ids = gateway.backend.streams[-1].request.prompt_token_ids
    return b"".join(map(gateway.model.tokenizer.decode_bytes, token_ids))


def create_client(gateway, api_key, **options):
    return openai.AsyncOpenAI(base_url=f"{gateway.url}/v1", api_key=api_key, **options)


async def test_all_apis_decode_after_the_prompt(start_scripted, session):
    gateway = await start_scripted("a\n€")
    del gateway.backend.script[-1]
    count, expected = len(gateway.backend.script), " a\ufffd\ufffd\ufffd"
    chunks = await read_events(
        post_body(session, gateway, prompt="b", max_tokens=count, stream=True)
    )
    assert join_text(chunks[:-1]) == expected
    url = f"{gateway.url}/v1/streams/{chunks[0]['id']}?starting_after=1"
    assert await read_events(session.get(url)) == chunks[2:]
    messages = [{"role": "assistant", "content": None}, *MESSAGES]
    chat = await read_json(post_body(session, gateway, messages=messages, top_p=0))
    assert chat["choices"][0]["message"]["content"] == expected
    response = await read_json(post_body(session, gateway, input="hi"))
    assert response["output"][0]["content"][0]["text"] == expected


@pytest.mark.parametrize(
    ("config", "body", "expected"),
    [
        ({}, {}, " a b<|turn|> c d"),
        ({"eos_token": "<|turn|>"}, {}, " a b"),
        ({"eos_token": "<|turn|>"}, {"ignore_eos": True, "stop": "c"}, " a b<|turn|> "),
        ({"stop_strings": [" b"]}, {}, " a"),
        ({}, {"stop": "<s>"}, " a"),
        ({}, {"stop_token_ids": [1], "ignore_eos": True}, " a"),
    ],
)
async def test_answer_ends_where_it_is_told_to(start_scripted, session, config, body, expected):
    gateway = await start_scripted("a<s>b<|turn|>c<s>d<|im_end|>e", **config)
    choice = (await read_json(post_body(session, gateway, prompt="x", **body)))["choices"][0]
    assert (choice["text"], choice["finish_reason"]) == (expected, "stop")


async def test_request_does_not_resume_with_another_tokenizer(start_gateway, session):
    model = FakeModel()
    model.tokenizer_digest = "tokenizer-2"
    first, second = await start_gateway(), await start_gateway(model=model)
    completion = await read_json(post_body(session, first, prompt="a", max_tokens=2))
    response = await read_json(post_body(session, first, input="a", max_output_tokens=2))
    for path in (f"streams/{completion['id']}", f"responses/{response['id']}"):
        body = await read_json(session.get(f"{second.url}/v1/{path}"), 410)
        assert body["error"]["code"] == "model_changed"


async def test_chat_returns_tool_calls(start_scripted, api_key):
    gateway = await start_scripted(f"ok{CALL_TEXT}\n{CALL_TEXT}", "byte_level")
    options = {"model": "fake", "messages": MESSAGES}
    options["tools"] = [{"type": "function", "function": FUNCTION}]
    async with create_client(gateway, api_key) as client:
        choice = (await client.chat.completions.create(**options)).choices[0]
        async with client.chat.completions.stream(**options) as stream:
            streamed = (await stream.get_final_completion()).choices[0]
        cut = (await client.chat.completions.create(max_tokens=37, **options)).choices[0]
    for item in (choice, streamed):
        assert (item.finish_reason, item.message.content) == ("tool_calls", "ok")
        calls = item.message.tool_calls
        assert [json.loads(call.function.arguments) for call in calls] == [{"a": '}"'}] * 2
        assert ({call.function.name for call in calls}, len({c.id for c in calls})) == ({"add"}, 2)
    assert cut.finish_reason == "length"
    assert '{"a": "}\\""}'.startswith(cut.message.tool_calls[0].function.arguments)


@pytest.mark.parametrize("reasoning", ["", "<think>\nhm\n</think>\n\n"])
@pytest.mark.parametrize("text", ["", "ok"])
async def test_response_with_tool_calls_resumes_at_every_event(
    start_scripted, session, reasoning, text
):
    answer = f"{reasoning}{text}{CALL_TEXT}\n{CALL_TEXT}"
    gateway = await start_scripted(answer, "byte_level", chat_template=REASONING_TEMPLATE)
    tools = [{"type": "function", "strict": True, **FUNCTION}]
    events = await read_events(post_body(session, gateway, input="hi", tools=tools, stream=True))
    adapter = pydantic.TypeAdapter(ResponseStreamEvent)
    assert [adapter.validate_python(e).sequence_number for e in events] == list(range(len(events)))
    response = events[-1]["response"]
    expected_types = ["reasoning"] * bool(reasoning) + ["message"] * bool(text)
    expected_types += ["function_call"] * 2
    assert [item["type"] for item in response["output"]] == expected_types
    done_events = [event for event in events if event["type"] == "response.output_item.done"]
    assert [(e["output_index"], e["item"]) for e in done_events] == [*enumerate(response["output"])]
    url = f"{gateway.url}/v1/responses/{response['id']}"
    assert await read_json(session.get(url)) == response
    for cursor in range(len(events)):
        resumed = await read_events(session.get(f"{url}?stream=true&starting_after={cursor}"))
        assert resumed == events[cursor + 1 :]

    call_id = response["output"][-1]["call_id"]
    result = {"type": "function_call_output", "call_id": call_id, "output": "2"}
    for body in (
        {"input": [result], "previous_response_id": response["id"]},
        {"input": [*MESSAGES, *response["output"], result]},
    ):
        await read_json(post_body(session, gateway, tools=tools, max_output_tokens=1, **body))
    *_, chained, explicit = gateway.backend.streams
    assert chained.request.prompt_token_ids == explicit.request.prompt_token_ids
    assert (b"<think>hm</think>" in decode_prompt(gateway)) == bool(reasoning)


@pytest.mark.parametrize("is_open", [False, True])
async def test_reasoning_is_separate_from_the_answer(start_scripted, api_key, is_open):
    answer = "<think>\n" * (not is_open) + "Six <tool_call>{.\n</think>\n\n42"
    template = REASONING_TEMPLATE + "<think>\n" * is_open
    gateway = await start_scripted(answer, "byte_level", chat_template=template)
    options = {"model": "fake", "messages": MESSAGES}
    async with create_client(gateway, api_key) as client:
        message = (await client.chat.completions.create(**options)).choices[0].message
        async with client.chat.completions.stream(**options) as stream:
            streamed = (await stream.get_final_completion()).choices[0].message
        async with client.responses.stream(model="fake", input="hi") as stream:
            response = await stream.get_final_response()
        cut = await client.responses.create(input="hi", max_output_tokens=12)
        completion = await client.completions.create(model="fake", prompt="<think>")
        await client.chat.completions.create(model="fake", messages=[*MESSAGES, message, *MESSAGES])
    for item in (message, streamed):
        assert (item.reasoning_content, item.content) == ("Six <tool_call>{.", "42")
    assert (response.output[0].content[0].text, response.output_text) == ("Six <tool_call>{.", "42")
    usage = response.usage
    assert usage.output_tokens - usage.output_tokens_details.reasoning_tokens == len(
        "\n\n42"
    ) + 1 + 6 * (not is_open)
    assert [(item.type, item.status) for item in cut.output] == [("reasoning", "incomplete")]
    assert completion.choices[0].text == answer
    assert b"<think>Six <tool_call>{.</think>42" in decode_prompt(gateway)


async def test_special_token_starts_a_call_and_stays_out_of_the_text(start_scripted, session):
    template = "{{ tools }}{% for m in messages %}{% for call in m.tool_calls %}[TOOL_CALLS]"
    template += "[{{ call.function | tojson }}]{% endfor %}{% endfor %}"
    call = '[{"name": "add", "arguments": {}}]'
    gateway = await start_scripted(f"{call}青[TOOL_CALLS]{call}", chat_template=template)
    body = {"messages": MESSAGES, "tools": [{"type": "function", "function": FUNCTION}]}
    for options, call_count in (({}, 1), ({"stop": "[TOOL_CALLS]"}, 0), ({"stop": '青 [{"'}, 1)):
        completion = await read_json(post_body(session, gateway, **body, **options))
        message = completion["choices"][0]["message"]
        assert (message["content"], len(message.get("tool_calls", []))) == (
            f" {call}青",
            call_count,
        )


async def test_previous_response_continues_on_another_gateway(
    start_gateway, session, admin_session
):
    first, second = await start_gateway(), await start_gateway()
    first.backend.script = second.backend.script = "ok"
    response = await read_json(post_body(session, first, input="a", instructions="s"))
    for gateway, text in ((second, "b"), (first, "c")):
        body = {"input": text, "previous_response_id": response["id"]}
        response = await read_json(post_body(session, gateway, **body))
    prompt = b"user: a\nassistant: ok\nuser: b\nassistant: ok\nuser: c\n"
    assert bytes(first.backend.streams[-1].request.prompt_token_ids) == prompt
    assert response["previous_response_id"] == body["previous_response_id"]

    unstored = await read_json(post_body(session, first, input="a", store=False))
    for other_session, previous in ((admin_session, response), (session, unstored)):
        pending = post_body(other_session, first, input="b", previous_response_id=previous["id"])
        assert (await read_json(pending, 400))["error"]["code"] == "previous_response_not_found"
    first.backend.token_limit = 1
    running = await read_json(post_body(session, first, input="a", background=True))
    pending = post_body(session, first, input="b", previous_response_id=running["id"])
    assert "in progress" in (await read_json(pending, 400))["error"]["message"]


async def test_choices_have_consecutive_seeds_and_resume_separately(start_gateway, session):
    first, second = await start_gateway(), await start_gateway()
    body = {"prompt": ["a", "bc"], "n": 2, "seed": 5, "max_tokens": 6}
    completion = await read_json(post_body(session, first, **body))
    expected = [get_expected_text(seed, 6) for seed in (5, 6, 5, 6)]
    assert [(c["index"], c["text"]) for c in completion["choices"]] == [*enumerate(expected)]
    assert (completion["usage"]["prompt_tokens"], completion["usage"]["total_tokens"]) == (3, 27)
    for cursors, starts in (("3,-1,5,0", [4, 0, 6, 1]), ("2", [3] * 4)):
        url = f"{second.url}/v1/streams/{completion['id']}?starting_after={cursors}"
        texts = [""] * 4
        for chunk in (await read_events(session.get(url)))[:-1]:
            texts[chunk["choices"][0]["index"]] += chunk["choices"][0]["text"]
        assert texts == [text[start:] for text, start in zip(expected, starts, strict=True)]
    await read_json(session.get(f"{url},1"), 400)


async def test_failure_of_one_choice_stops_all(gateway, session):
    gateway.backend.token_limit = 2
    pending = asyncio.create_task(read_json(post_body(session, gateway, prompt="a", n=3), 503))
    await wait_until(lambda: len(gateway.backend.streams) == 3)
    gateway.backend.streams[1].fail("no memory")
    assert (await pending)["error"]["message"] == "no memory"
    await wait_until(lambda: [s.is_closed for s in gateway.backend.streams] == [True] * 3)


async def test_cached_tokens_are_reported_by_every_gateway(start_gateway, session):
    first, second = await start_gateway(), await start_gateway()
    first.backend.cached_token_count = 4
    chat = await read_json(post_body(session, first, messages=MESSAGES, max_tokens=2))
    assert chat["usage"]["prompt_tokens_details"] == {"cached_tokens": 4}
    body = {"input": "hi", "max_output_tokens": 2, "background": True, "stream": True}
    response = (await read_events(post_body(session, first, **body)))[-1]["response"]
    assert response["usage"]["input_tokens_details"]["cached_tokens"] == 4
    assert await read_json(session.get(f"{second.url}/v1/responses/{response['id']}")) == response


async def test_request_carries_priority_and_cache_group(gateway, session, store):
    batch_key = await ApiKeys(store).create_key("job", priority="batch", cache_group="team")
    async with create_session(batch_key) as batch_session:
        for client, tier in ((session, "auto"), (session, "flex"), (batch_session, "priority")):
            await read_json(post_body(client, gateway, prompt="a", max_tokens=1, service_tier=tier))
    requests = [stream.request for stream in gateway.backend.streams]
    assert [request.is_batch for request in requests] == [False, True, True]
    assert [r.cache_group for r in requests] == [requests[0].api_key_id] * 2 + ["group:team"]


async def test_resume_after_a_crash_prefills_recent_tokens(start_gateway, session, store):
    first = await start_gateway()
    first.backend.token_limit = 20
    body = {"prompt": "a", "seed": 1, "max_tokens": 30, "stream": True}
    async with post_body(session, first, **body) as response:
        request_id = (await read_event(response))["id"]
        await wait_until(lambda: len(first.backend.streams[0].token_ids) == 20)
        await wait_for_stored_tokens(store, request_id, 20)
        await first.kill()
    second = await start_gateway()
    url = f"{second.url}/v1/streams/{request_id}?starting_after=19"
    assert join_text((await read_events(session.get(url)))[:-1]) == get_expected_text(1, 30)[20:]
    [stream] = second.backend.streams
    assert (stream.known_count, stream.request.is_resumed) == (20, True)
    assert not first.backend.streams[0].request.is_resumed


@pytest.mark.parametrize("api", ["chat", "responses"])
async def test_answer_that_outlasts_the_sdk_timeout_is_computed_once(gateway, api_key, api):
    gateway.backend.script, gateway.backend.token_limit = "ok", 1
    async with create_client(gateway, api_key, timeout=2) as client:
        if api == "chat":
            pending = client.chat.completions.create(model="fake", messages=MESSAGES)
        else:
            pending = client.responses.create(model="fake", input="hi")
        task = asyncio.create_task(pending)
        await asyncio.sleep(3)
        gateway.backend.token_limit = 9
        answer = await task
    assert (answer.choices[0].message.content if api == "chat" else answer.output_text) == "ok"
    assert [stream.token_ids for stream in gateway.backend.streams] == [[111, 107, END_TOKEN_ID]]


async def test_error_after_the_whitespace_cuts_the_body(gateway, session):
    gateway.backend.token_limit = 1
    url, headers = f"{gateway.url}/v1/completions", {"X-Stainless-Read-Timeout": "0.1"}
    async with session.post(url, json={"prompt": "a"}, headers=headers) as response:
        gateway.backend.failure = "no memory"
        with pytest.raises(aiohttp.ClientPayloadError):
            await response.read()


async def test_model_change_ends_running_requests(start_gateway, session):
    model_changed = asyncio.Event()
    gateway = await start_gateway(model_changed=model_changed)
    gateway.backend.token_limit = 1
    async with post_body(session, gateway, prompt="a", stream=True) as response:
        await read_event(response)
        model_changed.set()
        assert (await read_event(response))["error"]["code"] == "model_changed"
    await read_json(post_body(session, gateway, prompt="a"), 503)


@pytest.mark.parametrize(("message_length", "expected_count"), [(10, 512), (1900, 93)])
async def test_chat_command_fits_its_answer_to_the_context(
    gateway, api_key, capsys, message_length, expected_count
):
    gateway.backend.tokens_per_step = 50
    await asyncio.to_thread(run_chat, "a" * message_length, seed=1, urls=[gateway.url], key=api_key)
    assert capsys.readouterr().out == get_expected_text(1, expected_count) + "\n"
