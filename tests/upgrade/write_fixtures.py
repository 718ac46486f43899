"""Writes the archives in fixtures/ with an installed release. From the repository's root:

    RELEASE/.venv/bin/python -m tests.upgrade.write_fixtures

Each archive holds the data directories of a pool that was killed under load, its model, a backup,
and expected.json with what the release answered. Its keys protect nothing.
"""

import itertools
import json
import sys
import tarfile
import tempfile
import time
from pathlib import Path

from layerpool import __version__
from tests.coordinator.command_pool import CommandPool, read_events, read_token_ids
from tests.models.llama.checkpoints import DEFAULT_SETTINGS, generate_tensors, write_checkpoint

FIXTURE_DIRECTORY = Path(__file__).with_name("fixtures")
HOST = "127.0.1.10"  # no test listens here, so the stored addresses reach nothing
LONG_TOKEN_COUNT = 400
CHAT_TEMPLATE = "{% for m in messages %}{{ m.role }}: {{ m.content }}</s>{% endfor %}assistant:"

# The only change to the release: certificates last 1,000 years instead of 10.
MAIN_SCRIPT = """
from layerpool.cli.main import main
from layerpool.security import certificates
certificates.NODE_VALIDITY *= 100
main()
"""


def write_llama_checkpoint(directory):
    settings = DEFAULT_SETTINGS | {"intermediate_size": 48, "num_hidden_layers": 4}
    write_checkpoint(directory, settings, generate_tensors(settings))
    words = ("Ġ" + a + b for a, b in itertools.product("abcdefghijklmnop", repeat=2))
    tokens = ["<unk>", "<s>", "</s>", "Ġ", *map(chr, range(33, 127)), *words]
    vocabulary = {token: index for index, token in enumerate(tokens[: settings["vocab_size"]])}
    byte_level = {"type": "ByteLevel", "add_prefix_space": False, "trim_offsets": False}
    flags = dict.fromkeys(["single_word", "lstrip", "rstrip", "normalized"], False)
    tokenizer = {
        "version": "1.0",
        "added_tokens": [
            {"id": i, "content": tokens[i], "special": True} | flags for i in range(3)
        ],
        "pre_tokenizer": byte_level,
        "decoder": byte_level,
        "model": {"type": "BPE", "vocab": vocabulary, "merges": []},
    }
    (directory / "tokenizer.json").write_text(json.dumps(tokenizer))
    config = {"eos_token": "</s>", "chat_template": CHAT_TEMPLATE}
    (directory / "tokenizer_config.json").write_text(json.dumps(config))


def record_requests(pool, key):
    """Return the expected streams and responses. Those named `unfinished` are cut off."""
    streams, responses = {}, {}
    sampling = {"seed": 7, "temperature": 0.9, "top_p": 0.95, "top_k": 40, "ignore_eos": True}
    common = sampling | {"stream": True, "return_token_ids": True, "max_tokens": 24}
    long_completion = common | {"prompt": "Once upon", "max_tokens": LONG_TOKEN_COUNT}
    chat = common | {"messages": [{"role": "user", "content": "Hi"}]}
    for name, path, body in [
        ("sampled", "/v1/completions", long_completion),
        ("greedy", "/v1/completions", common | {"prompt": [5, 6, 7], "temperature": 0}),
        ("chat", "/v1/chat/completions", chat | {"top_p": 1, "top_k": 0, "stop": ["never"]}),
    ]:
        with pool.open_request(path, key, body) as response:
            request_id = response.headers["X-Request-Id"]
            streams[name] = {"id": request_id, "token_ids": read_token_ids(response)}

    background = sampling | {"input": "Hi", "background": True, "metadata": {"job": "1"}}
    background["max_output_tokens"] = LONG_TOKEN_COUNT
    with pool.open_request("/v1/responses", key, background | {"stream": True}) as response:
        responses["finished"] = [*read_events(response)][-1]["response"]
    request_id = pool.send_request("/v1/responses", key, background)["id"]
    responses["cancelled"] = pool.send_request(f"/v1/responses/{request_id}/cancel", key, {})
    assert responses["cancelled"]["status"] == "cancelled"

    request_id = pool.send_request("/v1/responses", key, background)["id"]
    responses["unfinished"] = responses["finished"] | {"id": request_id}
    with pool.open_request("/v1/completions", key, long_completion) as response:
        streams["unfinished"] = streams["sampled"] | {"id": response.headers["X-Request-Id"]}
        assert len([*itertools.islice(read_events(response), 100)]) == 100
        pool.kill_nodes("desk-0", "desk-1")
    time.sleep(15)  # the gateway saves checkpoints and usage periodically
    assert pool.send_request(f"/v1/responses/{request_id}", key)["status"] == "in_progress"
    return {"streams": streams, "responses": responses}


