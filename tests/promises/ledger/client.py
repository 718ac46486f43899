"""A plain HTTP client that records every call, and the usage that each API key must have."""

import asyncio
import json
import random
from collections import Counter
from dataclasses import dataclass, field

import aiohttp

from tests.promises.history import History, get_time_s

CALL_TIMEOUT_S = 30.0  # exceeds every freeze, so a coordinator that wakes can still answer
RETRY_TIMEOUT_S = 120.0
RETRY_DELAY_S = 0.2
MAX_LOGGED_BYTES = 400


class BrokenPromiseError(Exception):
    """Its arguments are the name of the promise and a message."""


def require_promise(condition, promise, message):
    if not condition:
        raise BrokenPromiseError(promise, message)


@dataclass
class Reply:
    """`ending` is complete, broken or timeout. `events` has the time and data of a stream."""

    call: str
    url: str
    sent_s: float
    status: int | None = None
    answered_s: float = 0.0
    ended_s: float = 0.0
    request_id: str | None = None
    body: bytes = b""
    events: list = field(default_factory=list)
    ending: str = "complete"

    @property
    def is_answered(self):
        return self.ending == "complete" and self.status != 503

    @property
    def error_code(self):
        if self.events:
            data = self.events[-1][1]
            return None if data == "[DONE]" else data.get("error", {}).get("code")
        is_error = self.ending == "complete" and self.status >= 400
        return self.decode_body()["error"]["code"] if is_error else None

    def decode_body(self):
        return json.loads(self.body)

    def __str__(self):
        interval = f"{self.sent_s:.2f} +{self.ended_s - self.sent_s:.2f}"
        content = self.events[-1][1] if self.events else self.body
        result = f"{self.status} {self.ending} {self.request_id} {len(self.events)} events"
        return f"{interval} {self.url} {self.call}: {result} {str(content)[:MAX_LOGGED_BYTES]}"


@dataclass
class Key:
    """Each usage is a `Counter` of requests, prompt and output."""

    id: str
    secret: str
    name: str
    settings: dict
    min_usage: Counter = field(default_factory=Counter)
    max_usage: Counter = field(default_factory=Counter)
    unconfirmed: list = field(default_factory=list)  # each reply without a 200, with its usage
    response_paths: list = field(default_factory=list)
    intervals: list = field(default_factory=list)  # in which a request certainly had a slot

    @property
    def daily_limit(self):
        return self.settings.get("max_tokens_per_day")

    def add_usage(self, prompt_count, output_count, max_output_count=None):
        self.min_usage.update(requests=1, prompt=prompt_count, output=output_count)
        self.max_usage.update(
            requests=1, prompt=prompt_count, output=max_output_count or output_count
        )


class Client:
    def __init__(self, pool, history: History, log_file, seed):
        self.urls, self.admin_key, self.model = pool.urls, pool.admin_key, pool.model
        self.history = history
        self.generator = random.Random(seed)
        self.counts = Counter()
        self.outputs = []  # requests with their `token_ids`, for `verify_streams`
        self.deleted_ids = []  # of responses, and of the requests of batches' lines
        self.restore_times_s = []  # at which an operator has put an earlier store in place
        self.unanswered_write_count = 0
        self._log_file = log_file
        self.session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, force_close=True),
            timeout=aiohttp.ClientTimeout(total=None, sock_connect=3.0),
            read_bufsize=2**22,
        )

    def log_event(self, message):
        print(f"{get_time_s():.2f} {message}", flush=True)
        print(f"{get_time_s():.2f} {message}", file=self._log_file)

    def is_ordered(self, earlier: Reply, later: Reply):
        """Whether `later` must reflect all that `earlier` did."""
        is_restored = any(earlier.sent_s < x < later.ended_s for x in self.restore_times_s)
        return earlier.ended_s < later.sent_s and not is_restored

    async def send_call(self, method, path, secret, url=None, silence_s=CALL_TIMEOUT_S, **options):
        """`silence_s` is the timeout for each line of a stream."""
        reply = Reply(f"{method} {path}", url or self.generator.choice(self.urls), get_time_s())
        headers = {"Authorization": f"Bearer {secret}"}
        is_unanswered = method != "GET"
        status_timeout_s = CALL_TIMEOUT_S if is_unanswered else min(2 * silence_s, CALL_TIMEOUT_S)
        self.unanswered_write_count += is_unanswered
        try:
            pending = self.session.request(method, reply.url + path, headers=headers, **options)
            async with await asyncio.wait_for(pending, status_timeout_s) as response:
                reply.status, reply.answered_s = response.status, get_time_s()
                self.unanswered_write_count -= is_unanswered
                is_unanswered = False
                reply.request_id = response.headers.get("X-Request-Id")
                if response.content_type == "text/event-stream":
                    await _read_events(response, reply, silence_s)
                else:
                    reply.body = await asyncio.wait_for(response.read(), CALL_TIMEOUT_S)
                is_refusal = reply.status in (429, 503) and path != "/health"
                if is_refusal and "Retry-After" not in response.headers:
                    self.history.add_violation("errors", f"no Retry-After: {reply}")
        except TimeoutError:
            reply.ending = "timeout"
        except aiohttp.ClientError:
            reply.ending = "broken"
        finally:
            self.unanswered_write_count -= is_unanswered
        reply.ended_s = get_time_s()
        self.counts["calls"] += 1
        print(reply, file=self._log_file)
        return reply

    async def repeat_call(self, method, path, secret, **options):
        """Send the call to any coordinator until it gets a whole answer other than a 503."""
        deadline_s = get_time_s() + RETRY_TIMEOUT_S
        while not (reply := await self.send_call(method, path, secret, **options)).is_answered:
            require_promise(get_time_s() < deadline_s, "recovery", f"still no answer: {reply}")
            await asyncio.sleep(RETRY_DELAY_S)
        return reply

    async def read_json(self, method, path, secret, **options):
        reply = await self.repeat_call(method, path, secret, **options)
        require_promise(reply.status == 200, "durability", f"expected 200: {reply}")
        return reply.decode_body()

    async def create_key(self, name, **settings):
        body = {"name": name, **settings}
        fields = await self.read_json("POST", "/admin/keys", self.admin_key, json=body)
        return Key(fields["id"], fields["key"], name, settings)

    async def read_usages(self):
        rows = (await self.read_json("GET", "/admin/keys", self.admin_key))["keys"]
        return {
            row["id"]: Counter(
                requests=row["request_count"],
                prompt=row["prompt_token_count"],
                output=row["completion_token_count"],
            )
            for row in rows
        }

    def record_output(self, name, prompt, seed, token_ids):
        request = {"prompt": prompt, "seed": seed, "temperature": 1.0, "ignore_eos": True}
        if token_ids:
            self.outputs.append(
                (name, request | {"max_tokens": len(token_ids), "token_ids": token_ids})
            )
        self.counts["tokens"] += len(token_ids)


async def _read_events(response, reply, silence_s):
    """Buffered lines cost no iteration of the event loop, so a busy client does not lag."""
    while True:
        async with asyncio.timeout(silence_s):
            line = await response.content.readline()
        if not line.endswith(b"\n"):
            return
        if line.startswith(b"data: "):
            data = line[6:].strip()
            reply.events.append((get_time_s(), "[DONE]" if data == b"[DONE]" else json.loads(data)))
