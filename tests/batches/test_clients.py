import asyncio
import json
import signal
import subprocess
import sys
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from layerpool.cli import batch_client
from tests.batches.client import check_answers, create_line, create_lines, encode_lines
from tests.gateway.test_third_party_clients import run_node_script

pytestmark = pytest.mark.multiprocess


def parse_results(text):
    return {result["custom_id"]: result for result in map(json.loads, text.splitlines())}


async def start_command(user, *arguments):
    urls = "--url", "http://127.0.0.1:1", "--url", user.gateway.url
    command = sys.executable, "-m", "layerpool", "batch", *arguments, *urls, "--key", user.secret
    return await asyncio.create_subprocess_exec(
        *command,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),  # ignored in a shell's job
    )


async def run_command(user, *arguments):
    process = await start_command(user, *arguments)
    return (await process.communicate())[0].decode(), process.returncode


async def test_the_package_for_node_runs_a_batch(user, tmp_path):
    (path := tmp_path / "night.jsonl").write_bytes(encode_lines(create_lines(3)))
    script = "../batches/openai_batch.cjs"
    output = await asyncio.to_thread(
        run_node_script, script, f"{user.gateway.url}/v1", user.secret, path
    )
    answers = parse_results(output)
    assert len(answers) == 3
    check_answers(answers, 5)
    assert not (await user.sdk.files.list()).data


async def test_an_interrupted_command_attaches_again(user, gateway, tmp_path):
    lines = [*create_lines(3), create_line(3, top_p=7)]
    (path := tmp_path / "night.jsonl").write_bytes(encode_lines(lines))
    gateway.backend.token_limit = 0
    process = await start_command(user, "run", path)
    assert (await process.stdout.readline()).startswith(b"Submitted batch_")
    process.send_signal(signal.SIGINT)
    assert b"Traceback" not in (await process.communicate())[0]
    gateway.backend.token_limit = 5

    output, exit_code = await run_command(user, "run", path)
    [batch] = (await user.sdk.batches.list()).data
    assert exit_code == 1
    assert f"Attached to {batch.id}" in output
    assert "night.errors.jsonl" in output
    answers = parse_results((tmp_path / "night.output.jsonl").read_text())
    assert len(answers) == 3
    check_answers(answers, 5)
    assert list(parse_results((tmp_path / "night.errors.jsonl").read_text())) == ["r3"]
    assert "completed: 3 of 4 done, 1 failed" in (await run_command(user, "list"))[0]


async def test_the_command_writes_partial_results(user, gateway, tmp_path):
    lines = [*create_lines(3), create_line(3, max_tokens=9), create_line(4, top_p=7)]
    (path := tmp_path / "night.jsonl").write_bytes(encode_lines(lines))
    partial_path = tmp_path / "night.output.partial.jsonl"
    gateway.backend.token_limit = 5
    assert (await run_command(user, "run", path, "--no-wait"))[1] == 0
    [batch] = (await user.sdk.batches.list()).data
    await user.wait_for_batch(batch, lambda x: x.request_counts.completed == 3)
    output, exit_code = await run_command(user, "run", path, "--no-wait")
    assert (exit_code, "3 of 5 done, 1 failed" in output) == (0, True)
    assert sorted(parse_results(partial_path.read_text())) == ["r0", "r1", "r2"]
    assert list(parse_results((tmp_path / "night.errors.partial.jsonl").read_text())) == ["r4"]

    partial_path.unlink()
    process = await start_command(user, "run", path)
    async with asyncio.timeout(60):
        while not partial_path.exists():
            await asyncio.sleep(0.05)
    assert not (tmp_path / "night.output.jsonl").exists()
    gateway.backend.token_limit = 9
    await process.communicate()
    assert len(parse_results((tmp_path / "night.output.jsonl").read_text())) == 4
    assert not list(tmp_path.glob("*partial*"))


