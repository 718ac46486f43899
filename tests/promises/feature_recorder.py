"""Adds conversations, JSON schemas, bursts and a key with a concurrency limit to the load."""

import asyncio
import random

from tests.promises.api_recorder import ApiRecorder
from tests.promises.checker import list_received_chunks
from tests.promises.feature_checker import BLOCK_TOKEN_COUNT, get_cached_token_count
from tests.promises.history import Exchange, get_time_s
from tests.promises.recorder import FINISH_TIMEOUT_S, create_text_request, create_token_request

CACHE_GROUPS = [None, None, "team", "team"]  # one API key for each
SYSTEM_PROMPT = [10 + index * 7 % 240 for index in range(100)]  # equal for all keys
MAX_CONVERSATION_TOKENS = 700
MAX_TURN_OUTPUT_TOKENS = 80
BURST_INTERVAL_S = 8.0
KEY_CONCURRENCY_LIMIT = 3
RESUME_TOKEN_COUNT = 160
DEAD_COORDINATOR_COUNT_S = 10.0  # for which the requests of a dead coordinator still count
SCHEMAS = [
    {
        "type": "object",
        "properties": {
            "name": {"type": "string", "maxLength": 12},
            "count": {"type": "integer", "minimum": -5, "maximum": 900},
            "tags": {"type": "array", "items": {"enum": ["é", "日本", None]}, "maxItems": 6},
        },
        "required": ["name", "count", "tags"],
        "additionalProperties": False,
    },
    {
        "type": "array",
        "items": {"anyOf": [{"type": "boolean"}, {"type": "string", "pattern": "^[a-f]{2,5}$"}]},
        "minItems": 8,
        "maxItems": 30,
    },
    {
        "$defs": {"list": {"type": "array", "items": {"$ref": "#/$defs/list"}, "maxItems": 2}},
        "$ref": "#/$defs/list",
    },
]
SAMPLING_PARAMETERS = [
    {},
    {"repetition_penalty": 1.3},
    {"presence_penalty": 0.8, "frequency_penalty": 0.4},
    {"min_p": 0.05, "logit_bias": {"100": 3, "101": -100}},
]


