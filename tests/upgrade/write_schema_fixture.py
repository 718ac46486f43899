"""Writes fixtures/VERSION-schemas.tar.xz with an installed release. From the repository's root:

RELEASE/.venv/bin/python -m tests.upgrade.write_schema_fixture
"""

import itertools
import json
import sys
import tempfile
from pathlib import Path

from layerpool import __version__
from tests.coordinator.command_pool import CommandPool, read_events
from tests.upgrade.write_fixtures import FIXTURE_DIRECTORY, HOST, MAIN_SCRIPT, write_archive

SCHEMA = {
    "type": "object",
    "properties": {
        "name": {"type": "string", "minLength": 150, "maxLength": 160},
        "due": {"type": "string", "format": "date"},
        "id": {"const": 2**53 + 1},  # 0.2.0 rounds it, and that answer must not change either
    },
    "required": ["name", "due", "id"],
    "additionalProperties": False,
}
CONSTRAINTS = {
    "object": {"response_format": {"type": "json_object"}},
    "call": {
        "tools": [{"type": "function", "function": {"name": "add", "parameters": SCHEMA}}],
        "tool_choice": "required",
        "parallel_tool_calls": False,
    },
    "schema": {"response_format": {"type": "json_schema", "json_schema": {"schema": SCHEMA}}},
}


def record_streams(pool):
    """The stream `unfinished` is cut off before its first checkpoint."""
    pool.run_command(
        "model",
        "create",
        pool.directory / "model",
        "--layer-count",
        2,
        "--layer-weight-bytes",
        4096,
    )
    pool.start_coordinator(0, pool.directory / "model")
    pool.wait_for_log("c0", "Serving at")
    access = pool.read_access()
    pool.start_worker("desk-0", "--name", "desk-0", "--join", access["worker_token"])
    pool.wait_for_status(access["admin_key"])
    streams = {}
    for name, constraint in CONSTRAINTS.items():
        body = {"messages": [{"role": "user", "content": "Hi"}], "seed": 7, "max_tokens": 800}
        body |= constraint | {"stream": True, "return_token_ids": True}
        with pool.open_request("/v1/chat/completions", access["api_key"], body) as response:
            choices = [choice for event in read_events(response) for choice in event["choices"]]
            streams[name] = {"id": response.headers["X-Request-Id"], "choices": choices}
    with pool.open_request("/v1/chat/completions", access["api_key"], body) as response:
        streams["unfinished"] = streams["schema"] | {"id": response.headers["X-Request-Id"]}
        assert len([*itertools.islice(read_events(response), 20)]) == 20
        pool.kill_nodes("desk-0", "c0")
    return {"streams": streams, "access": access, "host": HOST, "ports": [pool.get_port(0)]}


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        with CommandPool(directory, (sys.executable, "-c", MAIN_SCRIPT), HOST) as pool:
            (directory / "expected.json").write_text(json.dumps(record_streams(pool)))
        write_archive(directory, FIXTURE_DIRECTORY / f"{__version__}-schemas.tar.xz")
