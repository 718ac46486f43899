"""Adds streams with several readers and closed resumes, and bursts of admissions for a kill.

Each of their keys has a daily limit. After the last fault, a probe finds what it still reserves.
"""

import asyncio
import contextlib
import random

from layerpool.security.key_digests import get_key_id
from tests.promises.accounting_checker import RELEASE_TIME_S
from tests.promises.accounting_recorder import PROMPT_TOKEN_COUNT, USAGE_FIELDS, AccountingRecorder
from tests.promises.api_recorder import POLL_INTERVAL_S
from tests.promises.history import Exchange, LimitedKey, get_time_s
from tests.promises.recorder import ANSWER_TIMEOUT_S, CONNECTION_ERRORS, create_token_request

SHORT_TOKEN_COUNT, LONG_TOKEN_COUNT = 20, 300  # below and above one grant
PROBE_TOKEN_COUNT = 3
SPARE_TOKEN_COUNT = 100  # for the prompt and the output of `ONE_TOKEN_RESPONSE`
ONE_TOKEN_RESPONSE = {"input": "ba", "logit_bias": {"300": 100}, "stop_token_ids": [300]}
"""Its `max_output_tokens` shows its key's free tokens under a limit that ends no reservation."""
PROBE_ATTEMPT_COUNT = 10  # a changed limit needs a moment to reach the ledger
AUDIT_CONCURRENCY = 8
MAX_REFUSAL_COUNT = 2  # of one reader
BURST_SIZE, BURST_STEP_S = 16, 0.005


