"""A restore under a running batch changes no prompt and no token, and charges each line once."""

import json

import openai
import pytest

from layerpool.models.reference import verify_streams
from tests.batches.client import create_line, encode_lines
from tests.coordinator.command_pool import CommandPool
from tests.coordinator.test_model_change import create_model
from tests.coordinator.test_store_space import start_pool
from tests.upgrade.stored_pool import read_batch

pytestmark = pytest.mark.multiprocess

LINE_COUNT = 100
SAMPLING = {"temperature": 1.0, "ignore_eos": True, "max_tokens": 60}
# The time is in the first cache block, which all lines share.
TEMPLATE = "{{ strftime_now('%H:%M:%S') }}" + "." * 64 + "{{ messages[0].content }}"


def get_tokens(result):
    body = result["response"]["body"]
    return body["prompt_token_ids"], body["choices"][0]["token_ids"]


def test_restore_under_a_running_batch(tmp_path):
    """The worker keeps the cache of the lines that the restored store has not admitted."""
    with CommandPool(tmp_path) as pool:
        model_path = create_model(pool, "model", 2)
        (model_path / "chat_template.jinja").write_text(TEMPLATE)
        admin_key = start_pool(pool, model_path, 1)["admin_key"]
        settings = {"name": "night", "max_concurrent_requests": 2}
        with pool.open_request("/admin/keys", admin_key, settings) as response:
            key = json.load(response)
        lines = [
            create_line(
                index,
                "/v1/chat/completions",
                messages=[{"role": "user", "content": f"mail {index}"}],
                return_token_ids=True,
                **SAMPLING,
            )
            for index in range(LINE_COUNT)
        ]
        base_url = f"http://{pool.host}:{pool.get_port(0) + 4}/v1"
        with openai.OpenAI(base_url=base_url, api_key=key["key"]) as sdk:
            file = sdk.files.create(file=encode_lines(lines), purpose="batch")
            batch = sdk.batches.create(
                input_file_id=file.id, endpoint=lines[0]["url"], completion_window="24h"
            )

            def count_answers():
                return sdk.batches.retrieve(batch.id).request_counts.completed

            def run_worker_command(name):
                pool.run_command(name, "--data-directory", tmp_path / "desk")

            pool.wait_until(count_answers)
            run_worker_command("pause")
            pool.run_command("backup", tmp_path / "backup", "--data-directory", tmp_path / "c0")
            saved_count = count_answers()
            run_worker_command("resume")
            pool.wait_until(lambda: count_answers() > saved_count + 4)
            file_id = sdk.batches.retrieve(batch.id).partial_output_file_id
            earlier_results = list(map(json.loads, sdk.files.content(file_id).text.splitlines()))
        pool.kill_nodes("c0")
        assert len(earlier_results) < LINE_COUNT

        (tmp_path / "c0").rename(tmp_path / "lost")
        options = "--replace", "--data-directory", tmp_path / "c0"
        pool.run_command("restore", tmp_path / "backup", *options)
        pool.start_coordinator(0, model_path)
        pool.wait_for_status(admin_key)
        ended = read_batch(pool, key["key"], batch.id)
        rows = pool.send_request("/admin/keys", admin_key)["keys"]

    results = {result["custom_id"]: result for result in ended["output"]}
    assert (len(ended["output"]), len(results), ended["error"]) == (LINE_COUNT, LINE_COUNT, [])
    for result in earlier_results:
        assert get_tokens(results[result["custom_id"]]) == get_tokens(result)
    streams = [
        dict(zip(("prompt", "token_ids"), get_tokens(result), strict=True))
        | {"seed": result["response"]["body"]["seed"], **SAMPLING}
        for result in results.values()
    ]
    assert verify_streams(model_path, streams, 1) == [None] * LINE_COUNT
    [row] = [row for row in rows if row["id"] == key["id"]]
    expected_count = LINE_COUNT * SAMPLING["max_tokens"]
    assert (row["request_count"], row["completion_token_count"]) == (LINE_COUNT, expected_count)
