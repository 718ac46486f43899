"""The testbed's commands, with real pools."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import time

import psutil
import pytest

from layerpool.client import AsyncClient
from layerpool.models.reference import generate_reference
from layerpool.testbed.bench import run_bench
from layerpool.testbed.demo import DEMO_SCENARIO
from layerpool.testbed.hosts.network import PORT_BLOCK_SIZE
from layerpool.testbed.load.warm_up import RunOptions
from layerpool.testbed.options import PoolOptions
from layerpool.testbed.reports.records import StreamRecord, read_lines, write_lines
from tests.coordinator.command_pool import find_free_ports

pytestmark = pytest.mark.multiprocess

LAYERPOOL = [sys.executable, "-m", "layerpool"]
REQUEST = {"prompt": [1, 2, 3], "seed": 7, "max_tokens": 8, "temperature": 1, "ignore_eos": True}
UP_SCRIPT = """
from layerpool.cli.main import main
from layerpool.testbed import up
from layerpool.testbed.hosts import network
assert up.DEFAULT_HTTP_PORT and network._PORT_RANGE
up.DEFAULT_HTTP_PORT, *network._PORT_RANGE = {ports}
main()
"""


@pytest.fixture(autouse=True)
def use_private_cache(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))


async def generate_tokens(urls, api_key, model):
    body = {**REQUEST, "model": model, "return_token_ids": True}
    async with AsyncClient(urls, api_key) as client:
        chunks = [chunk async for chunk in client.stream_completion(body)]
    return [token_id for chunk in chunks for token_id in chunk["choices"][0]["token_ids"]]


@contextlib.contextmanager
def run_up(state_directory):
    """Its saved ports must still be free at a restart, so no other test's pool may draw them."""
    command = LAYERPOOL
    if not state_directory.exists():
        first_ports = [find_free_ports(3 * PORT_BLOCK_SIZE) for _ in range(2)]
        ports = [port + index * PORT_BLOCK_SIZE for port in first_ports for index in range(3)]
        command = [sys.executable, "-c", UP_SCRIPT.format(ports=ports)]
    command = [*command, "up", "--worker-count", "2", "--state-directory", state_directory]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout.readline().startswith("Serving")
            yield json.loads((state_directory / "cluster.json").read_text())
        finally:
            process.terminate()
        assert process.wait() == 0


async def test_up_survives_a_killed_worker_and_keeps_its_state(tmp_path):
    with run_up(tmp_path / "state") as first:
        url = first["coordinators"]["coordinator-0"]["url"]
        expected = generate_reference(first["model_path"], [REQUEST])[0]
        assert await generate_tokens(url, first["api_key"], first["model"]) == expected
        os.kill(first["workers"]["desk-02"]["pid"], signal.SIGKILL)
        while psutil.pid_exists(first["workers"]["desk-02"]["pid"]):
            time.sleep(0.1)
        assert psutil.pid_exists(first["workers"]["desk-01"]["pid"])
    hosts = [*first["coordinators"].values(), *first["workers"].values()]
    assert not any(psutil.pid_exists(host["pid"]) for host in hosts)
    for deleted_workers in ([], first["workers"].values()):  # then none can confirm the store
        for worker in deleted_workers:
            shutil.rmtree(worker["data_directory"])
        with run_up(tmp_path / "state"):
            assert await generate_tokens(url, first["api_key"], first["model"]) == expected


async def test_local_pool_fixture_serves_reference_tokens(local_pool, tiny_model_path):
    tokens = await generate_tokens(local_pool.urls, local_pool.api_key, "synthetic")
    assert tokens == generate_reference(tiny_model_path, [REQUEST])[0]


def test_bench_records_an_open_loop_and_verify_detects_corrupted_records(tmp_path):
    scenario = DEMO_SCENARIO.replace("duration_s = 25", "duration_s = 7")
    scenario = scenario.replace("concurrency = 24", "requests_per_hour = 2000")
    scenario = scenario.replace(
        "events = [", 'events = [{ at_s = 1, action = "burst", request_count = 3 }, '
    )
    (tmp_path / "scenario.toml").write_text(scenario, "utf-8-sig")
    directory = tmp_path / "run"
    run_bench(
        tmp_path / "scenario.toml",
        directory,
        PoolOptions(use_namespaces=False),
        RunOptions(calibration_s=2, settling_s=1),
    )
    events = [json.loads(line) for line in (directory / "events.jsonl").read_text().splitlines()]
    assert [event["action"] for event in events] == ["burst", "throttle"]
    assert events[1]["speed_factors"] == {events[1]["hosts"][0]: 0.15}
    assert (directory / "timeline.png").read_bytes().startswith(b"\x89PNG")
    assert not list((tmp_path / "cache").glob("**/run-*"))
    streams = read_lines(directory / "streams.jsonl", StreamRecord)
    assert sum(stream.kind == "burst" for stream in streams) == 3

    def run_verify():
        write_lines(directory / "streams.jsonl", streams)
        return subprocess.run([*LAYERPOOL, "verify", directory], capture_output=True, text=True)

    assert run_verify().returncode == 0
    stream = next(stream for stream in streams if len(stream.token_ids) > 2)
    stream.token_ids[1] ^= 1
    stream.token_indexes[2] = 1
    stream.outcome = "lost"
    result = run_verify()
    assert result.returncode == 1
    for problem in ("have a wrong token", "skip, repeat or lack a token", "were lost"):
        assert f"1 streams {problem}" in result.stderr
