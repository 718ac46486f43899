"""Clients of API keys with limits: streams that report their usage, and background responses."""

import contextlib
import json

from layerpool.errors import LayerpoolError
from layerpool.gateway.endpoints import responses
from layerpool.gateway.endpoints.completions import generate_chunks
from layerpool.gateway.http import ApiError
from layerpool.gateway.openai.parameters import CompletionBody, ResponseBody, StreamOptions
from layerpool.protocol.ledger import FINAL_PHASES
from tests.simulation.clients import Client

LIMIT_NAMES = {  # by error code
    "concurrency_limit_exceeded": "max_concurrent_requests",
    "daily_token_limit_exceeded": "max_tokens_per_day",
    "daily_tokens_reserved": "max_tokens_per_day",
}
OPENING_EVENT_COUNT = 4


class LedgerClient(Client):
    """Half of the outputs end with a stop token, so that a grant exceeds them."""

    api = "completion"
    is_background = False

    def __init__(self, pool, generator, max_tokens):
        super().__init__(pool, generator, max_tokens)
        self.prompt, self.key_id = self._body.prompt, self._key.id
        self.may_lose_reservation = False  # it has closed a connection, or released its request
        self.has_body = False  # it has received more than a status line with the id
        self.was_closed = False  # by the ledger, before it had a body
        self._checker = pool.ledger_checker
        self._max_tokens = max_tokens
        self._usage = None
        self._token_s = pool.clock.now_s  # of its admission, or its last token
        self._fields = {"seed": self._body.seed, "return_token_ids": True}
        if generator.random() < 0.5:
            del self.expected_token_ids[generator.randint(1, max_tokens) :]
            self._fields["stop_token_ids"] = self.expected_token_ids[-1:]
        self._body = self._create_body()

    @property
    def may_be_deleted(self):
        pool = self._pool
        is_idle = pool.clock.now_s - self._token_s > pool.settings.request_retention_s
        return pool.is_expiring or (is_idle and not self.is_background)

    def disconnect(self):
        task = self._task
        self.may_lose_reservation |= bool(task and not task.done() and task.get_loop().is_alive)
        super().disconnect()

    def release_request(self):
        machines = [machine for machine in self._pool.coordinators if machine.service]
        if machines and self.request_id and not self.is_background:
            self.may_lose_reservation, machine = True, self._random.choice(machines)
            machine.process.create_task(self._send_release(machine))

    async def _send_release(self, machine):
        with contextlib.suppress(LayerpoolError):
            await machine.registry.release_stream(self.request_id, self._key)
            self._pool.counts["release"] += 1

    def _create_body(self):
        options = StreamOptions(include_usage=True)
        return CompletionBody(
            prompt=self.prompt,
            max_tokens=self._max_tokens,
            stream=True,
            stream_options=options,
            **self._fields,
        )

    async def _read_stream(self, machine):
        try:
            await self._send_request(machine)
        except LayerpoolError as error:
            if isinstance(error, ApiError) and error.status != 503:
                self._check_error(error.to_json())
            else:
                self._pool.checker.check_refused_request(error)
                self._pool.counts["refusal"] += 1

    async def _send_request(self, machine):
        generation = await self._open_generation(machine, is_streamed=True)
        with machine.registry.attach_reader(generation):
            await self._read_events(generate_chunks([generation], [self.token_count - 1]))

    async def _open_generation(self, machine, is_streamed):
        if self.request_id is not None:
            self._pool.counts["resumed_stream"] += is_streamed
            return await machine.registry.find_generation(
                self.request_id, self._key, (self.api,), is_streamed
            )
        checker, pool = self._checker, self._pool
        is_limited = checker.may_have_limit(self.key_id, "max_tokens_per_day")
        [generation] = await machine.admissions.admit_request(self.api, self._body, self._key)
        self.request_id, self._token_s = generation.request_id, pool.clock.now_s
        pool.checker.check_durability(self.request_id)
        checker.record_admission(self, machine)
        if (max_tokens := generation.record.request.max_tokens) != self._max_tokens:
            if not (is_limited or checker.may_have_limit(self.key_id, "max_tokens_per_day")):
                pool.clock.fail("daily limit", f"{self.request_id} has max_tokens {max_tokens}")
            del self.expected_token_ids[max_tokens:]
            pool.counts["lowered_max_tokens"] += 1
        return generation

    async def _read_events(self, events):
        async with contextlib.aclosing(events):
            async for data in events:
                for line in data.decode().splitlines():
                    if line.startswith("data: {"):
                        self._check_event(json.loads(line.removeprefix("data: ")))

    def _check_event(self, event):
        self.has_body |= "error" not in event
        if "error" in event:
            self._check_error(event["error"])
        elif event["choices"]:
            self._check_token(event["choices"][0])
        else:
            usage = event["usage"]
            cached_count = usage["prompt_tokens_details"]["cached_tokens"]
            self._check_end(usage["prompt_tokens"], cached_count, usage["completion_tokens"])

    def _check_token(self, fields):
        pool, index = self._pool, fields["token_index"]
        if index != self.token_count:
            pool.clock.fail("contiguity", f"got index {index}, expected {self.token_count}")
        elif fields["token_ids"] != self.expected_token_ids[index : index + 1]:
            pool.clock.fail("exactness", f"token {index} of {self.request_id} is wrong")
        self.token_count += 1
        self._token_s = pool.clock.now_s
        self._checker.check_sent_count(self.request_id, self.token_count, self.is_background)
        pool.counts["token"] += 1
        pool.record_event(f"{self.request_id} token {index}")

    def _check_end(self, *usage):
        """Half of the clients read the output again, and must get the same usage."""
        pool, (_, cached_count, _) = self._pool, usage
        expected = self._usage or (len(self.prompt), cached_count, len(self.expected_token_ids))
        is_exempt = self.request_id in self._checker.exempt_ids and usage[::2] == expected[::2]
        if (usage != expected and not is_exempt) or self.token_count != usage[2]:
            pool.clock.fail("usage", f"{self.request_id} reports {usage}; expected {expected}")
        pool.counts["cached_usage"] += cached_count > 0
        self._usage, self.may_lose_reservation = usage, True
        if self._random.random() < 0.5:
            self.is_done = True
        else:
            self.token_count = self._random.randrange(self.token_count)

    def _check_error(self, error):
        pool, code = self._pool, error["code"]
        pool.counts[f"{code} {'after' if self.request_id else 'before'} admission"] += 1
        pool.record_event(f"{self.request_id or self.key_id} gets {error}")
        if code in LIMIT_NAMES:
            is_justified = pool.has_had_limit(self.key_id, LIMIT_NAMES[code])
            if self.request_id is not None:
                is_exempt = self.request_id in self._checker.exempt_ids
                is_justified &= self.may_lose_reservation or self.was_closed or is_exempt
                is_justified &= code != "concurrency_limit_exceeded"
                is_justified &= self.was_closed or not self.is_background
            if not is_justified:
                pool.clock.fail("unjustified refusal", f"{self.request_id} got {error}")
            self.is_done |= self._random.random() < 0.3
        elif code == "request_not_found":
            if not (self.may_be_unknown or self.may_be_deleted):
                pool.clock.fail("durability", error["message"])
            self.is_done = True
        elif code in ("stream_stalled", "store_unavailable"):
            if pool.clock.now_s - self._token_s < pool.settings.stall_timeout_s - 1:
                pool.clock.fail("unjustified error", f"{self.request_id} got {error}")
        else:
            pool.checker.check_stream_error(error)


