"""Adds the Responses API, requests without streaming, and an overload to the recorder's load."""

import asyncio
import contextlib
import json
import random
import socket
import zlib

import aiohttp

from tests.promises.history import STATUS_BY_REASON, Chunk, Event, Exchange, Result, get_time_s
from tests.promises.recorder import (
    ANSWER_TIMEOUT_S,
    AUDIT_CONCURRENCY,
    AUDIT_TIMEOUT_S,
    CONNECTION_ERRORS,
    FINISH_TIMEOUT_S,
    PROMPT_MARKER,
    SILENCE_TIMEOUT_S,
    Recorder,
    create_text_request,
    create_token_request,
    is_retryable,
)

POLL_INTERVAL_S = 0.3
SHORT_OUTPUT_TOKENS = 40  # so that cancellations and faults often coincide with the last token
OVERLOAD_BATCH_SIZE = 256
OVERLOAD_HOLD_S = 2.0


class ApiRecorder(Recorder):
    """Has its own random generators and lists, so the other requests of a seed do not change."""

    def __init__(self, *arguments, api_concurrency):
        super().__init__(*arguments)
        self._api_concurrency = api_concurrency
        self._recorded_requests = self._history.api_requests

    def record_idle_pool_requests(self):
        """Send the requests whose rules need a pool without faults or other load."""
        self._recorded_requests = self._history.idle_pool_requests
        for function in (self._send_unattended_response, self._cancel_at_end, self._overload_queue):
            try:
                self._run_coroutine(asyncio.wait_for(function(), FINISH_TIMEOUT_S))
            except TimeoutError:
                message = f"{function.__name__} exceeded {FINISH_TIMEOUT_S:g} s"
                self._history.add_violation("P4", message)

    async def _start(self):
        await super()._start()
        connector = aiohttp.TCPConnector(limit=0, force_close=True, socket_factory=_create_socket)
        self._api_session = aiohttp.ClientSession(
            connector=connector, timeout=self._session.timeout
        )
        for index in range(self._api_concurrency):
            generator = random.Random(f"{self._seed}/api/{index}")
            self._start_request_task(self._run_api_client(generator))

    async def _close(self):
        await super()._close()
        await self._api_session.close()

    async def _run_api_client(self, client_generator):
        while self._is_sending:
            generator = random.Random(client_generator.random())
            max_tokens = generator.choice([SHORT_OUTPUT_TOKENS, self._max_output_tokens])
            request = _create_api_request(generator, generator.randint(1, max_tokens))
            event_count = generator.choice(
                [None, 0, generator.randrange(request.body["max_tokens"] + 8)]
            )
            await self._post_request(request, generator.choice(self._cluster.urls), event_count)
            if request.request_id is None:
                await asyncio.sleep(POLL_INTERVAL_S)
            elif request.is_response:
                url = f"{generator.choice(self._cluster.urls)}/v1/responses/{request.request_id}"
                call = generator.choice([("GET", url), ("POST", f"{url}/cancel")])
                request.foreign_status, _ = await self._call_api(*call, self._cluster.admin_key)
                request.outcome = await self._follow_response(request, generator)

    async def _post_request(self, request, url, max_event_count=None):
        request.exchanges.append(exchange := Exchange(url, get_time_s(), action="create"))
        self._recorded_requests.append(request)
        await self._run_api_exchange(request, exchange, max_event_count)
        if request.request_id is None:
            request.outcome = "unanswered" if exchange.status is None else "refused"
        elif not request.is_response:
            request.outcome = "completed" if exchange.ending == "done" else "unanswered"

    async def _send_action(self, request, url, action, cursor=-1):
        request.exchanges.append(exchange := Exchange(url, get_time_s(), cursor, action=action))
        await self._run_api_exchange(request, exchange)

    async def _follow_response(self, request, generator):
        """Resume, poll or cancel until the response has a final status; return the outcome."""
        is_cancelled = request.body["background"] and generator.random() < 0.4
        action = "cancel" if is_cancelled else generator.choice(["resume", "retrieve"])
        await asyncio.sleep(generator.uniform(0, 2) if request.body["background"] else 0)
        while not ((last := request.exchanges[-1]).result and last.result.is_final):
            if last.status not in (None, 200, 503):
                return "lost"
            await asyncio.sleep(POLL_INTERVAL_S)
            numbers = [event.number for item in request.exchanges for event in item.events[-1:]]
            cursor = max(max(numbers, default=-1) - generator.choice([0, 0, 5]), -1)
            url = last.url if generator.random() < 0.5 else generator.choice(self._cluster.urls)
            await self._send_action(request, url, action, cursor if action == "resume" else -1)
        await asyncio.sleep(generator.uniform(0, 2) if is_cancelled else 0)
        await asyncio.gather(
            *(self._send_action(request, url, "retrieve") for url in self._cluster.urls)
        )
        if last.result.status == "cancelled":
            await self._send_action(request, last.url, "resume")  # ends with an `error` event
            return "cancelled"
        return "completed"

    async def _audit_requests(self):
        await super()._audit_requests()
        requests = iter([item for item in self._history.api_requests if item.request_id])
        urls = self._cluster.urls

        async def audit_next_requests(offset):
            for request in requests:
                action = "retrieve" if request.is_response else "resume"
                while not request.audit or is_retryable(request.audit[-1]):
                    await asyncio.sleep(POLL_INTERVAL_S if request.audit else 0)
                    url = urls[(offset + len(request.audit)) % len(urls)]
                    request.audit.append(exchange := Exchange(url, get_time_s(), action=action))
                    run = self._run_api_exchange if request.is_response else self._run_exchange
                    await run(request, exchange, 1)

        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(AUDIT_TIMEOUT_S):
                await asyncio.gather(*map(audit_next_requests, range(AUDIT_CONCURRENCY)))

    async def _send_unattended_response(self):
        """Retrieve a background response only after a later, much longer request has ended."""
        generator = random.Random(f"{self._seed}/unattended")
        url = generator.choice(self._cluster.urls)
        request = create_response_request(generator, 4, is_background=True, is_streamed=False)
        await self._post_request(request, url)
        await self._post_request(_create_blocking_request(generator, 256, 64), url)
        if request.request_id:
            await self._send_action(request, url, "retrieve_final")
            request.outcome = await self._follow_response(request, generator)

    async def _cancel_at_end(self):
        """Cancel on the next coordinator, shortly before and right after a response's end."""
        generator, urls = random.Random(f"{self._seed}/cancel"), self._cluster.urls
        for event_count in (SHORT_OUTPUT_TOKENS, None):
            request = create_response_request(generator, SHORT_OUTPUT_TOKENS, True, True)
            await self._post_request(request, urls[-1], event_count)
            if request.request_id:
                await self._send_action(request, urls[0], "cancel")
                request.outcome = await self._follow_response(request, generator)

    async def _overload_queue(self):
        """Fill one key's share of the queue. Then try another key, and the first one again."""
        generator = random.Random(f"{self._seed}/overload")
        url, requests = generator.choice(self._cluster.urls), []
        max_count = self._history.max_waiting_requests * len(self.statuses[url][1]["pipelines"])
        tasks = []
        async with asyncio.TaskGroup() as group:
            while len(tasks) < max_count and all(x.exchanges[0].status != 429 for x in requests):
                for _ in range(OVERLOAD_BATCH_SIZE):
                    requests.append(request := create_token_request(generator, 256, 1))
                    request.exchanges.append(exchange := Exchange(url, get_time_s()))
                    tasks.append(group.create_task(self._run_exchange(request, exchange, None)))
                while not all(x.exchanges[0].status or x.exchanges[0].ended_s for x in requests):
                    await asyncio.sleep(0.01)
            requests.append(request := create_token_request(generator, 4, 1))
            request.key_index = len(self._api_keys)
            self._api_keys.append(self._cluster.admin_key)
            request.exchanges.append(Exchange(url, get_time_s()))
            await self._run_exchange(request, request.exchanges[0], 0)
            await asyncio.sleep(OVERLOAD_HOLD_S)
            for task in tasks:
                task.cancel()
        self._recorded_requests += requests
        for request in requests:
            request.outcome = "cancelled" if request.request_id else "refused"
            if not (exchange := request.exchanges[0]).ended_s:
                exchange.ending, exchange.ended_s = "closed", get_time_s()
        await asyncio.sleep(OVERLOAD_HOLD_S)
        await self._post_request(_create_blocking_request(generator, 4, 1), url)

    async def _run_api_exchange(self, request, exchange, max_event_count=None):
        method, path, options = _create_call(request, exchange)
        is_streamed = (
            request.body["stream"] if exchange.action == "create" else exchange.action == "resume"
        )
        is_blocking = not is_streamed and not request.body.get("background")
        headers = {"Authorization": f"Bearer {self._cluster.api_key}"}
        pending = self._api_session.request(method, exchange.url + path, headers=headers, **options)
        with contextlib.suppress(*CONNECTION_ERRORS):
            timeout_s = None if is_blocking else ANSWER_TIMEOUT_S
            async with await asyncio.wait_for(pending, timeout_s) as response:
                exchange.status, exchange.answered_s = response.status, get_time_s()
                exchange.has_retry_after = "Retry-After" in response.headers
                if response.status == 200:
                    request.request_id = response.headers["X-Request-Id"]
                if response.status == 200 and is_streamed:
                    await _read_response_events(response, exchange, max_event_count)
                else:
                    _record_body(
                        exchange, await asyncio.wait_for(response.json(), SILENCE_TIMEOUT_S)
                    )
        exchange.ended_s = get_time_s()


