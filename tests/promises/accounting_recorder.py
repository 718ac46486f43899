"""Adds keys whose usage is compared, keys with a daily limit, and deleted responses to the load."""

import asyncio
import contextlib
import random

from layerpool.security.key_digests import get_key_id
from tests.promises.api_recorder import POLL_INTERVAL_S, create_response_request
from tests.promises.feature_recorder import FeatureRecorder
from tests.promises.history import Deletion, Exchange, KeyUsage, get_time_s
from tests.promises.recorder import AUDIT_TIMEOUT_S, create_token_request

PROMPT_TOKEN_COUNT = 8
MAX_ACCOUNTED_KEY_COUNT = 400  # then the load ends, because the store keeps each key
REQUESTS_PER_KEY = 10
LONG_SILENCE_TIMEOUT_S = 30.0  # exceeds the longest outage of a coordinator
USAGE_FIELDS = "request_count", "prompt_token_count", "completion_token_count"


class AccountingRecorder(FeatureRecorder):
    """Has its own random generators and keys, so the other requests of a seed do not change."""

    def __init__(self, *arguments, has_accounting, **rest):
        super().__init__(*arguments, **rest)
        self._has_accounting = has_accounting

    def audit_accounting(self):
        """Read the stored usage, and try each deleted response again."""
        with contextlib.suppress(TimeoutError):
            self._run_coroutine(asyncio.wait_for(self._audit_accounting(), AUDIT_TIMEOUT_S))

    async def _start(self):
        await super()._start()
        functions = [self._finish_streams, self._delete_response]
        functions += [self._abandon_broken_stream, self._exhaust_daily_limit] * 3
        functions += [self._resume_within_daily_limit, self._release_broken_stream] * 3
        for index, function in enumerate(functions if self._has_accounting else ()):
            generator = random.Random(f"{self._seed}/accounting/{index}")
            url = self._cluster.urls[index // 2 % len(self._cluster.urls)]
            self._start_request_task(self._repeat_on_url(function, generator, url))

    async def _repeat_on_url(self, function, generator, url):
        while self._is_sending and len(self._history.key_usages) < MAX_ACCOUNTED_KEY_COUNT:
            await function(generator, url)
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _add_accounted_key(self, daily_limit=None):
        key_index = await self._add_api_key(max_tokens_per_day=daily_limit)
        key_id = get_key_id(self._api_keys[key_index])
        self._history.key_usages.append(usage := KeyUsage(key_id, key_index, daily_limit))
        return usage

    async def _send_stream(
        self, generator, usage, url, max_chunk_count=None, has_short_timeout=False
    ):
        max_tokens = usage.daily_limit or self._max_output_tokens
        request = create_token_request(generator, PROMPT_TOKEN_COUNT, max_tokens)
        request.key_index = usage.key_index
        if (
            usage.daily_limit and not has_short_timeout
        ):  # a frozen coordinator continues its streams
            request.silence_timeout_s = LONG_SILENCE_TIMEOUT_S
        request.exchanges.append(exchange := Exchange(url, get_time_s()))
        usage.requests.append(request)
        await self._run_exchange(request, exchange, max_chunk_count)
        return request

    async def _finish_streams(self, generator, url):
        usage, urls = await self._add_accounted_key(), self._cluster.urls
        while self._is_sending and len(usage.requests) < REQUESTS_PER_KEY:
            chunk_count = generator.choice([None, generator.randrange(self._max_output_tokens)])
            request = await self._send_stream(generator, usage, generator.choice(urls), chunk_count)
            if request.request_id:
                await self._resume_until_end(request, urls, generator)
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _abandon_broken_stream(self, generator, url):
        """A key has at most one such stream, so that no other one can hide its lost tokens."""
        usage = await self._add_accounted_key()
        while self._is_sending:
            [exchange] = (await self._send_stream(generator, usage, url)).exchanges
            if exchange.ending in ("broken", "error") and exchange.status == 200:
                return
            if exchange.status != 200:
                await asyncio.sleep(POLL_INTERVAL_S)

    async def _exhaust_daily_limit(self, generator, url):
        """One stream reserves the whole limit, and other requests try to get it. None resumes."""
        usage = await self._add_accounted_key(2 * self._max_output_tokens)
        async with asyncio.TaskGroup() as group:
            first = group.create_task(self._send_stream(generator, usage, url))
            while not (await asyncio.wait([first], timeout=1))[0]:
                other_url = generator.choice(self._cluster.urls)
                group.create_task(
                    self._send_stream(random.Random(generator.random()), usage, other_url)
                )
        await asyncio.sleep(POLL_INTERVAL_S if first.result().request_id else 3)

    async def _resume_within_daily_limit(self, generator, url):
        """Another request tries to take the reservation of a closed or broken stream first."""
        usage, urls = await self._add_accounted_key(2 * self._max_output_tokens), self._cluster.urls
        chunk_count = generator.choice([None, generator.randrange(self._max_output_tokens)])
        first = await self._send_stream(generator, usage, url, chunk_count)
        if first.request_id:
            chunk_count = generator.randrange(self._max_output_tokens)
            await self._send_stream(generator, usage, generator.choice(urls), chunk_count)
            await self._resume_until_end(first, urls, generator)
        await asyncio.sleep(POLL_INTERVAL_S if first.request_id else 3)

    async def _release_broken_stream(self, generator, url):
        """Release it on another coordinator, and then wait there for its tokens."""
        usage = await self._add_accounted_key(2 * self._max_output_tokens)
        request = await self._send_stream(generator, usage, url, has_short_timeout=True)
        if not request.request_id or request.exchanges[0].ending == "done":
            await asyncio.sleep(POLL_INTERVAL_S if request.request_id else 3)
            return
        urls = [other for other in self._cluster.urls if other != url] or [url]
        path, key = f"/v1/streams/{request.request_id}/release", self._api_keys[usage.key_index]
        while (await self._call_api("POST", generator.choice(urls) + path, key))[0] in (None, 503):
            await asyncio.sleep(POLL_INTERVAL_S)
        request.released_s = get_time_s()
        while self._is_sending:
            [probe] = (
                await self._send_stream(generator, usage, generator.choice(urls), 1)
            ).exchanges
            if probe.status != 503 and probe.error_code != "daily_tokens_reserved":
                return
            await asyncio.sleep(1)

    async def _delete_response(self, generator, url):
        """Delete a background response that runs, or has just ended, on any coordinator."""
        max_tokens, urls = generator.randint(1, self._max_output_tokens), self._cluster.urls
        request = create_response_request(generator, max_tokens, True, True)
        request.exchanges.append(exchange := Exchange(url, get_time_s(), action="create"))
        self._history.deletion_requests.append(request)
        await self._run_api_exchange(request, exchange, generator.randrange(max_tokens + 8))
        if request.request_id:
            deletion = Deletion(request.request_id, get_time_s())
            if await self._call_response("DELETE", generator.choice(urls), deletion) == 200:
                calls = [self._call_response("GET", other, deletion) for other in urls]
                deletion.statuses, deletion.end_s = await asyncio.gather(*calls), get_time_s()
                self._history.deletions.append(deletion)

    async def _call_response(self, method, url, deletion):
        url = f"{url}/v1/responses/{deletion.request_id}"
        return (await self._call_api(method, url, self._cluster.api_key))[0]

    async def _audit_accounting(self):
        for url in self._cluster.urls:  # each coordinator saves its counts before it answers
            arguments = "GET", f"{url}/admin/keys", self._cluster.admin_key
            while (reply := await self._call_api(*arguments))[0] != 200:
                await asyncio.sleep(POLL_INTERVAL_S)
        rows = {row["id"]: row for row in reply[1]["keys"]}
        for usage in self._history.key_usages:
            if row := rows.get(usage.key_id):
                usage.stored_counts = tuple(row[name] for name in USAGE_FIELDS)
        for deletion in self._history.deletions:
            for url in self._cluster.urls:
                while (status := await self._call_response("GET", url, deletion)) in (None, 503):
                    await asyncio.sleep(POLL_INTERVAL_S)
                deletion.audit_statuses.append(status)
