"""Conversations on a pool of real processes."""

import openai

from layerpool.models.reference import generate_reference
from layerpool.testbed.admin import AdminClient
from tests.desktop.pool_helpers import list_owners


def complete_prompt(pool, api_key, prompt):
    """Check the output against the reference. Returns it, and the count of cached tokens."""
    request = {"prompt": prompt, "seed": 5, "temperature": 1.0, "max_tokens": 30}
    with openai.OpenAI(base_url=f"{pool.urls[0]}/v1", api_key=api_key) as client:
        completion = client.completions.create(
            model=client.models.list().data[0].id,
            extra_body={"ignore_eos": True, "return_token_ids": True},
            **request,
        )
    token_ids = completion.choices[0].token_ids
    assert [token_ids] == generate_reference(pool.model.path, [request | {"ignore_eos": True}])
    return token_ids, completion.usage.prompt_tokens_details.cached_tokens


def has_copied_entries(pool, entry_count):
    """A standby that lacks up to 256 entries is not pending, so the sent bytes count too."""
    status, manifest = pool.get_status(), pool.model.manifest
    sent_bytes = sum(node.statistics.get("cache_bytes_sent", 0) for node in status.nodes)
    expected_bytes = entry_count * manifest.layer_count * manifest.cache_bytes_per_token
    return not status.pipelines[0].pending_layer_count and sent_bytes >= expected_bytes


def test_history_is_reused_by_its_key_only_and_survives_a_crash(start_pool):
    pool = start_pool(workers=3)
    history, cached_counts = list(range(3, 103)), []
    for turn in range(3):
        if turn == 2:
            pool.wait_until(lambda: has_copied_entries(pool, 160), "copies")
            victim = list_owners(pool.get_status())[0]
            pool.kill_host(victim)
            pool.wait_until(lambda: victim not in list_owners(pool.get_status()), "failover")  # noqa: B023
        token_ids, cached_count = complete_prompt(pool, pool.api_key, history)
        history += [*token_ids, *range(20, 40)]
        cached_counts.append(cached_count)
    # The last block of the second turn may not have reached the standby before the crash.
    assert cached_counts in ([0, 128, 160], [0, 128, 128])
    other_key = AdminClient(pool.urls, pool.admin_key).create_key("other")
    assert complete_prompt(pool, other_key, history)[1] == 0
