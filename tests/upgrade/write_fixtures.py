"""Writes the archives in fixtures/ with an installed release. From the repository's root:

    RELEASE/.venv/bin/python -m tests.upgrade.write_fixtures

Each archive holds the data directories of a pool that was killed under load, its model, a backup,
and expected.json with what the release answered. Its keys protect nothing.
"""

import itertools
import json
import shutil
import sys
import tarfile
import tempfile
import time
from pathlib import Path

from layerpool import __version__
from tests.coordinator.command_pool import CommandPool
from tests.models.llama.checkpoints import DEFAULT_SETTINGS, generate_tensors, write_checkpoint
from tests.upgrade.batch_recorder import BatchRecorder
from tests.upgrade.request_recorder import RequestRecorder
from tests.upgrade.stored_pool import (
    BATCH_KEY_NAME,
    FIXTURE_DIRECTORY,
    WORKER_NAMES,
    check_batches,
    check_responses,
    check_streams,
    list_keys,
    read_batch,
    start_stored_coordinators,
    start_stored_workers,
)

HOST = "127.0.1.10"  # no test listens here, so the stored addresses reach nothing
KEY_OPTIONS = {
    "user": (),
    "limited": ("--max-tokens-per-day", 100_000, "--max-concurrent-requests", 8),
    "night": ("--priority", "batch", "--cache-group", "night"),
    BATCH_KEY_NAME: ("--max-tokens-per-day", 100_000, "--max-concurrent-requests", 3),
    "revoked": (),
}
CHAT_TEMPLATE = "{% for m in messages %}{{ m.role }}: {{ m.content }}</s>{% endfor %}assistant:"

# The only changes to the release: certificates and completion windows last 100 times longer.
MAIN_SCRIPT = """
from layerpool.cli.main import main
from layerpool.gateway.batches import batches_api
from layerpool.security import certificates
batches_api.MAX_WINDOW_DAY_COUNT *= 100
certificates.NODE_VALIDITY *= 100
main()
"""
COMMAND = (sys.executable, "-c", MAIN_SCRIPT)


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


def start_coordinators(pool, coordinator_count, *first_options):
    model_path = pool.directory / "model"
    pool.start_coordinator(0, model_path, *first_options)
    pool.wait_for_log("c0", "Serving at")
    for index in range(1, coordinator_count):
        token = pool.read_access()["coordinator_token"]
        pool.start_coordinator(index, model_path, "--join", token)
        pool.wait_for_log(f"c{index}", "Serving at")


def create_keys(pool):
    cluster = ("--cluster", pool.directory / "c0")
    keys = {
        name: pool.run_command("key", "create", name, *options, *cluster)
        for name, options in KEY_OPTIONS.items()
    }
    pool.run_command("key", "revoke", "revoked", *cluster)
    return keys


def list_keys_after_start(directory, expected, unfinished_batch_ids, is_restored):
    """Return what the release reports for a copy of the killed pool, or for its backup.

    The first listing precedes the workers' start, and the second follows the resumes.
    The first call adds the results of the unfinished batches to `expected`.
    """
    with tempfile.TemporaryDirectory() as copy_name:
        copy_directory = Path(shutil.copytree(directory, Path(copy_name) / "pool"))
        with CommandPool(copy_directory, COMMAND, HOST) as pool:
            pool.first_port = expected["ports"][0]
            start_stored_coordinators(pool, expected, is_restored)
            time.sleep(20)  # each coordinator saves the usage from its local files
            first_listing = list_keys(pool, expected)
            start_stored_workers(pool, expected)
            check_streams(pool, expected)
            check_responses(pool, expected)
            key, results = expected["keys"][BATCH_KEY_NAME], expected["unfinished_batches"]
            for name, batch_id in unfinished_batch_ids.items():
                results.setdefault(name, read_batch(pool, key, batch_id))
            check_batches(pool, expected)
            time.sleep(3)
            return first_listing, list_keys(pool, expected)


def record_pool(pool, coordinator_count):
    directory = pool.directory
    start_coordinators(pool, coordinator_count, *["--replicated"] * (coordinator_count > 1))
    access = pool.read_access()
    for name in (*WORKER_NAMES, "desk-revoked"):
        pool.start_worker(name, "--name", name, "--join", access["worker_token"])
        pool.wait_for_log(name, "connected to coordinator")
    pool.kill_nodes("desk-revoked")
    pool.run_command("token", "revoke-node", "desk-revoked", "--data-directory", directory / "c0")
    keys = create_keys(pool)
    time.sleep(5)
    pool.wait_for_status(access["admin_key"])
    recorder = RequestRecorder(pool, keys, coordinator_count)
    batch_recorder = BatchRecorder(pool, keys)
    batch_recorder.record_finished_batches()
    recorder.record_requests(batch_recorder.start_unfinished_batches)
    for name in WORKER_NAMES:
        pool.run_command("limit", "--reset", "--data-directory", directory / name)
    pool.run_command("limit", "--memory-gb", 0.45, "--data-directory", directory / "desk-1")
    ports = [pool.get_port(index) for index in range(coordinator_count)]
    expected = recorder.expected | {"access": access, "keys": keys, "host": HOST, "ports": ports}
    expected |= batch_recorder.expected | {"unfinished_batches": {}}
    arguments = directory, expected, batch_recorder.unfinished_ids
    expected["backup_key_listing"], _ = list_keys_after_start(*arguments, is_restored=True)
    listings = list_keys_after_start(*arguments, is_restored=False)
    expected["key_listing"], expected["final_key_listing"] = listings
    return expected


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
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        with CommandPool(directory, COMMAND, HOST) as pool:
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
