"""Times first tokens of SmolLM2 with and without prefix reuse. Pass this file to `pytest -s`.

MODEL_DIRECTORY names another imported model, and THREAD_COUNT the threads of each worker.
"""

import os
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import openai
import pytest

from layerpool.models.directory import open_model
from layerpool.models.reference import generate_reference
from layerpool.testbed.hosts.spec import WorkerSpec
from layerpool.testbed.options import PoolOptions
from tests.desktop.pool_helpers import list_owners
from tests.pool.test_checkpoint import model, remove_weight_files  # noqa: F401

USER_COUNT = 30
REPETITION_COUNT = 3
MEMORY_BYTES = 12_000_000_000
RULE = "Rule {0}: the drawings of project {0} are checked on Fridays and filed on shelf {0}. "
SYSTEM_MESSAGE = {"role": "system", "content": "".join(map(RULE.format, range(10, 62)))}
SAMPLING = {"seed": 1, "temperature": 1.0, "max_tokens": 24}


@pytest.fixture
def measured_model(request):
    directory = os.environ.get("MODEL_DIRECTORY")
    return open_model(Path(directory)) if directory else request.getfixturevalue("model")


def send_chat(client, messages):
    """Return the time to the first token, the answer, its token ids and the usage."""
    model_name = client.models.list().data[0].id
    start_s, first_token_s, text, token_ids = time.monotonic(), None, "", []
    for chunk in client.chat.completions.create(
        model=model_name,
        messages=messages,
        stream=True,
        stream_options={"include_usage": True},
        extra_body={"return_token_ids": True},
        **SAMPLING,
    ):
        for choice in chunk.choices:
            if new_ids := getattr(choice, "token_ids", None):
                first_token_s = first_token_s or time.monotonic() - start_s
                token_ids += new_ids
            text += choice.delta.content or ""
    return first_token_s, text, token_ids, chunk.usage


def measure_users(client, first_messages, first_index):
    """Questions with other indexes differ, so that only `first_messages` can be cached."""

    def measure_user(index):
        question = {"role": "user", "content": f"Project {index}: where are its drawings?"}
        return send_chat(client, [*first_messages, question])[0]

    with ThreadPoolExecutor(USER_COUNT) as executor:
        indexes = range(first_index, first_index + USER_COUNT)
        return statistics.median(executor.map(measure_user, indexes))


def wait_for_standbys(pool):
    pool.wait_until(lambda: not pool.get_status().pipelines[0].pending_layer_count, "the standbys")


def kill_largest_owner(pool):
    wait_for_standbys(pool)
    victim = max(pool.get_status().pipelines[0].stages, key=lambda stage: len(stage.layers)).node
    pool.kill_host(victim)
    return victim


@pytest.mark.timeout(1800)
@pytest.mark.parametrize("prefix_reuse", [True, False])
def test_first_token_times(start_pool, measured_model, prefix_reuse):
    workers = [WorkerSpec(f"desk-{i}", MEMORY_BYTES) for i in range(3)]
    thread_count = int(os.environ.get("THREAD_COUNT", 1))
    options = PoolOptions(thread_count=thread_count, pipeline_count=1, prefix_reuse=prefix_reuse)
    pool = start_pool(workers, measured_model.path, options=options)
    url, messages = f"{pool.urls[0]}/v1", [SYSTEM_MESSAGE]
    with openai.OpenAI(base_url=url, api_key=pool.api_key, max_retries=0) as client:
        wait_for_standbys(pool)
        measure_users(client, [], 0)  # the planner's first samples
        for index in range(1, 1 + REPETITION_COUNT * prefix_reuse):
            message = {"role": "system", "content": f"Office {index}. {SYSTEM_MESSAGE['content']}"}
            for offset, state in enumerate(("no", "new", "cached")):
                first_index = (3 * index + offset) * USER_COUNT
                median_s = measure_users(client, [] if state == "no" else [message], first_index)
                print(f"{USER_COUNT} users, {state} system prompt: {median_s:.2f} s")
        for turn in range(1, 12):
            victim = kill_largest_owner(pool) if turn == 11 else None
            messages.append({"role": "user", "content": f"What does rule {turn + 10} say?"})
            first_token_s, text, token_ids, usage = send_chat(client, messages)
            cached_count = usage.prompt_tokens_details.cached_tokens
            print(
                f"turn {turn}: {first_token_s:.2f} s, {cached_count}/{usage.prompt_tokens} cached"
            )
            messages.append({"role": "assistant", "content": text})
    assert victim not in list_owners(pool.get_status())
    prompt = measured_model.tokenizer.encode_chat(messages[:-1])
    reference_request = {"prompt": prompt, **SAMPLING}
    assert [token_ids] == generate_reference(measured_model.path, [reference_request])