async def test_a_retry_adds_only_the_missing_answers(user, tmp_path):
    lines = [create_line(i, top_p=7 if i % 2 else 1) for i in range(4)]
    (path := tmp_path / "night.jsonl").write_bytes(encode_lines(lines))
    assert "needs the input and an earlier" in (await run_command(user, "run", path, "--retry"))[0]
    assert (await run_command(user, "run", path))[1] == 1
    path.write_bytes(encode_lines(create_lines(4)).decode().encode("utf-16"))
    for expected in "Added 2 of 2 answers", "has an answer for each line":
        output, exit_code = await run_command(user, "run", path, "--retry")
        assert (exit_code, expected in output) == (0, True)
    text = (tmp_path / "night.output.jsonl").read_text()
    check_answers(answers := parse_results(text), 5)
    assert {name: x["line"] for name, x in answers.items()} == {f"r{i}": i + 1 for i in range(4)}
    assert (text.count("\n"), (tmp_path / "night.errors.jsonl").read_text()) == (4, "")
    assert (await user.key.read_usage(user.gateway))[0] == 4


async def test_a_rerun_keeps_the_answers_of_a_retry(user, gateway, tmp_path):
    lines = [*create_lines(2), create_line(2, max_tokens=9)]
    (path := tmp_path / "night.jsonl").write_bytes(encode_lines(lines))
    gateway.backend.token_limit = 5
    await run_command(user, "run", path, "--no-wait")
    [batch] = (await user.sdk.batches.list()).data
    await user.wait_for_batch(batch, lambda x: x.request_counts.completed == 2)
    await user.sdk.batches.cancel(batch.id)
    assert (await run_command(user, "run", path))[1] == 1
    gateway.backend.token_limit = 9
    assert (await run_command(user, "run", path, "--retry"))[1] == 0
    expected_text = (output_path := tmp_path / "night.output.jsonl").read_text()
    assert len(parse_results(expected_text)) == 3
    for arguments in ("run", path), ("attach", batch.id, "--output", output_path):
        output, exit_code = await run_command(user, *arguments)
        assert (exit_code, "3 of 3 answers" in output) == (0, True)
        assert output_path.read_text() == expected_text
    assert (tmp_path / "night.errors.jsonl").read_text() == ""


async def test_a_retry_refuses_the_answers_to_other_prompts(user, tmp_path):
    path = tmp_path / "night.jsonl"
    batch, output_path = await user.create_batch(create_lines(2)), tmp_path / "night.output.jsonl"
    assert (await run_command(user, "attach", batch.id, "--output", output_path))[1] == 0
    path.write_bytes(encode_lines([create_line(i, max_tokens=4) for i in range(3)]))
    assert "Added 1 of 1" in (await run_command(user, "run", path, "--retry"))[0]
    path.write_bytes(encode_lines([*create_lines(2), create_line(2, prompt="other")]))
    output, exit_code = await run_command(user, "run", path, "--retry")
    assert (exit_code, "another prompt for the custom_id 'r2'" in output) == (1, True)


async def test_answers_to_other_prompts_hide_no_error(user, tmp_path):
    (path := tmp_path / "night.jsonl").write_bytes(encode_lines(create_lines(2, top_p=7)))
    assert (await run_command(user, "run", path))[1] == 1
    [failed_batch] = (await user.sdk.batches.list()).data
    batch = await user.create_batch(create_lines(2, prompt="other"))
    output_option = "--output", tmp_path / "night.output.jsonl"
    assert (await run_command(user, "attach", batch.id, *output_option))[1] == 0
    for arguments, expected in [
        (("run", path), "answers another prompt"),
        (("attach", failed_batch.id, *output_option), "2 requests have no answer"),
    ]:
        output, exit_code = await run_command(user, *arguments)
        assert (exit_code, expected in output) == (1, True)