def _create_socket(address_info):
    """A blocking request has no timeout, so TCP keep-alive must detect a lost connection."""
    connection = socket.socket(*address_info[:3])
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
        connection.setsockopt(socket.IPPROTO_TCP, option, 1)
    return connection


def _create_blocking_request(generator, prompt_length, max_tokens):
    request = create_token_request(generator, prompt_length, max_tokens)
    request.body["stream"] = False
    return request


def create_response_request(generator, max_tokens, is_background, is_streamed):
    """The body has the field names of a chat request; `_create_call` renames them."""
    request = create_text_request(generator, max_tokens)
    request.key_index, body = 0, request.body
    body.pop("stop", None)
    messages = body.get("messages") or [{"role": "user", "content": body.pop("prompt")}]
    body["messages"] = (
        generator.choice([[], [{"role": "system", "content": "Be brief"}]]) + messages
    )
    body["metadata"] = {PROMPT_MARKER: str(generator.random())}
    body |= {"background": is_background, "stream": is_streamed}
    return request


def _create_api_request(generator, max_tokens):
    if generator.random() < 0.75:
        flags = generator.random() < 0.6, generator.random() < 0.6
        return create_response_request(generator, max_tokens, *flags)
    request = create_text_request(generator, max_tokens)
    request.key_index, request.body["stream"] = 0, False
    return request


