"""Runs batches on a pool of real processes, and compares them with `layerpool reference`."""

import json
import random
import subprocess
import sys
import time

import openai

from layerpool.security.key_digests import get_key_id
from tests.batches.client import ENDED_STATUSES, create_line, encode_lines


def create_sdk(pool, url_index=0):
    return openai.OpenAI(base_url=f"{pool.urls[url_index]}/v1", api_key=pool.api_key)


def create_random_lines(line_count, seed, scale=1.0, first_token_id=300):
    generator, lines = random.Random(seed), []
    for index in range(line_count):
        prompt_count, max_tokens = (
            min(int(scale * generator.lognormvariate(3.7, 0.6)) + 1, 400) for _ in range(2)
        )
        prompt = [first_token_id, *(generator.randrange(256) for _ in range(prompt_count))]
        fields = {"ignore_eos": True, "return_token_ids": True, "temperature": 1.0}
        lines.append(create_line(index, prompt=prompt, max_tokens=max_tokens, **fields))
    return lines


def submit_lines(sdk, lines):
    file = sdk.files.create(file=encode_lines(lines), purpose="batch")
    return sdk.batches.create(
        input_file_id=file.id, endpoint="/v1/completions", completion_window="24h"
    )


def wait_for_end(sdk, batch):
    while (batch := sdk.batches.retrieve(batch.id)).status not in ENDED_STATUSES:
        time.sleep(0.1)
    return batch


def check_results(sdk, batch, lines, model_path, reference_step=1):
    assert (batch.status, batch.error_file_id) == ("completed", None)
    results = list(map(json.loads, sdk.files.content(batch.output_file_id).content.splitlines()))
    results.sort(key=lambda result: result["line"])
    assert [x["custom_id"] for x in results] == [x["custom_id"] for x in lines]
    names = "prompt", "seed", "max_tokens", "temperature", "ignore_eos"
    bodies = [{name: line["body"][name] for name in names} for line in lines[::reference_step]]
    command = [sys.executable, "-m", "layerpool", "reference", model_path]
    output = subprocess.run(command, input=encode_lines(bodies), capture_output=True, check=True)
    actual = [x["response"]["body"]["choices"][0]["token_ids"] for x in results[::reference_step]]
    assert actual == [json.loads(line)["token_ids"] for line in output.stdout.splitlines()]


def read_usage(pool):
    admin = openai.OpenAI(base_url=pool.urls[0], api_key=pool.admin_key)
    rows = admin.get("/admin/keys", cast_to=object)["keys"]
    [row] = [row for row in rows if row["id"] == get_key_id(pool.api_key)]
    return row["request_count"], row["prompt_token_count"], row["completion_token_count"]


def run_night(pool, model_path, line_count, step_s):
    """Pause all desktops, kill all coordinators, and erase the ledger's disk. Nobody polls.

    The key's usage shows the progress: each fault must meet an unfinished batch.
    """
    lines, sdk = create_random_lines(line_count, seed=1, scale=3), create_sdk(pool)
    batch, start_s = submit_lines(sdk, lines), time.monotonic()
    names, workers = pool.spec.coordinator_names, [x.name for x in pool.spec.workers]
    token_count = sum(line["body"]["max_tokens"] for line in lines)

    def wait_for_progress(fraction):
        pool.wait_until_ready()
        while (actual := read_usage(pool)[2] / token_count) < fraction:
            time.sleep(0.2)
        print(f"{actual:.0%} after {time.monotonic() - start_s:.0f} s")
        assert actual < 1

    wait_for_progress(0.1)
    for worker in workers:
        pool.pause_host(worker)
    time.sleep(step_s)
    for worker in workers:
        pool.resume_host(worker)
    wait_for_progress(0.3)
    for name in names:
        pool.kill_host(name)
    for name in names:
        pool.start_host(name)
    wait_for_progress(0.5)
    name = pool.get_status().ledger
    pool.kill_host(name, "empty")
    time.sleep(step_s)
    pool.start_host(name)
    pool.wait_until_ready()
    while read_usage(pool)[2] < token_count:
        time.sleep(0.2)

    check_results(sdk, wait_for_end(sdk, batch), lines, model_path)
    prompt_count = sum(len(line["body"]["prompt"]) for line in lines)
    assert read_usage(pool) == (line_count, prompt_count, token_count)
    print(f"{line_count} results equal the reference, and each is charged once")
