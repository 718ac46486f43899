"""Writes requests in the formats of releases up to 0.4.0."""

import json
from zlib import crc32

import msgspec

from layerpool.migrations import local_usage

KEY_ID = "key-1"


async def write_policy(store, tokenizer_digest):
    policy = {"format_version": 1, "tokenizer_digest": tokenizer_digest, "tokens": [{"label": ""}]}
    await store.commit({"security/policy": json.dumps(policy).encode()})


async def write_request(store, request_id, values=None, max_tokens=100, counts=None, **fields):
    """`values` are MessagePack values by prefix, and `counts` is the request's stored usage.

    `fields` are those of the record, and `fields["request"]` overrides those of its request.
    """
    request = {"request_id": request_id, "api_key_id": KEY_ID, "prompt_token_ids": [5, 6, 7]}
    request |= {"max_tokens": max_tokens, "ignore_eos": True, "sampling": [7, 0.9, 0.95, 40]}
    request |= fields.pop("request", {})
    record = {"format_version": 4, "api": "chat", "request": request, "pipeline_id": 0}
    record |= {"model_name": "model", "model_digest": "digest", "created_unix_s": 1}
    record |= {"stop_strings": [], "includes_usage": False, "returns_token_ids": False}
    record |= {"is_background": request_id.startswith("resp_"), "metadata": {}} | fields
    values = {"requests/": record} | (values or {})
    puts = {prefix + request_id: msgspec.msgpack.encode(x) for prefix, x in values.items()}
    if counts is not None:
        puts[f"requests/usage/{request_id}"] = json.dumps(counts).encode()
    await store.commit(puts)


def create_counts(token_count, **fields):
    counters = {"request_count": 1, "prompt_token_count": 3, "completion_token_count": token_count}
    return {"counters": counters} | fields


def create_run(start, end, **fields):
    return {"first_token_index": start, "token_ids": [*range(start, end)]} | fields


def write_usage_files(directory, snapshot_counts, log_counts):
    """The counts are of output tokens, by request id and day index."""

    def create_updates(counts):
        return [
            {"request_id": request_id, "days": {day: {"totals": {"completion_token_count": count}}}}
            for (request_id, day), count in counts.items()
        ]

    snapshot = {"log_offset": 0, "updates": create_updates(snapshot_counts)}
    (directory / local_usage.SNAPSHOT_FILE_NAME).write_text(json.dumps(snapshot))
    content = json.dumps([0, create_updates(log_counts)]).encode()
    line = b"\n%08x %b\n" % (crc32(content), content)
    torn_line = line.replace(b'count": ', b'count": 9')
    (directory / local_usage.LOG_FILE_NAME).write_bytes(line + torn_line + b" " * 100)
