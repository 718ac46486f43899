"""The rules for reused prefixes, usage counts, JSON schemas and the resumes of a limited key."""

import json
import math
from collections import Counter

import jsonschema

from tests.promises.checker import list_admitted, list_received_chunks
from tests.promises.history import Violation

BLOCK_TOKEN_COUNT = 32


def check_feature_history(history):
    checks = check_usage, check_prefix_isolation, check_schemas, check_resume_limit
    return [violation for check in checks for violation in check(history)]


def get_cached_token_count(exchange):
    return exchange.usage["prompt_tokens_details"]["cached_tokens"]


def list_finished_turns(history):
    """Return each request of a conversation with each of its exchanges that reached `[DONE]`."""
    turns = [request for request in list_admitted(history) if request.cache_group]
    return [(turn, item) for turn in turns for item in turn.exchanges if item.ending == "done"]


def check_usage(history):
    for request, exchange in list_finished_turns(history):
        expected = len(request.body["prompt"]), request.body["max_tokens"]
        usage = exchange.usage or {}
        if (usage.get("prompt_tokens"), usage.get("completion_tokens")) != expected:
            message = f"{request.request_id} has the usage {usage}; expected the counts {expected}"
            yield Violation("usage", exchange.ended_s, message)


def list_block_hashes(cache_group, token_ids):
    """Return a hash of the group and all tokens so far for each whole block."""
    ends = range(BLOCK_TOKEN_COUNT, len(token_ids) + 1, BLOCK_TOKEN_COUNT)
    return [hash((cache_group, *token_ids[:end])) for end in ends]


def check_prefix_isolation(history):
    """`cached_tokens` counts only blocks that another request of the same group has contained."""
    sources = {}  # block hash -> (sent_s, request) of the first two requests with that block
    for request in (item for item in history.requests if item.cache_group):
        if request.outcome != "refused":
            outputs = [chunk.token_id for chunk in list_received_chunks(request)]
            for block in list_block_hashes(request.cache_group, request.body["prompt"] + outputs):
                if len(entries := sources.setdefault(block, [])) < 2:
                    entries.append((request.exchanges[0].sent_s, request))
    for request, exchange in list_finished_turns(history):
        max_count = BLOCK_TOKEN_COUNT * sum(
            min((x for x, other in sources[block] if other is not request), default=math.inf)
            < exchange.ended_s
            for block in list_block_hashes(request.cache_group, request.body["prompt"])
        )
        if exchange.usage and (count := get_cached_token_count(exchange)) > max_count:
            message = (
                f"{request.request_id}: cached_tokens is {count} in exchange "
                f"{request.exchanges.index(exchange)}; other requests of its group had {max_count}"
            )
            yield Violation("prefix", exchange.ended_s, message)


def list_schema_requests(history):
    return [request for request in list_admitted(history) if "response_format" in request.body]


def check_schemas(history):
    for request in list_schema_requests(history):
        chunks = list_received_chunks(request)
        if chunks and chunks[-1].finish_reason == "stop":
            text = "".join(chunk.text for chunk in chunks)
            schema = request.body["response_format"]["json_schema"]["schema"]
            try:
                jsonschema.validate(json.loads(text), schema)
            except (json.JSONDecodeError, jsonschema.ValidationError):
                message = f"{request.request_id}: {text!r} is no instance of its schema"
                yield Violation("schema", chunks[-1].time_s, message)


def check_resume_limit(history):
    """In the idle pool, each resume completes, and at most `max_concurrency` generate at once.

    Only the middle half of a stream counts: its first tokens may be stored ones, and its last ones
    may arrive after its slot is free.
    """
    intervals = []
    for request in history.idle_pool_requests:
        if request.max_concurrency and len(request.exchanges) > 1:
            resume = request.exchanges[-1]
            if resume.ending == "done":
                margin_count = len(resume.chunks) // 4
                first, last = resume.chunks[margin_count], resume.chunks[-1 - margin_count]
                intervals.append((first.time_s, last.time_s, request.max_concurrency))
            else:
                message = f"{request.request_id}: a resume has the ending {resume.ending!r}"
                yield Violation("overload", resume.sent_s, f"{message}; expected 'done'")
    for time_s, _, limit in intervals:
        if (running_count := sum(start <= time_s <= end for start, end, _ in intervals)) > limit:
            message = f"{running_count} resumes of one key generate at once; its limit is {limit}"
            yield Violation("overload", time_s, message)
            return


def summarize_feature_history(history):
    usages = [(x, item) for x, item in list_finished_turns(history) if item.usage]
    last_chunks = [
        x for item in list_schema_requests(history) for x in list_received_chunks(item)[-1:]
    ]
    refusals = [x for request in history.requests for x in request.exchanges if x.status == 429]
    return {
        "turn_count": len(usages),
        "turn_prompt_token_count": sum(len(request.body["prompt"]) for request, _ in usages),
        "cached_token_count": sum(get_cached_token_count(exchange) for _, exchange in usages),
        "valid_schema_answer_count": sum(chunk.finish_reason == "stop" for chunk in last_chunks),
        "refusals_during_faults": Counter(
            refusal.error_code
            for refusal in refusals
            if any(fault.start_s <= refusal.sent_s <= fault.end_s for fault in history.faults)
        ),
    }
