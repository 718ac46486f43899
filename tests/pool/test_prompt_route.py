"""Prompts on a second route of real processes."""

from concurrent.futures import ThreadPoolExecutor

import openai

from layerpool.models.reference import generate_reference
from layerpool.testbed.options import PoolOptions
from tests.desktop.pool_helpers import get_node


def test_tokens_are_exact_across_the_handover_and_a_crash_on_the_prompt_route(
    start_pool, tiny_model_path
):
    pool = start_pool(workers=4, options=PoolOptions(pipeline_count=1))
    requests = [
        {"prompt": [seed + 10, *range(10, 210)] * 5, "seed": seed, "max_tokens": 8}
        for seed in range(24)
    ]
    expected = generate_reference(tiny_model_path, [r | {"ignore_eos": True} for r in requests])

    prompt_bytes = len(requests[0]["prompt"]) * pool.model.manifest.cache_bytes_per_token
    victims = []

    def find_prompt_node_that_has_computed():
        status = pool.get_status()
        victims[:] = [
            stage.node
            for stage in status.pipelines[0].prompt_stages
            if get_node(status, stage.node).statistics["cache_bytes_sent"] > 4 * prompt_bytes
        ]
        return victims

    def complete_prompt(request):
        options = {"ignore_eos": True, "return_token_ids": True}
        answer = client.completions.create(model=model_name, extra_body=options, **request)
        return answer.choices[0].token_ids

    pool.wait_until(lambda: pool.get_status().pipelines[0].prompt_stages, "a prompt route")
    with (
        openai.OpenAI(base_url=f"{pool.urls[0]}/v1", api_key=pool.api_key) as client,
        ThreadPoolExecutor(len(requests)) as threads,
    ):
        model_name = client.models.list().data[0].id
        answers = threads.map(complete_prompt, requests)
        pool.wait_until(find_prompt_node_that_has_computed, "entries from the prompt route")
        pool.kill_host(victims[0])
        assert list(answers) == expected
