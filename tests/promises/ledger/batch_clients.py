"""Clients of files and batches. Each checks what it receives."""

import asyncio
import itertools
import json
import sys
import tempfile
from collections import Counter
from pathlib import Path

import aiohttp

from tests.batches.client import ENDED_STATUSES, create_line, encode_lines
from tests.promises.ledger.client import RETRY_DELAY_S, require_promise
from tests.promises.ledger.request_clients import create_completion_body

STATUS_RANKS = {"validating": 0, "in_progress": 1, "cancelling": 2}
ERROR_CODES = {
    "cancelled": "batch_cancelled",
    "expired": "batch_expired",
    "failed": "invalid_api_key",
}
INVALID_LINE_SHARE = 0.1
MAX_REVOCATION_DELAY_S = 4.0  # "within about 2 s"


async def upload_file(load, key, data):
    """Return the id of the file."""
    while True:
        form = aiohttp.FormData({"purpose": "batch"})
        form.add_field("file", data, filename="input.jsonl")
        reply = await load.client.send_call("POST", "/v1/files", key.secret, data=form)
        if reply.is_answered and not (reply.status == 507 and load.has_full_disk):
            require_promise(reply.status == 200, "files", f"an upload: {reply}")
            return reply.decode_body()["id"]
        await asyncio.sleep(RETRY_DELAY_S)


async def download_file(load, key, file_id):
    if file_id is None:
        return b""
    reply = await load.client.repeat_call("GET", f"/v1/files/{file_id}/content", key.secret)
    require_promise(reply.status == 200, "durability", f"a download: {reply}")
    return reply.body


async def delete_file(load, key, file_id):
    path = f"/v1/files/{file_id}"

    async def audit_deletion():
        reply = await load.client.repeat_call("GET", f"{path}/content", key.secret)
        require_promise(reply.status == 404, "deletion", str(reply))

    await load.client.repeat_call("DELETE", path, key.secret)
    await audit_deletion()
    load.audits.append(audit_deletion)


async def run_file(load, key):
    """Upload a file of several commits, read it, and perhaps delete it."""
    generator = load.generator
    data = encode_lines([create_line(i, user=generator.randbytes(50_000).hex()) for i in range(6)])
    file_id = await upload_file(load, key, data)

    async def audit_file():
        require_promise(await download_file(load, key, file_id) == data, "files", file_id)

    await audit_file()
    await asyncio.sleep(1)
    if load.is_sending and generator.random() < 0.7:
        await delete_file(load, key, file_id)
    else:
        load.audits.append(audit_file)
    load.client.counts["files"] += 1


def create_batch_lines(generator, line_count):
    lines = []
    for index in range(line_count):
        body = create_completion_body(generator, generator.randint(1, 30), generator.randint(1, 50))
        body |= generator.choice([{}, {}, {"n": 3}, {"logprobs": 20}, {"seed": None}])
        if generator.random() < INVALID_LINE_SHARE:
            body["model"] = "unknown"
        lines.append(create_line(index, **body))
    return lines


async def create_batch(load, key, file_id, window):
    """Return the id of the batch."""
    client = load.client
    body = {"input_file_id": file_id, "endpoint": "/v1/completions", "completion_window": window}
    reply = await client.repeat_call("POST", "/v1/batches", key.secret, json=body)
    require_promise(reply.status == 200, "batches", f"a creation: {reply}")
    return reply.decode_body()["id"]


def is_final_batch(reply):
    return reply.status != 200 or reply.decode_body()["status"] in ENDED_STATUSES


def check_batch_views(client, replies):
    for reply in replies:
        require_promise(reply.status == 200, "durability", f"a batch: {reply}")
    views = [(reply, reply.decode_body()) for reply in replies]
    for (earlier, old), (later, new) in itertools.permutations(views, 2):
        if client.is_ordered(earlier, later):
            ranks = [STATUS_RANKS.get(view["status"], len(STATUS_RANKS)) for view in (old, new)]
            has_counts = Counter(old["request_counts"]) <= Counter(new["request_counts"])
            is_stable = old == new or old["status"] not in ENDED_STATUSES
            if not (ranks[0] <= ranks[1] and has_counts and is_stable):
                require_promise(False, "batches", f"{new} at {later} follows {old} at {earlier}")


