"""The usage of a stream whose coordinator is killed just before a model change."""

import itertools
import time

import pytest

from tests.coordinator.command_pool import CommandPool, read_events
from tests.coordinator.test_model_change import BODY, check_served_model, create_model
from tests.coordinator.test_model_fence import start_first_nodes

pytestmark = pytest.mark.multiprocess

SENT_TOKEN_COUNT = 50
USAGE_TIMEOUT_S = 5


def test_sent_tokens_count_after_a_crash_and_a_model_change(tmp_path):
    with CommandPool(tmp_path) as pool:
        first, second = create_model(pool, "first", 2), create_model(pool, "second", 3)
        access = start_first_nodes(pool, first)
        key = pool.send_request("/admin/keys", access["admin_key"], {"name": "user"})
        with pool.open_request("/v1/completions", key["key"], BODY | {"max_tokens": 8000}) as body:
            events = list(itertools.islice(read_events(body), SENT_TOKEN_COUNT))
            pool.kill_nodes("c0")
        sent_count = sum(len(event["choices"][0]["token_ids"]) for event in events)
        pool.run_command("change-model", second, "--data-directory", tmp_path / "c0")
        pool.start_coordinator(0, first)
        check_served_model(pool, access, second)
        time.sleep(USAGE_TIMEOUT_S)
        rows = pool.send_request("/admin/keys", access["admin_key"])["keys"]
    [row] = [row for row in rows if row["id"] == key["id"]]
    assert row["completion_token_count"] >= sent_count
