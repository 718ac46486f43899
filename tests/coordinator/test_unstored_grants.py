"""A real coordinator whose SQLite store refuses all writes until its crash."""

import itertools

import pytest

from layerpool.coordinator.state import SQLITE_FILE_NAME
from layerpool.gateway.requests.unstored_grants import UNSTORED_GRANTS_FILE_NAME
from layerpool.protocol.ledger import GRANT_TOKEN_COUNT
from tests.coordinator.command_pool import CommandPool, read_events
from tests.coordinator.test_model_change import BODY, create_model
from tests.coordinator.test_model_fence import start_first_nodes

pytestmark = pytest.mark.multiprocess

TOKEN_COUNT = 4 * GRANT_TOKEN_COUNT


def test_tokens_sent_without_the_store_count_after_a_crash(tmp_path):
    def read_output_count():
        rows = pool.send_request("/admin/keys", access["admin_key"])["keys"]
        return sum(row["completion_token_count"] for row in rows)

    with CommandPool(tmp_path) as pool:
        model_path = create_model(pool, "model", 2, "--batch-cost-ms", 2)
        access = start_first_nodes(pool, model_path)
        first_count, store_path = read_output_count(), tmp_path / "c0" / SQLITE_FILE_NAME
        body = BODY | {"max_tokens": TOKEN_COUNT}
        with pool.open_request("/v1/completions", access["api_key"], body) as response:
            store_path.rename(tmp_path / "moved")
            assert len(list(itertools.islice(read_events(response), TOKEN_COUNT))) == TOKEN_COUNT
            pool.kill_nodes("c0")
        assert (tmp_path / "c0" / UNSTORED_GRANTS_FILE_NAME).exists()
        (tmp_path / "moved").rename(store_path)
        pool.start_coordinator(0, model_path)
        pool.wait_for_status(access["admin_key"])
        pool.wait_until(lambda: read_output_count() == first_count + TOKEN_COUNT)
