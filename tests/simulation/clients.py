"""Clients that check each event of their stream, disconnect, resume and cancel."""

import contextlib
import json
import random

from layerpool.errors import LayerpoolError
from layerpool.gateway.endpoints.completions import generate_chunks
from layerpool.gateway.http import ApiError
from layerpool.gateway.openai.parameters import CompletionBody
from tests.simulation.model import MAX_CONTEXT_TOKENS, VOCABULARY_SIZE, generate_reference

POLL_INTERVAL_S = 0.7
MAX_PROMPT_TOKEN_COUNT = MAX_CONTEXT_TOKENS - 45


class Client:
    """Its connection is a task in a coordinator's process, as an HTTP handler would be."""

    def __init__(self, pool, generator, max_tokens):
        self.request_id = None  # set by the HTTP 200
        self.token_count = 0
        self.is_done = False
        self.may_be_unknown = False  # a restoration of the store has discarded the request
        self._pool = pool
        self._random = generator
        key_id = f"key-{generator.randrange(3)}"
        self._key = pool.api_keys[key_id]
        prompt_length = generator.randint(1, generator.choice([10, 35, MAX_PROMPT_TOKEN_COUNT]))
        prompt = [generator.randrange(VOCABULARY_SIZE) for _ in range(prompt_length)]
        if pool.has_conversations:
            prompt = self._continue_history(key_id, prompt)
        seed, layer_count = generator.getrandbits(32), pool.model.manifest.layer_count
        self._body = CompletionBody(
            prompt=prompt, seed=seed, max_tokens=max_tokens, stream=True, return_token_ids=True
        )
        self.expected_token_ids = generate_reference(layer_count, prompt, seed, max_tokens)
        pool.histories[key_id].append(prompt + self.expected_token_ids)
        self._task = None
        self._poll_connection()

    def _continue_history(self, key_id, prompt):
        """Most prompts begin with a recent prompt and output of the key, or with a part of them."""
        generator = random.Random(prompt[0])
        histories = self._pool.histories[key_id][-generator.choice([1, 4]) :]
        if not histories or generator.random() < 0.3:
            return prompt
        history = generator.choice(histories)
        length = generator.choice([len(history), len(history), generator.randint(1, len(history))])
        return (history[:length] + prompt)[:MAX_PROMPT_TOKEN_COUNT]

    def disconnect(self):
        if self._task:
            self._task.cancel()
        self._task = None

    def cancel_request(self):
        self.is_done = True
        self.disconnect()

    def _poll_connection(self):
        if self.is_done:
            return
        if self._task and (self._task.done() or self._task.get_loop().is_frozen):
            self.disconnect()
        machines = [m for m in self._pool.coordinators if m.service and not m.process.is_frozen]
        if self._task is None and machines:
            machine = self._random.choice(machines)
            self._task = machine.process.create_task(self._read_stream(machine))
        self._pool.world.driver.call_later(POLL_INTERVAL_S, self._poll_connection)

    async def _read_stream(self, machine):
        registry = machine.registry
        try:
            if self.request_id is None:
                [generation] = await machine.admissions.admit_request(
                    "completion", self._body, self._key
                )
                self.request_id = generation.request_id
                self._pool.checker.check_durability(self.request_id)
            else:
                generation = await registry.find_generation(
                    self.request_id, self._key, ("completion",)
                )
                self._pool.counts["resumed_stream"] += 1
        except ApiError as error:
            if not (self.may_be_unknown and error.code == "request_not_found"):
                self._pool.clock.fail("durability", str(error))
            self.is_done = True
            return
        except LayerpoolError as error:
            self._pool.checker.check_refused_request(error)
            self._pool.counts["refusal"] += 1
            return
        with registry.attach_reader(generation):
            events = generate_chunks([generation], [self.token_count - 1])
            async with contextlib.aclosing(events):
                async for data in events:
                    for line in data.decode().splitlines():
                        if line.startswith("data: {"):
                            self._check_event(json.loads(line.removeprefix("data: ")))

    def _check_event(self, event):
        pool = self._pool
        if (
            "error" in event
            and self.may_be_unknown
            and event["error"]["code"] == "request_not_found"
        ):
            self.is_done = True
            return
        if "error" in event:
            pool.checker.check_stream_error(event["error"])
            pool.counts["explicit_error"] += 1
            return
        index, token_ids = event["choices"][0]["token_index"], event["choices"][0]["token_ids"]
        if index != self.token_count:
            pool.clock.fail("contiguity", f"got index {index}, expected {self.token_count}")
        elif token_ids != self.expected_token_ids[index : index + 1]:
            pool.clock.fail("exactness", f"token {index} of {self.request_id} is wrong")
        self.token_count += 1
        self.is_done |= self.token_count == len(self.expected_token_ids)
        pool.counts["token"] += 1
        pool.record_event(f"{self.request_id} token {index}")
