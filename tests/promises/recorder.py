"""Load on plain HTTP. Every chunk is recorded as it arrives; none is filtered or reordered."""

import asyncio
import contextlib
import itertools
import json
import random
import threading
import zlib

import aiohttp

from tests.promises.history import (
    Chunk,
    Exchange,
    KeyRecord,
    Observation,
    Request,
    Window,
    get_time_s,
)

SILENCE_TIMEOUT_S = 3.0  # the gateway sends a keep-alive comment every second
ANSWER_TIMEOUT_S = 10.0
PROBE_INTERVAL_S = 0.25
STATUS_INTERVAL_S = 0.2
FINISH_TIMEOUT_S = 120.0
AUDIT_TIMEOUT_S = 180.0
AUDIT_CONCURRENCY = 48
CONNECTION_ERRORS = (aiohttp.ClientError, TimeoutError)
TEXT_KEY_COUNT = 2
KEY_INTERVAL_S = 10.0
MAX_KEY_COUNT = 60  # the store keeps revoked keys, which must not dominate its size in a soak
PROMPT_MARKER = "confidential"  # no log may contain it
WORDS = ["the", "pool", "moves", "a", "layer", "and", "streams", "café", "日本語", "🙂", "why?"]
STOP_STRINGS = ["e t", "s a", "ing ", "ed ", "n t", ". T", "er", "\n\n", "é"]