def record_pool(pool, coordinator_count):
    directory, model_path = pool.directory, pool.directory / "model"
    pool.start_coordinator(0, model_path, *(["--replicated"] if coordinator_count > 1 else []))
    pool.wait_for_log("c0", "Serving at")
    access = pool.read_access()
    for index in range(1, coordinator_count):
        pool.start_coordinator(index, model_path, "--join", access["coordinator_token"])
        pool.wait_for_log(f"c{index}", "Serving at")
    for name in ("desk-0", "desk-1", "desk-revoked"):
        pool.start_worker(name, "--name", name, "--join", access["worker_token"])
        pool.wait_for_log(name, "connected to coordinator")
    pool.kill_nodes("desk-revoked")
    pool.run_command("token", "revoke-node", "desk-revoked", "--data-directory", directory / "c0")
    pool.run_command("limit", "--memory-gb", 0.45, "--data-directory", directory / "desk-1")
    keys = {
        name: pool.run_command("key", "create", name, "--cluster", directory / "c0")
        for name in ("user", "revoked")
    }
    listing = pool.send_request("/admin/keys", access["admin_key"])["keys"]
    (key_id,) = (item["id"] for item in listing if item["name"] == "revoked")
    pool.run_command("key", "revoke", key_id, "--cluster", directory / "c0")
    time.sleep(5)
    pool.wait_for_status(access["admin_key"])
    expected = record_requests(pool, keys["user"])
    expected["key_listing"] = pool.send_request("/admin/keys", access["admin_key"])
    pool.run_command("backup", directory / "pool.backup", "--data-directory", directory / "c0")
    ports = [pool.get_port(index) for index in range(coordinator_count)]
    return expected | {"access": access, "keys": keys, "host": HOST, "ports": ports}


def write_archive(directory, archive_path):
    def filter_member(member):
        member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
        return None if member.name.endswith((".log", ".tmp")) else member

    for path in directory.rglob("*"):
        if path.is_file() and path.suffix != ".log":
            assert bytes(directory) not in path.read_bytes(), f"{path} holds a local path"
    with tarfile.open(archive_path, "w:xz") as archive:
        for path in sorted(directory.iterdir()):
            archive.add(path, path.name, filter=filter_member)


def write_fixture(store_name):
    command = (sys.executable, "-c", MAIN_SCRIPT)
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        with CommandPool(directory, command, HOST) as pool:
            if store_name == "sqlite":
                write_llama_checkpoint(directory / "model")
            else:
                sizes = ("--layer-count", 4, "--layer-weight-bytes", 4096)
                pool.run_command("model", "create", directory / "model", *sizes)
            expected = record_pool(pool, 1 if store_name == "sqlite" else 3)
        (directory / "expected.json").write_text(json.dumps(expected))
        write_archive(directory, FIXTURE_DIRECTORY / f"{__version__}-{store_name}.tar.xz")


if __name__ == "__main__":
    for store_name in sys.argv[1:] or ("sqlite", "etcd"):
        write_fixture(store_name)