def _create_call(request, exchange):
    """Return the method, the path and aiohttp's options for `exchange.action`."""
    path, body = f"/v1/responses/{request.request_id}", dict(request.body)
    if exchange.action == "cancel":
        return "POST", f"{path}/cancel", {}
    if exchange.action == "resume":
        return "GET", f"{path}?stream=true&starting_after={exchange.starting_after}", {}
    if exchange.action != "create":
        return "GET", path, {}
    if not request.is_response:
        return "POST", f"/v1/{'chat/' if 'messages' in body else ''}completions", {"json": body}
    *system_messages, user_message = body.pop("messages")
    body["instructions"] = system_messages[0]["content"] if system_messages else None
    body["input"], body["max_output_tokens"] = user_message["content"], body.pop("max_tokens")
    return "POST", "/v1/responses", {"json": body}


def _record_response(exchange, body):
    text = "".join(part["text"] for item in body["output"] for part in item["content"])
    token_count = body["usage"]["output_tokens"] if body["usage"] else len(body["token_ids"])
    exchange.result = Result(body["status"], text, token_count, body["metadata"])
    exchange.ending, exchange.seed = "done", body["seed"]


def _record_body(exchange, body):
    if exchange.status != 200:
        exchange.ending, exchange.error_code = "refused", body["error"]["code"]
        return
    (output,) = body.get("choices", [body])
    exchange.chunks = [
        Chunk(*item, "", None, get_time_s()) for item in enumerate(output["token_ids"])
    ]
    if body["object"] == "response":
        _record_response(exchange, body)
    else:
        text = output["message"]["content"] if "message" in output else output["text"]
        status = STATUS_BY_REASON[output["finish_reason"]]
        exchange.result = Result(status, text, body["usage"]["completion_tokens"])
        exchange.ending, exchange.seed = "done", body["seed"]


async def _read_response_events(response, exchange, max_event_count):
    while len(exchange.events) != max_event_count:
        async with asyncio.timeout(SILENCE_TIMEOUT_S):
            line = await response.content.readline()
        if not line.endswith(b"\n"):
            return
        if not line.startswith(b"data: "):
            continue
        event = json.loads(line[6:])
        fields = event["sequence_number"], event["type"], zlib.crc32(line), event.get("delta")
        exchange.events.append(Event(*fields))
        if event["type"] == "error":
            exchange.ending, exchange.error_code = "error", event["error"]["code"]
            return
        if event["type"] in ("response.completed", "response.incomplete"):
            _record_response(exchange, event["response"])
            return
        if "response" in event:
            exchange.seed = event["response"]["seed"]
        if "delta" in event:
            (token_id,) = event["token_ids"]
            exchange.chunks.append(Chunk(event["token_index"], token_id, "", None, get_time_s()))
    exchange.ending = "closed"
