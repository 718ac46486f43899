"""Streams whose only coordinator has a full disk."""

import contextlib
import itertools
from http.client import HTTPException

import pytest

from layerpool.protocol.ledger import GRANT_TOKEN_COUNT
from tests.coordinator.command_pool import read_events
from tests.coordinator.conftest import mount_disk  # noqa: F401
from tests.coordinator.test_disk_failures import fill_disk, pool, take_store_reserve  # noqa: F401
from tests.coordinator.test_model_change import create_model


@pytest.mark.parametrize("top_logprobs", [0, 1])
def test_cancellation_after_a_kill_keeps_the_tokens_sent_on_a_full_disk(
    pool,  # noqa: F811
    mount_disk,  # noqa: F811
    top_logprobs,
):
    """An interactive stream continues meanwhile, past several grants that cannot be stored.

    Another program has also taken the space of the store's reserve.
    """
    directory, model_path = mount_disk("c0", 30), create_model(pool, "model", 2)
    pool.start_coordinator(0, model_path)
    pool.wait_for_log("c0", "Serving at")
    access = pool.read_access()
    pool.start_worker("desk", "--join", access["worker_token"])
    pool.wait_for_status(access["admin_key"])
    body = {"input": "a", "stream": True, "ignore_eos": True, "max_output_tokens": 4000}
    background_body = body | {"background": True, "top_logprobs": top_logprobs}
    with (
        pool.open_request("/v1/responses", access["api_key"], background_body) as stream,
        pool.open_request("/v1/responses", access["api_key"], body) as interactive_stream,
    ):
        deltas = (event["delta"] for event in read_events(stream) if "token_index" in event)
        texts = list(itertools.islice(deltas, 20))
        take_store_reserve(directory)
        fill_disk(directory)
        indexes = (event.get("token_index", 0) for event in read_events(interactive_stream))
        while "cannot save requests" not in pool.read_log("c0"):
            next(indexes)
        last_index = next(indexes) + 3 * GRANT_TOKEN_COUNT
        assert any(index >= last_index for index in indexes)
        pool.kill_nodes("c0")
        with contextlib.suppress(OSError, HTTPException):
            for text in deltas:
                texts.append(text)
    (directory / "filler").unlink()
    pool.start_coordinator(0, model_path)
    pool.wait_for_status(access["admin_key"])
    path = f"/v1/responses/{stream.headers['X-Request-Id']}/cancel"
    response = pool.send_request(path, access["api_key"], {})
    assert response["usage"]["output_tokens"] >= len(texts)
    assert response["output"][0]["content"][0]["text"].startswith("".join(texts))


@pytest.mark.parametrize("is_background", [False, True])
def test_tokens_sent_on_a_full_disk_count_after_a_kill(pool, mount_disk, is_background):  # noqa: F811
    directory, model_path = mount_disk("c0", 30), create_model(pool, "model", 2)
    pool.start_coordinator(0, model_path)
    pool.wait_for_log("c0", "Serving at")
    access = pool.read_access()
    pool.start_worker("desk", "--join", access["worker_token"])
    pool.wait_for_status(access["admin_key"])
    token_count = 6 * GRANT_TOKEN_COUNT
    body = {"input": "a", "stream": True, "ignore_eos": True, "max_output_tokens": token_count}
    with pool.open_request(
        "/v1/responses", access["api_key"], body | {"background": is_background}
    ) as stream:
        fill_disk(directory)
        assert sum("token_index" in event for event in read_events(stream)) == token_count
    assert "its disk is full" in pool.read_log("c0")
    pool.send_request("/v1/responses", access["api_key"], {"input": "a"}, expected_status=503)
    pool.kill_nodes("c0")
    (directory / "filler").unlink()
    pool.start_coordinator(0, model_path)
    pool.wait_for_status(access["admin_key"])
    rows = pool.send_request("/admin/keys", access["admin_key"])["keys"]
    assert sum(row["completion_token_count"] for row in rows) == token_count