class Recorder:
    """Runs its event loop on a thread. The public methods block."""

    def __init__(self, cluster, history, seed, concurrency, text_concurrency, max_output_tokens):
        self.statuses = {}  # url -> (time_s, the last /admin/status)
        self._cluster = cluster
        self._history = history
        self._seed = seed
        self._concurrency = concurrency
        self._text_concurrency = text_concurrency
        self._max_output_tokens = max_output_tokens
        self._api_keys = [cluster.api_key]
        self._key_secrets = []  # in the order of `history.keys`
        self._preemption_counts = {}  # (pipeline id, leader) -> the highest count so far
        self._is_sending = True
        self._request_tasks = set()
        self._loop = asyncio.new_event_loop()

    def __enter__(self):
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()
        self._run_coroutine(self._start())
        return self

    def __exit__(self, *_):
        self._run_coroutine(self._close())
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    def finish_requests(self):
        """Stop sending, and wait for the open requests. Those that remain stay `open`."""
        self._run_coroutine(self._finish_requests())

    def audit_requests(self):
        """Resume each admitted request once more, before the last token that it received."""
        self._run_coroutine(self._audit_requests())

    def _run_coroutine(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    async def _start(self):
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, force_close=True),
            timeout=aiohttp.ClientTimeout(total=None, sock_connect=1.0),
        )
        for index in range(self._concurrency):
            self._start_request_task(self._run_client(random.Random(f"{self._seed}/{index}")))
        self._start_request_task(self._send_probes())
        if self._text_concurrency:
            for _ in range(TEXT_KEY_COUNT):
                await self._add_api_key()
            self._start_request_task(self._create_and_revoke_keys())
        for index in range(self._text_concurrency):
            generator = random.Random(f"{self._seed}/text/{index}")
            self._start_request_task(self._run_text_client(generator))
        self._observers = [asyncio.create_task(self._observe(url)) for url in self._cluster.urls]

    def _start_request_task(self, coroutine):
        self._request_tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(self._finish_task)

    def _finish_task(self, task):
        self._request_tasks.discard(task)
        if not task.cancelled() and task.exception():
            self._history.add_violation("protocol", f"the client raised {task.exception()!r}")

    async def _close(self):
        tasks = [*self._request_tasks, *self._observers]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        await self._session.close()

    async def _finish_requests(self):
        self._is_sending = False
        await asyncio.wait(self._request_tasks, timeout=FINISH_TIMEOUT_S)
        for task in self._request_tasks:
            task.cancel()

    async def _run_client(self, generator):
        while self._is_sending:
            prompt_length = min(1 + int(generator.lognormvariate(3.5, 1.0)), 600)
            max_tokens = generator.randint(1, self._max_output_tokens)
            request = create_token_request(generator, prompt_length, max_tokens)
            await self._send_request(generator, request)
            if request.request_id is None:
                await asyncio.sleep(0.3)

    async def _run_text_client(self, generator):
        while self._is_sending:
            request = create_text_request(generator, generator.randint(1, self._max_output_tokens))
            await self._send_request(generator, request)
            if request.request_id is None:
                await asyncio.sleep(0.3)
            else:
                url = f"{generator.choice(self._cluster.urls)}/v1/streams/{request.request_id}"
                foreign_key = self._api_keys[request.key_index - 1]
                request.foreign_status, _ = await self._call_api("GET", url, foreign_key)

    async def _call_api(self, method, url, key, body=None):
        """Return the status and the JSON body; each is None if it did not arrive."""
        status, headers = None, {"Authorization": f"Bearer {key}"}
        with contextlib.suppress(*CONNECTION_ERRORS):
            async with (
                asyncio.timeout(ANSWER_TIMEOUT_S),
                self._session.request(method, url, json=body, headers=headers) as response,
            ):
                status = response.status
                return status, await response.json()
        return status, None

    async def _create_key(self, url, **settings):
        arguments = f"{url}/admin/keys", self._cluster.admin_key, {"name": "check", **settings}
        status, key = await self._call_api("POST", *arguments)
        return key if status == 200 else None

    async def _add_api_key(self, **settings):
        """Create a key for requests, and return its `key_index`."""
        urls = itertools.cycle(self._cluster.urls)
        while not (key := await self._create_key(next(urls), **settings)):
            await asyncio.sleep(PROBE_INTERVAL_S)
        self._api_keys.append(key["key"])
        return len(self._api_keys) - 1

    async def _get_key_statuses(self, secret):
        calls = [self._call_api("GET", f"{url}/v1/models", secret) for url in self._cluster.urls]
        return [status for status, _ in await asyncio.gather(*calls)]

    async def _create_and_revoke_keys(self):
        generator, urls = random.Random(f"{self._seed}/keys"), self._cluster.urls
        while self._is_sending and len(self._history.keys) < MAX_KEY_COUNT:
            record = KeyRecord(get_time_s())
            if key := await self._create_key(generator.choice(urls)):
                record.statuses = await self._get_key_statuses(key["key"])
                if generator.random() < 0.5:
                    url = f"{generator.choice(urls)}/admin/keys/{key['id']}"
                    status, _ = await self._call_api("DELETE", url, self._cluster.admin_key)
                    record.is_revoked = True if status == 200 else None
                record.end_s = get_time_s()
                self._history.keys.append(record)
                self._key_secrets.append(key["key"])
            while self._is_sending and get_time_s() < record.start_s + KEY_INTERVAL_S:
                await asyncio.sleep(PROBE_INTERVAL_S)

    async def _audit_keys(self):
        for record, secret in zip(self._history.keys, self._key_secrets, strict=True):
            record.audit_statuses = await self._get_key_statuses(secret)
            while {None, 503} & set(record.audit_statuses):
                await asyncio.sleep(0.2)
                record.audit_statuses = await self._get_key_statuses(secret)

    async def _send_probes(self):
        """Open loop: admission is also tested while every client waits for its stream."""
        generator = random.Random(f"{self._seed}/probes")
        while self._is_sending:
            probe_generator = random.Random(generator.random())
            request = create_token_request(probe_generator, 4, 2)
            self._start_request_task(self._send_request(probe_generator, request))
            await asyncio.sleep(PROBE_INTERVAL_S)

    async def _send_request(self, generator, request):
        max_tokens = request.body["max_tokens"]
        # 0 closes the connection right after the 200, and so tests durability on another gateway.
        disconnect_count = generator.choice([*[None] * 8, 0, generator.randrange(max_tokens)])
        is_cancelled = generator.random() < 0.3
        urls = generator.sample(self._cluster.urls, len(self._cluster.urls))
        exchange = Exchange(urls[0], get_time_s())
        request.exchanges.append(exchange)
        self._history.requests.append(request)
        await self._run_exchange(request, exchange, disconnect_count)
        if request.request_id is None:
            request.outcome = "unanswered" if exchange.status is None else "refused"
        elif exchange.ending == "closed" and is_cancelled:
            request.outcome = "cancelled"
        else:
            request.outcome = await self._resume_until_end(request, urls, generator)

    async def _resume_until_end(self, request, urls, generator):
        while True:
            exchange = request.exchanges[-1]
            if exchange.ending in ("done", "error"):
                return "completed" if exchange.ending == "done" else "error"
            if exchange.status not in (None, 200, 503):
                return "lost"
            if exchange.status != 200:
                await asyncio.sleep(0.2)
            # An earlier cursor makes the pool send tokens again, which exposes a retraction.
            cursor = max(get_last_index(request) - generator.choice([0, 0, 5]), -1)
            exchange = Exchange(urls[len(request.exchanges) % len(urls)], get_time_s(), cursor)
            request.exchanges.append(exchange)
            await self._run_exchange(request, exchange, None)

    async def _audit_requests(self):
        requests = iter([request for request in self._history.requests if request.request_id])
        urls = self._cluster.urls

        async def audit_next_requests(offset):
            for request in requests:
                while not request.audit or is_retryable(request.audit[-1]):
                    await asyncio.sleep(0.2 if request.audit else 0)
                    url = urls[(offset + len(request.audit)) % len(urls)]
                    cursor = max(get_last_index(request) - 1, -1)
                    request.audit.append(Exchange(url, get_time_s(), cursor))
                    await self._run_exchange(request, request.audit[-1], 1)

        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(AUDIT_TIMEOUT_S):
                audits = map(audit_next_requests, range(AUDIT_CONCURRENCY))
                await asyncio.gather(self._record_healthy_window(), *audits)
                await self._audit_keys()

    async def _record_healthy_window(self):
        """The window starts once every coordinator is ready, and no fault follows it."""
        start_s = get_time_s()
        for url in self._cluster.urls:
            while not (self.statuses[url][0] > start_s and self.statuses[url][1]["is_ready"]):
                await asyncio.sleep(STATUS_INTERVAL_S)
        self._history.windows.append(Window("healthy", get_time_s(), start_s + AUDIT_TIMEOUT_S))

    async def _run_exchange(self, request, exchange, max_chunk_count):
        headers = {"Authorization": f"Bearer {self._api_keys[request.key_index]}"}
        if request.request_id is None:
            route = "chat/completions" if "messages" in request.body else "completions"
            url = f"{exchange.url}/v1/{route}"
            pending = self._session.post(url, json=request.body, headers=headers)
        else:
            url = f"{exchange.url}/v1/streams/{request.request_id}"
            parameters = {"starting_after": exchange.starting_after}
            pending = self._session.get(url, params=parameters, headers=headers)
        with contextlib.suppress(*CONNECTION_ERRORS):
            async with await asyncio.wait_for(pending, ANSWER_TIMEOUT_S) as response:
                exchange.status, exchange.answered_s = response.status, get_time_s()
                if response.status == 200:
                    request.request_id = response.headers["X-Request-Id"]
                    timeout_s = request.silence_timeout_s or SILENCE_TIMEOUT_S
                    await _read_events(response, exchange, max_chunk_count, timeout_s)
                else:
                    exchange.ending = "refused"
                    exchange.has_retry_after = "Retry-After" in response.headers
                    body = await asyncio.wait_for(response.json(), SILENCE_TIMEOUT_S)
                    exchange.error_code = body["error"]["code"]
        exchange.ended_s = get_time_s()

    async def _observe(self, url):
        headers = {"Authorization": f"Bearer {self._cluster.admin_key}"}
        previous = {}
        while True:
            await asyncio.sleep(STATUS_INTERVAL_S)
            sent_s = get_time_s()
            try:
                async with (
                    asyncio.timeout(SILENCE_TIMEOUT_S),
                    self._session.get(f"{url}/admin/status", headers=headers) as response,
                ):
                    response.raise_for_status()
                    status = await response.json()
            except CONNECTION_ERRORS:
                continue
            self.statuses[url] = sent_s, status
            self._history.layer_count = status["layer_count"]
            for pipeline in status["pipelines"]:
                self._history.planned_epochs.update(
                    (cutover["pipeline_id"], cutover["epoch"])
                    for cutover in pipeline["cutovers"]
                    if cutover["moved_layer_count"] and not cutover["is_revocation"]
                )
                self._count_preemptions(pipeline)
                routes = [
                    [(x["node"], x["start_layer"], x["end_layer"]) for x in pipeline[route]]
                    for route in ("stages", "prompt_stages")
                ]
                fields = pipeline["epoch"], pipeline["leader"], pipeline["load"]["state"], *routes
                if previous.get(pipeline["pipeline_id"]) != fields:
                    previous[pipeline["pipeline_id"]] = fields
                    observation = Observation(get_time_s(), url, pipeline["pipeline_id"], *fields)
                    self._history.observations.append(observation)

    def _count_preemptions(self, pipeline):
        """The sum is a lower bound: the status counts from 0 again in a leader's next term."""
        key, counts = (pipeline["pipeline_id"], pipeline["leader"]), self._preemption_counts
        counts[key] = max(counts.get(key, 0), pipeline["preemption_count"])
        self._history.preemption_count = sum(counts.values())
        self._history.max_accepted_draft_count = max(
            self._history.max_accepted_draft_count, pipeline.get("accepted_token_count", 0)
        )


