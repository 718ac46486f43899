"""Clients get exact answers and are charged once, under random faults of the ledger."""

import asyncio
import os
import random
from collections import Counter

import aiohttp
import pytest

from layerpool.ledger import layout
from tests.gateway.events import read_event
from tests.gateway.fakes import get_expected_text, wait_until
from tests.gateway.key_client import (
    PROMPT_TOKEN_COUNT,
    RESPONSE_PROMPT_TOKEN_COUNT,
    count_open_streams,
    get_request_id,
    wait_for_result,
)

SEED_COUNT = int(os.environ.get("LAYERPOOL_FAULT_SEED_COUNT", "4"))
CLIENT_COUNT, FAULT_COUNT = 6, 20
LIMITS = {"max_concurrent_requests": 4, "max_tokens_per_day": 10**7}


class FaultRun:
    def __init__(self, seed, start_gateway, client):
        self.gateways = []
        self.answer_lengths = []  # of the prompt and the output of each acknowledged request
        self.unanswered_count = 0  # of new requests whose gateway was killed
        self.has_faults = True
        self._random = random.Random(seed)
        self._start_gateway = start_gateway
        self._client = client

    async def add_gateway(self):
        gateway = await self._start_gateway()
        gateway.backend.tokens_per_step = 4
        self.gateways.append(gateway)

    async def inject_faults(self):
        host = self.gateways[0].ledger_host
        for _ in range(FAULT_COUNT):
            gateway, duration_s = self._random.choice(self.gateways), self._random.uniform(0, 0.6)
            match self._random.choice(["partition", "failover", "outage", "delay", "kill"]):
                case "partition":
                    await host.disconnect_gateway(gateway)
                    await asyncio.sleep(duration_s)
                    host.reconnect_gateway(gateway)
                case "failover":
                    await host.stop_ledger()
                    host.start_ledger(gateway)
                case "outage":
                    gateway.store.is_down = True
                    await asyncio.sleep(duration_s)
                    gateway.store.is_down = False
                case "delay":
                    gateway.store.commits_allowed.clear()
                    await asyncio.sleep(duration_s)
                    gateway.store.commits_allowed.set()
                case "kill":
                    self.gateways.remove(gateway)
                    await gateway.kill()
                    await self.add_gateway()
            await asyncio.sleep(self._random.uniform(0, 0.3))
        self.has_faults = False

    async def send_requests(self):
        while self.has_faults:
            seed, token_count = self._random.randrange(100), self._random.choice([1, 40, 300, 700])
            is_background = self._random.random() < 0.4
            if text := await self._read_answer(seed, token_count, is_background):
                assert text == get_expected_text(seed, token_count)
                prompt_count = RESPONSE_PROMPT_TOKEN_COUNT if is_background else PROMPT_TOKEN_COUNT
                self.answer_lengths.append((prompt_count, token_count))

    async def _read_answer(self, seed, token_count, is_background):
        """Resume after each failure, and also at random. Return None without an admission."""
        client, path, text, cursor = self._client, None, "", -1
        while True:
            gateway = self._random.choice(self.gateways)
            if path is not None:
                request = client.session.get(f"{gateway.url}{path}starting_after={cursor}")
            elif is_background:
                fields = {"max_output_tokens": token_count, "background": True}
                request = client.post_response(gateway, seed=seed, stream=True, **fields)
            else:
                fields = {"max_tokens": token_count, "stream_options": {"include_usage": True}}
                request = client.post_completion(gateway, seed=seed, stream=True, **fields)
            try:
                async with request as stream:
                    assert stream.status in (200, 429, 503), await stream.text()
                    if stream.status == 200 and is_background:
                        path = f"/v1/responses/{get_request_id(stream)}?stream=true&"
                    elif stream.status == 200:
                        path = f"/v1/streams/{get_request_id(stream)}?"
                    while stream.status == 200 and self._random.random() > 0.003:
                        if (event := await read_event(stream)) is None:
                            break
                        assert "error" not in event, event
                        if usage := event.get("response", event).get("usage"):
                            assert token_count in usage.values()
                            return text
                        if is_background:
                            text, cursor = text + event.get("delta", ""), event["sequence_number"]
                        else:
                            [choice] = event["choices"]
                            text, cursor = text + choice["text"], choice["token_index"]
            except aiohttp.ClientError:
                self.unanswered_count += path is None
            await asyncio.sleep(0.02)
            if path is None:
                return None


@pytest.mark.parametrize("seed", range(SEED_COUNT))
async def test_answers_and_usage_are_exact(
    start_gateway, create_client, store, short_gateway_timeout, seed
):
    client = await create_client(**LIMITS)
    run = FaultRun(seed, start_gateway, client)
    for _ in range(3):
        await run.add_gateway()
    async with asyncio.timeout(120), asyncio.TaskGroup() as tasks:
        tasks.create_task(run.inject_faults())
        for _ in range(CLIENT_COUNT):
            tasks.create_task(run.send_requests())

    async def list_started_requests():
        states = map(layout.decode_state, (x.value for x in (await read_states("active")).values()))
        return [state for state in states if state.phase != "interrupted"]

    def read_states(kind):
        return store.get_prefix(f"ledger/{kind}/")

    await wait_for_result(list_started_requests, [])
    await wait_until(lambda: not count_open_streams(*run.gateways))
    # A killed gateway can leave a stored request whose id no client has received.
    entries = await read_states("active") | await read_states("inactive")
    states = [layout.decode_state(entry.value) for entry in entries.values()]
    completed = [state.charged_usage for state in states if state.phase == "completed"]
    lengths = [(usage.prompt_token_count, usage.completion_token_count) for usage in completed]
    assert run.answer_lengths and not Counter(run.answer_lengths) - Counter(lengths)
    assert len(states) - len(run.answer_lengths) <= run.unanswered_count
    names = "request_count", "prompt_token_count", "completion_token_count"
    expected = tuple(sum(getattr(x.charged_usage, name) for x in states) for name in names)
    assert await client.read_usage(run.gateways[0]) == expected