class FeatureRecorder(ApiRecorder):
    """Has its own random generators and keys, so the other requests of a seed do not change."""

    def __init__(
        self, *arguments, conversation_concurrency, schema_concurrency, burst_size, **rest
    ):
        super().__init__(*arguments, **rest)
        self._conversation_concurrency = conversation_concurrency
        self._schema_concurrency = schema_concurrency
        self._burst_size = burst_size
        self._cache_groups = {}  # key index -> `Request.cache_group`

    def audit_features(self):
        """Check in the idle pool that prefixes are reused, and test a key's limit."""
        if self._conversation_concurrency:
            self._run_coroutine(asyncio.wait_for(self._audit_prefix_reuse(), FINISH_TIMEOUT_S))
        if self._burst_size:
            self._run_coroutine(asyncio.wait_for(self._audit_key_limit(), FINISH_TIMEOUT_S))
            self._run_coroutine(asyncio.wait_for(self._record_limited_resumes(), FINISH_TIMEOUT_S))

    async def _start(self):
        await super()._start()
        for group in CACHE_GROUPS if self._conversation_concurrency else ():
            key_index = await self._add_api_key(cache_group=group)
            self._cache_groups[key_index] = group or f"key-{key_index}"
        if self._burst_size:
            self._burst_key_index = await self._add_api_key()
            settings = {"max_concurrent_requests": KEY_CONCURRENCY_LIMIT, "priority": "batch"}
            self._limited_key_index = await self._add_api_key(**settings)
        client_counts = {
            self._hold_conversation: self._conversation_concurrency,
            self._send_schema_request: self._schema_concurrency,
            self._send_burst: bool(self._burst_size),
            self._send_limited_request: bool(self._burst_size) * 2 * KEY_CONCURRENCY_LIMIT,
        }
        for function, client_count in client_counts.items():
            for index in range(client_count):
                generator = random.Random(f"{self._seed}/{function.__name__}/{index}")
                self._start_request_task(self._repeat_call(function, generator))

    async def _repeat_call(self, function, generator):
        while self._is_sending:
            await function(generator)
            await asyncio.sleep(0.3)

    def _create_turn(self, generator, key_index, prompt):
        request = create_token_request(generator, 0, generator.randint(1, MAX_TURN_OUTPUT_TOKENS))
        request.body |= {"prompt": prompt, "stream_options": {"include_usage": True}}
        request.body |= generator.choice(SAMPLING_PARAMETERS)
        request.key_index, request.cache_group = key_index, self._cache_groups[key_index]
        return request

    async def _hold_conversation(self, generator):
        """Another key sends some of the prompts too, at the same time or afterwards."""
        key_index, prompt = generator.choice(list(self._cache_groups)), SYSTEM_PROMPT
        while self._is_sending and len(prompt) < MAX_CONVERSATION_TOKENS:
            prompt = prompt + [
                generator.randrange(10, 250) for _ in range(generator.randint(1, 90))
            ]
            request = self._create_turn(generator, key_index, prompt)
            other_key_index = generator.choice(list(self._cache_groups))
            copy = self._create_turn(generator, other_key_index, prompt)
            copy_order = generator.choice([None, None, None, "concurrent", "afterwards"])
            if copy_order == "concurrent":
                self._start_request_task(
                    self._send_request(random.Random(generator.random()), copy)
                )
            await self._send_request(generator, request)
            if copy_order == "afterwards":
                await self._send_request(generator, copy)
            if request.outcome != "completed":
                return
            prompt = prompt + [chunk.token_id for chunk in list_received_chunks(request)]
            prompt = prompt[: generator.choice([None, None, None, len(prompt) * 2 // 3])]  # an edit

    async def _send_schema_request(self, generator):
        request = create_text_request(generator, self._max_output_tokens)
        request.key_index, schema = 0, {"name": "check", "schema": generator.choice(SCHEMAS)}
        request.body.pop("stop", None)
        request.body |= generator.choice(SAMPLING_PARAMETERS) | {"ignore_eos": False}
        request.body["response_format"] = {"type": "json_schema", "json_schema": schema}
        await self._send_request(generator, request)

    async def _send_burst(self, generator):
        for _ in range(self._burst_size):
            request = create_token_request(generator, generator.randint(20, 100), 2)
            request.key_index = self._burst_key_index
            self._start_request_task(self._send_request(random.Random(generator.random()), request))
        await asyncio.sleep(generator.uniform(0.5, 1.5) * BURST_INTERVAL_S)

    def _create_limited_request(self, generator):
        request = create_token_request(generator, 8, 60)
        request.key_index, request.max_concurrency = self._limited_key_index, KEY_CONCURRENCY_LIMIT
        return request

    async def _send_limited_request(self, generator):
        await self._send_request(generator, self._create_limited_request(generator))

    async def _send_idle_pool_request(self, request):
        request.exchanges.append(exchange := Exchange(self._cluster.urls[0], get_time_s()))
        await self._run_exchange(request, exchange, None)
        request.outcome = "completed" if exchange.ending == "done" else "refused"
        self._history.idle_pool_requests.append(request)
        return exchange

    async def _audit_prefix_reuse(self):
        generator, seen_groups = random.Random(f"{self._seed}/reuse"), set()
        prompt = [generator.randrange(10, 250) for _ in range(4 * BLOCK_TOKEN_COUNT + 1)]
        for key_index, group in self._cache_groups.items():
            for _ in range(2):
                request = self._create_turn(generator, key_index, prompt)
                exchange = await self._send_idle_pool_request(request)
                count = exchange.usage and get_cached_token_count(exchange)
                if count != (expected_count := (len(prompt) - 1) * (group in seen_groups)):
                    message = (
                        f"cached_tokens is {count} in the idle pool; expected {expected_count}"
                    )
                    self._history.add_violation("prefix", message)
                seen_groups.add(group)

    async def _audit_key_limit(self):
        await asyncio.sleep(DEAD_COORDINATOR_COUNT_S)
        generator = random.Random(f"{self._seed}/limit")
        requests = [
            self._create_limited_request(generator) for _ in range(KEY_CONCURRENCY_LIMIT + 1)
        ]
        exchanges = await asyncio.gather(*map(self._send_idle_pool_request, requests))
        statuses = sorted(exchange.status or 0 for exchange in exchanges)
        if statuses != [200] * KEY_CONCURRENCY_LIMIT + [429]:
            message = f"an idle key with a limit of {KEY_CONCURRENCY_LIMIT} got {statuses}"
            self._history.add_violation("overload", message)

    async def _record_limited_resumes(self):
        """Disconnect from twice the key's limit of requests, and resume them all at once."""
        generator, urls, requests = random.Random(f"{self._seed}/resumes"), self._cluster.urls, []
        while len(requests) < 2 * KEY_CONCURRENCY_LIMIT:
            request = self._create_limited_request(generator)
            request.body["max_tokens"] = RESUME_TOKEN_COUNT
            request.exchanges.append(Exchange(urls[0], get_time_s()))
            await self._run_exchange(request, request.exchanges[0], 0)
            if request.request_id:
                requests.append(request)
            await asyncio.sleep(0.1)
        for index, request in enumerate(requests):
            request.exchanges.append(Exchange(urls[index % len(urls)], get_time_s()))
        await asyncio.gather(*(self._run_exchange(x, x.exchanges[-1], None) for x in requests))
        for request in requests:
            request.outcome = "completed" if request.exchanges[-1].ending == "done" else "error"
        self._history.idle_pool_requests += requests