def create_token_request(generator, prompt_length, max_tokens):
    return Request(
        {
            "prompt": [generator.randrange(10, 250) for _ in range(prompt_length)],
            "max_tokens": max_tokens,
            "seed": generator.getrandbits(62),
            "temperature": generator.choice([0.0, 0.7, 1.0, 1.0]),
            "top_p": generator.choice([1.0, 1.0, 0.9]),
            "ignore_eos": True,
            "return_token_ids": True,
            "stream": True,
        }
    )


def create_text_request(generator, max_tokens):
    """Return a chat or text request that may have stop strings, an end token and no seed."""
    text = " ".join([PROMPT_MARKER, *generator.choices(WORDS, k=generator.randint(1, 30))])
    chat_prompt = {"messages": [{"role": "user", "content": text}]}
    body = {
        **generator.choice([chat_prompt, chat_prompt, {"prompt": text}]),
        **generator.choice([{}, {"seed": -generator.getrandbits(62)}]),
        **generator.choice([{}, {"stop": generator.sample(STOP_STRINGS, 2)}]),
        "max_tokens": max_tokens,
        "top_k": generator.choice([0, 40]),
        "ignore_eos": generator.random() < 0.5,
        "return_token_ids": True,
        "stream": True,
    }
    return Request(body, key_index=generator.randint(1, TEXT_KEY_COUNT))


