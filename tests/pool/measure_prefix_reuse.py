"""Times first tokens of SmolLM2 with and without prefix reuse. Pass this file to `pytest -s`."""

import statistics
import time
from concurrent.futures import ThreadPoolExecutor

import openai
import pytest

from layerpool.models.reference import generate_reference
from layerpool.testbed.hosts.spec import WorkerSpec
from layerpool.testbed.options import PoolOptions
from tests.desktop.pool_helpers import list_owners
from tests.pool.test_checkpoint import MEMORY_BYTES, model, remove_weight_files  # noqa: F401

USER_COUNT = 30
RULE = "Rule {0}: the drawings of project {0} are checked on Fridays and filed on shelf {0}. "
SYSTEM_MESSAGE = {"role": "system", "content": "".join(map(RULE.format, range(10, 62)))}
SAMPLING = {"seed": 1, "temperature": 1.0, "max_tokens": 24}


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


def measure_users(client, first_messages):
    def measure_user(index):
        question = {"role": "user", "content": f"Where are the drawings of project {index}?"}
        return send_chat(client, [*first_messages, question])[0]

    with ThreadPoolExecutor(USER_COUNT) as executor:
        return statistics.median(executor.map(measure_user, range(USER_COUNT)))


def kill_largest_owner(pool):
    pool.wait_until(lambda: not pool.get_status().pipelines[0].pending_layer_count, "the standbys")
    victim = max(pool.get_status().pipelines[0].stages, key=lambda stage: len(stage.layers)).node
    pool.kill_host(victim)
    return victim


@pytest.mark.timeout(1800)
@pytest.mark.parametrize("prefix_reuse", [True, False])
def test_first_token_times(start_pool, model, prefix_reuse):  # noqa: F811
    workers = [WorkerSpec(f"desk-{i}", MEMORY_BYTES) for i in range(3)]
    options = PoolOptions(pipeline_count=1, prefix_reuse=prefix_reuse)
    pool = start_pool(workers, model.path, options=options)
    url, messages = f"{pool.urls[0]}/v1", [SYSTEM_MESSAGE]
    with openai.OpenAI(base_url=url, api_key=pool.api_key, max_retries=0) as client:
        print(f"\n{USER_COUNT} users, no system prompt: {measure_users(client, []):.2f} s")
        if prefix_reuse:
            new_message = {"role": "system", "content": "Be brief. " + SYSTEM_MESSAGE["content"]}
            for state in ("new", "cached"):
                median_s = measure_users(client, [new_message])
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
    prompt = model.tokenizer.encode_chat(messages[:-1])
    assert [token_ids] == generate_reference(model.path, [{"prompt": prompt, **SAMPLING}])