class BackgroundClient(LedgerClient):
    """It streams, polls, cancels or deletes its response, or leaves it alone until its end."""

    api = "response"
    is_background = True

    def __init__(self, pool, generator, max_tokens):
        super().__init__(pool, generator, max_tokens)
        self._actions = generator.choice(
            [
                ["wait"],
                ["poll"],
                ["stream"],
                ["poll", "stream", "wait"],
                ["poll", "poll", "stream", "cancel"],
                ["poll", "wait", "wait", "delete"],
            ]
        )
        self._sent_actions = set()
        self._result = None  # the first final status, with its token count
        self._is_deleted = False

    @property
    def may_be_deleted(self):
        return super().may_be_deleted or "delete" in self._sent_actions

    def _create_body(self):
        text = " ".join(map(str, self.prompt))
        return ResponseBody(
            input=text, max_output_tokens=self._max_tokens, background=True, **self._fields
        )

    async def _send_request(self, machine):
        registry, action = machine.registry, self._random.choice(self._actions)
        state = self._checker.states.get(self.request_id)
        if self.request_id is None or self._is_deleted:
            action = "poll"
        elif action == "wait" and self.has_body and state and state.phase not in FINAL_PHASES:
            return
        self._sent_actions.add(action)
        self._pool.counts[f"background_{action}"] += 1
        self._pool.record_event(f"{self.request_id} {action} on {machine.name}")
        if action in ("cancel", "delete"):
            await registry.change_request(action, self.request_id, self._key, (self.api,))
        if action == "delete":
            self._is_deleted = True
            return
        generation = await self._open_generation(machine, is_streamed=action == "stream")
        with registry.attach_reader(generation, is_watcher=action == "stream"):
            if action == "stream":
                cursor = OPENING_EVENT_COUNT + self.token_count - 1
                await self._read_events(responses._generate_events(generation, cursor))
            else:
                await responses.wait_for_stored_id(generation)
                self.has_body = not generation.is_id_pending
                body = await responses.collect_response(generation, registry.is_paused(generation))
                self._check_object(body, is_final=action == "cancel")

    def _check_event(self, event):
        self.has_body |= "token_index" in event
        if event["type"] == "error":
            self._check_error(event["error"])
        elif "token_index" in event:
            self._check_token(event)
        elif "response" in event:
            token_ids = self.expected_token_ids[: self.token_count]
            self._check_object(event["response"] | {"token_ids": token_ids}, is_final=True)

    def _check_error(self, error):
        if error["code"] == "cancelled" and "cancel" in self._sent_actions:
            self._check_result("cancelled", self.token_count)
        else:
            super()._check_error(error)

    def _check_object(self, body, is_final):
        pool, status, token_ids = self._pool, body["status"], body["token_ids"]
        pool.counts[f"status_{status}"] += 1
        is_exempt = self.request_id in self._checker.exempt_ids
        if self._is_deleted and not is_exempt:
            pool.clock.fail("deletion", f"{self.request_id} is {status} after its deletion")
        if len(token_ids) < self.token_count and not is_exempt:
            message = f"{self.request_id} has {len(token_ids)} tokens after {self.token_count}"
            pool.clock.fail("retraction", message)
        for index in range(self.token_count, len(token_ids)):
            self._check_token({"token_index": index, "token_ids": token_ids[index : index + 1]})
        if status in ("queued", "in_progress"):
            if (is_final or self._result) and not is_exempt:
                pool.clock.fail("final state", f"{self.request_id} is {status} after its end")
        elif status == "cancelled" and "cancel" in self._sent_actions:
            self._check_result(status, len(token_ids))
        elif status == "failed" and self.was_closed:
            self._check_result(status, len(token_ids))
            self.is_done = True
        elif status in ("completed", "incomplete") and token_ids == self.expected_token_ids:
            usage = body["usage"]
            cached_count = usage["input_tokens_details"]["cached_tokens"]
            self._check_result(status, len(token_ids))
            self._check_end(usage["input_tokens"], cached_count, usage["output_tokens"])
        else:
            pool.clock.fail("final state", f"{self.request_id} has ended as {body}")

    def _check_result(self, *result):
        if self._result not in (None, result) and self.request_id not in self._checker.exempt_ids:
            self._pool.clock.fail("final state", f"{self.request_id}: {self._result}, {result}")
        self._result = result
        self.is_done |= result[0] == "cancelled" and self._random.random() < 0.5