async def test_a_stalled_upload_moves_to_the_next_url(user, tmp_path, monkeypatch):
    async def list_batches(request):
        return web.json_response({"data": [], "has_more": False})

    async def ignore_body(request):
        await is_finished.wait()
        return web.Response()

    is_finished, app = asyncio.Event(), web.Application()
    app.add_routes([web.get("/v1/batches", list_batches), web.post("/v1/files", ignore_body)])
    (path := tmp_path / "night.jsonl").write_bytes(encode_lines(create_lines(20, user="a" * 2**20)))
    monkeypatch.setattr(batch_client, "READ_TIMEOUT_S", 8)
    async with TestServer(app) as server, asyncio.timeout(120):
        pool = SimpleNamespace(
            urls=[f"http://127.0.0.1:{server.port}", user.gateway.url], key=user.secret
        )
        async with batch_client.open_batch_client(pool) as client:
            batch, _ = await client.submit_file(path, "1d", False, False, lambda: None)
        is_finished.set()
    assert batch["request_counts"]["total"] == 20


async def test_another_input_replaces_no_output(user, tmp_path):
    paths = [tmp_path / name for name in ("night.00", "night.01", "night.00.jsonl")]
    for line_count, path in enumerate(paths, 1):
        path.write_bytes(encode_lines(create_lines(line_count)))
    assert [(await run_command(user, "run", path))[1] for path in paths[:2]] == [0, 0]
    assert len(parse_results((tmp_path / "night.01.output.jsonl").read_text())) == 2
    expected_text = (output_path := tmp_path / "night.00.output.jsonl").read_text()

    output, exit_code = await run_command(user, "run", paths[2])
    assert (exit_code, "night.00.output.jsonl is not empty" in output) == (1, True)
    second_batch, _ = (await user.sdk.batches.list()).data
    output, exit_code = await run_command(user, "attach", second_batch.id, "-o", output_path)
    assert (exit_code, "another batch's answer for the custom_id 'r0'" in output) == (1, True)
    assert output_path.read_text() == expected_text

    assert (await run_command(user, "run", paths[2], "--new"))[1] == 0
    assert len(parse_results(output_path.read_text())) == 3
    assert (tmp_path / "night.00.output.1.jsonl").read_text() == expected_text


async def test_the_command_leaves_no_unused_file(user, gateway, tmp_path):
    (path := tmp_path / "night.jsonl").write_bytes(encode_lines(create_lines(2)))
    assert "completion_window" in (await run_command(user, "run", path, "--window", "1w"))[0]
    assert (await run_command(user, "run", path))[1] == 0
    [batch] = (await user.sdk.batches.list()).data
    assert [file.id for file in (await user.sdk.files.list()).data] == [batch.output_file_id]
    assert (await run_command(user, "delete", batch.id))[1] == 0
    assert not (await user.sdk.files.list()).data

    gateway.backend.token_limit = 0
    (tmp_path / "night.output.jsonl").unlink()
    assert "Submitted" in (await run_command(user, "run", path, "--no-wait"))[0]
    output, exit_code = await run_command(
        user, "delete", (await user.sdk.batches.list()).data[0].id
    )
    assert (exit_code, "cancel it first" in output) == (1, True)


async def test_the_command_names_a_bad_line(user, tmp_path):
    (path := tmp_path / "night.jsonl").write_bytes(encode_lines(create_lines(2)) + b"{")
    output, exit_code = await run_command(user, "run", path)
    assert (exit_code, output.startswith("error: file: line 3: ")) == (1, True)
    assert not list(tmp_path.glob("night.*.jsonl*"))


async def test_the_timeout_of_an_upload_grows_with_its_size(tmp_path):
    """Behind a proxy, the pool stores a file after the client has sent all of it."""
    (path := tmp_path / "night.jsonl").write_bytes(bytes(10**7))
    client = batch_client.BatchClient(Mock(urls=["url"]), None)
    client._list_batches = AsyncMock(return_value=[])
    client._fetch_json = AsyncMock(return_value={"id": "1", "endpoint": ""})
    await client.submit_file(path, "24h", True, False, Mock())
    timeout = client._fetch_json.call_args_list[0].kwargs["timeout"]
    assert timeout.sock_read == batch_client.READ_TIMEOUT_S + 20