def is_retryable(exchange):
    is_unavailable = exchange.status == 503 or exchange.error_code == "stream_stalled"
    return is_unavailable or exchange.ending == "broken"


def get_last_index(request):
    return max((item.chunks[-1].index for item in request.exchanges if item.chunks), default=-1)


async def _read_events(response, exchange, max_chunk_count, silence_timeout_s):
    while len(exchange.chunks) != max_chunk_count:
        async with asyncio.timeout(silence_timeout_s):
            line = await response.content.readline()
        if not line.endswith(b"\n"):
            return
        if line.startswith(b"data: [DONE]"):
            exchange.ending = "done"
            return
        if line.startswith(b"data: "):
            event = json.loads(line[6:])
            if "error" in event:
                exchange.ending, exchange.error_code = "error", event["error"]["code"]
                return
            if not event["choices"]:
                exchange.usage = event["usage"]
                continue
            (choice,) = event["choices"]
            (token_id,) = choice["token_ids"]
            text = choice["delta"]["content"] if "delta" in choice else choice["text"]
            fields = choice["token_index"], token_id, text, choice["finish_reason"]
            exchange.seed = event["seed"]
            exchange.chunks.append(Chunk(*fields, get_time_s(), zlib.crc32(line)))
    exchange.ending = "closed"
