"""Real prompt owners that hold no replica."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import openai
from msgspec.structs import replace

from layerpool.models.reference import generate_reference
from layerpool.testbed.hosts.model_cache import create_synthetic_model
from layerpool.testbed.hosts.spec import WorkerSpec
from tests.conftest import TINY_MODEL
from tests.desktop.pool_helpers import get_node

MODEL = replace(TINY_MODEL, cache_bytes_per_token=2048, max_context_tokens=1024)
REQUEST_COUNT, PROMPT_LENGTH, PROMPT_OWNER_LAYER_COUNT = 24, 800, 4
LAYER_CACHE_BYTES = REQUEST_COUNT * PROMPT_LENGTH * MODEL.cache_bytes_per_token


def test_prompt_owners_stay_small_and_pull_reused_prefixes(start_pool, tmp_path, monkeypatch):
    model_path = tmp_path / "model"
    create_synthetic_model(model_path, MODEL)
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).with_name("fixed_placement")))
    pool = start_pool([WorkerSpec(f"desk-{i}", 10**9) for i in range(3)], model_path)
    prompts = [[seed + 10, *range(10, 209)] * 4 for seed in range(REQUEST_COUNT)]
    continuations = [prompt + list(range(20, 140)) for prompt in prompts[:4]]

    def get_statistics(key):
        status = pool.get_status()
        return [get_node(status, f"desk-{i}").statistics[key] for i in range(3)]

    def complete_prompt(prompt):
        options = {"ignore_eos": True, "return_token_ids": True}
        return client.completions.create(
            model=model_name, prompt=prompt, seed=1, max_tokens=4, extra_body=options
        )

    pool.wait_until(lambda: all(get_statistics("peak_memory_bytes")), "memory reports")
    idle_bytes = get_statistics("peak_memory_bytes")
    with (
        openai.OpenAI(base_url=f"{pool.urls[0]}/v1", api_key=pool.api_key) as client,
        ThreadPoolExecutor(8) as threads,
    ):
        model_name = client.models.list().data[0].id
        answers = list(threads.map(complete_prompt, prompts))
        answers += threads.map(complete_prompt, continuations)

    requests = [
        {"prompt": prompt, "seed": 1, "max_tokens": 4, "ignore_eos": True}
        for prompt in prompts + continuations
    ]
    assert [a.choices[0].token_ids for a in answers] == generate_reference(model_path, requests)
    cached_counts = [a.usage.prompt_tokens_details.cached_tokens for a in answers[REQUEST_COUNT:]]
    assert cached_counts == [PROMPT_LENGTH] * len(continuations)
    prefix_bytes = len(continuations) * PROMPT_LENGTH * MODEL.cache_bytes_per_token
    pool.wait_until(
        lambda: get_statistics("cache_bytes_sent")[0] >= MODEL.layer_count * prefix_bytes,
        "a report of the pulled prefixes",
    )
    sent_bytes = get_statistics("cache_bytes_sent")
    assert sent_bytes[0] < MODEL.layer_count * LAYER_CACHE_BYTES / 2
    assert min(sent_bytes[1:]) >= PROMPT_OWNER_LAYER_COUNT * LAYER_CACHE_BYTES / 2
    peak_bytes = get_statistics("peak_memory_bytes")
    decode_growth, *prompt_growths = (a - b for a, b in zip(peak_bytes, idle_bytes, strict=True))
    assert decode_growth > MODEL.layer_count * LAYER_CACHE_BYTES * 0.8
    assert max(prompt_growths) < PROMPT_OWNER_LAYER_COUNT * LAYER_CACHE_BYTES / 2