def check_batch_results(batch, lines, answers, errors):
    name = f"{batch['id']} ({batch['status']})"
    labels = sorted((result["line"], result["custom_id"]) for result in answers + errors)
    expected_labels = [(number, line["custom_id"]) for number, line in enumerate(lines, 1)]
    require_promise(labels == expected_labels, "batches", f"{name} lacks or repeats a result")
    counts = {"total": len(lines), "completed": len(answers), "failed": len(errors)}
    require_promise(batch["request_counts"] == counts, "batches", f"{name} has {counts}")
    for result in errors:
        if result["response"]:
            is_revoked = batch["status"] == "failed" and result["response"]["status_code"] == 401
            is_expected = is_revoked or "model" in lines[result["line"] - 1]["body"]
        else:
            is_expected = result["error"]["code"] == ERROR_CODES.get(batch["status"])
        require_promise(is_expected, "batches", f"{name} has the error {result}")
    usage = Counter()
    for result in answers:
        request, answer = lines[result["line"] - 1]["body"], result["response"]["body"]
        lengths = [len(choice["token_ids"]) for choice in answer["choices"]]
        is_whole = lengths == [request["max_tokens"]] * request.get("n", 1)
        has_seed = request["seed"] in (None, answer["seed"])
        require_promise(is_whole and has_seed, "batches", f"{name}: {result['line']} has {lengths}")
        usage.update(input_tokens=len(request["prompt"]), output_tokens=sum(lengths))
    has_usage = all(batch["usage"][x] == usage[x] for x in ("input_tokens", "output_tokens"))
    require_promise(has_usage, "usage", f"{name} has {batch['usage']}; expected {usage}")


def record_answers(client, key, lines, answers):
    for result in answers:
        prompt, answer = lines[result["line"] - 1]["body"]["prompt"], result["response"]["body"]
        for index, choice in enumerate(answer["choices"]):
            client.record_output(answer["id"], prompt, answer["seed"] + index, choice["token_ids"])
        key.add_usage(len(prompt), answer["usage"]["completion_tokens"])
        client.deleted_ids.append(answer["id"])


async def follow_batch(load, key, batch_id, lines, replies):
    """Poll a batch and its partial files until it ends, and check its results."""
    client, path, downloads = load.client, f"/v1/batches/{batch_id}", []

    async def download_partial_files():
        while not (replies and is_final_batch(replies[-1])):
            view = replies[-1].decode_body() if replies else {}
            for name in "output", "error":
                if file_id := view.get(f"partial_{name}_file_id"):
                    file_path = f"/v1/files/{file_id}/content"
                    downloads.append((name, await client.repeat_call("GET", file_path, key.secret)))
            await asyncio.sleep(1)

    async def read_results():
        restore_count = None
        while restore_count != len(client.restore_times_s):  # a restore can take the end back
            restore_count = len(client.restore_times_s)
            await load.poll_object(path, key, final_replies := [], is_final_batch)
            replies.extend(final_replies)
            check_batch_views(client, replies)
            batch = replies[-1].decode_body()
            files = {
                name: await download_file(load, key, batch[f"{name}_file_id"])
                for name in ("output", "error")
            }
        for name, reply in downloads:
            is_prefix = files[name].startswith(reply.body) and reply.body[-1:] in (b"", b"\n")
            if client.is_ordered(reply, replies[-1]):
                require_promise(is_prefix, "batches", f"results were taken back: {reply}")
        answers, errors = (list(map(json.loads, data.splitlines())) for data in files.values())
        check_batch_results(batch, lines, answers, errors)
        return batch, answers, files

    await asyncio.gather(
        load.poll_object(path, key, replies, is_final_batch), download_partial_files()
    )
    client.counts["partial downloads"] += len(downloads)
    batch, answers, files = await read_results()

    async def audit_batch():
        nonlocal files
        first_reply, first_files = replies[-1], files
        _, _, files = await read_results()
        is_same = files == first_files
        is_restored = not client.is_ordered(first_reply, replies[-1])
        require_promise(is_same or is_restored, "batches", f"the files of {batch_id} have changed")

    load.audits.append(audit_batch)
    record_answers(client, key, lines, answers)
    client.counts.update({f"batches {batch['status']}": 1, "batch lines": len(lines)})
    if not key.settings:
        counts = [(x.decode_body()["request_counts"]["completed"], x.ended_s) for x in replies]
        load.record_pause("batch", sorted(dict(reversed(counts)).values()))
    return batch