class ReservationRecorder(AccountingRecorder):
    def __init__(self, *arguments, reader_concurrency, **rest):
        super().__init__(*arguments, **rest)
        self._reader_concurrency = reader_concurrency

    def interrupt_admissions(self, generator, url, inject_fault):
        """Call `inject_fault` while the admissions of a burst are at different stages."""
        self._run_coroutine(self._interrupt_admissions(generator, url, inject_fault))

    async def _start(self):
        await super()._start()
        for index in range(self._reader_concurrency):
            generator = random.Random(f"{self._seed}/readers/{index}")
            self._start_request_task(self._run_reader_client(generator))

    async def _add_limited_key(self, daily_limit, has_room, slot_count):
        index = await self._add_api_key(
            max_tokens_per_day=daily_limit, max_concurrent_requests=slot_count
        )
        key = LimitedKey(get_key_id(self._api_keys[index]), index, daily_limit, has_room)
        self._history.limited_keys.append(key)
        return key

    async def _run_reader_client(self, generator):
        """The limit is exactly that of two streams, or the second takes the first one's tokens."""
        while self._is_sending:
            sizes = [generator.choice([SHORT_TOKEN_COUNT, LONG_TOKEN_COUNT]) for _ in range(2)]
            has_room = generator.random() < 0.6
            limit = (sum if has_room else max)(sizes) + 2 * PROMPT_TOKEN_COUNT
            key = await self._add_limited_key(limit, has_room, generator.choice([None, 2]))
            async with asyncio.TaskGroup() as group:
                for max_tokens in sizes:
                    url, child = generator.choice(self._cluster.urls), _fork_generator(generator)
                    group.create_task(self._read_stream(child, key, url, max_tokens, True))
                    await asyncio.sleep(generator.uniform(0, 2))

    async def _read_stream(self, generator, key, url, max_tokens, has_readers):
        request = create_token_request(generator, PROMPT_TOKEN_COUNT, max_tokens)
        request.key_index = key.key_index
        request.exchanges.append(first := Exchange(url, get_time_s()))
        key.requests.append(request)
        chunk_count = generator.choice([None, 0, 9]) if has_readers else None
        async with asyncio.TaskGroup() as group:
            creation = group.create_task(self._run_exchange(request, first, chunk_count))
            while not (request.request_id or creation.done()):
                await asyncio.sleep(BURST_STEP_S)
            if not request.request_id:
                return
            for _ in range(generator.randrange(3) if has_readers else 0):
                group.create_task(self._resume_repeatedly(_fork_generator(generator), request, -1))
            await creation
            if first.ending != "done":
                await asyncio.sleep(0 if key.has_room else 3)
                await self._resume_repeatedly(generator, request, len(first.chunks) - 1)
        if all(exchange.ending != "done" for exchange in request.exchanges):
            path = f"/v1/streams/{request.request_id}/release"
            await self._call_any_url("POST", path, self._api_keys[key.key_index])

    async def _resume_repeatedly(self, generator, request, last_index):
        refusal_count = 0
        while refusal_count < MAX_REFUSAL_COUNT:
            cursor = max(last_index - generator.choice([0, 0, 5]), -1)
            exchange = Exchange(generator.choice(self._cluster.urls), get_time_s(), cursor)
            request.exchanges.append(exchange)
            await self._run_exchange(request, exchange, generator.choice([None, 0, 1, 7, 40, 100]))
            if exchange.ending == "done":
                return
            last_index = max(last_index, cursor + len(exchange.chunks))
            refusal_count += exchange.ending == "error" or exchange.status not in (None, 200, 503)
            is_closed = exchange.ending == "closed"
            await asyncio.sleep(generator.choice([0, 0, 0.1, 1]) if is_closed else POLL_INTERVAL_S)

    async def _interrupt_admissions(self, generator, url, inject_fault):
        limit = LONG_TOKEN_COUNT + PROMPT_TOKEN_COUNT
        keys = [await self._add_limited_key(limit, True, 1) for _ in range(BURST_SIZE)]

        async def send_request(child, key, delay_s):
            await asyncio.sleep(delay_s)
            if child.random() < 0.4:
                await self._create_background_response(key, url)
            else:
                max_tokens = child.choice([SHORT_TOKEN_COUNT, LONG_TOKEN_COUNT])
                await self._read_stream(child, key, url, max_tokens, False)

        for index, key in enumerate(keys):
            child = _fork_generator(generator)
            self._start_request_task(send_request(child, key, index * BURST_STEP_S))
        deadline_s = get_time_s() + generator.choice([0.1, 1, 1])
        while get_time_s() < deadline_s and not any(key.has_admission for key in keys):
            await asyncio.sleep(BURST_STEP_S)
        await asyncio.sleep(generator.uniform(0, BURST_SIZE * BURST_STEP_S / 2))
        inject_fault()

    async def _create_background_response(self, key, url):
        body = {"input": "hi", "max_output_tokens": SHORT_TOKEN_COUNT, "ignore_eos": True}
        headers = {"Authorization": f"Bearer {self._api_keys[key.key_index]}"}
        key.background_exchange = exchange = Exchange(url, get_time_s())
        with contextlib.suppress(*CONNECTION_ERRORS):
            async with (
                asyncio.timeout(ANSWER_TIMEOUT_S),
                self._session.post(
                    f"{url}/v1/responses", json=body | {"background": True}, headers=headers
                ) as response,
            ):
                exchange.status = response.status
                if response.status == 200:
                    key.response_id = response.headers["X-Request-Id"]
                    await response.json()
                    exchange.ending = "done"

    async def _call_any_url(self, method, path, secret, body=None):
        while True:
            for url in self._cluster.urls:
                status, reply = await self._call_api(method, url + path, secret, body)
                if status not in (None, 503):
                    return reply
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _finish_requests(self):
        """The probes precede the final restart, which could release a leaked reservation."""
        await super()._finish_requests()
        if not (keys := self._history.limited_keys):
            return
        await asyncio.sleep(RELEASE_TIME_S)
        await asyncio.gather(*(self._poll_response(key) for key in keys if key.response_id))
        reply = await self._call_any_url("GET", "/admin/keys", self._cluster.admin_key)
        rows, remaining_keys = {row["id"]: row for row in reply["keys"]}, iter(keys)

        async def probe_keys():
            for key in remaining_keys:
                key.stored_counts = tuple(rows[key.key_id][name] for name in USAGE_FIELDS)
                key.probe_result = await self._probe_key(key)

        await asyncio.gather(*(probe_keys() for _ in range(AUDIT_CONCURRENCY)))

    async def _poll_response(self, key):
        path, secret = f"/v1/responses/{key.response_id}", self._api_keys[key.key_index]
        deadline_s = get_time_s() + ANSWER_TIMEOUT_S
        while key.response_usage is None and get_time_s() < deadline_s:
            key.response_usage = (await self._call_any_url("GET", path, secret)).get("usage")
            key.poll_count += 1
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _measure_reservations(self, key):
        """Set the key's `reserved_count`, and return the tokens that this has used."""
        limit, path = key.daily_limit + SPARE_TOKEN_COUNT, f"/admin/keys/{key.key_id}"
        await self._call_any_url(
            "PATCH", path, self._cluster.admin_key, {"max_tokens_per_day": limit}
        )
        secret = self._api_keys[key.key_index]
        reply = await self._call_any_url("POST", "/v1/responses", secret, ONE_TOKEN_RESPONSE)
        if "usage" not in reply:
            key.reserved_count = reply["error"]["code"]
            return 0
        free_count = reply["max_output_tokens"] + reply["usage"]["input_tokens"]
        key.reserved_count = limit - sum(key.stored_counts[1:]) - free_count
        return reply["usage"]["total_tokens"]

    async def _probe_key(self, key):
        """Leave `PROBE_TOKEN_COUNT` tokens and one slot. Return the tokens of a longer request."""
        used_count = sum(key.stored_counts[1:]) + await self._measure_reservations(key)
        limit = used_count + PROMPT_TOKEN_COUNT + PROBE_TOKEN_COUNT
        limits = {"max_tokens_per_day": limit, "max_concurrent_requests": 1}
        path = f"/admin/keys/{key.key_id}"
        await self._call_any_url("PATCH", path, self._cluster.admin_key, limits)
        body = {"prompt": [9] * PROMPT_TOKEN_COUNT, "max_tokens": 9, "ignore_eos": True}
        for _ in range(PROBE_ATTEMPT_COUNT):
            await asyncio.sleep(POLL_INTERVAL_S)
            secret = self._api_keys[key.key_index]
            if "usage" in (
                reply := await self._call_any_url("POST", "/v1/completions", secret, body)
            ):
                return reply["usage"]["completion_tokens"]
        return reply["error"]["code"]


def _fork_generator(generator):
    return random.Random(generator.random())
