"""Clients of streams and background responses. Each checks what it receives."""

import asyncio
import itertools
from collections import Counter
from functools import partial

from tests.promises.history import get_time_s
from tests.promises.ledger.client import CALL_TIMEOUT_S, RETRY_DELAY_S, require_promise

GRANT_TOKEN_COUNT, GATEWAY_TIMEOUT_S = 256, 8.0
STOP_TOKEN_COUNT, SYLLABLE_TOKEN_IDS = 2, range(256, 416)
SILENCE_TIMEOUT_S = 3.0
SLOT_MARGIN_S = 1.0  # by which a client may read a chunk after the pool has released its slot
LIMIT_CODES = ("concurrency_limit_exceeded", "daily_token_limit_exceeded", "daily_tokens_reserved")
SAMPLING_FIELDS = {"temperature": 1.0, "ignore_eos": True, "return_token_ids": True}


def create_completion_body(generator, prompt_count, max_tokens):
    prompt = generator.choices(range(10, 250), k=prompt_count)
    seed = generator.getrandbits(60)
    return {"prompt": prompt, "seed": seed, "max_tokens": max_tokens, **SAMPLING_FIELDS}


def record_refusal(load, key, reply, prompt_count, output_count):
    """Without a status, or after a 503 of a gateway that then dies, the request may be stored."""
    if reply.status in (None, 503):
        usage = Counter(requests=1, prompt=prompt_count, output=output_count)
        key.unconfirmed.append((reply, usage))
    else:
        is_limited = reply.status == 429 and key.settings and reply.error_code in LIMIT_CODES
        require_promise(is_limited or reply.ending != "complete", "admission", f"refused: {reply}")
    load.client.counts[f"refusals {reply.status}"] += 1


def record_slot_interval(load, key, reply, times_s, choice_count):
    """A request loses its slot if its gateway fails for `GATEWAY_TIMEOUT_S`.

    It can then use up the grants that it has, and needs the slot for any further token.
    """
    start_s = end_s = reply.answered_s
    unchecked_count = 0
    for time_s in times_s:
        if time_s - end_s > GATEWAY_TIMEOUT_S and reply.url in load.faulty_urls:
            key.intervals.append((start_s, end_s - SLOT_MARGIN_S, reply.request_id))
            unchecked_count = GRANT_TOKEN_COUNT * choice_count + 1
        if unchecked_count:
            start_s, unchecked_count = time_s, unchecked_count - 1
        end_s = time_s
    key.intervals.append((start_s, end_s - SLOT_MARGIN_S, reply.request_id))


class Stream:
    """The chunks of a completion, by choice."""

    def __init__(self, load, key, body):
        self.load, self.key, self.body = load, key, body
        self.request_id = self.last_url = None
        self.choices = [[] for _ in range(body["n"])]
        self.may_be_shortened = bool(key.daily_limit)
        self.times_s = []  # of each new chunk

    def add_chunks(self, reply, cursors):
        """Return whether the stream has ended with [DONE]."""
        indexes = [cursor + 1 for cursor in cursors]
        for time_s, data in reply.events:
            if data == "[DONE]" or "error" in data:
                break
            [choice] = data["choices"]
            chunks, index = self.choices[choice["index"]], indexes[choice["index"]]
            require_promise(choice["token_index"] == index, "P2", f"expected {index}: {reply}")
            if index == len(chunks):
                is_open = not (chunks and chunks[-1]["choices"][0]["finish_reason"])
                require_promise(is_open, "P2", f"chunk {index} follows the last one: {reply}")
                chunks.append(data)
                self.times_s.append(time_s)
            require_promise(chunks[index] == data, "P2", f"chunk {index} has changed: {reply}")
            indexes[choice["index"]] += 1
        is_done = bool(reply.events) and reply.events[-1][1] == "[DONE]"
        for chunks in self.choices if is_done else ():
            self._check_end([chunk["choices"][0] for chunk in chunks], reply)
        return is_done

    def _check_end(self, choices, reply):
        stop_flags = [x["token_ids"][0] in self.body["stop_token_ids"] for x in choices]
        require_promise(choices and not any(stop_flags[:-1]), "P2", f"a wrong length: {reply}")
        is_whole = (
            stop_flags[-1] or self.may_be_shortened or len(choices) == self.body["max_tokens"]
        )
        has_reason = choices[-1]["finish_reason"] == ("stop" if stop_flags[-1] else "length")
        require_promise(is_whole and has_reason, "P2", f"an early [DONE]: {reply}")
        self.load.client.counts["stopped choices"] += stop_flags[-1]

    async def resume_stream(self, silence_s):
        """Return the reply, and whether the stream has ended."""
        offset = self.load.generator.choice([1, 1, 6])
        cursors = [max(len(chunks) - offset, -1) for chunks in self.choices]
        path = f"/v1/streams/{self.request_id}?starting_after={','.join(map(str, cursors))}"
        urls = [url for url in self.load.client.urls if url != self.last_url]
        self.last_url = self.load.generator.choice(urls or self.load.client.urls)
        reply = await self.load.client.send_call(
            "GET", path, self.key.secret, self.last_url, silence_s
        )
        require_promise(reply.status in (None, 200, 503), "durability", f"a resume: {reply}")
        self.load.client.counts["resumes"] += reply.status == 200
        return reply, self.add_chunks(reply, cursors)

    async def audit_stream(self):
        while not (result := await self.resume_stream(CALL_TIMEOUT_S))[1]:
            require_promise(result[0].status != 200, "P4", f"in a healthy pool: {result[0]}")
            await asyncio.sleep(RETRY_DELAY_S)


