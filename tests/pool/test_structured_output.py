"""Schemas, tools and sampling options on pools of real processes, with unmodified clients."""

from typing import Annotated, Literal

import openai
import psutil
import pydantic
import pytest

from layerpool.models.reference import generate_results
from tests.coordinator.test_samplers import find_sampler_processes
from tests.pool.structured_load import StructuredLoad, check_answers, run_faults

QUESTION = "Add a red chair to the catalogue."


class Item(pydantic.BaseModel):
    """Add an item to the catalogue."""

    model_config = pydantic.ConfigDict(extra="forbid")
    name: Annotated[str, pydantic.Field(max_length=20)]
    color: Literal["red", "blue"]
    count: Annotated[int, pydantic.Field(ge=1, le=9)] | None


def test_answers_stay_valid_and_exact_through_faults(local_pool, tiny_model_path):
    with StructuredLoad(local_pool, stream_count=10) as load:
        run_faults(local_pool, load, crash_count=2, move_count=2)
        load.wait_for_tokens()
    assert load.resume_count > 0
    check_answers(tiny_model_path, load.answers)


def check_openai_sdk(client, model_name):
    options = {"model": model_name, "messages": [{"role": "user", "content": QUESTION}], "seed": 1}
    completion = client.chat.completions.parse(response_format=Item, n=2, **options)
    assert [type(choice.message.parsed) for choice in completion.choices] == [Item, Item]
    with client.chat.completions.stream(response_format=Item, **options) as stream:
        parsed = stream.get_final_completion().choices[0].message.parsed
    assert parsed == completion.choices[0].message.parsed
    tool_options = {"tools": [openai.pydantic_function_tool(Item)], "tool_choice": "required"}
    tool_options["parallel_tool_calls"] = False
    [call] = client.chat.completions.parse(**options, **tool_options).choices[0].message.tool_calls
    assert isinstance(call.function.parsed_arguments, Item)

    options = {"model": model_name, "input": QUESTION, "extra_body": {"seed": 1}}
    assert client.responses.parse(text_format=Item, **options).output_parsed == parsed
    with client.responses.stream(**options, **tool_options) as stream:
        [item] = stream.get_final_response().output
    assert item.parsed_arguments == call.function.parsed_arguments


def check_langchain(url, api_key, model_name):
    langchain_openai = pytest.importorskip("langchain_openai")
    options = {"base_url": url, "api_key": api_key, "model": model_name, "max_retries": 0}
    for use_responses_api in (False, True):
        chat = langchain_openai.ChatOpenAI(use_responses_api=use_responses_api, **options)
        for method in ("json_schema", "function_calling"):
            structured = chat.with_structured_output(Item, method=method)
            assert [type(item) for item in structured.batch([QUESTION, "A table"])] == [Item] * 2
            assert isinstance(list(structured.stream(QUESTION))[-1], Item)
        answer = chat.bind_tools([Item], tool_choice="any", parallel_tool_calls=False).invoke(
            QUESTION
        )
        [call] = answer.tool_calls
        Item(**call["args"])
        result = {"role": "tool", "content": "added", "tool_call_id": call["id"]}
        reply = chat.bind_tools([Item]).invoke([("user", QUESTION), answer, result], max_tokens=16)
        assert reply.usage_metadata["input_tokens"] > answer.usage_metadata["input_tokens"]
    completions = langchain_openai.OpenAI(max_tokens=5, seed=1, **options)
    assert completions.batch(["a", "b"]) == [completions.invoke("a"), completions.invoke("b")]


def test_clients(local_pool, tiny_model_path):
    url = f"{local_pool.urls[0]}/v1"
    with openai.OpenAI(base_url=url, api_key=local_pool.api_key, max_retries=0) as client:
        model_name = client.models.list().data[0].id
        check_openai_sdk(client, model_name)

        request = {"prompt": "a", "seed": 1, "max_tokens": 8, "logprobs": 3}
        [expected] = generate_results(tiny_model_path, [request])
        choice = client.completions.create(model=model_name, **request).choices[0]
        assert choice.logprobs.token_logprobs == [item["logprob"] for item in expected["logprobs"]]
        assert "".join(choice.logprobs.tokens) == choice.text
        options = {"model": model_name, "input": "a", "max_output_tokens": 4, "top_logprobs": 2}
        entries = client.responses.create(**options).output[0].content[0].logprobs
        assert [len(entry.top_logprobs) for entry in entries] == [2] * 4

        # No text matches this schema, which only the validation of the finished answer shows.
        schema = {"type": "string", "pattern": "^(?!a)[ab](?<!b)$"}
        text_options = {"format": {"type": "json_schema", "name": "a", "schema": schema}}
        with pytest.raises(openai.InternalServerError, match=r"invalid answer: .* does not match"):
            client.responses.create(model=model_name, input="a", text=text_options)
    check_langchain(url, local_pool.api_key, model_name)


def test_answers_stay_exact_when_the_leader_dies(start_pool, tiny_model_path):
    """The next leader adopts tokens from the sequence log, which has no log probabilities."""
    pool = start_pool(coordinator_count=3)
    with StructuredLoad(pool, stream_count=15) as load:
        load.wait_for_answers(5)
        pool.kill_host(pool.get_status().pipelines[0].leader)
        load.wait_for_answers(len(load.answers) + 30)
    assert load.resume_count > 0
    check_answers(tiny_model_path, load.answers)


def test_answers_stay_exact_when_an_etcd_process_ends_or_stops(start_pool, tiny_model_path):
    pool = start_pool(coordinator_count=3)
    coordinator = psutil.Process(pool.get_pid(pool.get_status().pipelines[0].leader))
    with StructuredLoad(pool, stream_count=5) as load:
        for fault in ("suspend", "kill"):
            pool.wait_until_ready()
            load.wait_for_answers(len(load.answers) + 5)
            [etcd] = (child for child in coordinator.children() if child.name() == "etcd")
            getattr(etcd, fault)()
            load.wait_until(lambda etcd=etcd: not etcd.is_running())
        load.wait_for_answers(len(load.answers) + 5)
    check_answers(tiny_model_path, load.answers)


def test_answers_stay_exact_when_the_sampler_process_ends_or_stops(local_pool, tiny_model_path):
    coordinator = psutil.Process(local_pool.get_pid("coordinator-0"))
    with StructuredLoad(local_pool, stream_count=10) as load:
        # Four losses in a row, each before the new process has answered, fail no request.
        for faults in (["kill"], ["suspend"], ["kill", "suspend", "kill", "kill"]):
            load.wait_for_answers(len(load.answers) + 10)
            for fault in faults:
                load.wait_until(lambda: find_sampler_processes(coordinator))
                [child] = find_sampler_processes(coordinator)
                getattr(child, fault)()
                load.wait_until(lambda child=child: not child.is_running())
        load.wait_for_answers(len(load.answers) + 10)
    check_answers(tiny_model_path, load.answers)
