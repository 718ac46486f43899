"""Schema-bound answers and tool calls under crashes and moves, checked against the reference."""

import asyncio
import itertools
import json
import threading
from concurrent.futures import ThreadPoolExecutor

import jsonschema

from layerpool.client import AsyncClient, RefusedError
from layerpool.models.reference import generate_results
from tests.desktop.pool_helpers import list_owners
from tests.pool.test_checkpoint import vacate_node

SCHEMA = {
    "type": "object",
    "properties": {
        "name": {"type": "string", "maxLength": 16},
        "color": {"enum": ["red", "grün", "青"]},
        "sizes": {"type": "array", "items": {"$ref": "#/$defs/size"}, "maxItems": 3},
        "code": {"type": "string", "pattern": "^[A-Z]{2}-[0-9]{3}$"},
    },
    "required": ["name", "color", "sizes", "code"],
    "additionalProperties": False,
    "$defs": {"size": {"type": "integer", "minimum": 1, "maximum": 99}},
}
CONSTRAINTS = [
    {"response_format": {"type": "json_schema", "json_schema": {"name": "item", "schema": SCHEMA}}},
    {
        "tools": [{"type": "function", "function": {"name": "add_item", "parameters": SCHEMA}}],
        "tool_choice": "required",
        "parallel_tool_calls": False,
    },
]
OPTIONS = [
    {},
    {"logprobs": True, "top_logprobs": 2},
    {"presence_penalty": 0.5, "frequency_penalty": 0.2, "logit_bias": {"65": 3}},
    {"repetition_penalty": 1.3, "min_p": 0.02, "top_p": 0.95},
    {"n": 2, "logprobs": True},
]


class StructuredLoad:
    """Keeps `stream_count` requests running from entry until exit."""

    def __init__(self, pool, stream_count):
        self.answers = []  # (reference request, choices of its chunks)
        self.chunk_count = self.resume_count = 0
        self._pool = pool
        self._stream_count = stream_count
        self._indexes = itertools.count()
        self._stopping = threading.Event()
        self._executor = ThreadPoolExecutor(1)

    def __enter__(self):
        self._future = self._executor.submit(asyncio.run, self._run_clients())
        return self

    def __exit__(self, exception_type, *_):
        self._stopping.set()
        self._executor.shutdown(wait=False)
        if exception_type is None:
            self._future.result(timeout=300)

    def wait_until(self, condition):
        def is_met():
            return self._future.result() if self._future.done() else condition()

        self._pool.wait_until(is_met, "answers", timeout_s=600)

    def wait_for_answers(self, expected_count):
        self.wait_until(lambda: len(self.answers) >= expected_count)

    def wait_for_tokens(self):
        expected_count = self.chunk_count + 2 * self._stream_count
        self.wait_until(lambda: self.chunk_count >= expected_count)

    async def _run_clients(self):
        async def run_client(client):
            while not self._stopping.is_set():
                await self._read_answer(client, next(self._indexes))

        async with AsyncClient(self._pool.urls, self._pool.api_key) as client:
            await asyncio.gather(*(run_client(client) for _ in range(self._stream_count)))

    async def _read_answer(self, client, index):
        messages = [{"role": "user", "content": f"Describe product {index} of our catalogue."}]
        body = {"messages": messages, "seed": 2 * index, "max_tokens": 400, "temperature": 0.9}
        body |= CONSTRAINTS[index % len(CONSTRAINTS)] | OPTIONS[index % len(OPTIONS)]
        stream = client.stream_chat(body | {"return_token_ids": True})
        choices = [[] for _ in range(body.get("n", 1))]
        try:
            async for chunk in stream:
                body.setdefault("prompt", chunk.get("prompt_token_ids"))
                if (choice := chunk["choices"][0])["token_ids"]:
                    choices[choice["index"]].append(choice)
                    self.chunk_count += 1
        except RefusedError as error:  # a coordinator is restarting
            assert error.status == 503, error
            await asyncio.sleep(0.2)
            return
        self.resume_count += stream.resume_count
        for choice_index, chunks in enumerate(choices):
            self.answers.append((body | {"seed": body["seed"] + choice_index}, chunks))


def run_faults(pool, load, crash_count, move_count, answers_per_fault=0):
    """Every second crash is the coordinator's, and the others are an owner's."""

    def select_owner(index):
        pool.wait_until(lambda: list_owners(pool.get_status()), "a plan")
        owners = sorted(list_owners(pool.get_status()))
        return owners[index % len(owners)]

    crash_index = move_index = 0
    while move_index < move_count or crash_index < crash_count:
        load.wait_for_answers((crash_index + move_index + 1) * answers_per_fault)
        load.wait_for_tokens()
        if crash_index * move_count > move_index * crash_count or crash_index == crash_count:
            source = select_owner(move_index)
            move_index += any(not item.is_revocation for item in vacate_node(pool, source))
            pool.drain_host(source, False)
        elif crash_index % 2:
            pool.kill_host("coordinator-0")
            pool.start_host("coordinator-0")
            pool.wait_until_ready()
            crash_index += 1
        else:
            victim = select_owner(crash_index)
            crash_index += any(item.is_revocation for item in vacate_node(pool, victim, "keep"))
            pool.start_host(victim)


def check_answers(model_path, answers):
    # The shorter limit lets the reference run batch more requests.
    requests = [request | {"max_tokens": len(chunks)} for request, chunks in answers]
    results = generate_results(model_path, requests)
    for (request, chunks), expected in zip(answers, results, strict=True):
        assert [chunk["token_ids"][0] for chunk in chunks] == expected["token_ids"]
        entries = [chunk["logprobs"]["content"][0] for chunk in chunks if chunk["logprobs"]]
        assert [
            (entry["logprob"], [item["logprob"] for item in entry["top_logprobs"]])
            for entry in entries
        ] == [(item["logprob"], item["top_logprobs"]) for item in expected.get("logprobs", [])]
        deltas = [chunk["delta"] for chunk in chunks]
        text = "".join(delta["content"] for delta in deltas)
        calls = [call for delta in deltas for call in delta.get("tool_calls", ())]
        text += "".join(call["function"]["arguments"] for call in calls)
        jsonschema.validate(json.loads(text), SCHEMA)
        assert chunks[-1]["finish_reason"] == ("tool_calls" if "tools" in request else "stop")
