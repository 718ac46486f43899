"""Background responses whose only coordinator has a full disk."""

import asyncio
import itertools
import subprocess

import pytest
from layerpool.gateway.requests.sent_counts import SENT_COUNTS_FILE_NAME, SentCountFile

from tests.coordinator.command_pool import read_events
from tests.coordinator.test_disk_failures import fill_disk, mount_disk, pool  # noqa: F401
from tests.coordinator.test_model_change import create_model


@pytest.mark.parametrize("top_logprobs", [0, 1])
def test_cancellation_after_a_kill_keeps_the_tokens_sent_on_a_full_disk(
    pool,  # noqa: F811
    mount_disk,  # noqa: F811
    top_logprobs,
):
    directory, model_path = mount_disk("c0", 30), create_model(pool, "model", 2)
    pool.start_coordinator(0, model_path)
    pool.wait_for_log("c0", "Serving at")
    access = pool.read_access()
    pool.start_worker("desk", "--join", access["worker_token"])
    pool.wait_for_status(access["admin_key"])
    body = {"input": "a", "background": True, "stream": True, "ignore_eos": True}
    body |= {"max_output_tokens": 4000, "top_logprobs": top_logprobs}
    with pool.open_request("/v1/responses", access["api_key"], body) as stream:
        deltas = (event["delta"] for event in read_events(stream) if "token_index" in event)
        fill_disk(directory)
        texts = []
        while (directory / SENT_COUNTS_FILE_NAME).read_text().isspace():
            texts.append(next(deltas))
        texts += itertools.islice(deltas, 500)
        pool.kill_nodes("c0")
    (directory / "filler").unlink()
    pool.start_coordinator(0, model_path)
    pool.wait_for_status(access["admin_key"])
    path = f"/v1/responses/{stream.headers['X-Request-Id']}/cancel"
    response = pool.send_request(path, access["api_key"], {})
    assert response["usage"]["output_tokens"] >= len(texts)
    assert response["output"][0]["content"][0]["text"].startswith("".join(texts))


async def test_counts_of_many_responses_need_no_free_space(mount_disk):  # noqa: F811
    """tmpfs takes no block for a directory entry, unlike ext4, so this limits its inodes too."""
    directory = mount_disk("c0", 2)
    subprocess.run(["mount", "-o", "remount,nr_inodes=64", directory], check=True)
    counts = SentCountFile(directory / SENT_COUNTS_FILE_NAME, requests=None)
    fill_disk(directory)
    request_ids = [f"resp_{index:032x}" for index in range(1000)]
    for token_count in (9, 1000):
        assert all(await asyncio.gather(*(counts.save_count(x, token_count) for x in request_ids)))
        counts = SentCountFile(directory / SENT_COUNTS_FILE_NAME, requests=None)
        assert set(map(counts.get_count, request_ids)) == {token_count}
