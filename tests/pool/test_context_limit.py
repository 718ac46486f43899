"""A pool whose memory holds less than the model's context."""

import openai
import pytest

from layerpool.models.reference import generate_reference
from layerpool.settings import RUNTIME_ALLOWANCE_BYTES
from tests.conftest import TINY_MODEL
from tests.desktop.test_pool_limits import run_pool_limits

MAX_TOKEN_COUNT = 3200


def complete_prompt(pool, token_count, max_tokens=1):
    with openai.OpenAI(
        base_url=f"{pool.urls[0]}/v1", api_key=pool.api_key, max_retries=0
    ) as client:
        answer = client.completions.create(
            model=pool.model.manifest.name,
            prompt=[10] * token_count,
            max_tokens=max_tokens,
            seed=1,
            extra_body={"ignore_eos": True, "return_token_ids": True},
        )
    return answer.choices[0].token_ids


def wait_for_limit(pool, token_count):
    def has_limit():
        return pool.get_status().pipelines[0].load.max_prompt_token_count == token_count

    pool.wait_until(has_limit, f"a limit of {token_count} tokens")


def get_refusal(pool, token_count, error_type):
    """Retry for as long as the gateway lacks the leader's newest report."""
    errors = []

    def is_refused():
        try:
            complete_prompt(pool, token_count)
        except openai.APIStatusError as error:
            errors.append(error)
        return errors and isinstance(errors[-1], error_type) and "prompt has" in errors[-1].message

    pool.wait_until(is_refused, "the refusal")
    return errors[-1]


@pytest.fixture
def small_pool(start_pool):
    pool = start_pool(workers=2)
    pool.drain_host("desk-1")
    manifest = pool.model.manifest
    cache_bytes = TINY_MODEL.layer_count * MAX_TOKEN_COUNT * manifest.cache_bytes_per_token
    pool.limit_memory("desk-0", RUNTIME_ALLOWANCE_BYTES + manifest.weight_bytes + cache_bytes)
    wait_for_limit(pool, MAX_TOKEN_COUNT)
    return pool


def test_oversized_prompt_is_refused_before_its_admission(small_pool, tmp_path):
    pool = small_pool
    error = get_refusal(pool, MAX_TOKEN_COUNT + 1, openai.InternalServerError)
    assert (error.status_code, error.code) == (503, "pool_unavailable")
    assert "desk-1 is drained" in error.message

    pool.limit_memory("desk-1", RUNTIME_ALLOWANCE_BYTES + 1000)
    pool.drain_host("desk-1", False)
    pool.wait_until(
        lambda: (
            "for now" in get_refusal(pool, MAX_TOKEN_COUNT + 1, openai.InternalServerError).message
        ),
        "a 503 for the temporary caps",
    )

    # Under this lasting cap, both desktops together hold what desk-0 alone did.
    [node] = [node for node in pool.get_status().nodes if node.name == "desk-0"]
    memory_bytes = (node.memory_limit_bytes + RUNTIME_ALLOWANCE_BYTES) // 2
    (path := tmp_path / "limits.toml").write_text(f"memory_gb = {memory_bytes / 1e9}")
    pool.limit_memory("desk-1", None)
    run_pool_limits(pool, path)
    error = get_refusal(pool, MAX_TOKEN_COUNT + 1, openai.BadRequestError)
    assert error.code == "context_length_exceeded"
    assert "has 3201 tokens, but the pool's memory holds the cache of 3200" in error.message

    request = {"prompt": [10] * MAX_TOKEN_COUNT, "max_tokens": 1, "seed": 1, "ignore_eos": True}
    assert [complete_prompt(pool, MAX_TOKEN_COUNT)] == generate_reference(
        pool.model.path, [request]
    )