async def run_stream(load, key, max_tokens=400, prompt_count=30, url=None, max_choice_count=2):
    """Return the reply to the creation."""
    client, generator = load.client, load.generator
    prompt_count = generator.randint(prompt_count // 2, prompt_count)
    body = create_completion_body(generator, prompt_count, generator.randint(1, max_tokens))
    body |= {"stream": True, "n": generator.choice([1, 1, max_choice_count])}
    # A stream that ends before its grant shows whether a lost grant is refunded.
    body["stop_token_ids"] = generator.sample(
        SYLLABLE_TOKEN_IDS, generator.choice([0, STOP_TOKEN_COUNT])
    )
    silence_s = generator.choice([SILENCE_TIMEOUT_S, SILENCE_TIMEOUT_S, CALL_TIMEOUT_S])
    first = reply = await client.send_call(
        "POST", "/v1/completions", key.secret, url, silence_s, json=body
    )
    if reply.status != 200:
        output_count = 0 if key.daily_limit else min(body["max_tokens"], GRANT_TOKEN_COUNT)
        record_refusal(load, key, reply, prompt_count, body["n"] * output_count)
        return first
    stream = Stream(load, key, body)
    stream.request_id, stream.last_url = reply.request_id, reply.url
    is_done, is_reserved = stream.add_chunks(reply, [-1] * body["n"]), bool(reply.events)
    record_slot_interval(load, key, reply, stream.times_s, body["n"])
    while not is_done and reply.error_code not in LIMIT_CODES:
        require_promise(reply.status != 200 or not reply.error_code, "P4", f"an error: {reply}")
        is_reserved &= reply.status != 200 or reply.url in load.faulty_urls
        await asyncio.sleep(RETRY_DELAY_S)
        reply, is_done = await stream.resume_stream(silence_s)
    for index, chunks in enumerate(stream.choices):
        token_ids = [x for chunk in chunks for x in chunk["choices"][0]["token_ids"]]
        client.record_output(stream.request_id, body["prompt"], body["seed"] + index, token_ids)
    max_count = None if is_done else body["n"] * body["max_tokens"]
    key.add_usage(prompt_count, sum(map(len, stream.choices)), max_count)
    client.counts["streams"] += 1
    if is_done:
        load.audits.append(stream.audit_stream)
    if not key.settings and silence_s == SILENCE_TIMEOUT_S:
        load.record_pause("stream", stream.times_s)
    message = f"the pool interrupted {stream.request_id}, and refused its resume: {reply}"
    require_promise(is_done or not is_reserved, "limits", message)
    return first


async def watch_response(load, key, path, events):
    """Append the events of a background response to `events`, until its end."""
    while True:
        cursor = max(len(events) - load.generator.choice([1, 1, 6]), -1)
        query = f"{path}?stream=true&starting_after={cursor}"
        reply = await load.client.send_call("GET", query, key.secret, silence_s=SILENCE_TIMEOUT_S)
        for number, (_, event) in enumerate(reply.events, cursor + 1):
            is_error = event["type"] == "error"
            is_next = event["sequence_number"] == number - is_error
            require_promise(is_next, "P2", f"expected event {number}: {reply}")
            if not is_error:
                events += [event] * (number == len(events))
                require_promise(events[number] == event, "P2", f"event {number} differs: {reply}")
        if reply.is_answered:
            expected_codes = None, "cancelled", "request_not_found"
            require_promise(reply.error_code in expected_codes, "P4", f"an error: {reply}")
            return
        await asyncio.sleep(RETRY_DELAY_S)


def is_final_response(reply):
    return reply.status != 200 or reply.decode_body()["status"] not in ("queued", "in_progress")


def check_response_views(client, replies, deletion_s):
    views = [(reply, reply.decode_body() if reply.status == 200 else None) for reply in replies]
    for reply, view in views:
        is_deleted = reply.status == 404 and reply.ended_s > deletion_s
        require_promise(view or is_deleted, "durability", f"a background response: {reply}")
    for (earlier, old), (later, new) in itertools.permutations(views, 2):
        if new and client.is_ordered(earlier, later):
            message = f"{later} follows {earlier}"
            require_promise(old, "deletion", message)
            token_ids = new["token_ids"][: len(old["token_ids"])]
            require_promise(token_ids == old["token_ids"], "P2", message)
            require_promise(old == new or not is_final_response(earlier), "outcome", message)


async def run_background_response(load, key, max_tokens=500):
    """Stream and poll a response, and perhaps cancel or delete it meanwhile."""
    client, generator = load.client, load.generator
    text, seed = f"question {generator.getrandbits(40)}", generator.getrandbits(60)
    prompt = client.model.tokenizer.encode_chat([{"role": "user", "content": text}])
    body = {"input": text, "seed": seed, "background": True, **SAMPLING_FIELDS}
    body["max_output_tokens"] = max_tokens = generator.randint(16, max_tokens)
    reply = await client.send_call("POST", "/v1/responses", key.secret, json=body)
    if reply.status != 200:
        record_refusal(load, key, reply, len(prompt), max_tokens * (reply.ending == "timeout"))
        return
    path, replies, events = f"/v1/responses/{reply.request_id}", [], []
    action, deletion_s = generator.choice(["none", "none", "cancel", "delete"]), float("inf")
    if action != "delete":  # a repeated deletion cannot tell whose response is gone
        key.response_paths.append(path)

    async def change_response():
        nonlocal action, deletion_s
        await asyncio.sleep(generator.uniform(0, 3))
        if not load.is_sending:
            action = "none"
        elif action == "cancel":
            replies.append(result := await client.repeat_call("POST", f"{path}/cancel", key.secret))
            require_promise(is_final_response(result), "outcome", f"not final: {result}")
        elif action == "delete":
            deletion_s = get_time_s()
            result = await client.repeat_call("DELETE", path, key.secret)
            require_promise(result.status in (200, 404), "deletion", str(result))
            replies.append(result := await client.repeat_call("GET", path, key.secret))
            require_promise(result.status == 404, "deletion", str(result))
            client.deleted_ids.append(reply.request_id)

    async def audit_response(final_reply):
        later = []
        await load.poll_object(path, key, later, is_final_response)
        is_same = later[-1].body == final_reply.body
        require_promise(is_same, "outcome", f"{later[-1]} follows {final_reply}")

    await asyncio.gather(
        load.poll_object(path, key, replies, is_final_response),
        watch_response(load, key, path, events),
        change_response(),
    )
    await load.poll_object(path, key, final_replies := [], is_final_response)
    replies += final_replies
    final_reply = replies[-1]
    views = [(x.ended_s, x.decode_body()["token_ids"]) for x in replies if x.status == 200]
    token_ids = max((token_ids for _, token_ids in views), key=len, default=[])
    delta_count = sum(event["type"] == "response.output_text.delta" for event in events)
    client.record_output(reply.request_id, prompt, seed, token_ids)
    max_count = max_tokens if action == "delete" else None
    key.add_usage(len(prompt), max(len(token_ids), delta_count), max_count)
    client.counts[f"responses {action}"] += 1
    check_response_views(client, replies, deletion_s)
    load.audits.append(partial(audit_response, final_reply))
    if action != "delete":
        status = final_reply.decode_body()["status"]
        is_whole = status == "incomplete" and (len(token_ids) == max_tokens or key.daily_limit)
        is_cancelled = status == "cancelled" and action == "cancel"
        has_failed = status == "failed" and key.daily_limit and reply.ending != "complete"
        require_promise(is_whole or is_cancelled or has_failed, "outcome", str(final_reply))
        require_promise(delta_count <= len(token_ids), "P2", f"{delta_count} deltas: {final_reply}")
    if not key.settings:
        first_times_s = {len(token_ids): time_s for time_s, token_ids in reversed(views)}
        load.record_pause("background", sorted(first_times_s.values()))


async def run_foreign_calls(load, key, owner_key):
    """Each call of `key` for a response of `owner_key` must get a 404."""
    calls = ("GET", ""), ("DELETE", ""), ("POST", "/cancel")

    async def send_call(method, path):
        reply = await load.client.send_call(method, path, key.secret)
        require_promise(
            reply.status in (None, 404, 503), "keys", f"another key's response: {reply}"
        )

    for path in owner_key.response_paths[-1:]:
        await asyncio.gather(*(send_call(method, path + suffix) for method, suffix in calls))


async def run_conversation(load, key):
    """Send two chained responses without streaming."""
    client, generator, messages, previous_id = load.client, load.generator, [], None
    for _ in range(2):
        text, seed = f"question {generator.getrandbits(40)}", generator.getrandbits(60)
        messages.append({"role": "user", "content": text})
        prompt, max_tokens = (
            client.model.tokenizer.encode_chat(messages),
            generator.randint(16, 100),
        )
        body = {"input": text, "seed": seed, "max_output_tokens": max_tokens, **SAMPLING_FIELDS}
        body["previous_response_id"] = previous_id
        reply = await client.send_call("POST", "/v1/responses", key.secret, json=body)
        if reply.status != 200 or reply.ending != "complete":
            reply.status = None if reply.status == 200 else reply.status
            record_refusal(load, key, reply, len(prompt), max_tokens)
            return
        response = reply.decode_body()
        key.add_usage(len(prompt), max_tokens)
        client.record_output(previous_id := response["id"], prompt, seed, response["token_ids"])
        require_promise(len(response["token_ids"]) == max_tokens, "P2", f"too short: {reply}")
        messages.append(
            {"role": "assistant", "content": response["output"][0]["content"][0]["text"]}
        )
    client.counts["conversations"] += 1
