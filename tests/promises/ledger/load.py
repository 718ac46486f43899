"""The clients of one fault: their tasks, their API keys, and the audit of those keys."""

import asyncio
import itertools
import math
from collections import Counter, defaultdict

from tests.promises.history import get_time_s
from tests.promises.ledger.client import BrokenPromiseError, require_promise
from tests.promises.reservation_recorder import ONE_TOKEN_RESPONSE

FINISH_TIMEOUT_S = 150.0
SETTLE_TIMEOUT_S = 20.0  # the ledger waits 8 s for a gateway
POLL_INTERVAL_S = 0.4
PROBE_TOKEN_COUNT = 5
AUDIT_TOKEN_COUNT = 60_000  # within the model's context


class Load:
    def __init__(self, client):
        self.client, self.generator = client, client.generator
        self.is_sending = True  # else the clients only read
        self.has_full_disk = False
        self.keys = []
        self.audits = []  # coroutine functions that read an object again
        self.faulty_urls = set()
        self.killed_urls = set()
        self.pauses_s = defaultdict(float)  # the longest one, by kind of client
        self._tasks = set()

    async def add_key(self, name, **settings):
        self.keys.append(key := await self.client.create_key(name, **settings))
        return key

    def start_task(self, coroutine):
        self._tasks.add(task := asyncio.create_task(self.report_violations(coroutine)))
        task.add_done_callback(self._tasks.discard)

    def start_clients(self, client_count, function, *arguments, **options):
        async def repeat_function():
            while self.is_sending:
                await function(self, *arguments, **options)
                await asyncio.sleep(self.generator.uniform(0.1, 0.4))

        for _ in range(client_count):
            self.start_task(repeat_function())

    async def report_violations(self, coroutine):
        try:
            await coroutine
        except BrokenPromiseError as error:
            self.client.history.add_violation(*error.args)
        except Exception as error:
            self.client.history.add_violation("protocol", f"{coroutine.__name__}: {error!r}")

    async def finish_clients(self):
        self.is_sending, deadline_s = False, get_time_s() + FINISH_TIMEOUT_S
        while self._tasks and get_time_s() < deadline_s:
            await asyncio.sleep(0.1)
        if self._tasks:
            self.client.history.add_violation("P4", f"{len(self._tasks)} clients have not ended")
        for task in self._tasks:
            task.cancel()

    def record_pause(self, kind, times_s):
        pauses_s = [b - a for a, b in itertools.pairwise(times_s)]
        self.pauses_s[kind] = max([self.pauses_s[kind], *pauses_s])

    async def poll_object(self, path, key, replies, is_final):
        """Append each answer to `replies` until `is_final(reply)`. No call waits for another."""

        async def read_object():
            if (reply := await self.client.send_call("GET", path, key.secret)).is_answered:
                replies.append(reply)

        async with asyncio.TaskGroup() as tasks:
            while not (replies and is_final(replies[-1])):
                tasks.create_task(read_object())
                await asyncio.sleep(POLL_INTERVAL_S)

    async def audit_objects(self):
        semaphore = asyncio.Semaphore(16)

        async def run_audit(audit):
            async with semaphore:
                await self.report_violations(audit())

        await asyncio.gather(*map(run_audit, self.audits))

    async def audit_usage(self):
        deadline_s = get_time_s() + SETTLE_TIMEOUT_S
        while True:
            usages = await self.client.read_usages()
            problems = [x for key in self.keys if (x := self._describe_usage(key, usages[key.id]))]
            if not problems or get_time_s() > deadline_s:
                break
            await asyncio.sleep(1)
        for problem in problems:
            self.client.history.add_violation("usage", problem)
        self.client.counts["audited keys"] += len(self.keys)

    def _describe_usage(self, key, usage):
        max_usage = Counter(key.max_usage)
        for reply, possible_usage in key.unconfirmed:
            if reply.status is None or reply.url in self.killed_urls:
                max_usage.update(possible_usage)
        limited_count = usage["prompt"] + usage["output"]
        if key.min_usage <= usage <= max_usage and limited_count <= (key.daily_limit or math.inf):
            return None
        bounds = f"{dict(key.min_usage)} to {dict(max_usage)}"
        return f"key {key.name} {key.id} {key.settings} has {dict(usage)}; expected {bounds}"

    async def audit_limits(self):
        """The keys are idle, so none may hold a slot or a reservation."""
        for key in self.keys:
            if "max_concurrent_requests" in key.settings:
                await self.report_violations(self._audit_slots(key))
            if key.daily_limit:
                await self.report_violations(self._audit_reservations(key))

    async def _send_probe(self, key, **fields):
        body = {"prompt": [10], "ignore_eos": True, **fields}
        deadline_s = get_time_s() + SETTLE_TIMEOUT_S
        while True:
            reply = await self.client.repeat_call("POST", "/v1/completions", key.secret, json=body)
            if reply.status == 200:
                key.add_usage(1, token_count := reply.decode_body()["usage"]["completion_tokens"])
                return token_count
            require_promise(get_time_s() < deadline_s, "limits", f"idle key {key.id}: {reply}")
            await asyncio.sleep(1)

    async def _audit_slots(self, key):
        limit = key.settings["max_concurrent_requests"]
        for time_s, _, _ in key.intervals:
            names = [name for start_s, end_s, name in key.intervals if start_s <= time_s < end_s]
            message = f"{names} run at {time_s:.2f}, but key {key.id} has a limit of {limit}"
            require_promise(len(set(names)) <= limit, "limits", message)
        await self._send_probe(key, n=limit, max_tokens=1)

    async def _set_daily_limit(self, key, limit):
        key.settings["max_tokens_per_day"] = limit
        path = f"/admin/keys/{key.id}"
        await self.client.read_json("PATCH", path, self.client.admin_key, json=key.settings)

    async def _read_used_count(self, key):
        usage = (await self.client.read_usages())[key.id]
        return usage["prompt"] + usage["output"]

    async def _measure_reserved_count(self, key):
        """The limit has room for any leaked reservation, which a lower one would end."""
        await self._set_daily_limit(key, await self._read_used_count(key) + AUDIT_TOKEN_COUNT)
        body = await self.client.read_json(
            "POST", "/v1/responses", key.secret, json=ONE_TOKEN_RESPONSE
        )
        prompt_count, output_count = body["usage"]["input_tokens"], body["usage"]["output_tokens"]
        key.add_usage(prompt_count, output_count)
        return AUDIT_TOKEN_COUNT - prompt_count - body["max_output_tokens"]

    async def _audit_reservations(self, key):
        """A killed gateway's reservations last until its timeout, and leaked ones for an hour."""
        deadline_s = get_time_s() + SETTLE_TIMEOUT_S
        while reserved_count := await self._measure_reserved_count(key):
            message = f"idle key {key.id} has reserved {reserved_count} tokens"
            self.client.log_event(message)
            require_promise(get_time_s() < deadline_s, "limits", message)
            await asyncio.sleep(1)
        used_count = await self._read_used_count(key)
        await self._set_daily_limit(key, used_count + 1 + PROBE_TOKEN_COUNT)
        token_count = await self._send_probe(key, max_tokens=2 * PROBE_TOKEN_COUNT)
        message = f"idle key {key.id} got {token_count} of its last {PROBE_TOKEN_COUNT} tokens"
        require_promise(token_count == PROBE_TOKEN_COUNT, "limits", message)