async def run_batch(
    load, key, line_count, actions=("none", "delete_input", "cancel", "expire"), window="1h"
):
    client, generator = load.client, load.generator
    lines, action = create_batch_lines(generator, line_count), generator.choice(actions)
    file_id = await upload_file(load, key, encode_lines(lines))
    batch_id, replies = (
        await create_batch(load, key, file_id, "2s" if action == "expire" else window),
        [],
    )

    async def change_batch():
        await asyncio.sleep(generator.uniform(0, 3))
        if load.is_sending and action == "delete_input":
            await delete_file(load, key, file_id)
        elif load.is_sending and action == "cancel":
            reply = await client.repeat_call("POST", f"/v1/batches/{batch_id}/cancel", key.secret)
            require_promise(reply.status in (200, 409), "batches", f"a cancellation: {reply}")
            replies.extend([reply] * (reply.status == 200))

    batch, _ = await asyncio.gather(
        follow_batch(load, key, batch_id, lines, replies), change_batch()
    )
    early_status = {"cancel": "cancelled", "expire": "expired"}.get(action)
    require_promise(batch["status"] in ("completed", early_status), "batches", f"{action}: {batch}")
    # A creation without an answer may have taken effect.
    for other in (await client.read_json("GET", "/v1/batches?limit=100", key.secret))["data"]:
        if other["input_file_id"] == file_id and other["id"] != batch_id:
            await follow_batch(load, key, other["id"], lines, [])


async def run_revoked_batch(load):
    """Revoke the key of a running batch, and read its results as an administrator."""
    client, key = load.client, await load.add_key("revoked")
    lines = create_batch_lines(load.generator, 40)
    await create_batch(load, key, await upload_file(load, key, encode_lines(lines)), "1h")
    await asyncio.sleep(load.generator.uniform(0, 2))
    await client.read_json("DELETE", f"/admin/keys/{key.id}", client.admin_key)

    async def audit_revocation():
        reply = await client.repeat_call("GET", "/v1/batches", key.secret)
        require_promise(reply.status == 401, "keys", f"a revoked key: {reply}")

    load.audits.append(audit_revocation)
    await asyncio.sleep(MAX_REVOCATION_DELAY_S)
    await audit_revocation()
    while True:
        rows = (await client.read_json("GET", "/admin/batches", client.admin_key))["batches"]
        batches = [row for row in rows if row["key_id"] == key.id]
        if all(batch["status"] in ENDED_STATUSES for batch in batches):
            break
        await asyncio.sleep(1)
    require_promise(batches, "durability", f"key {key.id} has no batch")
    for batch in batches:
        results = {"output": [], "error": []}
        for name in (name for name in results if batch[f"{name}_file_id"]):
            path = f"/admin/keys/{key.id}/files/{batch[f'{name}_file_id']}/content"
            reply = await client.repeat_call("GET", path, client.admin_key)
            while reply.status == 403 and reply.url in load.faulty_urls:  # it lacks the revocation
                await asyncio.sleep(RETRY_DELAY_S)
                reply = await client.repeat_call("GET", path, client.admin_key)
            require_promise(reply.status == 200, "batches", f"a revoked key's results: {reply}")
            results[name] = list(map(json.loads, reply.body.splitlines()))
        check_batch_results(batch, lines, *results.values())
        record_answers(client, key, lines, results["output"])
        client.counts.update({f"batches {batch['status']}": 1, "batch lines": len(lines)})


async def run_batch_command(load, key):
    """Repeat `layerpool batch run` until it has written the results. It must create one batch."""
    client, lines = load.client, create_batch_lines(load.generator, 40)
    options = ["--key", key.secret, *(part for url in client.urls for part in ("--url", url))]
    with tempfile.TemporaryDirectory() as directory:
        (path := Path(directory, "night.jsonl")).write_bytes(encode_lines(lines))
        while not (output_path := path.with_suffix(".output.jsonl")).exists():
            process = await asyncio.create_subprocess_exec(
                *(sys.executable, "-m", "layerpool", "batch", "run", path, *options),
                stdout=asyncio.subprocess.DEVNULL,
                stderr=asyncio.subprocess.PIPE,
            )
            message = (await process.communicate())[1].decode()
            require_promise("Traceback" not in message, "crash", message)
        paths = [x for x in (output_path, path.with_suffix(".errors.jsonl")) if x.exists()]
        results = [json.loads(line) for x in paths for line in x.read_bytes().splitlines()]
    batches = (await client.read_json("GET", "/v1/batches", key.secret))["data"]
    for batch in batches:
        await follow_batch(load, key, batch["id"], lines, [])
    require_promise(len(batches) == 1, "batches", f"`batch run` has created {len(batches)} batches")
    require_promise(len(results) == len(lines), "batches", f"{len(results)} results: {message}")
    client.counts["batch commands"] += 1
